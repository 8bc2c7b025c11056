//! Which connections to the cluster-mode port may list or count all keys.
//!
//! Every node has all keys. A cluster client asks either every master or any one of them, with the
//! same bytes, by a map of any age. A whole answer would be counted many times by the first, and a
//! part would be taken for the whole by the second. So the node with the lowest address answers in full,
//! and the others refuse a client that may have several masters.
//! `journal/decisions/listing-in-cluster-mode.md` has the rest.

use std::sync::Arc;

use crate::{
    client::Client,
    error::{Error, Result},
    plan::Plan,
};

/// A client whose name ends in this is shown a cluster of one node. Only the end counts, since
/// ioredis puts a prefix before the name of the connection that fetches its map.
pub const ONE_NODE_NAME: &str = "all-keys";

const REFUSAL: &str = "ERR every master has all keys, so asking each would count them many times";

/// The address at which a connection must list keys instead, unless it may do so itself.
pub type OtherLister = Option<Arc<str>>;

/// A client that has one master may list keys at any node, since its map may be of any age.
pub fn other_lister(client: &Client) -> OtherLister {
    let address = client.other_lister.as_ref()?;
    // redis-py finds one master in any map; see `cluster::introduction`.
    let has_one_master = client.sees_one_node || client.library_name.starts_with(b"redis-py");
    (!has_one_master).then(|| address.clone())
}

/// Each command that lists or counts all keys asks this as it is compiled, alone, in a block or in a script.
pub fn require_lister(plan: &Plan) -> Result {
    match &plan.read_phase.as_ref().ok_or(Error::Deferred)?.other_lister {
        // mutant: every_master_lists
        None => Ok(()),
        Some(address) => Err(format!(
            "{REFUSAL}; connect with the client name {ONE_NODE_NAME}, or ask only {address} \
             or an ordinary port"
        )
        .into()),
    }
}

/// Such an error depends on the node that was asked, so it must not become an ID's outcome.
pub fn is_refusal(text: &str) -> bool {
    text.starts_with(REFUSAL)
}
