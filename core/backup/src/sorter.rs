//! Sorting changes by key in memory.
//!
//! They are kept as they were encoded, and only a word for each is sorted. They are decoded one key at a time, and
//! then take many times their bytes, so the room for the busiest key's counts too.

use tallyport_model::{
    Blob,
    codec::{self, Malformed},
    history::{Change, Position, Target},
    request::Receipt,
    step::UnixMillis,
};

use crate::{
    limits::sorter::{DECODED_BYTES, MOST_BYTES, TALLIES},
    net::{Age, Name, NetChange, cursor_of},
};

type Expiry = Option<(Option<UnixMillis>, Option<UnixMillis>)>;

/// One part of a transaction, as a piece encodes it.
pub struct Part<'a> {
    pub position: Position,
    /// An ID and its receipt.
    pub outcome: Option<&'a [u8]>,
    /// Each key that it changed, and the whole of its `KeyChanges`.
    pub keys: &'a [(&'a [u8], &'a [u8])],
}

/// Goes through the parts in a piece.
pub fn visit_parts<E: From<Malformed>>(
    mut rest: &[u8],
    mut take: impl FnMut(Part) -> Result<(), E>,
) -> Result<(), E> {
    let mut keys = Vec::new();
    for _ in 0..codec::take::<usize>(&mut rest)? {
        take(take_part(&mut rest, &mut keys)?)?;
    }
    Ok(())
}

/// Reads one part, whose keys it lists in `keys`.
pub fn take_part<'a: 'b, 'b>(
    rest: &mut &'a [u8],
    keys: &'b mut Vec<(&'a [u8], &'a [u8])>,
) -> Result<Part<'b>, Malformed> {
    let (position, _time, has_outcome): (_, UnixMillis, bool) = codec::take(rest)?;
    let start = *rest;
    if has_outcome {
        codec::take::<(&[u8], Receipt)>(rest)?;
    }
    let outcome = has_outcome.then(|| &start[..start.len() - rest.len()]);
    keys.clear();
    for _ in 0..codec::take::<usize>(rest)? {
        let (start, mut is_change) = (*rest, false);
        let key = codec::take(rest)?;
        let expiry = take_changes(rest, |_| is_change = true)?;
        if is_change || expiry.is_some() {
            keys.push((key, &start[..start.len() - rest.len()]));
        }
    }
    Ok(Part { position, outcome, keys })
}

/// Reads what follows the key in a `KeyChanges`.
fn take_changes(rest: &mut &[u8], mut take: impl FnMut(Change)) -> Result<Expiry, Malformed> {
    for _ in 0..codec::take::<usize>(rest)? {
        take(codec::take(rest)?);
    }
    codec::take::<(Expiry, u64)>(rest).map(|(expiry, _previous)| expiry)
}

/// Gathers changes, so that each key is written once however hot it is.
#[derive(Default)]
pub struct Sorter {
    records: Vec<u8>,
    /// Each record's cursor, and then its place. So a key's records sort in the order in which they came.
    index: Vec<u64>,
    /// How many changes of fields there are, for each remainder of a cursor. No key has more than the greatest.
    tallies: Vec<usize>,
    greatest_tally: usize,
}

impl Sorter {
    /// Whether it takes about so much memory.
    pub fn is_full(&self, memory: usize) -> bool {
        // mutant: sorter_counts_decoded_key
        let decoded = self.greatest_tally * DECODED_BYTES;
        self.records.len() + size_of_val(&self.index[..]) + decoded >= memory.min(MOST_BYTES)
    }

    pub fn is_empty(&self) -> bool {
        self.index.is_empty()
    }

    /// Takes a key's next change [in the order of commits](crate::order), from a [`Part`].
    pub fn add(&mut self, (key, changes): (&[u8], &[u8]), age: Age) {
        let cursor = cursor_of(key);
        self.count(cursor, changes);
        self.index.push(u64::from(cursor) << 32 | self.records.len() as u64);
        codec::put_number(
            u64::from(age.lacking) << 1 | u64::from(age.is_after_pages),
            &mut self.records,
        );
        self.records.extend_from_slice(changes);
    }

    fn count(&mut self, cursor: u32, mut changes: &[u8]) {
        let (_key, count): (&[u8], usize) = codec::take(&mut changes).expect("it has been read");
        // The changes of a string come to one as they are decoded.
        if count > 1 || codec::take(&mut changes).is_ok_and(|it: Target| it != Target::Key) {
            self.tallies.resize(TALLIES, 0);
            let tally = &mut self.tallies[cursor as usize % TALLIES];
            *tally += count;
            self.greatest_tally = self.greatest_tally.max(*tally);
        }
    }

    /// Each key's net change, in the order of a shard's rows.
    pub fn finish(mut self) -> impl Iterator<Item = (Name, NetChange)> {
        self.index.sort_unstable();
        let mut next = 0;
        let next_cursor = move || {
            let cursor = self.index.get(next)? >> 32;
            let mut keys = Vec::<(Name, NetChange)>::with_capacity(1);
            while let Some(&word) = self.index.get(next).filter(|&word| word >> 32 == cursor) {
                self.prefetch(next + 8);
                apply(&self.records[word as u32 as usize..], &mut keys)
                    .expect("it has been read before");
                next += 1;
            }
            keys.iter_mut().for_each(|(_, net)| net.sort());
            Some(keys)
        };
        std::iter::from_fn(next_cursor).flatten()
    }

    fn prefetch(&self, place: usize) {
        if let Some(&word) = self.index.get(place) {
            tallyport_model::prefetch(&self.records[word as u32 as usize]);
        }
    }
}

/// Applies a record to one of the keys that share a cursor, which are in order.
fn apply(mut record: &[u8], keys: &mut Vec<(Name, NetChange)>) -> Result<(), Malformed> {
    let (age, key): (u64, &[u8]) = codec::take(&mut record)?;
    let age = Age { lacking: (age >> 1) as u32, is_after_pages: age & 1 == 1 };
    let found = keys.binary_search_by_key(&(key.len(), key), |(it, _)| (it.key.len(), &it.key));
    let place = found.unwrap_or_else(|place| {
        keys.insert(place, (Name::of(Blob::new(key)), NetChange::default()));
        place
    });
    let net = &mut keys[place].1;
    let expiry = take_changes(&mut record, |change| net.apply(change, age))?;
    net.head.expires = expiry.map(|(_, after)| after).or(net.head.expires);
    Ok(())
}

#[cfg(test)]
mod tests {
    use tallyport_model::history::{Edit, KeyChanges, OldValue};

    use super::*;

    /// Fills a sorter with changes of so many sets, and returns its records' size and the largest decoded key's.
    fn sizes_when_full(memory: usize, sets: i64) -> (usize, usize) {
        let mut sorter = Sorter::default();
        for turn in 0.. {
            let add = |it: i64| Change {
                target: Target::Member((turn * 10 + it).into()),
                edit: Edit::Replace { before: OldValue::Absent, after: Some(Blob::default()) },
            };
            let (key, changes) = (Blob::from(turn % sets), (0..10).map(add).collect());
            let record = KeyChanges { key: key.clone(), changes, expiry: None, previous: 0 };
            sorter.add((&key, &codec::encode(&record)), Age { lacking: 0, is_after_pages: true });
            if sorter.is_full(memory) {
                break;
            }
        }
        let records = sorter.records.len();
        (records, sorter.finish().map(|(_, net)| size_of_val(&net.fields[..])).max().unwrap())
    }

    #[test]
    fn a_busy_key_fits_in_the_memory_once_it_is_decoded() {
        const MEMORY: usize = 4 << 20;
        let (records, decoded) = sizes_when_full(MEMORY, 1);
        assert!(records + decoded <= MEMORY, "{records} and {decoded}");
        let (records, _) = sizes_when_full(MEMORY, 10_000);
        assert!(records > MEMORY * 3 / 4, "many keys leave room for only {records}");
    }
}
