//! `CLUSTER`, by which the cluster-mode port looks like a Redis Cluster.
//!
//! In Redis a node is either a master or one master's replica. Here each node leads some shards and
//! follows others, so `SLOTS` and `SHARDS` give it both roles, and `NODES` calls every node a master.
//! A client that cannot take both is [shown](Shown) only the leaders.

use std::{cell::RefCell, collections::BTreeMap, fmt::Write, sync::Arc};

use tallyport_model::{
    GroupId, HashMap, NodeId, Slot,
    placement::{Topology, host_and_port},
};

use super::command::{Command, Keys, Run::Alone, subcommand};
use crate::{
    api::Call,
    client::{Awaited, Client, TopologyFormat},
    error::{Error, Result},
    resp::{Arguments, Protocol, Replies},
};

pub const COMMANDS: &[Command] = &[
    Command::new("cluster", -2, Keys::None, Alone(cluster)).doc(
        "(SLOTS | SHARDS | NODES | INFO | MYID | KEYSLOT key)",
        "Names each slot's leader and replicas, on the cluster-mode port.",
    ),
    Command::new("readonly", 1, Keys::None, Alone(change_nothing))
        .doc("", "Changes nothing, since any node serves fresh reads of any key."),
    Command::new("readwrite", 1, Keys::None, Alone(change_nothing))
        .doc("", "Changes nothing either."),
];

const DISABLED: &str =
    "ERR This instance has cluster support disabled on this port; see --cluster-listen";

fn cluster(client: &mut Client, arguments: Arguments) -> Result {
    if !client.is_cluster_mode {
        return Err(DISABLED.into());
    }
    let (verb, rest) = subcommand(arguments);
    let format = match &verb[..] {
        b"slots" => TopologyFormat::Slots,
        b"shards" => TopologyFormat::Shards,
        b"nodes" => TopologyFormat::Nodes,
        b"info" => TopologyFormat::Info,
        b"myid" => TopologyFormat::MyId,
        b"keyslot" if rest.len() == 1 => {
            client.replies.integer(Slot::of(&rest[0]).0.into());
            return Ok(());
        }
        b"keyslot" => return Err(Error::arity("cluster|keyslot")),
        _ => return Err(Error::unknown_subcommand("CLUSTER", &arguments[0])),
    };
    if !rest.is_empty() {
        return Err(Error::arity(&format!("cluster|{}", verb.escape_ascii())));
    }
    client.call(Call::Topology, Awaited::Topology(format))
}

fn change_nothing(client: &mut Client, _: Arguments) -> Result {
    if !client.is_cluster_mode {
        return Err(DISABLED.into());
    }
    client.ok()
}

fn joined(topology: Option<&Topology>) -> Result<&Topology> {
    Ok(topology.ok_or("UNAVAILABLE this node is not yet part of a cluster")?)
}

/// The cluster as if this were its only node. It has no replicas, since Jedis scans those too.
fn alone(topology: &Topology) -> Topology {
    let mut alone = topology.clone();
    Arc::make_mut(&mut alone.map).members.clear();
    alone.leaders.fill(topology.me.id);
    alone
}

pub fn reply(format: TopologyFormat, topology: Option<&Topology>, client: &mut Client) -> Result {
    let shown = match client.sees_one_node {
        true => Shown::ThisNode,
        false if client.library_name.starts_with(b"SE.Redis") => Shown::Leaders,
        false => Shown::All,
    };
    let (topology, replies) = (joined(topology)?, &mut client.replies);
    let variant = (format, replies.protocol, shown);
    LAST_REPLIES.with_borrow_mut(|cache| {
        replies.append(cache.get_or_write(topology, variant));
    });
    Ok(())
}

thread_local! {
    /// A reply depends only on its key, so this changes nothing but the time that it takes.
    static LAST_REPLIES: RefCell<ReplyCache> = RefCell::default();
}

/// Which nodes a client is told of.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Shown {
    All,
    /// StackExchange.Redis gives each node the role in which `SLOTS` first names it, and sends no write
    /// to one that it takes for a replica.
    Leaders,
    ThisNode,
}

/// A subcommand, the version of RESP, and the nodes.
type Variant = (TopologyFormat, Protocol, Shown);

/// The replies for the latest topology. In a large cluster each takes milliseconds to write, and after a
/// failover every client asks for one.
#[derive(Default)]
struct ReplyCache {
    topology: Option<Topology>,
    replies: Vec<(Variant, Vec<u8>)>,
}

impl ReplyCache {
    fn get_or_write(&mut self, topology: &Topology, variant: Variant) -> &[u8] {
        let Topology { map, me, leaders, former_leaders, exited } = topology;
        let is_same = |old: &Topology| {
            Arc::ptr_eq(&old.map, map)
                && (&old.me, &old.leaders, &old.exited) == (me, leaders, exited)
                && old.former_leaders == *former_leaders
        };
        if !self.topology.as_ref().is_some_and(is_same) {
            *self = ReplyCache { topology: Some(topology.clone()), replies: Vec::new() };
        }
        let place = self.replies.iter().position(|it| it.0 == variant).unwrap_or_else(|| {
            self.replies.push((variant, write_reply(topology, variant)));
            self.replies.len() - 1
        });
        &self.replies[place].1
    }
}

fn write_reply(topology: &Topology, (format, protocol, shown): Variant) -> Vec<u8> {
    let topology = if shown == Shown::ThisNode { &alone(topology) } else { topology };
    let replies = &mut Replies::default();
    replies.protocol = protocol;
    let most = if shown == Shown::Leaders { 1 } else { usize::MAX };
    match format {
        TopologyFormat::Slots => slots(topology, most, replies),
        TopologyFormat::Shards => shards(topology, most, replies),
        TopologyFormat::Nodes => replies.verbatim(&nodes(topology)),
        TopologyFormat::Info => replies.verbatim(&info(topology)),
        TopologyFormat::MyId => replies.bulk(node_name(topology.me.id)),
    }
    replies.take_back(0)
}

/// Each shard has at most so many nodes, of which its leader is the first.
fn slots(topology: &Topology, most: usize, replies: &mut Replies) {
    let entries = NodeEntries::new(topology, replies, |node, (host, port), _, replies| {
        replies.array(4);
        replies.bulk(host);
        replies.integer(port.into());
        replies.bulk(node_name(node));
        replies.map(0);
    });
    replies.array(topology.leaders.len());
    let mut nodes = Vec::new();
    for (shard, first, last) in ranges(topology) {
        nodes.extend(entries.of(topology, shard).take(most));
        replies.array(2 + nodes.len());
        replies.integer(first.into());
        replies.integer(last.into());
        nodes.drain(..).for_each(|entry| replies.append(entry));
    }
}

fn shards(topology: &Topology, most: usize, replies: &mut Replies) {
    let entries = NodeEntries::new(topology, replies, |node, (host, port), role, replies| {
        replies.map(7);
        replies.entry("id", node_name(node));
        replies.bulk("port");
        replies.integer(port.into());
        replies.entry("ip", host);
        replies.entry("endpoint", host);
        replies.entry("role", role);
        replies.bulk("replication-offset");
        replies.integer(0);
        replies.entry("health", "online");
    });
    replies.array(topology.leaders.len());
    let mut nodes = Vec::new();
    for (shard, first, last) in ranges(topology) {
        nodes.extend(entries.of(topology, shard).take(most));
        replies.map(2);
        replies.bulk("slots");
        replies.array(2);
        replies.integer(first.into());
        replies.integer(last.into());
        replies.bulk("nodes");
        replies.array(nodes.len());
        nodes.drain(..).for_each(|entry| replies.append(entry));
    }
}

/// Each node's part of a reply, as a leader and as a follower. A node appears once for each of its
/// replicas, and a worker does nothing else while it writes thousands of those, so they are copied.
struct NodeEntries(HashMap<NodeId, [Vec<u8>; 2]>);

impl NodeEntries {
    fn new(
        topology: &Topology,
        replies: &mut Replies,
        write: impl Fn(NodeId, (&str, u16), &str, &mut Replies),
    ) -> NodeEntries {
        let entries = topology.addresses().map(|(node, address)| {
            let as_role = |role| {
                let unsent = replies.unsent().len();
                write(node, host_and_port(address), role, replies);
                replies.take_back(unsent)
            };
            (node, ["master", "replica"].map(as_role))
        });
        NodeEntries(entries.collect())
    }

    /// The entries of a shard's leader and then of its followers.
    fn of(&self, topology: &Topology, shard: GroupId) -> impl Iterator<Item = &[u8]> {
        let leader = topology.leaders[usize::from(shard.0)];
        let followers = topology.map.nodes_of(shard).into_iter().filter(move |&it| it != leader);
        let nodes = std::iter::once(leader).chain(followers);
        nodes.filter_map(move |node| Some(&*self.0.get(&node)?[usize::from(node != leader)]))
    }
}

/// One line for each node. There is no cluster bus, so its port is given as zero.
///
/// Redis lists a dead node as `fail`, but this leaves it out. Lettuce holds a dead node's commands
/// for as long as the node is listed at all, or until their timeout of a minute.
fn nodes(topology: &Topology) -> String {
    let mut lines = BTreeMap::new();
    for (node, address) in topology.live_nodes() {
        let (name, (host, port)) = (node_name(node), host_and_port(address));
        let flags = if node == topology.me.id { "myself,master" } else { "master" };
        let epoch = topology.map.version;
        lines.insert(
            node,
            format!("{} {host}:{port}@0 {flags} - 0 0 {epoch} connected", name.escape_ascii()),
        );
    }
    let kept = kept_slots(topology);
    let mut owned = Vec::from_iter(kept.iter().map(|(&slot, &node)| (slot, slot, node)));
    for ((_, mut first, last), &leader) in ranges(topology).zip(&topology.leaders) {
        for (&slot, _) in kept.range(first..=last) {
            owned.extend((first < slot).then(|| (first, slot - 1, leader)));
            first = slot + 1;
        }
        owned.extend((first <= last).then_some((first, last, leader)));
    }
    owned.sort_unstable();
    for (first, last, leader) in owned {
        let line = lines.get_mut(&leader).expect("every leader has an address");
        let written =
            if first == last { write!(line, " {first}") } else { write!(line, " {first}-{last}") };
        written.expect("a string takes any text");
    }
    lines.into_values().map(|line| line + "\n").collect()
}

/// A slot of each shard that a leader has [just lost](Topology::former_leaders), which it is still said to have.
fn kept_slots(topology: &Topology) -> BTreeMap<u16, NodeId> {
    let (slots, mut kept) = (topology.map.slots(), BTreeMap::new());
    for &(node, shard) in &topology.former_leaders {
        if let Some(range) = slots.range(shard)
            && topology.leaders[usize::from(shard.0)] != node
            && topology.leaders.contains(&node)
        {
            let free = (range.first.0 + 1..=range.last.0).rfind(|it| !kept.contains_key(it));
            kept.extend(free.map(|slot| (slot, node)));
        }
    }
    kept
}

/// The state is always `ok`, because a client that is told otherwise stops using the shards that serve.
fn info(topology: &Topology) -> String {
    let mut leaders = topology.leaders.clone();
    leaders.sort_unstable();
    leaders.dedup();
    let (slots, epoch) = (Slot::COUNT, topology.map.version);
    format!(
        "cluster_state:ok\r\ncluster_slots_assigned:{slots}\r\ncluster_slots_ok:{slots}\r\n\
         cluster_slots_pfail:0\r\ncluster_slots_fail:0\r\ncluster_known_nodes:{}\r\n\
         cluster_size:{}\r\ncluster_current_epoch:{epoch}\r\ncluster_my_epoch:{epoch}\r\n",
        topology.live_nodes().count(),
        leaders.len(),
    )
}

/// Each shard, with its first and last slots.
fn ranges(topology: &Topology) -> impl Iterator<Item = (GroupId, u16, u16)> {
    let slots = topology.map.slots();
    Vec::from_iter(slots.ranges().map(|(shard, it)| (shard, it.first.0, it.last.0))).into_iter()
}

/// A node's ID as the 40 hexadecimal digits that Redis uses.
fn node_name(node: NodeId) -> [u8; 40] {
    let mut name = [b'0'; 40];
    for (place, digit) in name.iter_mut().rev().take(16).enumerate() {
        *digit = b"0123456789abcdef"[(node.0 >> (4 * place)) as usize % 16];
    }
    name
}
