//! What is known of one shard's leader.
//!
//! In a large cluster nearly every message meets a cold [`Route`], so all that it needs is in one cache
//! line. What only faults and slow shards need is in [`Trouble`].

use std::{
    num::{NonZeroU32, NonZeroU64},
    time::Duration,
};

use tallyport_model::{Instant, NodeId};

use super::followers::{Choice, Followers};
use crate::limits::SLOW_LEADER_FACTOR;

#[derive(Default, Clone)]
#[repr(align(64))]
pub(super) struct Route {
    /// It means nothing unless `has_leader`.
    leader: u64,
    has_leader: bool,
    /// The epoch from which messages have gone to this leader. It is zero until a replica has said who leads.
    epoch: u32,
    pub heard: Option<Moment>,
    /// When it last said something that it could not have said without a majority.
    pub had_majority: Option<Moment>,
    /// When a request last needed it.
    pub wanted_at: Instant,
    /// Since when it has owed an answer.
    pub unanswered_since: Option<Moment>,
    pub is_pinged: bool,
    pub is_watched: bool,
    /// Whether this node's own replica has lost its leader since the shard was last heard, and found none.
    pub is_leaderless: bool,
    /// Whether any call may be waiting to hear from it.
    pub is_awaited: bool,
    /// Whether its [`Trouble`] has ever told of long turns or slow commits.
    pub may_have_been_slow: bool,
    /// The follower that a read asks, as far as `choice` says that there is one.
    pub follower: u64,
    pub choice: Choice,
    /// The place that its batch last had in a wave.
    pub batch: u16,
}

const _: () = assert!(size_of::<Route>() == 64);

#[derive(Default, Clone)]
pub(super) struct Trouble {
    /// When it was first and last pinged, if it [is](Route::is_pinged).
    pub pinged: (Instant, Instant),
    /// The leader that was last given up for its silence.
    pub suspect: Option<NodeId>,
    pub slow_until: Instant,
    /// When its leader last answered late, and until when it is taken to be having long turns.
    pub answered_late: Option<Instant>,
    pub long_turns_until: Instant,
    /// The mean of its late answers, in which the latest counts for half.
    pub lateness: Duration,
    /// The longest that a commit has lately taken, and when that is forgotten.
    pub slowest_commit: (Duration, Instant),
    /// Until when its disks are taken to be full.
    pub full_until: Instant,
    pub followers: Followers,
}

/// An instant that takes no more room for being optional.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Moment(NonZeroU64);

impl Moment {
    #[inline(always)]
    pub fn of(instant: Instant) -> Option<Moment> {
        NonZeroU64::new(instant.0.wrapping_add(1)).map(Moment)
    }

    #[inline(always)]
    pub fn get(self) -> Instant {
        Instant(self.0.get() - 1)
    }
}

/// When a message left, and under which leaders.
#[derive(Debug, Clone, Copy, Default)]
pub struct Sent {
    pub at: Instant,
    pub(super) epoch: Epoch,
}

/// Rises whenever messages sent so far to some shard may have gone to the wrong node.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Epoch(NonZeroU32);

impl Default for Epoch {
    fn default() -> Epoch {
        Epoch(NonZeroU32::MIN)
    }
}

impl Route {
    #[inline(always)]
    pub fn leader(&self) -> Option<NodeId> {
        self.has_leader.then_some(NodeId(self.leader))
    }

    /// Takes it to be led by this node, although nobody has said so.
    pub fn presume(&mut self, leader: Option<NodeId>) {
        (self.leader, self.has_leader) = (leader.map_or(0, |it| it.0), leader.is_some());
        self.choice = Choice::Unmade;
    }

    /// Gives it another leader or none, in a new epoch. Should epochs run out, messages go again only
    /// when they are overdue.
    pub fn change_leader(&mut self, leader: Option<NodeId>, epoch: &mut Epoch) {
        self.presume(leader);
        epoch.0 = epoch.0.saturating_add(1);
        self.epoch = epoch.0.get();
    }

    #[inline(always)]
    pub fn has_changed_since(&self, sent: Sent) -> bool {
        self.epoch > sent.epoch.0.get()
    }

    #[inline(always)]
    pub fn note_heard(&mut self, now: Instant) {
        (self.heard, self.unanswered_since) = (Moment::of(now), None);
        (self.is_pinged, self.is_leaderless) = (false, false);
    }

    /// Whether none of its replicas has ever said who leads.
    pub fn is_untried(&self) -> bool {
        self.epoch == 0
    }
}

impl Trouble {
    pub fn scaled_timeout(&self, timeout: Duration, now: Instant) -> Duration {
        if now < self.slow_until { timeout * SLOW_LEADER_FACTOR } else { timeout }
    }
}
