//! A machine that runs short is not a damaged disk. This test has a process to itself, since it
//! takes away all of that process's file descriptors.

use std::{path::Path, sync::mpsc};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tallyport_model::{
    GroupId, NodeId, ReplicaId,
    disk::*,
    rows::{Change, Changes, Query},
};
use tallyport_storage::{Config, Disk};

const ROW: &[u8] = b"\x01sword";

/// Opens the disk, gives it the work, closes it, and returns all that it said.
fn run(dir: &Path, work: Vec<DiskOp>, descriptors: Option<u64>) -> Vec<DiskEvent> {
    let config = Config { reserve: Some(0), ..Config::new(dir, 32 << 20, 1) };
    let (sender, events) = mpsc::channel();
    let (disk, _) = Disk::open(&config, move |_, batch| sender.send(batch).unwrap()).unwrap();
    let usual = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: descriptors.or(usual.current), ..usual })
        .unwrap();
    let request = |work| DiskRequest::Replica { group: GroupId(0), replica: replica(), work };
    disk.submit(work.into_iter().map(request));
    drop(disk);
    setrlimit(Resource::Nofile, usual).unwrap();
    events.iter().flatten().collect()
}

fn replica() -> ReplicaId {
    ReplicaId::new(NodeId(7), 1)
}

/// A value so large that it is kept in a file of its own, which is opened when it is first read.
fn store_a_large_value() -> Vec<DiskOp> {
    let (replica, terms, initial_voters) = (replica(), Vec::new(), Vec::new());
    let record = Some(ReplicaRecord {
        replica,
        term: 1,
        vote: None,
        commit: 0,
        terms,
        initial_voters,
        verification: Default::default(),
    });
    let (position, membership) = (Position { term: 1, index: 1 }, Membership::default());
    let mut body = Changes::default();
    body.push(Change::Put { row: ROW, value: &[3; 8192] });
    vec![
        DiskOp::Append(Append {
            write: 1,
            discard: Discard::Nothing,
            record: record.map(Box::new),
            commit: 0,
            entries: Vec::new(),
        }),
        DiskOp::Checkpoint {
            bodies: vec![body.take()],
            applied: Applied { replica, position, membership },
        },
    ]
}

#[test]
fn a_read_that_finds_no_file_descriptor_costs_no_replica() {
    let dir = tempfile::tempdir().unwrap();
    run(dir.path(), store_a_large_value(), None);
    let read_twice = || {
        vec![
            DiskOp::Load { load: 1, query: Query::Row(ROW.into()) },
            DiskOp::OpenSnapshot { snapshot: 1 },
            DiskOp::ReadSnapshot { snapshot: 1, after: None, max_bytes: 1 },
        ]
    };
    let rows_read = |event: &DiskEvent| match event {
        DiskEvent::Replica { done: DiskCompletion::Loaded { rows, .. }, .. } => rows.len(),
        DiskEvent::Replica { done: DiskCompletion::SnapshotRead { rows, .. }, .. } => {
            rows.iter().count()
        }
        DiskEvent::Damaged { detail, .. } => panic!("this was taken for damage: {detail}"),
        _ => 0,
    };
    for (descriptors, rows) in [(Some(0), 0), (None, 2)] {
        assert_eq!(
            run(dir.path(), read_twice(), descriptors).iter().map(rows_read).sum::<usize>(),
            rows
        );
    }
}
