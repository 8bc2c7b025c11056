//! Which connections to the cluster-mode port may list or count all keys.
//!
//! Every node has all keys. A cluster client asks either every master or any one of them, with the
//! same bytes, by a map of any age. A whole answer would be counted many times by the first, and a
//! part would be taken for the whole by the second. So a node answers in full if no other master of
//! its asker's will, and otherwise refuses. `journal/decisions/listing-in-cluster-mode.md` has the rest.

use tallyport_model::placement::Topology;

use super::cluster::{self, host_and_port};
use crate::{client::Client, error::Result};

/// A client whose name ends in this is shown a cluster of one node. Only the end counts, since
/// ioredis puts a prefix before the name of the connection that fetches its map.
pub const ONE_NODE_NAME: &str = "all-keys";

/// Whether this connection's client may put the same question to other masters.
pub fn may_ask_other_masters(client: &Client) -> bool {
    // redis-py finds one master in any map; see `cluster::introduction`.
    client.is_cluster_mode && !client.sees_one_node && !client.library_name.starts_with(b"redis-py")
}

/// Such a client is answered at the lowest address alone, so asking several masters earns an error.
/// A node that is down still counts, or two could answer one client as it failed or returned.
pub fn require_lowest_address(topology: Option<&Topology>) -> Result {
    let topology = cluster::joined(topology)?;
    let lowest = topology.addresses().min_by_key(|&(_, address)| host_and_port(address));
    match lowest.expect("this node has an address") {
        (node, _) if node == topology.me.id => Ok(()),
        (_, address) => Err(format!(
            "ERR every master has all keys, so asking each would count them many times; \
             connect with the client name {ONE_NODE_NAME}, or ask only {address} or an ordinary port"
        )
        .into()),
    }
}
