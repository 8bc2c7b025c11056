//! Load shedding: refusing the requests that have queued for too long, and saying so in the log.

use std::time::Duration;

use smallvec::SmallVec;
use tallyport_model::{
    Clock, GroupId, Instant, Slot,
    event::Event,
    probe,
    request::{Answer, Request},
};

use super::Coordinator;
use crate::{Effect, admission::LimiterId, routes::Routes};

/// An episode ends when nothing has been shed for this long.
const EPISODE_GAP: Duration = Duration::from_secs(1);

/// A stretch of time in which requests were being answered `OVERLOADED`.
pub struct SheddingEpisode {
    began: Instant,
    last_refusal: Instant,
    refused: u64,
}

impl Coordinator {
    /// Whether any requests are being refused on arrival.
    pub fn is_shedding(&self, now: Instant) -> bool {
        self.admission.is_overloaded(now)
    }

    /// Whether a request for these keys is to be answered `OVERLOADED` by the caller, without being
    /// submitted. It is counted as if it had been.
    pub fn refuses(&mut self, keys: &[&[u8]], is_read: bool, now: Instant) -> bool {
        let is_refused = self.has_no_room_for(|| keys.iter().copied(), is_read, now);
        self.world.counters.overloaded += u64::from(is_refused);
        is_refused
    }

    pub(super) fn refuses_on_arrival(
        &mut self,
        request: &Request,
        submitted: Instant,
        now: Instant,
    ) -> bool {
        // A command that has already made one request has been admitted, and should finish.
        if !self.is_shedding(now) || submitted < now {
            return false;
        }
        let (steps, is_read) = match request {
            Request::Read(steps) | Request::MergedRead(steps) => (steps, true),
            Request::Write { steps, .. } => (steps, false),
            _ => return false,
        };
        let keys = || steps.chunk_by(|a, b| a.key == b.key).map(|run| &*run[0].key);
        self.has_no_room_for(keys, is_read, now)
    }

    /// Whether a new request would have to wait in a queue that is overloaded and full. During an
    /// overload most requests end here, so this spends as little on one as it can.
    fn has_no_room_for<'a, Keys: Iterator<Item = &'a [u8]>>(
        &mut self,
        keys: impl Fn() -> Keys,
        is_read: bool,
        now: Instant,
    ) -> bool {
        let count = self.world.routes.shards();
        let mut shards: SmallVec<[GroupId; 8]> =
            keys().map(|key| Slot::of(key).shard(count)).collect();
        shards.dedup();
        let limiters = self.admission.limiters_for(shards.into_iter(), keys(), is_read);
        let fullest = self.admission.fullest(&limiters, 1, now);
        let is_refused =
            fullest.is_some_and(|it| self.admission.refuses(it, keys(), &self.world.tuning, now));
        if is_refused {
            probe::reached("a request is refused on arrival");
            self.note_shed(Duration::ZERO, now);
        }
        is_refused
    }

    pub(super) fn shed_expired(&mut self, clock: &mut Clock) {
        let (now, world) = (clock.now(), &self.world);
        let outage = |shard| outage(&world.routes, shard, world.tuning.quiet, now);
        for (limiter, request) in self.admission.sweep(&world.tuning, now, outage) {
            self.calls[request.call].queued = None;
            self.shed(request.call, limiter, clock);
        }
        if let Some(episode) = self.shedding.take_if(|it| now - it.last_refusal >= EPISODE_GAP) {
            let SheddingEpisode { began, last_refusal, refused } = episode;
            let event = Event::SheddingEnded { refused, lasted: last_refusal - began };
            self.world.effects.push(Effect::Event(event));
        }
    }

    /// Refuses a call for which `limiter` has no room.
    pub(super) fn shed(&mut self, place: usize, limiter: LimiterId, clock: &mut Clock) {
        let (now, world) = (clock.now(), &self.world);
        let is_down = |shard| outage(&world.routes, shard, world.tuning.quiet, now).is_some();
        let error = if self.admission.shard_of(limiter).is_some_and(is_down) {
            Answer::Unavailable
        } else {
            probe::reached("a request is shed");
            self.note_shed(now - self.calls[place].submitted, now);
            Answer::Overloaded
        };
        let progress = self.calls[place].task.shed(error, &self.world);
        self.proceed(place, Some(progress), clock);
    }

    fn note_shed(&mut self, delay: Duration, now: Instant) {
        let episode = self.shedding.get_or_insert_with(|| {
            let event = Event::SheddingBegan { queued: self.admission.queued(), delay };
            self.world.effects.push(Effect::Event(event));
            SheddingEpisode { began: now, last_refusal: now, refused: 0 }
        });
        episode.last_refusal = now;
        episode.refused += 1;
    }
}

/// For how long a shard has been pinged in vain, if it has no leader or one that has gone quiet.
fn outage(routes: &Routes, shard: GroupId, quiet: Duration, now: Instant) -> Option<Duration> {
    let silence = routes.silence(shard, now);
    (routes.leader(shard).is_none() || silence >= quiet).then_some(silence)
}
