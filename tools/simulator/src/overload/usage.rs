//! What the workers of an overload run have been doing, for its outline.

use std::time::Duration;

use crate::cluster::Cluster;

/// Totals since each worker started.
#[derive(Default)]
pub struct Usage {
    cpu_times: Vec<Duration>,
    pub refused: u64,
    retries: u64,
}

impl Usage {
    pub fn of(cluster: &Cluster) -> Usage {
        let mut usage = Usage::default();
        let processes = cluster.machines.iter().flat_map(|machine| &machine.process);
        for thread in processes.flat_map(|process| &process.threads) {
            let answers = thread.worker.report().counters.answers;
            usage.cpu_times.push(thread.cpu_time);
            usage.refused += answers.overloaded;
            usage.retries += answers.retries;
        }
        usage
    }

    /// Says how busy the three busiest workers were in the `length` of time since `before`.
    pub fn describe_since(&self, before: &Usage, length: Duration) -> String {
        let spent = self.cpu_times.iter().zip(&before.cpu_times).map(|(a, b)| a.saturating_sub(*b));
        let mut busy: Vec<_> =
            spent.map(|it| (100.0 * it.div_duration_f64(length)) as u32).collect();
        busy.sort_unstable_by(|a, b| b.cmp(a));
        busy.truncate(3);
        let refused = self.refused.saturating_sub(before.refused);
        let retries = self.retries.saturating_sub(before.retries);
        format!("{refused} refused, {retries} retries, {busy:?}% busy")
    }
}
