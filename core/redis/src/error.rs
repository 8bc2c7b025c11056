//! Error replies. Where Redis has words for an error, they are used, since clients match on them.

use std::borrow::Cow;

use tallyport_model::step::MAX_COPY_FIELDS;

use crate::limits::{
    MAX_ARGUMENTS, MAX_BLOCK_COMMANDS, MAX_CLAUSES, MAX_COMPARISONS, MAX_CONFIG_PATTERNS,
    MAX_ID_BYTES, MAX_KEY_BYTES, MAX_LISTED_KEYS, MAX_REQUEST_BYTES, MAX_SEARCHED_WILDCARD_BYTES,
    MAX_SUBSCRIPTIONS, MAX_VALUE_BYTES,
};

/// Why a command did not go on.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Error {
    /// The text of an error reply, prefix included.
    Reply(Cow<'static, str>),
    /// The same, in a script's own words. They may imitate any other error, so they are never looked at.
    Raised(String),
    /// A denial of a script that has its line in the audit log already.
    Audited(String),
    /// The command needs a [read phase](crate::plan::read_phase) before it can say what its steps
    /// are. This is never sent to a client.
    Deferred,
}

pub type Result<T = ()> = std::result::Result<T, Error>;

pub const NOT_INTEGER: &str = "ERR value is not an integer or out of range";
pub const NOT_FLOAT: &str = "ERR value is not a valid float";
pub const SYNTAX: &str = "ERR syntax error";
pub const NO_AGREED_TIME: &str =
    "UNAVAILABLE no other node confirms this node's wall clock; the command had no effect";
pub const NO_ID: &str =
    "ERR this server refuses writes that have no ID; use TXN, or TXID after MULTI";
pub const NO_SCRIPT: &str = "NOSCRIPT No matching script. Please use EVAL.";
pub const SCRIPT_TOO_SLOW: &str =
    "ERR script used too much CPU time, and had no effect: the limit is 5 ms";
/// The try has run out of time, which load or other keys' values might have spared another copy. So it is not final.
pub const SCRIPT_WAITS_TOO_OFTEN: &str = "OVERLOADED script waited for too many replies, and had no effect: its keys kept changing, or it passed the limit away from its leader, which is about 150 commands that each depend on the last, or 20 in a script that does much work";
pub const TOO_MUCH_SOURCE: &str = "ERR scripts too large: the limit is 1 MiB in a TXN";
pub const TOO_MANY_SCRIPTS: &str =
    "ERR scripts too large: the limit is 8 MiB of different scripts in one transaction";
pub const STALE: &str = "OVERLOADED this request may have waited while the node stood still, and had no effect; send it again with an ID, on a new connection, or after 2 idle seconds";
pub const UNREAD: &str = "OVERLOADED the node can hold no more of a pipeline whose replies are not being read; this request had no effect";
const OUT_OF_MEMORY: &str = "OVERLOADED too many large requests are under way; this one had no effect, so back off and send it again";

/// Whether an error line tells the client to send its command again.
pub fn is_not_final(line: &str) -> bool {
    ["OVERLOADED", "UNAVAILABLE", "UNKNOWN"].iter().any(|code| line.starts_with(code))
}

impl Error {
    pub fn into_text(self) -> Cow<'static, str> {
        match self {
            Error::Reply(text) => text,
            Error::Raised(text) | Error::Audited(text) => text.into(),
            Error::Deferred => "ERR the command must wait for an answer".into(),
        }
    }

    /// Whether it says nothing of its command, and so must not become an ID's outcome. If another copy
    /// may not meet it, it belongs in [`Error::under_id`] too.
    pub fn may_pass(&self) -> bool {
        matches!(self, Error::Reply(text) if [NO_AGREED_TIME, NO_SCRIPT, SCRIPT_TOO_SLOW, SCRIPT_WAITS_TOO_OFTEN, TOO_MUCH_SOURCE, TOO_MANY_SCRIPTS].contains(&&**text))
            || matches!(self, Error::Reply(text) if text.starts_with(tallyport_lua::COMPILE_ERROR))
            || matches!(self, Error::Reply(text) if is_listing_refusal(text))
            || self.is_denial()
    }

    /// The same words for a request with an ID. Another copy may be under way, so an error that comes of
    /// the node or its load must not look final.
    pub fn under_id(self) -> Error {
        let Error::Reply(text) = &self else { return self };
        let code = match &**text {
            SCRIPT_TOO_SLOW => "OVERLOADED",
            text if is_listing_refusal(text) => "UNAVAILABLE",
            _ => return self,
        };
        text.replacen("ERR", code, 1).into()
    }

    /// Whether it is for want of a right.
    pub fn is_denial(&self) -> bool {
        matches!(self, Error::Reply(text) if text.starts_with("NOPERM "))
            || matches!(self, Error::Audited(_))
    }

    #[cold]
    pub fn arity(command: &str) -> Error {
        format!("ERR wrong number of arguments for '{command}' command").into()
    }

    pub fn string_too_long() -> Error {
        let most = MAX_VALUE_BYTES >> 20;
        format!("ERR string exceeds maximum allowed size: the limit is {most} MiB").into()
    }

    /// `EXEC`'s reply when this error, perhaps in a known command, ends its block.
    pub fn aborting(self, command: Option<u32>) -> Error {
        let culprit = command.map(|number| format!(" because of command {number}"));
        let is_raised = matches!(self, Error::Raised(_));
        let (culprit, text) = (culprit.unwrap_or_default(), self.into_text());
        let text = format!("EXECABORT Transaction discarded{culprit}: {text}");
        if is_raised { Error::Raised(text) } else { text.into() }
    }

    #[cold]
    pub fn unknown_command(name: &[u8]) -> Error {
        format!("ERR unknown command {}, which Tallyport does not support", quote(name)).into()
    }

    pub fn unknown_subcommand(command: &str, name: &[u8]) -> Error {
        let name = quote(name);
        format!("ERR unknown subcommand {name} of {command}, which Tallyport does not support")
            .into()
    }
}

impl From<&'static str> for Error {
    fn from(text: &'static str) -> Error {
        Error::Reply(text.into())
    }
}

impl From<String> for Error {
    fn from(text: String) -> Error {
        Error::Reply(text.into())
    }
}

/// A limit that a request broke.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Limit {
    Key,
    Field,
    Member,
    Pattern,
    Wildcards,
    Patterns,
    Name,
    Value,
    Request,
    Arguments,
    Clauses,
    Commands,
    Comparisons,
    Id,
    Listing,
    Subscriptions,
    Restored,
    /// The node had no memory for it in time.
    Memory,
}

impl From<Limit> for Error {
    fn from(limit: Limit) -> Error {
        let (fault, most, unit) = match limit {
            Limit::Memory => return OUT_OF_MEMORY.into(),
            Limit::Key => ("key too large", MAX_KEY_BYTES >> 10, "KiB"),
            Limit::Field => ("field too large", MAX_KEY_BYTES >> 10, "KiB"),
            Limit::Member => ("member too large", MAX_KEY_BYTES >> 10, "KiB"),
            Limit::Pattern => ("pattern too large", MAX_KEY_BYTES >> 10, "KiB"),
            Limit::Wildcards => (
                "pattern too complex",
                MAX_SEARCHED_WILDCARD_BYTES,
                "bytes for the parts between stars that contain ? or [",
            ),
            Limit::Patterns => ("too many patterns", MAX_CONFIG_PATTERNS, "patterns"),
            Limit::Listing => ("too many keys, so use SCAN", MAX_LISTED_KEYS as usize, "keys"),
            Limit::Subscriptions => {
                ("too many subscriptions", MAX_SUBSCRIPTIONS, "on a connection")
            }
            Limit::Restored => {
                ("key too large to restore", MAX_COPY_FIELDS, "fields, members or elements")
            }
            Limit::Name => ("name too large", MAX_KEY_BYTES >> 10, "KiB"),
            Limit::Value => ("value too large", MAX_VALUE_BYTES >> 20, "MiB"),
            Limit::Request => ("request too large", MAX_REQUEST_BYTES >> 20, "MiB"),
            Limit::Arguments => ("request too large", MAX_ARGUMENTS, "arguments"),
            Limit::Clauses => ("too many clauses", MAX_CLAUSES, "clauses"),
            Limit::Commands => ("too many commands", MAX_BLOCK_COMMANDS, "queued commands"),
            Limit::Comparisons => ("too many LCS", MAX_COMPARISONS, "in a block"),
            Limit::Id => ("ID too large", MAX_ID_BYTES, "bytes"),
        };
        format!("ERR {fault}: the limit is {most} {unit}").into()
    }
}

/// A client's bytes, made short and safe enough to repeat back.
pub fn quote(bytes: &[u8]) -> String {
    format!("'{}'", bytes[..bytes.len().min(128)].escape_ascii())
}

pub const UNBLOCKED: &str = "UNBLOCKED client unblocked via CLIENT UNBLOCK";

pub const LISTING_REFUSAL: &str =
    "ERR every master has all keys, so asking each would count them many times";

/// Such an error depends on the connection, so it must not become an ID's outcome.
pub fn is_listing_refusal(text: &str) -> bool {
    text.starts_with(LISTING_REFUSAL)
}
