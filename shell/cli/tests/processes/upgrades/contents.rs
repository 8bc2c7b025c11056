//! All that a stopped node's directory holds, as this build's storage reads it.

use std::{collections::BTreeMap, path::Path, sync::mpsc};

use tallyport_model::{
    GroupId,
    disk::{Applied, DiskCompletion, DiskEvent, DiskOp, DiskRequest, Entry, ReplicaRecord},
    rows::{Query, Row},
};
use tallyport_storage::{Config, Disk, OpenError};

use crate::harness::TIMEOUT;

#[derive(PartialEq)]
pub struct Contents {
    node: Option<Vec<u8>>,
    sync_seq: u64,
    pub replicas: BTreeMap<GroupId, Replica>,
}

#[derive(PartialEq)]
pub struct Replica {
    record: ReplicaRecord,
    pub applied: Applied,
    pub entries: Vec<Entry>,
    pub rows: Vec<Row>,
}

pub fn read(dir: &Path) -> Contents {
    let (sender, events) = mpsc::channel();
    let deliver = move |_, all: Vec<_>| all.into_iter().for_each(|event| _ = sender.send(event));
    // A process that another test's thread is starting shares this one's file locks for a moment.
    let is_locked = |error: &OpenError| {
        matches!(error, OpenError::Locked) || error.to_string().contains("Failed to lock file")
    };
    let open = || Disk::open(&Config::new(dir, 64 << 20, 1), deliver.clone());
    let (disk, recovered) = tallyport_server::retry_while_held(open, is_locked).unwrap();
    let mut replicas = BTreeMap::new();
    for found in recovered.replicas {
        let (group, record) = (found.group, found.record);
        let ask = |work| {
            disk.submit([DiskRequest::Replica { group, replica: record.replica, work }]);
            loop {
                if let DiskEvent::Replica { done, .. } = events.recv_timeout(TIMEOUT).unwrap() {
                    return done;
                }
            }
        };
        let (first, last) = (record.terms[0].index + 1, found.last_index.unwrap());
        let fetch = DiskOp::Fetch { fetch: 0, first, last, max_bytes: usize::MAX };
        let DiskCompletion::Fetched { entries, .. } = ask(fetch) else { panic!() };
        assert_eq!(entries.len() as u64, last + 1 - first);
        let mut rows = Vec::new();
        for first_byte in 0..=5 {
            let query = Query::Prefix([first_byte][..].into());
            let loaded = ask(DiskOp::Load { load: 0, query });
            let DiskCompletion::Loaded { rows: more, .. } = loaded else { panic!() };
            rows.extend(more);
        }
        replicas.insert(group, Replica { record, applied: found.applied.unwrap(), entries, rows });
    }
    Contents { node: recovered.node.map(Vec::from), sync_seq: recovered.sync_seq, replicas }
}
