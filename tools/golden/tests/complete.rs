//! Golden bytes hold only the types that somebody has declared, under the names that those had then.
//! These tests read the sources, so that no type escapes by never being declared, or by moving.

use std::{
    collections::BTreeSet,
    fs,
    path::{Path, PathBuf},
};

const GOLDEN: &str = env!("CARGO_MANIFEST_DIR");

/// These types, and those of these modules, derive an encoding, and yet have no lines of their own.
const EXEMPT: &[&str] = &[
    // These are JSON, which goes by name.
    "model::messages::placement::admin",
    "model::messages::quorum_recovery::AffectedTxn",
    "model::messages::quorum_recovery::LostNode",
    "model::messages::quorum_recovery::RecoveryReport",
    "model::messages::quorum_recovery::ShardLoss",
    "model::messages::quorum_recovery::TxnPart",
    // These are in the lines of the types that they encode, or that contain them.
    "model::collections::CollectionKind",
    "model::stored::StoredDecision",
    "model::stored::StoredEndpoint",
    "model::stored::StoredRefusal",
    "model::stored::StoredWriteResult",
    "model::txn::step::outputs::OutputRef",
    "model::txn::step::pairs::PairsRef",
    // These are stored or sent only in another form.
    "model::history::cursor::Cursor",
    "model::rows::Row",
    "model::types::pressure::Pressure",
    "model::users::User",
];

fn files_under(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|it| it.unwrap().path());
    paths.flat_map(|it| if it.is_dir() { files_under(&it) } else { vec![it] }).collect()
}

/// The path of each type that derives an encoding, outside tests, in the crate in this folder.
fn encoded_types(folder: &Path) -> Vec<String> {
    let name = folder.file_name().unwrap().to_str().unwrap().replace("cli", "tallyport");
    let mut found = Vec::new();
    for file in files_under(&folder.join("src")) {
        let module = file.strip_prefix(folder.join("src")).unwrap().with_extension("");
        let module = module.to_str().unwrap().replace('/', "::");
        let text = fs::read_to_string(&file).unwrap();
        for item in text.split("\n#[derive(").skip(1).filter(|_| !module.ends_with("tests")) {
            let (derived, rest) = item.split_once(")]").unwrap();
            let lines = rest.lines().filter(|line| !line.starts_with(['#', '/']));
            let words = lines.flat_map(|line| line.split(|it: char| !it.is_alphanumeric()));
            let own = words.skip_while(|word| !matches!(*word, "struct" | "enum")).nth(1).unwrap();
            found.extend(derived.contains("erialize").then(|| format!("{name}::{module}::{own}")));
        }
    }
    found
}

fn crates_in(layer: &str) -> impl Iterator<Item = PathBuf> {
    let paths = fs::read_dir(format!("{GOLDEN}/../../{layer}")).unwrap();
    paths.map(|it| it.unwrap().path()).filter(|it| it.is_dir())
}

/// The name that each file in `bytes` stands for.
fn stored() -> impl Iterator<Item = String> {
    let root = Path::new(GOLDEN).join("bytes");
    files_under(&root).into_iter().map(move |file| {
        let name = file.strip_prefix(&root).unwrap().with_extension("");
        name.to_str().unwrap().replace(['/', '.'], "::")
    })
}

/// The type in a name, unless that stands for bytes that are encoded by hand.
fn owner(name: &str) -> Option<String> {
    let parts = Vec::from_iter(name.split("::"));
    let place = parts.iter().position(|it| it.starts_with(char::is_uppercase))?;
    Some(parts[..=place].join("::"))
}

#[test]
fn no_stored_type_has_left_its_golden_bytes_behind() {
    let is_defined = |owner: &String| {
        let (module, own) = owner.rsplit_once("::").unwrap();
        let (name, module) = module.split_once("::").unwrap();
        let name = name.replace("tallyport", "cli");
        let folder = crates_in("core").chain(crates_in("shell")).find(|it| it.ends_with(&name));
        let file = folder.unwrap().join(format!("src/{}.rs", module.replace("::", "/")));
        let text = fs::read_to_string(file).unwrap_or_default();
        let words = Vec::from_iter(text.split(|it: char| !it.is_alphanumeric()));
        words.windows(2).any(|it| matches!(it[0], "struct" | "enum" | "type") && it[1] == own)
    };
    let left = Vec::from_iter(stored().filter_map(|it| owner(&it)).filter(|it| !is_defined(it)));
    assert!(left.is_empty(), "{left:?} have moved or gone. Rename their files in `bytes`.");
}

#[test]
fn every_type_that_is_encoded_is_declared() {
    let released = fs::read_to_string(format!("{GOLDEN}/released.txt")).unwrap();
    let sent = Vec::from_iter(released.lines().filter_map(|it| owner(it.split_once('\t')?.0)));
    // Only a release records what is sent, and only these two crates have types that are only sent.
    let is_checked =
        |it: &PathBuf| !sent.is_empty() || !(it.ends_with("model") || it.ends_with("backup"));
    let crates = crates_in("core").chain(crates_in("shell").filter(|it| it.ends_with("storage")));
    let encoded = BTreeSet::from_iter(crates.filter(is_checked).flat_map(|it| encoded_types(&it)));
    assert!(encoded.contains("shard::txn::records::Marks"), "the sources were not understood");

    let gated = tallyport_model::version::GATES.iter().flat_map(|gate| gate.forms);
    let gated = gated.map(ToString::to_string);
    let held = BTreeSet::from_iter(stored().filter_map(|it| owner(&it)).chain(sent).chain(gated));
    let is_exempt = |it: &String| {
        EXEMPT.iter().any(|start| it == start || it.starts_with(&format!("{start}::")))
    };
    let loose = Vec::from_iter(encoded.difference(&held).filter(|it| !is_exempt(it)));
    assert!(loose.is_empty(), "Declare {loose:?} with `stored_types!` or `sent_types!`.");
}
