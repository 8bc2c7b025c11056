//! The replicated shard map, stored as rows of its own Raft group.
//!
//! Edits go into a draft at once, so that later ones build on them, and into the committed map when
//! their entry commits. The latest deltas are rows too, so that a new planner need not send whole
//! maps to the nodes that were a moment behind.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    sync::Arc,
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tallyport_model::{
    Blob, ClusterId, GroupId, NodeId,
    codec::{self, Malformed},
    consistency::Consistency,
    placement::{Assignment, Delta, Member, Property, Role, ShardMap},
    rows::{Change, Changes, Query, Row},
    users::Users,
    verify,
};

use super::{
    liveness::SyncSeq,
    run_records::{RunRecord, RunRecords},
};
use crate::limits::map_store::KEPT_DELTAS;

/// The query with which a new leader of the map's group loads all of its rows.
pub fn map_query() -> Query {
    Query::Prefix(Blob::default())
}

/// A row's name. It is stored, so the variants must keep their order.
#[derive(Serialize, Deserialize)]
enum Name {
    Member(NodeId),
    Group(GroupId),
    SyncSeq(NodeId),
    /// By version, modulo [`KEPT_DELTAS`].
    Delta(u64),
    Users,
    /// Stored groups may have this row, which nothing reads.
    Unused,
    Run(NodeId),
    Properties,
}

#[cfg(test)]
tallyport_golden::stored_types!(Name, SyncSeq, Delta);

pub(super) struct MapStore {
    draft: ShardMap,
    /// Edits not yet proposed.
    edits: Delta,
    sync_seqs: BTreeMap<NodeId, SyncSeq>,
    pub runs: RunRecords,
    /// The group has no rows yet, so the next entry carries the whole founding map.
    blank: bool,
    /// The deltas in entries that have not committed, by entry.
    proposed: VecDeque<(u64, Arc<Delta>)>,
    batches: u64,
    committed: Arc<ShardMap>,
    /// Each applies to the result of the one before, and the last gives the committed map.
    history: VecDeque<Arc<Delta>>,
}

impl MapStore {
    /// `cached` is this node's copy. If there are no rows then no planner has ever committed, so
    /// it is the founding map. The cluster and the lineage are the copy's, since a group has only one.
    pub fn load(
        rows: Vec<Row>,
        cached: &ShardMap,
    ) -> Result<(MapStore, Vec<(NodeId, SyncSeq)>), Malformed> {
        let blank = rows.is_empty();
        let mut map = cached.clone();
        if blank {
            assert!(map.is_founding(), "the map's group has lost its rows");
        } else {
            map.members.clear();
            map.groups.clear();
            (map.users, map.properties) = Default::default();
        }
        let (mut sync_seqs, mut history) = (Vec::new(), Vec::<Arc<Delta>>::new());
        let mut runs = RunRecords::default();
        for Row { name, value } in rows {
            match codec::decode(&name)? {
                Name::Member(node) => drop(map.members.insert(node, codec::decode(&value)?)),
                Name::Group(group) => drop(map.groups.insert(group, codec::decode(&value)?)),
                // A copy of a cluster begins with whatever its disks hold, however much further the
                // original's had got by the time that this row was copied.
                Name::SyncSeq(node) => match codec::decode::<(ClusterId, SyncSeq)>(&value)? {
                    (cluster, sync_seq) if cluster == map.cluster => {
                        sync_seqs.push((node, sync_seq))
                    }
                    _ => {}
                },
                Name::Run(node) => match codec::decode::<(ClusterId, RunRecord)>(&value)? {
                    (cluster, run) if cluster == map.cluster => runs.load(node, run),
                    _ => {}
                },
                Name::Delta(_) => history.push(Arc::new(Delta::decode(&value)?)),
                Name::Properties => map.properties = codec::decode(&value)?,
                Name::Users => map.users = codec::decode(&value)?,
                Name::Unused => {}
            }
        }
        map.count_shards();
        if !map.is_sound() {
            return Err(Malformed::new("the replicated shard map is incomplete"));
        }
        history.sort_by_key(|delta| delta.version);
        // A stored group's versions may have gaps, after which the rows were not overwritten in order.
        let gap = history.windows(2).rposition(|pair| pair[1].base != pair[0].stamp());
        history.drain(..gap.map_or(0, |before| before + 1));
        if let Some(last) = history.last() {
            (map.version, map.stamp) = (last.version, last.stamp());
        }
        let map_store = MapStore {
            committed: Arc::new(map.clone()),
            draft: map,
            edits: Delta::default(),
            sync_seqs: BTreeMap::new(),
            runs,
            blank,
            proposed: VecDeque::new(),
            batches: 0,
            history: history.into(),
        };
        Ok((map_store, sync_seqs))
    }

    pub fn draft(&self) -> &ShardMap {
        &self.draft
    }

    pub fn committed_map(&self) -> &Arc<ShardMap> {
        &self.committed
    }

    /// `None` if some are no longer kept.
    pub fn deltas_after(&self, version: u64) -> Option<Vec<Arc<Delta>>> {
        let first = self.history.partition_point(|delta| delta.version <= version);
        (version.saturating_add(1) >= self.first_kept())
            .then(|| self.history.range(first..).cloned().collect())
    }

    /// The version that the oldest delta gives, or that the first one will.
    fn first_kept(&self) -> u64 {
        self.history.front().map_or(self.committed.version + 1, |delta| delta.version)
    }

    /// Whether the deltas that are kept lead from this map to the committed one.
    pub fn follows_from(&self, version: u64, stamp: u64) -> bool {
        version <= self.committed.version
            && (stamp == self.committed.stamp || self.history.iter().any(|it| it.base == stamp))
    }

    pub fn set_member(&mut self, member: Member) {
        let (node, member) = (member.profile.id, Arc::new(member));
        self.draft.members.insert(node, member.clone());
        self.edits.members.insert(node, Some(member));
    }

    pub fn set_role(&mut self, node: NodeId, role: Role) {
        self.set_member(Member { profile: self.draft.members[&node].profile.clone(), role });
    }

    pub fn forget(&mut self, node: NodeId) {
        self.draft.members.remove(&node);
        self.sync_seqs.remove(&node);
        self.runs.forget(node);
        self.edits.members.insert(node, None);
    }

    pub fn edit_group(&mut self, group: GroupId, edit: impl FnOnce(&mut Assignment)) {
        let assignment = self.draft.groups.get_mut(&group).expect("groups are never removed");
        edit(Arc::make_mut(assignment));
        self.edits.groups.insert(group, assignment.clone());
    }

    pub fn set_users(&mut self, users: Arc<Users>) {
        self.draft.users = users.clone();
        self.edits.users = Some(users);
    }

    /// Adds the group of a new shard. The same edit must record its split.
    pub fn add_group(&mut self, group: GroupId, assignment: Assignment) {
        let assignment = Arc::new(assignment);
        let old = self.draft.groups.insert(group, assignment.clone());
        assert!(old.is_none(), "{group:?} is added to the map twice");
        self.edits.groups.insert(group, assignment);
    }

    pub fn set_property(&mut self, property: Property) {
        let property = Arc::new(property);
        self.draft.properties.set(property.clone());
        self.edits.properties.set(property);
        self.draft.count_shards();
    }

    /// Sync sequence numbers are no part of the map, so they make no new version.
    pub fn save_sync_seqs(&mut self, sync_seqs: impl Iterator<Item = (NodeId, SyncSeq)>) {
        self.sync_seqs.extend(sync_seqs);
    }

    pub fn take_batch(&mut self) -> Option<Bytes> {
        let edited = self.blank || self.edits != Delta::default();
        if !edited && self.sync_seqs.is_empty() && !self.runs.has_unproposed() {
            return None;
        }
        self.batches += 1;
        let mut changes = Changes::default();
        if self.blank || !self.edits.properties.is_empty() {
            put(&mut changes, Name::Properties, &self.draft.properties);
        }
        if mem::take(&mut self.blank) {
            for (&node, member) in &self.draft.members {
                put(&mut changes, Name::Member(node), member);
            }
            for (&group, assignment) in &self.draft.groups {
                put(&mut changes, Name::Group(group), assignment);
            }
            // A map that a recovery wrote may have users already.
            put(&mut changes, Name::Users, &self.draft.users);
        }
        for (node, sync_seq) in mem::take(&mut self.sync_seqs) {
            put(&mut changes, Name::SyncSeq(node), &(self.draft.cluster, sync_seq));
        }
        for (node, run) in self.runs.propose(self.batches) {
            put(&mut changes, Name::Run(node), &(self.draft.cluster, run));
        }
        if edited {
            let version = self.draft.version + 1;
            let delta = Delta { version, base: self.draft.stamp, ..mem::take(&mut self.edits) };
            (self.draft.version, self.draft.stamp) = (version, delta.stamp());
            put_delta(&mut changes, &delta);
            self.proposed.push_back((self.batches, Arc::new(delta)));
        }
        Some(changes.take())
    }

    /// Checks that the history, the committed map, the proposals and the draft follow one another.
    pub fn verify(&self) -> Consistency {
        let proposed = || self.proposed.iter().map(|(_, delta)| delta);
        let follows = |version: u64, next: &Arc<Delta>| next.version > version;
        let deltas = self.history.iter().chain(proposed());
        let is_in_order = deltas.is_sorted_by(|earlier, later| follows(earlier.version, later))
            && proposed().next().is_none_or(|first| follows(self.committed.version, first))
            && self.history.back().is_none_or(|last| last.version == self.committed.version);
        let stamp = proposed()
            .try_fold(self.committed.stamp, |base, it| (it.base == base).then(|| it.stamp()));
        let last = proposed().next_back().map_or(self.committed.version, |delta| delta.version);
        let leads_to_draft = (stamp, last) == (Some(self.draft.stamp), self.draft.version);
        verify!(
            is_in_order && leads_to_draft,
            "the map's deltas do not lead to version {}",
            self.draft.version
        );
        Ok(())
    }

    /// Returns the deltas that this commits.
    pub fn committed(&mut self, batch: u64) -> Vec<Arc<Delta>> {
        let count = self.proposed.iter().take_while(|(entry, _)| *entry <= batch).count();
        let deltas: Vec<_> = self.proposed.drain(..count).map(|(_, delta)| delta).collect();
        for delta in &deltas {
            assert_eq!(delta.base, self.committed.stamp, "a delta commits on another map");
            Arc::make_mut(&mut self.committed).apply(delta);
            self.history.push_back(delta.clone());
        }
        self.history.drain(..self.history.len().saturating_sub(KEPT_DELTAS as usize));
        deltas
    }
}

fn put_delta(changes: &mut Changes, delta: &Delta) {
    for (&node, member) in &delta.members {
        if let Some(member) = member {
            put(changes, Name::Member(node), member);
        } else {
            for name in [Name::Member(node), Name::SyncSeq(node), Name::Run(node)] {
                changes.push(Change::Delete { row: &codec::encode(&name) });
            }
        }
    }
    for (&group, assignment) in &delta.groups {
        put(changes, Name::Group(group), assignment);
    }
    if let Some(users) = &delta.users {
        put(changes, Name::Users, users);
    }
    let row = &codec::encode(&Name::Delta(delta.version % KEPT_DELTAS));
    changes.push(Change::Put { row, value: &delta.encode() });
}

fn put(changes: &mut Changes, name: Name, value: &impl Serialize) {
    changes.push(Change::Put { row: &codec::encode(&name), value: &codec::encode(value) });
}

#[cfg(test)]
mod tests {
    use tallyport_model::placement::Message;

    use super::*;
    use crate::{Identity, Tuning, layout, local_map_store::Record};

    #[test]
    fn properties_survive_a_new_planner_a_message_and_a_restart() {
        let node = Identity::default().profile(NodeId(1), 1);
        let first =
            layout::first_map(ClusterId(1), vec![node], Default::default(), &Tuning::default());
        let (mut store, _) = MapStore::load(Vec::new(), &first).unwrap();
        let mut rows = BTreeMap::new();
        for property in [Property::Replicas(5), Property::LeaderZones(vec!["a".into()])] {
            store.set_property(property);
            for change in Changes::decode(&store.take_batch().unwrap()) {
                let Ok(Change::Put { row, value }) = change else { panic!("{change:?}") };
                rows.insert(row.to_vec(), value.to_vec());
            }
        }
        store.committed(2);
        let map = store.committed_map();
        assert_eq!(**map, *store.draft());
        assert!(!map.properties.is_empty());

        let rows = rows.iter().map(|it| Row { name: it.0[..].into(), value: it.1[..].into() });
        let (next, _) = MapStore::load(rows.collect(), &first).unwrap();
        assert_eq!(next.committed_map(), map);
        let sent = codec::decode(&codec::encode(&Message::Map(map.clone()))).unwrap();
        assert!(matches!(sent, Message::Map(received) if received == *map));
        let saved = Record { map: Some(map.clone()), ..Record::default() }.encode();
        assert_eq!(Record::decode(Some(&saved)).unwrap().map.as_ref(), Some(map));
    }
}
