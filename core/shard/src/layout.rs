//! The names of a shard's rows.
//!
//! ```text
//! 0 0                        floor, ceiling and highest commit
//! 0 1 attempt                an intent
//! 0 2 number                 a page of the ledger
//! 1 slot length key          a key's head: its version, and its string or its number of fields
//! 1 slot length key 0 field  a field of a hash
//! 2 slot length id           a receipt
//! ```
//!
//! Everything under 0 is read once, on election. The rest is read when it is wanted.

use smallvec::SmallVec;
use tallyport_model::{
    Slot, Timestamp,
    codec::Malformed,
    protocol::{Attempt, ToShard},
};

pub type RowName = SmallVec<[u8; 96]>;

pub const LEDGER: &[u8] = &[0];
pub const MARKS: &[u8] = &[0, 0];
const INTENT: u8 = 1;
const PAGE: u8 = 2;

/// Receipts are kept apart from data, where no command can name them.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Space {
    Data = 1,
    Receipts = 2,
}

pub enum LedgerRow {
    Marks,
    Intent(Attempt),
    Page(u64),
}

impl LedgerRow {
    pub fn parse(name: &[u8]) -> Result<LedgerRow, Malformed> {
        let number = |bytes: &[u8]| bytes.try_into().map(u64::from_be_bytes).map_err(|_| Malformed);
        match name {
            MARKS => Ok(LedgerRow::Marks),
            [0, PAGE, rest @ ..] => Ok(LedgerRow::Page(number(rest)?)),
            [0, INTENT, rest @ ..] => {
                let (birth, incarnation) = rest.split_at_checked(8).ok_or(Malformed)?;
                let (birth, incarnation) = (Timestamp(number(birth)?), number(incarnation)?);
                Ok(LedgerRow::Intent(Attempt { birth, incarnation }))
            }
            _ => Err(Malformed),
        }
    }
}

pub fn intent(attempt: Attempt) -> RowName {
    join(&[&[0, INTENT], &attempt.birth.0.to_be_bytes(), &attempt.incarnation.to_be_bytes()])
}

pub fn page(number: u64) -> RowName {
    join(&[&[0, PAGE], &number.to_be_bytes()])
}

/// No client may send a key too long for its length here, whose rows could pass for another's.
pub fn can_name_keys_of(message: &ToShard) -> bool {
    let (steps, id) = match message {
        ToShard::Prepare { steps, id, .. } => (&steps[..], id.as_ref()),
        ToShard::Decide(decide) => (&decide.steps[..], decide.label.as_ref().map(|it| &it.id)),
        ToShard::Read { steps, .. } => (&steps[..], None),
        ToShard::Seal { id, .. } => (&[][..], Some(id)),
        _ => return true,
    };
    steps.iter().map(|step| &step.key).chain(id).all(|key| key.len() <= usize::from(u16::MAX))
}

pub fn head(space: Space, slot: Slot, key: &[u8]) -> RowName {
    join(&[&[space as u8], &slot.0.to_be_bytes(), &(key.len() as u16).to_be_bytes(), key])
}

/// With an empty `field`, this is also what all of the key's fields start with.
pub fn field(head: &[u8], field: &[u8]) -> RowName {
    join(&[head, &[0], field])
}

fn join(parts: &[&[u8]]) -> RowName {
    let mut name = RowName::new();
    parts.iter().for_each(|part| name.extend_from_slice(part));
    name
}
