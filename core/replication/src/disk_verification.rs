//! Disk verification: finding out whether our own disk is current, before we vote or accept anything.
//!
//! Raft is safe only if no replica forgets, and a restored or copied disk looks like any other. So
//! a replica that starts is silent until it has evidence, which is one of two things.
//!
//! - The machine's [`Evidence`](tallyport_model::disk::Evidence) covers the replica: it was verified
//!   here, and the disk is still as it was left.
//! - The other voters have answered: all that we know of, or those that a leader names. A leader
//!   may prove that we have forgotten entries, and then we never take part again. Otherwise we
//!   claim a new incarnation from them (see [`incarnation`](crate::incarnation)), and make up for whatever we may
//!   have forgotten: we vote in no term that has begun, nor for a log worse than the best of theirs.
//!
//! This is the recovery protocol of Viewstamped Replication, which textbook Raft lacks. A *witness*
//! is a replica that is asked, and a *silent* replica neither votes nor accepts entries.
//!
//! In a large cluster neither counts until the shard map has recorded this run of the node, which
//! shows that no later run began from a copy of the disk. Meanwhile the replica is in doubt, as below.
//!
//! The answers are enough only while one disk at most is old. So a replica that knows that it was
//! rolled back is no witness, and itself believes only those whose disks are known to be current.
//!
//! The same holds for a replica that has moved or been copied. What it records would not reach the
//! files that it left behind, so the originals of two that moved together would accept each other.
//!
//! The passing of time is not evidence. If a witness is gone for good, only a
//! [rebuild](crate::Group::force_sole_voter) ends the wait.

use std::collections::BTreeMap;

use tallyport_model::{
    GroupId, Instant, ReplicaId,
    disk::{Membership, Position, ReplicaRecord},
    event::Event,
    placement::Participation,
    replication::{Body, Credibility, Health, RecoveryState, TERMS_PER_GENERATION},
};

use crate::{
    context::Context,
    incarnation::Incarnations,
    limits::disk_verification::{
        AWAIT_RECORD_FOR, MAX_WITNESSES, REPORT_WAIT_AFTER, VOTERS_WITH_ONE_TO_SPARE,
    },
    quorum,
};

const VOTE_FOR_REBUILD: Option<ReplicaId> = Some(ReplicaRecord::VOTE_FOR_REBUILD);

/// What is known of this replica's disk.
pub(crate) enum DiskStatus {
    Recovering(Box<Recovery>),
    Verified,
    /// The disk has forgotten entries that it had accepted.
    Old,
    /// A leader has contradicted a committed entry. See [`divergence`](crate::divergence).
    Diverged,
}

pub(crate) struct Recovery {
    /// Tells the answers to this round of questions from those to an earlier one.
    nonce: u64,
    began: Instant,
    /// When the latest claim was made, or else `began`.
    asked: Instant,
    /// When the questions were last repeated.
    repeated: Instant,
    /// The disk is known to be current, so the answers only decide who campaigns first.
    has_evidence: bool,
    /// It had evidence until it claimed. That will do again if too few witnesses grant the claim.
    had_evidence: bool,
    /// The disk is as a clean stop left it. That will do for evidence if too few witnesses answer.
    is_sealed: bool,
    /// The least that a witness must know of its own disk, for its answer to count.
    required: Credibility,
    /// Another copy of this disk has taken part since, or a past that this one has lost.
    is_superseded: bool,
    /// Another node has heard of a write that the disk lacks, and the replica is still silent.
    has_lost_write: bool,
    /// The disk knows that it has been moved or copied, so its original may yet run.
    has_moved: bool,
    /// The incarnation that we ask for, once a first round has shown that enough replicas answer.
    /// So a copy that cannot reach them never shuts out its original.
    claim: Option<u64>,
    /// Enough witnesses had granted the claim before this one, so no earlier incarnation is at work.
    is_fenced: bool,
    /// Afterwards the questions go on, until our log is as good as every witness's.
    silent: bool,
    has_reported_wait: bool,
    witnesses: BTreeMap<ReplicaId, Option<Response>>,
}

struct Response {
    term: u64,
    /// The least that it has credibly told us. Whatever we forgot was there from the first, and what it has
    /// lost since, by a crash, it had never accepted.
    last: Position,
    electable: bool,
    fit: bool,
    leads: bool,
    credibility: Credibility,
    membership: Option<Box<Membership>>,
}

/// What a silent replica should do next, given the responses so far.
pub(crate) enum NextStep {
    Wait,
    /// The machine's evidence covers the disk, so the recovery is over.
    FinishOnEvidence,
    /// Too few witnesses respond, but the seal of a clean stop covers the disk, or the evidence that it
    /// had before its claim. The replica speaks under this incarnation.
    FinishOnSeal(u64),
    /// Enough witnesses respond, so the replica may ask them for a new incarnation.
    Claim,
    /// Enough witnesses have granted a first claim. But an original may have helped to commit an entry
    /// after one of them answered, which a leader that answered later has lost in a crash.
    ClaimAgain,
    /// Enough witnesses have granted this incarnation, and the one before it.
    ResumeAs(u64),
}

impl DiskStatus {
    pub fn recovery(&self) -> Option<&Recovery> {
        if let DiskStatus::Recovering(recovery) = self { Some(recovery) } else { None }
    }

    pub fn recovery_mut(&mut self) -> Option<&mut Recovery> {
        if let DiskStatus::Recovering(recovery) = self { Some(recovery) } else { None }
    }

    pub fn is_silent(&self) -> bool {
        match self {
            DiskStatus::Recovering(recovery) => recovery.silent,
            DiskStatus::Verified => false,
            DiskStatus::Old | DiskStatus::Diverged => true,
        }
    }

    /// Whether the replica will never take part again, whatever it is sent.
    pub fn is_stopped(&self) -> bool {
        matches!(self, DiskStatus::Old | DiskStatus::Diverged)
    }

    /// Whether the replica's record may name the machine's evidence, so that the next start need
    /// not ask.
    pub fn is_current(&self) -> bool {
        match self {
            DiskStatus::Recovering(recovery) => recovery.has_evidence,
            DiskStatus::Verified => true,
            DiskStatus::Old | DiskStatus::Diverged => false,
        }
    }

    /// What we tell those who ask, unless the disk has moved or is known to have been rolled back.
    pub fn credibility(&self, ctx: &Context) -> Credibility {
        match self {
            DiskStatus::Recovering(_) if ctx.tuning.is_run_unrecorded => Credibility::Unverified,
            DiskStatus::Recovering(recovery) if recovery.has_evidence => Credibility::Current,
            DiskStatus::Verified => Credibility::Current,
            _ => Credibility::Unverified,
        }
    }

    /// Whether we may help to elect a log that ends at `last`, our own included.
    pub fn may_support(&self, ctx: &Context, last: Position) -> bool {
        // Only a rebuild begins a generation of terms, and it commits an entry as it does. A log
        // without that entry would be elected by the voters that the rebuild has replaced.
        let lacks_rebuild = last.term / TERMS_PER_GENERATION < ctx.raft.term / TERMS_PER_GENERATION;
        // mutant: forced_term_needs_its_entry
        // mutant: witnessed_log
        !lacks_rebuild && self.votes_from(ctx).is_some_and(|least| last >= least)
    }

    /// The end of the worst log that we may help to elect, if there is any.
    pub fn votes_from(&self, ctx: &Context) -> Option<Position> {
        let best_witnessed = self.recovery().and_then(|recovery| recovery.best_witnessed(ctx));
        // mutant: blank_replica
        (!self.is_silent() && !ctx.is_blank()).then(|| best_witnessed.unwrap_or_default())
    }

    pub fn participation(&self, ctx: &Context) -> Participation {
        // A replica that may not campaign never forgets its last leader, so that alone says nothing.
        let hears_a_leader =
            ctx.leader().is_some() && ctx.raft.election_elapsed < ctx.tuning.election_ticks.end;
        match self {
            DiskStatus::Diverged => Participation::Diverged,
            DiskStatus::Recovering(recovery)
                if !ctx.is_blank()
                    && !self.may_support(ctx, ctx.last())
                    && !hears_a_leader
                    && ctx.age - recovery.began
                        > ctx.tuning.restart_timeout * REPORT_WAIT_AFTER =>
            {
                Participation::Waiting
            }
            DiskStatus::Recovering(_) | DiskStatus::Old => Participation::Verifying,
            DiskStatus::Verified => Participation::Normal,
        }
    }
}

impl Recovery {
    pub fn new(ctx: &mut Context, has_evidence: bool, is_in_doubt: bool) -> Recovery {
        Recovery {
            nonce: ctx.rng.u64(..),
            began: ctx.age,
            asked: ctx.age,
            repeated: ctx.age,
            has_evidence,
            had_evidence: false,
            is_sealed: false,
            required: if is_in_doubt { Credibility::Current } else { Credibility::Unverified },
            is_superseded: false,
            has_lost_write: false,
            has_moved: false,
            claim: None,
            is_fenced: false,
            // mutant: silent_at_first
            silent: true,
            has_reported_wait: false,
            witnesses: BTreeMap::new(),
        }
    }

    /// From now on only witnesses that are known to be current count.
    pub fn doubt(&mut self) {
        self.required = Credibility::Current;
    }

    /// Nothing speaks against the disk any more, so witnesses that have only rebooted count.
    pub fn end_doubt(&mut self) {
        self.required = Credibility::Unverified;
    }

    /// From now on, the silence ends only if the group has got a leader without us.
    pub fn hold_for_rebuild(&mut self, ctx: &mut Context) {
        if self.silent {
            ctx.raft.vote = VOTE_FOR_REBUILD;
            // One that still leads will say so again. An answer that is on its way shows nothing.
            self.nonce = ctx.rng.u64(..);
            for response in self.witnesses.values_mut() {
                response.take_if(|witness| witness.leads);
            }
        }
    }

    pub fn is_held(&self, ctx: &Context) -> bool {
        // mutant: hold_has_no_timeout
        // mutant: held_for_rebuild
        ctx.raft.vote == VOTE_FOR_REBUILD && !self.responses().any(|witness| witness.leads)
    }

    pub fn note_moved(&mut self) {
        self.has_moved = true;
    }

    pub fn note_sealed(&mut self) {
        self.is_sealed = true;
    }

    pub fn note_superseded(&mut self) {
        self.is_superseded = true;
        self.give_up_evidence();
    }

    pub fn note_lost_write(&mut self) {
        self.has_lost_write = true;
        self.give_up_evidence();
    }

    pub fn has_lost_write(&self) -> bool {
        self.has_lost_write
    }

    /// From now on only a claim ends the silence.
    pub fn give_up_evidence(&mut self) {
        (self.had_evidence, self.is_sealed) = (false, false);
    }

    /// Whether nothing has yet spoken for the disk.
    pub fn is_unverified(&self) -> bool {
        self.silent && !self.has_evidence
    }

    /// Logs that the replica waits for witnesses, unless that has been logged already.
    pub fn report_wait(&mut self, ctx: &mut Context) {
        if !std::mem::replace(&mut self.has_reported_wait, true) {
            ctx.log_event(Event::ReplicaWaiting { group: ctx.group });
        }
    }

    /// Whether to repeat the request now. Each pause is a quarter of the wait so far, up to a limit.
    pub fn take_repeat(&mut self, ctx: &Context) -> bool {
        let pause = ((self.repeated - self.began) / 4).min(ctx.tuning.max_recovery_pause);
        let is_due = ctx.age - self.repeated >= pause;
        if is_due {
            self.repeated = ctx.age;
        }
        is_due
    }

    pub fn request(&self) -> Body {
        Body::RecoveryRequest { nonce: self.nonce, claim: self.claim }
    }

    pub fn witnesses(&self) -> Vec<ReplicaId> {
        self.witnesses.keys().copied().collect()
    }

    /// Returns whether `witness` is new, and so must be sent the request.
    pub fn add_witness(&mut self, ctx: &Context, witness: ReplicaId) -> bool {
        let is_new = self.witnesses.len() < MAX_WITNESSES
            && !self.witnesses.contains_key(&witness)
            && witness != ctx.replica;
        if is_new {
            self.witnesses.insert(witness, None);
        }
        is_new
    }

    /// Whether a response with this nonce answers the current request.
    pub fn expects(&self, witness: ReplicaId, nonce: u64) -> bool {
        nonce == self.nonce && self.witnesses.contains_key(&witness)
    }

    pub fn is_claiming(&self) -> bool {
        self.silent && self.claim.is_some()
    }

    /// Starts to ask for `incarnation`. Every response is discarded, since an earlier incarnation
    /// may be at work until the claim is granted.
    pub fn claim(&mut self, ctx: &mut Context, incarnation: u64, is_fenced: bool) {
        (self.claim, self.asked) = (Some(incarnation), ctx.age);
        self.had_evidence |= std::mem::take(&mut self.has_evidence);
        self.is_fenced = is_fenced;
        self.nonce = ctx.rng.u64(..);
        self.witnesses.values_mut().for_each(|response| *response = None);
    }

    /// Keeps a response that was [expected](Self::expects), and returns the voters that it names.
    pub fn record_response(
        &mut self,
        witness: ReplicaId,
        term: u64,
        health: Health,
        RecoveryState { last, electable, accepted, membership, credibility, .. }: RecoveryState,
    ) -> Vec<ReplicaId> {
        let slot = self.witnesses.get_mut(&witness).expect("the response was expected");
        // An answer that does not count may be from an older disk than one that does, whichever came first.
        let counts = credibility >= self.required;
        let earlier = slot.as_ref().filter(|earlier| earlier.credibility >= self.required);
        // mutant: leftover_answers_later
        if earlier.is_some() && !counts {
            return Vec::new();
        }
        // mutant: shortest_witness_log
        // mutant: leftover_answers_first
        let last = earlier.map_or(last, |earlier| earlier.last.min(last));
        let membership = membership.filter(|membership| quorum::is_well_formed(membership));
        let voters = membership.iter().flat_map(|named| quorum::voters(named)).collect();
        *slot = Some(Response {
            term,
            last,
            electable,
            fit: health == Health::Fit,
            leads: accepted.is_some(),
            credibility,
            membership,
        });
        voters
    }

    /// Decides whether the silence may end. `knows_voters` says whether our own membership is at
    /// most one change behind our log.
    pub fn next_step(
        &self,
        ctx: &Context,
        incarnations: &Incarnations,
        knows_voters: bool,
    ) -> NextStep {
        if !self.silent {
            return NextStep::Wait;
        }
        let has_timed_out = ctx.age - self.began >= ctx.tuning.restart_timeout;
        let all_answered = self.have_all_answered(ctx, knows_voters, has_timed_out);
        let leader_answered = self.has_leader_answered(ctx);
        let is_unrecorded = ctx.tuning.is_run_unrecorded;
        if is_unrecorded && ctx.age < Instant(0) + ctx.tuning.restart_timeout * AWAIT_RECORD_FOR {
            NextStep::Wait
            // mutant: ordinary_restart
            // mutant: unrecorded_evidence
        } else if self.has_evidence && !is_unrecorded {
            match has_timed_out || ctx.is_quorum_with(|id| self.has_answered(id)) {
                true => NextStep::FinishOnEvidence,
                false => NextStep::Wait,
            }
            // mutant: cleared_by_leader
            // mutant: cleared_by_all
        } else if all_answered || leader_answered {
            match self.claim.filter(|&claim| claim >= incarnations.known(ctx.replica)) {
                None => NextStep::Claim,
                // mutant: single_claim
                Some(claim) if self.is_fenced => NextStep::ResumeAs(claim),
                Some(_) => NextStep::ClaimAgain,
            }
            // mutant: restored_waits
        } else if self.may_do_without_witnesses(ctx) {
            NextStep::FinishOnSeal(self.claim.unwrap_or(incarnations.own()))
        } else {
            NextStep::Wait
        }
    }

    /// A claim that nobody has refused takes nothing from a seal or from evidence. The witnesses that have
    /// granted it refuse our old number, so we use the new one, if they make a majority with us.
    fn may_do_without_witnesses(&self, ctx: &Context) -> bool {
        (self.is_sealed || self.had_evidence && !ctx.tuning.is_run_unrecorded)
            && ctx.age - self.asked >= ctx.tuning.restart_timeout
            && (self.claim.is_none() || ctx.is_quorum_with(|id| self.has_granted(id)))
    }

    /// Whether a witness is fit to lead, and has a log that is as good as ours.
    pub fn has_other_candidate(&self, ctx: &Context) -> bool {
        self.responses()
            .any(|witness| witness.fit && witness.electable && witness.last >= ctx.last())
    }

    /// Takes part again, but votes in no term that a witness knows to have begun.
    pub fn end_silence(&mut self, ctx: &mut Context) {
        (self.silent, self.has_lost_write) = (false, false);
        let term = self.highest_term(ctx);
        if term > ctx.raft.term {
            ctx.become_follower(term);
        }
        // We may have voted in this term and forgotten. A vote for ourselves elects nobody.
        if ctx.raft.vote.is_none() && term > 0 || ctx.raft.vote == VOTE_FOR_REBUILD {
            ctx.raft.vote = Some(ctx.replica);
        }
        ctx.raft.election_elapsed = 0;
    }

    /// Whether a current leader has made our log as good as every witness's.
    pub fn is_complete(&self, ctx: &Context) -> bool {
        let last = ctx.last();
        let has_leader = ctx.leader().is_some() && last.term == ctx.raft.term;
        !self.silent && has_leader && self.responses().all(|witness| last >= witness.last)
    }

    /// The best log among the witnesses that could be elected instead, or whose successors could.
    fn best_witnessed(&self, ctx: &Context) -> Option<Position> {
        // A witness that has finished a change of voters which we have not begun may have handed over to
        // replicas that we cannot reach, or that answered before they had its log. Those who made that
        // change need no vote of ours, so it does no harm if nobody can match this log.
        let has_moved_on = |response: &Response| {
            // mutant: voters_of_the_log
            let ours = ctx.logged_voters();
            // It may be in the middle of a still later change.
            let is_apart = |theirs: &Membership| {
                !ours.contains(&theirs.voters)
                    // mutant: witness_in_later_change
                    && (theirs.outgoing.is_empty() || !ours.contains(&theirs.outgoing))
            };
            response.membership.as_deref().is_some_and(is_apart)
        };
        // mutant: demoted_witness
        let counts = |response: &&Response| response.electable || has_moved_on(response);
        self.responses().filter(counts).map(|response| response.last).max()
    }

    /// Whether all the other voters have answered. The shard map's group does without one that has had
    /// its time, if it has enough of them. No shard may: that one could lead, and have
    /// its reads confirmed by the original and a witness, whose answers to those carry no numbers.
    /// Nor may a disk in doubt, since copies of two nodes could each claim from the other's original.
    fn have_all_answered(&self, ctx: &Context, knows_voters: bool, has_timed_out: bool) -> bool {
        let may_spare =
            // mutant: spared_in_doubt
            ctx.group == GroupId::MAP && has_timed_out && self.required == Credibility::Unverified;
        let are_enough = |voters: &Vec<ReplicaId>| {
            let missing = voters.iter().filter(|&&id| id != ctx.replica && !self.has_answered(id));
            // mutant: two_spared_voters
            missing.count() <= usize::from(may_spare && voters.len() >= VOTERS_WITH_ONE_TO_SPARE)
        };
        let have_answered = |it: &Membership| are_enough(&it.voters) && are_enough(&it.outgoing);
        // Our only witness may have joined in the time that our disk has forgotten.
        let better = self.responses().filter(|witness| witness.last > ctx.last());
        let best_informed =
            better.max_by_key(|witness| (witness.last, witness.membership.is_some()));
        // mutant: newcomer_awaited
        let latest = best_informed.map_or(Some(&ctx.membership), |it| it.membership.as_deref());
        // A sole voter may be from before its group grew. Nor can anyone refuse its original, which
        // is a majority by itself. So only an operator can speak for it. That includes one whose group
        // may have finished shrinking, or whose disk is from before its group began to grow.
        let may_commit_alone = |latest: &Membership| {
            // mutant: shrinking_to_one
            latest.voters.iter().all(|&id| id == ctx.replica)
                // mutant: growing_from_one
                || latest.outgoing == [ctx.replica] && *latest != ctx.membership
        };
        // Our only fellow voter may be a leftover too. Our successor alone could have told it so. Or it
        // may be the original of a clone that meets ours, and no third voter would witness both claims.
        let is_pair = |latest: &Membership| {
            quorum::voters(latest).count() == 2
                && quorum::voters(latest).any(|id| id == ctx.replica)
        };
        // mutant: inquirer_replaying
        knows_voters
            && have_answered(&ctx.membership)
            // mutant: leftover_pair
            // mutant: moved_pair
            && !((self.is_superseded || self.has_moved) && latest.is_some_and(is_pair))
            // mutant: lone_voter_waits
            && latest.is_some_and(|latest| have_answered(latest) && !may_commit_alone(latest))
    }

    /// A leader is known to be current only if a majority without us knows of no later term.
    ///
    /// Where we vote, every other voter must answer too. Among five, one that had not could lead with our
    /// original and a witness. Only its grant is needed, so its own disk may be in doubt.
    fn has_leader_answered(&self, ctx: &Context) -> bool {
        let term = self.highest_term(ctx);
        let leaders = self.responses().filter(|witness| witness.term == term && witness.leads);
        let mut memberships = leaders.flat_map(|witness| &witness.membership);
        let shut_out_original = |voters: &Vec<ReplicaId>| {
            // mutant: unasked_voter
            !voters.contains(&ctx.replica)
                // mutant: doubted_grant
                || voters.iter().all(|&id| id == ctx.replica || self.has_granted(id))
        };
        // mutant: leader_names_voters
        memberships.any(|membership| {
            quorum::is_quorum(membership, |id| self.has_answered(id))
                && [&membership.voters, &membership.outgoing].into_iter().all(shut_out_original)
        })
    }

    fn highest_term(&self, ctx: &Context) -> u64 {
        self.responses().map(|response| response.term).fold(ctx.raft.term, u64::max)
    }

    fn responses(&self) -> impl Iterator<Item = &Response> {
        self.witnesses.values().flatten()
    }

    /// Whether it has responded to the present request, whatever is known of its own disk.
    fn has_granted(&self, replica: ReplicaId) -> bool {
        self.witnesses.get(&replica).is_some_and(Option::is_some)
    }

    fn has_answered(&self, replica: ReplicaId) -> bool {
        let response = self.witnesses.get(&replica).and_then(Option::as_ref);
        // mutant: rolled_back_witness
        response.is_some_and(|response| response.credibility >= self.required)
    }
}

/// Whether the leader of `term` has seen us accept an entry that we no longer have. An earlier
/// leader proves nothing, since a later one may rightly have replaced that entry.
pub(crate) fn has_forgotten(ctx: &Context, term: u64, accepted: Position) -> bool {
    let ours = ctx.position(accepted.index).term;
    let differs = ours != 0 && accepted.term != 0 && ours != accepted.term;
    term >= ctx.raft.term && (accepted.index > ctx.last_index() || differs)
}
