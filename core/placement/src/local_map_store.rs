//! The node's durable record: its claim, its copy of the map, and where it last ran.
//!
//! Five kinds of change to the map are published only once they are durable:
//!
//! - This node's replica assignments. After a crash the record must never ask for a replica that
//!   was dropped, which would vote with no memory, nor omit one that has run.
//! - The users, so that no restart brings back one who was revoked. They are enforced at once.
//! - The loss or departure of a node, so that no restart trusts it or waits for it again.
//! - A new history, so that no restart takes part in the old one.
//! - The required cluster version, so that no older release starts on a disk that has newer forms.
//!
//! Requests are routed by such a map at once, unless it begins a new history, since routes need no disk.
//!
//! Other changes are published at once, and saved within `save_delay`. They are saved at once if
//! they change which nodes share this node's groups, since after a restart it could not reach a
//! node that its record does not name. So is a change to whether the cluster has several machines,
//! which the node must know if it starts while the others are down. So is the forgetting of a replaced
//! disk, since a recovery would otherwise ask for that to be named as lost.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tallyport_model::{
    ClusterId, GroupId, Instant, NodeId,
    codec::{self, Malformed},
    consistency::Consistency,
    event::Event,
    last_run::RestartNotes,
    placement::{Claim, HistoryId, Role, ShardMap},
    users::Enforced,
    verify,
    version::Version,
};

use crate::{Effect, PlacementView, ReplicaAssignment, outbox::Outbox, run_history::RunHistory};

/// A record that requires more than the first cluster version begins with this byte and that version, so
/// that a release can say why it cannot read the rest. Any other record begins with 0 or 1.
const REQUIRES: u8 = 2;
/// The made-up next release ends its records with this, which no other release can read.
#[cfg(feature = "next-release")]
const NEXT_FORM: &[u8] = b"next release";

/// The cluster version that a release must speak in order to start from this record.
pub fn required_version(record: Option<&[u8]>) -> Version {
    take_required(&mut record.unwrap_or_default()).unwrap_or_default()
}

/// The history of the map in this record, or none if it has no map that can be read.
pub fn history_in(record: Option<&[u8]>) -> HistoryId {
    let map = Record::decode(record).ok().and_then(|record| record.map);
    map.map_or(HistoryId::NONE, |map| map.lineage.current())
}

/// The shard whose split makes this one, by the map in this record.
pub fn parent_in(record: &[u8], child: GroupId) -> Option<GroupId> {
    let map = Record::decode(Some(record)).ok()?.map?;
    Some(map.slots_with(u16::MAX).origin(child)?.parent)
}

fn take_required(record: &mut &[u8]) -> Result<Version, Malformed> {
    let Some(rest) = record.strip_prefix(&[REQUIRES]) else { return Ok(Version::FIRST) };
    *record = rest;
    codec::take(record)
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Record {
    pub claim: Option<Claim>,
    pub map: Option<Arc<ShardMap>>,
    /// The node's name, and its peer address.
    pub owner: Option<(NodeId, String)>,
    /// The cluster's ID before it last moved as a whole.
    pub former_cluster: Option<ClusterId>,
    /// A peer address at which these files were found to be a copy of a running node's.
    pub duplicate_at: Option<String>,
    /// A recovery has declared this node lost, so it must never run a replica of this cluster again.
    pub declared_lost: bool,
    /// This is stored after the other fields, then the map's properties, and then the notes. Each is left
    /// out if there is no more to say.
    #[serde(skip)]
    pub runs: RunHistory,
    #[serde(skip)]
    pub notes: RestartNotes,
}

#[cfg(test)]
tallyport_golden::stored_types!(
    Record,
    RunHistory,
    tallyport_model::placement::Properties,
    RestartNotes
);

impl Record {
    pub fn decode(saved: Option<&[u8]>) -> Result<Record, Malformed> {
        let Some(mut saved) = saved else { return Ok(Record::default()) };
        take_required(&mut saved)?;
        #[cfg(feature = "next-release")]
        let mut saved = saved.strip_suffix(NEXT_FORM).unwrap_or(saved);
        let mut record: Record = codec::take(&mut saved)?;
        if !saved.is_empty() {
            record.runs = codec::take(&mut saved)?;
        }
        if !saved.is_empty() {
            let map = record.map.as_mut().ok_or_else(|| Malformed::new("a record is too long"))?;
            Arc::make_mut(map).properties = codec::take(&mut saved)?;
        }
        if !saved.is_empty() {
            record.notes = codec::decode(saved)?;
        }
        if record.map.as_ref().is_some_and(|map| !map.is_sound()) {
            return Err(Malformed::new("the saved shard map is incomplete"));
        }
        Ok(record)
    }

    pub fn encode(&self) -> Bytes {
        let version = self.map.as_ref().map(|map| map.cluster_version()).unwrap_or_default();
        let mut bytes = Vec::new();
        if version.required > Version::FIRST {
            codec::encode_into(&(REQUIRES, version.required), &mut bytes);
        }
        codec::encode_into(self, &mut bytes);
        let has_notes = self.notes != RestartNotes::default();
        let properties = self.map.as_ref().map(|map| &map.properties);
        let properties = properties.filter(|it| has_notes || !it.is_empty());
        if self.runs != RunHistory::default() || properties.is_some() {
            codec::encode_into(&self.runs, &mut bytes);
        }
        if let Some(properties) = properties {
            codec::encode_into(properties, &mut bytes);
            if has_notes {
                codec::encode_into(&self.notes, &mut bytes);
            }
        }
        #[cfg(feature = "next-release")]
        if version.allows(tallyport_model::version::NEXT_RELEASE) {
            bytes.extend(NEXT_FORM);
        }
        bytes.into()
    }

    /// Whether this is the record of a member that last ran at another peer address.
    pub fn has_moved(&self, peer: &str) -> bool {
        // mutant: moved_waits
        self.map.is_some() && self.owner.as_ref().is_some_and(|(_, address)| address != peer)
    }

    pub fn claimed_by(&self) -> Option<ClusterId> {
        self.claim.as_ref().map(|claim| claim.cluster)
    }

    fn view(&self, node: NodeId, evidence: u64) -> Option<PlacementView> {
        let map = self.map.clone().filter(|_| !self.declared_lost)?;
        let replica_assignment = |(group, replica)| {
            let founded =
                Some(&map.groups[&group]).filter(|it| it.is_founded_by(replica, evidence));
            let initial_voters = founded.map(|it| it.initial_voters.clone()).unwrap_or_default();
            ReplicaAssignment { group, replica, initial_voters }
        };
        Some(PlacementView {
            replica_assignments: map.replicas_on(node).map(replica_assignment).collect(),
            map,
        })
    }
}

pub(crate) struct LocalMapStore {
    node: NodeId,
    /// Names the evidence under which the node runs.
    evidence: u64,
    /// The newest, durable or not.
    record: Record,
    /// One save at a time: changes made meanwhile go into the next.
    saving: Option<Record>,
    saves: u64,
    /// When the last save began.
    save_began: Instant,
    save_at: Option<Instant>,
    save_delay: Duration,
    durable_claim: Option<ClusterId>,
    durable_run: Option<u64>,
    published: Option<PlacementView>,
}

impl LocalMapStore {
    pub fn new(
        mut record: Record,
        evidence: u64,
        save_delay: Duration,
        out: &mut Outbox,
    ) -> LocalMapStore {
        let node = out.me.id;
        record.owner = Some((node, out.me.peer.clone()));
        let published = record.view(node, evidence);
        out.effects.extend(published.as_ref().map(|view| Effect::Enforce(Enforced::of(&view.map))));
        out.effects.extend(published.clone().map(Effect::Publish));
        let durable_claim = record.claimed_by();
        LocalMapStore {
            node,
            evidence,
            record,
            saving: None,
            saves: 0,
            save_began: Instant(0),
            save_at: None,
            save_delay,
            durable_claim,
            durable_run: None,
            published,
        }
    }

    pub fn record(&self) -> &Record {
        &self.record
    }

    /// The map that may be shown to others.
    pub fn published(&self) -> Option<&Arc<ShardMap>> {
        self.published.as_ref().map(|view| &view.map)
    }

    /// The claim that would survive a crash now.
    pub fn durable_claim(&self) -> Option<ClusterId> {
        self.durable_claim
    }

    /// The latest run that this process has made durable.
    pub fn durable_run(&self) -> Option<u64> {
        self.durable_run
    }

    /// Changes what the disk knows of the node's runs, and saves that at once.
    pub fn edit_runs(
        &mut self,
        edit: impl FnOnce(&mut RunHistory, &mut RestartNotes),
        now: Instant,
        out: &mut Outbox,
    ) {
        edit(&mut self.record.runs, &mut self.record.notes);
        self.save_at = Some(now);
        self.tick(now, out);
    }

    pub fn claim(&mut self, claim: Claim, now: Instant, out: &mut Outbox) {
        self.record.claim = Some(claim);
        self.changed(now, out);
    }

    /// The map's group may not have heard of the nodes that this one has fenced, so they stay fenced.
    pub fn adopt(&mut self, mut map: Arc<ShardMap>, now: Instant, out: &mut Outbox) {
        for node in self.record.map.iter().flat_map(|held| held.with_role(Role::Fenced)) {
            fence(&mut map, node);
        }
        if self.record.map.as_ref().is_none_or(|old| old.users != map.users) {
            out.effects.push(Effect::Enforce(Enforced::of(&map)));
        }
        if self.record.map.as_ref().is_none_or(|old| addresses(old).ne(addresses(&map))) {
            out.effects.push(Effect::Members(map.clone()));
        }
        out.effects.push(Effect::Links(map.clone()));
        self.record.map = Some(map.clone());
        self.changed(now, out);
        if self.published().is_some_and(|it| it.version < map.version && it.lineage == map.lineage)
        {
            out.effects.push(Effect::Route(map));
        }
    }

    /// Fences these members in this node's own copy of the map, which needs no majority of the map's group.
    /// Returns whether all of that is durable and published.
    pub fn fence(&mut self, nodes: &[NodeId], now: Instant, out: &mut Outbox) -> bool {
        let Some(map) = &mut self.record.map else { return false };
        let fenced: Vec<_> = nodes.iter().filter(|&&node| fence(map, node)).collect();
        out.effects.extend(fenced.iter().map(|&&node| Effect::Event(Event::NodeFenced { node })));
        // mutant: fence_is_durable
        if !fenced.is_empty() {
            self.changed(now, out);
        }
        self.published().is_some_and(|map| nodes.iter().all(|&node| !is_heeded(map, node)))
    }

    /// Publishes nothing more, so the replicas are left on the disk as they are.
    pub fn declare_lost(&mut self, now: Instant, out: &mut Outbox) {
        self.record.declared_lost = true;
        self.changed(now, out);
    }

    /// Whether the record would survive a crash now.
    pub fn is_saved(&self) -> bool {
        self.saving.is_none() && self.save_at.is_none()
    }

    /// How long the save that is under way has taken.
    pub fn save_wait(&self, now: Instant) -> Duration {
        self.saving.as_ref().map_or(Duration::ZERO, |_| now - self.save_began)
    }

    /// Saves the record at once if an earlier release wrote `stored`, so that such a release is refused
    /// from now on, even if this node reaches no other.
    pub fn raise_version(&mut self, stored: Option<&[u8]>, now: Instant, out: &mut Outbox) {
        if self.record.map.is_some() && required_version(stored) < Version::OLDEST {
            self.save_at = Some(now);
            self.tick(now, out);
        }
    }

    /// Saves the record though it has not changed, if it has not been saved lately, to see that the disk works.
    pub fn probe(&mut self, now: Instant) {
        if self.is_saved() && now - self.save_began >= self.save_delay {
            self.save_at = Some(now);
        }
    }

    fn changed(&mut self, now: Instant, out: &mut Outbox) {
        let needed_at_start = |view: &PlacementView| (peers(view), view.map.spans_machines());
        let old = self.published.as_ref().map(needed_at_start);
        let maps = self.published().zip(self.record.map.as_ref());
        let forgets_member = maps
            .is_some_and(|(old, new)| old.members.keys().any(|it| !new.members.contains_key(it)));
        let may_wait = self.publish_if_harmless(out)
            && self.published.as_ref().map(needed_at_start) == old
            // mutant: replaced_disk_is_saved
            && !forgets_member;
        let due = if may_wait { now + self.save_delay } else { now };
        self.save_at = Some(self.save_at.map_or(due, |at| at.min(due)));
        self.tick(now, out);
    }

    /// Publishes the newest map, unless it changes this node's part, the users, the history or the
    /// nodes that are gone.
    fn publish_if_harmless(&mut self, out: &mut Outbox) -> bool {
        let (Some(old), Some(new)) = (&self.published, self.record.view(self.node, self.evidence))
        else {
            return false;
        };
        let harmless = old.replica_assignments == new.replica_assignments
            && old.map.users.edition == new.map.users.edition
            && gone(&old.map).eq(gone(&new.map))
            && old.map.lineage == new.map.lineage
            // mutant: version_reported_before_saved
            && old.map.cluster_version().required == new.map.cluster_version().required
            && !has_left(&new.map, self.node);
        if harmless && new.map.version > old.map.version {
            self.publish(new, out);
        }
        harmless
    }

    fn publish(&mut self, view: PlacementView, out: &mut Outbox) {
        self.published = Some(view.clone());
        out.effects.push(Effect::Publish(view));
    }

    pub fn saved(&mut self, save: u64, now: Instant, out: &mut Outbox) {
        let Some(saved) = self.saving.take_if(|_| save == self.saves) else { return };
        self.durable_claim = saved.claimed_by();
        self.durable_run = saved.runs.last();
        if let Some(new) = saved.view(self.node, self.evidence) {
            // A fence changes no version.
            let standing = |map: &ShardMap| (map.version, gone(map).count());
            let is_news = self.published().is_none_or(|old| standing(&new.map) > standing(old));
            if is_news {
                self.publish(new, out);
            }
        }
        self.tick(now, out);
    }

    pub fn tick(&mut self, now: Instant, out: &mut Outbox) {
        if self.deadline().is_some_and(|at| at <= now) {
            self.save_at = None;
            (self.saves, self.save_began) = (self.saves + 1, now);
            self.saving = Some(self.record.clone());
            out.effects.push(Effect::Save { save: self.saves, record: self.record.encode() });
        }
    }

    /// Checks that what is published is no newer than the record, and is about to be saved.
    pub fn verify(&self) -> Consistency {
        let version = |map: Option<&Arc<ShardMap>>| map.map(|map| map.version);
        let (published, newest) = (version(self.published()), version(self.record.map.as_ref()));
        verify!(published <= newest, "map {published:?} is published, but {newest:?} is held");
        let is_pending = !self.is_saved() || self.record.declared_lost;
        verify!(published == newest || is_pending, "map {newest:?} is saved but not published");
        Ok(())
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.save_at.filter(|_| self.saving.is_none())
    }
}

/// The nodes that are to hold the groups that this node holds.
fn peers(view: &PlacementView) -> BTreeSet<NodeId> {
    let replicas = view
        .replica_assignments
        .iter()
        .flat_map(|replica_assignment| &view.map.groups[&replica_assignment.group].target);
    replicas.map(|replica| replica.node()).collect()
}

fn addresses(map: &ShardMap) -> impl Iterator<Item = (NodeId, &String, Option<&str>)> {
    map.members.iter().map(|(&node, it)| (node, &it.profile.peer, map.cluster_mode_address(node)))
}

fn gone(map: &ShardMap) -> impl Iterator<Item = &NodeId> {
    map.members.iter().filter(|(_, member)| member.role.is_gone()).map(|(node, _)| node)
}

fn is_heeded(map: &ShardMap, node: NodeId) -> bool {
    map.members.get(&node).is_some_and(|member| !member.role.is_gone())
}

/// Returns whether that is a change.
fn fence(map: &mut Arc<ShardMap>, node: NodeId) -> bool {
    let is_change = is_heeded(map, node);
    if is_change && let Some(member) = Arc::make_mut(map).members.get_mut(&node) {
        Arc::make_mut(member).role = Role::Fenced;
    }
    is_change
}

pub(crate) fn has_left(map: &ShardMap, node: NodeId) -> bool {
    map.members.get(&node).is_some_and(|member| member.role == Role::Left)
}
