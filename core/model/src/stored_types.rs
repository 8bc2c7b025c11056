//! The types of this crate that are stored, in a data directory, a backup or a client's cursor.

use tallyport_golden::{check_bytes, stored_types};

use crate::{
    ClusterId, Slot, Timestamp,
    backup::standby::Item,
    disk::Applied,
    history::{ChangeRecord, Cursor, Epoch, KeyCursor, Position, TimeBucket},
    key_scan,
    last_run::LastRun,
    rows::{Change, Changes},
    step::{self, DelegatedWrite},
    sync_clock::Hearsay,
    txn::receipt::Receipt,
};

stored_types!(
    step::Op,
    Applied,
    ChangeRecord,
    Epoch,
    Hearsay,
    LastRun,
    Receipt,
    Item,
    DelegatedWrite
);

#[test]
fn the_changes_in_a_log_entry_match_their_golden_bytes() {
    let (row, value) = (&b"row"[..], &b"value"[..]);
    let all = [
        Change::Put { row, value },
        Change::Create { row, value },
        Change::Delete { row },
        Change::DeleteAll { prefix: row },
    ];
    let samples = all.map(|change| {
        let mut entry = Changes::default();
        entry.push(change);
        let body = entry.take();
        assert_eq!(Changes::decode(&body).map(Result::unwrap).collect::<Vec<_>>(), [change]);
        // A new variant stops this from compiling, and belongs in the list above too.
        let name = match change {
            Change::Put { .. } => "Put",
            Change::Create { .. } => "Create",
            Change::Delete { .. } => "Delete",
            Change::DeleteAll { .. } => "DeleteAll",
        };
        (name, body)
    });
    check_bytes("model::rows::Change", samples);
}

#[test]
fn cursors_match_their_golden_bytes() {
    let after = Position { at: Timestamp(1 << 60), tag: 7 };
    let feed = Cursor { after, cluster: ClusterId(9), past: 11, not_before: None };
    let since = Cursor { not_before: Some(13), ..feed };
    let key = KeyCursor { before: after, buckets: vec![TimeBucket(5), TimeBucket(3)] };
    assert!([feed, since].iter().all(|it| Cursor::parse(it.to_text().as_bytes()) == Some(*it)));
    assert_eq!(KeyCursor::parse(key.to_text().as_bytes()).as_ref(), Some(&key));
    let scan = key_scan::Cursor::of(Slot::of(b"key"), b"key").0.to_string();
    let samples = [
        ("the feed's", feed.to_text()),
        ("the feed's, from a time", since.to_text()),
        ("a key's history's", key.to_text()),
        ("a scan's, at a key", scan),
        ("a scan's, at a field", step::place(b"field").to_string()),
    ];
    check_bytes("model::cursors", samples);
}
