//! Compares today's encodings with those of the last release, which `scripts/record-encodings` has put
//! in `released.txt`.
//!
//! That file begins with `version N`. Each other line is a type's name, a tab, and one of its golden lines.
//! It says only `version 0` while no release can run beside this build, and then nothing needs a gate.

use std::{
    env,
    fs::{self, File},
    io::Write,
    thread,
};

use tallyport_model::version::{GATES, Gate, Version};

use crate::{Verdict, compare};

const FILE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/released.txt");
const NONE: &str = "version 0";

/// Whether there is a release to compare with, or this build is being recorded as one.
pub fn is_wanted() -> bool {
    env::var_os("GOLDEN_RECORD").is_some() || fs::read_to_string(FILE).expect(FILE).trim() != NONE
}

/// Panics unless the last release could run beside a build in which `owner` has these lines.
pub fn check(owner: &str, lines: &[String]) {
    let is_found = thread::current().name().is_some_and(|test| test.contains("golden"));
    assert!(is_found, "scripts/record-encodings runs only the tests with `golden` in their names");
    let released = fs::read_to_string(FILE).expect(FILE);
    if let Err(complaint) = judge(&released, GATES, Version::NEWEST, owner, lines) {
        panic!("{complaint}\nSee \"Changing a format\" in CONTRIBUTING.md.");
    }
    if let Some(record) = env::var_os("GOLDEN_RECORD") {
        let text: String = lines.iter().map(|line| format!("{owner}\t{line}\n")).collect();
        File::options().append(true).open(record).unwrap().write_all(text.as_bytes()).unwrap();
    }
}

fn judge(
    released: &str,
    gates: &[Gate],
    newest: Version,
    owner: &str,
    lines: &[String],
) -> Result<(), String> {
    if released.trim() == NONE {
        return Ok(());
    }
    let version = released.lines().next().and_then(|it| it.strip_prefix("version ")?.parse().ok());
    let version = Version(version.ok_or("released.txt does not begin with its version")?);
    let own = released.lines().filter_map(|line| line.strip_prefix(owner)?.strip_prefix('\t'));
    let own = own.collect::<Vec<_>>().join("\n");
    let new = match compare(&own, lines) {
        Verdict::Same => return Ok(()),
        Verdict::Changed(lost) => {
            return Err(format!(
                "{owner} was released with {lost:#?}, but the code has {lines:#?}. Leave what was \
                 released as it is, and add a variant behind a gate."
            ));
        }
        Verdict::Grown(_) if own.is_empty() => vec![owner.to_owned()],
        Verdict::Grown(new) => new.iter().map(|line| format!("{owner}::{}", label(line))).collect(),
    };
    let unreleased = gates.iter().filter(|gate| version < gate.version && gate.version <= newest);
    let gated: Vec<_> = unreleased.flat_map(|gate| gate.forms).copied().collect();
    match &new.iter().filter(|form| !gated.contains(&form.as_str())).collect::<Vec<_>>()[..] {
        [] => Ok(()),
        ungated => Err(format!(
            "Version {version} cannot read {ungated:?}. List that in a gate of version {}, and raise \
             `Version::NEWEST` to match.",
            version.0 + 1
        )),
    }
}

/// The name of a line's variant, or the label of bytes that are encoded by hand.
fn label(line: &str) -> &str {
    line.split(['(', '{', '=']).next().unwrap_or_default().trim_end()
}

#[cfg(test)]
mod tests {
    use super::*;

    const RELEASED: &str =
        "version 1\nm::Kind\tA = 00\nm::Kind\tB { x: u8 } = 0107\nm::Kinds\t[Kind] = 0100";
    const SAME: [&str; 2] = ["A = 00", "B { x: u8 } = 0107"];
    const GROWN: [&str; 3] = [SAME[0], SAME[1], "C(u8) = 0207"];

    fn verdict(gate: (u16, &'static [&str]), owner: &str, lines: &[&str]) -> Result<(), String> {
        let lines: Vec<_> = lines.iter().map(ToString::to_string).collect();
        let gate = Gate { version: Version(gate.0), forms: gate.1 };
        judge(RELEASED, &[gate], Version(2), owner, &lines)
    }

    #[test]
    fn a_new_variant_needs_a_gate_that_names_it_and_has_not_been_released() {
        assert_eq!(verdict((2, &[]), "m::Kind", &SAME), Ok(()));
        assert_eq!(verdict((2, &["m::Kind::C"]), "m::Kind", &GROWN), Ok(()));
        for gate in [(2, &[][..]), (2, &["m::Kind"]), (1, &["m::Kind::C"]), (3, &["m::Kind::C"])] {
            assert!(verdict(gate, "m::Kind", &GROWN).unwrap_err().contains("m::Kind::C"));
        }
    }

    #[test]
    fn a_new_type_needs_a_gate() {
        assert!(verdict((2, &[]), "m::New", &SAME).is_err());
        assert_eq!(verdict((2, &["m::New"]), "m::New", &SAME), Ok(()));
    }

    #[test]
    fn nothing_needs_a_gate_while_no_release_can_run_beside_this_build() {
        assert_eq!(judge("version 0\n", &[], Version(2), "m::New", &[SAME[0].into()]), Ok(()));
    }

    #[test]
    fn no_gate_lets_a_released_form_change_or_go() {
        for lines in [&[SAME[0], "B { x: u16 } = 01ac02"][..], &[SAME[0]]] {
            let complaint = verdict((2, &["m::Kind::B"]), "m::Kind", lines).unwrap_err();
            assert!(complaint.contains("was released with"));
        }
    }
}
