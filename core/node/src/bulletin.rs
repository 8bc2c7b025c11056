//! How a worker keeps the steward informed: promptly of a new leadership, every so often of its
//! counters, and rarely while nothing changes. A worker that leads repeats itself, because its
//! silence is how the node knows that its thread is stuck.

use std::time::Duration;

use tallyport_model::{Instant, placement::ReplicaReport};

use crate::{
    ReplicaState, Tuning,
    note::{Bulletin, News},
    post::Post,
    replica::Replica,
    roster::Roster,
};

pub(crate) struct Bulletins {
    every: Duration,
    stall_timeout: Duration,
    next: Instant,
    sent_at: Instant,
    /// Something may have changed, so the next bulletin is worth waking for. Otherwise it waits for
    /// a turn that would have happened anyway.
    stirred: bool,
    mark: u64,
    sent: Option<Bulletin>,
}

impl Bulletins {
    pub fn new(tuning: &Tuning, mark: u64, now: Instant) -> Bulletins {
        Bulletins {
            every: tuning.report_every,
            stall_timeout: tuning.placement.stall_timeout,
            next: now,
            sent_at: now,
            stirred: false,
            mark,
            sent: None,
        }
    }

    pub fn stir(&mut self) {
        self.stirred = true;
    }

    /// Sends one at the end of this turn.
    pub fn hurry(&mut self) {
        self.next = Instant::default();
        self.stir();
    }

    pub fn synced(&mut self, mark: u64) {
        self.mark = self.mark.max(mark);
        self.stir();
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.stirred.then_some(self.next)
    }

    pub fn send_if_due(&mut self, roster: &mut Roster, is_draining: bool, post: &mut Post) {
        let now = post.now();
        let drained = is_draining && !roster.iter().any(Replica::could_hand_over);
        if now < self.next && drained == self.sent.as_ref().is_some_and(|sent| sent.drained) {
            return;
        }
        self.next = now + self.every;
        roster.check_progress(self.stall_timeout, now);
        let report = |replica: &Replica| {
            let ReplicaState { group, replica, leading, participation, .. } = replica.state(now);
            ReplicaReport { group, replica, leading, participation }
        };
        let bulletin =
            Bulletin { replicas: roster.iter().map(report).collect(), mark: self.mark, drained };
        self.stirred = self.sent.as_ref() != Some(&bulletin);
        let leads = bulletin.replicas.iter().any(|replica| replica.leading.is_some());
        if self.stirred || leads && now - self.sent_at >= self.stall_timeout / 2 {
            self.sent_at = now;
            self.sent = Some(bulletin.clone());
            post.tell_steward(News::Bulletin(bulletin));
        }
    }
}
