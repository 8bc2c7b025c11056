//! Who is refused, and how soon.
//!
//! A burst is waited out in order. A lane *sheds* only while the whole queue is overloaded and its own
//! receiver says that it can take no more. It then serves the newest request first, and refuses those
//! that it has passed over. So one weak node has no request refused that does not need it.

use std::time::Duration;

use tallyport_model::{GroupId, Instant, OverloadDetector, TOLERABLE_WAIT, cpu_cost::CpuCost};

use super::{Admission, GateId, Resource, Waiter, Who, queue::Lane};
use crate::{
    Tuning,
    limits::{admission_queue::SHORT_LANE, refusal::LEAST_LONG_SHARE},
};

impl Admission {
    /// Whether any lane may be shedding.
    #[inline]
    pub fn is_overloaded(&self) -> bool {
        self.queue.has_overloaded_line || self.queue.detector.overloaded_since().is_some()
    }

    /// Whether many have lately been refused, or are about to be.
    #[inline]
    pub fn is_refusing_many(&self, now: Instant) -> bool {
        self.demand.is_refusing_many(now)
            || self.queue.detector.overloaded_since().is_some() && self.demand.is_surging(now)
    }

    /// Whether the queue is overloaded, and not only by requests for hot keys.
    pub fn is_flooded(&self) -> bool {
        self.queue.detector.overloaded_since().is_some() && self.queue.is_mostly_cold
    }

    /// If a lane sheds, the time from which those who arrive get only a short wait. Those who had
    /// waited longer before the overload was found are served, since a refusal should be prompt.
    pub(super) fn shedding_from(&self, id: GateId) -> Option<Instant> {
        if id.is_written_key() {
            return (self.is_line_overloaded(id) || self.is_throttled(id)).then_some(Instant(0));
        }
        let since = self.queue.detector.overloaded_since()?;
        let sheds = match id {
            // mutant: low_priority_is_refused_first
            _ if id.is_low() => self.yields(id) || !self.is_growing(id),
            GateId::Room(room) => !room.is_for_pages() && self.waiting_at(id) > SHORT_LANE,
            // mutant: only_a_pressed_lane_sheds
            _ => !self.is_growing(id),
        };
        sheds.then_some(Instant(since.0.saturating_sub(TOLERABLE_WAIT.as_nanos() as u64)))
    }

    /// Whether a lane holds more than will start within a short wait.
    fn is_long(&self, id: GateId) -> bool {
        if self.rationed_lock(id).is_some() {
            return self.waiting_at(id) > SHORT_LANE;
        }
        let share = self.usual_latency(id).div_duration_f32(TOLERABLE_WAIT);
        let share = if id.is_low() { 0.0 } else { share.clamp(LEAST_LONG_SHARE, 1.0) };
        self.waiting_at(id) as f32 > self.gates[id].window.limit() * share
    }

    /// A short lane always has room, so that one destination's backlog cannot shut out the others.
    /// Requests of low priority leave half of the queue to the rest.
    pub fn has_room_in_lane(&self, id: GateId, is_short_of_bytes: bool, tuning: &Tuning) -> bool {
        let most = tuning.max_requests >> u32::from(id.is_low());
        // mutant: cap_held
        self.queue.len < most && !is_short_of_bytes || !self.is_long(id)
    }

    /// Whether a request would most likely be refused after its wait at this gate. If so, it is taken
    /// to have been.
    pub fn refuses_unheard(
        &mut self,
        id: GateId,
        has_time: bool,
        tuning: &Tuning,
        now: Instant,
    ) -> bool {
        let may_fail_guard = has_time && id.is_hot() && self.is_racing(now);
        let is_moving = |lane: &Lane| now - lane.last_served < tuning.ping_delay;
        let is_refused = self.shedding_from(id).is_some()
            && !self.is_backlog(id, now)
            && (self.lane(id).is_some_and(is_moving) || self.is_paced(id))
            && self.is_long(id)
            && !may_fail_guard;
        if is_refused {
            self.draw_again();
            self.note_refused(id);
        }
        is_refused
    }

    /// Whether this gate is needed for requests that come for the first time.
    pub fn has_none_to_spare(&self, id: GateId) -> bool {
        let is_pressed = !self.is_growing(id) && !id.is_written_key();
        self.waiting_at(id) > 0 && !self.is_growing(id)
            || is_pressed && self.gates[id].window.load() >= 0.5
    }

    /// A request that was refused before has come back.
    pub fn note_resend(&mut self) {
        self.demand.note_resend();
    }

    /// Whether a request that was refused before may go ahead of those. So many may that none starves.
    pub fn take_turn_for_resend(&mut self) -> bool {
        self.demand.take_turn_for_resend()
    }

    fn note_refused(&mut self, id: GateId) {
        if !id.is_low() && !id.is_written_key() {
            self.queue.detector.note_refused();
        }
    }

    /// A silent or slow leader has been replaced. That is taken for the cause of any overload that began
    /// no longer before than a fault takes to be found.
    pub fn note_fault(&mut self, tuning: &Tuning, now: Instant) {
        let longest = tuning.deadline + tuning.reply_timeout;
        let since = self.queue.detector.overloaded_since();
        if since.is_none_or(|since| now - since < longest) && self.demand.note_fault(now) {
            self.queue.detector = OverloadDetector::default();
        }
    }

    /// Whether this gate's requests are a backlog that will clear by itself.
    pub fn is_backlog(&self, id: GateId, now: Instant) -> bool {
        !id.is_written_key()
            && !id.is_low()
            && self.demand.is_backlog(self.queue.detector.overloaded_since().is_some(), now)
    }

    /// Readers of this key are waiting for a transaction that has stalled, which is no overload.
    pub fn note_stalled_writer(&mut self, key: GateId, now: Instant) {
        self.make_lane(key).moving_since = now;
    }

    /// Returns the requests that have waited too long, which the caller must withdraw. `outage` says for
    /// how long a shard has had no leader, if it has none.
    pub fn sweep(
        &mut self,
        tuning: &Tuning,
        now: Instant,
        outage: impl Fn(GroupId) -> Option<Duration>,
    ) -> Vec<(GateId, Who)> {
        CpuCost::EntryVisited.count_many(self.queue.lanes.len());
        self.close_empty_lanes(tuning, now);
        self.forget_cold_keys(tuning, now);
        self.queue.detector.advance(self.queue.counted, self.connections, now);
        self.queue.has_overloaded_line = false;
        let lanes = self.queue.lanes.iter().filter(|(_, lane)| !lane.waiters.is_empty());
        let (mut expired, mut cold) = (Vec::new(), 0);
        for id in Vec::from_iter(lanes.map(|(_, lane)| lane.gate)) {
            self.sweep_line(id, now);
            self.sweep_lane(id, id.shard().and_then(&outage), &mut expired, tuning, now);
            self.queue.freed.push(id);
            cold += if id.is_hot() { 0 } else { self.waiting_at(id) };
        }
        if self.queue.len > 0 {
            self.queue.is_mostly_cold = 2 * cold > self.queue.len;
        }
        expired
    }

    /// A late arrival whose deadline has come. The caller must withdraw it at once.
    pub fn next_out_of_time(&self, tuning: &Tuning, now: Instant) -> Option<(GateId, Who)> {
        let (&(submitted, _), &waiter) = self.queue.late.first_key_value()?;
        (now - submitted >= tuning.deadline).then_some(waiter)
    }

    fn sweep_lane(
        &mut self,
        id: GateId,
        outage: Option<Duration>,
        expired: &mut Vec<(GateId, Who)>,
        tuning: &Tuning,
        now: Instant,
    ) {
        let is_stale = outage.is_none()
            && !id.is_written_key()
            && self.lane(id).is_some_and(|lane| lane.is_stale(tuning, now));
        if is_stale && !id.is_low() {
            self.queue.detector.note_overload(now);
        }
        let timeout = if outage.is_some_and(|outage| outage >= tuning.outage_timeout()) {
            tuning.ping_timeout()
        } else if is_stale || id == GateId::Room(Resource::BackupPages) {
            // Otherwise, with enough jobs, every page would start too near its deadline to arrive.
            tuning.queue_timeout
        } else {
            tuning.deadline
        };
        let Some(lane) = self.lane(id) else { return };
        let is_overdue = |it: &&Waiter| now - it.arrived >= timeout;
        expired.extend(lane.waiters.iter().take_while(is_overdue).map(|it| (id, it.who)));

        let Some(from) = self.shedding_from(id).filter(|_| outage.is_none()) else { return };
        let limit = self.short_wait(id, tuning, now);
        // Only a request that has been passed over is refused, so a stall refuses nobody.
        let passed_at = if self.is_paced(id) || id.is_low() { now } else { lane.last_served };
        let is_excess = |it: &&Waiter| now - it.arrived >= limit && it.arrived <= passed_at;
        let recent = lane.waiters.range(lane.waiters.partition_point(|it| it.arrived < from)..);
        let mut independent = 0;
        for waiter in recent.skip_while(is_overdue).take_while(is_excess) {
            expired.push((id, waiter.who));
            independent += usize::from(!waiter.is_pipelined);
        }
        (0..independent).for_each(|_| self.note_refused(id));
    }

    /// How long a request may wait in a lane that sheds.
    fn short_wait(&self, id: GateId, tuning: &Tuning, now: Instant) -> Duration {
        // The losers of a race are answered as soon as its winner commits, if they are still here.
        let is_race = self.is_racing(now) && id.is_hot();
        match id {
            // In a full network, refusals need packets too.
            _ if id == GateId::Worker || self.is_backlog(id, now) => tuning.queue_timeout,
            _ if is_race && id.is_written_key() => TOLERABLE_WAIT,
            _ if id.is_hot() => tuning.overload_timeout * if is_race { 2 } else { 1 },
            // A full window has room again only after a round trip.
            _ => tuning.overload_timeout.max(self.usual_latency(id)).min(tuning.queue_timeout),
        }
    }
}

impl Lane {
    /// Whether its clients are about to resend, as they do after a second, which would double the work.
    ///
    /// A lane that has only just begun to move gets its chance to drain, and so does one that nobody
    /// is joining: no copies are coming, and its refusals would make room for no one.
    fn is_stale(&self, tuning: &Tuning, now: Instant) -> bool {
        self.independent > SHORT_LANE
            && self.waiters.front().is_some_and(|it| now - it.arrived >= tuning.queue_timeout)
            // mutant: burst_is_waited_out
            && self.waiters.back().is_some_and(|it| now - it.arrived < tuning.ping_delay)
            && now - self.last_served < tuning.resend_timeout
            && now - self.moving_since >= tuning.queue_timeout
    }
}
