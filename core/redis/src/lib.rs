//! The Redis protocol: bytes become [`Request`](tallyport_model::request::Request)s, and answers
//! become bytes. It knows nothing of sockets or shards, and is told the time.
//!
//! ```text
//! bytes -> resp::Parser -> commands -> steps ---------> the node
//!                             |                            |
//! bytes <- resp::Replies <- Shape <------- outputs <-------+
//! ```
//!
//! Start with [`Session`], which is all that a server needs.
//!
//! | module | story |
//! |---|---|
//! | `session`, `resume` | commands in order; a response becomes its reply |
//! | `pipeline` | which commands may be in flight together |
//! | `arrivals` | when each command's time began to run |
//! | `commands` | the table, a file for each family |
//! | `client`, `access`, `rules` | a connection's state; what its user may do; `ACL SETUSER` |
//! | `errand`, `inquiry` | commands that must read before they know their steps |
//! | `block`, `plan` | what `MULTI` gathers; steps, IDs and fingerprints |
//! | `outcome`, `shape` | how a transaction's end, and a step's output, are told |
//! | `resp` | the wire format |

mod acl;
mod api;
mod client;
mod commands;
mod error;
mod glob;
pub mod limits;
mod plan;
mod reply;
mod resp;
mod session;

pub use acl::Policy;
pub use acl::rules::{Hasher, Password, Rule, UserEdit};
pub use api::{Call, CallId, Fact, Location, Moment, Response};
pub use commands::async_requests::LoadShedder;
pub use commands::slowlog::{RequestSummary, SlowLogCall, SlowLogResponse, SlowRequest};
pub use reply::outcome::explain;
pub use session::Session;
