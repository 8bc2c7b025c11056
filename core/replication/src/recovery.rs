//! Finding out whether our own disk is current, before we vote or accept anything.
//!
//! Raft is safe only if no replica forgets, and a restored or copied disk looks like any other. So
//! a replica that starts is silent until it has evidence, which is one of two things.
//!
//! - The machine's [`Evidence`](tallyport_model::disk::Evidence) covers the replica: it was verified
//!   here, and the disk is still as it was left.
//! - The other voters have answered: all of them, or a leader and a majority without us. A leader
//!   may prove that we have forgotten entries, and then we never take part again. Otherwise we
//!   claim a new incarnation from them (see `incarnation.rs`), and make up for whatever we may
//!   have forgotten: we vote in no term that has begun, nor for a log worse than the best of theirs.
//!
//! The passing of time is not evidence, unless an operator has said to trust the disk.

use std::collections::BTreeMap;

use tallyport_model::{
    Instant, ReplicaId,
    disk::{Membership, Position},
    event::Event,
    placement::Participation,
    probe,
    replication::TERMS_PER_GENERATION,
    replication::{Body, Health, RecoveryState},
    step::UnixMillis,
};

use crate::{Effect, Group, membership};

/// Replicas outside the membership that we remember having heard from; any more are not asked.
const MAX_WITNESSES: usize = 64;
/// A replica says that it waits once it has done so for this many times `restart_patience`.
const REPORT_WAIT_AFTER: u32 = 3;
/// A trusted disk skips at least this many terms, which is more than it can have forgotten. It is
/// far less than the leap of a recovery's term.
const SKIPPED_TERMS: u64 = 1 << 16;
/// It also skips to a term that grows with wall time, by this many a millisecond. Until the year
/// 2109 that stays in the lower half of the terms between two recoveries.
const TERMS_PER_MILLISECOND: u64 = 2;
/// The random part of that term, which is worth about four seconds.
const TERM_JITTER: u64 = 1 << 13;

pub(crate) enum Verification {
    Running(Recovery),
    Done,
    /// The disk has forgotten entries that it had accepted.
    Old,
    /// A leader has contradicted an entry that we know to be committed. See `divergence.rs`.
    Diverged,
}

pub(crate) struct Recovery {
    /// Tells the answers to this round of questions from those to an earlier one.
    nonce: u64,
    began: Instant,
    /// The disk is known to be current, so the answers only decide who campaigns first.
    has_evidence: bool,
    /// Whether to go on without a replica that does not answer, on an operator's word.
    is_trusted: bool,
    /// The incarnation that we ask for, once a first round has shown that enough replicas answer.
    /// So a copy that cannot reach them never shuts out its original.
    claim: Option<u64>,
    /// Afterwards the questions go on, until our log is as good as every witness's.
    silent: bool,
    has_reported_wait: bool,
    witnesses: BTreeMap<ReplicaId, Option<Response>>,
}

struct Response {
    term: u64,
    /// The least that it has told us. Whatever we forgot was there from the first, and what it has
    /// lost since, by a crash, it had never accepted.
    last: Position,
    electable: bool,
    fit: bool,
    leads: bool,
    membership: Option<Box<Membership>>,
    heard_at: Instant,
}

impl Recovery {
    fn responses(&self) -> impl Iterator<Item = &Response> {
        self.witnesses.values().flatten()
    }

    fn has_answered(&self, replica: ReplicaId) -> bool {
        self.witnesses.get(&replica).is_some_and(Option::is_some)
    }
}

impl Group {
    pub(crate) fn begin_verification(&mut self, has_evidence: bool, is_trusted: bool) {
        self.verification = Verification::Running(Recovery {
            nonce: self.rng.u64(..),
            began: self.age,
            has_evidence,
            is_trusted,
            claim: None,
            silent: true,
            has_reported_wait: false,
            witnesses: BTreeMap::new(),
        });
        self.ask_witnesses();
    }

    /// Tells the wall time at which this replica started.
    pub fn set_start_time(&mut self, wall: UnixMillis) {
        self.wall_at_start = wall.try_into().unwrap_or(0);
    }

    /// An operator's word that the disk is current: stop waiting for replicas that do not answer.
    /// If the disk is old after all, the group may lose commits.
    pub fn trust_disk(&mut self) {
        if let Verification::Running(recovery) = &mut self.verification {
            recovery.is_trusted = true;
        }
    }

    /// A replica that is missing may know of later terms than we do. If we used one of them again,
    /// two different entries would have one position, and its log could undo what we commit now.
    /// The distance is random, so that two disks that are trusted apart do not meet either.
    ///
    /// If one old copy is trusted twice, only wall time can tell which was later. The later should
    /// have the higher term, so that it prevails. A wrong clock loses only that preference.
    fn skip_forgotten_terms(&mut self, highest: u64) {
        let wall = self.wall_at_start + self.age.0 / 1_000_000;
        let by_time = highest - highest % TERMS_PER_GENERATION
            + wall.saturating_mul(TERMS_PER_MILLISECOND).min(TERMS_PER_GENERATION / 2)
            + self.rng.u64(..TERM_JITTER);
        let term = by_time.max(highest + self.rng.u64(SKIPPED_TERMS..2 * SKIPPED_TERMS));
        self.raft.become_follower(term, raft::INVALID_ID);
        self.observe_raft();
    }

    pub(crate) fn is_silent(&self) -> bool {
        match &self.verification {
            Verification::Running(recovery) => recovery.silent,
            Verification::Done => false,
            Verification::Old | Verification::Diverged => true,
        }
    }

    /// Whether the replica will never take part again, whatever it is sent.
    pub(crate) fn is_stopped(&self) -> bool {
        matches!(self.verification, Verification::Old | Verification::Diverged)
    }

    pub fn participation(&self) -> Participation {
        match &self.verification {
            Verification::Diverged => Participation::Diverged,
            Verification::Running(recovery)
                if !recovery.is_trusted
                    && !self.is_blank()
                    && !self.may_support(self.last())
                    && !self.hears_a_leader()
                    && self.age - recovery.began
                        > self.tuning.restart_patience * REPORT_WAIT_AFTER =>
            {
                Participation::Waiting
            }
            Verification::Running(_) | Verification::Old => Participation::Verifying,
            Verification::Done => Participation::Normal,
        }
    }

    /// A replica that may not campaign never forgets its last leader, so that alone says nothing.
    fn hears_a_leader(&self) -> bool {
        self.leader().is_some() && self.raft.election_elapsed < self.tuning.election_ticks.end
    }

    /// The evidence that the replica's record may name, so that the next start need not ask.
    pub(crate) fn evidence_to_record(&self) -> Option<u64> {
        let is_current = match &self.verification {
            Verification::Running(recovery) => recovery.has_evidence,
            Verification::Done => true,
            Verification::Old | Verification::Diverged => false,
        };
        is_current.then_some(self.evidence.id)
    }

    /// It has never had a log, so it cannot tell a good candidate from a bad one.
    pub(crate) fn is_blank(&self) -> bool {
        self.raft.raft_log.last_index() == 0
    }

    /// Whether we may help to elect a log that ends at `last`, our own included.
    pub(crate) fn may_support(&self, last: Position) -> bool {
        !self.is_silent() && !self.is_blank() && last >= self.best_witnessed()
    }

    /// The best log among the witnesses that could be elected instead.
    fn best_witnessed(&self) -> Position {
        let Verification::Running(recovery) = &self.verification else {
            return Position::default();
        };
        let counts = |response: &&Response| {
            let is_reachable = self.age - response.heard_at <= self.tuning.restart_patience;
            response.electable && (is_reachable || !recovery.is_trusted)
        };
        recovery.responses().filter(counts).map(|response| response.last).max().unwrap_or_default()
    }

    /// Whether the leader of `term` has seen us accept an entry that we no longer have. An earlier
    /// leader proves nothing, since a later one may rightly have replaced that entry.
    pub(crate) fn has_forgotten(&self, term: u64, accepted: Position) -> bool {
        let ours = self.position(accepted.index).term;
        let differs = ours != 0 && accepted.term != 0 && ours != accepted.term;
        term >= self.raft.term && (accepted.index > self.raft.raft_log.last_index() || differs)
    }

    pub(crate) fn condemn_disk(&mut self) {
        probe::reached("replication: old disk proved");
        self.step_down();
        self.verification = Verification::Old;
        self.effects.push(Effect::OldDisk);
    }

    /// Stops leading, campaigning or following, in the same term.
    pub(crate) fn step_down(&mut self) {
        let term = self.raft.term;
        self.raft.become_follower(term, raft::INVALID_ID);
        self.observe_raft();
    }

    /// Another process has claimed this replica's name, so whatever evidence we had is void. So is
    /// any word that an operator gave for the disk before that was known.
    pub(crate) fn verify_again(&mut self) {
        let is_unverified = matches!(&self.verification,
            Verification::Running(recovery) if recovery.silent && !recovery.has_evidence);
        if !is_unverified {
            probe::reached("replication: superseded by a later incarnation");
            self.step_down();
            self.writer.is_record_stale = true;
            self.begin_verification(false, false);
        }
    }

    /// The membership on our disk may be out of date, so whoever speaks to us is asked too.
    pub(crate) fn note_witness(&mut self, witness: ReplicaId) {
        if let Verification::Running(recovery) = &mut self.verification
            && recovery.witnesses.len() < MAX_WITNESSES
            && !recovery.witnesses.contains_key(&witness)
            && witness != self.replica
        {
            recovery.witnesses.insert(witness, None);
            let request = Body::RecoveryRequest { nonce: recovery.nonce, claim: recovery.claim };
            self.send(witness, request);
        }
    }

    pub(crate) fn tick_verification(&mut self) {
        if !matches!(self.verification, Verification::Running(_)) {
            return;
        }
        let (last, is_waiting) = (self.last(), self.participation() == Participation::Waiting);
        let has_leader = self.leader().is_some() && last.term == self.raft.term;
        let Verification::Running(recovery) = &mut self.verification else { return };
        if is_waiting && !std::mem::replace(&mut recovery.has_reported_wait, true) {
            self.effects.push(Effect::Event(Event::ReplicaWaiting { group: self.group }));
        }
        if !recovery.silent && has_leader && recovery.responses().all(|it| last >= it.last) {
            self.verification = Verification::Done;
            self.writer.is_record_stale = true;
        } else {
            self.ask_witnesses();
        }
    }

    fn ask_witnesses(&mut self) {
        let Verification::Running(recovery) = &self.verification else { return };
        let request = Body::RecoveryRequest { nonce: recovery.nonce, claim: recovery.claim };
        for witness in recovery.witnesses.keys().copied().collect::<Vec<_>>() {
            self.send(witness, request.clone());
        }
        let mut known: Vec<_> = membership::voters(&self.membership).collect();
        if known == [self.replica] {
            known.clone_from(&self.target);
        }
        known.into_iter().for_each(|replica| self.note_witness(replica));
        self.end_silence_if_verified();
    }

    pub(crate) fn answer_recovery(&mut self, asker: ReplicaId, nonce: u64, claim: Option<u64>) {
        let granted = claim.is_some_and(|claim| self.grant_incarnation(asker, claim, nonce));
        let progress = self.peers().find(|(peer, _)| peer.id == asker);
        let accepted = progress.map(|(_, progress)| self.position(progress.matched));
        let knows_voters = self.knows_voters();
        let membership = knows_voters.then(|| Box::new(self.membership.clone()));
        // What it has yet to apply may be its own promotion.
        let electable = !self.is_stopped() && (self.is_electable() || !knows_voters);
        let state = RecoveryState { last: self.last(), electable, granted, accepted, membership };
        let response = Body::RecoveryResponse { nonce, state };
        if granted { self.send_once_recorded(asker, response) } else { self.send(asker, response) }
    }

    /// Whether our membership is at most one change behind our log. That is enough: whatever was
    /// committed under the next one was also accepted by a majority of the voters in ours.
    fn knows_voters(&self) -> bool {
        let is_applied = |applied: Position| applied.index >= self.committed();
        self.lead.is_some() || self.applier.applied.is_none_or(is_applied)
    }

    pub(crate) fn hear_witness(
        &mut self,
        witness: ReplicaId,
        term: u64,
        health: Health,
        nonce: u64,
        RecoveryState { last, electable, granted, accepted, membership }: RecoveryState,
    ) {
        let is_contradicted = accepted.is_some_and(|it| self.is_contradicted_by(term, it));
        let is_old = accepted.is_some_and(|accepted| self.has_forgotten(term, accepted));
        let Verification::Running(recovery) = &mut self.verification else { return };
        let Some(slot) = recovery.witnesses.get_mut(&witness).filter(|_| nonce == recovery.nonce)
        else {
            return;
        };
        if is_contradicted {
            return self.diverge();
        }
        if is_old {
            return self.condemn_disk();
        }
        if recovery.silent && recovery.claim.is_some() && !granted {
            probe::reached("replication: an incarnation was taken already");
            return self.claim_incarnation();
        }
        let last = slot.as_ref().map_or(last, |earlier| earlier.last.min(last));
        let membership = membership.filter(|membership| membership::is_well_formed(membership));
        let voters: Vec<_> = membership.iter().flat_map(|it| membership::voters(it)).collect();
        let (fit, leads) = (health == Health::Fit, accepted.is_some());
        *slot =
            Some(Response { term, last, electable, fit, leads, membership, heard_at: self.age });
        voters.into_iter().for_each(|voter| self.note_witness(voter));
        self.end_silence_if_verified();
    }

    /// Asks everything again, since an earlier incarnation may be at work until the claim is granted.
    fn claim_incarnation(&mut self) {
        let Verification::Running(recovery) = &mut self.verification else { return };
        recovery.claim = Some(self.incarnations.next(self.replica));
        recovery.nonce = self.rng.u64(..);
        recovery.witnesses.values_mut().for_each(|response| *response = None);
        self.ask_witnesses();
    }

    fn end_silence_if_verified(&mut self) {
        let Verification::Running(recovery @ Recovery { silent: true, .. }) = &self.verification
        else {
            return;
        };
        let is_patience_over = self.age - recovery.began >= self.tuning.restart_patience;
        let all_answered = self.have_all_answered(recovery);
        let leader_answered = self.has_leader_answered(recovery);
        if recovery.has_evidence {
            let is_present = |id| id == self.replica || recovery.has_answered(id);
            if is_patience_over || membership::is_quorum(&self.membership, is_present) {
                self.end_silence(self.incarnations.own);
                self.verification = Verification::Done;
            }
        } else if all_answered || leader_answered {
            match recovery.claim.filter(|&it| it >= self.incarnations.known(self.replica)) {
                Some(claim) => self.end_silence(claim),
                None => self.claim_incarnation(),
            }
        } else if recovery.is_trusted && is_patience_over {
            probe::reached("replication: took part on an operator's word");
            self.skip_forgotten_terms(self.highest_term(recovery));
            self.end_silence(self.incarnations.next(self.replica));
        }
    }

    fn have_all_answered(&self, recovery: &Recovery) -> bool {
        let have_answered = |membership: &Membership| {
            membership::voters(membership).all(|id| id == self.replica || recovery.has_answered(id))
        };
        // Our only witness may have joined in the time that our disk has forgotten.
        let better = recovery.responses().filter(|it| it.last > self.last());
        let best_informed = better.max_by_key(|it| (it.last, it.membership.is_some()));
        let lists = [
            self.knows_voters().then_some(&self.membership),
            best_informed.map_or(Some(&self.membership), |it| it.membership.as_deref()),
        ];
        // A sole voter may be from before its group grew. Nor can anyone refuse its original, which
        // is a majority by itself. So only an operator can speak for it.
        let mut voters = lists.into_iter().flatten().flat_map(membership::voters);
        lists.iter().all(|list| list.is_some_and(have_answered))
            && voters.any(|id| id != self.replica)
    }

    /// A leader is known to be current only if a majority without us knows of no later term.
    fn has_leader_answered(&self, recovery: &Recovery) -> bool {
        let term = self.highest_term(recovery);
        let leaders = recovery.responses().filter(|it| it.term == term && it.leads);
        let mut memberships = leaders.flat_map(|it| &it.membership);
        memberships
            .any(|membership| membership::is_quorum(membership, |id| recovery.has_answered(id)))
    }

    fn highest_term(&self, recovery: &Recovery) -> u64 {
        recovery.responses().map(|response| response.term).fold(self.raft.term, u64::max)
    }

    fn end_silence(&mut self, incarnation: u64) {
        let Verification::Running(recovery) = &self.verification else { return };
        let (term, last) = (self.highest_term(recovery), self.last());
        // One that has just crashed may crash again, so it lets any other that could lead go first.
        if recovery.responses().any(|it| it.fit && it.electable && it.last >= last) {
            self.elector.campaign_last(&self.tuning);
        } else {
            self.elector.campaign_soon();
        }
        if let Verification::Running(recovery) = &mut self.verification {
            recovery.silent = false;
        }
        self.writer.is_record_stale |= self.incarnations.own != incarnation;
        self.incarnations.own = incarnation;
        self.begin_announcing_incarnations();
        if term > self.raft.term {
            self.raft.become_follower(term, raft::INVALID_ID);
        }
        // We may have voted in this term and forgotten. A vote for ourselves elects nobody.
        if self.raft.vote == raft::INVALID_ID && term > 0 {
            self.raft.vote = self.replica.0;
        }
        self.raft.election_elapsed = 0;
    }
}
