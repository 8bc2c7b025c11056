//! Containers share a vote although their cluster stops just after it has come to have several machines.

use super::*;
use crate::scenarios::unformed;

impl Drill {
    /// A cluster that has only just been formed, whose nodes run on these kernels.
    fn formed_on(kernels: [u64; 3]) -> Drill {
        let mut run = unformed(3, |setup| setup.skew = Duration::ZERO);
        run.cluster.machines.iter_mut().zip(kernels).for_each(|(it, kernel)| it.kernel = kernel);
        run.form().unwrap();
        Drill { key: run.unused_key(GroupId(0)), run }
    }

    /// Stores a key for a day, and stops every node. The first two start again, with their clock a year fast.
    fn keeps_key_through_restart(mut self) -> bool {
        self.set_until(self.now() + i64::from(DAY) * 1000);
        (0..3).for_each(|machine| self.run.cluster.crash(machine));
        (0..2).for_each(|machine| self.run.cluster.start(machine));
        self.set_shared_clock(YEAR);
        self.pass(seconds(10));
        self.set_shared_clock(0);
        self.run.cluster.start(2);
        self.run.recover().unwrap();
        self.has_key()
    }
}

#[test]
fn containers_share_a_vote_from_the_moment_that_their_cluster_is_formed() {
    let is_known = |drill: &Drill| drill.run.cluster.map.as_ref().unwrap().spans_machines();
    assert!(!is_known(&Drill::formed_on([0; 3])));
    let drill = Drill::formed_on([0, 0, 2]);
    assert!(is_known(&drill), "the first map takes two machines for one");
    assert!(drill.keeps_key_through_restart());
}

#[test]
fn containers_remember_a_second_machine_that_has_only_just_come() {
    let mut drill = Drill::formed_on([0; 3]);
    drill.run.recover().unwrap();
    drill.run.cluster.crash(2);
    drill.run.cluster.machines[2].kernel = 2;
    drill.run.cluster.start(2);
    drill.pass(seconds(2));
    assert!(drill.keeps_key_through_restart());
}
