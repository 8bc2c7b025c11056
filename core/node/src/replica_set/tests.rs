use tallyport_model::{
    ClusterId, Timestamp,
    disk::{Applied, Cut, DiskEvent, DiskVerification, Membership, ReplicaRecord},
    placement::{Assignment, ShardMap},
};

use super::*;
use crate::{
    Config, Input, Tuning, Worker, WorkerMessage,
    worker_message::{SupervisorCommand, WorkerMessageKind},
};

const GROUP: GroupId = GroupId(0);

fn replica(node: u64) -> ReplicaId {
    ReplicaId::new(NodeId(node), 0)
}

/// A replica has ten commits, all trimmed from its log. It meets damage, and then the map lets it go.
/// Returns whether it is deleted, and whether its node starts again.
fn release_after_damage(cut_at: Option<u64>, is_diverged: bool) -> (bool, bool) {
    let position = Position { term: 1, index: 10 };
    let record = ReplicaRecord {
        replica: replica(1),
        term: 1,
        vote: None,
        commit: position.index,
        terms: vec![position],
        initial_voters: Vec::new(),
        verification: DiskVerification { is_diverged, ..DiskVerification::default() },
    };
    let membership = Membership { voters: [1, 2, 3].map(replica).into(), ..Membership::default() };
    let applied = Some(Applied { replica: replica(1), position, membership });
    let replicas = vec![RecoveredReplica { group: GROUP, record, last_index: None, applied }];
    let config = Config {
        node: NodeId(1),
        identity: Default::default(),
        index: 0,
        workers: 1,
        seed: 1,
        wall: Timestamp(1),
        memory: 1 << 20,
        echo_local: false,
        tuning: Tuning::default(),
    };
    let (recovered, now) = (Recovered { replicas, ..Recovered::default() }, Instant(1000));
    let mut worker = Worker::new(config, &recovered, now).unwrap();

    let adopt = |version: u16, first: u64, cuts: Vec<Cut>| {
        let assignment = Arc::new(Assignment {
            target: [first, 2, 3].map(replica).into(),
            leaving: Vec::new(),
            initial_voters: Vec::new(),
            generation: version,
            rebuild: None,
            replicas_before_loss: 0,
            defers_promotion: false,
            cuts,
        });
        let map = Arc::new(ShardMap {
            cluster: ClusterId(7),
            version: version.into(),
            stamp: 0,
            shards: 1,
            members: BTreeMap::new(),
            groups: [(GROUP, assignment.clone()), (GroupId::MAP, assignment)].into(),
            users: Arc::default(),
            lineage: Default::default(),
            properties: Default::default(),
        });
        let own = ReplicaAssignment { group: GROUP, replica: replica(1), initial_voters: vec![] };
        let replica_assignments = (first == 1).then_some(own).into_iter().collect();
        let view = Arc::new(PlacementView { map, replica_assignments });
        let command = WorkerMessageKind::SupervisorCommand(SupervisorCommand::Adopt(view));
        Input::WorkerMessage(WorkerMessage(Box::new(command)))
    };
    let cut = cut_at.map(|index| Cut { term: 1 << 20, last: Position { term: 1, index } });
    let damage = DiskEvent::Damaged { group: Some(GROUP), detail: "a bad checksum".into() };
    for input in [adopt(1, 1, vec![]), Input::Disk(damage), adopt(2, 4, Vec::from_iter(cut))] {
        worker.handle(now, input);
        worker.run_parts(now, &mut |_, _| None);
    }
    let effects: Vec<_> = worker.effects().collect();
    let deletes =
        |it: &Effect| matches!(it, Effect::Disk(DiskRequest::Replica { work: DiskOp::Drop, .. }));
    let restarts = |it: &Effect| matches!(it, Effect::Stop(Stop::Damaged(_)));
    (effects.iter().any(deletes), effects.iter().any(restarts))
}

#[test]
fn a_damaged_replica_is_deleted_only_if_its_shard_has_all_of_its_commits() {
    assert_eq!(release_after_damage(None, false), (true, false));
    assert_eq!(release_after_damage(Some(10), false), (true, false));
    assert_eq!(release_after_damage(Some(9), false), (false, true));
}

#[test]
fn a_diverged_replica_is_kept_even_if_it_meets_damage() {
    assert_eq!(release_after_damage(None, true), (false, false));
    assert_eq!(release_after_damage(Some(9), true), (false, false));
}
