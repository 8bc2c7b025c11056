//! The Redis protocol: bytes become [`Request`](tallyport_model::request::Request)s, and answers
//! become bytes. It knows nothing of sockets or shards, and is told the time.
//!
//! ```text
//! bytes -> resp::Parser -> commands -> steps ---------> the node
//!                             |                            |
//! bytes <- resp::Replies <- ReplyFormat <- outputs <-------+
//! ```
//!
//! Start with [`Session`], which is all that a server needs.
//!
//! Each module uses only those below it.
//!
//! | module | what it holds |
//! |---|---|
//! | `session` | one connection's commands in order: pipelining, batching and deadlines |
//! | `commands` | the command table, and the handlers of each family |
//! | `client` | a connection's state: its `MULTI` block, and commands that read before they write |
//! | `plan` | a request's steps, ID and fingerprint, and a command's read phase |
//! | `reply` | how a step's output, and a transaction's outcome, become a reply |
//! | `acl`, `api` | what a user may do; the calls that a session makes to its node |
//! | `resp` | the wire format |

#![warn(missing_docs)]

mod acl;
mod api;
mod audit;
mod client;
mod commands;
mod error;
mod glob;
pub mod limits;
mod plan;
mod reply;
mod resends;
mod resp;
mod script_cache;
mod session;

pub use acl::{
    CompiledPatterns, NOT_JOINED, Policy,
    rules::{Hasher, Password, Rule, Sender, UserEdit},
};
pub use api::{
    Call, CallId, InfoField, LoadShedder, Location, Moment, RequestSummary, Response, SlowLogCall,
    SlowLogResponse, SlowRequest,
};
pub use audit::{AuditEntry, AuditKind};
pub use client::listing::{ClientAction, ClientFilter, ClientsCall, ClientsFound};
pub use commands::history::json::{
    is_text as is_json_text, line as transaction_json, write_text as write_json_text,
};
pub use commands::scripts::calls::evaluate_script;
pub use commands::slowlog::RequestNote;
pub use glob::Pattern;
pub use reply::outcome::explain;
pub use resends::{RefusalMarks, ResendDetector};
pub use script_cache::ScriptCache;
pub use session::{
    Session,
    blocked::{AwaitedKey, Standing},
};
pub use tallyport_lua::{
    begin_turn as renew_compiling_time, reset as reset_interpreter, set_cpu_clock,
};
