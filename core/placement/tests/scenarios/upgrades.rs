//! Raising the cluster version.

use tallyport_model::{
    GroupId,
    placement::{AdminAnswer, AdminRequest},
    version::{ClusterVersion, NEXT_RELEASE, Version},
};
use tallyport_placement::{Stop, required_version};

use crate::harness::{Harness, seconds};

const OLD: Version = Version::NEWEST;
const NEXT: Version = NEXT_RELEASE.version;
const FINALIZE: AdminRequest = AdminRequest::Finalize(NEXT);

fn install(harness: &mut Harness, node: usize, speaks: Version) {
    harness.kill(node);
    harness.nodes[node].identity.release.speaks = speaks;
    harness.start(node);
}

/// Three nodes that run the next release at today's version, the one that plans, and another.
fn upgraded() -> (Harness, usize, usize) {
    let mut harness = Harness::formed(3);
    (0..3).for_each(|node| install(&mut harness, node, NEXT));
    assert_eq!(harness.await_stable(seconds(60)).version, ClusterVersion::at(OLD));
    let planner = harness.leader_of(GroupId::MAP).unwrap();
    (harness, planner, (planner + 1) % 3)
}

fn on_disks(harness: &Harness) -> Vec<Version> {
    harness.nodes.iter().map(|node| required_version(node.disk.record.as_deref())).collect()
}

#[test]
fn a_disk_of_an_earlier_release_requires_the_oldest_version_once_opened_even_alone() {
    for (prefix, version) in [(&[][..], Version::FIRST), (&[2, 2], Version(2))] {
        let mut harness = Harness::formed(3);
        (0..3).for_each(|node| harness.kill(node));
        // A record begins with the version that it requires, unless that is the first.
        let record = harness.nodes[0].disk.record.as_mut().unwrap();
        *record = [prefix, &record[2..]].concat().into();
        assert_eq!(on_disks(&harness)[0], version);
        harness.start(0);
        harness.run(seconds(1));
        assert_eq!(on_disks(&harness)[0], Version::OLDEST);
    }
}

#[test]
fn a_cluster_is_formed_at_the_newest_version_that_all_its_nodes_speak() {
    for (upgraded, version) in [(2, OLD), (3, NEXT)] {
        let mut harness = Harness::unformed(1, 3);
        (0..upgraded).for_each(|node| install(&mut harness, node, NEXT));
        harness.form();
        assert_eq!(harness.status().version, ClusterVersion::at(version));
    }
}

#[test]
fn nothing_is_required_while_a_member_is_older_or_down() {
    let (mut harness, planner, other) = upgraded();
    harness.kill(other);
    harness.run(seconds(3));
    assert!(matches!(harness.insist(planner, FINALIZE), AdminAnswer::Waiting(_)));
    install(&mut harness, other, OLD);
    assert!(matches!(harness.insist(planner, FINALIZE), AdminAnswer::Waiting(_)));
    assert!(matches!(harness.insist(other, FINALIZE), AdminAnswer::Refused(_)));
    assert_eq!(on_disks(&harness), [OLD; 3]);

    // The requests that came to nothing are not remembered.
    install(&mut harness, other, NEXT);
    assert_eq!(harness.await_stable(seconds(60)).version, ClusterVersion::at(OLD));
    assert_eq!(harness.insist(other, FINALIZE), AdminAnswer::Configured);
    assert_eq!(on_disks(&harness), [NEXT; 3]);
}

#[test]
fn a_node_that_goes_back_during_finalize_is_stopped_and_no_new_form_is_used_until_it_returns() {
    let (mut harness, planner, other) = upgraded();
    harness.kill(other);
    harness.submit(planner, FINALIZE);
    install(&mut harness, other, OLD);
    harness.run(seconds(10));
    assert_eq!(harness.nodes[other].stops, [Stop::OldRelease(NEXT)]);
    assert_eq!(harness.status().version, ClusterVersion { required: NEXT, active: OLD });

    // Another planner ends the upgrade unasked.
    install(&mut harness, planner, NEXT);
    install(&mut harness, other, NEXT);
    harness.await_status(seconds(10), |status| status.version == ClusterVersion::at(NEXT));
}

#[test]
fn a_decommissioned_node_holds_nothing_up() {
    let (mut harness, planner, _) = upgraded();
    harness.add();
    harness.await_status(seconds(10), |status| status.nodes.len() == 4);
    harness.await_stable(seconds(120));
    harness.kill(3);
    assert_eq!(harness.decommission(planner, 3), AdminAnswer::Decommissioned);
    assert_eq!(harness.insist(planner, FINALIZE), AdminAnswer::Configured);
}

#[test]
fn a_version_is_active_only_once_it_is_on_every_disk() {
    let (mut harness, planner, other) = upgraded();
    harness.stalled_disk = Some(other);
    assert!(matches!(harness.insist(planner, FINALIZE), AdminAnswer::Waiting(_)));
    harness.stalled_disk = None;
    harness.await_status(seconds(10), |status| status.version == ClusterVersion::at(NEXT));
    assert_eq!(on_disks(&harness), [NEXT; 3]);
}
