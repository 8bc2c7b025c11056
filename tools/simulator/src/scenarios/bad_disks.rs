//! More bad disks than a storm has, which loses one at most.

use super::cluster;
use crate::{
    fault_kinds::Fault,
    rng::{SeededRng, millis, seconds},
    run::Run,
};

fn open_accounts(run: &mut Run) {
    run.workload.opening().into_iter().for_each(|it| run.retry_until_final(it).unwrap());
}

/// It is the same machine each time, so every shard keeps a good majority, however far its refill has got.
#[test]
fn one_disk_that_fails_again_and_again_loses_nothing_and_needs_no_operator() {
    for seed in 0..8 {
        let mut run = cluster(3 + seed as usize % 2);
        run.rng = SeededRng::new(seed);
        open_accounts(&mut run);
        let victim = run.rng.pick(&run.cluster.running());
        for _ in 0..6 {
            run.copy_disk(victim);
            let length = run.rng.pick(&[millis(50), millis(500), seconds(3)]);
            run.run_clients_for(length);
            run.pass(length).unwrap();
            let fault = run.rng.pick(&[Fault::EmptyDisk, Fault::OldDisk, Fault::Damage]);
            if fault == Fault::OldDisk {
                run.power_off(victim, millis(10));
                let (node, contents) = run.images.remove(&victim).unwrap();
                let machine = &mut run.cluster.machines[victim];
                (machine.node, machine.disk.contents, machine.disk_spoiled) =
                    (node, contents, true);
            } else {
                run.may_lose_disk = true;
                run.inject(fault, victim);
            }
        }
        // The simulated operator never trusts these.
        run.old_disks = run.cluster.in_service();
        run.recover().unwrap();
        run.conclude().unwrap();
    }
}

#[test]
fn the_originals_of_two_nodes_that_moved_together_miss_nothing() {
    move_two_nodes_and_start_their_originals([(1, 3), (2, 4)], false);
}

#[test]
fn nor_do_they_if_the_nodes_kept_their_addresses_on_machines_with_other_ids() {
    move_two_nodes_and_start_their_originals([(1, 4), (2, 3)], true);
}

fn move_two_nodes_and_start_their_originals(moves: [(usize, usize); 2], keep_addresses: bool) {
    let mut run = cluster(3);
    open_accounts(&mut run);
    for (from, to) in moves {
        run.cluster.crash(from);
        let [from, to] = run.cluster.machines.get_disjoint_mut([from, to]).unwrap();
        (to.node, to.disk.contents) = (from.node, from.disk.contents.clone());
        (to.in_service, to.disk_spoiled, from.disk_spoiled) = (true, true, true);
        if keep_addresses {
            (to.address, to.id) = (from.address, from.id + 1);
        }
    }
    moves.into_iter().for_each(|(_, to)| run.cluster.start(to));
    run.run_clients_for(seconds(8));
    run.pass(seconds(8)).unwrap();

    run.cluster.crash(0);
    for (from, to) in moves {
        run.cluster.erase(to);
        let machine = &mut run.cluster.machines[to];
        (machine.in_service, machine.address) = (false, to);
        run.cluster.start(from);
    }
    run.run_clients_for(seconds(4));
    run.pass(seconds(4)).unwrap();
    run.commit_on_every_shard().unwrap();
    run.cluster.start(0);
    run.recover().unwrap();
    run.conclude().unwrap();
}
