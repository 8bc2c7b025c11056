//! Golden bytes for everything that Tallyport stores or sends, so that a test notices a changed encoding.
//!
//! Each stored type has a file in `bytes/`, with a line for each of its variants. A line gives the
//! variant's fields and the bytes of one sample. Whatever a stored type contains is found and checked
//! with it.
//!
//! Whatever is stored or sent is also compared with `released.txt`, which has the last release's lines.
//! None of those may change, and each new line needs a [gate](tallyport_model::version::Gate).
//! That file is empty while no release can run beside this build.
//!
//! | you have | what to do |
//! |---|---|
//! | added a variant at the end of an enum, or a new type | Gate it. If it is stored, run the test with `GOLDEN=add`, which only ever adds lines. |
//! | renamed a field or a variant, or moved a type | Rename it in its lines, and rename its file. The bytes stay. |
//! | changed any bytes | Stored data would no longer open. Undo that, or migrate the data. |

#![warn(missing_docs)]

mod released;
mod sampler;

use std::{collections::BTreeMap, fs, path::Path};

use serde::{Serialize, de::DeserializeOwned};

/// Declares that these types are stored, and makes a test of their golden bytes.
#[macro_export]
macro_rules! stored_types {
    ($($stored:ty),+ $(,)?) => {
        #[test]
        fn stored_types_match_their_golden_bytes() {
            $($crate::check_type::<$stored>(concat!(module_path!(), "::", stringify!($stored)));)+
        }
    };
}

/// Declares that these types pass between processes, and makes a test that the last release reads them.
#[macro_export]
macro_rules! sent_types {
    ($($sent:ty),+ $(,)?) => {
        #[test]
        fn sent_types_match_their_golden_bytes() {
            $($crate::check_sent_type::<$sent>(concat!(module_path!(), "::", stringify!($sent)));)+
        }
    };
}

/// Checks every variant of `T` and of the types inside it. `alias` names the file if `T` is only
/// another name for a tuple or a list.
pub fn check_type<T: Serialize + DeserializeOwned>(alias: &str) {
    by_owner::<T>(alias).into_iter().for_each(|(owner, samples)| check_bytes(&owner, samples));
}

/// The same for a type that is sent and not stored.
pub fn check_sent_type<T: Serialize + DeserializeOwned>(alias: &str) {
    if released::is_wanted() {
        by_owner::<T>(alias).into_iter().for_each(|(owner, all)| check_sent_bytes(&owner, all));
    }
}

fn by_owner<T: Serialize + DeserializeOwned>(
    alias: &str,
) -> BTreeMap<String, Vec<(String, Vec<u8>)>> {
    let mut owners = BTreeMap::<String, Vec<_>>::new();
    for sample in sampler::samples::<T>(alias) {
        owners.entry(sample.owner).or_default().push((sample.shape, sample.bytes));
    }
    owners
}

fn lines(samples: impl IntoIterator<Item = (impl AsRef<str>, impl AsRef<[u8]>)>) -> Vec<String> {
    let hex = |bytes: &[u8]| bytes.iter().map(|byte| format!("{byte:02x}")).collect::<String>();
    samples.into_iter().map(|it| format!("{} = {}", it.0.as_ref(), hex(it.1.as_ref()))).collect()
}

/// The command-line crate is named `tallyport`, so it keeps its name.
fn short(name: &str) -> &str {
    name.strip_prefix("tallyport_").unwrap_or(name)
}

/// Checks labelled bytes that are encoded by hand, and are sent and not stored.
pub fn check_sent_bytes(
    name: &str,
    samples: impl IntoIterator<Item = (impl AsRef<str>, impl AsRef<[u8]>)>,
) {
    released::check(short(name), &lines(samples));
}

/// Checks labelled bytes against the file of this name, which has the form of a Rust path. It is
/// also for whatever is encoded by hand.
pub fn check_bytes(
    name: &str,
    samples: impl IntoIterator<Item = (impl AsRef<str>, impl AsRef<[u8]>)>,
) {
    let lines = lines(samples);
    released::check(short(name), &lines);
    let name = short(name).replacen("::", "/", 1);
    let file = format!("{}/bytes/{}.txt", env!("CARGO_MANIFEST_DIR"), name.replace("::", "."));
    let golden = fs::read_to_string(&file).unwrap_or_default();
    match compare(&golden, &lines) {
        Verdict::Same => {}
        Verdict::Grown(new) if std::env::var("GOLDEN").is_ok_and(|it| it == "add") => {
            fs::create_dir_all(Path::new(&file).parent().expect("it is in `bytes`")).unwrap();
            fs::write(&file, format!("{golden}{}\n", new.join("\n"))).unwrap();
        }
        Verdict::Grown(new) => {
            panic!("{file} lacks these lines. If they are new, run with GOLDEN=add: {new:#?}")
        }
        Verdict::Changed(lost) => {
            panic!("a stored format has changed: {file} has {lost:#?}, but the code has {lines:#?}")
        }
    }
}

#[derive(Debug, PartialEq)]
enum Verdict<'a> {
    Same,
    /// The code has all of the golden lines, and these too.
    Grown(Vec<&'a str>),
    /// The code does not have these golden lines.
    Changed(Vec<&'a str>),
}

fn compare<'a>(golden: &'a str, lines: &'a [String]) -> Verdict<'a> {
    let lines = || lines.iter().map(String::as_str);
    let lost: Vec<_> = golden.lines().filter(|old| lines().all(|it| it != *old)).collect();
    let new: Vec<_> = lines().filter(|new| golden.lines().all(|it| it != *new)).collect();
    match (&lost[..], &new[..]) {
        ([], []) => Verdict::Same,
        ([], _) => Verdict::Grown(new),
        _ => Verdict::Changed(lost),
    }
}

#[cfg(test)]
mod tests {
    use serde::Deserialize;

    use super::*;

    /// The lines of a struct that holds an enum with these variants, which holds another.
    macro_rules! lines {
        ($($variants:tt)*) => {{
            #[derive(Serialize, Deserialize)]
            struct Outer { kinds: Vec<Kind> }
            #[derive(Serialize, Deserialize)]
            enum Kind { $($variants)* }
            #[derive(Serialize, Deserialize)]
            enum Inner { Leaf, Branch(Box<Kind>) }
            let samples = sampler::samples::<Outer>("").into_iter();
            samples.map(|it| format!("{} = {:?}", it.shape, it.bytes)).collect::<Vec<_>>()
        }};
    }

    #[test]
    fn a_last_variant_adds_one_line_and_any_other_edit_is_a_change() {
        let before = lines!(A, B { x: u8, y: u8 }, C(Inner));
        assert!(before.contains(&"Branch(Kind) = [1, 0]".into()), "{before:?}");
        let golden = before.join("\n");
        assert_eq!(compare(&golden, &before), Verdict::Same);
        let grown = lines!(A, B { x: u8, y: u8 }, C(Inner), D);
        assert_eq!(compare(&golden, &grown), Verdict::Grown(vec!["D = [3]"]));
        for changed in [
            lines!(A, D, B { x: u8, y: u8 }, C(Inner)),
            lines!(A, B { y: u8, x: u8 }, C(Inner)),
            lines!(A, B { x: u8, y: u16 }, C(Inner)),
            lines!(A, B { x: u8, y: u8, z: Option<u8> }, C(Inner)),
            lines!(A, C(Inner)),
        ] {
            assert!(matches!(compare(&golden, &changed), Verdict::Changed(_)), "{changed:?}");
        }
    }
}
