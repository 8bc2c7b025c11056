//! Scripted faults on a whole simulated cluster, for behaviour that random storms do not check.

mod bad_disks;
mod client_routes;
mod clocks;
mod dead_coordinators;
mod deadlocks;
mod expiries;
mod fenced_nodes;
mod full_disks;
mod hot_strings;
mod left_behind;
mod links;
mod loose_keys;
mod lost_writes;
mod maintenance;
mod memory;
mod moves;
mod overdue_transfers;
mod pins;
mod recoveries;
mod replaced_survivor;
mod restarts;
mod scripts;
mod slow_nodes;
mod sole_voters;
mod split_restarts;
mod split_survivors;
mod splits;
mod staggered_disks;
mod stale_cuts;
mod stalls;
mod subscribers;
mod trial_reads;
mod trimmed_commits;
mod trust_amid_changes;
mod trusted_disks;
mod wrong_clocks;

use tallyport_model::placement::{AdminAnswer, AdminRequest, Status};
use tallyport_node::Tuning;

use crate::{
    rng::{SeededRng, seconds},
    run::Run,
    setup::Setup,
    trace::Trace,
};

const SHARDS: u16 = 4;

/// A healthy cluster of `nodes` nodes with two workers each, and the default tuning.
fn cluster(nodes: usize) -> Run {
    cluster_with(nodes, |_| {})
}

fn cluster_with(nodes: usize, adjust: impl FnOnce(&mut Setup)) -> Run {
    let mut run = unformed(nodes, adjust);
    run.form().unwrap();
    run.recover().unwrap();
    run.commit_on_every_shard().unwrap();
    run
}

fn unformed(nodes: usize, adjust: impl FnOnce(&mut Setup)) -> Run {
    let mut setup = Setup::draw(&mut SeededRng::new(1));
    (setup.nodes, setup.shards, setup.workers) = (nodes, SHARDS, [2, 2]);
    (setup.memory, setup.tuning, setup.drift) = (16 << 20, Tuning::default(), 0);
    setup.tuning.coordinator.receipt_weight = Setup::RECEIPT_WEIGHT;
    adjust(&mut setup);
    setup.tuning.starts_at_own_wall = setup.skew >= seconds(2);
    Run::with_setup(SeededRng::new(1), setup, Trace::new(None))
}

impl Run {
    fn status(&mut self) -> Status {
        self.status_at(0)
    }

    fn status_at(&mut self, machine: usize) -> Status {
        match self.ask(machine, AdminRequest::Status).unwrap() {
            Some(AdminAnswer::Status(status)) => *status,
            other => panic!("{other:?}"),
        }
    }
}
