//! The compact form of a log entry, for one that would otherwise be too large to replicate.
//!
//! Each row of a collection repeats its key. Format 12 did not bound how many rows a script's late writes could
//! make, so its directories may hold a decided commit that no plain entry has room for. Such a commit must still be
//! applied, and atomically. In this form each row's name leaves out what it shares with the one before:
//!
//! ```text
//! the marker | for each change: how many bytes its name shares | the change, with the rest of its name
//! ```
//!
//! Whoever takes an entry from the log [expands](expand) it, so nothing else sees this form.

use std::borrow::Cow;

use super::{Change, Changes, MAX_ENTRY_BYTES};
use crate::{Threshold, codec};

/// A larger entry is logged in the compact form.
pub const MAX_PLAIN_BYTES: Threshold = Threshold::new(MAX_ENTRY_BYTES, 900);
/// No plain entry begins like this.
const MARKER: &[u8] = b"\xffcompact";
/// No commit has come near this size, and an entry that claims to is malformed.
const MAX_EXPANDED_BYTES: usize = 1 << 30;

/// The compact form of a plain entry.
pub fn compact(plain: &[u8]) -> Vec<u8> {
    let (mut compact, mut last) = (Changes(MARKER.to_vec()), &[][..]);
    for change in Changes::decode(plain) {
        let change = change.expect("a leader's own changes decode");
        let name = name_of(change);
        let shared = name.iter().zip(last).take_while(|(a, b)| a == b).count();
        codec::put_number(shared as u64, &mut compact.0);
        compact.push(renamed(change, &name[shared..]));
        last = name;
    }
    compact.0
}

/// The plain form of any entry. A malformed one stays as it is, and then does not [decode](Changes::decode).
#[inline]
pub fn expand(entry: &[u8]) -> Cow<'_, [u8]> {
    entry.strip_prefix(MARKER).and_then(expand_changes).map_or(Cow::Borrowed(entry), Cow::Owned)
}

#[cold]
fn expand_changes(mut rest: &[u8]) -> Option<Vec<u8>> {
    let (mut plain, mut name) = (Changes::default(), Vec::new());
    while !rest.is_empty() {
        let shared = codec::take::<usize>(&mut rest).ok().filter(|&it| it <= name.len())?;
        let change = Changes::take_change(*rest.split_off_first()?, &mut rest)?;
        name.truncate(shared);
        name.extend_from_slice(name_of(change));
        plain.push(renamed(change, &name));
        (plain.size() <= MAX_EXPANDED_BYTES).then_some(())?;
    }
    Some(plain.0)
}

fn name_of(change: Change<'_>) -> &[u8] {
    use Change::*;
    let (Put { row, .. } | Create { row, .. } | Delete { row } | DeleteAll { prefix: row }) =
        change;
    row
}

fn renamed<'a>(change: Change<'a>, row: &'a [u8]) -> Change<'a> {
    match change {
        Change::Put { value, .. } => Change::Put { row, value },
        Change::Create { value, .. } => Change::Create { row, value },
        Change::Delete { .. } => Change::Delete { row },
        Change::DeleteAll { .. } => Change::DeleteAll { prefix: row },
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// These bytes may be on users' disks, so they must be read alike for ever.
    #[test]
    fn a_compact_entry_keeps_its_meaning_and_a_malformed_one_does_not_decode() {
        let mut plain = Changes::default();
        plain.push(Change::Put { row: b"key", value: b"1" });
        plain.push(Change::Create { row: b"key:a", value: b"" });
        plain.push(Change::Delete { row: b"key:b" });
        plain.push(Change::DeleteAll { prefix: b"k" });
        let stored = b"\xffcompact\0\0\x03key\x011\x03\x01\x02:a\0\x04\x02\x01b\x01\x03\0";
        assert_eq!(compact(plain.encoded()), stored);
        assert_eq!([&*expand(stored), &*expand(plain.encoded())], [plain.encoded(); 2]);
        for malformed in [&stored[..stored.len() - 1], b"\xffcompact\x01\x02\0"] {
            assert!(Changes::decode(&expand(malformed)).next().unwrap().is_err());
        }
    }
}
