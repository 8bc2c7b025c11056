//! An intent's row, which has one of two forms.
//!
//! An intent that has a plan logs an [`IntentRow`], as every release before 0.3.0 did. One that was made from
//! a draft logs its steps as they came:
//!
//! ```text
//! eight bytes of 255, which no timestamp is | an IntentRow that lists no steps | the flat steps
//! ```
//!
//! A plan's row may begin with eight other such bytes, which say whether it [deletes in bulk](crate::eval::plan::vote).
//! If the intent shares a [delegated string](crate::txn::delegation::overwrites), eight other such bytes come first.
//! Nothing else would tell a [recovery](crate::LogScan) that a retry could overwrite that string beside it.

use std::borrow::Cow;

use serde::{Serialize, Serializer};
use tallyport_model::{
    Address, Endpoint,
    codec::{self, Malformed},
    step::{Op, Step, StepsRef, Test},
    stored::StoredAddress,
};

use super::{Intent, IntentRow, Work};
use crate::mvcc::cache::Cache;

const FLAT: [u8; 8] = [u8::MAX; 8];
const SHARES_STRING: [u8; 8] = (u64::MAX - 16).to_le_bytes();
const IN_BULK: [u8; 8] = (u64::MAX - 1).to_le_bytes();
const NOT_IN_BULK: [u8; 8] = (u64::MAX - 2).to_le_bytes();

impl Intent {
    /// The head is written as serde would write an [`IntentRow`].
    #[inline]
    pub(super) fn write_row(&self, cache: &Cache, out: &mut Vec<u8>) {
        let optional = |bytes: Option<&[u8]>, out: &mut Vec<u8>| {
            out.push(bytes.is_some().into());
            bytes.into_iter().for_each(|bytes| codec::put_bytes(bytes, out));
        };
        // mutant: delegated_intent_says_so
        if self.shares_string {
            out.extend_from_slice(&SHARES_STRING);
        }
        // mutant: choice_is_stored
        match self.plan.as_ref().map(|plan| plan.chosen_bulk()) {
            None => out.extend_from_slice(&FLAT),
            Some(Some(true)) => out.extend_from_slice(&IN_BULK),
            Some(Some(false)) => out.extend_from_slice(&NOT_IN_BULK),
            Some(None) => {}
        }
        out.extend_from_slice(&self.holder.owner.priority.start_ts.0.to_le_bytes());
        codec::put_number(self.anchor.0.into(), out);
        codec::put_number(self.participant.0.into(), out);
        match self.work() {
            Work::Planned(plan) => write_rare(&Planned(&plan.steps), out),
            Work::Flat(_) => out.push(0),
        }
        optional(self.receipt().map(|id| &*cache[id].name), out);
        match self.coordinator {
            Address { node, endpoint: Endpoint::Coordinator(worker) } => {
                codec::put_number(node.0, out);
                out.push(1);
                codec::put_number(worker.into(), out);
            }
            other => write_rare(&StoredAddress::from(other), out),
        }
        optional(self.far_id.get(), out);
        match self.tied {
            None => out.push(0),
            Some(_) => write_rare(&self.tied, out),
        }
        if let Work::Flat(flat) = self.work() {
            // mutant: flat_intent_is_logged
            out.extend_from_slice(flat.steps.as_bytes());
        }
    }
}

#[inline(never)]
fn write_rare(part: &impl Serialize, out: &mut Vec<u8>) {
    codec::encode_into(part, out);
}

/// Whether the intent that has this row was granted a string by delegation.
pub fn shares_string(row: &[u8]) -> bool {
    row.starts_with(&SHARES_STRING)
}

/// What follows that mark, if the row has it.
fn unmarked(row: &[u8]) -> &[u8] {
    row.strip_prefix(&SHARES_STRING).unwrap_or(row)
}

/// Whether the intent's Prepare chose to delete in bulk, if its row says. A draft never does.
pub(super) fn chosen_bulk(row: &[u8]) -> Option<bool> {
    match *unmarked(row).first_chunk()? {
        IN_BULK => Some(true),
        FLAT | NOT_IN_BULK => Some(false),
        _ => None,
    }
}

/// Reads either form.
pub fn decode_row(row: &[u8]) -> Result<IntentRow, Malformed> {
    let row = unmarked(row);
    if let Some(rest) = row.strip_prefix(&IN_BULK).or(row.strip_prefix(&NOT_IN_BULK)) {
        return codec::decode(rest);
    }
    let Some(mut rest) = row.strip_prefix(&FLAT) else { return codec::decode(row) };
    let mut intent: IntentRow = codec::take(&mut rest)?;
    intent.3 = StepsRef::check(rest)?.to_vec();
    Ok(intent)
}

/// A plan's steps as they are logged. A guard that has passed is needed only for its claim, so
/// the value that it compared is left out.
struct Planned<'a>(&'a [Step]);

impl Serialize for Planned<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.0.iter().map(|step| match &step.op {
            Op::Guard { field, test: Test::Equal(_) | Test::NotEqual(_) } => {
                let op = Op::Guard { field: field.clone(), test: Test::Exists };
                Cow::Owned(Step { key: step.key.clone(), op, ..*step })
            }
            _ => Cow::Borrowed(step),
        }))
    }
}

#[cfg(test)]
mod tests {
    use tallyport_model::{NodeId, Slot, Timestamp};

    use super::*;

    /// These bytes are on users' disks, so they must be read alike for ever.
    #[test]
    fn a_flat_row_keeps_its_meaning() {
        let head = b"\xff\xff\xff\xff\xff\xff\xff\xff\x09\0\0\0\0\0\0\0\x05\x06\0\x01\x02id";
        let coordinator =
            StoredAddress::from(Address { node: NodeId(3), endpoint: Endpoint::Coordinator(1) });
        let step = b"\x19\0\0\0\x02\0\0\0\x87\x3c\x01\0\0\0\x0f\x04a\x07\0\0\0\0\0\0\0";
        let row = [head, &codec::encode(&coordinator)[..], b"\0\0", step].concat();
        let op = Op::Add { field: None, amount: 7 };
        let steps = vec![Step { key: "a".into(), op, position: 2, answered: false }];
        let expected: IntentRow =
            (Timestamp(9), Slot(5), Slot(6), steps, Some("id".into()), coordinator, None, None);
        let expected = codec::encode(&expected);
        let chosen = [0xfe, 0xfd].map(|mark| [&[mark][..], &[0xff; 7], &expected].concat());
        for (form, in_bulk) in [
            (&row, Some(false)),
            (&expected, None),
            (&chosen[0], Some(true)),
            (&chosen[1], Some(false)),
        ] {
            assert_eq!(codec::encode(&decode_row(form).unwrap()), expected);
            assert_eq!(chosen_bulk(form), in_bulk);
        }
        assert!(decode_row(&row[..row.len() - 1]).is_err());

        let shared = [&b"\xef\xff\xff\xff\xff\xff\xff\xff"[..], &expected].concat();
        assert_eq!(codec::encode(&decode_row(&shared).unwrap()), expected);
        let both = [&shared[..8], &chosen[0]].concat();
        assert!(chosen_bulk(&both) == Some(true) && decode_row(&both).is_ok());
        assert_eq!([&shared, &row, &expected].map(|it| shares_string(it)), [true, false, false]);
    }
}
