//! How this coordinator's latest attempts have ended, for a participant that was never told.
//!
//! A participant usually hears from the anchor, or can ask it. But a `Resolve` or a `Release` may be
//! lost just as the anchor loses its majority, and keys on a healthy shard would then stay locked. So a
//! participant that pushes the anchor asks the coordinator as well.
//!
//! Only final outcomes are told: what the anchor has logged, or that no Decide will ever be sent.
//! Forgetting one is always safe, since the participant then waits for the anchor.

use std::collections::BTreeMap;

use smallvec::SmallVec;
use tallyport_model::{
    GroupId, Instant, Slot, Timestamp, coverage,
    protocol::{Attempt, Commit, Decide, Refusal, Relay, Status, WriteResult},
    request::{Outcome, Receipt},
};

use crate::{Tuning, routes::Routes, shard_batches::ShardBatch};

/// What an entry costs besides its receipt, with its share of the tree.
const ENTRY_BYTES: usize = 128;

/// Each table holds up to [`Tuning::max_outcome_bytes`], and then drops its oldest attempts.
#[derive(Default)]
pub struct RecentAttempts {
    latest: Table,
    /// Those that left `latest` while one of their shards was silent, or had not been heard from since.
    /// They may yet be asked about.
    stranded: Table,
}

#[derive(Default)]
struct Table {
    entries: BTreeMap<Attempt, Entry>,
    bytes: usize,
}

struct Entry {
    state: State,
    /// When its state last changed.
    since: Instant,
    shards: SmallVec<[GroupId; 8]>,
    receipt: Option<Box<OwedReceipt>>,
}

/// What the participant that has locked the receipt is told of a commit.
struct OwedReceipt {
    to: Slot,
    /// Its outputs come with the commit.
    receipt: Receipt,
    relay: Option<Box<Relay>>,
}

#[derive(Clone, Copy)]
enum State {
    Deciding,
    Committed(Timestamp),
    Aborted,
    /// The anchor has said what [`Status::TooOld`] says.
    TooOld,
}

impl RecentAttempts {
    /// The Decide is about to be sent. Its answer counts even if it comes after the request has ended.
    pub fn note_deciding(&mut self, decide: &Decide, batches: &[ShardBatch], now: Instant) {
        let receipt = decide.receipt_at.zip(decide.idempotency_key.as_ref()).map(|(to, key)| {
            let outcome =
                Outcome::Committed { outputs: Default::default(), memo: key.memo.clone() };
            let receipt = Receipt { fingerprint: key.fingerprint, outcome };
            Box::new(OwedReceipt { to, receipt, relay: Relay::to_others(to, &decide.participants) })
        });
        self.note(decide.txn_meta.attempt, State::Deciding, batches, receipt, now);
    }

    /// The attempt will never commit.
    pub fn note_aborted(&mut self, attempt: Attempt, batches: &[ShardBatch], now: Instant) {
        self.note(attempt, State::Aborted, batches, None, now);
    }

    fn note(
        &mut self,
        attempt: Attempt,
        state: State,
        batches: &[ShardBatch],
        receipt: Option<Box<OwedReceipt>>,
        since: Instant,
    ) {
        // An attempt on one shard has no participant.
        if batches.len() > 1 {
            let shards = batches.iter().map(|batch| batch.shard).collect();
            self.stranded.remove(attempt);
            self.latest.insert(attempt, Entry { state, since, shards, receipt });
        }
    }

    /// Takes the anchor's answer to a Decide.
    pub fn note_decided(
        &mut self,
        attempt: Attempt,
        result: &Result<WriteResult, Refusal>,
        now: Instant,
    ) {
        if let Some(entry) = self.stranded.remove(attempt) {
            self.latest.insert(attempt, entry);
        }
        let Some(entry) = self.latest.entries.get_mut(&attempt) else { return };
        self.latest.bytes -= entry.size();
        entry.since = now;
        match (entry.state, result) {
            (State::Deciding, Ok(done)) => {
                entry.state = State::Committed(done.at);
                if let Some(Outcome::Committed { outputs, .. }) =
                    entry.receipt.as_mut().map(|owed| &mut owed.receipt.outcome)
                {
                    outputs.clone_from(&done.outputs);
                }
            }
            // An earlier copy of the Decide may have committed.
            (State::Deciding, Err(Refusal::TooOld)) => entry.state = State::TooOld,
            (State::Deciding, Err(_)) => (entry.state, entry.receipt) = (State::Aborted, None),
            (State::Committed(_) | State::Aborted | State::TooOld, _) => {}
        }
        self.latest.bytes += entry.size();
    }

    /// What to tell `participant`, if the attempt is known to have ended.
    pub fn status(&self, attempt: Attempt, participant: Slot) -> Option<Status> {
        let entry = self.latest.entries.get(&attempt).or(self.stranded.entries.get(&attempt))?;
        match entry.state {
            // mutant: coordinator_tells_only_outcomes
            State::Deciding => None,
            State::Aborted => Some(Status::Aborted),
            State::TooOld => Some(Status::TooOld),
            State::Committed(at) => {
                let owed = entry.receipt.as_deref().filter(|owed| owed.to == participant);
                let receipt = owed.map(|owed| Box::new(owed.receipt.clone()));
                let relay = owed.and_then(|owed| owed.relay.clone());
                Some(Status::Committed(Commit { at, receipt, relay }))
            }
        }
    }

    /// Makes sure that no participant is ever told that the attempt has committed, unless that is known
    /// and `keeps_commit`. Returns whether it has.
    pub fn give_up(&mut self, attempt: Attempt, keeps_commit: bool) -> bool {
        let entry = self.latest.entries.get(&attempt).or(self.stranded.entries.get(&attempt));
        match entry.map(|entry| entry.state) {
            Some(State::Committed(_)) if keeps_commit => return false,
            Some(State::Committed(_) | State::Deciding) => drop(self.remove(attempt)),
            Some(State::Aborted | State::TooOld) | None => {}
        }
        true
    }

    /// Drops the oldest attempts, until both tables are within their bound.
    pub fn trim(&mut self, routes: &Routes, tuning: &Tuning, now: Instant) {
        while let Some((attempt, entry)) = self.latest.pop_beyond(tuning.max_outcome_bytes) {
            // A shard is found to be silent only if something is sent to it.
            let lately = (now - entry.since).saturating_sub(tuning.ping_delay);
            let is_silent = |&shard: &GroupId| {
                routes.heard_within(shard, lately, now).is_none()
                    || routes.silence(shard, now) >= tuning.ping_delay
            };
            if entry.shards.iter().any(is_silent) {
                coverage::reached("an outcome is kept for a silent shard");
                self.stranded.insert(attempt, entry);
            }
        }
        while self.stranded.pop_beyond(tuning.max_outcome_bytes).is_some() {}
    }

    fn remove(&mut self, attempt: Attempt) -> Option<Entry> {
        self.latest.remove(attempt).or_else(|| self.stranded.remove(attempt))
    }
}

impl Table {
    fn insert(&mut self, attempt: Attempt, entry: Entry) {
        self.bytes += entry.size();
        self.bytes -= self.entries.insert(attempt, entry).map_or(0, |old| old.size());
    }

    fn remove(&mut self, attempt: Attempt) -> Option<Entry> {
        self.entries.remove(&attempt).inspect(|entry| self.bytes -= entry.size())
    }

    fn pop_beyond(&mut self, max_bytes: usize) -> Option<(Attempt, Entry)> {
        if self.bytes <= max_bytes {
            return None;
        }
        self.entries.pop_first().inspect(|(_, entry)| self.bytes -= entry.size())
    }
}

impl Entry {
    fn size(&self) -> usize {
        let receipt = match self.receipt.as_ref().map(|owed| (&owed.receipt.outcome, &owed.relay)) {
            Some((Outcome::Committed { outputs, memo }, relay)) => {
                let relay = relay
                    .as_ref()
                    .map_or(0, |it| size_of::<Relay>() + size_of_val(&it.participants[..]));
                let contents = outputs.memory();
                size_of::<OwedReceipt>() + contents + memo.len() + relay
            }
            _ => 0,
        };
        ENTRY_BYTES + size_of_val(&self.shards[..]) + receipt
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn deciding() -> Entry {
        Entry { state: State::Deciding, since: Instant(0), shards: SmallVec::new(), receipt: None }
    }

    #[test]
    fn an_attempt_that_its_anchor_has_forgotten_is_not_said_to_have_aborted() {
        let (mut recent, attempt) = (RecentAttempts::default(), Attempt::default());
        recent.latest.insert(attempt, deciding());
        assert_eq!(recent.status(attempt, Slot(0)), None);
        recent.note_decided(attempt, &Err(Refusal::TooOld), Instant(0));
        assert_eq!(recent.status(attempt, Slot(0)), Some(Status::TooOld));
    }

    #[test]
    fn only_the_latest_attempts_are_kept() {
        let (mut recent, routes) = (RecentAttempts::default(), Routes::default());
        for start in 0..10 {
            recent
                .latest
                .insert(Attempt { start_ts: Timestamp(start), incarnation: 1 }, deciding());
        }
        let tuning = Tuning { max_outcome_bytes: 2 * ENTRY_BYTES, ..Tuning::default() };
        recent.trim(&routes, &tuning, Instant(0));
        let kept: Vec<_> = recent.latest.entries.keys().map(|it| it.start_ts.0).collect();
        assert_eq!((kept, recent.stranded.bytes), (vec![8, 9], 0));
    }
}
