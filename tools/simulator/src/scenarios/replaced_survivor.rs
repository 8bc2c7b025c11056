//! A recovery goes on from a node whose disk has just been replaced.

use super::{
    cluster,
    recoveries::{Command, lose},
    split_survivors::wait_until,
    trusted_disks::reboot,
};
use crate::rng::{millis, seconds};

#[test]
fn a_survivor_whose_disk_was_just_replaced_need_not_be_named_as_lost() {
    let (mut run, survivor, lost) = (cluster(3), 1, [0, 2]);
    run.cluster.crash(survivor);
    run.cluster.erase(survivor);
    run.cluster.start(survivor);
    for members in [4, 3] {
        wait_until(&mut run, "the disk is replaced", |run| {
            let map =
                run.cluster.machines[survivor].process.as_ref().and_then(|it| it.map.as_ref());
            map.is_some_and(|map| map.members.len() == members)
        });
    }
    run.pass(millis(200)).unwrap();
    lose(&mut run, &lost);
    reboot(&mut run, survivor);
    run.pass(seconds(4)).unwrap();
    let mut command = Command::new(&mut run, survivor, &lost);
    assert_eq!(command.list(&mut run).lost.len(), lost.len());
    command.finish(&mut run);
}
