//! The election timer, which decides when a follower or a candidate campaigns.
//!
//! Unlike the textbook's, it retries quickly while there is known to be no leader,
//! and it fires early when the leader's process is known to have ended. The followers of a silent leader
//! campaign in the order that placement gave them, and not at random. Safety never depends on it.

use tallyport_model::ReplicaId;

use crate::{
    api::Tuning,
    context::Context,
    limits::election::{QUICK_RETRIES, TICKS_BEFORE_CAMPAIGN, TICKS_BETWEEN_CAMPAIGNS},
    raft::Role,
};

pub(crate) struct ElectionTimer {
    /// Ticks of silence before the next campaign.
    timeout: usize,
    /// Ticks of silence before the next quick retry.
    retry_timeout: usize,
    quick_retries: u8,
    at_once: bool,
    /// The term in which this replica has voted for an invited candidate, until that election ends.
    invited_in: Option<u64>,
    /// The order in which replicas should take over. It is empty until placement has said.
    pub succession: Vec<ReplicaId>,
}

impl ElectionTimer {
    pub fn new(tuning: &Tuning, rng: &mut fastrand::Rng) -> ElectionTimer {
        ElectionTimer {
            timeout: rng.usize(tuning.election_ticks.clone()),
            retry_timeout: rng.usize(tuning.retry_ticks.clone()),
            quick_retries: 0,
            at_once: false,
            invited_in: None,
            succession: Vec::new(),
        }
    }

    pub fn campaign_at_once(&mut self) {
        self.at_once = true;
        self.campaign_soon();
    }

    pub fn campaign_soon(&mut self) {
        self.quick_retries = QUICK_RETRIES;
    }

    /// Gives an invited candidate the full timeout. It has no rival, so a quick retry could only undercut it.
    pub fn await_transferee(&mut self, ctx: &Context) {
        self.quick_retries = 0;
        self.invited_in = Some(ctx.raft.term);
    }

    /// Whether the invited candidate that has this replica's vote may be about to win.
    pub fn awaits_transferee(&self, ctx: &Context) -> bool {
        let has_lost = ctx.raft.vote == Some(ctx.replica) && ctx.raft.role != Role::Candidate;
        self.invited_in == Some(ctx.raft.term)
            && ctx.raft.election_elapsed < ctx.tuning.election_ticks.start
            && !has_lost
    }

    pub fn campaign_last(&mut self, tuning: &Tuning) {
        // Two replicas that restart together must not then campaign in the same tick.
        self.timeout = tuning.election_ticks.end + self.retry_timeout - tuning.retry_ticks.start;
    }

    /// Notes that there is a leader, so that its loss is met with a full set of quick retries.
    pub fn note_leader(&mut self) {
        (self.at_once, self.invited_in) = (false, None);
        self.quick_retries = QUICK_RETRIES;
    }

    /// Winds the timer on, because the leader is gone.
    pub fn note_leader_exit(&mut self, ctx: &mut Context) {
        let lapsed = ctx.tuning.election_ticks.start + TICKS_BEFORE_CAMPAIGN - 1;
        ctx.raft.election_elapsed = ctx.raft.election_elapsed.max(lapsed);
        self.timeout = self.timeout_in_turn(ctx);
    }

    /// The silence after which it is this follower's turn to campaign.
    #[cold]
    fn timeout_in_turn(&self, ctx: &Context) -> usize {
        let place =
            |id| (self.succession.iter().position(|&it| it == id).unwrap_or(usize::MAX), id);
        let followers = ctx.membership.voters.iter().filter(|&&it| Some(it) != ctx.leader());
        let earlier = followers.filter(|&&it| place(it) < place(ctx.replica)).count();
        // From the shortest timeout on, a replica grants votes although it has a leader.
        ctx.tuning.election_ticks.start + TICKS_BEFORE_CAMPAIGN + earlier * TICKS_BETWEEN_CAMPAIGNS
    }

    #[inline]
    pub fn is_due(&self, ctx: &Context, is_slow: bool) -> bool {
        let has_lapsed = ctx.raft.election_elapsed >= ctx.tuning.election_ticks.start;
        let timeout = match ctx.leader() {
            None if self.is_quick(ctx) => self.retry_timeout,
            Some(_) if has_lapsed && !self.succession.is_empty() => self.timeout_in_turn(ctx),
            _ => self.timeout,
        };
        // A slow node campaigns last, but it must in the end, since it may have the only full log.
        // mutant: slow_campaigns_last
        let delay = if is_slow { ctx.tuning.election_ticks.end } else { 0 };
        self.at_once || ctx.raft.election_elapsed >= timeout + delay
    }

    /// Starts the timer again, as a campaign begins.
    #[cold]
    pub fn restart(&mut self, ctx: &mut Context) {
        (self.at_once, self.invited_in) = (false, None);
        self.quick_retries -= u8::from(self.is_quick(ctx) && ctx.raft.role == Role::Candidate);
        self.timeout = ctx.rng.usize(ctx.tuning.election_ticks.clone());
        self.retry_timeout = ctx.rng.usize(ctx.tuning.retry_ticks.clone());
        ctx.raft.election_elapsed = 0;
    }

    fn is_quick(&self, ctx: &Context) -> bool {
        ctx.leader().is_none() && self.quick_retries > 0
    }
}
