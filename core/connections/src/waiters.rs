//! The order in which a node's blocking pops began to wait.
//!
//! Only the first in line for a key looks at it. So they are served in order, and a thousand clients that
//! wait for one key cost what one does. Nothing is safe because of these queues, since each pop is a transaction.

use std::{collections::BTreeMap, time::Duration};

use tallyport_model::{HashMap, Instant};
use tallyport_redis::{AwaitedKey, Standing};

/// A line is told of failures no more often than this.
const FAILURE_INTERVAL: Duration = Duration::from_millis(500);

/// A worker, and a connection's key in its table.
type Seat = (u16, usize);

#[derive(Default)]
pub(crate) struct Waiters {
    arrivals: u64,
    /// How many wait for the feed, and so for no key.
    consumers: usize,
    queues: HashMap<AwaitedKey, Queue>,
}

#[derive(Default)]
struct Queue {
    /// By arrival.
    seats: BTreeMap<u64, Seat>,
    failed_at: Option<Instant>,
}

/// One pop's place in the queue of each of its keys.
pub(crate) struct Place {
    /// Which of its connection's commands it is.
    pub command: u64,
    arrival: u64,
    keys: Vec<AwaitedKey>,
}

impl Waiters {
    pub fn join(&mut self, command: u64, keys: Vec<AwaitedKey>, seat: Seat) -> Place {
        self.arrivals += 1;
        self.consumers += usize::from(keys.is_empty());
        for key in &keys {
            self.queues.entry(key.clone()).or_default().seats.insert(self.arrivals, seat);
        }
        Place { command, arrival: self.arrivals, keys }
    }

    pub fn standing(&self, place: &Place, workers: usize) -> Standing {
        let is_behind = |key| self.queues[key].seats.range(..place.arrival).next().is_some();
        Standing {
            is_behind: place.keys.iter().map(is_behind).collect(),
            failed_at: place.keys.iter().filter_map(|key| self.queues[key].failed_at).max(),
            polled_keys: self.queues.len() / workers,
            consumers: self.consumers,
        }
    }

    /// A pop has failed for want of a shard. Returns those that are to check whether they need it too.
    pub fn note_failure(&mut self, place: &Place, now: Instant) -> Vec<Seat> {
        let mut warned = Vec::new();
        for key in &place.keys {
            let queue = self.queues.get_mut(key).expect("it stands in that line");
            if queue.failed_at.is_none_or(|at| at + FAILURE_INTERVAL <= now) {
                queue.failed_at = Some(now);
                warned.extend(queue.seats.values());
            }
        }
        warned.sort_unstable();
        warned.dedup();
        warned
    }

    /// Returns those that have become first.
    pub fn leave(&mut self, place: Place) -> Vec<Seat> {
        self.consumers -= usize::from(place.keys.is_empty());
        let mut promoted = Vec::new();
        for key in &place.keys {
            let Some(queue) = self.queues.get_mut(key) else { continue };
            queue.seats.remove(&place.arrival);
            match queue.seats.first_key_value() {
                Some((&arrival, &seat)) => {
                    promoted.extend((arrival > place.arrival).then_some(seat))
                }
                None => drop(self.queues.remove(key)),
            }
        }
        promoted
    }
}
