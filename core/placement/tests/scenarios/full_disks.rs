//! Replicas leave full disks, and go only where they fit.

use std::{sync::Arc, time::Duration};

use tallyport_model::{GroupId, disk::DiskUsage};

use crate::harness::{Harness, seconds};

const SHARD_BYTES: u64 = 100;

/// Each node's disk, whose free space follows from the replicas that the node runs.
struct Disks {
    capacities: Vec<u64>,
    /// What a shard's leader believes it to take. A copy takes `SHARD_BYTES` in any case.
    estimate: u64,
    ever_full: Vec<bool>,
    /// How soon each says that it will be full.
    full_in: Option<Duration>,
}

impl Disks {
    fn new(capacities: &[u64]) -> Disks {
        let ever_full = vec![false; capacities.len()];
        Disks { capacities: capacities.into(), estimate: SHARD_BYTES, ever_full, full_in: None }
    }

    fn run(&mut self, harness: &mut Harness, time: Duration) {
        let end = harness.now + time;
        while harness.now < end {
            for node in 0..harness.nodes.len() {
                let held = shards_on(harness, node);
                let room = self.capacities[node].checked_sub(held.len() as u64 * SHARD_BYTES);
                self.ever_full[node] |= room.is_none();
                let size = if node < 3 { self.estimate } else { SHARD_BYTES };
                let sizes = held.into_iter().map(|shard| (shard, size)).collect();
                harness.with_agent(node, |agent, _| {
                    agent.set_disk_full(room.is_none());
                    agent.set_disk_usage(Arc::new(DiskUsage {
                        room: room.unwrap_or(0),
                        shortfall: 0,
                        sizes,
                        key_bytes: None,
                        set_aside_files: 0,
                        holds_lost_writes: false,
                        full_in: self.full_in,
                    }));
                });
            }
            harness.step();
        }
    }
}

fn shards_on(harness: &Harness, node: usize) -> Vec<GroupId> {
    let replica_assignments =
        harness.nodes[node].view.iter().flat_map(|view| &view.replica_assignments);
    replica_assignments
        .map(|replica_assignment| replica_assignment.group)
        .filter(|&group| group != GroupId::MAP)
        .collect()
}

/// Three nodes hold twelve shards, and then the other nodes of `disks` are added.
fn grow(disks: &mut Disks) -> Harness {
    let mut harness = Harness::formed(3);
    disks.run(&mut harness, seconds(2));
    (3..disks.capacities.len()).for_each(|_| harness.add());
    disks.run(&mut harness, seconds(90));
    harness
}

#[test]
fn nodes_added_to_full_ones_take_more_than_an_even_share_if_they_must() {
    let mut disks = Disks::new(&[350, 350, 350, 5000, 5000, 5000]);
    let mut harness = grow(&mut disks);
    let status = harness.status();
    assert!(status.healthy && status.shards.moving == 0, "{}", status.verdict);

    let version = harness.map().version;
    disks.run(&mut harness, seconds(30));
    assert_eq!(harness.map().version, version, "replicas keep moving");
}

#[test]
fn one_added_node_cures_three_full_ones() {
    for capacity in [850, 950] {
        let status = grow(&mut Disks::new(&[capacity, capacity, capacity, 5000])).status();
        assert!(status.healthy, "with disks of {capacity}: {}", status.verdict);
    }
}

#[test]
fn a_replica_leaves_a_full_disk_only_for_one_that_is_not_about_to_be() {
    for (full_in, is_cured) in [(100, false), (3600, true)] {
        let mut harness = Harness::formed(3);
        harness.add();
        let mut disks = Disks::new(&[5000; 4]);
        disks.run(&mut harness, seconds(60));
        (disks.capacities[0], disks.full_in) = (650, Some(seconds(full_in)));
        disks.run(&mut harness, seconds(90));
        assert_eq!(shards_on(&harness, 0).len() <= 6, is_cured);
    }
}

#[test]
fn neither_balance_nor_repair_fills_a_small_disk() {
    let mut disks = Disks::new(&[5000, 5000, 5000, 450]);
    let mut harness = grow(&mut disks);
    assert_eq!(shards_on(&harness, 3).len(), 3);
    harness.kill(2);
    disks.run(&mut harness, seconds(60));
    assert_eq!((shards_on(&harness, 3).len(), disks.ever_full[3]), (4, false));
}

#[test]
fn a_dead_nodes_replicas_are_not_rebuilt_on_a_full_one() {
    let mut harness = Harness::formed(3);
    harness.add();
    harness.with_agent(3, |agent, _| agent.set_disk_full(true));
    harness.kill(2);
    harness.run(seconds(60));
    assert_eq!(shards_on(&harness, 3), []);

    harness.with_agent(3, |agent, _| agent.set_disk_full(false));
    harness.run(seconds(20));
    assert_eq!(shards_on(&harness, 3).len(), 12);
}

#[test]
fn a_copy_that_is_larger_than_estimated_is_called_off_and_not_repeated() {
    let mut disks = Disks { estimate: 1, ..Disks::new(&[5000, 5000, 5000, 50]) };
    let mut harness = Harness::formed(3);
    harness.tuning.dead_timeout = seconds(600);
    harness.groups.values_mut().for_each(|group| group.copy_time = Some(seconds(5)));
    (0..3).for_each(|node| harness.restart_with(node, harness.nodes[node].disk.clone()));
    harness.add();
    disks.run(&mut harness, seconds(120));
    let version = harness.map().version;
    disks.run(&mut harness, seconds(60));
    assert!(disks.ever_full[3] && harness.status().healthy);
    assert_eq!((harness.map().version, shards_on(&harness, 3)), (version, vec![]));
}

/// Node 2 has rejoined beside its old files, which take the room of twelve shards. Returns how many
/// shards it held when it deleted them.
fn shards_copied_before_quarantine_is_deleted(capacity: u64) -> usize {
    let (mut harness, mut disks) = (Harness::formed(3), Disks::new(&[5000, 5000, capacity]));
    disks.run(&mut harness, seconds(2));
    let mut disk = harness.empty_disk();
    disk.quarantined = vec![harness.cluster.unwrap()];
    harness.restart_with(2, disk);
    disks.capacities[2] -= 12 * SHARD_BYTES;
    let end = harness.now + seconds(60);
    while !harness.nodes[2].disk.quarantined.is_empty() {
        assert!(harness.now < end, "the old files are kept for ever");
        disks.run(&mut harness, Duration::from_millis(100));
    }
    let copied = shards_on(&harness, 2).len();
    disks.capacities[2] = capacity;
    disks.run(&mut harness, seconds(30));
    assert_eq!((shards_on(&harness, 2).len(), disks.ever_full[2]), (12, false));
    copied
}

#[test]
fn files_in_quarantine_are_deleted_early_only_when_no_more_replicas_fit_beside_them() {
    assert_eq!([2000, 5000].map(shards_copied_before_quarantine_is_deleted), [7, 12]);
}
