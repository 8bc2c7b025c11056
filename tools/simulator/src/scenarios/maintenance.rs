//! An operator who stops whatever `can-stop` allows, and asks again the moment that it runs again.

use tallyport_model::placement::{AdminAnswer, AdminRequest, NodeSelector, Setting};

use super::{SHARDS, cluster_with};
use crate::{
    fault_kinds::Fault,
    rng::{SeededRng, millis, seconds},
    run::Run,
    setup::client_address,
};

fn can_stop(run: &mut Run, machines: &[usize]) -> bool {
    let chosen = NodeSelector::Named(machines.iter().map(|&it| client_address(it)).collect());
    let asked = run.rng.pick(&run.cluster.running());
    run.ask(asked, AdminRequest::CanStop(chosen)).unwrap() == Some(AdminAnswer::CanStop)
}

/// Cuts their power, sees that every group is led without them and without an operator, and starts them.
fn reboot(run: &mut Run, machines: &[usize]) {
    for &machine in machines {
        run.cluster.crash(machine);
        run.cluster.machines[machine].disk.last_marks.clear();
    }
    run.run_clients_for(millis(300));
    run.pass(seconds(5)).unwrap();
    let serves = |run: &mut Run| {
        run.pass(millis(200)).unwrap();
        let answer = run.ask(run.cluster.running()[0], AdminRequest::Status).unwrap();
        matches!(answer, Some(AdminAnswer::Status(it))
            if it.shards.unavailable == 0 && it.map.leader.is_some() && !it.lost_majority)
    };
    assert!((0..10).any(|_| serves(run)), "{machines:?} could not be spared");
    run.commit_on_every_shard().unwrap();
    machines.iter().for_each(|&machine| run.cluster.start(machine));
}

#[test]
fn whatever_can_stop_amid_restarts_moves_and_splits_leaves_every_shard_serving() {
    let (mut reboots, mut refusals) = (0, 0);
    for seed in 0..8 {
        let mut run = cluster_with(3 + seed % 4, |_| {});
        run.rng = SeededRng::new(seed as u64);
        for _ in 0..8 {
            match run.rng.pick(&[Some(Fault::Join), Some(Fault::Configure), None]) {
                Some(fault) => run.inject(fault, 0),
                None => run.ask_for_split(),
            }
            for _ in 0..40 {
                let mut machines = run.cluster.in_service();
                machines.retain(|_| run.rng.chance(0.3));
                if !machines.is_empty() && can_stop(&mut run, &machines) {
                    reboot(&mut run, &machines);
                    reboots += 1;
                    break;
                }
                refusals += 1;
            }
        }
        run.recover().unwrap();
        run.conclude().unwrap();
    }
    assert!(reboots >= 50 && refusals >= 50, "{reboots} reboots, {refusals} refusals");
}

#[test]
fn no_shard_splits_by_itself_until_maintenance_has_ended() {
    let mut run = cluster_with(1, |setup| setup.spares = 3);
    run.ask(0, AdminRequest::Configure(Setting::Maintenance(60))).unwrap();
    (0..3).for_each(|_| run.inject(Fault::Join, 0));
    run.pass(seconds(50)).unwrap();
    let status = run.status();
    assert_eq!((status.nodes.len(), status.shards.total), (4, SHARDS.into()));
    run.pass(seconds(70)).unwrap();
    assert!(run.status().shards.total > SHARDS.into());
}
