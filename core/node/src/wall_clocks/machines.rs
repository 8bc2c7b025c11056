//! Which nodes share a machine, and so a wall clock. A clock has one vote, however many nodes read it.
//!
//! Two nodes share one if the shard map puts them in one place, or if they run on one kernel, as
//! containers with addresses of their own do. A sign that is the same for the whole cluster tells no
//! node from another, and is not used. So in a cluster on one machine, each node has a vote. A cluster
//! that has several zones is taken to have several kernels, whether or not they have been heard from.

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
    zones: BTreeMap<NodeId, usize>,
}

impl Machines {
    pub fn new(own: NodeId, kernel: Kernel) -> Machines {
        Machines {
            places: BTreeMap::new(),
            kernels: [(own, kernel)].into(),
            zones: BTreeMap::new(),
        }
    }

    pub fn set_map(&mut self, map: &ShardMap) {
        let members = map.members.values().filter(|it| !it.role.is_gone()).map(|it| &it.profile);
        // A node that its cluster has left behind has no address.
        let located = members.clone().filter(|it| !it.peer.is_empty());
        let pairs = located.clone().zip(located.skip(1));
        let differs = |place: &Place| pairs.clone().any(|(one, next)| place(one) != place(next));
        let place = [HOST, ZONE].into_iter().find(differs).unwrap_or(ADDRESS);
        [self.places, self.zones] = [place, ZONE].map(|place| {
            let mut numbers = BTreeMap::new();
            let numbered = members.clone().map(|it| {
                let next = numbers.len();
                (it.id, *numbers.entry(place(it)).or_insert(next))
            });
            numbered.collect()
        });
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
        let shared = self.kernels.get(&one).filter(|&it| self.kernels.get(&other) == Some(it));
        let share_zone = || {
            self.zones.get(&one) == self.zones.get(&other) && self.zones.values().any(|&it| it > 0)
        };
        let is_not_everybodys = |kernel| {
            share_zone()
                || self.kernels.iter().any(|(&node, it)| it != kernel && self.is_member(node))
        };
        self.places.get(&one) == self.places.get(&other) || shared.is_some_and(is_not_everybodys)
    }
}
