//! How a [`Group`] exchanges the messages of [`disk_verification`] and of
//! [incarnations](crate::incarnation), and how it stops when its disk is proved wrong.

use tallyport_model::{
    ReplicaId, coverage,
    disk::{Cut, Discard, Position},
    event::Event,
    placement::{DiskDoubt, Participation},
    replication::{Body, Credibility, Health, KnownIncarnations, Message, RecoveryState},
};

use super::Group;
use crate::{
    api::Effect,
    disk_verification::{self, DiskStatus, NextStep, Recovery},
    divergence, quorum,
};

/// The recovering replica's side.
impl Group {
    pub(super) fn begin_recovery(&mut self, has_evidence: bool) {
        // mutant: unrecorded_witness
        let is_in_doubt = self.doubt().is_some() || self.ctx.tuning.is_run_unrecorded;
        let mut recovery = Recovery::new(&mut self.ctx, has_evidence, is_in_doubt);
        if self.is_rolled_back
            && self.incarnations.known(self.ctx.replica) > self.incarnations.own()
        {
            recovery.note_superseded();
        }
        if self.has_moved() {
            recovery.note_moved();
        }
        self.disk_status = DiskStatus::Recovering(Box::new(recovery));
        self.ask_witnesses();
    }

    /// Whether this replica takes part in its group, and if not, why.
    pub fn participation(&self) -> Participation {
        match self.disk_status.participation(&self.ctx) {
            // It is the map's group that an operator must see to, and not this one.
            Participation::Waiting if self.doubt() == Some(DiskDoubt::Unrecorded) => {
                Participation::Verifying
            }
            participation => participation,
        }
    }

    /// What speaks against this replica's disk, beyond a lack of evidence.
    pub fn doubt(&self) -> Option<DiskDoubt> {
        let is_unrecorded =
            self.ctx.tuning.is_run_unrecorded && self.disk_status.recovery().is_some();
        let sites = self.ctx.tuning.site.zip(self.site);
        let is_copy = self.has_moved() && sites.is_some_and(|(now, then)| now.files != then.files);
        self.is_known_old()
            .then_some(DiskDoubt::RolledBack)
            .or(is_copy.then_some(DiskDoubt::Copied))
            .or(self.has_moved().then_some(DiskDoubt::Moved))
            // mutant: unrecorded_witness/2
            .or(is_unrecorded.then_some(DiskDoubt::Unrecorded))
    }

    fn has_moved(&self) -> bool {
        let sites = self.ctx.tuning.site.zip(self.site);
        sites.is_some_and(|(present, former)| present.is_move_from(former))
    }

    /// The shard map has recorded this run of the node, so no later one began from a copy of the disk.
    pub fn note_run_recorded(&mut self) {
        let was_only_doubt = self.doubt() == Some(DiskDoubt::Unrecorded);
        self.ctx.tuning.is_run_unrecorded = false;
        if let Some(recovery) = self.disk_status.recovery_mut() {
            if was_only_doubt {
                recovery.end_doubt();
            }
            self.wants_turn = true;
            self.ask_witnesses();
        }
    }

    /// Another node has heard of a write that this disk lacks. Unless something has spoken for the replica
    /// already, it is no witness until its own silence has ended, so two such disks never vouch for each other.
    ///
    /// It believes witnesses that have only rebooted if no other node could know better, so three nodes get
    /// over a power cut with one old disk. The loss is recorded only beside a current witness, since the
    /// whole cluster may have been restored, and an operator may yet accept that.
    pub fn note_lost_write(&mut self, is_witness_current: bool, has_bystanders: bool) {
        let recovery = self.disk_status.recovery_mut().filter(|it| it.is_unverified());
        let Some(recovery) = recovery else { return };
        coverage::reached("replication: another node has heard of a write that the disk lacks");
        recovery.note_lost_write();
        if is_witness_current || has_bystanders {
            recovery.doubt();
        }
        if is_witness_current && !std::mem::replace(&mut self.is_rolled_back, true) {
            self.writer.mark_record_stale();
            self.write(Discard::Nothing);
        }
    }

    fn is_known_old(&self) -> bool {
        self.is_rolled_back || self.disk_status.recovery().is_some_and(Recovery::has_lost_write)
    }

    /// The node's last run, which had this evidence, stopped cleanly and left the disk as it is now. No
    /// other copy of the disk will be told so, and none has that evidence and will be let use it.
    pub fn honour_seal(&mut self, evidence: u64) {
        // mutant: seal_of_other_evidence
        if self.former_evidence == Some(evidence)
            && !self.is_known_old()
            && let Some(recovery) = self.disk_status.recovery_mut()
        {
            recovery.note_sealed();
        }
    }

    /// The same, on the word of one peer. Nothing refuses the files that a move has left behind until the
    /// replica claims, so one that has moved must do that.
    pub fn honour_ticket(&mut self, evidence: u64) {
        // mutant: ticket_moves
        if self.doubt().is_none() {
            self.honour_seal(evidence);
        }
    }

    /// Records that the replica's move is over, if it has moved.
    pub(super) fn settle_here(&mut self) {
        if self.site != self.ctx.tuning.site {
            self.site = self.ctx.tuning.site;
            self.writer.mark_record_stale();
        }
    }

    /// Such a replica must not become the only voter, for nobody could vouch for it after a crash.
    #[inline]
    pub(super) fn is_unverified_learner(&self) -> bool {
        !self.disk_status.is_current()
            && quorum::voters(&self.ctx.membership).all(|id| id != self.ctx.replica)
    }

    pub(super) fn tick_recovery(&mut self) {
        let was_learner = self.is_unverified_learner();
        let is_waiting = self.participation() == Participation::Waiting;
        let Some(recovery) = self.disk_status.recovery_mut() else { return };
        if is_waiting {
            recovery.report_wait(&mut self.ctx);
        }
        if recovery.is_complete(&self.ctx) {
            self.disk_status = DiskStatus::Verified;
            self.is_rolled_back = false;
            self.writer.mark_record_stale();
            // A learner says that it is fit only once a crash would leave it with evidence.
            if was_learner {
                self.write(Discard::Nothing);
                self.writer.hold_messages();
            }
        } else if recovery.take_repeat(&self.ctx) {
            self.ask_witnesses();
        } else {
            self.advance_recovery();
        }
    }

    /// Changes [`max_recovery_pause`](crate::Tuning::max_recovery_pause).
    pub fn set_max_recovery_pause(&mut self, pause: std::time::Duration) {
        self.ctx.tuning.max_recovery_pause = pause;
    }

    fn ask_witnesses(&mut self) {
        let Some(recovery) = self.disk_status.recovery() else { return };
        let request = recovery.request();
        for witness in recovery.witnesses() {
            self.send_request(witness, request.clone());
        }
        let mut known: Vec<_> = quorum::voters(&self.ctx.membership).collect();
        if known == [self.ctx.replica] {
            known = self.target.voters().to_vec();
        }
        known.into_iter().for_each(|replica| self.note_witness(replica));
        self.advance_recovery();
    }

    /// The membership on our disk may be out of date, so whoever speaks to us is asked too.
    #[cold]
    pub(super) fn note_witness(&mut self, witness: ReplicaId) {
        if let Some(recovery) = self.disk_status.recovery_mut()
            && recovery.add_witness(&self.ctx, witness)
        {
            let request = recovery.request();
            self.send_request(witness, request);
        }
    }

    /// A claim is recorded first, so that after a crash it does not look like another copy's.
    fn send_request(&mut self, witness: ReplicaId, request: Body) {
        match request {
            Body::RecoveryRequest { claim: Some(_), .. } => {
                // mutant: unrecorded_claim
                self.send_once_recorded(witness, request)
            }
            _ => self.send(witness, request),
        }
    }

    #[cold]
    pub(super) fn on_recovery_response(
        &mut self,
        witness: ReplicaId,
        term: u64,
        health: Health,
        nonce: u64,
        state: RecoveryState,
    ) {
        let recovery = self.disk_status.recovery_mut();
        let Some(recovery) = recovery.filter(|recovery| recovery.expects(witness, nonce)) else {
            return;
        };

        // A leader says what it has seen us accept, which may prove our disk wrong.
        if let Some(accepted) = state.accepted {
            if divergence::is_contradicted_by(&self.ctx, term, accepted) {
                return self.diverge();
            }
            // mutant: old_testimony
            if disk_verification::has_forgotten(&self.ctx, term, accepted) {
                return self.stop_as_old();
            }
        }
        if recovery.is_claiming() && !state.granted {
            coverage::reached("replication: an incarnation was taken already");
            // Another copy may have taken it.
            recovery.give_up_evidence();
            self.former_evidence = None;
            return self.claim_incarnation(false);
        }

        let voters = recovery.record_response(witness, term, health, state);
        voters.into_iter().for_each(|voter| self.note_witness(voter));
        self.advance_recovery();
    }

    fn advance_recovery(&mut self) {
        let Some(recovery) = self.disk_status.recovery() else { return };
        match recovery.next_step(&self.ctx, &self.incarnations, self.knows_voters()) {
            NextStep::Wait => {}
            NextStep::FinishOnEvidence | NextStep::FinishOnSeal(_) | NextStep::ResumeAs(_)
                if recovery.is_held(&self.ctx) =>
            {
                coverage::reached("replication: held for a rebuild")
            }
            NextStep::FinishOnEvidence => {
                self.end_silence(self.incarnations.own());
                self.disk_status = DiskStatus::Verified;
            }
            NextStep::FinishOnSeal(incarnation) => {
                coverage::reached("replication: took part on the seal of a clean stop");
                self.end_silence(incarnation);
                self.disk_status = DiskStatus::Verified;
                self.writer.mark_record_stale();
            }
            // The map has refused this disk, or will. If it took part, the right one could not be put back.
            NextStep::Claim if self.is_known_old() && self.ctx.tuning.is_run_unrecorded => {}
            NextStep::Claim => self.claim_incarnation(false),
            NextStep::ClaimAgain => self.claim_incarnation(true),
            NextStep::ResumeAs(incarnation) => self.end_silence(incarnation),
        }
    }

    fn claim_incarnation(&mut self, is_fenced: bool) {
        let Some(recovery) = self.disk_status.recovery_mut() else { return };
        let incarnation = self.incarnations.next(self.ctx.replica);
        recovery.claim(&mut self.ctx, incarnation, is_fenced);
        self.raise_incarnation(self.ctx.replica, incarnation);
        self.ask_witnesses();
    }

    fn end_silence(&mut self, incarnation: u64) {
        let Some(recovery) = self.disk_status.recovery_mut() else { return };
        // A replica that has just crashed may crash again, so it lets any other candidate go first.
        if recovery.has_other_candidate(&self.ctx) {
            self.election_timer.campaign_last(&self.ctx.tuning);
        } else {
            self.election_timer.campaign_soon();
        }
        if self.incarnations.adopt(incarnation) {
            self.writer.mark_record_stale();
        }
        self.incarnations.begin_announcing(&mut self.ctx);
        recovery.end_silence(&mut self.ctx);
        self.settle_here();
    }

    /// Stops for good, because the disk has forgotten entries that it had accepted. That is recorded,
    /// since the next start may meet no leader that can prove it.
    #[cold]
    pub(super) fn stop_as_old(&mut self) {
        coverage::reached("replication: old disk proved");
        self.step_down();
        // mutant: proved_old_witness
        (self.disk_status, self.is_rolled_back) = (DiskStatus::Old, true);
        self.writer.mark_record_stale();
        self.write(Discard::Nothing);
        self.ctx.effects.push(Effect::OldDisk);
    }

    /// Stops for good, and records why, because a leader has contradicted a committed entry.
    #[cold]
    pub(super) fn diverge(&mut self) {
        coverage::reached("replication: a committed entry is contradicted");
        self.step_down();
        self.stop_as_diverged();
        self.writer.mark_record_stale();
        self.write(Discard::Nothing);
    }

    /// The position of the last entry that this replica knows to be committed.
    pub fn last_committed(&self) -> Position {
        self.ctx.position(self.committed())
    }

    /// Stops as diverged, if the group may have left out a commit of ours at one of these cuts.
    pub fn check_cuts(&mut self, cuts: &[Cut]) {
        let (term, last) = (self.ctx.raft.term, self.ctx.last());
        let is_left_out = cuts.iter().any(|cut| cut.is_passed_by(term, last));
        if is_left_out
            && self.applier.has_rows()
            && !matches!(self.disk_status, DiskStatus::Diverged)
        {
            self.diverge();
        }
    }

    pub(super) fn stop_as_diverged(&mut self) {
        self.disk_status = DiskStatus::Diverged;
        let event = Event::ReplicaDiverged { group: self.ctx.group, committed: self.committed() };
        self.ctx.log_event(event);
    }

    /// Stops leading, campaigning or following, in the same term.
    fn step_down(&mut self) {
        self.ctx.become_follower(self.ctx.raft.term);
        self.observe_raft();
    }
}

/// The witness's side.
impl Group {
    #[cold]
    pub(super) fn on_recovery_request(&mut self, asker: ReplicaId, nonce: u64, claim: Option<u64>) {
        if claim.is_some_and(|claim| self.raise_incarnation(asker, claim)) {
            self.incarnations.grant(&self.ctx, asker, nonce);
        }
        let granted_at = claim.and(self.incarnations.granted_at(asker, nonce));
        let granted = granted_at.is_some();
        let progress = self.followers().find(|(peer, _)| peer.id == asker);
        let accepted = progress.map(|(_, progress)| self.ctx.position(progress.matched));
        let knows_voters = self.knows_voters();
        // mutant: witness_replaying
        let membership = knows_voters.then(|| Box::new(self.ctx.membership.clone()));
        // What this replica has yet to apply may be its own promotion.
        // mutant: promotion_replaying
        let electable = self.is_electable() || !knows_voters;
        let credibility = match self.disk_status.credibility(&self.ctx) {
            Credibility::Unverified if self.doubt().is_some() => Credibility::InDoubt,
            credibility => credibility,
        };
        // The log was written with the grant. What has come since, a crash could still take back.
        // mutant: unwritten_demand
        let last = granted_at.map_or(self.ctx.last(), |at| at.min(self.ctx.last()));
        let grants = self.incarnations.grants();
        let state =
            RecoveryState { last, electable, granted, grants, accepted, membership, credibility };
        let response = Body::RecoveryResponse { nonce, state };
        // mutant: incarnation_durable
        if granted { self.send_once_recorded(asker, response) } else { self.send(asker, response) }
    }

    /// Whether our membership is at most one change behind our log. That is enough: whatever was
    /// committed under the next one was also accepted by a majority of the voters in ours.
    pub(super) fn knows_voters(&self) -> bool {
        let is_applied = |applied: Position| applied.index >= self.committed();
        self.leadership.is_some() || self.applier.applied().is_none_or(is_applied)
    }
}

/// Incarnations.
impl Group {
    pub(super) fn announce_incarnations(&mut self) {
        if !self.disk_status.is_silent() {
            let (announcement, members) = self.incarnations.pending_announcement(&self.ctx);
            members.into_iter().for_each(|member| self.send(member, announcement.clone()));
        }
    }

    /// Learns the numbers in a message, and returns whether the rest of it may be heeded.
    #[inline]
    pub(super) fn check_incarnations(&mut self, message: &Message) -> bool {
        if let Some(known) = &message.known {
            self.learn_incarnations(known, &message.body);
        }
        let known = self.incarnations.known(message.from);
        // Replicas that have yet to claim a number must be able to ask each other.
        let is_recovery = matches!(
            message.body,
            Body::RecoveryRequest { .. } | Body::RecoveryResponse { .. } | Body::Superseded
        );
        // mutant: incarnation_fence/2
        if !is_recovery && message.incarnation < known {
            coverage::reached("replication: an earlier incarnation is refused");
            self.send(message.from, Body::Superseded);
            return false;
        }
        if message.incarnation > known && self.raise_incarnation(message.from, message.incarnation)
        {
            self.incarnations.begin_announcing(&mut self.ctx);
        }
        self.incarnations.note_in_use(message.from, message.incarnation);
        true
    }

    #[inline(never)]
    fn learn_incarnations(&mut self, known: &KnownIncarnations, body: &Body) {
        for (&replica, &number) in &known.0 {
            if !self.raise_incarnation(replica, number) {
                continue;
            }
            if replica != self.ctx.replica {
                // mutant: outrun_claim
                self.adopt_grant(replica, body);
                // mutant: superseded_witness
            } else if number > self.incarnations.own() {
                self.note_superseded();
            }
        }
        if self.incarnations.known(self.ctx.replica) > self.incarnations.own() {
            // mutant: incarnation_fence
            self.recover_again();
        }
    }

    /// Returns whether `number` is the highest yet heard of for `replica`.
    fn raise_incarnation(&mut self, replica: ReplicaId, number: u64) -> bool {
        if !self.incarnations.raise(&self.ctx, replica, number) {
            return false;
        }
        self.writer.note_new_number();
        // Our word for a leader confirms its reads, and must not go to one that has been superseded.
        if replica != self.ctx.replica
            && (self.leader() == Some(replica) || self.is_counting_on(replica))
        {
            self.step_down();
        }
        true
    }

    /// Whether a vote or an acceptance that `replica` has given could still complete a majority here.
    fn is_counting_on(&self, replica: ReplicaId) -> bool {
        let mut accepted = self.followers().filter(|(peer, _)| peer.id == replica);
        let is_ahead = accepted.any(|(_, progress)| progress.matched > self.committed());
        let has_voted = self.ctx.raft.has_vote_of(replica);
        // mutant: counted_vote
        // mutant: counted_acceptance
        (is_ahead || has_voted) && quorum::voters(&self.ctx.membership).any(|id| id == replica)
    }

    /// News of a claim may outrun the claim, which would then find its number taken. So a number that we
    /// first hear of from another witness goes to the same request, as if that witness had relayed it.
    fn adopt_grant(&mut self, replica: ReplicaId, body: &Body) {
        if let Body::RecoveryResponse { state, .. } = body
            && let Some(&(_, nonce)) = state.grants.iter().find(|(asker, _)| *asker == replica)
        {
            self.incarnations.grant(&self.ctx, replica, nonce);
        }
    }

    /// A number that this disk never asked for shows that another copy has run since, or that this one
    /// has been rolled back. Two such disks must not vouch for each other.
    fn note_superseded(&mut self) {
        let is_news = !std::mem::replace(&mut self.is_rolled_back, true);
        let Some(recovery) = self.disk_status.recovery_mut() else { return };
        recovery.note_superseded();
        if is_news {
            recovery.doubt();
        }
    }

    /// Another process has claimed this replica's name, so whatever evidence we had is void.
    fn recover_again(&mut self) {
        if !self.disk_status.recovery().is_some_and(Recovery::is_unverified) {
            coverage::reached("replication: superseded by a later incarnation");
            self.step_down();
            self.writer.mark_record_stale();
            self.begin_recovery(false);
        }
    }
}
