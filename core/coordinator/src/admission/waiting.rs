//! The requests that wait in the limiters' queues: which goes next, and which have waited too long.

use std::time::Duration;

use tallyport_model::{GroupId, Instant, TOLERABLE_WAIT, cpu_cost::CpuCost};

use super::queue::QueuedRequest;
use super::{Admission, Limiter, LimiterId, Resource, TIE_BREAKER_STEP};
use crate::Tuning;

impl Admission {
    /// How many requests are waiting, in all of the queues together.
    #[inline]
    pub fn queued(&self) -> usize {
        self.queued
    }

    /// When the request that has waited longest arrived.
    pub fn oldest(&self) -> Option<Instant> {
        let first = |id: &LimiterId| self.limiters[id.0 as usize].queue.requests.front();
        self.with_queues.iter().filter_map(first).map(|request| request.arrived).min()
    }

    pub fn shard_with_longest_queue(&self) -> Option<GroupId> {
        let limiters = self.with_queues.iter().map(|id| &self.limiters[id.0 as usize]);
        match limiters.max_by_key(|limiter| limiter.queue.requests.len())?.resource {
            Resource::Shard { shard, .. } => Some(shard),
            _ => None,
        }
    }

    pub fn is_idle(&self) -> bool {
        self.with_queues.is_empty()
            && self.pausing.is_empty()
            && self.classes.iter().all(|class| class.detector.is_idle())
    }

    pub fn enqueue(&mut self, id: LimiterId, request: QueuedRequest, now: Instant) {
        let limiter = &mut self.limiters[id.0 as usize];
        self.tie_breaker = self.tie_breaker.wrapping_add(TIE_BREAKER_STEP);
        self.queued += 1;
        limiter.queue.independent += usize::from(!request.is_pipelined);
        if limiter.queue.requests.is_empty() {
            limiter.queue.formed = now;
        }
        limiter.queue.insert(request);
        if limiter.line.is_some() {
            self.to_ask.push(id);
        }
        if !std::mem::replace(&mut limiter.is_listed, true) {
            self.with_queues.push(id);
        }
    }

    /// Takes a request out of its queue.
    pub fn withdraw(&mut self, id: LimiterId, request: QueuedRequest) {
        let Limiter { resource, queue, .. } = &mut self.limiters[id.0 as usize];
        queue.remove(request);
        self.queued -= 1;
        queue.independent -= usize::from(!request.is_pipelined);
        if queue.counted > queue.independent {
            queue.counted -= 1;
            self.classes[resource.class()].waiting -= 1;
        }
    }

    /// The next call for which a limiter has room. The caller must withdraw it at once.
    pub fn next_admitted(&mut self) -> Option<usize> {
        while let Some(&id) = self.freed.last() {
            let Limiter { window, line, .. } = &self.limiters[id.0 as usize];
            let has_room = |it: &&QueuedRequest| line.is_none() && window.has_room(it.cost);
            if let Some(next) = self.next_in_queue(id).filter(has_room) {
                return Some(next.call);
            }
            self.freed.pop();
        }
        None
    }

    /// When not all can be served in time the newest goes first, since it still can be.
    pub fn next_in_queue(&self, id: LimiterId) -> Option<&QueuedRequest> {
        let requests = &self.limiters[id.0 as usize].queue.requests;
        let oldest = requests.front()?;
        let is_newest_first = self.shedding_from(id).is_some_and(|from| oldest.arrived >= from);
        if is_newest_first { requests.back() } else { Some(oldest) }
    }

    /// If a queue is overloaded, the time from which those who arrive get only a short wait. Those
    /// who had waited longer before the overload was found are served, since a refusal should be prompt.
    pub(super) fn shedding_from(&self, id: LimiterId) -> Option<Instant> {
        let Limiter { resource, line, .. } = &self.limiters[id.0 as usize];
        if resource.is_written_key() {
            let is_overloaded = line.as_ref().is_some_and(|line| line.is_overloaded());
            return (is_overloaded || self.is_throttled(id)).then_some(Instant(0));
        }
        let since = self.classes[self.resource(id).class()].detector.overloaded_since()?;
        Some(Instant(since.0.saturating_sub(TOLERABLE_WAIT.as_nanos() as u64)))
    }

    /// Lets time pass, and returns the calls that have waited too long, which the caller must
    /// withdraw. `outage` says for how long a shard has had no leader, if it has none.
    pub fn sweep(
        &mut self,
        tuning: &Tuning,
        now: Instant,
        outage: impl Fn(GroupId) -> Option<Duration>,
    ) -> Vec<(LimiterId, usize)> {
        self.forget_cold_keys(tuning, now);
        CpuCost::EntryVisited.count_many(self.pausing.len() + self.with_queues.len());
        let ended: Vec<_> = self.pausing.extract_if(.., |(until, _)| *until <= now).collect();
        ended.into_iter().for_each(|(_, permit)| self.release(permit));

        self.classes
            .iter_mut()
            .for_each(|class| class.detector.advance(class.waiting, self.connections, now));
        let mut expired = Vec::new();
        self.has_overloaded_line = false;
        for id in std::mem::take(&mut self.with_queues) {
            let Limiter { resource, queue, is_listed, line, .. } =
                &mut self.limiters[id.0 as usize];
            *is_listed = !queue.requests.is_empty();
            if *is_listed {
                if let Some(line) = line {
                    line.expire_verdict(now);
                    self.has_overloaded_line |= line.is_overloaded();
                    self.to_ask.push(id);
                }
                let outage = if let Resource::Shard { shard, .. } = *resource {
                    outage(shard)
                } else {
                    None
                };
                self.sweep_queue(id, outage, &mut expired, tuning, now);
                self.with_queues.push(id);
                self.freed.push(id);
            }
        }
        expired
    }

    fn sweep_queue(
        &mut self,
        id: LimiterId,
        outage: Option<Duration>,
        expired: &mut Vec<(LimiterId, usize)>,
        tuning: &Tuning,
        now: Instant,
    ) {
        let Limiter { resource, queue, .. } = &self.limiters[id.0 as usize];
        let is_lost = outage.is_some_and(|outage| outage >= tuning.outage_timeout());
        let is_stale =
            outage.is_none() && !resource.is_written_key() && queue.is_stale(tuning, now);
        if is_stale {
            self.classes[resource.class()].detector.note_overload(now);
        }
        let timeout = if is_lost {
            tuning.ping_timeout()
        } else if is_stale || *resource == Resource::BackupPages {
            // Otherwise, with enough jobs, every page would start too near its deadline to arrive.
            tuning.queue_timeout
        } else {
            tuning.deadline
        };
        let is_overdue = |request: &&QueuedRequest| now - request.arrived >= timeout;
        expired.extend(queue.requests.iter().take_while(is_overdue).map(|it| (id, it.call)));

        let Some(from) = self.shedding_from(id).filter(|_| outage.is_none()) else { return };
        // The losers of a race are answered as soon as its winner commits, if they are still here.
        let is_race = self.is_racing(now) && resource.is_hot();
        let limit = match self.is_recovering(id, now) {
            true => tuning.queue_timeout,
            false if is_race && resource.is_written_key() => TOLERABLE_WAIT,
            false => tuning.overload_timeout * if is_race { 2 } else { 1 },
        };
        // Only a request that has been passed over is refused, so a stall refuses nobody.
        let passed_at = if self.is_paced(id) { now } else { queue.last_served };
        let is_excess = |it: &&QueuedRequest| now - it.arrived >= limit && it.arrived <= passed_at;
        for request in queue.waiting_since(from).skip_while(is_overdue).take_while(is_excess) {
            expired.push((id, request.call));
            if !request.is_pipelined {
                self.classes[resource.class()].detector.note_refused();
            }
        }
    }

    fn forget_cold_keys(&mut self, tuning: &Tuning, now: Instant) {
        if now - self.keys_pruned < tuning.hot_key_ttl
            || !self.freed.is_empty()
            || !self.to_ask.is_empty()
        {
            return;
        }
        self.keys_pruned = now;
        for (table, slots) in self.keys.iter_mut().zip(&mut self.key_slots) {
            table.retain(|_, id| {
                let Limiter { window, reported, is_listed, .. } = &self.limiters[id.0 as usize];
                let is_needed =
                    now - *reported < tuning.hot_key_ttl || window.in_flight() > 0 || *is_listed;
                if !is_needed {
                    self.limiters.remove(id.0 as usize);
                }
                is_needed
            });
            slots.refill(table.values().map(|id| self.limiters[id.0 as usize].slot));
        }
    }
}
