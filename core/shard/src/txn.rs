//! The shard's side of two-phase commit, and snapshot reads.
//!
//! A participant prepares by logging an *intent*, which holds its locks. One shard of each
//! transaction, the *anchor*, decides by logging a *transaction record*, so no coordinator keeps
//! anything durable. Whoever is kept waiting by an intent asks its anchor for the outcome.

pub mod acknowledgements;
mod at_once;
mod commit;
pub mod context;
pub mod delegation;
pub mod held;
pub mod intents;
pub mod job;
pub mod kept_commits;
mod lines;
mod read;
pub mod read_batch;
pub mod readers;
pub mod receipt_gc;
pub mod records;
pub mod reservations;
mod resolve;
mod status;
pub mod upkeep;
