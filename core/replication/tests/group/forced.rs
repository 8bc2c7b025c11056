//! A survivor is forced to be the only voter. Node 0 leads when a story begins.

use tallyport_model::{
    GroupId, Instant,
    disk::{Applied, DiskRequest, Position, RecoveredReplica, ReplicaRecord, Work},
};
use tallyport_replication::{Effect, Group, Tuning};

use crate::harness::{Rig, replica};

const TERM: u64 = 1 << 32;

fn force(rig: &mut Rig, node: usize) {
    rig.group(node).force_sole_voter(TERM);
    rig.set_target(&[node], None);
}

#[test]
fn a_forced_survivor_keeps_the_commits_that_it_never_heard_were_committed() {
    let mut rig = Rig::new();
    rig.kill(1);
    rig.write(5);
    rig.kill(0);
    let before = rig.report(2);
    assert!(before.committed < before.last_index);
    rig.run(3000);
    assert!(!rig.report(2).elected);

    force(&mut rig, 2);
    // The harness checks that a new leader has every committed row.
    rig.within(1000, |rig| rig.leader() == Some(2));
    rig.set_target(&[2, 3, 4], None);
    rig.write(5);
    rig.within(5000, |rig| rig.is_settled());
}

#[test]
fn forcing_may_be_repeated_across_a_crash_at_any_moment() {
    for millis in (0..60).step_by(2).chain([300, 1000]) {
        let mut rig = Rig::new();
        rig.write(30);
        rig.run(10);
        rig.kill(0);
        rig.kill(1);
        force(&mut rig, 2);
        rig.run(millis);
        rig.restart(2);
        force(&mut rig, 2);
        rig.within(2000, |rig| rig.leader() == Some(2));
        let term = rig.report(2).term;
        force(&mut rig, 2);
        rig.write(1);
        assert_eq!(rig.report(2).term, term);
    }
}

#[test]
fn a_group_can_be_forced_at_any_step_of_a_move() {
    for millis in (0..1500).step_by(25) {
        let mut rig = Rig::new();
        rig.write(3);
        rig.set_target(&[0, 3, 4], None);
        rig.run(millis);
        (1..5).for_each(|node| rig.kill(node));
        force(&mut rig, 0);
        rig.within(2000, |rig| rig.report(0).term > TERM && rig.is_settled());
        rig.write(1);
    }
}

#[test]
fn a_survivor_whose_files_look_restored_can_be_forced() {
    let mut rig = Rig::new();
    rig.write(3);
    rig.run(10);
    let copy = rig.nodes[2].disk.clone();
    rig.kill(0);
    rig.kill(1);
    rig.restore(2, copy);
    assert!(rig.group(2).log_state().is_none(), "it is too early to say");
    rig.run(3000);
    assert!(rig.group(2).log_state().is_some_and(|log| log.has_rows && !log.can_vote));
    force(&mut rig, 2);
    rig.write(1);
}

/// Their nodes are fenced off as well, but the group does not depend on that.
#[test]
fn the_old_majority_cannot_disturb_the_rebuilt_group() {
    let mut rig = Rig::new();
    rig.write(3);
    rig.run(10);
    rig.kill(0);
    rig.kill(1);
    force(&mut rig, 2);
    rig.write(3);
    let term = rig.report(2).term;

    // Alone they elect a leader, whose entries and requests for votes then reach the survivor.
    rig.checks_promises = false;
    rig.isolate(2);
    rig.restart(0);
    rig.restart(1);
    rig.within(3000, |rig| rig.report(0).elected || rig.report(1).elected);
    rig.cuts.retain(|&(from, _)| from == 2);
    rig.run(5000);
    let after = rig.report(2);
    assert_eq!((after.term, after.elected), (term, true));
    assert_eq!(after.membership.voters, [replica(2)]);
    assert!(rig.has_everything(2));
}

#[test]
fn a_founder_does_not_inherit_the_rows_of_an_earlier_replica() {
    let (origin, founder) = (Position { term: 1, index: 1 }, replica(0));
    let record = ReplicaRecord {
        standing: Default::default(),
        replica: founder,
        term: 1,
        vote: None,
        commit: 1,
        terms: vec![origin],
        founders: vec![founder],
    };
    let position = Position { term: 3, index: 40 };
    let applied = Some(Applied { replica: replica(1), position, membership: Default::default() });
    let found = RecoveredReplica { group: GroupId(0), record, last_index: None, applied };
    let mut group = Group::recover(found, Default::default(), 1, Tuning::default(), Instant(0));
    let wipes = |effect| {
        matches!(effect, Effect::Disk(DiskRequest::Replica { work: Work::Wipe { applied }, .. })
            if applied.replica == founder && applied.position == origin)
    };
    assert!(group.effects().any(wipes));
}
