//! The reader threads do blocking reads of rows and log entries, so that no worker has to.

use std::ops::RangeInclusive;

use tallyport_model::{disk::DiskCompletion, rows::Query};

use crate::{Requester, Shared, queue::Queue};

pub(crate) enum Job {
    Load { load: u64, query: Query },
    Fetch { fetch: u64, range: RangeInclusive<u64>, max_bytes: usize },
}

/// Takes one job at a time and answers at once, so that a slow read holds up no other.
pub(crate) fn run(shared: &Shared, jobs: &Queue<(Requester, Job)>) {
    while let Some((requester, job)) = jobs.pop() {
        let group = requester.group;
        let done = match job {
            Job::Load { load, query } => {
                shared.engine.load(group, &query).map(|rows| DiskCompletion::Loaded { load, rows })
            }
            Job::Fetch { fetch, range, max_bytes } => {
                let entries = shared.log.fetch(group, range, max_bytes);
                entries.map(|entries| DiskCompletion::Fetched { fetch, entries })
            }
        };
        shared.answer_read(requester, done);
    }
}
