//! The log half of a simulated disk. All that it holds is durable.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use tallyport_model::{
    GroupId,
    disk::{Append, Discard, Entry, ReplicaRecord},
    sync_clock::SyncClock,
};

#[derive(Clone)]
pub struct ReplicaLog {
    pub record: ReplicaRecord,
    pub entries: VecDeque<Entry>,
}

impl ReplicaLog {
    pub fn last_index(&self) -> Option<u64> {
        self.entries.back().map(|entry| entry.position.index)
    }
}

#[derive(Clone, Default)]
pub struct Log {
    pub replicas: BTreeMap<GroupId, ReplicaLog>,
    pub node: Option<Bytes>,
    pub sync_seq: u64,
    pub sync_clock: SyncClock,
}

impl Log {
    pub fn append(&mut self, group: GroupId, append: Append) {
        let Append { discard, record, commit, entries, .. } = append;
        let record = record.map(|it| *it);
        assert!(record.is_some() || discard == Discard::Nothing, "a discard came with no record");
        let log = self.replicas.entry(group).or_insert_with(|| ReplicaLog {
            record: record.clone().expect("a replica's first write has a record"),
            entries: VecDeque::new(),
        });
        match discard {
            Discard::Nothing => {}
            Discard::Through(index) => log.entries.retain(|entry| entry.position.index > index),
            Discard::Everything => log.entries.clear(),
        }
        if let Some(record) = record {
            log.record = record;
        }
        log.record.commit = log.record.commit.max(commit);
        for entry in entries {
            let index = entry.position.index;
            while log.entries.pop_back_if(|it| it.position.index >= index).is_some() {}
            assert!(log.last_index().is_none_or(|last| last + 1 == index), "a gap before {index}");
            log.entries.push_back(entry);
        }
    }

    pub fn fetch(&self, group: GroupId, first: u64, last: u64, max_bytes: usize) -> Vec<Entry> {
        let Some(log) = self.replicas.get(&group) else { return Vec::new() };
        let from_first = log.entries.iter().skip_while(|entry| entry.position.index != first);
        let (mut entries, mut bytes) = (Vec::new(), 0);
        for entry in from_first.take_while(|entry| entry.position.index <= last) {
            entries.push(entry.clone());
            bytes += entry.body.len();
            if bytes >= max_bytes {
                break;
            }
        }
        entries
    }
}
