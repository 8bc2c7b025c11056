//! The worker's one queue. Each request waits in the *lane* of the gate that has no room for it.
//!
//! The queue has one bound and one judge of overload. Lanes only keep a request from waiting behind
//! those that need something else. A gate has a lane for as long as requests wait for it, and a moment more.

use std::{
    collections::{BTreeMap, VecDeque},
    num::NonZeroU32,
};

use slab::Slab;
use tallyport_model::{
    GroupId, Instant, OverloadDetector, consistency::Consistency, coverage, verify,
};

use super::{Admission, GateId};
use crate::{
    Tuning,
    limits::admission_queue::{LATE_ARRIVAL, MOST_PASSING, MOST_PASSING_WORKER, READS_PER_WRITE},
};

/// Where the coordinator keeps a request that waits.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Who {
    Unopened(u32),
    Call(u32),
}

#[derive(Debug, Clone, Copy)]
pub struct Waiter {
    /// When it first had to wait. With its serial number, that is its place in the order.
    pub arrived: Instant,
    pub serial: u64,
    /// When its deadline began to run.
    pub submitted: Instant,
    pub who: Who,
    pub cost: u32,
    /// An ordered pipeline is slowed down by its waits, so its requests are no sign of overload.
    pub is_pipelined: bool,
}

impl Waiter {
    fn is_late(&self) -> bool {
        self.arrived > self.submitted + LATE_ARRIVAL
    }
}

pub struct Lane {
    pub gate: GateId,
    /// They are in order. Nearly all come at the back, and leave at one end or the other.
    pub waiters: VecDeque<Waiter>,
    /// How many of them are not from ordered pipelines.
    pub independent: usize,
    /// How many of those count towards an overload. This rises only when the lane is served.
    counted: usize,
    /// When its gate last completed a request, and when it last ceased to be empty.
    pub last_served: Instant,
    formed: Instant,
    /// When its last stall ended.
    pub moving_since: Instant,
    /// How many new reads may pass it.
    passes: f32,
}

impl Lane {
    fn place_of(&self, arrived: Instant, serial: u64) -> usize {
        self.waiters.partition_point(|it| (it.arrived, it.serial) < (arrived, serial))
    }
}

#[derive(Default)]
pub struct Queue {
    pub lanes: Slab<Lane>,
    /// How many requests wait, and the sum of the lanes' `counted`.
    pub len: usize,
    pub counted: usize,
    /// It judges all lanes together, since in a large cluster each has too few requests to show a trend,
    /// and since a fixed number of callers can gather in the slowest.
    pub detector: OverloadDetector,
    /// Whether requests were waiting in an overloaded line at the last sweep.
    pub has_overloaded_line: bool,
    /// Whether most of those who last waited named no hot key.
    pub is_mostly_cold: bool,
    /// The gates that have a lane, and may have room for the first in it.
    pub freed: Vec<GateId>,
    /// The late arrivals, by when their time began and their serial numbers.
    pub late: BTreeMap<(Instant, u64), (GateId, Who)>,
}

impl Queue {
    pub fn is_idle(&self) -> bool {
        self.lanes.is_empty() && self.detector.is_idle()
    }

    /// A gate that has no lane has served so many requests that would have had to make one.
    #[inline]
    pub fn note_served_unqueued(&mut self, id: GateId, count: u32) {
        if count > 0 && counts_towards_overload(id) {
            self.detector.note_served(count as usize);
        }
    }
}

/// A job of low priority may wait for as long as it likes, and no other request is refused for that.
fn counts_towards_overload(id: GateId) -> bool {
    // mutant: low_priority_is_no_overload
    !id.is_low() && !id.is_written_key()
}

impl Admission {
    /// How many requests are waiting.
    #[inline]
    pub fn queued(&self) -> usize {
        self.queue.len
    }

    #[inline]
    pub(super) fn lane(&self, id: GateId) -> Option<&Lane> {
        Some(&self.queue.lanes[self.gates[id].lane?.get() as usize - 1])
    }

    pub(super) fn make_lane(&mut self, id: GateId) -> &mut Lane {
        let lanes = &mut self.queue.lanes;
        let place = self.gates[id].lane.get_or_insert_with(|| {
            let (waiters, never) = (VecDeque::new(), Instant(0));
            let place = lanes.insert(Lane {
                gate: id,
                waiters,
                independent: 0,
                counted: 0,
                last_served: never,
                formed: never,
                moving_since: never,
                passes: 0.0,
            });
            NonZeroU32::MIN.saturating_add(place as u32)
        });
        &mut lanes[place.get() as usize - 1]
    }

    #[inline]
    pub fn waiting_at(&self, id: GateId) -> usize {
        self.lane(id).map_or(0, |lane| lane.waiters.len())
    }

    /// When the request that has waited longest arrived.
    pub fn oldest(&self) -> Option<Instant> {
        self.queue.lanes.iter().filter_map(|(_, lane)| Some(lane.waiters.front()?.arrived)).min()
    }

    pub fn shard_with_longest_lane(&self) -> Option<GroupId> {
        let lanes = self.queue.lanes.iter().map(|(_, lane)| lane);
        lanes.max_by_key(|lane| lane.waiters.len())?.gate.shard()
    }

    pub fn enqueue(&mut self, id: GateId, waiter: Waiter, now: Instant) {
        if self.queue.len == 0 {
            coverage::reached("a request queues for admission");
        }
        if id == GateId::Worker {
            coverage::reached("a request waits for the congestion window");
        }
        self.draw_again();
        self.queue.len += 1;
        if waiter.is_late() {
            self.queue.late.insert((waiter.submitted, waiter.serial), (id, waiter.who));
        }
        if self.rationed_lock(id).is_some() {
            self.keys.to_ask.push(id);
        }
        let lane = self.make_lane(id);
        lane.independent += usize::from(!waiter.is_pipelined);
        match lane.waiters.back() {
            None => lane.formed = now,
            Some(last) if (last.arrived, last.serial) < (waiter.arrived, waiter.serial) => {}
            Some(_) => {
                let place = lane.place_of(waiter.arrived, waiter.serial);
                return lane.waiters.insert(place, waiter);
            }
        }
        lane.waiters.push_back(waiter);
    }

    /// Takes the request that arrived then and has this serial number out of its lane.
    pub fn withdraw(&mut self, id: GateId, arrived: Instant, serial: u64) {
        let lane = self.make_lane(id);
        let is_it = |it: &mut Waiter| it.serial == serial;
        let waiter = (lane.waiters.pop_front_if(is_it))
            .or_else(|| lane.waiters.pop_back_if(is_it))
            .or_else(|| lane.waiters.remove(lane.place_of(arrived, serial)))
            .filter(|it| it.serial == serial)
            .expect("a request leaves the lane that it is in");
        lane.independent -= usize::from(!waiter.is_pipelined);
        let was_counted = usize::from(lane.counted > lane.independent);
        lane.counted -= was_counted;
        self.queue.counted -= was_counted;
        self.queue.len -= 1;
        if waiter.is_late() {
            self.queue.late.remove(&(waiter.submitted, serial));
        }
    }

    /// A write has left this gate's lane to start.
    pub fn note_write_started(&mut self, id: GateId) {
        let multiple = if id == GateId::Worker { MOST_PASSING_WORKER } else { MOST_PASSING };
        let most = multiple * self.gates[id].window.limit();
        let lane = self.make_lane(id);
        lane.passes = (lane.passes + READS_PER_WRITE).min(most);
    }

    /// Whether a new read may start although this gate is full. It is then taken to have.
    ///
    /// Refusing a read, and then its resends, costs more than serving it, and one trade costs as much as
    /// a dozen reads. So a shortfall is borne by the writes first. In a surge that would stop them.
    pub fn lets_read_pass(&mut self, id: GateId, now: Instant) -> bool {
        // mutant: reads_pass_a_backlog
        if id.is_low() || self.demand.is_surging(now) {
            return false;
        }
        let Some(place) = self.gates[id].lane else { return false };
        let lane = &mut self.queue.lanes[place.get() as usize - 1];
        let may_pass = lane.passes >= 1.0;
        lane.passes -= f32::from(may_pass);
        may_pass
    }

    /// The next request for which a gate has room. The caller must withdraw it at once.
    pub fn next_admitted(&mut self, tuning: &Tuning, now: Instant) -> Option<Who> {
        while let Some(&id) = self.queue.freed.last() {
            let may_go = |it: &&Waiter| {
                self.gates[id].window.has_room(it.cost)
                    && self.rationed_lock(id).is_none()
                    // However busy the others are, a job of low priority does not stop altogether.
                    && (!self.yields(id) || now - it.arrived >= tuning.queue_timeout / 2)
            };
            if let Some(next) = self.next_in_lane(id).filter(may_go) {
                return Some(next.who);
            }
            self.queue.freed.pop();
        }
        None
    }

    /// When not all can be served in time the newest goes first, since it still can be.
    pub fn next_in_lane(&self, id: GateId) -> Option<&Waiter> {
        let waiters = &self.lane(id)?.waiters;
        let oldest = waiters.front()?;
        let is_newest_first = self.shedding_from(id).is_some_and(|from| oldest.arrived >= from);
        if is_newest_first && !id.is_low() { waiters.back() } else { Some(oldest) }
    }

    /// A lane's growth counts only when it is served, so a stalled one is never taken for an overload.
    /// Nor is one whose window is still growing, as it must when round trips suddenly lengthen.
    pub(super) fn note_served(&mut self, id: GateId, count: u32, tuning: &Tuning, now: Instant) {
        let gate = &self.gates[id];
        let Some(place) = gate.lane else {
            return self.queue.note_served_unqueued(id, gate.window.excess().min(count));
        };
        let is_growing = self.is_growing(id);
        let Queue { lanes, counted, detector, .. } = &mut self.queue;
        let lane = &mut lanes[place.get() as usize - 1];
        let unserved_since = std::mem::replace(&mut lane.last_served, now).max(lane.formed);
        if lane.independent > 0
            && now >= unserved_since + tuning.resend_timeout
            && gate.window.limit() >= 1.0
        {
            lane.moving_since = now;
        }
        if !counts_towards_overload(id) {
            return;
        }
        let waited_for = if lane.waiters.is_empty() { gate.window.excess() } else { count };
        detector.note_served(waited_for.min(count) as usize);
        let was_stalled =
            lane.moving_since > Instant(0) && now < lane.moving_since + tuning.ping_delay;
        if !is_growing && !was_stalled {
            *counted += lane.independent - lane.counted;
            lane.counted = lane.independent;
        }
    }

    /// Whether every recent report has let its window grow, and it can.
    pub(super) fn is_growing(&self, id: GateId) -> bool {
        self.gates[id].window.is_growing(&self.bounds[0])
    }

    /// Takes away the lanes that are empty and have nothing to remember.
    pub(super) fn close_empty_lanes(&mut self, tuning: &Tuning, now: Instant) {
        self.queue.lanes.retain(|_, lane| {
            let is_needed = !lane.waiters.is_empty()
                || lane.moving_since > Instant(0) && now - lane.moving_since < tuning.queue_timeout;
            if !is_needed {
                self.gates[lane.gate].lane = None;
            }
            is_needed
        });
    }

    pub(super) fn verify_queue(
        &self,
        waiting: impl Iterator<Item = (GateId, Instant, u64)>,
    ) -> Consistency {
        let (Queue { lanes, len, counted, freed, late, .. }, mut expected) = (&self.queue, 0);
        for (id, arrived, serial) in waiting {
            let found = self.lane(id).and_then(|it| it.waiters.get(it.place_of(arrived, serial)));
            verify!(found.is_some_and(|it| it.serial == serial), "{serial} is not at {id:?}");
            expected += 1;
        }
        let sum = |count: fn(&Lane) -> usize| lanes.iter().map(|(_, it)| count(it)).sum::<usize>();
        let in_lanes = sum(|lane| lane.waiters.len());
        verify!([in_lanes, *len] == [expected; 2], "{expected} wait, not {in_lanes} or {len}");
        verify!(sum(|lane| lane.counted) == *counted, "{counted} do not count towards overload");
        let late_ones = sum(|lane| lane.waiters.iter().filter(|it| it.is_late()).count());
        verify!(late_ones == late.len(), "the late arrivals are listed wrongly");
        for (_, Lane { gate: id, waiters, .. }) in lanes {
            let will_move = self.gates[*id].window.in_flight() > 0
                || self.rationed_lock(*id).is_some()
                || id.is_low()
                || freed.contains(id);
            verify!(waiters.is_empty() || will_move, "requests wait for {id:?}, which is idle");
        }
        Ok(())
    }
}
