//! The command table. Dispatch, arity checks and all that `COMMAND` says come from it.
//!
//! Each family declares its commands beside their handlers, and knows nothing of this table. The two
//! commands that look up other commands are declared here, and their handlers are lent the table.

use std::sync::LazyLock;

use super::{
    acl, async_requests, blocking, client, cluster,
    command::{Command, CommandTable, Family, Keys, Run::Alone},
    connection, expiry, hashes, history, introspection, keys, lists, pubsub, scans, scripts,
    server, sets, slowlog, snapshots, sorted_sets, strings, transactions,
};

pub static TABLE: LazyLock<CommandTable> = LazyLock::new(|| CommandTable::new(FAMILIES));

/// In the order in which `COMMAND` lists them.
const FAMILIES: &[Family] = &[
    ("transactions", transactions::COMMANDS),
    ("transactions", ASYNC),
    ("transactions", transactions::BLOCK_COMMANDS),
    ("string", strings::COMMANDS),
    ("hash", hashes::COMMANDS),
    ("set", sets::COMMANDS),
    ("sorted-set", sorted_sets::COMMANDS),
    ("sorted-set", blocking::ON_SORTED_SETS),
    ("list", lists::COMMANDS),
    ("list", blocking::ON_LISTS),
    ("generic", keys::COMMANDS),
    ("generic", expiry::COMMANDS),
    ("generic", scans::COMMANDS),
    ("pubsub", pubsub::COMMANDS),
    ("scripting", scripts::COMMANDS),
    ("connection", connection::COMMANDS),
    ("connection", client::COMMANDS),
    ("cluster", cluster::COMMANDS),
    ("server", server::COMMANDS),
    ("server", COMMAND),
    ("server", server::ADMIN_COMMANDS),
    ("server", snapshots::COMMANDS),
    ("server", history::COMMANDS),
    ("server", slowlog::COMMANDS),
    ("server", acl::COMMANDS),
];

const ASYNC: &[Command] = &[Command::new(
    "async",
    -3,
    Keys::None,
    Alone(|client, arguments| async_requests::begin(&TABLE, client, arguments)),
)
.doc(
    "n command [argument...]",
    "Runs a command beside the connection's others, and replies [n, reply] when it is done.",
)];

const COMMAND: &[Command] = &[Command::new(
    "command",
    -1,
    Keys::None,
    Alone(|client, arguments| introspection::command(&TABLE, client, arguments)),
)
.doc(
    "[COUNT | LIST | INFO [name...] | DOCS [name...] | GETKEYS command [argument...]]",
    "Describes commands.",
)];
