//! The limit on how fast a coordinator starts requests while the whole cluster is late.
//!
//! In a large cluster a coordinator has less than one request in flight to each shard, so no window
//! is ever full, and a full network leaves the workers idle, so none reports pressure. The pacer
//! goes by the node's measure of lateness instead, and does nothing while that is under its target.
//!
//! It limits a rate, and not the work in flight. So a request that waits for a lost shard or a hot key
//! holds nothing that others need, and the limit may be far below one request in a round trip.
//! Only a request's start is paced. Whatever it sends after that is never held back.

use std::{collections::BTreeSet, time::Duration};

use tallyport_model::{Instant, coverage};

/// The lateness at which pacing begins, and which it then keeps to.
const TARGET: Duration = Duration::from_millis(30);
/// It must have been exceeded for this long, since a few samples may be late by chance.
const ONSET: Duration = Duration::from_millis(50);
/// The pace is inversely proportional to the lateness plus this, which is about how long a change of
/// pace takes to show. A steeper response would oscillate.
const DAMPING: Duration = Duration::from_millis(100);
/// The pace for the target changes by at most this share of itself in a second.
const GAIN: f32 = 1.5;
/// It falls by only this share of that, since the lateness itself has already slowed the pace.
const CUT_BACK: f32 = 0.5;
/// It grows as if it were so many requests a second higher, which draws all nodes' paces together.
const FAIRNESS: f32 = 20.0;
/// It grows this many times as fast once the cluster has been prompt for this long.
const CATCH_UP: (f32, Duration) = (4.0, Duration::from_secs(1));
/// Lateness is falling if it is below this share of its average over this time.
const FALLING: f32 = 0.95;
const TREND: Duration = Duration::from_millis(200);
/// Pacing ends when no request has had to wait for this long, and the cluster is prompt.
const LINGER: Duration = Duration::from_secs(2);
/// In requests a second: the least pace, and the least with which pacing begins.
const MIN_RATE: f32 = 2.0;
const MIN_FIRST_RATE: f32 = 20.0;
/// Nor is the pace for the target ever less than this share of what was served promptly before, in case the
/// lateness does not come from load.
const CALM_SHARE: f32 = 0.75;
/// The rate of starts is averaged over about these times, for the first pace and for that floor.
const RECENT: Duration = Duration::from_millis(500);
const CALM: Duration = Duration::from_secs(5);
/// So many requests may start at once, or those of so long a time.
const BURST: (f32, Duration) = (4.0, Duration::from_millis(50));
/// Requests start in order until one has waited this long, and then the newest goes first.
const ORDERLY_WAIT: Duration = Duration::from_millis(250);
/// A refused request comes straight back, and its refusal crosses the same full network. So it waits
/// for as long as leaves it time to run, and refusals leave together, at multiples of the interval.
const LONGEST_WAIT: Duration = Duration::from_millis(1500);
const REFUSAL_INTERVAL: Duration = Duration::from_millis(100);

/// A call that waits for the pacer. They sort by arrival.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct PacedRequest {
    pub arrived: Instant,
    pub serial: u64,
    /// Its place among the coordinator's calls.
    pub call: usize,
    /// Whether it names a hot key.
    pub is_hot: bool,
}

#[derive(Default)]
pub struct Pacer {
    pace: Option<Pace>,
    /// The requests that name no hot key, and those that do. They take turns, so that a flood for a
    /// few keys cannot crowd out the rest.
    queues: [BTreeSet<PacedRequest>; 2],
    was_last_hot: bool,
    /// How many requests have started since the last update, and when that was.
    started: u32,
    updated: Instant,
    /// The starts a second of late, and over a longer time in which nothing was paced.
    recent_rate: f32,
    calm_rate: f32,
    /// When the cluster was last seen to be prompt.
    prompt_at: Instant,
}

struct Pace {
    /// The starts a second that are allowed when the lateness is at its target.
    rate: f32,
    tokens: f32,
    is_at_floor: bool,
    /// The average lateness of about the last `TREND`, in seconds.
    usual_lateness: f32,
    late_at: Instant,
    waited_at: Instant,
}

impl Pacer {
    /// Lets time pass, in which the cluster was this late.
    pub fn update(&mut self, lateness: Duration, now: Instant) {
        static T: std::sync::LazyLock<f32> = std::sync::LazyLock::new(|| std::env::var("X_T").map_or(30.0, |it| it.parse().unwrap())); // TEMP
        let lateness = lateness.mul_f32(30.0 / *T); // TEMP
        let elapsed = now - std::mem::replace(&mut self.updated, now);
        let started = std::mem::take(&mut self.started) as f32;
        let average = |rate: f32, over: Duration| {
            // The floor keeps it clear of subnormal numbers, which are slow.
            ((rate * over.as_secs_f32() + started) / (over + elapsed).as_secs_f32()).max(f32::EPSILON)
        };
        self.recent_rate = average(self.recent_rate, RECENT);
        let (is_late, has_queue) = (lateness > TARGET, self.waiting() > 0);
        if !is_late {
            self.prompt_at = now;
        }
        let Some(pace) = &mut self.pace else {
            self.calm_rate = average(self.calm_rate, CALM);
            if is_late && now - self.prompt_at >= ONSET.mul_f32(std::env::var("X_O").map_or(1.0, |it| it.parse().unwrap())) {
                coverage::reached("a late cluster begins to pace its requests");
                let (rate, tokens) = ((self.recent_rate * K[2]).max(MIN_FIRST_RATE), BURST.0);
                self.pace = Some(Pace { rate, tokens, is_at_floor: false, usual_lateness: 0.0, late_at: now, waited_at: now });
            }
            return;
        };
        if is_late {
            pace.late_at = now;
        }
        if has_queue {
            pace.waited_at = now;
        } else if !is_late && now - pace.waited_at >= LINGER {
            self.pace = None;
            return;
        }

        let error = (TARGET.as_secs_f32() - lateness.as_secs_f32()) / (TARGET + lateness).as_secs_f32();
        let gain = if now - pace.late_at >= CATCH_UP.1 { GAIN * CATCH_UP.0 } else { GAIN };
        // No one step is large, since the thread may have stalled.
        let step = elapsed.min(DAMPING);
        let is_falling = lateness.as_secs_f32() < FALLING * pace.usual_lateness;
        pace.usual_lateness += (lateness.as_secs_f32() - pace.usual_lateness) * step.div_duration_f32(TREND);
        let change = match is_late {
            // The queues are draining already, and a lower pace would leave them empty afterwards.
            true if is_falling => 0.0,
            true => pace.rate * CUT_BACK * K[1],
            false if has_queue => pace.rate + FAIRNESS,
            false => 0.0,
        };
        let floor = MIN_RATE.max(CALM_SHARE * self.calm_rate);
        pace.rate = floor.max(pace.rate + change * gain * error * step.as_secs_f32());
        static K: std::sync::LazyLock<[f32; 3]> = std::sync::LazyLock::new(|| ["X_P", "X_C", "X_R"].map(|k| std::env::var(k).map_or(1.0, |it| it.parse().unwrap()))); // TEMP
        let rate = MIN_RATE.max(pace.rate * (TARGET + DAMPING).div_duration_f32(lateness + DAMPING).powf(K[0]));
        pace.is_at_floor = pace.rate <= floor;
        if now.0 / 250_000_000 != (now.0 - elapsed.as_nanos() as u64) / 250_000_000 && std::env::var("X_LOG").is_ok() { eprintln!("PACE {} late {} base {:.0} rate {:.0} q {}", now.0 / 250_000_000, lateness.as_millis(), pace.rate, rate, self.queues[0].len()); } // TEMP
        let burst = BURST.0.max(rate * BURST.1.as_secs_f32());
        pace.tokens = burst.min(pace.tokens + rate * elapsed.as_secs_f32());
    }

    /// Whether it is holding requests back, and could hold back more.
    pub fn is_regulating(&self) -> bool {
        self.waiting() > 0 && self.pace.as_ref().is_some_and(|pace| !pace.is_at_floor)
    }

    pub fn waiting(&self) -> usize {
        self.queues[0].len() + self.queues[1].len()
    }

    /// Whether a new request may start at once. If so, it is taken to have.
    pub fn try_start(&mut self) -> bool {
        self.waiting() == 0 && self.take_token()
    }

    pub fn enqueue(&mut self, request: PacedRequest) {
        self.queues[usize::from(request.is_hot)].insert(request);
    }

    pub fn withdraw(&mut self, request: PacedRequest) {
        let was_there = self.queues[usize::from(request.is_hot)].remove(&request);
        assert!(was_there, "{request:?} left a queue that it was not in");
    }

    /// Whether a new request of this kind may wait, if no more than `most` may in all.
    pub fn has_room(&self, is_hot: bool, most: usize) -> bool {
        self.queues[usize::from(is_hot)].len() < most / 2
    }

    /// The next call that may start. The caller must withdraw it at once.
    pub fn next_started(&mut self, now: Instant) -> Option<usize> {
        let turns = [!self.was_last_hot, self.was_last_hot];
        let queue = turns.map(|it| &self.queues[usize::from(it)]).into_iter().find(|it| !it.is_empty())?;
        let oldest = queue.first().filter(|it| now - it.arrived < ORDERLY_WAIT);
        let next = *oldest.or(queue.last())?;
        self.take_token().then(|| {
            self.was_last_hot = next.is_hot;
            next.call
        })
    }

    /// A call that has waited too long. The caller must withdraw it at once.
    pub fn next_expired(&self, now: Instant) -> Option<usize> {
        let interval_began = Instant(now.0 - now.0 % REFUSAL_INTERVAL.as_nanos() as u64);
        let mut oldest = self.queues.iter().filter_map(BTreeSet::first);
        oldest.find(|it| interval_began - it.arrived >= LONGEST_WAIT).map(|it| it.call)
    }

    fn take_token(&mut self) -> bool {
        if let Some(pace) = &mut self.pace {
            if pace.tokens < 1.0 {
                return false;
            }
            pace.tokens -= 1.0;
        }
        self.started += 1;
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Duration = Duration::from_millis(10);

    #[derive(Default)]
    struct Rig {
        pacer: Pacer,
        now: Instant,
        requests: Vec<PacedRequest>,
        /// How many have started that name no hot key, and how many that do.
        started: [usize; 2],
        longest_wait: Duration,
    }

    impl Rig {
        /// Offers so many cold and hot requests in each tick of a second, and returns how many started.
        fn second(&mut self, lateness_ms: u64, offered: [usize; 2]) -> [usize; 2] {
            for _ in 0..100 {
                self.now = self.now + TICK;
                self.pacer.update(Duration::from_millis(lateness_ms), self.now);
                (0..offered[0] + offered[1]).for_each(|it| self.offer(it >= offered[0]));
                while let Some(call) = self.pacer.next_expired(self.now) {
                    self.pacer.withdraw(self.requests[call]);
                    self.longest_wait = self.longest_wait.max(self.now - self.requests[call].arrived);
                }
                while let Some(call) = self.pacer.next_started(self.now) {
                    self.pacer.withdraw(self.requests[call]);
                    self.started[usize::from(self.requests[call].is_hot)] += 1;
                }
            }
            std::mem::take(&mut self.started)
        }

        fn offer(&mut self, is_hot: bool) {
            if self.pacer.try_start() {
                return self.started[usize::from(is_hot)] += 1;
            }
            let call = self.requests.len();
            self.requests.push(PacedRequest { arrived: self.now, serial: call as u64, call, is_hot });
            self.pacer.enqueue(self.requests[call]);
        }
    }

    #[test]
    fn nothing_waits_in_a_prompt_cluster() {
        let mut rig = Rig::default();
        assert_eq!(rig.second(29, [1, 0]), [100, 0]);
        assert_eq!(rig.second(29, [1000, 0]), [100_000, 0]);
    }

    #[test]
    fn the_pace_falls_to_a_few_a_second_and_pacing_soon_ends_with_the_lateness() {
        let mut rig = Rig::default();
        let started = [(); 6].map(|()| rig.second(300, [10, 0])[0]);
        assert!((1..=3).contains(&started[5]), "{started:?}");
        assert!((LONGEST_WAIT..=LONGEST_WAIT + REFUSAL_INTERVAL).contains(&rig.longest_wait));
        let started = [(); 6].map(|()| rig.second(0, [10, 0])[0]);
        assert!(started[2] >= 1000 && rig.pacer.pace.is_none(), "{started:?}");
    }

    #[test]
    fn half_of_the_calm_rate_is_kept_and_a_flood_for_hot_keys_leaves_others_their_share() {
        let mut rig = Rig::default();
        (0..20).for_each(|_| _ = rig.second(0, [10, 0]));
        let [.., [cold, hot]] = [(); 5].map(|()| rig.second(300, [2, 100]));
        assert!(cold >= 200 && (450..=550).contains(&(cold + hot)), "{cold} and {hot}");
    }
}
