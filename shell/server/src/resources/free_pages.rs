//! When the allocator keeps its free pages, instead of giving them back to the system.
//!
//! After any pause a worker has a backlog, which needs more memory than usual. If those pages have been
//! given back, it takes thousands of faults just when it is behind, and a virtual machine's host may
//! take milliseconds to supply one huge page. So the backlog grows, and needs still more pages.
//!
//! A node therefore keeps its free pages while it is busy and far below `--memory`. Nearer to that
//! bound they would take room from the caches. journal/decisions/free-pages.md has the measurements.

use std::time::Duration;

use tallyport_model::Instant;

/// A node is busy while its average worker spends this fraction of the time in turns.
const BUSY_DIVISOR: u32 = 10;
/// Pages are kept through a lull of this length.
const LULL: Duration = Duration::from_secs(10);
/// Giving all free pages back delays requests, so a node that ran out of room waits this long to try again.
const RETRY_DELAY: Duration = Duration::from_secs(600);

/// Decides whether free pages are kept.
pub struct FreePages {
    /// They are kept only while the resident size is below this.
    limit: usize,
    are_kept: bool,
    /// The time of the last update, and the average worker's working time then.
    last: (Instant, Duration),
    busy_until: Instant,
    crowded_until: Instant,
}

impl FreePages {
    pub fn new(memory: usize, now: Instant) -> FreePages {
        FreePages {
            limit: memory / 4 * 3,
            are_kept: false,
            last: (now, Duration::ZERO),
            busy_until: now,
            crowded_until: now,
        }
    }

    /// Takes the average worker's working time so far. Says whether to keep pages, if that has changed.
    pub fn update(&mut self, worked: Duration, resident: usize, now: Instant) -> Option<bool> {
        let (then, worked_then) = std::mem::replace(&mut self.last, (now, worked));
        if (worked - worked_then) * BUSY_DIVISOR > now - then {
            self.busy_until = now + LULL;
        }
        if resident >= self.limit {
            self.crowded_until = now + RETRY_DELAY;
        }
        let keeps = (self.crowded_until..self.busy_until).contains(&now);
        (std::mem::replace(&mut self.are_kept, keeps) != keeps).then_some(keeps)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The second of each change, on a node of 1,000 bytes. A phase is its seconds, the milliseconds
    /// that a worker works in each, and the resident size.
    fn changes(phases: &[(usize, u64, usize)]) -> Vec<(u64, bool)> {
        let (mut free_pages, mut worked) = (FreePages::new(1000, Instant(0)), Duration::ZERO);
        let seconds = phases.iter().flat_map(|phase| std::iter::repeat_n(phase, phase.0));
        let update = |(second, &(_, work, resident)): (u64, &(usize, u64, usize))| {
            worked += Duration::from_millis(work);
            let now = Instant(0) + Duration::from_secs(second);
            Some((second, free_pages.update(worked, resident, now)?))
        };
        (1..).zip(seconds).filter_map(update).collect()
    }

    #[test]
    fn pages_are_kept_through_a_lull_but_not_by_an_idle_node() {
        let (busy, idle) = (|length| (length, 500, 600), |length| (length, 10, 600));
        let phases = [idle(20), busy(5), idle(5), busy(5), idle(60)];
        assert_eq!(changes(&phases), [(21, true), (45, false)]);
    }

    #[test]
    fn a_node_that_nears_its_memory_gives_them_back_and_is_slow_to_keep_them_again() {
        let phases = [(5, 500, 600), (1, 500, 750), (700, 500, 600)];
        assert_eq!(changes(&phases), [(1, true), (6, false), (606, true)]);
        assert_eq!(changes(&[(700, 500, 800)]), []);
    }
}
