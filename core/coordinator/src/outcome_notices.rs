//! The `Release`s that tell a shard that an attempt has ended.
//!
//! They have no answer, since a shard that misses one can ask the anchor. But one fault may kill both
//! the leader that a notice went to and the anchor's majority, and keys on a healthy shard would then
//! stay locked. So each notice is kept for a moment, and is sent again if its shard turns out to have
//! changed leaders.

use std::{collections::VecDeque, time::Duration};

use tallyport_model::{GroupId, Instant, coverage, protocol::ToShard};

use crate::{
    Effect, Tuning,
    routes::{Routes, Sent},
};

/// A notice for a shard that has no leader is kept for this long, which is more than an election takes.
/// It must be less than `tallyport recover` takes, or a notice could reach a rebuilt shard and change
/// an outcome that the operator has been told.
const MAX_AGE: Duration = Duration::from_secs(3);
/// Further notices are sent, and not kept.
const MAX_KEPT: usize = 1 << 16;

#[derive(Default)]
pub struct OutcomeNotices {
    /// In the order in which they are to be checked.
    kept: VecDeque<Notice>,
}

struct Notice {
    shard: GroupId,
    message: ToShard,
    /// When it first left, and under which leader it last did.
    sent: Sent,
    checked_at: Instant,
}

impl OutcomeNotices {
    /// Keeps a notice that has just been sent.
    pub fn keep(&mut self, shard: GroupId, message: ToShard, sent: Sent) {
        if self.kept.len() < MAX_KEPT {
            self.kept.push_back(Notice { shard, message, sent, checked_at: sent.at });
        }
    }

    pub fn is_empty(&self) -> bool {
        self.kept.is_empty()
    }

    /// Forgets the notices whose leaders have given no cause for doubt, and sends others again.
    pub fn sweep(
        &mut self,
        routes: &mut Routes,
        tuning: &Tuning,
        now: Instant,
        effects: &mut Vec<Effect>,
    ) {
        let is_due = |notice: &mut Notice| now - notice.checked_at > tuning.resend_timeout;
        while let Some(mut notice) = self.kept.pop_front_if(is_due) {
            let Notice { shard, sent, .. } = notice;
            let is_misdirected = routes.leader_changed_since(shard, sent);
            let is_silent = routes.silence(shard, now) > Duration::ZERO;
            if !is_misdirected && !is_silent || now - sent.at > MAX_AGE {
                continue;
            }
            if is_misdirected
                && routes.reach(shard, Duration::MAX, now, effects)
                && let Some(to) = routes.guess(shard)
            {
                coverage::reached("an outcome is told again to a new leader");
                effects.push(Effect::Send { to, message: notice.message.clone() });
                notice.sent = routes.as_sent(shard, sent.at);
            }
            self.kept.push_back(Notice { checked_at: now, ..notice });
        }
    }
}
