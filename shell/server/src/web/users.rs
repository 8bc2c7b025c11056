//! The lines of `INFO users`.

use tallyport_connections::Usage;
use tallyport_node::Latency;
use tallyport_redis::InfoField;

use crate::shared::Shared;

pub fn fields(node: &Shared) -> impl Iterator<Item = InfoField> {
    node.clients.usage().into_iter().map(|(name, Usage { commands, refusals, latency })| {
        let (p50, p99) = (percentile(&latency, 50), percentile(&latency, 99));
        let value =
            format!("commands={commands},refusals={refusals},p50_usec={p50},p99_usec={p99}");
        InfoField { section: "Users", name: format!("user_{name}").into(), value }
    })
}

/// What so many in a hundred of the durations were below, in microseconds.
fn percentile(latency: &Latency, percent: u64) -> u64 {
    let mut left = (latency.counts.iter().sum::<u64>() * percent).div_ceil(100);
    let bucket = latency.counts.iter().position(|&count| {
        left = left.saturating_sub(count);
        left == 0 && count > 0
    });
    bucket.map_or(0, Latency::ceiling)
}

#[test]
fn a_percentile_is_the_ceiling_of_the_bucket_in_which_it_falls() {
    let mut latency = Latency::default();
    assert_eq!(percentile(&latency, 99), 0);
    (latency.counts[3], latency.counts[9], latency.counts[20]) = (50, 49, 1);
    assert_eq!([50, 99, 100].map(|it| percentile(&latency, it)), [3, 9, 20].map(Latency::ceiling));
}
