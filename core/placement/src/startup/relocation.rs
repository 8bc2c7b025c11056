//! What a node does when it starts at another peer address than the one at which it last ran.
//!
//! Its files were moved or copied, and it cannot tell which. So it runs under a temporary name,
//! starts no replica, dials none of the addresses in its map, and asks the nodes in its `--join`.
//!
//! - If a member of its cluster answers, the node may take up its name, unless a running node
//!   turns out to have that name. Then it is a duplicate, and never runs at this address.
//! - If all the members have a new address, the whole cluster was moved or copied. It takes a new
//!   cluster ID, so that it and any original refuse each other's connections from then on.
//!   It goes on by itself only if the copies are known to form one [`cut`].
//!
//! Who "all the members" are depends on the map, and a node that was stopped early has an old one.
//! So the nodes that have moved pass the newest map around, and decide only when they all hold it.

use std::{
    cmp::Ordering,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use tallyport_model::{
    ClusterId, Instant, NodeId, codec, coverage,
    disk::Recovered,
    event::Event,
    last_run::Provenance,
    placement::{Message, Role, ShardMap},
};
use xxhash_rust::xxh3::xxh3_64;

use super::cut::{self, Doubt};
use crate::{
    Effect, Identity, Stop, Tuning, limits::relocation::MAX_CONTACTS, local_map_store::Record,
    outbox::Outbox,
};

/// Whether a node with this record must establish who it is before it runs at `peer`. If so, its
/// [`Agent`](crate::Agent) must be given a temporary name, and not the one that belongs to the disk.
pub fn has_moved(record: Option<&[u8]>, peer: &str) -> bool {
    Record::decode(record).is_ok_and(|it| it.has_moved(peer))
}

/// The peer addresses of the other members in a node's record, unless the node has moved away from them.
pub fn peers_in(record: Option<&[u8]>, peer: &str) -> Vec<String> {
    let map = Record::decode(record).ok().filter(|it| !it.has_moved(peer)).and_then(|it| it.map);
    let members = map.iter().flat_map(|map| map.members.values());
    members.map(|it| it.profile.peer.clone()).filter(|it| !it.is_empty() && it != peer).collect()
}

pub(crate) struct Relocation {
    record: Record,
    map: Arc<ShardMap>,
    /// The name that belongs to the disk, and the address at which it last ran.
    node: NodeId,
    former_address: String,
    contacts: BTreeSet<String>,
    /// The ID that `--new-cluster` asks for, unless the cluster has it already.
    requested: Option<ClusterId>,
    interval: Duration,
    next: Instant,
    /// How long an answer counts, and how long the node listens before it changes its cluster's ID.
    listen_timeout: Duration,
    /// How long a running node is given to claim the name.
    name_query_timeout: Duration,
    began: Instant,
    /// The first and the latest of an unbroken series of answers from members that have not moved.
    answered: Option<(Instant, Instant)>,
    /// The nodes of this cluster that have moved.
    moved: BTreeMap<NodeId, MovedNode>,
    provenance: Arc<Provenance>,
    /// What `status` says, if the members that have moved may be copies from different moments.
    refusal: Option<String>,
    accepts_partial: bool,
    /// Set once the outcome is being saved.
    outcome: Option<Stop>,
}

/// What a node that has moved last said of itself.
struct MovedNode {
    address: String,
    map_version: u64,
    provenance: Arc<Provenance>,
    heard_at: Instant,
}

impl Relocation {
    /// Returns `None` unless the node has moved.
    pub fn new(
        record: &Record,
        disk: &Recovered,
        identity: &Identity,
        tuning: &Tuning,
        now: Instant,
    ) -> Option<Relocation> {
        let (node, former_address) =
            record.owner.clone().filter(|_| record.has_moved(&identity.peer))?;
        let map = record.map.clone()?;
        let requested = identity.new_cluster.as_ref().map(|name| cluster_id(name.as_bytes()));
        let is_duplicate = record.duplicate_at.as_ref() == Some(&identity.peer);
        let mut relocation = Relocation {
            record: record.clone(),
            requested: requested.filter(|&id| id != map.cluster),
            map,
            node,
            former_address,
            contacts: identity.join.iter().cloned().collect(),
            interval: tuning.discovery_interval,
            next: now,
            listen_timeout: tuning.down_timeout,
            name_query_timeout: tuning.down_timeout,
            began: now,
            answered: None,
            moved: BTreeMap::new(),
            provenance: Arc::new(cut::provenance(disk)),
            refusal: None,
            accepts_partial: identity.accepts_partial_transactions,
            outcome: None,
        };
        relocation.contacts.remove(&identity.peer);
        if is_duplicate && relocation.requested.is_none() {
            relocation.outcome = Some(Stop::Duplicate);
        }
        Some(relocation)
    }

    pub fn deadline(&self) -> Instant {
        self.next
    }

    pub fn refusal(&self) -> Option<&str> {
        self.refusal.as_deref()
    }

    /// How the node stops, once a save is durable.
    pub fn outcome(&self) -> Option<Stop> {
        self.outcome.clone()
    }

    pub fn receive(&mut self, from: NodeId, message: Message, now: Instant, out: &mut Outbox) {
        let ours = self.map.cluster;
        match message {
            _ if self.outcome.is_some() => {}
            Message::Moved { cluster, node, address, version, provenance } if cluster == ours => {
                if self.map.members.contains_key(&node) {
                    // With `--new-cluster` it would otherwise go on alone, and compare its files with none.
                    if self.requested.is_some() && self.contacts.len() < MAX_CONTACTS {
                        self.contacts.insert(address.clone());
                    }
                    self.moved.insert(
                        node,
                        MovedNode { address, map_version: version, provenance, heard_at: now },
                    );
                }
                // The sender may not be in `--join`, and then hears from this node in no other way.
                match version.cmp(&self.map.version) {
                    Ordering::Less => out.offer_map(from, &self.map, now),
                    Ordering::Greater => out.send(from, self.announcement(out)),
                    Ordering::Equal => {}
                }
            }
            // mutant: moved_same_map/2
            Message::Map(map) if self.is_newer(&map) => {
                coverage::reached("placement: a node that has moved is given a newer map");
                (self.record.map, self.map) = (Some(map.clone()), map);
            }
            Message::Hello { profile, holds: Some((cluster, _)) }
                if cluster == ours && self.contacts.len() < MAX_CONTACTS =>
            {
                self.contacts.insert(profile.peer);
            }
            Message::Unmoved { cluster } if cluster == ours => {
                self.answered = Some((self.answered.map_or(now, |(first, _)| first), now));
            }
            // mutant: copy_refused
            Message::NameInUse { asker } if asker == out.me.id => {
                coverage::reached("placement: a copy finds its original running");
                self.record.duplicate_at = Some(out.me.peer.clone());
                self.conclude(Stop::Duplicate, now);
            }
            Message::Renamed { former, cluster, addresses } if former == ours => {
                let cut = cut::check_latecomer(self.node, &self.provenance);
                if self.may_serve(cut, out) {
                    self.rename_cluster(cluster, addresses);
                    self.settle(now, out);
                }
            }
            _ => {}
        }
    }

    pub fn tick(&mut self, now: Instant, out: &mut Outbox) {
        if now < self.next {
            return;
        }
        self.next = now + self.interval;
        self.answered.take_if(|(_, latest)| now - *latest >= self.listen_timeout);
        self.moved.retain(|_, it| now - it.heard_at < self.listen_timeout);
        let (address, map_version) = (out.me.peer.clone(), self.map.version);
        self.moved.insert(
            self.node,
            MovedNode { address, map_version, provenance: self.provenance.clone(), heard_at: now },
        );
        if self.outcome.is_none() {
            self.decide(now, out);
        }
        if self.outcome.is_some() {
            self.next = Instant(u64::MAX);
            return out.effects.push(Effect::Save { save: 1, record: self.record.encode() });
        }
        // Until `--join` has led to the original cluster, nothing at all is sent to its addresses.
        let former = self.answered.map(|_| &self.former_address);
        for contact in self.contacts.iter().chain(former) {
            out.send_to_address(contact, self.announcement(out));
        }
    }

    fn announcement(&self, out: &Outbox) -> Message {
        let ShardMap { cluster, version, .. } = *self.map;
        Message::Moved {
            cluster,
            node: self.node,
            address: out.me.peer.clone(),
            version,
            provenance: self.provenance.clone(),
        }
    }

    /// A map that has forgotten this node or declared it lost is left for a running member to bring.
    fn is_newer(&self, map: &ShardMap) -> bool {
        map.cluster == self.map.cluster
            && map.has_groups_of(&self.map)
            && map.version > self.map.version
            && map.lineage.includes(self.map.lineage.current())
            && map.is_sound()
            && map.members.get(&self.node).is_some_and(|it| !it.role.is_lost())
    }

    fn decide(&mut self, now: Instant, out: &mut Outbox) {
        if let Some((first, latest)) = self.answered {
            if latest - first >= self.name_query_timeout {
                self.settle(now, out);
            }
        } else if now - self.began >= self.listen_timeout
            && let Some(cluster) = self.requested.or_else(|| self.agreed_id())
            && self.may_serve(cut::check(&self.copies()), out)
        {
            coverage::reached("placement: a cluster that has moved takes a new ID");
            let moved = self.moved.iter().map(|(&node, it)| (node, it.address.clone()));
            self.rename_cluster(cluster, moved.collect());
            self.settle(now, out);
        }
    }

    /// If all the members have moved and hold this map, an ID on which any node that sees this agrees.
    fn agreed_id(&self) -> Option<ClusterId> {
        let members = self.map.members.iter();
        let present = members.filter(|(_, it)| matches!(it.role, Role::Active | Role::Leaving));
        // mutant: moved_same_map
        let agreeing = |node| self.moved.get(node).filter(|it| it.map_version == self.map.version);
        let all: BTreeMap<_, _> =
            present.map(|(node, _)| Some((*node, agreeing(node)?))).collect::<Option<_>>()?;
        Some(cluster_id(&codec::encode(&(self.map.cluster, &all.values().next()?.address))))
    }

    fn copies(&self) -> BTreeMap<NodeId, &Provenance> {
        self.moved.iter().map(|(&node, moved)| (node, &*moved.provenance)).collect()
    }

    /// Whether these files may begin a cluster. A refusal stands, even if the copy that caused it stops.
    fn may_serve(&mut self, cut: Result<(), Doubt>, out: &mut Outbox) -> bool {
        if let Some(doubt) = cut.err().filter(|_| !self.accepts_partial && self.refusal.is_none()) {
            let address = |node| self.moved.get(&node).map_or(&out.me.peer, |it| &it.address);
            let why = doubt.describe(|node| format!("the node at {}", address(node)));
            let advice = cut::advice(&why);
            self.refusal = Some(format!("WAITING: {advice}"));
            out.effects.push(Effect::Event(Event::CopiesStaggered { advice }));
        }
        self.refusal.is_none()
    }

    /// The map's own group still has the old addresses. The new ones let its replicas find each
    /// other, and after that every node's reports bring it up to date. A member that has not moved is
    /// left with no address, since the one that it had may belong to the original cluster.
    fn rename_cluster(&mut self, cluster: ClusterId, addresses: Vec<(NodeId, String)>) {
        let mut map = ShardMap { cluster, ..ShardMap::clone(&self.map) };
        let mut addresses = BTreeMap::from_iter(addresses);
        for (node, member) in &mut map.members {
            Arc::make_mut(member).profile.peer = addresses.remove(node).unwrap_or_default();
        }
        self.record.former_cluster = Some(self.map.cluster);
        self.record.map = Some(Arc::new(map));
    }

    fn settle(&mut self, now: Instant, out: &Outbox) {
        let is_separated = self.record.map.as_ref().map(|map| map.cluster) == self.requested;
        if self.record.declared_lost && !is_separated {
            // The record keeps its old address, so that `--new-cluster` can still be tried at this one.
            return self.conclude(Stop::DeclaredLost, now);
        }
        self.record.owner = Some((self.node, out.me.peer.clone()));
        // Both of these were the verdicts of a cluster that a separate one has nothing to do with.
        (self.record.duplicate_at, self.record.declared_lost) = (None, false);
        self.conclude(if is_separated { Stop::Separated } else { Stop::Relocated }, now);
    }

    fn conclude(&mut self, outcome: Stop, now: Instant) {
        (self.outcome, self.next) = (Some(outcome), now);
    }
}

/// What a running member says to a node that has moved, or passes on for it.
pub(crate) fn answer(record: &Record, from: NodeId, message: Message, out: &mut Outbox) {
    let Some(map) = &record.map else { return };
    let me = out.me.id;
    match message {
        Message::Moved { cluster, node, .. } if cluster == map.cluster => {
            out.send(from, Message::Unmoved { cluster });
            out.send(node, Message::NameQuery { asker: from });
        }
        Message::Moved { cluster: former, .. } if Some(former) == record.former_cluster => {
            let addresses = map.members.iter().map(|(&node, it)| (node, it.profile.peer.clone()));
            let (cluster, addresses) = (map.cluster, addresses.collect());
            out.send(from, Message::Renamed { former, cluster, addresses });
        }
        Message::NameQuery { asker } => out.send(from, Message::NameInUse { asker }),
        Message::NameInUse { asker } if asker != me => {
            out.send(asker, Message::NameInUse { asker })
        }
        _ => {}
    }
}

/// Zero means no cluster in a frame's header.
fn cluster_id(seed: &[u8]) -> ClusterId {
    ClusterId(xxh3_64(seed).max(1))
}
