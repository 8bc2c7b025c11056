//! The commands, with a file for each family. [`command`] says how one is declared, and [`table`]
//! lists the families.

pub mod acl;
pub mod async_requests;
pub mod blocking;
pub mod client;
pub mod cluster;
pub mod command;
pub mod connection;
mod expiry;
mod hashes;
pub mod history;
mod introspection;
mod keys;
mod keywords;
pub mod listing_guard;
mod lists;
pub mod pubsub;
mod restore;
pub mod scans;
pub mod scripts;
pub mod server;
mod sets;
pub mod slowlog;
pub mod snapshots;
mod sorted_sets;
mod strings;
mod syntax;
pub mod table;
mod tail;
#[cfg(test)]
mod tests;
mod transactions;
mod txn_clauses;
