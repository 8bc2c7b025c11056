//! How this coordinator's latest attempts have ended, for a participant that was never told.
//!
//! A participant usually hears from the anchor, or can ask it. But a `Resolve` or a `Release` may be
//! lost just as the anchor loses its majority, and keys on a healthy shard would then stay locked. So a
//! participant that pushes the anchor asks the coordinator as well.
//!
//! Only final outcomes are told: what the anchor has logged, or that no Decide will ever be sent.
//! Forgetting one is always safe, since the participant then waits for the anchor.
//!
//! Hardly any is ever asked about. So they are only appended to a log, which a question sorts into a table.

use std::collections::{BTreeMap, VecDeque};

use smallvec::SmallVec;
use tallyport_model::{
    GroupId, Instant, Slot, Timestamp, coverage,
    protocol::{Attempt, Commit, Refusal, Relay, Status},
    request::{Outcome, Receipt},
    step::{LateWrites, OutputsRef},
};

use crate::{Tuning, limits::RECENT_ATTEMPT_BYTES, parts::Part, routes::Routes};

/// Each table holds up to [`Tuning::max_outcome_bytes`], and then drops its oldest attempts.
#[derive(Default)]
pub struct RecentAttempts {
    /// The newest attempts, which have not been sorted into `latest` yet, and count as part of it.
    log: VecDeque<(Attempt, Entry)>,
    log_bytes: usize,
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
    late: Option<Box<LateWrites>>,
}

/// What the participant that has locked the receipt is told of a commit.
pub struct OwedReceipt {
    pub to: Slot,
    /// Its outputs come with the commit.
    pub receipt: Receipt,
    pub relay: Option<Box<Relay>>,
}

#[derive(Clone, Copy)]
pub enum State {
    /// Its request has ended, and its Decide has had no answer.
    Deciding,
    Committed(Timestamp),
    Aborted,
    /// The anchor has said what [`Status::TooOld`] says.
    TooOld,
}

impl RecentAttempts {
    /// An attempt on these parts has ended, or else its request has.
    #[inline]
    pub fn note(
        &mut self,
        attempt: Attempt,
        state: State,
        parts: &[Part],
        receipt: Option<Box<OwedReceipt>>,
        since: Instant,
    ) {
        let mut entry = Entry { state, since, shards: SmallVec::new(), receipt, late: None };
        parts.iter().for_each(|part| entry.shards.push(part.shard));
        self.log_bytes += entry.size();
        self.log.push_back((attempt, entry));
    }

    /// The attempt that has just been noted has committed with these.
    #[cold]
    pub fn add_late_writes(&mut self, late: Box<LateWrites>) {
        self.log_bytes += late.size();
        self.log.back_mut().expect("an attempt has just been noted").1.late = Some(late);
    }

    fn sort_log(&mut self) {
        // mutant: questions_see_the_log
        self.log.drain(..).for_each(|(attempt, entry)| self.latest.insert(attempt, entry));
        self.log_bytes = 0;
    }

    /// Takes the anchor's answer to a Decide whose request has ended.
    #[cold]
    pub fn note_late_decision(
        &mut self,
        attempt: Attempt,
        result: Result<(Timestamp, OutputsRef), &Refusal>,
        now: Instant,
    ) {
        self.sort_log();
        let Some(mut entry) = self.remove(attempt) else { return };
        entry.since = now;
        match (entry.state, result) {
            (State::Deciding, Ok((at, given))) => {
                let (late, given) = LateWrites::split_from(given);
                (entry.state, entry.late) = (State::Committed(at), late);
                if let Some(Outcome::Committed { outputs, .. }) =
                    entry.receipt.as_mut().map(|owed| &mut owed.receipt.outcome)
                {
                    *outputs = given.to_outputs();
                }
            }
            // An earlier copy of the Decide may have committed.
            (State::Deciding, Err(Refusal::TooOld)) => entry.state = State::TooOld,
            (State::Deciding, Err(_)) => (entry.state, entry.receipt) = (State::Aborted, None),
            (State::Committed(_) | State::Aborted | State::TooOld, _) => {}
        }
        self.latest.insert(attempt, entry);
    }

    /// What to tell `participant`, if the attempt is known to have ended.
    pub fn status(&mut self, attempt: Attempt, participant: Slot) -> Option<Status> {
        self.sort_log();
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
                Some(Status::Committed(Commit { at, receipt, relay, late: entry.late.clone() }))
            }
        }
    }

    /// Makes sure that no participant is ever told that the attempt has committed, unless that is known
    /// and `keeps_commit`. Returns whether it has.
    pub fn give_up(&mut self, attempt: Attempt, keeps_commit: bool) -> bool {
        self.sort_log();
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
        while self.latest.bytes + self.log_bytes > tuning.max_outcome_bytes {
            let Some((attempt, entry)) = self.latest.pop_beyond(0).or_else(|| {
                self.log.pop_front().inspect(|(_, entry)| self.log_bytes -= entry.size())
            }) else {
                break;
            };
            // A shard is found to be silent only if something is sent to it.
            let heard_by = now.min(entry.since + tuning.ping_delay);
            let is_silent = |&shard: &GroupId| {
                !routes.was_heard_since(shard, heard_by)
                    || routes.is_silent_for(shard, tuning.ping_delay, now)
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
    #[inline]
    fn size(&self) -> usize {
        RECENT_ATTEMPT_BYTES
            + size_of_val(&self.shards[..])
            + self.receipt.as_ref().map_or(0, |it| it.size())
            + self.late.as_ref().map_or(0, |it| it.size())
    }
}

impl OwedReceipt {
    fn size(&self) -> usize {
        let relay = self.relay.as_ref();
        let relay = relay.map_or(0, |it| size_of::<Relay>() + size_of_val(&it.participants[..]));
        let Outcome::Committed { outputs, memo } = &self.receipt.outcome else { return 0 };
        size_of::<OwedReceipt>() + outputs.memory() + memo.len() + relay
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn deciding() -> Entry {
        Entry {
            state: State::Deciding,
            since: Instant(0),
            shards: SmallVec::new(),
            receipt: None,
            late: None,
        }
    }

    #[test]
    fn an_attempt_that_its_anchor_has_forgotten_is_not_said_to_have_aborted() {
        let (mut recent, attempt) = (RecentAttempts::default(), Attempt::default());
        recent.latest.insert(attempt, deciding());
        assert_eq!(recent.status(attempt, Slot(0)), None);
        recent.note_late_decision(attempt, Err(&Refusal::TooOld), Instant(0));
        assert_eq!(recent.status(attempt, Slot(0)), Some(Status::TooOld));
    }

    #[test]
    fn only_the_latest_attempts_are_kept() {
        let (mut recent, routes) = (RecentAttempts::default(), Routes::default());
        let attempt = |start| Attempt { start_ts: Timestamp(start), incarnation: 1 };
        for start in 0..10 {
            recent.note(attempt(start), State::Aborted, &[], None, Instant(0));
            if start == 4 {
                assert_eq!(recent.status(attempt(0), Slot(0)), Some(Status::Aborted));
            }
        }
        let tuning = Tuning { max_outcome_bytes: 2 * RECENT_ATTEMPT_BYTES, ..Tuning::default() };
        recent.trim(&routes, &tuning, Instant(0));
        let kept: Vec<_> =
            (0..10).filter(|&it| recent.status(attempt(it), Slot(0)).is_some()).collect();
        assert_eq!((kept, recent.stranded.bytes), (vec![8, 9], 0));
    }
}
