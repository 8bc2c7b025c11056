//! The congestion window, which limits a worker's requests in flight while the whole cluster is late.
//!
//! In a large cluster a coordinator has less than one request in flight to each shard, so no shard's
//! window fills, and a full network leaves the workers idle, so none reports pressure. This window covers
//! all shards, and goes by [lateness](crate::health::lateness). It exists only from when nearly all nodes
//! find their round trips late until no request has had to wait for a while.
//!
//! A delay need not come from load. So the rate that was served before it began is let through whatever
//! the window holds, unless the delay is longer than distance could explain.
//!
//! Only a request's start is limited. Whatever it sends after that is never held back.

use std::{collections::VecDeque, time::Duration};

use tallyport_model::{
    HashSet, Instant, coverage,
    request::{Request, Ticket},
};

use crate::health::lateness::Lateness;

/// The lateness at which a window opens, and the mean lateness that it then keeps to.
const ONSET: Duration = Duration::from_millis(50);
const TARGET: Duration = Duration::from_millis(30);
/// The size changes once the measure has this many new round trips, and by at most this factor.
const SAMPLES_PER_STEP: u64 = 15;
const MAX_STEP: f32 = 2.0;
/// What is in flight at the onset has piled up, so a window begins at this fraction of it.
const FIRST_DIVISOR: f32 = 16.0;
/// A request that takes longer waits for a lock or a lost shard, and gives up its place.
const LEASE: Duration = Duration::from_millis(500);
/// The window ends when no request has had to wait for this long.
const LINGER: Duration = Duration::from_secs(3);

/// The calm rate is an average over about this many seconds, and this multiple of it is let through.
const CALM_SECONDS: f32 = 3.0;
const CALM_MARGIN: f32 = 1.25;
/// Beyond this lateness, that allowance falls with the square of the lateness.
const LONGEST_DETOUR: Duration = Duration::from_millis(150);
/// The allowance can be saved up for this long.
const BURST: Duration = Duration::from_millis(250);

/// Requests start in order until one has waited for half of this, and then the newest goes first.
const LONGEST_WAIT: Duration = Duration::from_secs(1);
/// The queue is looked at on multiples of this, so that refusals share packets.
const SWEEP_INTERVAL: Duration = Duration::from_millis(50);
/// Any further request is refused at once. The connections bound the size of those that wait.
const MAX_WAITING: usize = 8192;

/// One worker's congestion window, and the requests that wait for it.
#[derive(Default)]
pub(crate) struct CongestionControl {
    window: Option<Window>,
    calm: CalmRate,
    /// In order of arrival.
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
    /// How many requests may start beyond the size, and when that was worked out.
    allowance: f32,
    updated: Instant,
    /// When the size last changed, and how many round trips had been timed by then.
    resized: (Instant, u64),
    /// When a request last had to wait.
    needed_at: Instant,
}

/// How many requests a second have started while the cluster was prompt.
#[derive(Default)]
struct CalmRate {
    rate: f32,
    /// The last second's rate. It counts only after another, since a surge may have begun in it.
    pending: Option<f32>,
    started: u32,
    since: Instant,
}

impl CalmRate {
    fn advance(&mut self, now: Instant) {
        let seconds = (now - self.since).as_secs_f32();
        if seconds >= 1.0 {
            let latest = std::mem::take(&mut self.started) as f32 / seconds;
            let earlier = self.pending.replace(latest).unwrap_or(self.rate);
            self.rate += (earlier - self.rate) * (seconds / CALM_SECONDS).min(1.0);
            self.since = now;
        }
    }
}

impl Window {
    fn has_room(&self) -> bool {
        (self.in_flight.len() as f32) < self.size.round() || self.allowance >= 1.0
    }

    fn advance(&mut self, lateness: Lateness, calm_rate: f32, now: Instant) {
        while let Some((_, ticket)) = self.leases.pop_front_if(|it| it.0 <= now) {
            self.in_flight.remove(&ticket);
        }
        let doubt = LONGEST_DETOUR.div_duration_f32(lateness.mean.max(LONGEST_DETOUR));
        let rate = CALM_MARGIN * calm_rate * doubt * doubt;
        let elapsed = now - std::mem::replace(&mut self.updated, now);
        let most = 1.0 + rate * BURST.as_secs_f32();
        self.allowance = most.min(self.allowance + rate * elapsed.as_secs_f32());

        // The last change must have had time to show.
        let (at, samples) = self.resized;
        if lateness.samples >= samples + SAMPLES_PER_STEP && now - at >= TARGET + lateness.mean {
            let most = if self.needed_at >= at { MAX_STEP } else { 1.0 };
            let step = (2 * TARGET).div_duration_f32(TARGET + lateness.mean);
            self.size = (self.size * step.clamp(1.0 / MAX_STEP, most)).max(1.0);
            self.resized = (now, lateness.samples);
        }
    }
}

impl CongestionControl {
    /// Lets time pass. `running` is how many requests the coordinator has under way.
    pub fn advance(&mut self, lateness: Lateness, running: usize, now: Instant) {
        let is_late = lateness.agreed >= ONSET;
        let Some(window) = &mut self.window else {
            self.calm.advance(now);
            if is_late {
                coverage::reached("a late cluster opens a congestion window");
                self.window = Some(Window {
                    size: (running as f32 / FIRST_DIVISOR).max(1.0),
                    in_flight: HashSet::default(),
                    leases: VecDeque::new(),
                    allowance: self.calm.rate * BURST.as_secs_f32(),
                    updated: now,
                    resized: (now, lateness.samples),
                    needed_at: now,
                });
            }
            return;
        };
        if !self.waiting.is_empty() {
            window.needed_at = now;
        }
        window.advance(lateness, self.calm.rate, now);
        if !is_late && now - window.needed_at >= LINGER {
            self.calm = CalmRate { rate: self.calm.rate, since: now, ..CalmRate::default() };
            (self.window, self.waiting) = Default::default();
        }
    }

    /// Gives a request back if it may start, and otherwise keeps it for [`Self::next_verdict`].
    #[inline]
    pub fn admit(&mut self, ticket: Ticket, request: Request, now: Instant) -> Option<Request> {
        let is_full = |window: &Window| !self.waiting.is_empty() || !window.has_room();
        if !self.window.as_ref().is_some_and(is_full) || !is_limited(&request) {
            return Some(request);
        }
        coverage::reached("a request waits for the congestion window");
        self.waiting.push_back(Waiting { ticket, request, since: now });
        None
    }

    /// A request is under way. One that queues for a hot key or a busy shard is not, and takes no room.
    #[inline]
    pub fn note_start(&mut self, ticket: Ticket, now: Instant) {
        let Some(window) = &mut self.window else { return self.calm.started += 1 };
        window.in_flight.insert(ticket);
        window.leases.push_back((now + LEASE, ticket));
        window.allowance = (window.allowance - 1.0).max(0.0);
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
            Request::Continuation { begun: since, is_pipelined: false, request },
        ))
    }

    /// Whether so many wait that a further request is not worth compiling.
    pub fn refuses(&self, is_resent: bool) -> bool {
        let windows = if is_resent { 1.0 } else { 4.0 };
        self.window
            .as_ref()
            .is_some_and(|it| self.waiting.len() as f32 >= windows * (it.size + 2.0))
    }

    /// Whether the window is what holds the lateness where it is, which is then a queue and no distance.
    pub fn is_in_control(&self) -> bool {
        self.window.as_ref().is_some_and(|it| it.size > 1.0)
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
        let window = self.window.as_ref().filter(|_| !self.waiting.is_empty())?;
        Some(last_sweep(window.updated) + SWEEP_INTERVAL)
    }
}

fn last_sweep(now: Instant) -> Instant {
    Instant(now.0 - now.0 % SWEEP_INTERVAL.as_nanos() as u64)
}

/// The other kinds are rare, or settle something, or have narrow limits of their own.
fn is_limited(request: &Request) -> bool {
    match request {
        Request::Continuation { request, .. } => is_limited(request),
        Request::Write { .. } | Request::MergedWrite { .. } => true,
        Request::Read(_) | Request::MergedRead(_) => true,
        _ => false,
    }
}
