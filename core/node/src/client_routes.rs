//! Where this worker tells cluster-mode clients to send each shard's commands.
//!
//! No message is ever sent for this. The shard map, which every node has already, names each
//! shard's preferred leader, and the planner changes that preference when the node stops, dies or
//! is slow. What the worker has seen for itself fills the second or two before it does, and stands
//! in for the planner while that cannot be heard.
//!
//! A node that can reach no shard at all is *cut off*, and closes its cluster-mode port, since nothing
//! else makes a stock client fetch a new map. It must not do so while it could serve anything. So once
//! all of its own replicas have lost their leaders, it asks every shard before it decides.
//!
//! Among hundreds of nodes it asks only a sample, and slowly. Those questions would each need a connection,
//! and after a reboot or an overload, a great many nodes would ask them at once.

mod former_leaders;

use std::{sync::Arc, time::Duration};

use tallyport_coordinator::Coordinator;
use tallyport_model::{
    GroupId, HashMap, Instant, NodeId,
    placement::{Profile, ShardMap, Topology},
    transport,
};

use self::former_leaders::FormerLeaders;
use crate::{
    Config,
    limits::client_routes::{
        CUT_OFF_TIMEOUT, EXIT_DELAY, LEADER_TTL, PLANNER_DELAY, ROUND_INTERVAL, ROUNDS_TO_ANSWER,
        SAMPLE, SAMPLE_REST, SHARDS_PER_ROUND,
    },
};

pub(crate) struct ClientRoutes {
    /// Whether this is the worker that finds out whether the node is cut off.
    watches_shards: bool,
    /// How many rounds have found no shard, and when the next is due.
    rounds: u32,
    next_round: Instant,
    me: Profile,
    map: Option<Arc<ShardMap>>,
    map_changed: Instant,
    /// The peers whose processes seem to have ended, and when. Each is kept until a later message
    /// from it, or a later map, says more.
    exits: Vec<(NodeId, Instant)>,
    /// Whom each of this node's replicas follows, and since when. A shard's silence is known only
    /// while requests want it, which ends when its clients have left.
    followed: HashMap<GroupId, (Option<NodeId>, Instant)>,
    former_leaders: FormerLeaders,
}

impl ClientRoutes {
    pub fn new(config: &Config) -> ClientRoutes {
        let me = config.identity.profile(config.node, config.workers);
        let (map, map_changed, exits, followed) = Default::default();
        let (rounds, next_round) = Default::default();
        let watches_shards = config.index == 0 && !me.cluster_mode.is_empty();
        ClientRoutes {
            watches_shards,
            rounds,
            next_round,
            me,
            map,
            map_changed,
            exits,
            followed,
            former_leaders: FormerLeaders::default(),
        }
    }

    pub fn set_map(&mut self, map: &Arc<ShardMap>, now: Instant) {
        self.exits.retain(|&(_, at)| now - at < EXIT_DELAY);
        (self.map, self.map_changed) = (Some(map.clone()), now);
        if !self.me.cluster_mode.is_empty() {
            self.former_leaders.set_map(map, now);
        }
    }

    pub fn is_node_alone(&self) -> bool {
        self.map.as_ref().is_some_and(|map| map.members.keys().eq([&self.me.id]))
    }

    pub fn note_exit(&mut self, peer: NodeId, now: Instant) {
        self.exits.retain(|&(node, _)| node != peer);
        self.exits.push((peer, now));
    }

    pub fn heard_from(&mut self, peer: NodeId, now: Instant) {
        if !self.exits.is_empty() {
            self.exits.retain(|&(node, at)| node != peer || now - at < EXIT_DELAY);
        }
    }

    /// Whether it need be told who has been [heard from](ClientRoutes::heard_from).
    #[inline]
    pub fn has_exits(&self) -> bool {
        !self.exits.is_empty()
    }

    /// This node's replica of the shard has come to follow this leader, or none.
    pub fn note_local_leader(&mut self, shard: GroupId, leader: Option<NodeId>, now: Instant) {
        if self.followed.get(&shard).is_none_or(|&(old, _)| old != leader) {
            self.followed.insert(shard, (leader, now));
        }
    }

    /// This node's replica of the shard has stopped, although the map may list it for a long time yet.
    pub fn forget_local_leader(&mut self, shard: GroupId) {
        // mutant: damaged_replica_names_leader
        self.followed.retain(|&group, (leader, _)| group != shard || leader.is_none());
    }

    pub fn topology(&self, coordinator: &Coordinator, now: Instant) -> Option<Topology> {
        let map = self.map.clone()?;
        let leaders = (0..map.shards).map(|it| self.choose(&map, GroupId(it), coordinator, now));
        let (leaders, exited) = (leaders.collect(), self.exits.iter().map(|it| it.0).collect());
        let former_leaders = self.former_leaders.list(now);
        Some(Topology { map, me: self.me.clone(), leaders, former_leaders, exited })
    }

    pub fn is_cut_off(&self) -> bool {
        self.map.as_ref().is_some_and(|map| self.rounds >= rounds_to_ask(map) + ROUNDS_TO_ANSWER)
    }

    /// Asks the next few shards, if it is time to and the node may be cut off.
    pub fn tick(&mut self, coordinator: &mut Coordinator, now: Instant) {
        let Some(map) = self.map.as_ref().filter(|_| self.watches_shards && now >= self.next_round)
        else {
            return;
        };
        self.next_round = now + ROUND_INTERVAL;
        if !self.may_be_cut_off(map, coordinator, now) {
            self.rounds = 0;
            return;
        }
        let turns = rounds_to_ask(map);
        let turn = self.rounds % turns;
        if is_sampled(map) {
            // Each node has its own sample, which is spread over all the shards.
            let shards = u32::from(map.shards);
            let shard = (u32::from(self.me.id.0 as u16) + turn * shards / turns) % shards;
            if !self.is_cut_off() || self.rounds.is_multiple_of(SAMPLE_REST) {
                coordinator.leader(GroupId(shard as u16), now);
            }
            self.next_round = now + SAMPLE.1;
        } else {
            for shard in (turn as u16..map.shards).step_by(turns as usize) {
                // mutant: cut_off_without_asking
                coordinator.leader(GroupId(shard), now);
            }
        }
        self.rounds += 1;
    }

    /// A node whose replicas have no leaders keeps turning anyway, for their elections.
    pub fn deadline(&self) -> Option<Instant> {
        (self.rounds > 0).then_some(self.next_round)
    }

    fn may_be_cut_off(&self, map: &ShardMap, coordinator: &Coordinator, now: Instant) -> bool {
        let mut own = self.followed.iter().filter(|(group, _)| {
            map.groups.get(group).is_some_and(|it| it.replica_on(self.me.id).is_some())
        });
        let mut shards = (0..map.shards).map(GroupId);
        let has_reason = own.clone().next().is_some();
        own.all(|(_, &(leader, since))| leader.is_none() && now - since >= LEADER_TTL)
            && shards
                .clone()
                .all(|it| coordinator.recent_leader(it, CUT_OFF_TIMEOUT, now).is_none())
            && (has_reason || shards.any(|it| coordinator.silence(it, now) >= CUT_OFF_TIMEOUT))
    }

    /// Every shard gets a node, since clients refuse a map that has a gap. It is this one if no
    /// other will do.
    fn choose(
        &self,
        map: &ShardMap,
        shard: GroupId,
        coordinator: &Coordinator,
        now: Instant,
    ) -> NodeId {
        let heard = coordinator.recent_leader(shard, LEADER_TTL, now);
        let group = &map.groups[&shard];
        let (followed, since) = self.followed.get(&shard).copied().unwrap_or((None, now));
        let leaderless = if followed.is_none() { now - since } else { Duration::ZERO };
        // Nothing says so when a replica has left this node, and what it followed then goes stale.
        let is_current = group.replica_on(self.me.id).is_some();
        let is_settled = now - since.max(self.map_changed) >= PLANNER_DELAY;
        // mutant: lost_leader_named
        let followed = followed.filter(|_| is_current && is_settled);
        let replicas = followed.into_iter().chain(group.replicas().map(|replica| replica.node()));
        let running = replicas.filter(|&node| self.exits.iter().all(|exit| exit.0 != node));
        let will_do = |&node: &NodeId| match node == self.me.id {
            // mutant: cut_off_calls_back
            true => coordinator.silence(shard, now).max(leaderless) < CUT_OFF_TIMEOUT,
            false => map.cluster_mode_address(node).is_some(),
        };
        heard.into_iter().chain(running).find(will_do).unwrap_or(self.me.id)
    }
}

fn is_sampled(map: &ShardMap) -> bool {
    !transport::patience(map.members.len()).is_zero()
}

fn rounds_to_ask(map: &ShardMap) -> u32 {
    if is_sampled(map) { SAMPLE.0 } else { map.shards.div_ceil(SHARDS_PER_ROUND).into() }
}
