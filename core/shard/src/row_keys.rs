//! The names of a shard's rows.
//!
//! ```text
//! 0 0                          GC threshold, read-timestamp bound, highest commit and the number of keys
//! 0 1 attempt                  an intent
//! 0 1 attempt 0                when a hash was last emptied under that intent, if one was
//! 0 1 attempt 1                that intent's commit, if a recovery found it while a handover carried the intent
//! 0 2 number                   a page of the record table
//! 0 3                          the retention of outcomes, and its retention cutoff
//! 0 4                          how far a restore has come
//! 0 9                          the settings of history, and how far back it goes
//! 0 10                         the epochs that have ended
//! 0 11                         the latest epoch
//! 0 12                         how far the latest backups have got
//! 0 20                         the latest time with which a key has expired
//! 0 30                         the splits that the shard has had a part in
//! 0 31                         the handover of its last split, until the child has it
//! 0 32                         how many keys a split's half has gained, while they are counted
//! 0 33                         how much of its rows a child has, until it is a shard
//! 0 35                         the slots whose rows a parent keeps until its child serves
//! 0 36 attempt slot            a commit that is kept for a lagging replica of that participant
//! 0 39                         the latest cut that may have parted a receipt from its record
//! 1 cursor length key          a key's head: its version, its string or its size, and its
//!                              metadata if it has any
//! 1 cursor length key 0        a string that is too long for its head
//! 1 cursor length key 0 place field
//!                              a field of a collection
//! 2 0 cursor length id         a receipt
//! 2 1 time cursor length id    a receipt whose ID ends in a UUIDv7, which was made then
//! 3 time head                  the key with that head expires then
//! 4 bucket time number         a page of the change log
//! 5 cursor length key !bucket  that bucket of the change log has a record of the key
//! 6 number                     a chunk of changes that a standby has yet to apply
//! ```
//!
//! The first byte is a [`Prefix`]. Everything under 0 is read once, on election. The rest is read when it is wanted.
//!
//! Receipts go by the time in their IDs so that new ones lie together. The engine then hardly ever
//! rewrites old ones, or reads them to learn that an ID is new. The time comes from the ID alone, so
//! an ID has one row whatever any clock says.

use smallvec::SmallVec;
use tallyport_model::{
    Blob, Slot, SlotRange, Timestamp,
    codec::Malformed,
    control::ControlRequest,
    history::{ShardQuery, TimeBucket},
    key_scan::Cursor,
    protocol::{Attempt, ToShard},
    rows::names::{self, Prefix, RECEIPT_TIME_BYTES, UNTIMED_RECEIPTS},
    step::{StepRef, StepsRef, UnixMillis},
};
pub use tallyport_model::{
    collections::FieldKey,
    rows::names::{HISTORY_PAGES, TIMED_RECEIPTS},
};

pub type RowName = SmallVec<[u8; 96]>;

const LEDGER: u8 = Prefix::Ledger as u8;
pub const TXN_RECORDS: &[u8] = &[LEDGER];
pub const MARKS: &[u8] = &[LEDGER, 0];
pub const RETENTION: &[u8] = &[LEDGER, 3];
pub const RESTORATION: &[u8] = &[LEDGER, 4];
pub const HISTORY: &[u8] = &[LEDGER, 9];
pub const ENDED_EPOCHS: &[u8] = &[LEDGER, 10];
pub const LATEST_EPOCH: &[u8] = &[LEDGER, 11];
pub const BACKUPS: &[u8] = &[LEDGER, 12];
pub const EXPIRED_THROUGH: &[u8] = &[LEDGER, 20];
pub const OWNERSHIP: &[u8] = &[LEDGER, 30];
pub const HANDOVER: &[u8] = &[LEDGER, 31];
pub const TALLY: &[u8] = &[LEDGER, 32];
pub const RECEIVED: &[u8] = &[LEDGER, 33];
/// No shard has this row. Its deletion says that the next intent to be deleted has gone to a child.
pub const CARRIED: &[u8] = &[LEDGER, 34];
pub const FROZEN: &[u8] = &[LEDGER, 35];
pub const LOSSY_CUT: &[u8] = &[LEDGER, 39];
/// This row never exists. Its deletion marks the place in the log where an intent's resolution begins.
/// It is a name for the attempt zero, so every other reader of the log passes over it.
pub const RESOLUTION: &[u8] = &[LEDGER, INTENT, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0];
pub const EXPIRIES: &[u8] = &[Prefix::Expiries as u8];
pub const STAGED: &[u8] = &[Prefix::Staged as u8];
const HISTORY_INDEX: &[u8] = &[Prefix::HistoryIndex as u8];
/// At least what a page of history takes in the log, besides its items.
pub const HISTORY_PAGE_OVERHEAD: usize = 32;
const INTENT: u8 = 1;
const PAGE: u8 = 2;
const KEPT_COMMIT: u8 = 36;

/// Receipts are kept apart from data, where no command can name them.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Space {
    Data = Prefix::Data as isize,
    Receipts = Prefix::Receipts as isize,
}

impl Space {
    /// The space of a head or a field.
    pub fn of(row: &[u8]) -> Space {
        if row.starts_with(&[Space::Receipts as u8]) { Space::Receipts } else { Space::Data }
    }

    pub fn prefix(self) -> Blob {
        Blob::new(&[self as u8])
    }
}

pub enum RecordRow {
    Marks,
    ExpiredThrough,
    Retention,
    Restoration,
    History,
    Epochs,
    Backups,
    Intent(Attempt),
    Emptied(Attempt),
    FoundCommit(Attempt),
    KeptCommit(Attempt, Slot),
    Page(u64),
    Ownership,
    Handover,
    Frozen,
    LossyCut,
    /// A row that only a split which is under way reads.
    SplitProgress,
}

impl RecordRow {
    pub fn parse(name: &[u8]) -> Result<RecordRow, Malformed> {
        let number =
            |bytes: &[u8]| bytes.try_into().map(u64::from_be_bytes).map_err(|_| bad_name(name));
        let attempt = |bytes: &[u8]| {
            let (start_ts, incarnation) =
                bytes.split_at_checked(8).ok_or_else(|| bad_name(name))?;
            Ok(Attempt {
                start_ts: Timestamp(number(start_ts)?),
                incarnation: number(incarnation)?,
            })
        };
        match name {
            MARKS => Ok(RecordRow::Marks),
            EXPIRED_THROUGH => Ok(RecordRow::ExpiredThrough),
            RETENTION => Ok(RecordRow::Retention),
            RESTORATION => Ok(RecordRow::Restoration),
            HISTORY => Ok(RecordRow::History),
            ENDED_EPOCHS | LATEST_EPOCH => Ok(RecordRow::Epochs),
            BACKUPS => Ok(RecordRow::Backups),
            OWNERSHIP => Ok(RecordRow::Ownership),
            HANDOVER => Ok(RecordRow::Handover),
            FROZEN => Ok(RecordRow::Frozen),
            LOSSY_CUT => Ok(RecordRow::LossyCut),
            TALLY | RECEIVED | CARRIED => Ok(RecordRow::SplitProgress),
            [LEDGER, PAGE, rest @ ..] => Ok(RecordRow::Page(number(rest)?)),
            [LEDGER, KEPT_COMMIT, rest @ .., high, low] => {
                Ok(RecordRow::KeptCommit(attempt(rest)?, Slot(u16::from_be_bytes([*high, *low]))))
            }
            [LEDGER, INTENT, rest @ .., 0] if rest.len() == 16 => {
                attempt(rest).map(RecordRow::Emptied)
            }
            [LEDGER, INTENT, rest @ .., 1] if rest.len() == 16 => {
                attempt(rest).map(RecordRow::FoundCommit)
            }
            [LEDGER, INTENT, rest @ ..] => attempt(rest).map(RecordRow::Intent),
            _ => Err(bad_name(name)),
        }
    }
}

#[inline]
pub fn intent(attempt: Attempt) -> [u8; 18] {
    let mut name = [LEDGER; 18];
    name[1] = INTENT;
    name[2..10].copy_from_slice(&attempt.start_ts.0.to_be_bytes());
    name[10..].copy_from_slice(&attempt.incarnation.to_be_bytes());
    name
}

pub fn emptied(attempt: Attempt) -> RowName {
    join(&[&intent(attempt), &[0]])
}

pub fn found_commit(attempt: Attempt) -> RowName {
    join(&[&intent(attempt), &[1]])
}

pub fn kept_commit(attempt: Attempt, participant: Slot) -> RowName {
    join(&[&[LEDGER, KEPT_COMMIT], &intent(attempt)[2..], &participant.0.to_be_bytes()])
}

#[inline]
pub fn page(number: u64) -> [u8; 10] {
    let [a, b, c, d, e, f, g, h] = number.to_be_bytes();
    [LEDGER, PAGE, a, b, c, d, e, f, g, h]
}

/// No client may send a key too long for its length here, whose rows could pass for another's.
pub fn can_name(key: &[u8]) -> bool {
    key.len() <= usize::from(u16::MAX)
}

/// Whether these steps' keys, and this ID, can have rows in a shard that owns `range`.
pub fn can_hold_all(steps: StepsRef, id: Option<&[u8]>, range: SlotRange) -> bool {
    let mut last = None;
    let keys = steps.iter().map(StepRef::key).filter(|&key| last.replace(key) != Some(key));
    keys.chain(id).all(|key| can_name(key) && range.contains(Slot::of(key)))
}

/// The same for every key and ID that a message is about, if it is not a flat one.
pub fn can_name_keys_of(message: &ToShard, range: SlotRange) -> bool {
    let can_hold = |key: &Blob| can_name(key) && range.contains(Slot::of(key));
    match message {
        ToShard::FinalizeOutcome { id, .. } | ToShard::CheckReceipt { id, .. } => can_hold(id),
        ToShard::Control { control, .. } => match &**control {
            ControlRequest::Read(_, steps) | ControlRequest::ReadIfSmall(_, steps) => {
                steps.iter().all(|step| can_hold(&step.key))
            }
            ControlRequest::Restore(_, phase) => phase.names().all(can_hold),
            ControlRequest::History(ShardQuery::Key(query)) => can_hold(&query.key),
            _ => true,
        },
        _ => true,
    }
}

#[inline]
pub fn head(space: Space, slot: Slot, key: &[u8]) -> RowName {
    match space {
        Space::Data => join(&[&[space as u8], &place(slot, key), key]),
        Space::Receipts => receipt(slot, key, made_at(key)),
    }
}

/// Appends the [`head`] of a key of data that has this cursor.
#[inline(always)]
pub fn write_head(cursor: Cursor, key: &Blob, out: &mut Vec<u8>) {
    let [a, b, c, d, high, low] = place_at(cursor, key);
    out.extend_from_slice(&[Space::Data as u8, a, b, c, d, high, low]);
    key.append_to(out);
}

/// Appends what the name of a [`field`]'s row adds to its key's head.
#[inline(always)]
pub fn write_field(place: u32, name: &Blob, out: &mut Vec<u8>) {
    let [a, b, c, d] = place.to_be_bytes();
    out.extend_from_slice(&[0, a, b, c, d]);
    name.append_to(out);
}

/// The head of an ID that was [made](made_at) then.
#[inline(never)]
pub fn receipt(slot: Slot, id: &[u8], made_at: Option<UnixMillis>) -> RowName {
    match made_at.map(UnixMillis::to_be_bytes) {
        Some(time) => {
            join(&[TIMED_RECEIPTS, &time[time.len() - RECEIPT_TIME_BYTES..], &place(slot, id), id])
        }
        None => join(&[UNTIMED_RECEIPTS, &place(slot, id), id]),
    }
}

/// A key's cursor and its length.
#[inline]
fn place(slot: Slot, key: &[u8]) -> [u8; 6] {
    place_at(Cursor::of(slot, key), key)
}

#[inline(always)]
fn place_at(cursor: Cursor, key: &[u8]) -> [u8; 6] {
    let [a, b, c, d] = cursor.0.to_be_bytes();
    let [high, low] = (key.len() as u16).to_be_bytes();
    [a, b, c, d, high, low]
}

/// Splits the name of any of a key's rows into its cursor, the key, and what follows that.
fn split_name(name: &[u8]) -> Option<(Cursor, &[u8], &[u8])> {
    let before_cursor = match name {
        _ if name.starts_with(TIMED_RECEIPTS) => TIMED_RECEIPTS.len() + RECEIPT_TIME_BYTES,
        _ if name.starts_with(UNTIMED_RECEIPTS) => UNTIMED_RECEIPTS.len(),
        _ => 1,
    };
    let (cursor, key, rest) = names::split_key(name.get(before_cursor..)?)?;
    Some((Cursor(cursor), key, rest))
}

/// The slot in the name of any of a key's rows, or of a receipt.
pub fn slot_in(name: &[u8]) -> Option<Slot> {
    split_name(name).map(|(cursor, ..)| cursor.slot())
}

pub fn parse_head(name: &[u8]) -> Result<(Cursor, &[u8]), Malformed> {
    let (cursor, key, rest) = split_name(name).ok_or_else(|| bad_name(name))?;
    rest.is_empty().then_some((cursor, key)).ok_or_else(|| bad_name(name))
}

/// Which of a key's rows a name stands for.
pub enum KeyRow {
    Head,
    LongString,
    Field(FieldKey),
}

/// The key that a row belongs to, and which of its rows that is.
pub fn parse_row(name: &[u8]) -> Result<(&[u8], KeyRow), Malformed> {
    let (_, key, rest) = split_name(name).ok_or_else(|| bad_name(name))?;
    match rest {
        [] => Ok((key, KeyRow::Head)),
        [0] => Ok((key, KeyRow::LongString)),
        [0, field @ ..] if let Some(field) = FieldKey::parse(field) => {
            Ok((key, KeyRow::Field(field)))
        }
        _ => Err(bad_name(name)),
    }
}

/// The very next name.
pub fn successor(name: &[u8]) -> RowName {
    join(&[name, &[0]])
}

/// What comes just before the heads of the keys at this cursor.
pub fn heads_from(cursor: Cursor) -> RowName {
    join(&[&[Space::Data as u8], &cursor.0.to_be_bytes()])
}

/// What comes just after a head and all of its fields.
pub fn after(head: &[u8]) -> RowName {
    join(&[head, &[1]])
}

/// `at` is never negative, so these sort by time.
pub fn expiry(at: UnixMillis, head: &[u8]) -> RowName {
    join(&[EXPIRIES, &at.to_be_bytes(), head])
}

pub fn parse_expiry(name: &[u8]) -> Result<(UnixMillis, &[u8]), Malformed> {
    let rest = name.strip_prefix(EXPIRIES).and_then(|rest| rest.split_first_chunk());
    let (at, head) = rest.ok_or_else(|| bad_name(name))?;
    Ok((UnixMillis::from_be_bytes(*at), parse_head(head)?.1))
}

pub fn staged(chunk: u32) -> RowName {
    join(&[STAGED, &chunk.to_be_bytes()])
}

/// Whether a row belongs to the shard's change log, or to the part of another cluster's that a standby
/// has staged, and so to no key.
pub fn is_history(name: &[u8]) -> bool {
    name.starts_with(HISTORY_PAGES) || name.starts_with(HISTORY_INDEX) || name.starts_with(STAGED)
}

/// What the names of a bucket's pages start with.
pub fn history_bucket(bucket: TimeBucket) -> RowName {
    join(&[HISTORY_PAGES, &bucket.0.to_be_bytes()])
}

pub fn history_page(bucket: TimeBucket, time: UnixMillis, number: u64) -> RowName {
    join(&[&history_bucket(bucket), &time.to_be_bytes(), &number.to_be_bytes()])
}

/// The bucket of any name that starts as [`history_bucket`] makes it.
pub fn history_bucket_of(name: &[u8]) -> Option<TimeBucket> {
    Some(TimeBucket(u64::from_be_bytes(*name.strip_prefix(HISTORY_PAGES)?.first_chunk()?)))
}

/// A page's bucket and wall time.
pub fn parse_history_page(name: &[u8]) -> Result<(TimeBucket, UnixMillis), Malformed> {
    let time = || name.get(HISTORY_PAGES.len() + size_of::<TimeBucket>()..)?.first_chunk();
    let (bucket, time) = history_bucket_of(name).zip(time()).ok_or_else(|| bad_name(name))?;
    Ok((bucket, UnixMillis::from_be_bytes(*time)))
}

/// The bucket is inverted, so that a key's newest index row comes first.
pub fn history_index(head: &[u8], bucket: TimeBucket) -> RowName {
    join(&[HISTORY_INDEX, &head[1..], &(!bucket.0).to_be_bytes()])
}

pub fn parse_history_index(name: &[u8]) -> Result<TimeBucket, Malformed> {
    Ok(TimeBucket(!u64::from_be_bytes(*name.last_chunk().ok_or_else(|| bad_name(name))?)))
}

/// The row of a long string, and also what the rows of all of a collection's fields start with.
pub fn contents(head: &[u8]) -> RowName {
    join(&[head, &[0]])
}

pub fn field(head: &[u8], field: &FieldKey) -> RowName {
    join(&[head, &[0], &field.place_bytes(), &field.name])
}

/// At least what a change to one of this key's rows takes in the log, besides field and value.
pub fn row_overhead(key: &[u8]) -> usize {
    key.len() + 20
}

/// At least what it takes to log a field's new value, and to record that in history.
pub fn changed_bytes(key: &[u8], field: &[u8], value: Option<&[u8]>) -> usize {
    row_overhead(key) + 32 + 2 * (field.len() + value.map_or(0, <[u8]>::len))
}

/// Most parts have a fixed size, and once this is inlined those are copied without a call.
#[inline(always)]
fn join(parts: &[&[u8]]) -> RowName {
    let (mut name, mut length) = ([0; _], 0);
    for part in parts {
        let Some(room) = name.get_mut(length..length + part.len()) else {
            return RowName::from_vec(parts.concat());
        };
        room.copy_from_slice(part);
        length += part.len();
    }
    RowName::from_buf_and_len(name, length)
}

#[cold]
fn bad_name(name: &[u8]) -> Malformed {
    Malformed::new("the row's name has no known form").in_row(name)
}

/// When the UUIDv7 that ends this ID was made, if one does, in its usual hyphenated form.
pub fn made_at(id: &[u8]) -> Option<UnixMillis> {
    const NO_DIGIT: u8 = 16;
    const DIGITS: [u8; 256] = {
        let (mut digits, mut byte) = ([NO_DIGIT; 256], b'0');
        while byte <= b'f' {
            if let Some(digit) = (byte as char).to_digit(16) {
                digits[byte as usize] = digit as u8;
            }
            byte += 1;
        }
        digits
    };
    let uuid = id.last_chunk::<36>()?;
    let digit = |byte: &u8| DIGITS[usize::from(*byte)];
    // The digits are random, so a branch on whether each is a letter would often be mispredicted.
    let is_hex = |group: &[u8]| group.iter().fold(0, |all, byte| all | digit(byte)) < NO_DIGIT;
    let number = |group: &[u8]| group.iter().fold(0, |all, it| all << 4 | i64::from(digit(it)));
    // The form is `tttttttt-tttt-7xxx-vxxx-xxxxxxxxxxxx`.
    let fits = [uuid[8], uuid[13], uuid[14], uuid[18], uuid[23]] == *b"--7--"
        // mutant: uuid_variant
        && matches!(digit(&uuid[19]), 8..=11)
        && is_hex(&uuid[..8])
        && is_hex(&uuid[9..13])
        && is_hex(&uuid[15..18])
        && is_hex(&uuid[20..23])
        && is_hex(&uuid[24..]);
    fits.then(|| number(&uuid[..8]) << 16 | number(&uuid[9..13]))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn receipts_are_in_the_order_of_their_ids_times_after_those_that_have_none() {
        let ids: [&[u8]; 4] = [
            b"order-17",
            b"{zed}00000000-0000-7cc3-98c4-dc0c0c07398f",
            b"{bob}017f22e2-79b0-7cc3-98c4-dc0c0c07398f",
            b"{ann}017f22e2-79b1-7000-8000-000000000000",
        ];
        let rows = ids.map(|id| head(Space::Receipts, Slot::of(id), id));
        assert!(rows.is_sorted());
        assert_eq!(rows.each_ref().map(|row| parse_head(row).unwrap().1), ids);
    }

    #[test]
    fn only_a_uuid_of_version_7_has_a_time() {
        assert_eq!(made_at(b"{ann}017F22E2-79b0-7cc3-98c4-dc0c0c07398f"), Some(0x017f_22e2_79b0));
        for other in [
            "017f22e2-79b0-4cc3-98c4-dc0c0c07398f",
            "017f22e2-79b0-7cc3-c8c4-dc0c0c07398f",
            "017f22e2-79b0-7cc3-98c4-dc0c0c07398f!",
            "017f22e2_79b0-7cc3-98c4-dc0c0c07398f",
            "order-17",
        ] {
            assert_eq!(made_at(other.as_bytes()), None, "{other}");
        }
    }

    /// A receipt's row is named by this time, so one ID must give the same in every release.
    #[test]
    fn every_byte_of_a_uuid_is_checked_against_its_form() {
        for (place, form) in b"xxxxxxxx-xxxx-7xxx-vxxx-xxxxxxxxxxxx".iter().enumerate() {
            for byte in 0..=u8::MAX {
                let mut id = *b"017f22e2-79b0-7cc3-98c4-dc0c0c07398f";
                id[place] = byte;
                let fits = match form {
                    b'x' => byte.is_ascii_hexdigit(),
                    b'v' => b"89abAB".contains(&byte),
                    _ => byte == *form,
                };
                let time = String::from_utf8_lossy(&id[..13]).replace('-', "");
                let expected = fits.then(|| UnixMillis::from_str_radix(&time, 16).unwrap());
                assert_eq!(made_at(&id), expected, "{}", id.escape_ascii());
            }
        }
    }
}
