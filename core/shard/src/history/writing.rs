//! Encoding a [`ChangeRecord`](tallyport_model::history::ChangeRecord) from borrowed parts, to the bytes
//! that serde would write. To build the owned one would take a dozen allocations for each trade.

use tallyport_model::{Blob, Slot, codec, history::Position, request::Receipt, step::UnixMillis};

use crate::mvcc::cache;

#[derive(Clone, Copy)]
pub struct NewRecord<'a> {
    pub position: Position,
    pub time: UnixMillis,
    pub receipt: Option<(&'a [u8], &'a Receipt)>,
    /// How many keys it has, and their encoded changes.
    pub keys: (u32, &'a [u8]),
    pub peers: &'a [Slot],
    pub emptied: &'a [u32],
}

impl NewRecord<'_> {
    pub fn empty(position: Position, time: UnixMillis) -> Self {
        NewRecord { position, time, receipt: None, keys: (0, &[]), peers: &[], emptied: &[] }
    }

    #[inline(always)]
    pub fn write(self, is_time_in_doubt: bool, out: &mut Vec<u8>) {
        let Position { at, tag } = self.position;
        out.extend_from_slice([at.0, tag].map(u64::to_le_bytes).as_flattened());
        put_signed(self.time, out);
        out.push(self.receipt.is_some().into());
        if let Some((id, receipt)) = self.receipt {
            codec::put_bytes(id, out);
            cache::write_receipt(receipt, out);
        }
        codec::put_number(self.keys.0.into(), out);
        out.extend_from_slice(self.keys.1);
        codec::put_number(self.peers.len() as u64, out);
        self.peers.iter().for_each(|slot| codec::put_number(slot.0.into(), out));
        out.push(is_time_in_doubt.into());
        codec::put_number(self.emptied.len() as u64, out);
        self.emptied.iter().for_each(|&key| codec::put_number(key.into(), out));
    }
}

/// The one thing that a commit does to a key's string, or to one of its fields.
#[derive(Clone, Copy)]
pub enum OneChange<'a> {
    Add(i64),
    Replace { before: Option<&'a [u8]>, after: Option<&'a [u8]> },
}

/// Writes the [`KeyChanges`](tallyport_model::history::KeyChanges) of a key whose lifetime stays as it is.
#[inline]
pub fn write_key(
    (key, field): (&Blob, Option<&Blob>),
    change: OneChange,
    previous: u64,
    out: &mut Vec<u8>,
) {
    let name = |name: &Blob, out: &mut Vec<u8>| {
        codec::put_number(name.len() as u64, out);
        name.append_to(out);
    };
    name(key, out);
    out.extend_from_slice(&[1, field.is_some().into()]);
    field.into_iter().for_each(|field| name(field, out));
    match change {
        OneChange::Add(amount) => {
            out.push(0);
            put_signed(amount, out);
        }
        OneChange::Replace { before, after } => {
            out.push(1);
            for value in [before, after] {
                out.push(value.is_some().into());
                value.into_iter().for_each(|value| codec::put_bytes(value, out));
            }
        }
    }
    out.push(0);
    codec::put_number(previous, out);
}

#[inline(always)]
fn put_signed(number: i64, out: &mut Vec<u8>) {
    codec::put_number(((number << 1) ^ (number >> 63)) as u64, out);
}

#[cfg(test)]
mod tests {
    use tallyport_model::{
        Timestamp,
        history::{Change, ChangeRecord, Edit, KeyChanges, OldValue, Target, Transaction},
        request::Outcome,
    };

    use super::*;

    #[test]
    fn a_record_is_written_as_serde_writes_it() {
        let (key, long) = (Blob::from("key"), &[7; 300][..]);
        let values = [None, Some(&b""[..]), Some(long)];
        let replaces = values
            .iter()
            .flat_map(|&before| values.map(|after| OneChange::Replace { before, after }));
        let (mut bytes, mut keys) = (Vec::new(), Vec::new());
        for change in
            [0, -1, 64, i64::MIN, i64::MAX].map(OneChange::Add).into_iter().chain(replaces)
        {
            for field in [None, Some(Blob::new(long))] {
                write_key((&key, field.as_ref()), change, 200, &mut bytes);
                let edit = match change {
                    OneChange::Add(amount) => Edit::Add(amount.into()),
                    OneChange::Replace { before, after } => Edit::Replace {
                        before: before.map_or(OldValue::Absent, |it| OldValue::Value(it.into())),
                        after: after.map(Blob::new),
                    },
                };
                let changes =
                    vec![Change { target: field.map_or(Target::Key, Target::Field), edit }];
                keys.push(KeyChanges { key: key.clone(), changes, expiry: None, previous: 200 });
            }
        }
        let outcome = Outcome::Committed { outputs: Default::default(), memo: "memo".into() };
        for receipt in [None, Some((Blob::from("id"), Receipt { fingerprint: 9, outcome }))] {
            let (position, time) = (Position { at: Timestamp(5), tag: 6 }, 1_800_000_000_000);
            let (peers, emptied, mut written) =
                (&[Slot(3), Slot(9000)][..], &[1, 500][..], Vec::new());
            let (borrowed, encoded) =
                (receipt.as_ref().map(|(id, it)| (&**id, it)), (keys.len() as u32, &*bytes));
            NewRecord { position, time, receipt: borrowed, keys: encoded, peers, emptied }
                .write(true, &mut written);
            let part = Transaction { position, time, receipt, keys: keys.clone() };
            let (peers, emptied) = (peers.to_vec(), emptied.to_vec());
            assert_eq!(
                written,
                codec::encode(&ChangeRecord { part, peers, is_time_in_doubt: true, emptied })
            );
        }
    }
}
