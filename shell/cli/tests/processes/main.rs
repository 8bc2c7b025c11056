//! Real node processes, real sockets and disks, and the stock `redis` crate as the client.
//!
//! Each test has a cluster of its own. None asserts a speed: waits are long, and end as soon as they can.

mod audit_log;
mod backups;
mod bad_disks;
mod bad_input;
mod bulk_loads;
mod certificates;
mod client;
mod client_commands;
mod cluster_mode;
mod commands;
mod copies;
mod crashes;
mod dumped_keys;
mod fleet;
mod harness;
mod history;
mod keyspace;
mod large_values;
mod lists;
mod maintenance;
mod mix;
mod nodes;
mod old_disks;
mod operating;
mod pipelines;
mod placement;
mod pressure;
mod pubsub;
mod recovery;
mod rolling_upgrades;
mod runbook;
mod scrub;
mod session;
mod settings;
mod slow_nodes;
mod slowlog;
mod sorted_sets;
mod splits;
mod standby;
mod threads;
mod tls;
mod upgrades;
mod users;
mod workloads;
