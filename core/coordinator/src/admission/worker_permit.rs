//! The limit on a worker's requests in flight to all shards together.
//!
//! In a large cluster a coordinator has less than one request in flight to most shards, so their shares
//! never fill. The worker's permit is unlimited until *most* of its receivers make it wait, in their
//! mailboxes or on the links to them. A few weak nodes therefore never limit it.
//!
//! It limits what is in flight and not a rate, because the reports lag, and a rate that is slightly too
//! high fills any queue.

use std::time::Duration;

use tallyport_model::{Instant, Pressure, coverage};

use super::{Class, demand::Demand};
use crate::limits::worker_permit::{
    BUSY_ALLOWANCE, COLLAPSE, FIRST_DIVISOR, FULL_MAILBOX, FULL_MAILBOX_WAIT, GROWTH, LASTING,
    LEAST_SPAN, LINGER, MAX_LIMIT, MAX_STEP, MIN_LIMIT, NO_QUEUE, ONSET, QUIET,
    REPLIES_PER_VERDICT, SAMPLES_PER_STEP, TARGET,
};

/// How long a worker's messages wait on their way, beyond what distance explains.
#[derive(Debug, Clone, Copy, Default)]
pub struct LinkWait {
    /// The mean over its peers, to which no one peer adds anything. It is missing if too few were heard.
    pub mean: Option<Duration>,
    /// The wait on which nearly all of them agree.
    pub agreed: Duration,
    /// How many round trips have ever been timed.
    pub samples: u64,
    /// The share of its time for which the worker has lately been computing.
    pub utilization: f32,
    /// The share that it has spent in turns, with or without a core.
    pub busy_share: f32,
}

#[derive(Default)]
pub struct WorkerPermit {
    limit: Option<Limit>,
    /// The replies since the last verdict on the mailboxes, and those of them that came from a full one.
    replies: u32,
    from_full: u32,
    /// Since when every verdict has been that they are full.
    full_since: Option<Instant>,
    /// The last wait on the links that was known.
    link_wait: Duration,
}

struct Limit {
    size: f32,
    /// Whether the links have had a part in it.
    is_for_links: bool,
    /// When the size last changed, and how many round trips had been timed by then.
    resized: (Instant, u64),
    /// When a request last had to wait, or filled it.
    needed_at: Instant,
    /// When messages last met a queue.
    queued_at: Instant,
}

impl WorkerPermit {
    #[inline]
    pub fn is_limited(&self) -> bool {
        self.limit.is_some()
    }

    /// Requests for hot keys meet on a few shards, whose shares hold them. Only the links need more.
    #[inline]
    pub fn applies_to(&self, class: Class) -> bool {
        self.limit.as_ref().is_some_and(|limit| match class {
            Class::Cold => true,
            Class::Hot => limit.is_for_links,
            Class::Low => false,
        })
    }

    #[inline(always)]
    pub fn note_calm_replies(&mut self, count: u32) {
        self.replies = self.replies.wrapping_add(count);
    }

    pub fn note_replies(&mut self, count: u32, pressure: Pressure) {
        self.note_calm_replies(count);
        self.from_full = self.from_full.saturating_add(count * u32::from(pressure >= FULL_MAILBOX));
    }

    /// For how many quarters of the replies the mailboxes were full, once enough have come to tell.
    fn judge_mailboxes(&mut self, now: Instant) -> Option<u32> {
        (self.replies >= REPLIES_PER_VERDICT).then(|| {
            let replies = std::mem::take(&mut self.replies);
            let quarters = std::mem::take(&mut self.from_full) / (replies / 4);
            // mutant: few_weak_nodes_limit_no_worker
            let are_full = quarters >= 3;
            self.full_since = self.full_since.or(Some(now)).filter(|_| are_full);
            quarters
        })
    }

    /// Lets time pass, and returns the limit. So many requests are `running`, and it `is_needed` if more would be.
    pub fn advance(
        &mut self,
        links: LinkWait,
        demand: &Demand,
        (running, is_needed): (usize, bool),
        now: Instant,
    ) -> f32 {
        let allowance = 1.0 + BUSY_ALLOWANCE * links.utilization;
        self.link_wait = links.mean.map_or(self.link_wait, |mean| mean.div_f32(allowance));
        // A delay need not come from load, so it counts only after a surge, or if all nodes are very late.
        let is_from_load = demand.has_surged(now) || links.agreed.div_f32(allowance) >= COLLAPSE;
        let are_links_full = links.mean.is_some() && self.link_wait >= ONSET && is_from_load;
        let least = (demand.rate() * LEAST_SPAN.as_secs_f32() * allowance).max(MIN_LIMIT);
        let Some(mut limit) = self.limit.take() else {
            let is_judged = self.judge_mailboxes(now).is_some();
            let are_full = is_judged && self.full_since.is_some_and(|since| now - since >= LASTING);
            if !are_full && !are_links_full {
                return f32::INFINITY;
            }
            coverage::reached("a congestion window opens");
            let size = (running as f32 / FIRST_DIVISOR).max(least);
            let (is_for_links, resized) = (are_links_full, (now, links.samples));
            self.limit =
                Some(Limit { size, is_for_links, resized, needed_at: now, queued_at: now });
            return size.round();
        };
        limit.is_for_links |= are_links_full;
        if is_needed {
            limit.needed_at = now;
        }
        let link_wait = if limit.is_for_links { self.link_wait } else { Duration::ZERO };
        // The last change must have had time to show.
        let (at, samples_then) = limit.resized;
        let has_samples = !limit.is_for_links || links.samples >= samples_then + SAMPLES_PER_STEP;
        if has_samples
            && now - at >= if limit.is_for_links { TARGET + link_wait } else { LEAST_SPAN }
        {
            let verdict = self.judge_mailboxes(now);
            if limit.is_for_links || verdict.is_some() {
                let are_full = verdict.is_some() && self.full_since.is_some();
                let wait = link_wait.max(FULL_MAILBOX_WAIT * u32::from(are_full));
                // Mailboxes empty at once, but a link's queue shows only later.
                let is_clear = !limit.is_for_links && verdict == Some(0);
                limit.resize(wait, is_clear, least, now);
                limit.resized = (now, links.samples);
            }
        }
        if now - limit.needed_at >= LINGER {
            return f32::INFINITY;
        }
        self.limit.insert(limit).size.round()
    }
}

impl Limit {
    fn resize(&mut self, wait: Duration, is_clear: bool, least: f32, now: Instant) {
        if wait > NO_QUEUE {
            self.queued_at = now;
        }
        let most = match self.needed_at >= self.resized.0 {
            true if is_clear || now - self.queued_at >= QUIET => MAX_STEP,
            true => 1.0 + (1.0 / self.size).max(GROWTH),
            false => 1.0,
        };
        let step = (2 * TARGET).div_duration_f32(TARGET + wait).clamp(1.0 / MAX_STEP, most);
        self.size = (self.size * step).clamp(least, MAX_LIMIT.max(least));
    }
}
