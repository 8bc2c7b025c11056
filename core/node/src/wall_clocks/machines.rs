//! Which nodes share a machine, and so a wall clock. A clock has one vote, however many nodes read it.
//!
//! Two nodes share one if the shard map puts them in one place, or if they run on one kernel, as
//! containers with addresses of their own do. A sign that is the same for the whole cluster tells no
//! node from another, and is not used. So in a cluster on one machine, each node has a vote. The shard
//! map says whether there are several kernels, since a node may start while all the others are down.

use std::collections::BTreeMap;

use tallyport_model::{
    NodeId,
    placement::{Profile, ShardMap},
    wall_time::Kernel,
};
use tallyport_placement::zone_key;

type Place = fn(&Profile) -> String;

const HOST: Place = |it| it.machine().to_owned();
const ZONE: Place = |it| zone_key(&it.zone);
const ADDRESS: Place = |it| it.peer.clone();

pub(super) struct Machines {
    /// A number for each member's place. A node that is gone has none, since any may have its machine.
    places: BTreeMap<NodeId, usize>,
    /// What each node last named, this one included.
    kernels: BTreeMap<NodeId, Kernel>,
    /// What the shard map says.
    are_several: bool,
}

impl Machines {
    pub fn new(own: NodeId, kernel: Kernel) -> Machines {
        Machines { places: BTreeMap::new(), kernels: [(own, kernel)].into(), are_several: false }
    }

    pub fn set_map(&mut self, map: &ShardMap) {
        let members = map.members.values().filter(|it| !it.role.is_gone()).map(|it| &it.profile);
        // A node that its cluster has left behind has no address.
        let located = members.clone().filter(|it| !it.peer.is_empty());
        let pairs = located.clone().zip(located.skip(1));
        let differs = |place: &Place| pairs.clone().any(|(one, next)| place(one) != place(next));
        let place = [HOST, ZONE].into_iter().find(differs).unwrap_or(ADDRESS);
        let mut numbers = BTreeMap::new();
        let numbered = members.map(|it| {
            let next = numbers.len();
            (it.id, *numbers.entry(place(it)).or_insert(next))
        });
        (self.places, self.are_several) = (numbered.collect(), map.spans_machines());
    }

    /// Whether there are several kernels, if the shard map is wrong about that. Two members show that
    /// there are, but it takes all of them to show that there are not.
    pub fn correction(&self) -> Option<bool> {
        let mut named = self.places.keys().filter_map(|node| self.kernels.get(node));
        let has_heard_all = named.clone().count() == self.places.len();
        let first = named.next()?;
        let differ = named.any(|it| it != first);
        (differ != self.are_several && (differ || has_heard_all)).then_some(differ)
    }

    /// Whether these have named different kernels.
    pub fn differ(&self, one: NodeId, other: NodeId) -> bool {
        self.kernels.get(&one).zip(self.kernels.get(&other)).is_some_and(|(a, b)| a != b)
    }

    pub fn note_kernel(&mut self, node: NodeId, kernel: Kernel) {
        self.kernels.insert(node, kernel);
    }

    /// The most machines that there can be besides this node's.
    pub fn others(&self) -> usize {
        self.places.values().copied().max().unwrap_or(0)
    }

    pub fn is_member(&self, node: NodeId) -> bool {
        self.places.contains_key(&node)
    }

    pub fn share_clock(&self, one: NodeId, other: NodeId) -> bool {
        let share_kernel =
            self.kernels.get(&one).is_some_and(|it| self.kernels.get(&other) == Some(it));
        self.places.get(&one) == self.places.get(&other)
            // mutant: one_vote_for_each_machine
            || share_kernel && self.has_several_kernels()
    }

    /// Whether the shard map says so, or two members have shown it.
    pub fn has_several_kernels(&self) -> bool {
        let mut named = self.kernels.iter().filter(|&(&node, _)| self.is_member(node));
        self.are_several || named.next().is_some_and(|(_, first)| named.any(|(_, it)| it != first))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tallyport_model::{
        ClusterId,
        placement::{Member, Property, Role},
        version::{ClusterVersion, Version},
    };

    use super::*;

    /// Three members at addresses of their own, in a map that does not say how many kernels they have.
    fn map_of(version: Option<Version>) -> ShardMap {
        let member = |id: NodeId| {
            let (client, peer) = (format!("10.0.0.{}:6379", id.0), format!("10.0.0.{}:7379", id.0));
            let (cluster_mode, zone) = Default::default();
            let profile = Profile { id, client, cluster_mode, peer, zone, workers: 1 };
            (id, Arc::new(Member { profile, role: Role::Active }))
        };
        let mut map = ShardMap {
            cluster: ClusterId(7),
            version: ShardMap::FIRST_VERSION,
            stamp: 0,
            shards: 0,
            members: [1, 2, 3].map(NodeId).map(member).into(),
            groups: BTreeMap::new(),
            users: Arc::default(),
            lineage: Default::default(),
            properties: Default::default(),
        };
        if let Some(version) = version {
            map.properties.set(Property::ClusterVersion(ClusterVersion::at(version)));
        }
        map
    }

    /// Two containers on one machine have started, and the third node has not.
    fn containers(map: &ShardMap) -> Machines {
        let mut machines = Machines::new(NodeId(1), 5);
        machines.set_map(map);
        machines.note_kernel(NodeId(2), 5);
        machines
    }

    #[test]
    fn containers_from_version_1_share_a_vote_until_every_member_has_named_their_kernel() {
        for version in [None, Some(Version::FIRST)] {
            let mut map = map_of(version);
            let mut machines = containers(&map);
            assert!(machines.share_clock(NodeId(1), NodeId(2)), "one clock has two votes");
            assert_eq!(machines.correction(), None);

            machines.note_kernel(NodeId(3), 5);
            assert_eq!(machines.correction(), Some(false));
            map.properties.set(Property::SpansMachines(false));
            assert!(!containers(&map).share_clock(NodeId(1), NodeId(2)));
        }
    }

    #[test]
    fn a_later_map_that_says_nothing_of_kernels_has_one_machine() {
        for version in [Version(2), Version::NEWEST] {
            assert!(!containers(&map_of(Some(version))).share_clock(NodeId(1), NodeId(2)));
        }
    }
}
