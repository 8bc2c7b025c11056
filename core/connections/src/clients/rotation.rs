//! The order in which a worker's connections are served, and how much is read from each.
//!
//! A command's time runs from when it is read, so a worker must not read more than it can soon run.
//! The connections that hold input which has yet to run have a queue of their own, which gets every
//! other call however many connections are in the other. While that queue is long, reads are small,
//! and each connection in it runs all that it holds before the next begins.
//! So the input that is waiting is bounded, and all the rest stays in the sockets.

use std::collections::VecDeque;

use super::{BUFFER_BYTES, BURST};

/// The place of that queue in [`Rotation::queues`].
const UNFINISHED: usize = 1;
/// Reads are reduced while this many connections hold input that has yet to run.
const MANY_UNFINISHED: usize = 32;
/// All the connections in the rotation then share this much, but each may read the least.
const SHARED_BYTES: usize = 1 << 20;
const LEAST_BYTES: usize = 512;

#[derive(Default)]
pub(super) struct Rotation {
    /// The connections that had no input to run when they joined, and those that had.
    queues: [VecDeque<usize>; 2],
    /// How many calls the one at the front of each has made since it got there.
    bursts: [usize; 2],
    /// The queue that was served last.
    last: usize,
}

/// A connection's chance to make one call.
pub(super) struct Visit {
    pub key: usize,
    queue: usize,
    burst: usize,
}

impl Rotation {
    pub fn is_empty(&self) -> bool {
        self.queues.iter().all(VecDeque::is_empty)
    }

    pub fn push(&mut self, key: usize, has_input_to_run: bool) {
        self.queues[usize::from(has_input_to_run)].push_back(key);
    }

    pub fn next_visit(&mut self) -> Option<Visit> {
        let queue = if self.queues[1 - self.last].is_empty() { self.last } else { 1 - self.last };
        self.last = queue;
        let key = self.queues[queue].pop_front()?;
        Some(Visit { key, queue, burst: std::mem::take(&mut self.bursts[queue]) })
    }

    /// Puts a connection that has dealt with so many commands back at the front, or at the back if it
    /// has had its whole burst.
    pub fn put_back(&mut self, visit: Visit, commands: usize, has_input_to_run: bool) {
        let Visit { key, queue, burst } = visit;
        let must_finish = queue == UNFINISHED && has_input_to_run && self.reduced_read().is_some();
        if burst + commands < BURST || must_finish {
            self.bursts[queue] = burst + commands;
            self.queues[queue].push_front(key);
        } else {
            self.push(key, has_input_to_run);
        }
    }

    /// Takes a connection out again if it has just been put back at the front, and says how many
    /// commands are left of its burst.
    pub fn prolong_visit(&mut self, key: usize) -> Option<(Visit, usize)> {
        let queue = self.last;
        self.queues[queue].pop_front_if(|front| *front == key)?;
        let burst = std::mem::take(&mut self.bursts[queue]);
        Some((Visit { key, queue, burst }, BURST - burst % BURST))
    }

    /// How much to read from a connection, if that is not a whole buffer.
    pub fn reduced_read(&self) -> Option<usize> {
        let [others, unfinished] = self.queues.each_ref().map(VecDeque::len);
        (unfinished >= MANY_UNFINISHED)
            .then(|| (SHARED_BYTES / (others + unfinished)).clamp(LEAST_BYTES, BUFFER_BYTES))
    }
}
