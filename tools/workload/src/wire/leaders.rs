//! Which host leads each slot, as `CLUSTER SLOTS` last said. A stale entry costs only a hop.

use std::{
    collections::BTreeSet,
    ops::RangeInclusive,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU16, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use tallyport_client::{Client, SlotRange};
use tallyport_model::Slot;

use crate::args::Share;

const REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// A request that had to be sent again brings the next refresh forward to this.
const MIN_REFRESH_INTERVAL: Duration = Duration::from_millis(100);
/// A large map is costly to send, so each of its ranges adds this to the least time between two.
const INTERVAL_PER_RANGE: Duration = Duration::from_millis(1);
const NO_HOST: u16 = u16::MAX;

pub struct Leaders {
    /// Every node that the first answer named, in order. One that joins later is not used.
    pub hosts: Vec<String>,
    host_of_slot: Vec<AtomicU16>,
    /// With `--homes`, the slots whose leaders take every request.
    homes: Vec<Slot>,
    is_stale: AtomicBool,
}

/// So many slots for one generator. Those of all the generators are evenly spaced.
pub fn homes_of(Share { index, of }: Share, count: u16) -> Vec<Slot> {
    let (first, total) = (u64::from(index) * u64::from(count), u64::from(of) * u64::from(count));
    let slot = |nth| Slot((nth * u64::from(Slot::COUNT) / total) as u16);
    (first..first + u64::from(count)).map(slot).collect()
}

impl Leaders {
    /// Asks for the map, and starts a thread that keeps it fresh for as long as anyone holds it.
    /// `connect` makes a client for some hosts.
    pub fn follow(
        seeds: &[String],
        homes: Vec<Slot>,
        connect: impl Fn(&[String]) -> Client,
    ) -> Result<Arc<Leaders>> {
        let ranges =
            connect(seeds).slots().context("--routed needs --host to be a cluster-mode port")?;
        let hosts: BTreeSet<_> = ranges.iter().flat_map(|range| range.nodes.clone()).collect();
        let leaders = Arc::new(Leaders {
            hosts: hosts.into_iter().collect(),
            host_of_slot: (0..Slot::COUNT).map(|_| AtomicU16::new(NO_HOST)).collect(),
            homes,
            is_stale: AtomicBool::new(false),
        });
        leaders.adopt(&ranges);

        // Generators that share a run each ask a different node.
        let mut hosts = leaders.hosts.clone();
        hosts.rotate_left(rand::random_range(0..leaders.hosts.len()));
        let mut client = connect(&hosts).with_reply_timeout(REFRESH_INTERVAL);
        let weak = Arc::downgrade(&leaders);
        let least_interval = MIN_REFRESH_INTERVAL.max(INTERVAL_PER_RANGE * ranges.len() as u32);
        std::thread::spawn(move || {
            let mut refreshed = Instant::now();
            while let Some(leaders) = weak.upgrade() {
                let is_due = leaders.is_stale.swap(false, Relaxed)
                    || refreshed.elapsed() >= REFRESH_INTERVAL;
                if is_due && let Ok(ranges) = client.slots() {
                    leaders.adopt(&ranges);
                    refreshed = Instant::now();
                }
                std::thread::sleep(least_interval);
            }
        });
        Ok(leaders)
    }

    fn adopt(&self, ranges: &[SlotRange]) {
        for SlotRange { slots, nodes } in ranges {
            let host = nodes.first().and_then(|leader| self.hosts.binary_search(leader).ok());
            let slots = RangeInclusive::new(usize::from(*slots.start()), usize::from(*slots.end()));
            for entry in self.host_of_slot.get(slots).unwrap_or_default() {
                entry.store(host.map_or(NO_HOST, |host| host as u16), Relaxed);
            }
        }
    }

    pub fn has_homes(&self) -> bool {
        !self.homes.is_empty()
    }

    /// Where a request for this slot goes after so many resends, if that is known.
    pub fn host(&self, mut slot: Slot, resends: u32) -> Option<usize> {
        if let Some(nth) = (usize::from(slot.0) + resends as usize).checked_rem(self.homes.len()) {
            slot = self.homes[nth];
        }
        let host = self.host_of_slot[usize::from(slot.0)].load(Relaxed);
        (host != NO_HOST).then_some(host.into())
    }

    /// Asks for an early refresh.
    pub fn mark_stale(&self) {
        self.is_stale.store(true, Relaxed);
    }
}

#[test]
fn requests_keep_to_their_homes_leaders_and_a_resend_goes_to_the_next() {
    let homes = homes_of(Share { index: 1, of: 2 }, 2);
    assert_eq!(homes, [Slot(8192), Slot(12_288)]);
    let host_of_slot = (0..Slot::COUNT).map(|slot| AtomicU16::new(slot / 4096)).collect();
    let leaders = Leaders { hosts: Vec::new(), host_of_slot, homes, is_stale: false.into() };
    assert_eq!([0, 1, 16_382].map(|it| leaders.host(Slot(it), 0)), [2, 3, 2].map(Some));
    assert_eq!(leaders.host(Slot(0), 1), Some(3));
}
