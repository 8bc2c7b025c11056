//! The congestion window, which limits a worker's requests in flight while their messages meet queues.
//!
//! In a large cluster a coordinator has less than one request in flight to each shard, so no shard's
//! window fills, and a full network leaves the workers idle, so none reports pressure. This window covers
//! all shards, and goes by the [queueing](Queueing) that the worker's round trips meet.
//!
//! A delay need not come from load, so a window opens only if requests have also surged, or if nearly all
//! nodes are very late. It ends when no request has had to wait for a while. It limits what is in flight
//! and not a rate, because the measure lags, and a rate that is slightly too high fills any queue.
//!
//! Only a request's start is limited. Whatever it sends after that is never held back.

use std::{collections::VecDeque, time::Duration};

use tallyport_model::{
    HashSet, Instant, coverage,
    request::{Request, Ticket},
};
use tallyport_transport::Queueing;

/// The delay that a window keeps to, the delay at which a surge opens one, and the lateness of a whole
/// cluster at which one opens anyway.
const TARGET: Duration = Duration::from_millis(20);
const ONSET: Duration = Duration::from_millis(40);
const COLLAPSE: Duration = Duration::from_millis(200);
/// A worker that is always computing allows this many times as much again. Its long turns delay messages
/// too, and they are what makes it efficient.
const BUSY_ALLOWANCE: f32 = 4.0;
/// The size changes once the measure has this many new round trips, and by at most this factor.
const SAMPLES_PER_STEP: u64 = 30;
const MAX_STEP: f32 = 2.0;
/// Until the delay has been this short for that long, it grows by one request or by a share of itself.
/// Otherwise the few workers whose paths are emptiest would take hundreds of places, and flood the rest.
const NO_QUEUE: Duration = Duration::from_millis(2);
const QUIET: Duration = Duration::from_millis(500);
const GROWTH: f32 = 0.06;
const MAX_SIZE: f32 = 65_536.0;
/// What is in flight at the onset has piled up, so a window begins at this fraction of it.
const FIRST_DIVISOR: f32 = 8.0;
/// A request that takes longer waits for a lock or a lost shard, and gives up its place.
const LEASE: Duration = Duration::from_secs(1);
/// The window ends when no request has had to wait for this long.
const LINGER: Duration = Duration::from_secs(3);

/// The calm rate is an average over about this many seconds.
const CALM_SECONDS: f32 = 3.0;
/// A surge is so many requests beyond this multiple of the calm rate. It counts for that long afterwards.
const SURGE_REQUESTS: f32 = 12.0;
const CALM_MARGIN: f32 = 1.25;
const SURGE_MEMORY: Duration = Duration::from_secs(1);
/// A window holds at least so many requests, and at least what the calm rate starts in this time.
const MIN_SIZE: f32 = 2.0;
const LEAST_SPAN: Duration = Duration::from_millis(60);

/// Requests start in order until one has waited for half of this, and then the newest goes first.
const LONGEST_WAIT: Duration = Duration::from_secs(1);
/// The queue is looked at on multiples of this, so that refusals share packets.
const SWEEP_INTERVAL: Duration = Duration::from_millis(50);
/// Any further request is refused at once. The connections bound the size of those that wait.
const MAX_WAITING: usize = 8192;

/// One worker's congestion window, and the requests that wait for it.
#[derive(Default)]
pub(crate) struct CongestionControl {
    /// The share of its time for which the worker has lately been computing.
    pub utilization: f32,
    window: Option<Window>,
    calm: CalmRate,
    advanced: Instant,
    /// The oldest first.
    waiting: VecDeque<Waiting>,
}

struct Waiting {
    ticket: Ticket,
    request: Request,
    since: Instant,
}

/// What has become of a request that had to wait.
pub(crate) enum Verdict {
    Start(Ticket, Request),
    Refuse(Ticket),
}

struct Window {
    size: f32,
    in_flight: HashSet<Ticket>,
    /// When the lease ends of each request that has started, in order.
    leases: VecDeque<(Instant, Ticket)>,
    /// When the size last changed, and how many round trips had been timed by then.
    resized: (Instant, u64),
    /// When a request last had to wait, or filled it.
    needed_at: Instant,
    /// When its messages last met a queue.
    queued_at: Instant,
}

/// How many requests a second have started while the cluster was prompt.
#[derive(Default)]
struct CalmRate {
    rate: f32,
    /// The last second's rate. It counts only after another, since a surge may have begun in it.
    pending: Option<f32>,
    started: u32,
    since: Instant,
    /// How many requests have lately started beyond the margin.
    excess: f32,
    surging_until: Instant,
}

impl CalmRate {
    fn note_starts(&mut self, count: u32) {
        (self.started, self.excess) = (self.started + count, self.excess + count as f32);
    }

    fn advance(&mut self, elapsed: Duration, now: Instant) {
        // A low rate varies by chance, so two standard deviations are allowed too.
        let usual = CALM_MARGIN * self.rate + 2.0 * self.rate.sqrt();
        self.excess = (self.excess - usual * elapsed.as_secs_f32()).max(0.0);
        let most = SURGE_REQUESTS + self.least_window();
        if self.excess > most {
            (self.excess, self.surging_until) = (most, now + SURGE_MEMORY);
        }
        let seconds = (now - self.since).as_secs_f32();
        if seconds >= 1.0 {
            let latest = std::mem::take(&mut self.started) as f32 / seconds;
            let earlier = self.pending.replace(latest).unwrap_or(self.rate);
            self.rate += (earlier - self.rate) * (seconds / CALM_SECONDS).min(1.0);
            self.since = now;
        }
    }

    fn least_window(&self) -> f32 {
        (self.rate * LEAST_SPAN.as_secs_f32()).max(MIN_SIZE)
    }
}

impl Window {
    fn has_room(&self) -> bool {
        (self.in_flight.len() as f32) < self.size.round()
    }

    fn resize(&mut self, delay: Duration, samples: u64, least: f32, now: Instant) {
        if delay > NO_QUEUE {
            self.queued_at = now;
        }
        // The last change must have had time to show.
        let (at, samples_then) = self.resized;
        if samples >= samples_then + SAMPLES_PER_STEP && now - at >= TARGET + delay {
            let most = match self.needed_at >= at {
                true if now - self.queued_at >= QUIET => MAX_STEP,
                true => 1.0 + (1.0 / self.size).max(GROWTH),
                false => 1.0,
            };
            let step = (2 * TARGET).div_duration_f32(TARGET + delay);
            self.size =
                (self.size * step.clamp(1.0 / MAX_STEP, most)).clamp(least, MAX_SIZE.max(least));
            self.resized = (now, samples);
        }
    }
}

impl CongestionControl {
    /// Lets time pass. `running` is how many requests the coordinator has under way.
    pub fn advance(&mut self, queueing: Queueing, running: usize, now: Instant) {
        let elapsed = now - std::mem::replace(&mut self.advanced, now);
        let scaled = |ms: u16| {
            Duration::from_millis(
                (f32::from(ms) / (1.0 + BUSY_ALLOWANCE * self.utilization)) as u64,
            )
        };
        let (delay, least) = (scaled(queueing.delay_ms), self.calm.least_window());
        let Some(window) = &mut self.window else {
            self.calm.advance(elapsed, now);
            let is_from_load =
                now < self.calm.surging_until || scaled(queueing.lateness_ms) >= COLLAPSE;
            if queueing.is_current && delay >= ONSET && is_from_load {
                coverage::reached("a congestion window opens");
                self.window = Some(Window {
                    size: (running as f32 / FIRST_DIVISOR).max(least),
                    in_flight: HashSet::default(),
                    leases: VecDeque::new(),
                    resized: (now, queueing.samples),
                    needed_at: now,
                    queued_at: now,
                });
            }
            return;
        };
        if !self.waiting.is_empty() {
            window.needed_at = now;
        }
        while let Some((_, ticket)) = window.leases.pop_front_if(|it| it.0 <= now) {
            window.in_flight.remove(&ticket);
        }
        window.resize(delay, queueing.samples, least, now);
        if now - window.needed_at >= LINGER {
            self.calm = CalmRate { rate: self.calm.rate, since: now, ..CalmRate::default() };
            (self.window, self.waiting) = Default::default();
        }
    }

    /// Gives a request back if it may start, and otherwise keeps it for [`Self::next_verdict`].
    #[inline]
    pub fn admit(&mut self, ticket: Ticket, request: Request, now: Instant) -> Option<Request> {
        let is_full = |window: &Window| !self.waiting.is_empty() || !window.has_room();
        if !self.window.as_ref().is_some_and(is_full) {
            return Some(request);
        }
        let Some(begun) = begun_if_limited(&request, now) else { return Some(request) };
        coverage::reached("a request waits for the congestion window");
        // One that has used much of its time on its connection must still be answered in time.
        let since = now.min(begun + LONGEST_WAIT);
        let place = self.waiting.partition_point(|it| it.since <= since);
        self.waiting.insert(place, Waiting { ticket, request, since });
        None
    }

    /// A request is under way. One that queues for a hot key or a busy shard is not, and takes no room.
    #[inline]
    pub fn note_start(&mut self, ticket: Ticket, now: Instant) {
        let Some(window) = &mut self.window else { return self.calm.note_starts(1) };
        window.in_flight.insert(ticket);
        window.leases.push_back((now + LEASE, ticket));
        if !window.has_room() {
            window.needed_at = now;
        }
    }

    /// The same for so many requests, while there is no window.
    pub fn note_calm_starts(&mut self, count: usize) {
        assert!(self.window.is_none(), "a request has passed the window by");
        self.calm.note_starts(count as u32);
    }

    #[inline]
    pub fn note_answer(&mut self, ticket: Ticket) {
        if let Some(window) = &mut self.window {
            window.in_flight.remove(&ticket);
        }
    }

    /// The next request whose wait is over.
    pub fn next_verdict(&mut self, now: Instant) -> Option<Verdict> {
        let waited = now - self.waiting.front()?.since;
        let is_overdue = last_sweep(now) - self.waiting[0].since >= LONGEST_WAIT;
        if is_overdue || self.waiting.len() > MAX_WAITING {
            return self.waiting.pop_front().map(|it| Verdict::Refuse(it.ticket));
        }
        self.window.as_ref().filter(|it| it.has_room())?;
        let Waiting { ticket, request, since } = match waited < LONGEST_WAIT / 2 {
            true => self.waiting.pop_front()?,
            false => self.waiting.pop_back()?,
        };
        let request = Box::new(request);
        Some(Verdict::Start(
            ticket,
            Request::Continuation {
                begun: since,
                is_pipelined: false,
                is_low_priority: false,
                request,
            },
        ))
    }

    /// Whether so many wait that a further request is not worth compiling.
    pub fn refuses(&self, is_resent: bool) -> bool {
        let windows = if is_resent { 1.0 } else { 4.0 };
        self.window
            .as_ref()
            .is_some_and(|it| self.waiting.len() as f32 >= windows * (it.size + 2.0))
    }

    pub fn has_window(&self) -> bool {
        self.window.is_some()
    }

    /// Takes out the waiting requests that have these tickets.
    pub fn withdraw(&mut self, is_chosen: impl Fn(Ticket) -> bool) -> Vec<Ticket> {
        let chosen = self.waiting.iter().map(|it| it.ticket).filter(|&it| is_chosen(it)).collect();
        self.waiting.retain(|it| !is_chosen(it.ticket));
        chosen
    }

    pub fn waiting(&self) -> usize {
        self.waiting.len()
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.waiting.front().map(|_| last_sweep(self.advanced) + SWEEP_INTERVAL)
    }
}

fn last_sweep(now: Instant) -> Instant {
    Instant(now.0 - now.0 % SWEEP_INTERVAL.as_nanos() as u64)
}

/// When a read's or a write's time began to run. Other requests are rare, or settle something, or have
/// narrow limits of their own.
fn begun_if_limited(request: &Request, latest: Instant) -> Option<Instant> {
    match request {
        Request::Continuation { begun, request, .. } => {
            begun_if_limited(request, latest.min(*begun))
        }
        Request::Write { .. } | Request::MergedWrite { .. } => Some(latest),
        Request::Read(_) | Request::MergedRead(_) => Some(latest),
        _ => None,
    }
}

#[cfg(test)]
mod tests;
