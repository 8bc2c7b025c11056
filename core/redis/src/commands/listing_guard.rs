//! Which connections to the cluster-mode port may list or count all keys.
//!
//! Every node has all keys. A cluster client asks either every master or any one of them, with the
//! same bytes, by a map of any age. A whole answer would be counted many times by the first, and a
//! part would be taken for the whole by the second. So only a client that is known to have
//! one master is answered.
//! `journal/decisions/listing-in-cluster-mode.md` has the rest.

use crate::{
    client::listing::ONE_NODE_NAME,
    error::{Error, LISTING_REFUSAL, Result},
    plan::Plan,
};

/// Each command that lists or counts all keys asks this as it is compiled, alone, in a block or in a script.
pub fn require_lister(plan: &Plan) -> Result {
    match plan.read_phase.as_ref().ok_or(Error::Deferred)?.refuses_listings {
        // mutant: every_master_lists
        false => Ok(()),
        true => Err(format!(
            "{LISTING_REFUSAL}; connect with the client name {ONE_NODE_NAME}, or ask an ordinary port"
        )
        .into()),
    }
}
