//! The state that the coordinator lends to each task, and the way out for messages and answers.

use std::{collections::BTreeMap, time::Duration};

use tallyport_model::{
    Clock, GroupId, Instant,
    control::PinId,
    protocol::{RequestId, ToShard},
    request::{Answer, Outcome, Ticket},
};

use crate::{
    Counters, Effect, Tuning,
    guard_check::CheckBudget,
    hot_keys::HotKeys,
    recent_attempts::RecentAttempts,
    routes::{Routes, Sent},
    shard_batches::ShardBatch,
    tasks::download::Download,
};

pub struct TaskContext {
    pub tuning: Tuning,
    pub routes: Routes,
    pub hot_keys: HotKeys,
    pub recent_attempts: RecentAttempts,
    pub check_budget: CheckBudget,
    pub random: fastrand::Rng,
    pub counters: Counters,
    /// Whether the last page of a backup came late or never. They then go one at a time, or else each
    /// could time out behind the loads of those that have timed out before.
    pub are_backup_pages_late: bool,
    pub download: Download,
    /// The pins that clients hold, and when each is next renewed. The shards cap their number.
    pub pins: BTreeMap<PinId, Instant>,
    incarnation: u64,
    pub effects: Vec<Effect>,
}

impl TaskContext {
    pub fn new(incarnation: u64, tuning: Tuning) -> TaskContext {
        TaskContext {
            tuning,
            routes: Routes::default(),
            hot_keys: HotKeys::default(),
            recent_attempts: RecentAttempts::default(),
            check_budget: CheckBudget::default(),
            random: fastrand::Rng::with_seed(incarnation),
            counters: Counters::default(),
            are_backup_pages_late: false,
            download: Download::default(),
            pins: BTreeMap::new(),
            incarnation,
            effects: Vec::new(),
        }
    }

    /// An ID that no other attempt or round has.
    pub fn new_request_id(&self, clock: &mut Clock) -> RequestId {
        RequestId { issued_at: clock.issue(), incarnation: self.incarnation }
    }

    /// Whether the shard has a leader. If not, one is sought.
    pub fn reach(&mut self, shard: GroupId, now: Instant) -> bool {
        self.routes.reach(shard, Duration::MAX, now, &mut self.effects)
    }

    /// Whether the shard's leader was heard from a moment ago. If not, it is pinged.
    pub fn reach_recently_heard(&mut self, shard: GroupId, now: Instant) -> bool {
        self.routes.reach(shard, self.tuning.leader_ttl + self.routes.grace, now, &mut self.effects)
    }

    /// As [`TaskContext::reach`], but a shard that was never tried is presumed to have a leader.
    pub fn reach_or_presume(&mut self, shard: GroupId, now: Instant) -> bool {
        self.routes.presume_leader(shard);
        self.reach(shard, now)
    }

    /// Whether nothing suggests that the shard has lost its leader. If something does, it is pinged.
    pub fn reach_unless_suspected(&mut self, shard: GroupId, now: Instant) -> bool {
        self.routes.reach_unless_suspected(shard, &self.tuning, now, &mut self.effects)
    }

    /// Whether the shard has shown, at `since` or later, that it has a majority. If not, it is pinged.
    pub fn confirm_majority(&mut self, shard: GroupId, since: Instant, now: Instant) -> bool {
        self.routes.confirm_majority(shard, since, now, &mut self.effects)
    }

    /// How much longer than `reply_timeout` a write must leave for this shard's reply. A Decide takes
    /// several turns to answer, and waits for all that the log has to write before it.
    ///
    /// So few large writes are under way that most shards have not been timed. Shards share their
    /// disks, so such a write goes by the slowest.
    pub fn extra_reply_time(&self, shard: GroupId, is_large: bool, now: Instant) -> Duration {
        let Tuning { deadline, reply_timeout, ping_delay, .. } = self.tuning;
        let has_long_turns = self.routes.has_long_turns(shard, now);
        let here = self.routes.slowest_commit(shard, now);
        if !has_long_turns && !is_large && here.is_zero() {
            return Duration::ZERO;
        }
        let for_turns = deadline / 2 * u32::from(has_long_turns);
        let elsewhere = self.routes.slowest_large_commit(now) * u32::from(is_large);
        let slowest = here.max(elsewhere);
        // The next commit may also wait for room in the log, and for the syncs of a new log file.
        // mutant: untimed_commits
        let for_log = (3 * slowest).saturating_sub(reply_timeout);
        // However slow the shard is, a large write that has just arrived may start.
        for_log.min(deadline.saturating_sub(reply_timeout + 2 * ping_delay)).max(for_turns)
    }

    pub fn send(&mut self, shard: GroupId, message: ToShard, now: Instant) -> Option<Sent> {
        let (to, sent) = self.routes.address(shard, now)?;
        self.effects.push(Effect::Send { to, message });
        Some(sent)
    }

    /// Notes that the leader which got this message owes a further reply, from now.
    pub fn expect_more(
        &mut self,
        shard: GroupId,
        sent: Option<Sent>,
        now: Instant,
    ) -> Option<Sent> {
        let sent = sent.filter(|&sent| !self.routes.leader_changed_since(shard, sent));
        sent.and_then(|_| Some(self.routes.address(shard, now)?.1))
    }

    /// Whether a message has yet to be sent, or will probably never be answered.
    pub fn is_due(&self, shard: GroupId, sent: Option<Sent>, now: Instant) -> bool {
        sent.is_none_or(|sent| {
            self.routes.is_overdue(shard, sent, self.tuning.resend_timeout, now)
                || self.routes.leader_changed_since(shard, sent)
        })
    }

    /// Whether a Prepare will probably never be answered. One that is known to be waiting for a lock
    /// is given longer, since its shard will answer when it has waited long enough.
    pub fn is_lost(&self, batch: &ShardBatch, now: Instant) -> bool {
        let timeout = self.tuning.resend_timeout * if batch.is_waiting { 2 } else { 1 };
        batch.sent.is_some_and(|sent| {
            self.routes.is_overdue(batch.shard, sent, timeout, now)
                || self.routes.leader_changed_since(batch.shard, sent)
        })
    }

    /// Answers a resent request that joined its first copy. A transaction is counted only once, but
    /// every refusal is.
    pub fn answer_copy(&mut self, ticket: Ticket, answer: Answer) {
        self.counters.overloaded += u64::from(answer == Answer::Overloaded);
        self.effects.push(Effect::Answer { ticket, answer });
    }

    /// Answers a request, and counts the answer.
    pub fn answer(&mut self, ticket: Ticket, answer: Answer) {
        let counters = &mut self.counters;
        if let Answer::Snapshot { outputs, .. } = &answer {
            counters.values_read += outputs.len() as u64;
        }
        *match answer {
            Answer::Snapshot { .. }
            | Answer::KeyScan(_)
            | Answer::NoOutcome
            | Answer::Pinned(_)
            | Answer::History(_)
            | Answer::Control(_) => &mut counters.snapshots,
            Answer::Outdated | Answer::Outages(_) => &mut counters.retries,
            Answer::Final(Outcome::Committed { .. }) => &mut counters.committed,
            Answer::Final(Outcome::Aborted(_) | Outcome::Stopped(_))
            | Answer::IdReused
            | Answer::Expired => &mut counters.aborted,
            Answer::Unavailable | Answer::DiskFull | Answer::SnapshotLost => {
                &mut counters.unavailable
            }
            Answer::Overloaded => &mut counters.overloaded,
            Answer::Unknown => &mut counters.unknown,
        } += 1;
        self.effects.push(Effect::Answer { ticket, answer });
    }
}
