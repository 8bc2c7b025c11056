//! The shard's side of a parallel commit, which takes one round of consensus instead of two.
//!
//! Every shard prepares at once, the anchor included, and logs its *vote* with its intent. The
//! anchor's intent is said to be *staged*: it also holds what the transaction record will need. With
//! all the votes in hand the coordinator answers its client, and only then tells the anchor.
//!
//! As in an ordinary commit, nothing is applied until the anchor has logged a transaction record, and
//! the anchor then resolves its own intent like any other. What is new is that the record must agree
//! with what the coordinator may have said. These rules see to that.
//!
//! 1. **A push does not abort a staged attempt.** The anchor *recovers* it: it asks every shard for
//!    its vote, and commits if they all have one, at the highest of their timestamps.
//! 2. **A shard without a vote never gets one.** Its "no" is logged before it is sent, whether to the
//!    anchor or to the coordinator.
//! 3. **A vote that recovery may have counted is *sealed*.** Until then the coordinator may withdraw
//!    it, so that a lost anchor does not keep keys locked here. The seal is logged before the vote is
//!    sent. The anchor's own vote is never sealed, because recovery ends in the anchor's log.
//! 4. **A reader cannot move the commit timestamp.** So it waits for the intent to be resolved, and
//!    starts a recovery if that takes long.

use serde::{Deserialize, Serialize};
use tallyport_model::{
    Address, Clock, Instant, Slot,
    codec::Malformed,
    coverage,
    protocol::{
        Attempt, ParallelCommit, Refusal, Staging, Status, ToCoordinator, ToShard, WriteResult,
    },
};

use crate::{
    Effect, Leader,
    eval::plan::Evaluation,
    ids::BatchId,
    limits::entry_size::SMALL_REPLY_BYTES,
    row_keys,
    txn::records::{OwedReceipt, Record},
};

/// What an intent of a parallel commit holds, besides its steps.
#[derive(Serialize, Deserialize)]
pub struct ParallelIntent {
    pub commit: Box<ParallelCommit>,
    /// The earliest timestamp at which the attempt may commit, and this shard's outputs.
    pub vote: WriteResult,
    /// A seal is rare, and has a row of its own.
    #[serde(skip)]
    pub is_sealed: bool,
    #[serde(skip)]
    recovery: Option<Recovery>,
}

/// An anchor's collection of votes.
struct Recovery {
    /// In the order of [`ParallelCommit::participants`].
    votes: Vec<Option<WriteResult>>,
    next_query: Instant,
}

impl ParallelIntent {
    pub fn new(commit: Box<ParallelCommit>, vote: WriteResult) -> ParallelIntent {
        ParallelIntent { commit, vote, is_sealed: false, recovery: None }
    }

    /// Whether this is the anchor's intent.
    pub fn is_staged(&self) -> bool {
        self.commit.staging.is_some()
    }
}

// Every shard's side, the anchor's included.
impl Leader {
    /// Recovery cannot refuse a transaction for its size, as a coordinator can. So each shard keeps to
    /// its share of a small reply, and a larger transaction is tried again in two rounds.
    pub(crate) fn is_too_large_to_vote(
        &self,
        commit: &ParallelCommit,
        evaluation: &Evaluation,
    ) -> bool {
        evaluation.outputs.size() * commit.participants.len() > SMALL_REPLY_BYTES
            || evaluation.edited_bytes as usize > self.tuning.large
    }

    /// Tells the coordinator that the attempt will never commit, once the log has made that true.
    /// Only `TooOld` promises nothing, since an earlier copy of the Prepare may have been granted.
    pub(crate) fn vote_no(&mut self, to: Address, attempt: Attempt, refusal: Refusal) {
        self.txn_records.resolve(attempt);
        let message = ToCoordinator::Voted { attempt, result: Err(refusal) };
        self.outbox.send_after(self.outbox.open_batch(), Effect::Reply { to, message });
    }

    /// The coordinator will not commit the attempt, and asks this shard to keep recovery from doing so.
    pub(crate) fn withdraw_vote(&mut self, from: Address, attempt: Attempt, clock: &mut Clock) {
        if let Some((Record { result: result @ Ok(_), .. }, batch)) =
            self.txn_records.record(attempt)
        {
            coverage::reached("a withdrawal finds that recovery has committed");
            let message = ToCoordinator::Decided { attempt, result: result.clone() };
            return self.outbox.send_after(batch, Effect::Reply { to: from, message });
        }
        if self.may_have_committed(attempt) {
            coverage::reached("a vote cannot be withdrawn");
            let message = ToCoordinator::Voted { attempt, result: Err(Refusal::TooOld) };
            // This must not overtake a "no" that is still waiting for the log.
            self.outbox.send_after(self.outbox.open_batch(), Effect::Reply { to: from, message });
            return self.push(attempt, clock.now());
        }
        coverage::reached("a vote is withdrawn");
        self.record_no(attempt, clock);
        self.abort_if_still_leading(attempt, clock);
        self.vote_no(from, attempt, Refusal::Wounded);
    }

    /// A deposed leader may say "no" to an attempt that its successor commits. If the shard is then
    /// rebuilt from this log, only a record tells that from an intent that was applied.
    fn record_no(&mut self, attempt: Attempt, clock: &mut Clock) {
        // A parked Decide logs a record of its own when it is cancelled.
        self.cancel(attempt, clock);
        if self.txn_records.record(attempt).is_none() {
            self.txn_records.decide(attempt, Record::refused(&Refusal::Wounded), &mut self.outbox);
        }
    }

    fn may_have_committed(&self, attempt: Attempt) -> bool {
        match (self.txn_records.record(attempt), self.intents.get(&attempt)) {
            (Some((record, _)), _) => record.result.is_ok(),
            (None, Some(intent)) => intent.parallel.as_ref().is_none_or(|it| it.is_sealed),
            (None, None) => {
                self.txn_records.has_resolved(attempt) || self.txn_records.is_forgotten(attempt)
            }
        }
    }

    /// Answers an anchor that is recovering the attempt. Neither answer can later become untrue.
    pub(crate) fn answer_vote_query(
        &mut self,
        attempt: Attempt,
        anchor: Slot,
        participant: Slot,
        clock: &mut Clock,
    ) {
        let vote = match self.intents.get_mut(&attempt) {
            Some(intent) => {
                let Some(parallel) = &mut intent.parallel else { return };
                if !std::mem::replace(&mut parallel.is_sealed, true) {
                    self.outbox.create(&row_keys::sealed(attempt), &());
                }
                Some(parallel.vote.clone())
            }
            None => {
                if !self.may_have_committed(attempt) {
                    self.record_no(attempt, clock);
                }
                self.abort(attempt, clock);
                None
            }
        };
        let message = ToShard::Vote { attempt, participant, vote };
        let answer = Effect::Tell { to: anchor, message, routine: false };
        self.outbox.send_after(self.outbox.open_batch(), answer);
    }

    /// Reads the row of a seal that an earlier leader logged.
    pub(crate) fn recover_seal(&mut self, attempt: Attempt) -> Result<(), Malformed> {
        let parallel = self.intents.get_mut(&attempt).and_then(|intent| intent.parallel.as_mut());
        parallel.ok_or_else(|| Malformed::new("the row's vote is missing"))?.is_sealed = true;
        Ok(())
    }
}

// The anchor's side.
impl Leader {
    /// Whether this shard anchors the attempt, has voted for it, and has not yet decided it.
    pub(crate) fn is_staged(&self, attempt: Attempt) -> bool {
        let parallel = self.intents.get(&attempt).and_then(|intent| intent.parallel.as_ref());
        parallel.is_some_and(|it| it.is_staged()) && self.txn_records.record(attempt).is_none()
    }

    /// The anchor's slot among the participants and its intent, if the attempt is staged.
    fn staged_mut(&mut self, attempt: Attempt) -> Option<(Slot, &mut ParallelIntent)> {
        let is_staged = self.is_staged(attempt);
        let intent = self.intents.get_mut(&attempt).filter(|_| is_staged)?;
        Some((intent.participant, intent.parallel.as_deref_mut()?))
    }

    /// Logs the transaction record of an attempt for which every shard has voted.
    pub(crate) fn commit_staged(
        &mut self,
        attempt: Attempt,
        result: WriteResult,
        clock: &mut Clock,
    ) {
        let Some((anchor, staged)) = self.staged_mut(attempt) else { return };
        let receipt = staged.commit.staging.as_ref().map(|staging| OwedReceipt {
            to: anchor,
            fingerprint: staging.fingerprint,
            memo: staging.memo.clone(),
        });
        let unresolved = staged.commit.participants.iter().copied().collect();
        coverage::reached("a parallel commit is recorded");
        clock.observe(result.at);
        self.txn_records.note_commit(result.at);
        self.counters.commits += 1;
        let record = Record { result: Ok(result), anchor, unresolved, receipt };
        self.txn_records.decide(attempt, record, &mut self.outbox);
    }

    /// Asks for the votes that are still missing. Every participant may push at once, so the queries
    /// are repeated only so often.
    pub(crate) fn recover_staged(&mut self, attempt: Attempt, now: Instant) {
        let interval = self.tuning.resend / 2;
        let Some((anchor, staged)) = self.staged_mut(attempt) else { return };
        let participants = &staged.commit.participants;
        let recovery = staged.recovery.get_or_insert_with(|| {
            let own = |&slot: &Slot| (slot == anchor).then(|| staged.vote.clone());
            Recovery { votes: participants.iter().map(own).collect(), next_query: now }
        });
        if now < recovery.next_query {
            return;
        }
        recovery.next_query = now + interval;
        let missing = participants.iter().zip(&recovery.votes).filter(|(_, vote)| vote.is_none());
        for participant in missing.map(|(&slot, _)| slot).collect::<Vec<_>>() {
            // An anchor that has lost its majority must not seal votes that it can do nothing with.
            let message = ToShard::QueryVote { attempt, anchor, participant };
            let query = Effect::Tell { to: participant, message, routine: false };
            self.outbox.send_confirmed(BatchId::NONE, query);
        }
    }

    /// Takes a participant's answer, and decides the attempt if that was the last or was "no".
    pub(crate) fn count_vote(
        &mut self,
        attempt: Attempt,
        participant: Slot,
        vote: Option<WriteResult>,
        clock: &mut Clock,
    ) {
        let Some((_, staged)) = self.staged_mut(attempt) else { return };
        let ParallelCommit { participants, staging } = &*staged.commit;
        if vote.is_none() {
            let participants = participants.clone();
            return self.abort_staged(attempt, &participants, clock);
        }
        let place = participants.iter().position(|&slot| slot == participant);
        let (Some(place), Some(recovery), Some(staging)) = (place, &mut staged.recovery, staging)
        else {
            return;
        };
        recovery.votes[place] = vote;
        if let Some(result) = combine(&recovery.votes, staging) {
            coverage::reached("recovery commits a staged attempt");
            self.commit_staged(attempt, result, clock);
        }
    }

    fn abort_staged(&mut self, attempt: Attempt, participants: &[Slot], clock: &mut Clock) {
        coverage::reached("recovery aborts a staged attempt");
        self.txn_records.decide(attempt, Record::refused(&Refusal::Wounded), &mut self.outbox);
        // A participant also says "no" once it has resolved a commit, which a successor may have logged.
        self.abort_if_still_leading(attempt, clock);
        for &to in participants {
            let message = ToShard::Status { attempt, status: Status::Aborted };
            let effect = Effect::Tell { to, message, routine: false };
            self.outbox.send_after(self.outbox.open_batch(), effect);
        }
    }
}

/// The result that the coordinator would have found from these votes, unless one is missing.
fn combine(votes: &[Option<WriteResult>], staging: &Staging) -> Option<WriteResult> {
    let votes: Vec<_> = votes.iter().map(Option::as_ref).collect::<Option<_>>()?;
    let at = votes.iter().map(|vote| vote.at).max()?;
    let mut outputs: Vec<_> = votes.iter().map(|vote| vote.outputs.iter()).collect();
    let next = |&place: &u16| outputs.get_mut(usize::from(place))?.next().cloned();
    Some(WriteResult { at, outputs: staging.output_order.iter().filter_map(next).collect() })
}
