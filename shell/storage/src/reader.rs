//! The reader threads do blocking reads of rows and log entries, so that no worker has to.

use std::ops::RangeInclusive;

use tallyport_model::{GroupId, disk::DiskCompletion, rows::Query};

use crate::{Requester, Shared, error::DiskError, limits::reader::JOBS_PER_BATCH, queue::Queue};

pub(crate) enum Job {
    Load { load: u64, query: Query },
    Fetch { fetch: u64, range: RangeInclusive<u64>, max_bytes: usize },
}

/// Takes one job at a time and answers at once, so that a slow read holds up no other.
pub(crate) fn run(shared: &Shared, jobs: &Queue<(Requester, Job)>) {
    while let Some((requester, job)) = jobs.pop() {
        shared.answer_read(requester, perform(shared, requester.group, job));
    }
}

/// For a thread of low priority. If it is preempted while it holds its queue's lock or a mailbox's,
/// workers wait for milliseconds. So it takes each lock once for a whole batch.
pub(crate) fn run_in_batches(shared: &Shared, jobs: &Queue<(Requester, Job)>) {
    while let Some(first) = jobs.pop() {
        let batch = std::iter::once(first).chain(jobs.take_at_most(JOBS_PER_BATCH - 1));
        shared.notifier.notify(batch.filter_map(|(requester, job)| {
            shared.read_event(requester, perform(shared, requester.group, job))
        }));
    }
}

pub(crate) fn perform(
    shared: &Shared,
    group: GroupId,
    job: Job,
) -> Result<DiskCompletion, DiskError> {
    match job {
        Job::Load { load, query } => {
            shared.engine.load(group, &query).map(|rows| DiskCompletion::Loaded { load, rows })
        }
        Job::Fetch { fetch, range, max_bytes } => {
            let entries = shared.log.fetch(group, range, max_bytes);
            entries.map(|entries| DiskCompletion::Fetched { fetch, entries })
        }
    }
}
