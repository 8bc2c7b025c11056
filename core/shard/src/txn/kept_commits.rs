//! The commits that an anchor keeps for a replica of a participant which may still have their intents.
//!
//! Each has a row of its own, so that its record's page can be collected. Only a recovery reads them. One
//! goes when its participant says `Resolved`. That may be lost, so the `Resolve` is repeated now and then.

mod leading;

use std::collections::BTreeMap;

use tallyport_model::{
    Instant, Slot,
    codec::{self, Malformed},
    coverage,
    protocol::{Attempt, Commit, ToShard},
    rows::Change,
    stored::StoredCommit,
};

use crate::{
    Tuning,
    limits::kept_commits::{OVERHEAD, REMINDER_INTERVAL},
    outbox::{Letter, Outbox},
    row_keys,
};

#[derive(Default)]
pub struct KeptCommits {
    commits: BTreeMap<(Attempt, Slot), Commit>,
    bytes: usize,
    next_reminder: Instant,
    /// Where a round of reminders goes on, if one is under way.
    next_reminded: Option<(Attempt, Slot)>,
}

#[cfg(test)]
tallyport_golden::stored_types!(StoredCommit);

fn size(commit: &Commit) -> usize {
    OVERHEAD + codec::encoded_size(commit)
}

impl KeptCommits {
    pub fn recover(
        &mut self,
        attempt: Attempt,
        participant: Slot,
        row: &[u8],
        now: Instant,
    ) -> Result<(), Malformed> {
        self.insert(attempt, participant, codec::decode::<StoredCommit>(row)?.into(), now);
        Ok(())
    }

    fn insert(&mut self, attempt: Attempt, participant: Slot, commit: Commit, now: Instant) {
        if self.commits.is_empty() {
            self.next_reminder = now + REMINDER_INTERVAL;
        }
        self.bytes += size(&commit);
        self.commits.insert((attempt, participant), commit);
    }

    #[inline]
    pub fn forget(&mut self, attempt: Attempt, participant: Slot, outbox: &mut Outbox) {
        if !self.commits.is_empty() {
            self.remove(attempt, participant, outbox);
        }
    }

    #[cold]
    fn remove(&mut self, attempt: Attempt, participant: Slot, outbox: &mut Outbox) {
        if let Some(commit) = self.commits.remove(&(attempt, participant)) {
            coverage::reached("a kept commit is forgotten");
            self.bytes -= size(&commit);
            outbox.log(Change::Delete { row: &row_keys::kept_commit(attempt, participant) });
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        (!self.commits.is_empty()).then_some(self.next_reminder)
    }

    /// `anchor` is a slot that this shard will always own.
    pub fn remind(&mut self, anchor: Slot, now: Instant, tuning: &Tuning, outbox: &mut Outbox) {
        if self.deadline().is_none_or(|due| now < due) {
            return;
        }
        let first = self.next_reminded.unwrap_or((Attempt::default(), Slot(0)));
        let mut commits = self.commits.range(first..);
        for (&(attempt, participant), commit) in commits.by_ref().take(tuning.cleanup_budget) {
            let message = ToShard::Resolve { attempt, anchor, participant, commit: commit.clone() };
            outbox.send(Letter::Tell { to: participant, message, routine: false });
        }
        self.next_reminded = commits.next().map(|(&next, _)| next);
        self.next_reminder = now + self.next_reminded.map_or(REMINDER_INTERVAL, |_| tuning.resend);
    }
}
