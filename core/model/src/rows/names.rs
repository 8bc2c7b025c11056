//! How the names of a shard's rows begin. A shard makes its names from these, and the storage engine
//! chooses by them where to keep each row.

/// The first byte of a row's name.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Prefix {
    /// Intents, transaction records and settings. A new leader reads all of them.
    Ledger = 0,
    /// Each key's head, and the rows whose names extend that head's.
    Data = 1,
    /// The outcomes of IDs.
    Receipts = 2,
    /// The index of the keys that expire.
    Expiries = 3,
    /// The pages of the change log.
    HistoryPages = 4,
    /// The index from keys to those pages.
    HistoryIndex = 5,
    /// The changes that a standby has yet to apply.
    Staged = 6,
}

impl Prefix {
    /// Each in the place that its byte gives it.
    pub const ALL: [Prefix; 7] = [
        Prefix::Ledger,
        Prefix::Data,
        Prefix::Receipts,
        Prefix::Expiries,
        Prefix::HistoryPages,
        Prefix::HistoryIndex,
        Prefix::Staged,
    ];

    /// The prefix of this name, unless no shard would give a row that name.
    #[inline]
    pub fn of(name: &[u8]) -> Option<Prefix> {
        Prefix::ALL.get(usize::from(*name.first()?)).copied()
    }
}

/// What the names of all pages of the change log start with.
pub const HISTORY_PAGES: &[u8] = &[Prefix::HistoryPages as u8];
/// What the name of a receipt starts with, if its ID has no time.
pub const UNTIMED_RECEIPTS: &[u8] = &[Prefix::Receipts as u8, 0];
/// What the name of a receipt starts with, if [`RECEIPT_TIME_BYTES`] of its ID's time follow.
pub const TIMED_RECEIPTS: &[u8] = &[Prefix::Receipts as u8, 1];
/// A UUIDv7 has 48 bits of time.
pub const RECEIPT_TIME_BYTES: usize = 6;

/// Splits what follows the prefix in the name of any of a key's rows. It returns the key's cursor, the
/// key, and whatever the row's name adds to that of the key's head.
#[inline]
pub fn split_key(after_prefix: &[u8]) -> Option<(u32, &[u8], &[u8])> {
    let (&[a, b, c, d, high, low], rest) = after_prefix.split_first_chunk()?;
    let (key, rest) = rest.split_at_checked(u16::from_be_bytes([high, low]).into())?;
    Some((u32::from_be_bytes([a, b, c, d]), key, rest))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_prefix_is_found_by_its_byte() {
        assert_eq!(Prefix::ALL.map(|prefix| Prefix::of(&[prefix as u8, 7])), Prefix::ALL.map(Some));
        assert_eq!([Prefix::of(&[]), Prefix::of(&[Prefix::ALL.len() as u8])], [None, None]);
    }
}
