//! Which connections to the cluster-mode port may list or count all keys.
//!
//! Every node has all keys. A cluster client asks either every master or any one of them, with the
//! same bytes, by a map of any age. A whole answer would be counted many times by the first, and a
//! part would be taken for the whole by the second. So only a client that is known to have
//! one master is answered.
//! `journal/decisions/listing-in-cluster-mode.md` has the rest.

use crate::{
    client::Client,
    error::{Error, Result},
    plan::Plan,
};

/// A client whose name ends in this is shown a cluster of one node. Only the end counts, since
/// ioredis puts a prefix before the name of the connection that fetches its map.
pub const ONE_NODE_NAME: &str = "all-keys";

const REFUSAL: &str = "ERR every master has all keys, so asking each would count them many times";

/// A client that has one master may list keys at any node, since its map may be of any age.
pub fn may_list(client: &Client) -> bool {
    !client.is_cluster_mode || client.sees_one_node || client.is_node_alone
}

/// Each command that lists or counts all keys asks this as it is compiled, alone, in a block or in a script.
pub fn require_lister(plan: &Plan) -> Result {
    match plan.read_phase.as_ref().ok_or(Error::Deferred)?.refuses_listings {
        // mutant: every_master_lists
        false => Ok(()),
        true => Err(format!(
            "{REFUSAL}; connect with the client name {ONE_NODE_NAME}, or ask an ordinary port"
        )
        .into()),
    }
}

/// Such an error depends on the connection, so it must not become an ID's outcome.
pub fn is_refusal(text: &str) -> bool {
    text.starts_with(REFUSAL)
}
