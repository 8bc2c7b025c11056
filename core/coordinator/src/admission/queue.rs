//! The requests that wait for one limiter: fair queueing, with load shedding in the manner of CoDel.
//!
//! Requests that name a popular key form one *flow* for each such key, and all others form one more.
//! Every other turn goes to those others, and the popular keys take the remaining turns in rotation.
//! A flood of requests for a few keys therefore cannot delay the rest. Within a flow, the oldest
//! request goes first.
//!
//! A burst is waited out. A queue that hardly shrinks in a `Tuning::burst_interval` is overloaded,
//! and stays so until it has refused nobody for as long. An overloaded queue takes only as many
//! requests as will soon be served, and refuses the others on arrival, when that costs least.
//!
//! A queue whose destination finishes nothing is not overloaded but stalled, usually behind an election on
//! some other shard. A stall is waited out too, for as long as one request may wait.

use std::{collections::VecDeque, time::Duration};

use tallyport_model::{HashMap, Instant, work::Work};

use crate::Tuning;

/// A hash of the most popular key that a request names, or `None` if none of its keys is popular.
pub type Flow = Option<u64>;

/// A request that is waiting.
#[derive(Debug, Clone, Copy)]
pub struct Queued {
    /// Its place among the coordinator's calls.
    pub call: usize,
    pub weight: usize,
    pub submitted: Instant,
}

#[derive(Default)]
pub struct AdmissionQueue {
    ordinary: VecDeque<Queued>,
    /// None of these is empty.
    popular: HashMap<u64, VecDeque<Queued>>,
    /// The keys of `popular`, with the one whose turn is next at the front.
    rotation: VecDeque<u64>,
    is_popular_turn: bool,
    len: usize,
    standing: Option<Standing>,
    overloaded_until: Instant,
}

/// What is known of a queue while no request is admitted without waiting.
struct Standing {
    began: Instant,
    /// Whether any work has ended since the last look, and when that was last so.
    has_progressed: bool,
    progressed_at: Instant,
    /// A recent time, and the queue's length then.
    sample: (Instant, usize),
}

impl Standing {
    /// Whether the queue, which is now of this length, has just spent an interval moving but
    /// hardly shrinking.
    fn fails_to_drain(&mut self, len: usize, tuning: &Tuning, now: Instant) -> bool {
        if std::mem::take(&mut self.has_progressed) {
            self.progressed_at = now;
        }
        let is_stalled = now - self.progressed_at >= tuning.burst_interval / 2;
        if is_stalled && now - self.began < tuning.queue_timeout {
            self.sample = (now, len);
        }
        let (sampled_at, earlier_len) = self.sample;
        // A leader is pinged after `quiet`, and missed after as long again. Until then a standing
        // queue could be an outage.
        if now - sampled_at < tuning.burst_interval.max(2 * (tuning.quiet + tuning.sweep)) {
            return false;
        }
        self.sample = (now, len);
        len >= earlier_len - earlier_len / 8
    }
}

impl AdmissionQueue {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn len_of(&self, flow: Flow) -> usize {
        flow.map_or(Some(&self.ordinary), |key| self.popular.get(&key)).map_or(0, VecDeque::len)
    }

    pub fn push(&mut self, flow: Flow, request: Queued) {
        self.len += 1;
        let requests = match flow {
            None => &mut self.ordinary,
            Some(key) => self.popular.entry(key).or_insert_with(|| {
                self.rotation.push_back(key);
                VecDeque::new()
            }),
        };
        match requests.back() {
            // It has already spent time elsewhere, such as in another queue.
            Some(last) if last.submitted > request.submitted => {
                let place = requests.partition_point(|it| it.submitted <= request.submitted);
                requests.insert(place, request);
            }
            _ => requests.push_back(request),
        }
    }

    /// The request whose turn it is, if it fits.
    pub fn pop_if(&mut self, fits: impl FnOnce(&mut Queued) -> bool) -> Option<Queued> {
        let is_popular_turn = self.is_popular_turn || self.ordinary.is_empty();
        let request = match self.rotation.front().copied().filter(|_| is_popular_turn) {
            None => self.ordinary.pop_front_if(fits)?,
            Some(key) => {
                let requests = self.popular.get_mut(&key).expect("it is in the rotation");
                let request = requests.pop_front_if(fits)?;
                self.rotation.pop_front();
                if requests.is_empty() {
                    self.popular.remove(&key);
                } else {
                    self.rotation.push_back(key);
                }
                request
            }
        };
        self.is_popular_turn = !is_popular_turn;
        self.len -= 1;
        Some(request)
    }

    pub fn remove(&mut self, flow: Flow, call: usize) {
        let requests = flow.map_or(Some(&mut self.ordinary), |key| self.popular.get_mut(&key));
        let requests = requests.expect("a request is in its flow");
        let place =
            requests.iter().inspect(|_| Work::EntryVisited.count()).position(|it| it.call == call);
        requests.remove(place.expect("a request is in its flow"));
        self.len -= 1;
        if requests.is_empty() {
            self.forget_empty_flows();
        }
    }

    /// Some of the work in front of the queue has ended.
    pub fn note_progress(&mut self) {
        if let Some(standing) = &mut self.standing {
            standing.has_progressed = true;
        }
    }

    /// A request has been admitted, and none is left waiting.
    pub fn note_drained(&mut self) {
        self.standing = None;
    }

    pub fn is_overloaded(&self, now: Instant) -> bool {
        now < self.overloaded_until
    }

    /// Whether a request is to be refused on arrival, if the queue should hold about `capacity`.
    /// The popular flows share that many places, and the ordinary flow has as many of its own.
    pub fn is_full_for(&self, flow: Flow, capacity: usize) -> bool {
        let share = if flow.is_some() { capacity / self.popular.len().max(1) } else { capacity };
        self.len_of(flow) > share
    }

    pub fn note_refusal(&mut self, tuning: &Tuning, now: Instant) {
        if self.is_overloaded(now) {
            self.overloaded_until = now + tuning.burst_interval;
        }
    }

    /// How long a request may wait here. `outage` is how long the destination has had no leader, and
    /// `is_crowded` is whether enough requests are waiting to speak of overload at all.
    pub fn timeout(
        &mut self,
        outage: Option<Duration>,
        is_crowded: bool,
        tuning: &Tuning,
        now: Instant,
    ) -> Duration {
        if let Some(outage) = outage {
            // An election is not overload, and its backlog gets the same chance as a burst.
            (self.standing, self.overloaded_until) = (None, now);
            return if outage >= tuning.deadline { 3 * tuning.sweep } else { tuning.queue_timeout };
        }
        let fresh = Standing {
            began: now,
            has_progressed: false,
            progressed_at: now,
            sample: (now, self.len),
        };
        let fails_to_drain =
            self.standing.get_or_insert(fresh).fails_to_drain(self.len, tuning, now);
        if fails_to_drain && is_crowded && !self.is_overloaded(now) {
            self.overloaded_until = now + tuning.burst_interval;
        }
        if self.is_overloaded(now) { tuning.overload_timeout } else { tuning.queue_timeout }
    }

    /// Takes out every request that has waited for `timeout`.
    pub fn expire(&mut self, timeout: Duration, now: Instant, mut expired: impl FnMut(Queued)) {
        for requests in self.popular.values_mut().chain([&mut self.ordinary]) {
            while let Some(request) = requests.pop_front_if(|it| now - it.submitted >= timeout) {
                self.len -= 1;
                expired(request);
            }
        }
        self.forget_empty_flows();
    }

    fn forget_empty_flows(&mut self) {
        self.popular.retain(|_, requests| !requests.is_empty());
        self.rotation.retain(|key| self.popular.contains_key(key));
    }
}
