//! Stories of whole clusters, told to real agents over a pretend network and a pretend Raft.

mod bad_files;
mod cells;
mod forming;
mod full_disks;
mod groups;
mod growing;
mod harness;
mod healing;
mod large;
mod load;
mod maintenance;
mod readiness;
mod runs;
mod settings;
mod slow_nodes;
mod status;
mod upgrades;
mod user_editions;
mod users;
