//! Checks a pipeline's counts and queues against its entries.

use std::cmp::Reverse;

use tallyport_model::{consistency::Consistency, verify};

use super::{Entry, Pipeline};
use crate::api::Sequence;

impl Pipeline {
    pub fn verify(&self) -> Consistency {
        let is_first_unanswered = self.entries.front().is_none_or(|entry| entry.awaited.is_some());
        verify!(is_first_unanswered, "the reply to command {} is held for nothing", self.first);
        self.verify_totals()?;
        self.verify_blockers()?;
        self.verify_queues()
    }

    fn verify_totals(&self) -> Consistency {
        let total = |part: fn(&Entry) -> usize| self.entries.iter().map(part).sum::<usize>();
        let kept = [self.request_bytes, self.reply_bytes, self.timed];
        let counted = [
            total(|entry| entry.bytes),
            total(|entry| entry.held.len()),
            total(|entry| {
                entry.rare.as_ref().is_some_and(|it| it.read_modify_write.is_some()).into()
            }),
        ];
        verify!(
            kept == counted,
            "a pipeline's totals are {kept:?}, but its entries have {counted:?}"
        );
        Ok(())
    }

    /// A command waits only for earlier, unanswered ones, so a pipeline cannot deadlock.
    fn verify_blockers(&self) -> Consistency {
        let mut blockers = vec![0; self.entries.len()];
        for (sequence, entry) in (self.first..).zip(&self.entries) {
            let counted = blockers[(sequence - self.first) as usize];
            verify!(
                entry.blockers == counted,
                "command {sequence} miscounts its {counted} blockers"
            );
            for &dependent in entry.dependents() {
                let is_later = (sequence + 1..self.first + self.len() as u64).contains(&dependent);
                verify!(
                    is_later && entry.awaited.is_some(),
                    "command {dependent} waits in vain for {sequence}"
                );
                blockers[(dependent - self.first) as usize] += 1;
            }
        }
        Ok(())
    }

    /// Every unanswered command is blocked, in flight, or in the queue from which it will start.
    fn verify_queues(&self) -> Consistency {
        let (mut plain, mut ready, mut in_flight) = (Vec::new(), Vec::new(), 0);
        let entries = (self.first..).zip(&self.entries);
        for (sequence, entry) in entries.filter(|(_, entry)| entry.awaited.is_some()) {
            let has_started = entry.has_started;
            verify!(!has_started || entry.blockers == 0, "command {sequence} started too early");
            if entry.is_plain {
                plain.push(sequence);
            } else if has_started {
                in_flight += 1;
            } else if entry.blockers == 0 {
                ready.push(sequence);
            }
        }
        verify!(
            in_flight == self.in_flight,
            "{in_flight} commands are in flight, not {}",
            self.in_flight
        );
        let queued = sorted(self.ready.iter().map(|&Reverse(sequence)| sequence));
        verify!(queued == ready, "commands {ready:?} may start, but {queued:?} are queued");
        let queued = sorted(self.plain.iter().copied().chain(self.refused()));
        verify!(queued == plain, "commands {plain:?} are plain, but {queued:?} are queued");
        verify!(self.plain.iter().is_sorted(), "plain commands are out of order");
        verify!(self.batch_len() <= self.plain.len(), "a batch has more commands than are queued");
        Ok(())
    }
}

fn sorted(sequences: impl Iterator<Item = Sequence>) -> Vec<Sequence> {
    let mut sequences: Vec<_> = sequences.collect();
    sequences.sort_unstable();
    sequences
}
