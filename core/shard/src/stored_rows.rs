//! Golden bytes for the name of every kind of row. Each row's value has its own, beside its type.

use tallyport_model::{Blob, Slot, Timestamp, history::TimeBucket, protocol::Attempt};

use crate::row_keys::{self, FieldKey, Space};

#[test]
fn the_names_of_rows_match_their_golden_bytes() {
    let attempt = Attempt { start_ts: Timestamp(1 << 60), incarnation: 7 };
    let head = |space, key: &str| row_keys::head(space, Slot::of(key.as_bytes()), key.as_bytes());
    let key = head(Space::Data, "inv:{ann}");
    let samples = [
        ("marks", row_keys::MARKS.into()),
        ("the latest expiry", row_keys::EXPIRED_THROUGH.into()),
        ("an intent", row_keys::intent(attempt)[..].into()),
        ("a hash emptied under an intent", row_keys::emptied(attempt)),
        ("the start of a resolution", row_keys::RESOLUTION.into()),
        ("a page of records", row_keys::page(5)[..].into()),
        ("retention", row_keys::RETENTION.into()),
        ("restoration", row_keys::RESTORATION.into()),
        ("the settings of history", row_keys::HISTORY.into()),
        ("ended epochs", row_keys::ENDED_EPOCHS.into()),
        ("the latest epoch", row_keys::LATEST_EPOCH.into()),
        ("a head", key.clone()),
        ("a long string", row_keys::contents(&key)),
        ("a field", row_keys::field(&key, &FieldKey::of(Blob::new(b"sword")))),
        ("a receipt", head(Space::Receipts, "order-17")),
        ("a timed receipt", head(Space::Receipts, "{ann}017f22e2-79b0-7cc3-98c4-dc0c0c07398f")),
        ("an expiry", row_keys::expiry(1 << 41, &key)),
        ("a page of history", row_keys::history_page(TimeBucket(3), 1 << 41, 5)),
        ("an index row of history", row_keys::history_index(&key, TimeBucket(3))),
        ("the slots given away", row_keys::OWNERSHIP.into()),
        ("a staged chunk", row_keys::staged(5)),
        ("a handover", row_keys::HANDOVER.into()),
        ("the chunks received", row_keys::RECEIVED.into()),
        ("a split's tally", row_keys::TALLY.into()),
        ("the mark of a carried intent", row_keys::CARRIED.into()),
        ("the mark of frozen rows", row_keys::FROZEN.into()),
        ("a commit found for a carried intent", row_keys::found_commit(attempt)),
        ("the latest lossy cut", row_keys::LOSSY_CUT.into()),
        ("a kept commit", row_keys::kept_commit(attempt, Slot(9))),
    ];
    tallyport_golden::check_bytes("shard::row_keys", samples);
}
