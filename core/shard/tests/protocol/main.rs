//! The commit protocol's races, each played out by hand with real leaders and real coordinators.
//!
//! Every key starts missing, except that `a`, `b` and `c` hold 10. A key's first letter is its
//! shard, and shard `a` anchors whatever touches it. `scripts/mutants` takes each rule out in turn
//! to show that its story fails.

mod at_once;
mod backups;
mod batched;
mod batches;
mod cache;
mod conflicts;
mod delegation;
mod entry_sizes;
mod failures;
mod full_disks;
mod harness;
mod history;
mod hot;
mod huge;
mod keyspace;
mod ladder;
mod large_requests;
mod large_values;
mod leader_transfer;
mod limits;
mod lines;
mod lock_order;
mod loss_scans;
mod lost_shards;
mod members;
mod model;
mod once;
mod ordered_kinds;
mod overload;
mod pins;
mod races;
mod ranges;
mod reads;
mod receipt_gc;
mod reservations;
mod restores;
mod script;
mod shard;
mod sifting;
mod slow_log;
mod sorted_sets;
mod splits;
mod standbys;
mod transferee;
mod votes;
mod whole_keyspace;
mod work;
