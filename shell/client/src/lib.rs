//! A small blocking client for Tallyport.
//!
//! Any Redis client will do. This one adds idempotent retries and failover: it gives each
//! transaction a unique ID, and sends that ID to one node after another until the outcome is final.
//!
//! ```no_run
//! use tallyport_client::{Client, Outcome, Test, Transaction};
//!
//! let mut client = Client::new(["127.0.0.1:6379", "127.0.0.1:6380"]);
//! let trade = Transaction::near("wallet:{ann}")
//!     .require("wallet:{ann}", Test::AtLeast(30))
//!     .require_field("inv:{bob}", "sword", Test::Equals(b"+3"))
//!     .require_field("inv:{ann}", "sword", Test::Absent)
//!     .add("wallet:{ann}", -30)
//!     .add("wallet:{bob}", 30)
//!     .hdel("inv:{bob}", "sword")
//!     .hset("inv:{ann}", "sword", "+3");
//! match client.run(&trade)? {
//!     Outcome::Committed(_) => println!("sold"),
//!     Outcome::Aborted { reason, clause } => println!("no sale: {reason} at clause {clause}"),
//! }
//! # Ok::<(), tallyport_client::Error>(())
//! ```

#![warn(missing_docs)]

mod client;
mod credentials;
mod members;
mod pipelines;
mod retry;
mod slot_map;
mod transaction;

pub use client::{Client, Error, Location};
#[cfg(feature = "clap")]
pub use credentials::CredentialOptions;
pub use credentials::Credentials;
pub use members::Members;
pub use pipelines::exchange;
pub use redis;
pub use retry::RetryBudget;
pub use slot_map::SlotRange;
pub use transaction::{Outcome, Test, Transaction};
