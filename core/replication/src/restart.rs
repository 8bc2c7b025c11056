//! Finding out whether our own disk is old, before we vote or accept anything.
//!
//! Raft is safe only if no replica forgets. So a replica that restarts is silent, and asks the
//! other voters what they know. A leader may prove that it has forgotten entries, and then it never
//! takes part again. Otherwise it makes up for whatever it may have forgotten: it will not vote in
//! any term that has begun, nor for a log shorter than the best that it was told of.

use std::collections::BTreeMap;

use tallyport_model::{
    Instant, ReplicaId,
    disk::{Membership, Position},
    probe,
    replication::{Body, Health, Testimony},
};

use crate::{Effect, Group, members};

/// Replicas outside the membership that we remember having heard from; any more are not asked.
const MAX_WITNESSES: usize = 64;

pub(crate) enum Vetting {
    Inquiring(Inquiry),
    Cleared,
    Old,
}

pub(crate) struct Inquiry {
    /// Tells the answers to this start from those to an earlier one.
    nonce: u64,
    /// Whether to wait for ever for a replica that does not answer.
    cautious: bool,
    /// Whether to wait even if we know of no other voter, since there may be some by now.
    needs_company: bool,
    /// Afterwards the inquiry goes on, until our log is as good as every witness's.
    silent: bool,
    witnesses: BTreeMap<ReplicaId, Option<Statement>>,
}

struct Statement {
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

impl Group {
    pub(crate) fn begin_vetting(&mut self, suspect: bool) {
        self.vetting = Vetting::Inquiring(Inquiry {
            nonce: self.rng.u64(..),
            cautious: suspect || self.tuning.strict_recovery,
            needs_company: suspect && !self.tuning.never_grown,
            silent: true,
            witnesses: BTreeMap::new(),
        });
        self.inquire();
    }

    pub(crate) fn is_silent(&self) -> bool {
        match &self.vetting {
            Vetting::Inquiring(inquiry) => inquiry.silent,
            Vetting::Cleared => false,
            Vetting::Old => true,
        }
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
        let Vetting::Inquiring(inquiry) = &self.vetting else { return Position::default() };
        let counts = |statement: &&Statement| {
            let is_reachable = self.age - statement.heard_at <= self.tuning.restart_patience;
            statement.electable && (is_reachable || inquiry.cautious)
        };
        let statements = inquiry.witnesses.values().flatten().filter(counts);
        statements.map(|statement| statement.last).max().unwrap_or_default()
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
        let term = self.raft.term;
        self.raft.become_follower(term, raft::INVALID_ID);
        self.observe_raft();
        self.vetting = Vetting::Old;
        self.effects.push(Effect::OldDisk);
    }

    /// The membership on our disk may be out of date, so whoever speaks to us is asked too.
    pub(crate) fn note_witness(&mut self, witness: ReplicaId) {
        if let Vetting::Inquiring(inquiry) = &mut self.vetting
            && inquiry.witnesses.len() < MAX_WITNESSES
        {
            inquiry.witnesses.entry(witness).or_default();
        }
    }

    pub(crate) fn tick_vetting(&mut self) {
        let Vetting::Inquiring(inquiry) = &self.vetting else { return };
        let last = self.last();
        let is_outgrown = |statement: &Statement| last >= statement.last;
        let has_leader = self.leader().is_some() && last.term == self.raft.term;
        if !inquiry.silent && has_leader && inquiry.witnesses.values().flatten().all(is_outgrown) {
            self.vetting = Vetting::Cleared;
        } else {
            self.inquire();
        }
    }

    fn inquire(&mut self) {
        let own = self.replica;
        for voter in members::voters(&self.membership.clone()).filter(|&id| id != own) {
            self.note_witness(voter);
        }
        let Vetting::Inquiring(inquiry) = &self.vetting else { return };
        let nonce = inquiry.nonce;
        for witness in inquiry.witnesses.keys().copied().collect::<Vec<_>>() {
            self.send(witness, Body::Inquire { nonce });
        }
        self.break_silence_if_cleared();
    }

    pub(crate) fn testify(&mut self, inquirer: ReplicaId, nonce: u64) {
        let progress = self.peers().find(|(peer, _)| peer.id == inquirer);
        let accepted = progress.map(|(_, progress)| self.position(progress.matched));
        let knows_voters = self.knows_voters();
        let membership = knows_voters.then(|| Box::new(self.membership.clone()));
        // What it has yet to apply may be its own promotion.
        let electable = self.is_electable() || !knows_voters;
        let testimony = Testimony { last: self.last(), electable, accepted, membership };
        self.send(inquirer, Body::Testify { nonce, testimony });
    }

    /// Whether our membership is at most one change behind our log. That is enough: whatever was
    /// committed under the next one was also accepted by a majority of the voters in ours.
    fn knows_voters(&self) -> bool {
        let is_applied = |applied: Position| applied.index >= self.committed();
        self.lead.is_some() || self.applier.applied.is_none_or(is_applied)
    }

    pub(crate) fn hear_testimony(
        &mut self,
        witness: ReplicaId,
        term: u64,
        health: Health,
        nonce: u64,
        Testimony { last, electable, accepted, membership }: Testimony,
    ) {
        let is_old = accepted.is_some_and(|accepted| self.has_forgotten(term, accepted));
        let Vetting::Inquiring(inquiry) = &mut self.vetting else { return };
        let Some(slot) = inquiry.witnesses.get_mut(&witness).filter(|_| nonce == inquiry.nonce)
        else {
            return;
        };
        if is_old {
            return self.condemn_disk();
        }
        let last = slot.as_ref().map_or(last, |earlier| earlier.last.min(last));
        let membership = membership.filter(|membership| members::is_well_formed(membership));
        let mut voters: Vec<_> = membership.iter().flat_map(|it| members::voters(it)).collect();
        let (fit, leads) = (health == Health::Fit, accepted.is_some());
        *slot =
            Some(Statement { term, last, electable, fit, leads, membership, heard_at: self.age });
        voters.retain(|&voter| voter != self.replica);
        voters.into_iter().for_each(|voter| self.note_witness(voter));
        self.break_silence_if_cleared();
    }

    fn break_silence_if_cleared(&mut self) {
        let (last, knows_voters) = (self.last(), self.knows_voters());
        let Vetting::Inquiring(inquiry @ Inquiry { silent: true, .. }) = &mut self.vetting else {
            return;
        };
        let statements = || inquiry.witnesses.values().flatten();
        let term = statements().map(|statement| statement.term).fold(self.raft.term, u64::max);
        let answered = |id| inquiry.witnesses.get(&id).is_some_and(Option::is_some);
        let have_answered = |membership: &Membership| {
            members::voters(membership).all(|id| id == self.replica || answered(id))
        };
        // Our only witness may have joined in the time that our disk has forgotten.
        let better = statements().filter(|it| it.last > last);
        let best_informed = better.max_by_key(|it| (it.last, it.membership.is_some()));
        let lists = [
            knows_voters.then_some(&self.membership),
            best_informed.map_or(Some(&self.membership), |it| it.membership.as_deref()),
        ];
        let mut voters = lists.into_iter().flatten().flat_map(members::voters);
        let all_answered = lists.iter().all(|list| list.is_some_and(have_answered))
            && (!inquiry.needs_company || voters.any(|id| id != self.replica));
        // A leader is known to be current only if a majority without us knows of no later term.
        let mut leaders =
            statements().filter(|it| it.term == term && it.leads).flat_map(|it| &it.membership);
        let leader_answered = leaders.any(|membership| members::is_quorum(membership, answered));
        let gave_up = !inquiry.cautious && self.age - Instant(0) >= self.tuning.restart_patience;
        if !all_answered && !leader_answered {
            if !gave_up {
                return;
            }
            probe::reached("replication: took part without hearing from everyone");
        }
        // One that has just crashed may crash again, so it lets any other that could lead go first.
        if statements().any(|it| it.fit && it.electable && it.last >= last) {
            self.elector.campaign_last(&self.tuning);
        } else {
            self.elector.campaign_soon();
        }
        inquiry.silent = false;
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
