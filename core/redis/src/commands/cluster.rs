//! `CLUSTER`, by which the cluster-mode port looks like a Redis Cluster.
//!
//! In Redis a node is either a master or one master's replica. Here each node leads some shards and
//! follows others, so `SLOTS` and `SHARDS` give it both roles, and `NODES` calls every node a master.

use std::{collections::BTreeMap, fmt::Write};

use tallyport_model::{GroupId, NodeId, Slot, placement::Topology};

use super::command::{Command, Keys, Run::Alone, subcommand};
use crate::{
    api::Call,
    client::{Awaited, Client, TopologyFormat},
    error::{Error, Result},
    resp::{Arguments, Replies},
};

pub const COMMANDS: &[Command] = &[
    Command::new("cluster", -2, Keys::None, Alone(cluster)).doc(
        "(SLOTS | SHARDS | NODES | INFO | MYID | KEYSLOT key)",
        "Names each slot's leader and replicas, on the cluster-mode port.",
    ),
    Command::new("readonly", 1, Keys::None, Alone(|client, _| set_read_only(client, true)))
        .doc("", "Says that this connection reads from replicas, so its reads are never MOVED."),
    Command::new("readwrite", 1, Keys::None, Alone(|client, _| set_read_only(client, false)))
        .doc("", "Undoes READONLY."),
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

fn set_read_only(client: &mut Client, is_read_only: bool) -> Result {
    if !client.is_cluster_mode {
        return Err(DISABLED.into());
    }
    client.is_read_only = is_read_only;
    client.ok()
}

pub fn reply(format: TopologyFormat, topology: Option<&Topology>, replies: &mut Replies) -> Result {
    let topology = topology.ok_or("UNAVAILABLE this node is not yet part of a cluster")?;
    match format {
        TopologyFormat::Slots => slots(topology, replies),
        TopologyFormat::Shards => shards(topology, replies),
        TopologyFormat::Nodes => replies.verbatim(&nodes(topology)),
        TopologyFormat::Info => replies.verbatim(&info(topology)),
        TopologyFormat::MyId => replies.bulk(node_name(topology.me.id)),
    }
    Ok(())
}

fn slots(topology: &Topology, replies: &mut Replies) {
    replies.array(topology.leaders.len());
    for (shard, first, last) in ranges(topology) {
        let nodes: Vec<_> = topology.nodes_of(shard).collect();
        replies.array(2 + nodes.len());
        replies.integer(first.into());
        replies.integer(last.into());
        for (node, address) in nodes {
            let (host, port) = host_and_port(address);
            replies.array(4);
            replies.bulk(host);
            replies.integer(port.into());
            replies.bulk(node_name(node));
            replies.map(0);
        }
    }
}

fn shards(topology: &Topology, replies: &mut Replies) {
    replies.array(topology.leaders.len());
    for (shard, first, last) in ranges(topology) {
        replies.map(2);
        replies.bulk("slots");
        replies.array(2);
        replies.integer(first.into());
        replies.integer(last.into());
        let nodes: Vec<_> = topology.nodes_of(shard).collect();
        replies.bulk("nodes");
        replies.array(nodes.len());
        for (rank, (node, address)) in nodes.into_iter().enumerate() {
            let (host, port) = host_and_port(address);
            replies.map(7);
            replies.entry("id", node_name(node));
            replies.bulk("port");
            replies.integer(port.into());
            replies.entry("ip", host);
            replies.entry("endpoint", host);
            replies.entry("role", if rank == 0 { "master" } else { "replica" });
            replies.bulk("replication-offset");
            replies.integer(0);
            replies.entry("health", "online");
        }
    }
}

/// One line for each node. There is no cluster bus, so its port is given as zero.
fn nodes(topology: &Topology) -> String {
    let mut lines = BTreeMap::new();
    for (node, address) in known_nodes(topology) {
        let (name, (host, port)) = (node_name(node), host_and_port(address));
        let flags = if node == topology.me.id { "myself,master" } else { "master" };
        let epoch = topology.map.version;
        lines.insert(
            node,
            format!("{} {host}:{port}@0 {flags} - 0 0 {epoch} connected", name.escape_ascii()),
        );
    }
    for ((_, first, last), leader) in ranges(topology).zip(&topology.leaders) {
        let line = lines.get_mut(leader).expect("every leader has an address");
        let written =
            if first == last { write!(line, " {first}") } else { write!(line, " {first}-{last}") };
        written.expect("a string takes any text");
    }
    lines.into_values().map(|line| line + "\n").collect()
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
        known_nodes(topology).count(),
        leaders.len(),
    )
}

fn known_nodes(topology: &Topology) -> impl Iterator<Item = (NodeId, &str)> {
    let me = topology.me.id;
    let others = topology.map.members.keys().copied().filter(move |&node| node != me);
    std::iter::once(me).chain(others).filter_map(|node| Some((node, topology.address(node)?)))
}

/// Each shard, with its first and last slots.
fn ranges(topology: &Topology) -> impl Iterator<Item = (GroupId, u16, u16)> {
    let shards = topology.map.shards;
    let first = move |shard| Slot::first_of(GroupId(shard), shards).0;
    (0..shards).map(move |shard| (GroupId(shard), first(shard), first(shard + 1) - 1))
}

/// A node's ID as the 40 hexadecimal digits that Redis uses.
fn node_name(node: NodeId) -> [u8; 40] {
    let mut name = [b'0'; 40];
    for (place, digit) in name.iter_mut().rev().take(16).enumerate() {
        *digit = b"0123456789abcdef"[(node.0 >> (4 * place)) as usize % 16];
    }
    name
}

/// Redis writes an IPv6 address without brackets.
pub fn host_and_port(address: &str) -> (&str, u16) {
    let (host, port) = address.rsplit_once(':').unwrap_or((address, ""));
    (host.trim_matches(['[', ']']), port.parse().unwrap_or(0))
}
