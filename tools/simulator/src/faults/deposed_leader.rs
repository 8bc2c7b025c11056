//! A read that reaches a leader which has been replaced and does not know it.
//!
//! Random faults seldom produce one, because nearly any message tells a coordinator of the successor
//! or moves its clock past the old leader's read-timestamp bound. So here the leader and a reader's
//! node are frozen together, clocks and all, while the others elect a successor and commit a write.
//! When they wake, the reader can reach every node, and the leader can reach only the reader.

use std::time::Duration;

use tallyport_model::{GroupId, ReplicaId, coverage, disk::Membership};

use super::single::{read, write};
use crate::{
    fault_kinds::Fault,
    promise::{Verdict, Violation},
    rng::{millis, seconds},
    run::Run,
    trace::say,
};

/// Long enough for an election, and again for a write after it.
const ELECTION: Duration = millis(1300);
/// Enough for each of a node's coordinators to get one, as a rule.
const READS: usize = 6;

/// A shard, the machine that leads it, and its members.
type Target = (GroupId, usize, Membership);

impl Run {
    /// Promise 2. The checker of the history judges the reads.
    pub fn read_from_a_deposed_leader(&mut self) -> Verdict {
        if !self.cluster.tolerates_a_failure() {
            return Ok(());
        }
        say!(self.cluster, "== single fault: a deposed leader");
        let Some((shard, leader, membership)) = self.choose_target()? else { return Ok(()) };
        // The group of a pending split has a leader, but no key to read.
        if !self.cluster.has_slots(shard) {
            return Ok(());
        }
        let reader = self.choose_reader(leader, &membership);
        let other_shard = GroupId(self.rng.below(self.cluster.setup.shards.into()) as u16);
        let mut keys = vec![self.unused_key(shard), self.unused_key(other_shard)];
        keys.truncate(self.rng.pick(&[1, 1, 2]));

        // These reads show the reader's coordinators who leads, and raise the leader's bound.
        (0..READS).for_each(|_| _ = self.cluster.request(reader, read(&keys)));
        self.pass(self.cluster.network.latency * 10 + millis(10))?;

        let is_frozen = |machine| machine == leader || machine == reader;
        let mut followers = self.homes(&membership.voters);
        followers.retain(|&machine| !is_frozen(machine));
        let follower = self.rng.pick(&followers);
        let is_rolled_back = self.cluster.setup.features.copies && self.rng.chance(0.4);
        if is_rolled_back {
            self.copy_disk(follower);
        }
        self.freeze(leader, reader);
        self.pass(ELECTION)?;
        if self.cluster.running().contains(&follower) {
            self.cluster.request(follower, write(&keys[..1]));
        }
        self.pass(ELECTION - millis(50))?;

        // A follower that has forgotten the successor's term must not confirm the old leader.
        if is_rolled_back {
            self.has_lost_disk = true;
            self.start_copy(follower, Duration::ZERO);
        }
        self.pass(millis(49))?;
        if self.cluster.running().contains(&reader) {
            (0..READS).for_each(|_| _ = self.cluster.request(reader, read(&keys)));
        }
        self.pass(seconds(1))
    }

    /// Sometimes it is a shard that is being moved to a new node, and so has a learner.
    fn choose_target(&mut self) -> Result<Option<Target>, Violation> {
        if self.cluster.setup.features.moves && self.rng.chance(0.4) {
            self.inject(Fault::Join, self.cluster.in_service()[0]);
            for _ in 0..200 {
                self.pass(millis(20))?;
                let mut targets = self.targets().into_iter();
                if let Some(target) = targets.find(|(.., members)| !members.learners.is_empty()) {
                    coverage::reached("a leader is frozen together with its learner");
                    // It acknowledges nothing until it has its snapshot, and is promoted soon after.
                    let delay = self.rng.up_to(millis(300));
                    self.pass(delay)?;
                    return Ok(Some(target));
                }
            }
        }
        let targets = self.targets();
        Ok((!targets.is_empty()).then(|| self.rng.pick(&targets)))
    }

    fn targets(&self) -> Vec<Target> {
        let leaders = self.cluster.leaders().into_iter();
        let targets = leaders.map(|(group, (machine, status))| (group, machine, status.membership));
        targets
            .filter(|(group, _, members)| *group != GroupId::MAP && members.voters.len() >= 3)
            .collect()
    }

    /// A machine that the successor's election does not need.
    fn choose_reader(&mut self, leader: usize, membership: &Membership) -> usize {
        let (voters, mut others) = (self.homes(&membership.voters), self.cluster.running());
        others.retain(|machine| !voters.contains(machine));
        let learners = self.homes(&membership.learners);
        let learner = others.iter().find(|machine| learners.contains(machine));
        match learner {
            Some(&learner) => learner,
            None if others.is_empty() || self.rng.chance(0.2) => leader,
            None => self.rng.pick(&others),
        }
    }

    fn homes(&self, replicas: &[ReplicaId]) -> Vec<usize> {
        replicas.iter().map(|replica| self.cluster.home(replica.node())).collect()
    }

    fn freeze(&mut self, leader: usize, reader: usize) {
        say!(self.cluster, "== m{leader} leads and m{reader} reads, and they are frozen");
        let length = ELECTION * 2;
        let is_frozen = |machine| machine == leader || machine == reader;
        for (index, machine) in self.cluster.machines.iter_mut().enumerate() {
            if let Some(process) = machine.process.as_mut().filter(|_| is_frozen(index)) {
                process.suspend(self.cluster.now, length);
            }
        }
        let is_parted = |from, to| is_frozen(from) != is_frozen(to);
        let touches_leader = |from, to| from == leader || to == leader;
        self.cut(length, |from, to| is_parted(from, to) && !touches_leader(from, to));
        self.cut(length + millis(700), |from, to| is_parted(from, to) && touches_leader(from, to));
    }
}
