//! The one deadline of a request, which runs from its arrival and travels with its messages.
//!
//! Until the deadline a request may wait, retry and start attempts. At the deadline every wait ends,
//! in the coordinator and in the shards alike, and the answer is that the request had no effect.
//! What a shard had already run by then only has to be logged and reported, so its reply is awaited
//! for a little longer. Only a fault or a starved node can make that reply late, and the outcome unknown.

use std::time::Duration;

use tallyport_model::{Instant, TimeLeft};

use crate::Tuning;

#[derive(Debug, Clone, Copy)]
pub struct Deadline {
    waits_end: Instant,
    replies_due: Instant,
}

impl Deadline {
    #[inline]
    pub fn after(arrived: Instant, tuning: &Tuning) -> Deadline {
        let waits_end = arrived + tuning.deadline;
        Deadline { waits_end, replies_due: waits_end + tuning.reply_timeout }
    }

    /// Ends every wait by `now`. A reply is still awaited for as long as before.
    pub fn cut_short(self, now: Instant) -> Deadline {
        Deadline { waits_end: self.waits_end.min(now), ..self }
    }

    /// Ends every wait so much sooner, which leaves that much longer for a reply.
    pub fn sooner_by(self, time: Duration) -> Deadline {
        self.cut_short(Instant(self.waits_end.0.saturating_sub(time.as_nanos() as u64)))
    }

    /// Whether it is too late to start anything, or to go on waiting for a turn.
    #[inline]
    pub fn has_passed(self, now: Instant) -> bool {
        now >= self.waits_end
    }

    /// When it becomes too late even to wait for a reply.
    pub fn replies_due(self) -> Instant {
        self.replies_due
    }

    /// Whether it is too late even to wait for a reply.
    #[inline]
    pub fn is_overdue(self, now: Instant) -> bool {
        now >= self.replies_due
    }

    /// Whether a task must give up, which is later if it `awaits_reply`.
    pub fn ends_task(self, awaits_reply: bool, now: Instant) -> bool {
        if awaits_reply { self.is_overdue(now) } else { self.has_passed(now) }
    }

    /// How long a shard may keep a message that is sent now waiting.
    #[inline]
    pub fn time_left(self, now: Instant) -> TimeLeft {
        TimeLeft::until(self.waits_end, now)
    }
}
