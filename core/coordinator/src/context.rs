//! The state that the coordinator lends to each task, and the way out for messages and answers.

use std::{collections::BTreeMap, time::Duration};

use tallyport_model::{
    Clock, GroupId, Instant, Pressure, Timestamp,
    control::PinId,
    protocol::{RequestId, ToShard},
    records::{Encode, Outgoing},
    request::{Answer, Outcome, Snapshots, Ticket},
    step::Outputs,
};

use crate::{
    Counters, Effect, Tuning,
    deadline::Deadline,
    download::Download,
    guard_check::CheckBudget,
    hot_keys::HotKeys,
    limits::{COMMITS_PER_REPLY, MAX_SPARE_OUTPUT_BYTES},
    mergers::Mergers,
    parts::Part,
    recent_attempts::RecentAttempts,
    request_ids::RequestIds,
    routes::{Routes, Sent},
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
    pub mergers: Mergers,
    /// The pins that clients hold, and when each is next renewed. The shards cap their number.
    pub pins: BTreeMap<PinId, Instant>,
    pub ids: RequestIds,
    /// A shard whose commits take no longer than this needs no [extra time](TaskContext::extra_reply_time).
    bearable_commit: Duration,
    /// Whether the task that is running has lost its rights. It repeats a message for as long as it awaits
    /// the reply, and any message may be lost, so those that need rights are dropped.
    pub is_revoked: bool,
    /// It is empty between its uses.
    pub spare_outputs: Outputs,
    pub outgoing: Outgoing,
    pub effects: Vec<Effect>,
    /// The answers to seated reads that need no effect of their own.
    pub snapshots: Snapshots,
}

impl TaskContext {
    pub fn new(incarnation: u64, tuning: Tuning) -> TaskContext {
        TaskContext {
            bearable_commit: tuning.reply_timeout / COMMITS_PER_REPLY,
            tuning,
            routes: Routes::default(),
            hot_keys: HotKeys::default(),
            recent_attempts: RecentAttempts::default(),
            check_budget: CheckBudget::default(),
            random: fastrand::Rng::with_seed(incarnation),
            counters: Counters::default(),
            are_backup_pages_late: false,
            download: Download::default(),
            mergers: Mergers::default(),
            pins: BTreeMap::new(),
            ids: RequestIds::new(incarnation),
            is_revoked: false,
            spare_outputs: Outputs::new(),
            outgoing: Outgoing::default(),
            effects: Vec::new(),
            snapshots: Snapshots::default(),
        }
    }

    /// An ID that no other attempt or round has.
    #[inline]
    pub fn new_request_id(&self, clock: &mut Clock) -> RequestId {
        self.ids.issue(clock)
    }

    /// Whether the shard has a leader. If not, one is sought.
    #[inline]
    pub fn reach(&mut self, shard: GroupId, now: Instant) -> bool {
        self.routes.reach(shard, now, &mut self.outgoing)
    }

    /// Whether the shard's leader was heard from a moment ago. If not, it is pinged.
    #[inline]
    pub fn reach_recently_heard(&mut self, shard: GroupId, now: Instant) -> bool {
        let recently = self.tuning.leader_ttl + self.routes.grace;
        self.routes.reach_recently_heard(shard, recently, now, &mut self.outgoing)
    }

    /// As [`TaskContext::reach`], but a shard that was never tried is presumed to have a leader.
    #[inline]
    pub fn reach_or_presume(&mut self, shard: GroupId, now: Instant) -> bool {
        self.routes.presume_leader(shard);
        self.reach(shard, now)
    }

    /// Whether nothing suggests that the shard has lost its leader. If something does, it is pinged.
    #[inline]
    pub fn reach_unless_suspected(&mut self, shard: GroupId, now: Instant) -> bool {
        self.routes.reach_unless_suspected(shard, &self.tuning, now, &mut self.outgoing)
    }

    /// Whether the shard has shown, at `since` or later, that it has a majority. If not, it is pinged.
    #[inline]
    pub fn confirm_majority(&mut self, shard: GroupId, since: Instant, now: Instant) -> bool {
        self.routes.confirm_majority(shard, since, now, &mut self.outgoing)
    }

    /// The deadline of a write on these parts, which is sooner if any of their shards is slow.
    #[inline]
    pub fn leave_time_for_replies(
        &self,
        deadline: Deadline,
        parts: &[Part],
        is_large: bool,
        now: Instant,
    ) -> Deadline {
        let is_slow = |part: &Part| self.routes.may_be_slow(part.shard, self.bearable_commit, now);
        if !(is_large || self.routes.may_any_be_slow(now) && parts.iter().any(is_slow)) {
            return deadline;
        }
        deadline.sooner_by(self.extra_time_for(parts, is_large, now))
    }

    #[cold]
    fn extra_time_for(&self, parts: &[Part], is_large: bool, now: Instant) -> Duration {
        let extra = parts.iter().map(|part| self.extra_reply_time(part.shard, is_large, now));
        extra.max().unwrap_or_default()
    }

    /// How much longer than `reply_timeout` a write must leave for this shard's reply. A Decide takes
    /// several turns to answer, and waits for all that the log has to write before it.
    ///
    /// So few large writes are under way that most shards have not been timed. Shards share their
    /// disks, so such a write goes by the slowest.
    #[cold]
    fn extra_reply_time(&self, shard: GroupId, is_large: bool, now: Instant) -> Duration {
        let Tuning { deadline, reply_timeout, ping_delay, .. } = self.tuning;
        let has_long_turns = self.routes.has_long_turns(shard, now);
        let here = self.routes.slowest_commit(shard, now);
        if !has_long_turns && !is_large && here.is_zero() {
            return Duration::ZERO;
        }
        let for_turns =
            (COMMITS_PER_REPLY * self.routes.lasting_lateness(shard, now)).min(deadline / 2);
        let elsewhere = self.routes.slowest_large_commit(now) * u32::from(is_large);
        let slowest = here.max(elsewhere);
        // mutant: untimed_commits
        let for_log = (COMMITS_PER_REPLY * slowest).saturating_sub(reply_timeout);
        // However slow the shard is, a large write that has just arrived may start.
        for_log.min(deadline.saturating_sub(reply_timeout + 2 * ping_delay)).max(for_turns)
    }

    /// Sends a shard a flat message, all of which need rights.
    #[inline]
    pub fn ask(&mut self, shard: GroupId, message: &impl Encode, now: Instant) -> Option<Sent> {
        let to = self.routes.address(shard, now)?;
        // mutant: revoked_asks_nobody
        if !self.is_revoked {
            self.outgoing.push(to, message);
        }
        Some(self.routes.sent(now))
    }

    /// Sends a shard any other message.
    #[inline(never)]
    pub fn send(&mut self, shard: GroupId, message: ToShard, now: Instant) -> Option<Sent> {
        let to = self.routes.address(shard, now)?;
        if !(self.is_revoked && message.needs_rights()) {
            self.outgoing.push(to, &message);
        }
        Some(self.routes.sent(now))
    }

    /// Takes back [`TaskContext::spare_outputs`].
    #[inline]
    pub fn keep_outputs(&mut self, mut outputs: Outputs) {
        if outputs.memory() <= MAX_SPARE_OUTPUT_BYTES {
            outputs.clear();
            self.spare_outputs = outputs;
        }
    }

    /// A reply has come through workers that are under this pressure.
    #[inline]
    pub fn note_pressure(&mut self, pressure: Pressure, now: Instant) {
        if pressure > Pressure(100) {
            self.check_budget.pause(now);
        }
    }

    /// Notes that the leader which got this message owes a further reply, from now.
    pub fn expect_more(
        &mut self,
        shard: GroupId,
        sent: Option<Sent>,
        now: Instant,
    ) -> Option<Sent> {
        let sent = sent.filter(|&sent| !self.routes.leader_changed_since(shard, sent));
        sent.and_then(|_| self.routes.address(shard, now)).map(|_| self.routes.sent(now))
    }

    /// Whether a message has yet to be sent, or will probably never be answered.
    #[inline]
    pub fn is_due(&self, shard: GroupId, sent: Option<Sent>, now: Instant) -> bool {
        sent.is_none_or(|sent| {
            self.routes.is_overdue(shard, sent, self.tuning.resend_timeout, now)
                || self.routes.leader_changed_since(shard, sent)
        })
    }

    /// Whether a Prepare will probably never be answered. One that is known to be waiting for a lock
    /// is given longer, since its shard will answer when it has waited long enough.
    pub fn is_lost(&self, part: &Part, now: Instant) -> bool {
        let timeout = self.tuning.resend_timeout * if part.is_waiting { 2 } else { 1 };
        part.sent.is_some_and(|sent| {
            self.routes.is_overdue(part.shard, sent, timeout, now)
                || self.routes.leader_changed_since(part.shard, sent)
        })
    }

    /// Answers a resent request that joined its first copy. A transaction is counted only once, but
    /// every refusal is.
    pub fn answer_copy(&mut self, ticket: Ticket, answer: Answer, committed_at: Timestamp) {
        self.counters.overloaded += u64::from(answer == Answer::Overloaded);
        self.effects.push(Effect::Answer { ticket, answer, committed_at });
    }

    /// Answers a request that has needed no call.
    #[cold]
    pub fn answer_at_once(&mut self, ticket: Ticket, answer: Answer) {
        self.answer(ticket, answer, Timestamp(0));
    }

    /// Counts a read that has its snapshot of so many values, so many microseconds after it came.
    #[inline(always)]
    pub fn count_read(&mut self, values: usize, micros: u32) {
        self.counters.read_latency.record_micros(micros.into());
        self.counters.snapshots += 1;
        self.counters.values_read += values as u64;
    }

    /// Answers a request, and counts the answer.
    #[inline]
    pub fn answer(&mut self, ticket: Ticket, answer: Answer, committed_at: Timestamp) {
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
        self.effects.push(Effect::Answer { ticket, answer, committed_at });
    }
}
