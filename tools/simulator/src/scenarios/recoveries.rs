//! Faults that follow `tallyport recover` while its instruction is still in the shard map.

use tallyport_model::placement::{AdminAnswer, AdminRequest, RecoverRequest};

use super::{SHARDS, cluster_with};
use crate::{
    rng::{millis, seconds},
    run::Run,
    setup::client_address,
};

const SURVIVOR: usize = 0;
const LOST: [usize; 2] = [1, 2];

fn recover_from_the_loss(run: &mut Run) {
    run.cluster.history.elections_before_disaster = Some(run.cluster.history.elections.len());
    LOST.into_iter().for_each(|machine| run.cluster.crash(machine));
    let lost = LOST.map(client_address).into();
    let request = RecoverRequest { run: 1, lost, accept_data_loss: true };
    for _ in 0..600 {
        match run.ask(SURVIVOR, AdminRequest::Recover(request.clone())).unwrap() {
            Some(AdminAnswer::Recovered) => return,
            _ => run.pass(millis(100)).unwrap(),
        }
    }
    panic!("the recovery does not end");
}

#[test]
fn a_disk_from_before_a_recovery_does_not_carry_it_out_again_once_its_groups_have_grown() {
    let mut run = cluster_with(3, |setup| setup.tuning.placement.rebalance_delay = seconds(20));
    run.pass(seconds(1)).unwrap();
    let copy = run.cluster.machines[SURVIVOR].disk.contents.clone();
    recover_from_the_loss(&mut run);
    for machine in LOST {
        run.cluster.erase(machine);
        run.cluster.start(machine);
    }
    let has_grown = |run: &Run| {
        let leaders = run.cluster.leaders().into_values().map(|(_, led)| led.membership);
        let whole = leaders.filter(|it| it.voters.len() == 3 && it.outgoing.is_empty());
        whole.count() > SHARDS.into()
    };
    run.eventually(|run| Ok((!has_grown(run)).then(|| "a group has not grown".into()))).unwrap();
    run.commit_on_every_shard().unwrap();

    // One sound replica is left, and its map still has the instruction.
    [SURVIVOR, LOST[1]].into_iter().for_each(|machine| run.cluster.crash(machine));
    run.pass(seconds(3)).unwrap();
    let map = run.cluster.map.as_ref().unwrap();
    assert!(map.groups.values().all(|assignment| assignment.rebuild.is_some()));
    let elections = run.cluster.history.elections.len();
    let machine = &mut run.cluster.machines[SURVIVOR];
    (machine.disk.contents, machine.disk_spoiled) = (copy, true);
    run.cluster.start(SURVIVOR);
    run.pass(seconds(10)).unwrap();
    assert_eq!(run.cluster.history.elections.len(), elections);

    run.cluster.start(LOST[1]);
    run.commit_on_every_shard().unwrap();
}
