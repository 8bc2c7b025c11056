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

mod access;
mod arrivals;
mod block;
mod call;
mod client;
mod commands;
mod errand;
mod error;
mod glob;
mod inquiry;
pub mod limits;
mod outcome;
mod pipeline;
mod plan;
mod resp;
mod resume;
mod rules;
mod session;
mod shape;

pub use access::Policy;
pub use call::{Call, CallId, Fact, Location, Moment, Response};
pub use commands::overlap::LoadShedder;
pub use commands::slowlog::{RequestSummary, SlowLogCall, SlowLogResponse, SlowRequest};
pub use outcome::explain;
pub use rules::{Hasher, Password, Rule, UserEdit};
pub use session::Session;
