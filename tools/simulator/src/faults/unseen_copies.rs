//! Two disks of one shard that are copied while their nodes are stopped, in a way that neither node
//! can see. Only the shard map can tell which copies are the latest, so this takes five nodes.

use std::collections::BTreeMap;

use tallyport_model::{
    GroupId, NodeId, coverage,
    disk::{DiskCondition, LastSyncSeq},
};

use crate::{
    disk::Contents,
    machine::Machine,
    promise::{Verdict, Violation},
    rng::{millis, seconds},
    run::Run,
    trace::say,
};

/// A disk, and what its machine remembers of it.
pub struct Image {
    node: NodeId,
    contents: Contents,
    marks: BTreeMap<NodeId, LastSyncSeq>,
}

impl Run {
    /// Two replicas go on from copies of their disks, and commit without the third. Then the other
    /// copies start in their place. The operator at last finds the mistake, and undoes it.
    pub fn start_two_unseen_copies(&mut self) -> Verdict {
        let shard = GroupId(self.rng.below(self.cluster.setup.shards.into()) as u16);
        let mut voters = self.machines_of(shard);
        self.rng.shuffle(&mut voters);
        let [third, first, second] = voters[..] else { return Ok(()) };
        let (pair, are_clones) = ([first, second], self.rng.chance(0.5));
        say!(self.cluster, "== single fault: {pair:?} are copied unseen, as clones: {are_clones}");
        coverage::reached("two disks are copied unseen");
        self.run_clients_for(seconds(60));
        let stale = self.go_on_from_copies(pair, are_clones)?;
        self.run_clients_for(seconds(60));
        self.cluster.crash(third);
        self.pass(millis(1800))?;

        // The shard map has a majority throughout, and the third replica is part of it.
        pair.into_iter().for_each(|machine| self.cluster.crash(machine));
        self.cluster.start(third);
        let right = self.swap_disks(pair, stale)?;
        self.pass(seconds(4))?;
        // If no shard has needed the right disks, the cluster has replaced both nodes by itself.
        if right
            .iter()
            .zip(pair)
            .all(|(it, machine)| it.node == self.cluster.machines[machine].node)
        {
            self.swap_disks(pair, right)?;
        }
        self.clients_until = self.cluster.now;
        Ok(())
    }

    pub fn stop_somehow(&mut self, machine: usize) {
        match self.rng.chance(0.5) {
            true => self.cluster.stop_cleanly(machine, None),
            false => self.cluster.crash(machine),
        }
    }

    /// Starts a node that has stopped cleanly. During a storm its disk may first be copied with its
    /// seal, and its machine may reboot.
    pub fn restart_sealed(&mut self, machine: usize) {
        if self.cluster.now < self.storm_until {
            if self.rng.chance(0.5) {
                self.copy_disk(machine);
            }
            if self.rng.chance(0.5) {
                say!(self.cluster, "== m{machine} reboots");
                self.cluster.machines[machine].disk.last_marks.clear();
            }
        }
        self.cluster.start(machine);
    }

    /// The machines of a group's voters, if it has a leader.
    pub fn machines_of(&self, group: GroupId) -> Vec<usize> {
        let voters = self.cluster.leaders().remove(&group).map(|(_, it)| it.membership.voters);
        voters.into_iter().flatten().map(|voter| self.cluster.home(voter.node())).collect()
    }

    /// Stops the machines, copies their disks, and starts them again. Returns the copies that do not
    /// run: snapshots, which have no evidence, or else the originals of clones, which do.
    pub fn go_on_from_copies(
        &mut self,
        pair: [usize; 2],
        are_clones: bool,
    ) -> Result<[Image; 2], Violation> {
        let stale = pair.map(|machine| {
            self.stop_somehow(machine);
            let Machine { node, disk, .. } = &mut self.cluster.machines[machine];
            let marks = if are_clones { std::mem::take(&mut disk.last_marks) } else { [].into() };
            Image { node: *node, contents: disk.contents.clone(), marks }
        });
        pair.into_iter().for_each(|machine| self.cluster.start(machine));
        self.recover()?;
        Ok(stale)
    }

    /// Starts the machines on other disks, and returns those that they had.
    pub fn swap_disks(
        &mut self,
        pair: [usize; 2],
        mut images: [Image; 2],
    ) -> Result<[Image; 2], Violation> {
        pair.into_iter().for_each(|machine| self.cluster.crash(machine));
        // What one disk was sent must not reach the other.
        self.pass(millis(500))?;
        for (index, Image { contents, marks, .. }) in pair.into_iter().zip(&mut images) {
            self.cluster.crash(index);
            let machine = &mut self.cluster.machines[index];
            std::mem::swap(&mut machine.disk.contents, contents);
            std::mem::swap(&mut machine.disk.last_marks, marks);
            (machine.disk_spoiled, machine.condition) = (true, DiskCondition::Sound);
            self.cluster.start(index);
        }
        Ok(images)
    }
}
