//! Making and writing a transaction record, and the `Resolve` that each of its participants is owed.

use smallvec::SmallVec;
use tallyport_model::{
    Slot, Timestamp, codec,
    protocol::{Attempt, Commit, Refusal, Relay, ToShard, WriteResult},
    records::{Outgoing, Recipient, Resolve},
    request::{Outcome, Receipt},
    step::{LateWrites, Outputs, OutputsRef},
};

use super::Record;

impl Record {
    /// The record is a few bytes long whatever the refusal. In place of a twin's reply it says
    /// "try again", and the next attempt finds that reply in the receipt.
    pub fn refused(refusal: &Refusal) -> Record {
        let refusal = match refusal {
            // mutant: record_without_receipt
            Refusal::Settled(receipt) if !matches!(receipt.outcome, Outcome::Aborted(_)) => {
                Refusal::Wounded
            }
            Refusal::Stopped(_) | Refusal::Needs(_) => Refusal::Wounded,
            small => small.clone(),
        };
        let unresolved = SmallVec::new();
        Record {
            result: Err(refusal),
            anchor: Slot(0),
            unresolved,
            receipt: None,
            keeper: None,
            first_start: None,
        }
    }

    /// A copy needs no outputs, since only the receipt does. Each participant needs the late writes.
    pub fn copy(anchor: Slot, at: Timestamp, relay: Relay, late: Option<&LateWrites>) -> Record {
        // mutant: copy_has_late_writes
        let outputs = late.map_or_else(Outputs::new, |late| late.before(OutputsRef::default()));
        let result = Ok(WriteResult { at, outputs });
        let (unresolved, keeper) = (relay.participants.into(), Some(relay.keeper));
        Record { result, anchor, unresolved, receipt: None, keeper, first_start: None }
    }

    /// What a script has written to its participants' keys, if the attempt committed with loans.
    pub fn late_writes(&self) -> Option<Box<LateWrites>> {
        LateWrites::split_from(self.result.as_ref().ok()?.outputs.view()).0
    }

    /// What to tell `participant`, if the attempt committed.
    pub fn commit_for(&self, participant: Slot) -> Option<Commit> {
        let done = self.result.as_ref().ok()?;
        let (late, outputs) = LateWrites::split_from(done.outputs.view());
        let receipt = self.receipt.as_ref().filter(|owed| owed.to == participant).map(|owed| {
            let outcome =
                Outcome::Committed { outputs: outputs.to_outputs(), memo: owed.memo.clone() };
            Box::new(Receipt { fingerprint: owed.fingerprint, outcome })
        });
        let relay = receipt.as_ref().and_then(|_| Relay::to_others(participant, &self.unresolved));
        Some(Commit { at: done.at, receipt, relay, late })
    }

    /// Writes a `Resolve` for each participant that has yet to resolve it.
    #[inline]
    pub(super) fn send_resolves(&self, attempt: Attempt, routine: bool, out: &mut Outgoing) {
        let Ok(WriteResult { at, ref outputs }) = self.result else { return };
        let has_late_writes = outputs.view().begins_with_steps();
        let anchor = self.keeper.unwrap_or(self.anchor);
        for &participant in &self.unresolved {
            let to = Recipient::Slot { slot: participant, routine };
            if has_late_writes || self.receipt.as_ref().is_some_and(|owed| owed.to == participant) {
                self.send_in_full((attempt, anchor, participant), to, out);
            } else {
                out.push(
                    to,
                    &Resolve { attempt, anchor, participant, at, receipt: None, relay: None },
                );
            }
        }
    }

    #[inline(never)]
    fn send_in_full(&self, names: (Attempt, Slot, Slot), to: Recipient, out: &mut Outgoing) {
        let (attempt, anchor, participant) = names;
        let commit = self.commit_for(participant).expect("it has committed");
        out.push(to, &ToShard::Resolve { attempt, anchor, participant, commit });
    }

    /// Writes it as serde would write `Some` of it, which a plain commit need not wait for.
    #[inline]
    pub(super) fn write(&self, out: &mut Vec<u8>) {
        #[inline(never)]
        fn write_any(record: &Record, out: &mut Vec<u8>) {
            codec::encode_into(&Some(record), out);
        }
        let Record { result: Ok(done), receipt: None, keeper: None, first_start: None, .. } = self
        else {
            return write_any(self, out);
        };
        if !done.outputs.is_empty() {
            return write_any(self, out);
        }
        let mut start = [1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0];
        start[2..10].copy_from_slice(&done.at.0.to_le_bytes());
        out.extend_from_slice(&start);
        codec::put_number(self.anchor.0.into(), out);
        codec::put_number(self.unresolved.len() as u64, out);
        self.unresolved.iter().for_each(|slot| codec::put_number(slot.0.into(), out));
        out.extend_from_slice(&[0; 3]);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_plain_commit_is_written_as_serde_writes_it() {
        for count in [0, 1, 200] {
            let relay = Relay { keeper: Slot(0), participants: (0..count).map(Slot).collect() };
            let record =
                Record { keeper: None, ..Record::copy(Slot(999), Timestamp(77), relay, None) };
            let mut line = Vec::new();
            record.write(&mut line);
            assert_eq!(line, codec::encode(&Some(record)));
        }
    }
}
