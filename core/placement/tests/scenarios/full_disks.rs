//! Replicas leave full disks, and go only where they fit.

use std::{sync::Arc, time::Duration};

use tallyport_model::{GroupId, disk::DiskUsage};

use crate::rig::{Rig, seconds};

const SHARD_BYTES: u64 = 100;

/// Each node's disk, whose free space follows from the replicas that the node runs.
struct Disks {
    capacities: Vec<u64>,
    /// What a shard's leader believes it to take. A copy takes `SHARD_BYTES` in any case.
    estimate: u64,
    ever_full: Vec<bool>,
}

impl Disks {
    fn new(capacities: &[u64]) -> Disks {
        let ever_full = vec![false; capacities.len()];
        Disks { capacities: capacities.into(), estimate: SHARD_BYTES, ever_full }
    }

    fn run(&mut self, rig: &mut Rig, time: Duration) {
        let end = rig.now + time;
        while rig.now < end {
            for node in 0..rig.nodes.len() {
                let held = shards_on(rig, node);
                let room = self.capacities[node].checked_sub(held.len() as u64 * SHARD_BYTES);
                self.ever_full[node] |= room.is_none();
                let size = if node < 3 { self.estimate } else { SHARD_BYTES };
                let sizes = held.into_iter().map(|shard| (shard, size)).collect();
                rig.with_agent(node, |agent, _| {
                    agent.set_disk_full(room.is_none());
                    agent.set_disk_usage(Arc::new(DiskUsage { room: room.unwrap_or(0), sizes }));
                });
            }
            rig.step();
        }
    }
}

fn shards_on(rig: &Rig, node: usize) -> Vec<GroupId> {
    let duties = rig.nodes[node].view.iter().flat_map(|view| &view.duties);
    duties.map(|duty| duty.group).filter(|&group| group != GroupId::MAP).collect()
}

/// Three nodes hold twelve shards, and then the other nodes of `disks` are added.
fn grow(disks: &mut Disks) -> Rig {
    let mut rig = Rig::formed(3);
    disks.run(&mut rig, seconds(2));
    (3..disks.capacities.len()).for_each(|_| rig.add());
    disks.run(&mut rig, seconds(90));
    rig
}

#[test]
fn nodes_added_to_full_ones_take_more_than_an_even_share_if_they_must() {
    let mut disks = Disks::new(&[350, 350, 350, 5000, 5000, 5000]);
    let mut rig = grow(&mut disks);
    let status = rig.status();
    assert!(status.healthy && status.shards.moving == 0, "{}", status.verdict);

    let version = rig.map().version;
    disks.run(&mut rig, seconds(30));
    assert_eq!(rig.map().version, version, "replicas keep moving");
}

#[test]
fn one_added_node_cures_three_full_ones() {
    for capacity in [850, 950] {
        let status = grow(&mut Disks::new(&[capacity, capacity, capacity, 5000])).status();
        assert!(status.healthy, "with disks of {capacity}: {}", status.verdict);
    }
}

#[test]
fn neither_balance_nor_repair_fills_a_small_disk() {
    let mut disks = Disks::new(&[5000, 5000, 5000, 450]);
    let mut rig = grow(&mut disks);
    assert_eq!(shards_on(&rig, 3).len(), 3);
    rig.kill(2);
    disks.run(&mut rig, seconds(60));
    assert_eq!((shards_on(&rig, 3).len(), disks.ever_full[3]), (4, false));
}

#[test]
fn a_dead_nodes_replicas_are_not_rebuilt_on_a_full_one() {
    let mut rig = Rig::formed(3);
    rig.add();
    rig.with_agent(3, |agent, _| agent.set_disk_full(true));
    rig.kill(2);
    rig.run(seconds(60));
    assert_eq!(shards_on(&rig, 3), []);

    rig.with_agent(3, |agent, _| agent.set_disk_full(false));
    rig.run(seconds(20));
    assert_eq!(shards_on(&rig, 3).len(), 12);
}

#[test]
fn a_copy_that_is_larger_than_estimated_is_called_off_and_not_repeated() {
    let mut disks = Disks { estimate: 1, ..Disks::new(&[5000, 5000, 5000, 50]) };
    let mut rig = Rig::formed(3);
    rig.tuning.dead_after = seconds(600);
    rig.groups.values_mut().for_each(|group| group.copy_time = Some(seconds(5)));
    (0..3).for_each(|node| rig.restart_with(node, rig.nodes[node].disk.clone()));
    rig.add();
    disks.run(&mut rig, seconds(120));
    let version = rig.map().version;
    disks.run(&mut rig, seconds(60));
    assert!(disks.ever_full[3] && rig.status().healthy);
    assert_eq!((rig.map().version, shards_on(&rig, 3)), (version, vec![]));
}

/// Node 2 has rejoined beside its old files, which take the room of twelve shards. Returns how many
/// shards it held when it deleted them.
fn shards_copied_before_quarantine_is_deleted(capacity: u64) -> usize {
    let (mut rig, mut disks) = (Rig::formed(3), Disks::new(&[5000, 5000, capacity]));
    disks.run(&mut rig, seconds(2));
    let mut disk = rig.empty_disk();
    disk.quarantined = vec![rig.cluster.unwrap()];
    rig.restart_with(2, disk);
    disks.capacities[2] -= 12 * SHARD_BYTES;
    let end = rig.now + seconds(60);
    while !rig.nodes[2].disk.quarantined.is_empty() {
        assert!(rig.now < end, "the old files are kept for ever");
        disks.run(&mut rig, Duration::from_millis(100));
    }
    let copied = shards_on(&rig, 2).len();
    disks.capacities[2] = capacity;
    disks.run(&mut rig, seconds(30));
    assert_eq!((shards_on(&rig, 2).len(), disks.ever_full[2]), (12, false));
    copied
}

#[test]
fn files_in_quarantine_are_deleted_early_only_when_no_more_replicas_fit_beside_them() {
    assert_eq!([2000, 5000].map(shards_copied_before_quarantine_is_deleted), [7, 12]);
}
