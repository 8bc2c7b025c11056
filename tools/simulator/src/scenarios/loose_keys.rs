//! The loose keys of a batch whose anchor is silent, while their shard changes leaders.

use std::collections::BTreeSet;

use tallyport_model::{
    GroupId,
    request::{Answer, Request},
};

use super::cluster;
use crate::{
    faults::single::{read, write},
    network::{Kind, Storm},
    rng::{millis, seconds},
    run::Run,
    steps::set,
};

const SHARD: GroupId = GroupId(1);

fn leader(run: &Run) -> Option<usize> {
    run.cluster.leaders().get(&SHARD).map(|(machine, _)| *machine)
}

#[test]
fn a_loose_key_is_served_although_a_new_leader_is_due_to_hand_its_shard_back() {
    for request in [read, write] {
        let mut run = cluster(3);
        run.pass(seconds(20)).unwrap();
        let preferred = leader(&run).unwrap();
        let client = (preferred + 1) % 3;
        let [key, anchored] = [SHARD, GroupId(2)].map(|shard| run.unused_key(shard));
        // The shard that has most to log is the anchor.
        let long = "x".repeat(400);
        let steps = vec![set(&key, None, "x".into()), set(&anchored, None, long.as_str().into())];
        run.cluster.network.storm = Some(Storm::of_lost(&[Kind::Resolve, Kind::Status]));
        run.cluster.request(client, Request::MergedWrite { steps, tied: BTreeSet::new() });
        run.pass(seconds(5)).unwrap();

        run.cluster.crash(preferred);
        run.cluster.report_exit(preferred);
        run.pass(millis(100)).unwrap();
        assert!(leader(&run).is_some());
        run.cluster.start(preferred);
        let answer = run.call(client, request(&[key])).unwrap();
        assert!(matches!(answer, Some(Answer::Final(_) | Answer::Snapshot { .. })), "{answer:?}");

        run.pass(millis(500)).unwrap();
        assert_eq!(leader(&run), Some(preferred));
    }
}
