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

const REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// A request that had to be sent again brings the next refresh forward to this.
const MIN_REFRESH_INTERVAL: Duration = Duration::from_millis(100);
const NO_HOST: u16 = u16::MAX;

pub struct Leaders {
    /// Every node that the first answer named, in order. One that joins later is not used.
    pub hosts: Vec<String>,
    host_of_slot: Vec<AtomicU16>,
    is_stale: AtomicBool,
}

impl Leaders {
    /// Asks for the map, and starts a thread that keeps it fresh for as long as anyone holds it.
    /// `connect` makes a client for some hosts.
    pub fn follow(seeds: &[String], connect: impl Fn(&[String]) -> Client) -> Result<Arc<Leaders>> {
        let ranges =
            connect(seeds).slots().context("--routed needs --host to be a cluster-mode port")?;
        let hosts: BTreeSet<_> = ranges.iter().flat_map(|range| range.nodes.clone()).collect();
        let leaders = Arc::new(Leaders {
            hosts: hosts.into_iter().collect(),
            host_of_slot: (0..Slot::COUNT).map(|_| AtomicU16::new(NO_HOST)).collect(),
            is_stale: AtomicBool::new(false),
        });
        leaders.adopt(&ranges);

        // Generators that share a run each ask a different node.
        let mut hosts = leaders.hosts.clone();
        hosts.rotate_left(rand::random_range(0..leaders.hosts.len()));
        let mut client = connect(&hosts).with_reply_timeout(REFRESH_INTERVAL);
        let weak = Arc::downgrade(&leaders);
        std::thread::spawn(move || {
            let mut refreshed = Instant::now();
            while let Some(leaders) = weak.upgrade() {
                let is_due = leaders.is_stale.swap(false, Relaxed)
                    || refreshed.elapsed() >= REFRESH_INTERVAL;
                if is_due && let Ok(ranges) = client.slots() {
                    leaders.adopt(&ranges);
                    refreshed = Instant::now();
                }
                std::thread::sleep(MIN_REFRESH_INTERVAL);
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

    pub fn host(&self, slot: Slot) -> Option<usize> {
        let host = self.host_of_slot[usize::from(slot.0)].load(Relaxed);
        (host != NO_HOST).then_some(host.into())
    }

    /// Asks for an early refresh.
    pub fn mark_stale(&self) {
        self.is_stale.store(true, Relaxed);
    }
}
