//! Pacing: how a worker waits between turns. This is interrupt coalescing, done in user space.
//!
//! A turn has a fixed cost in system calls, and waking a thread costs more than serving a read. So
//! when inputs are frequent a worker pauses between turns, ignores them all, and then takes them
//! together. When they are sparse a pause would gather nothing, and it makes none.
//!
//! The more peers a node has, the fewer of its messages share a packet, so the longer it pauses. While
//! it does, it also [spaces its log's syncs](Pacer::sync_interval). A pause that finds little is not tried
//! again for a while, and there is none while it would slow the node's [callers](super::callers) down.
//!
//! A worker that is [pinned](crate::resources::scheduling) to a core of its own waits by
//! polling. Nobody then pays to wake it, and it starts at once. Any other worker sleeps.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use tallyport_model::Instant;

use crate::{resources::activity::WorkerActivity, system};

/// The least time from the start of one turn to the start of the next, while busy.
const SHORT_INTERVAL: Duration = Duration::from_micros(100);
/// A worker is busy while one such interval brings it at least this many sockets and pieces of mail.
const BUSY_INPUTS: u32 = 4;
/// Beyond so many peers, the long interval is this much for each, up to a limit. A message waits half of
/// it at each node that it reaches, and a trade reaches about twelve. The limit is what leaves the slowest 1%
/// of trades within 25 ms on one machine, and within 50 ms across a grid of machines 2 ms apart. The slowest 1% of
/// reads take about four intervals, which is within 5 ms for up to twelve nodes.
pub const FEW_PEERS: usize = 2;
const INTERVAL_PER_PEER: Duration = Duration::from_micros(105);
pub const LONGEST_INTERVAL: Duration = Duration::from_micros(1400);
/// It is taken up once it would gather this many messages, and kept while it gathers the second number.
const GATHERED: (u32, u32) = (3, 2);
/// After it has gathered too little, it is left alone for this many samples, which double with each failure in a row.
const RESTS: (u32, u32) = (2, 64);
/// Syncs are at least this many half long intervals apart, on one thread and on several. On one, each begins
/// just as the fourth round ends and is answered in the next, which adds no more to a trade than three otherwise do.
const HALF_ROUNDS_PER_SYNC: (u32, u32) = (7, 6);
/// How often the pacer decides how long to pause.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);
/// A shorter sleep would cost more than the wake-up that it might save.
const MIN_PAUSE: Duration = Duration::from_micros(30);
/// A worker that has polled for this long in vain goes to sleep.
const POLL_TIMEOUT: Duration = Duration::from_millis(1);
/// Between two polls the core is left to its other hardware thread, for a microsecond or two.
const SPINS_PER_POLL: u32 = 64;

/// What a turn has taken in.
#[derive(Default)]
pub struct Tally {
    /// The sockets that were ready, and the pieces of mail. The disk's are left out, since a sync's answers
    /// come all at once, and a pause would not gather them any better.
    pub inputs: usize,
    /// The messages that those have brought. Their number does not depend on the pauses.
    pub messages: usize,
}

/// Decides whether one worker pauses after a turn, and whether it waits by polling.
pub struct Pacer {
    activity: Arc<WorkerActivity>,
    window_began: Instant,
    /// The inputs of this window, and the time that its turns took.
    inputs: u32,
    messages: u32,
    worked: Duration,
    /// The thread's processor time when the window began, less its polling.
    used: Duration,
    is_busy: bool,
    /// Zero unless it is in use.
    long_interval: Duration,
    /// Whether it is left out for the callers' sake.
    is_held_off: bool,
    /// How many samples must pass before it is used again, and how many the next failure will cost.
    rest: u32,
    next_rest: u32,
    may_poll: bool,
    last_worked: Instant,
    polling_time: Duration,
}

impl Pacer {
    pub fn new(activity: Arc<WorkerActivity>) -> Pacer {
        Pacer {
            activity,
            window_began: Instant(0),
            inputs: 0,
            messages: 0,
            long_interval: Duration::ZERO,
            is_held_off: false,
            rest: 0,
            next_rest: RESTS.0,
            worked: Duration::ZERO,
            used: Duration::ZERO,
            is_busy: false,
            may_poll: false,
            last_worked: Instant(0),
            polling_time: Duration::ZERO,
        }
    }

    pub fn count(&mut self, Tally { inputs, messages }: Tally) {
        self.inputs = self.inputs.saturating_add(inputs as u32);
        self.messages = self.messages.saturating_add(messages as u32);
    }

    /// The least time between two of the log's syncs that this thread's pauses leave room for.
    pub fn sync_interval(&self, is_gathered: bool) -> Duration {
        let (on_one, on_several) = HALF_ROUNDS_PER_SYNC;
        self.interval_in_use() * if is_gathered { on_one } else { on_several } / 2
    }

    pub fn hold_off(&mut self, is_held_off: bool) {
        self.is_held_off = is_held_off;
    }

    fn interval_in_use(&self) -> Duration {
        if self.is_held_off { Duration::ZERO } else { self.long_interval }
    }

    /// Whether to go on looking for input, and not to sleep.
    pub fn polls(&self, now: Instant) -> bool {
        self.may_poll && now - self.last_worked < POLL_TIMEOUT
    }

    /// The processor time that has gone on polling, which is no sign of load.
    pub fn polling_time(&self) -> Duration {
        self.polling_time
    }

    /// Follows a round of polling that found nothing.
    pub fn spin(&mut self, began: Instant, ended: Instant) {
        self.polling_time += ended - began;
        self.spin_for(Duration::ZERO);
    }

    pub fn pause(&mut self, pause: Option<Duration>) {
        match pause {
            Some(pause) if self.may_poll && pause <= SHORT_INTERVAL => self.spin_for(pause),
            Some(pause) => std::thread::sleep(pause),
            None => {}
        }
    }

    fn spin_for(&mut self, least: Duration) {
        let began = std::time::Instant::now();
        self.polling_time += loop {
            (0..SPINS_PER_POLL).for_each(|_| std::hint::spin_loop());
            // One of the disk's readers may be waiting for this core.
            std::thread::yield_now();
            match began.elapsed() {
                waited if waited >= least => break waited,
                _ => {}
            }
        };
    }

    /// Says how long to pause after a round, if that is worth it.
    pub fn end_round(&mut self, began: Instant, ended: Instant, peers: usize) -> Option<Duration> {
        self.last_worked = ended;
        self.worked += ended - began;
        let window = ended - self.window_began;
        if window >= SAMPLE_INTERVAL {
            self.is_busy = SHORT_INTERVAL * self.inputs >= window * BUSY_INPUTS;
            self.choose_long_interval(window, peers);
            self.may_poll = self.activity.may_poll.load(Relaxed);
            let used = system::thread_cpu_time().saturating_sub(self.polling_time).max(self.used);
            self.activity.add_work(self.worked, used - std::mem::replace(&mut self.used, used));
            (self.window_began, self.worked) = (ended, Duration::ZERO);
            (self.inputs, self.messages) = (0, 0);
        }
        let short_interval = if self.is_busy { SHORT_INTERVAL } else { Duration::ZERO };
        let pause = short_interval.max(self.interval_in_use()).checked_sub(ended - began);
        pause.filter(|pause| *pause >= MIN_PAUSE)
    }

    fn choose_long_interval(&mut self, window: Duration, peers: usize) {
        let interval = (INTERVAL_PER_PEER * peers as u32).min(LONGEST_INTERVAL);
        let was_used = !self.long_interval.is_zero();
        let least = if was_used { GATHERED.1 } else { GATHERED.0 };
        let gathers = peers > FEW_PEERS && interval * self.messages >= window * least;
        self.rest = self.rest.saturating_sub(1);
        if was_used && gathers {
            self.next_rest = (self.next_rest / 2).max(RESTS.0);
        } else if was_used {
            (self.rest, self.next_rest) = (self.next_rest, (2 * self.next_rest).min(RESTS.1));
        }
        self.long_interval = if gathers && self.rest == 0 { interval } else { Duration::ZERO };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pauses_at_one_input_every(gap: Duration) -> bool {
        let (mut pacer, mut now) = (Pacer::new(Arc::new(WorkerActivity::new(1))), Instant(0));
        let mut turn = || {
            now = now + gap;
            pacer.count(Tally { inputs: 1, messages: 0 });
            pacer.end_round(now, now, 2).is_some()
        };
        (0..10_000).map(|_| turn()).last().unwrap()
    }

    #[test]
    fn a_worker_pauses_only_when_inputs_are_frequent() {
        assert!(pauses_at_one_input_every(Duration::from_micros(10)));
        assert!(!pauses_at_one_input_every(Duration::from_micros(200)));
    }

    /// The interval between the turns of a worker that gets so many messages in a millisecond.
    fn interval_among(peers: usize, messages: usize) -> Duration {
        let mut pacer = Pacer::new(Arc::new(WorkerActivity::new(1)));
        let turn = |millis| {
            let now = Instant(0) + Duration::from_millis(millis);
            pacer.count(Tally { inputs: 0, messages });
            pacer.end_round(now, now, peers).unwrap_or_default()
        };
        (1..=200).map(turn).last().unwrap()
    }

    #[test]
    fn the_pause_grows_with_the_peers_and_an_idle_worker_makes_none() {
        let micros =
            |(peers, messages)| (interval_among(peers, messages).as_secs_f64() * 1e6).round();
        assert_eq!(
            [(2, 1000), (10, 1), (10, 10), (10, 18), (10, 1000)].map(micros),
            [0., 0., 1050., 1050., 1050.]
        );
        assert_eq!([(400, 2), (400, 5), (400, 1000)].map(micros), [0., 1400., 1400.]);
    }

    #[test]
    fn a_client_that_awaits_each_answer_is_seldom_made_to_wait() {
        let (mut pacer, mut now) = (Pacer::new(Arc::new(WorkerActivity::new(1))), Instant(0));
        let (round_trip, mut paused) = (Duration::from_micros(50), Duration::ZERO);
        while now < Instant(0) + Duration::from_secs(20) {
            pacer.count(Tally { inputs: 0, messages: 1 });
            let pause = pacer.end_round(now, now, 10).unwrap_or_default();
            (now, paused) = (now + round_trip.max(pause), paused + pause);
        }
        assert!(!paused.is_zero() && paused < Duration::from_millis(600), "{paused:?}");
    }

    #[test]
    fn only_a_pinned_worker_polls_and_it_does_not_poll_for_long() {
        let activity = Arc::new(WorkerActivity::new(1));
        let mut pacer = Pacer::new(activity.clone());
        let [first, second] = [1, 2].map(|samples| Instant(0) + samples * SAMPLE_INTERVAL);
        pacer.end_round(Instant(0), first, 2);
        assert!(!pacer.polls(first));
        activity.may_poll.store(true, Relaxed);
        pacer.end_round(first, second, 2);
        assert!(pacer.polls(second));
        pacer.spin(second, second + POLL_TIMEOUT);
        assert!(!pacer.polls(second + POLL_TIMEOUT));
        assert!(pacer.polling_time() >= POLL_TIMEOUT);
        assert_eq!(activity.working_time(), 2 * SAMPLE_INTERVAL);
    }
}
