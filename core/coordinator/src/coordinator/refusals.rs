//! Answering `OVERLOADED`: before a request is made, after it has waited, and in the log.

use std::time::Duration;

use tallyport_model::{
    Clock, GroupId, Instant, NodeId, Pressure, Slot, TOLERABLE_WAIT, coverage, event::Event,
    request::Answer,
};

use super::Coordinator;
use crate::{
    Counters, Effect, LinkWait,
    admission::{Class, GateId, GateList, Totals, Who},
    limits::{BACKLOG_DIVISOR, FLOOD_DIVISOR, FULL_PRESSURE},
    progress::Progress,
    routes::Routes,
};

/// What the log has been told of the requests that were answered `OVERLOADED`.
#[derive(Default)]
pub(super) struct SheddingLog {
    /// The count of those answers at the last sweep.
    counted: u64,
    /// When the current episode began, when it last grew, and the count before it.
    episode: Option<(Instant, Instant, u64)>,
}

impl Coordinator {
    /// Whether the queue is overloaded.
    #[inline]
    pub fn is_shedding(&self) -> bool {
        self.admission.is_overloaded()
    }

    /// Whether [`Coordinator::refuses`] is worth asking. Asking makes every request dearer, which only
    /// pays if many are then refused unheard.
    #[inline]
    pub fn is_refusing_many(&self, now: Instant) -> bool {
        self.admission.is_refusing_many(now)
    }

    /// The part of its own worker's pressure that smaller windows could relieve.
    ///
    /// In a flood, a third of each turn goes on reading and refusing requests, however few are admitted.
    /// If that counted, the turns would hold less work for the same fixed cost. A backlog is cleared
    /// soonest in turns that are longer still.
    #[inline]
    pub fn relievable(&self, pressure: Pressure, now: Instant) -> Pressure {
        match self.admission.is_flooded() {
            true if self.admission.is_backlog(GateId::Worker, now) => {
                Pressure(pressure.0 / BACKLOG_DIVISOR)
            }
            true => Pressure(pressure.0 / FLOOD_DIVISOR),
            false => pressure,
        }
    }

    /// Whether the queue is overloaded, and this pressure of its own worker is enough to be the cause,
    /// or requests wait because the worker has fallen behind.
    #[inline]
    pub fn is_full(&self, pressure: Pressure) -> bool {
        self.admission.is_flooded() && pressure >= FULL_PRESSURE || self.admission.is_behind()
    }

    /// How much longer than usual replies are awaited, because many have lately been late.
    #[inline]
    pub fn extra_time(&self, now: Instant) -> Duration {
        self.admission.extra_time(&self.context.tuning, now)
    }

    /// Whether requests wait for the worker's permit, and the links are to blame.
    pub fn is_congested(&self) -> bool {
        self.admission.is_limited_by_links() && self.admission.is_congested()
    }

    /// Whether the requests in flight are limited because the worker's messages meet queues.
    pub fn is_limited_by_links(&self) -> bool {
        self.admission.is_limited_by_links()
    }

    /// Tells how long the worker's messages wait on their way. The next tick goes by it.
    pub fn set_link_wait(&mut self, links: LinkWait) {
        self.links = links;
    }

    /// Whether a request for these keys is to be answered `OVERLOADED` by the caller, without being
    /// submitted. It is judged and counted as if it had been. This is for callers that do not wait
    /// for one reply before they send the next request. Making the others wait is what slows them down.
    ///
    /// If the worker `has_time` to read them all, the likely losers of a race are heard out.
    pub fn refuses(&mut self, keys: &[&[u8]], is_read: bool, has_time: bool, now: Instant) -> bool {
        let gates = self.gates_for(keys, keys.len(), is_read);
        // Its fields are not known yet.
        let is_in_line =
            |gate: &_| self.admission.rationed_lock(*gate).is_some_and(|it| it.field.is_none());
        let line = gates.iter().copied().find(is_in_line);
        let is_refused =
            line.or_else(|| self.admission.bottleneck(&gates, 1, 0)).is_some_and(|gate| {
                self.admission.refuses_unheard(gate, has_time, &self.context.tuning, now)
                    && self.refusal(gate, now) == Answer::Overloaded
            });
        self.context.counters.overloaded += u64::from(is_refused);
        is_refused
    }

    /// As [`Coordinator::refuses`], for a request that was refused before. Such requests get the room
    /// that others leave, and at least a fixed share of the rest.
    pub fn refuses_resent(&mut self, keys: &[&[u8]], is_read: bool, now: Instant) -> bool {
        self.admission.note_resend();
        // If all of its shards had to have some, reads of one key would take it all from the trades.
        let gates = self.gates_for(keys, 1, is_read);
        let busy = gates.iter().find(|&&gate| self.admission.has_none_to_spare(gate));
        let is_busy = busy.is_some_and(|&gate| self.refusal(gate, now) == Answer::Overloaded);
        if !is_busy && !self.is_shedding() || self.admission.take_turn_for_resend() {
            return false;
        }
        self.context.counters.overloaded += u64::from(is_busy);
        is_busy || self.refuses(keys, is_read, false, now)
    }

    /// The gates of these keys, and those of the shards of the first so many.
    fn gates_for(&self, keys: &[&[u8]], with_shards: usize, is_read: bool) -> GateList {
        let (mut gates, mut shards) = (GateList::new(), smallvec::SmallVec::<[_; 8]>::new());
        for key in keys {
            let slot = Slot::of(key);
            if self.admission.may_be_hot(slot, is_read) {
                self.admission.add_if_hot(key, is_read, &mut gates);
            }
            shards.push(self.context.routes.slots.owner(slot));
        }
        let class = if gates.is_empty() { Class::Cold } else { Class::Hot };
        let shards =
            shards.into_iter().take(with_shards).filter(|it| it.0 < self.context.routes.shards());
        gates.extend(shards.map(|shard| GateId::Shard(class, shard)));
        gates.extend(self.admission.needs_worker_permit(class).then_some(GateId::Worker));
        gates
    }

    /// Refuses a call for which this gate has no room.
    #[cold]
    pub(super) fn shed(&mut self, index: usize, gate: GateId, now: Instant) -> Progress {
        coverage::reached("a request is shed");
        let error = self.refusal(gate, now);
        self.calls[index].task.shed(error, &self.context)
    }

    /// The answer to a request for which this gate has no room.
    pub(super) fn refusal(&self, gate: GateId, now: Instant) -> Answer {
        let (routes, Some(shard)) = (&self.context.routes, gate.shard()) else {
            return Answer::Overloaded;
        };
        // A silent shard whose lane is full is taken to be lost, unless its leader is known to be busy.
        let is_down = outage(routes, shard, self.context.tuning.leader_timeout, now).is_some()
            && !routes.has_long_turns(shard, now);
        if is_down { Answer::Unavailable } else { self.error_for_giving_up_on(shard, now) }
    }

    /// A shard has a new leader. That is the end of a fault if the shard had been silent or slow.
    /// Neither is enough alone, since a surge makes replies slow, and leaders also move for balance.
    pub(super) fn note_new_leader(&mut self, shard: GroupId, node: NodeId, now: Instant) {
        let latency = |class| self.admission.usual_latency(GateId::Shard(class, shard));
        let delay = self
            .context
            .routes
            .silence(shard, now)
            .max(latency(Class::Cold))
            .max(latency(Class::Hot));
        if delay >= TOLERABLE_WAIT && self.context.routes.is_replacement(shard, node) {
            self.admission.note_fault(&self.context.tuning, now);
        }
    }

    /// Refuses the requests that have waited too long, and tells the log of all refusals.
    pub(super) fn sweep_queue(&mut self, clock: &mut Clock) {
        let (now, context) = (clock.now(), &mut self.context);
        context.routes.extra_time = self.admission.extra_time(&context.tuning, now);
        let context = &self.context;
        let Counters { committed, aborted, snapshots, overloaded, .. } = context.counters;
        let served = committed + aborted + snapshots;
        let totals = Totals { served, refused: overloaded, in_flight: self.in_flight() };
        self.admission.advance(totals, self.running(), self.links, now);
        let outage = |shard| outage(&context.routes, shard, context.tuning.ping_delay, now);
        for (gate, who) in self.admission.sweep(&context.tuning, now, outage) {
            self.refuse(gate, who, clock);
        }
        while let Some((gate, who)) = self.admission.next_out_of_time(&self.context.tuning, now) {
            self.refuse(gate, who, clock);
        }
        self.log_shedding(now);
    }

    fn refuse(&mut self, gate: GateId, who: Who, clock: &mut Clock) {
        let now = clock.now();
        match who {
            Who::Unopened(index) => {
                self.refuse_unopened(index as usize, self.refusal(gate, now), now)
            }
            Who::Call(index) => {
                let progress = self.shed(index as usize, gate, now);
                self.proceed(index as usize, Some(progress), clock);
            }
        }
    }

    /// This goes by the count of answers, so the log misses none, whatever their cause was.
    fn log_shedding(&mut self, now: Instant) {
        let (log, count) = (&mut self.shedding, self.context.counters.overloaded);
        let before = std::mem::replace(&mut log.counted, count);
        let event = match &mut log.episode {
            None if count > before => {
                log.episode = Some((now, now, before));
                let delay = self.admission.oldest().map_or(Duration::ZERO, |it| now - it);
                let shard = self.admission.shard_with_longest_lane();
                Event::SheddingBegan { queued: self.admission.queued(), delay, shard }
            }
            Some((_, last, _)) if count > before => return *last = now,
            &mut Some((began, last, first)) if now - last >= self.context.tuning.deadline / 2 => {
                log.episode = None;
                Event::SheddingEnded { refused: count - first, lasted: last - began }
            }
            _ => return,
        };
        self.context.effects.push(Effect::Event(event));
    }

    /// Whether admission control needs no sweep.
    pub(super) fn is_admission_idle(&self) -> bool {
        self.admission.is_idle()
            && self.shedding.episode.is_none()
            && self.shedding.counted == self.context.counters.overloaded
    }
}

/// For how long a shard has been pinged in vain, if it has no leader or one that has gone quiet.
pub(super) fn outage(
    routes: &Routes,
    shard: GroupId,
    quiet: Duration,
    now: Instant,
) -> Option<Duration> {
    let silence = routes.silence(shard, now);
    (routes.leader(shard).is_none() || silence >= quiet).then_some(silence)
}
