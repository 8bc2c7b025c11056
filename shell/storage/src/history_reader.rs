//! The threads that load pages of the change log.
//!
//! One page may hold the largest transaction, and one request of a consumer makes every shard load
//! its next. So a node has only as many of these threads as it has memory for, and they wait while
//! the workers have yet to take the large pages that they were given.

use std::sync::{Condvar, Mutex};

use tallyport_model::{
    disk::{DiskCompletion, DiskEvent},
    rows::Query,
};

use crate::{
    Requester, Shared,
    engine::keys::HISTORY_PAGES,
    limits::history_reader::{LARGE_BYTES, MAX_WAIT},
    queue::Queue,
    reader::{self, Job},
};

/// How many large answers the workers have yet to take.
#[derive(Default)]
pub(crate) struct Untaken {
    count: Mutex<usize>,
    fallen: Condvar,
}

impl Untaken {
    pub fn remove(&self, event: &DiskEvent) {
        if is_large(event) {
            let mut count = self.count.lock().expect("not poisoned");
            *count = count.saturating_sub(1);
            self.fallen.notify_all();
        }
    }

    fn add(&self, event: &DiskEvent) {
        if is_large(event) {
            *self.count.lock().expect("not poisoned") += 1;
        }
    }

    fn wait_for_fewer_than(&self, most: usize) {
        let count = self.count.lock().expect("not poisoned");
        drop(self.fallen.wait_timeout_while(count, MAX_WAIT, |count| *count >= most));
    }
}

pub(crate) fn serves(query: &Query) -> bool {
    matches!(query, Query::Share(_))
        || matches!(query, Query::Range(range) if range.prefix.starts_with(HISTORY_PAGES))
}

pub(crate) fn run(shared: &Shared, jobs: &Queue<(Requester, Job)>) {
    // Once the disk is closing, nobody takes any answer.
    while let Some((requester, job)) = jobs.pop().filter(|_| !jobs.is_closed()) {
        shared.untaken_history.wait_for_fewer_than(2 * shared.config.history_readers());
        let event = shared.read_event(requester, reader::perform(shared, requester.group, job));
        event.iter().for_each(|event| shared.untaken_history.add(event));
        shared.notifier.notify(event);
    }
}

fn is_large(event: &DiskEvent) -> bool {
    let DiskEvent::Replica { done: DiskCompletion::Loaded { rows, .. }, .. } = event else {
        return false;
    };
    rows.first().is_some_and(|row| row.name.starts_with(HISTORY_PAGES))
        && rows.iter().map(|row| row.size()).sum::<usize>() >= LARGE_BYTES
}
