//! How `CLIENT LIST`, `KILL` and `UNBLOCK` choose among a node's connections, and how one is described.

use std::{collections::BTreeSet, fmt::Write};

use tallyport_model::{Blob, Instant, pubsub::Namespace};

use super::Client;

/// What a session asks to have done with some of its node's connections.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ClientsCall {
    /// What to do.
    pub action: ClientAction,
    /// With which.
    pub filter: ClientFilter,
}

/// What is done with each connection that a filter chooses.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ClientAction {
    /// It is described.
    List,
    /// It is closed.
    Kill,
    /// Its blocking pop gives up.
    Unblock {
        /// Whether that is answered with an error, and not as if it had timed out.
        with_error: bool,
    },
}

/// A connection must meet every condition that is given.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct ClientFilter {
    pub(crate) ids: Option<BTreeSet<u64>>,
    pub(crate) spared_id: Option<u64>,
    pub(crate) address: Option<Blob>,
    pub(crate) user: Option<Blob>,
    pub(crate) kind: Option<&'static str>,
}

/// The node's answer to a [`ClientsCall`].
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct ClientsFound {
    /// How many connections it has acted on.
    pub count: usize,
    /// Their descriptions, if those were asked for.
    pub lines: String,
}

impl Client {
    pub fn passes(&self, filter: &ClientFilter) -> bool {
        let ClientFilter { ids, spared_id, address, user, kind } = filter;
        ids.as_ref().is_none_or(|ids| ids.contains(&self.id))
            && *spared_id != Some(self.id)
            && address.as_ref().is_none_or(|it| {
                self.address.is_some_and(|own| own.to_string().as_bytes() == &**it)
            })
            && user.as_ref().is_none_or(|it| self.access.user_name().map(str::as_bytes) == Some(it))
            && kind.is_none_or(|it| {
                it == if self.subscriptions.is_empty() { "normal" } else { "pubsub" }
            })
    }

    /// Its line, with those of Redis's fields that mean something here.
    pub fn describe(&self, is_blocked: bool, input: usize, memory: usize, now: Instant) -> String {
        let flags = [
            (!self.subscriptions.is_empty(), 'P'),
            (self.block.open, 'x'),
            (is_blocked, 'b'),
            (self.modes.tracking.is_some(), 't'),
            (self.closing, 'c'),
        ];
        let flags: String =
            flags.into_iter().filter_map(|(is_set, flag)| is_set.then_some(flag)).collect();
        let text = |name: &Blob| String::from_utf8_lossy(name).into_owned();
        let fields = [
            ("addr", self.address.map(|it| it.to_string()).unwrap_or_default()),
            ("name", text(&self.name)),
            ("age", (now - self.connected_at).as_secs().to_string()),
            ("idle", (now - self.read_at.max(self.connected_at)).as_secs().to_string()),
            ("flags", if flags.is_empty() { "N".into() } else { flags }),
            ("db", "0".into()),
            ("sub", self.subscriptions.count(Namespace::Channel).to_string()),
            ("psub", self.subscriptions.count(Namespace::Pattern).to_string()),
            ("ssub", self.subscriptions.count(Namespace::ShardChannel).to_string()),
            (
                "multi",
                if self.block.open {
                    self.block.reply_formats.len().to_string()
                } else {
                    "-1".into()
                },
            ),
            ("qbuf", input.to_string()),
            ("omem", self.replies.unsent().len().to_string()),
            ("tot-mem", memory.to_string()),
            ("cmd", if self.command.is_empty() { "NULL" } else { self.command }.into()),
            ("user", self.access.user_name().unwrap_or_default().into()),
            ("resp", (self.replies.protocol as u8).to_string()),
            ("lib-name", text(&self.library_name)),
            ("lib-ver", text(&self.library_version)),
        ];
        let mut line = format!("id={}", self.id);
        for (name, value) in fields {
            write!(line, " {name}={value}").expect("a string takes any text");
        }
        line + "\n"
    }
}

/// A client whose name ends in this is shown a cluster of one node. Only the end counts, since
/// ioredis puts a prefix before the name of the connection that fetches its map.
pub const ONE_NODE_NAME: &str = "all-keys";

/// A client that has one master may list keys at any node, since its map may be of any age.
pub fn may_list(client: &Client) -> bool {
    !client.is_cluster_mode || client.sees_one_node || client.is_node_alone
}
