//! The last release's fixture holds each form that was new in it, so the tests that open it meet them all.

use std::{collections::BTreeMap, fs};

use serde_json::Value;
use tallyport_model::{
    GroupId,
    rows::{Change, Changes},
};

use super::{NEWEST, contents, fixture::unpack};

fn has(bytes: &[u8], part: &str) -> bool {
    bytes.windows(part.len()).any(|it| it == part.as_bytes())
}

/// The rows at the end of a replica's log. Those that an entry writes in another way are left as they were.
fn rows_of(replica: &contents::Replica) -> BTreeMap<Vec<u8>, Vec<u8>> {
    let mut rows: BTreeMap<_, _> =
        replica.rows.iter().map(|it| (it.name.to_vec(), it.value.to_vec())).collect();
    let entries = replica.entries.iter().filter(|it| it.position > replica.applied.position);
    for change in entries.flat_map(|entry| Changes::decode(&entry.body)) {
        match change.unwrap() {
            Change::Create { row, value } | Change::Put { row, value } => {
                rows.insert(row.to_vec(), value.to_vec());
            }
            Change::Delete { row } => _ = rows.remove(row),
            _ => {}
        }
    }
    rows
}

#[test]
fn it_has_tails_and_open_intents_of_delegated_strings_and_of_borrowed_keys() {
    const INTENT_ROWS: &[u8] = &[0, 1];
    let root = unpack(NEWEST);
    let replicas = contents::read(&root.path().join("killed/node1")).replicas;
    let shards: Vec<_> = replicas.range(..GroupId::MAP).map(|(_, it)| rows_of(it)).collect();
    let most_intents = |is_wanted: &dyn Fn(&[u8]) -> bool| {
        let count = |rows: &BTreeMap<Vec<u8>, Vec<u8>>| {
            rows.iter().filter(|(name, it)| name.starts_with(INTENT_ROWS) && is_wanted(it)).count()
        };
        shards.iter().map(count).max().unwrap()
    };
    // Only a delegation lets two intents set one string.
    assert!(most_intents(&|it| has(it, "banner:")) >= 2);
    // A lender's intent names its key, and lacks the script.
    assert!(most_intents(&|it| has(it, "purse:") && !has(it, "HINCRBY")) >= 1);

    // A note's name ends with 44 digits.
    let is_note =
        |name: &[u8]| name.last_chunk::<44>().is_some_and(|it| it.iter().all(u8::is_ascii_digit));
    for key in ["outbox", "sellers"] {
        let mut names = shards.iter().flat_map(BTreeMap::keys);
        assert!(names.any(|it| has(it, key) && is_note(it)), "{key} has no tail");
    }
}

#[test]
fn it_has_leaves_sealed_outcomes_sealed_history_and_a_backups_base() {
    let root = unpack(NEWEST);
    let files = fs::read_dir(root.path().join("killed/node1/engine")).unwrap();
    let tables =
        files.map(|it| it.unwrap().path()).filter(|it| it.extension() == Some("sst".as_ref()));
    let tables: Vec<_> = tables.map(|it| fs::read(it).unwrap()).collect();
    // A table names its family among its properties.
    for family in ["leaves", "outcomes", "history"] {
        assert!(tables.iter().any(|it| has(it, &format!("name{family}"))), "{family}");
    }
    let manifest = fs::read(root.path().join("backups/followed/manifest.json")).unwrap();
    let manifest: Value = serde_json::from_slice(&manifest).unwrap();
    assert!(manifest["layout"]["based"][0].as_u64().unwrap() > 0);
}
