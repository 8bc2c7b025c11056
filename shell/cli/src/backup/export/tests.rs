use std::{fs, thread};

use serde_json::{Value, json};
use tallyport_model::{
    Blob,
    collections::{CollectionKind, List, OrderedKind},
    control::{Content, Entry},
    history::Partition,
};

use super::{Lines, Output, fields::BATCH_BYTES};

fn collection(
    key: &str,
    kind: CollectionKind,
    fields: impl IntoIterator<Item = Content>,
) -> Vec<Entry> {
    let head = Content::Collection { size: 0, kind, expires: None, bytes: 0 };
    fields.into_iter().chain([head]).map(|content| Entry { name: key.into(), content }).collect()
}

fn field(name: &[u8], value: &[u8]) -> Content {
    Content::Field { field: Blob::new(name), value: Blob::new(value) }
}

/// The lines of shards that are all written at once.
fn lines_of(shards: Vec<Vec<Entry>>) -> Vec<Value> {
    let directory = tempfile::tempdir().unwrap();
    let output = Output::create(directory.path(), Partition::WHOLE).unwrap();
    thread::scope(|scope| {
        for entries in shards {
            scope.spawn(|| {
                let mut lines = Lines::new(&output);
                entries.into_iter().for_each(|entry| lines.add(entry).unwrap());
                lines.finish().unwrap();
            });
        }
    });
    let text = fs::read_to_string(output.finish().unwrap().unwrap()).unwrap();
    text.lines().map(|line| serde_json::from_str(line).expect("a line is torn")).collect()
}

#[test]
fn a_hash_is_an_object_unless_a_name_is_not_text() {
    let plain = collection("a", CollectionKind::HASH, [field(b"\"", b"\xff")]);
    let binary = collection("b", CollectionKind::HASH, [field(b"x", b"1"), field(b"\xff", b"2")]);
    assert_eq!(
        lines_of(vec![[plain, binary].concat()]),
        [
            json!({"key": "a", "type": "hash", "value": {"\"": {"base64": "/w=="}}}),
            json!({"key": "b", "type": "hash", "value": [["x", "1"], [{"base64": "/w=="}, "2"]]}),
        ]
    );
}

#[test]
fn a_list_that_has_grown_to_the_left_is_in_order_however_long_it_is() {
    for half in [2, BATCH_BYTES as i64 / 20] {
        let row = |position: i64| Content::Row {
            place: 1 + position.rem_euclid(1 << 31) as u32,
            name: position.into(),
            value: position.into(),
        };
        let lines = lines_of(vec![collection("a", List::KIND, (0..half).chain(-half..0).map(row))]);
        let value = Vec::from_iter((-half..half).map(|it| it.to_string()));
        assert!(lines == [json!({"key": "a", "type": "list", "value": value, "first": -half})]);
    }
}

#[test]
fn the_elements_in_a_lists_tail_come_last() {
    let row = |place, name: &str, value: &str| Content::Row {
        place,
        name: name.into(),
        value: value.into(),
    };
    let note = "1".repeat(44);
    let rows = [
        row(0, "", "header"),
        row(1, "0", "b"),
        row(1 << 31, "-1", "a"),
        row((1 << 31) + 1, &note, "c"),
    ];
    assert_eq!(
        lines_of(vec![collection("a", List::KIND, rows)]),
        [
            json!({"key": "a", "type": "list", "value": ["a", "b", "c"], "first": -1, "tail": [note]})
        ]
    );
}

#[test]
fn long_lines_of_many_jobs_stay_whole() {
    let members = || (0..3000).map(|it| field(format!("{it:01000}").as_bytes(), b""));
    let shard = |_| (0..3).flat_map(|_| collection("a", CollectionKind::SET, members())).collect();
    let lines = lines_of((0..4).map(shard).collect());
    assert_eq!(lines.iter().filter(|it| it["value"].as_array().unwrap().len() == 3000).count(), 12);
}

#[test]
fn a_directory_gets_only_whole_files_and_only_those_of_one_division() {
    let directory = tempfile::tempdir().unwrap();
    let create = |index, count| Output::create(directory.path(), Partition { index, count });
    let unfinished = create(0, 2).unwrap();
    assert!(create(0, 2).is_err());
    drop(unfinished);
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
    (0..2).for_each(|index| assert!(create(index, 2).unwrap().finish().is_ok()));
    assert!(format!("{:#}", create(0, 3).err().unwrap()).contains("twice"));
}
