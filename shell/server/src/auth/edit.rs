//! Commits one change to the users, by compare-and-swap on the whole table.
//!
//! The map's group takes a table only if it is the next edition, so of two edits made at once on
//! different nodes one is made again on top of the other, and neither is lost.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use tallyport_redis::{Response, UserEdit};

use super::{passwords::Argon, policy::PolicyStore};

pub const OVERLOADED: &str = "OVERLOADED too many logins or changes to users are waiting";
const PROPOSE_INTERVAL: Duration = Duration::from_millis(200);

/// Applies `edit` to the latest table until the cluster takes it, or until `deadline`. An error is
/// the line to answer with.
pub fn commit(edit: &UserEdit, store: &PolicyStore, deadline: Instant) -> Result<Response, String> {
    let mut policy =
        store.cluster_policy().ok_or("UNAVAILABLE this node is not yet part of a cluster")?;
    let mut failure = OVERLOADED;
    while Instant::now() < deadline {
        let proposed = Arc::new(edit.apply(&policy.users, &Argon)?);
        if store.is_secure() && proposed.by_name.values().any(|user| user.needs_no_password) {
            return Err("ERR nopass is not allowed in a secure cluster".into());
        }
        let removed = policy.users.by_name.len().saturating_sub(proposed.by_name.len());
        failure = "UNKNOWN the shard map's group has not agreed yet; send the same change again";
        // Propose once even if hashing used up the time. Otherwise a slow node would never propose.
        policy = store.propose(&proposed, PROPOSE_INTERVAL);
        while policy.users.edition < proposed.edition && Instant::now() < deadline {
            policy = store.propose(&proposed, PROPOSE_INTERVAL);
        }
        if policy.users == *proposed {
            match edit {
                UserEdit::Set(user, _) => tracing::info!(user, "a user was set"),
                UserEdit::Delete(_) => tracing::info!(removed, "users were deleted"),
            }
            return Ok(Response::UsersEdited { removed });
        }
    }
    Err(failure.into())
}
