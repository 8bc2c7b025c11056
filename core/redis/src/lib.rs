//! The Redis protocol: bytes become [`Request`](tallyport_model::request::Request)s, and answers
//! become bytes. It knows nothing of sockets, shards or time.
//!
//! ```text
//! bytes -> resp::Parser -> commands -> steps ---------> the node
//!                             |                            |
//! bytes <- resp::Replies <- Shape <------- outputs <-------+
//! ```
//!
//! Start with [`Session`], which is all that a server needs.

mod access;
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
mod overlap;
mod plan;
mod resp;
mod rules;
mod session;
mod shape;

pub use access::Policy;
pub use call::{Call, Fact, Location, Moment, Response};
pub use outcome::explain;
pub use overlap::Stub;
pub use rules::{Hasher, Password, Rule, UserEdit};
pub use session::Session;
