//! Who may log in, and what each may do. The table travels whole, inside the shard map.

mod stored;

use std::{collections::BTreeMap, num::NonZeroU32, sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    Blob, codec,
    placement::{Property, ShardMap},
};

/// Whom a connection is before it says otherwise, if that user needs no password.
pub const DEFAULT_USER: &str = "default";

/// How long after a node begins to enforce an edition of the users it still serves nodes that go by
/// an older one. By then every node that is in touch has heard, so a change delays none of them.
pub const EDITION_GRACE: Duration = Duration::from_millis(300);

/// The table of users.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Users {
    /// How many times the table has been written. It is only ever replaced by its next edition.
    pub edition: u64,
    /// Every user.
    pub by_name: BTreeMap<String, Arc<User>>,
}

/// The latest editions, oldest first, each with a digest of its table. A node may pass over editions,
/// and learns from these whether a table that it proposed was turned down.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecentEditions(Vec<(u64, u64)>);

impl RecentEditions {
    const KEPT: usize = 64;

    /// Those that a map has.
    pub fn of(map: &ShardMap) -> RecentEditions {
        let found = map.properties.find(|property| match property {
            Property::RecentEditions(recent) => Some(recent.clone()),
            _ => None,
        });
        found.unwrap_or_default()
    }

    /// Adds the newest.
    pub fn with(mut self, users: &Users) -> RecentEditions {
        self.0.retain(|(edition, _)| *edition < users.edition);
        self.0.push((users.edition, Self::digest(users)));
        self.0.drain(..self.0.len().saturating_sub(Self::KEPT));
        self
    }

    /// Whether another table is known to have become that edition.
    pub fn rule_out(&self, users: &Users) -> bool {
        self.0
            .iter()
            .any(|&(edition, digest)| edition == users.edition && digest != Self::digest(users))
    }

    fn digest(users: &Users) -> u64 {
        xxh3_64(&codec::encode(users))
    }
}

/// One user's credentials and rights. A new user is switched off, and may do nothing.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "stored::User", into = "stored::User")]
pub struct User {
    /// Whether the user may log in.
    pub enabled: bool,
    /// Whether any password is accepted.
    pub needs_no_password: bool,
    /// Salted hashes. Having several lets a password be changed without an outage.
    pub passwords: Vec<String>,
    /// Whether the user may read the keys that `keys` allows.
    pub may_read: bool,
    /// Whether the user may write the keys that `keys` allows.
    pub may_write: bool,
    /// Whether the user may manage the cluster and its users.
    pub is_admin: bool,
    /// The keys and the channels to which the user has access.
    pub keys: Vec<KeyPattern>,
    /// Whether the user's requests are admitted after all others, and refused before any.
    pub is_low_priority: bool,
    /// How many commands a second each node takes from the user, if that is capped.
    pub rate: Option<NonZeroU32>,
}

/// Some keys, and which of a user's rights reach them.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyPattern {
    /// `*` stands for anything and `?` for any one byte.
    pub glob: Blob,
    /// Whether the keys may be read.
    pub read: bool,
    /// Whether the keys may be written.
    pub write: bool,
}

impl KeyPattern {
    /// One that gives no right on keys stands for channels instead. If it is empty, it stands for none.
    pub fn is_for_channels(&self) -> bool {
        !self.read && !self.write
    }
}

impl User {
    /// Switched on and allowed everything, but with no way to log in yet.
    pub fn superuser() -> User {
        let keys = vec![KeyPattern { glob: "*".into(), read: true, write: true }];
        let (enabled, may_read, may_write, is_admin) = (true, true, true, true);
        User { enabled, may_read, may_write, is_admin, keys, ..User::default() }
    }
}

impl Users {
    /// The next edition, in which everyone but `kept` is switched off, unless they all are already.
    pub fn without_all_but(&self, kept: &str) -> Option<Users> {
        let mut next = Users { edition: self.edition + 1, ..self.clone() };
        let others = next.by_name.iter_mut().filter(|(name, _)| *name != kept);
        others.for_each(|(_, user)| Arc::make_mut(user).enabled = false);
        (next.by_name != self.by_name).then_some(next)
    }

    /// Whether anyone could still log in to change the table.
    pub fn has_admin(&self) -> bool {
        self.by_name.values().any(|user| {
            user.enabled && user.is_admin && (user.needs_no_password || !user.passwords.is_empty())
        })
    }
}

/// What a node is told to enforce.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Enforced {
    /// The table.
    pub users: Arc<Users>,
    /// The editions that led to it.
    pub recent: RecentEditions,
}

impl Enforced {
    /// What a map says.
    pub fn of(map: &ShardMap) -> Arc<Enforced> {
        Arc::new(Enforced { users: map.users.clone(), recent: RecentEditions::of(map) })
    }
}

impl std::ops::Deref for Enforced {
    type Target = Users;

    fn deref(&self) -> &Users {
        &self.users
    }
}
