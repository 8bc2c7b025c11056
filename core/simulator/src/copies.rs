//! Copies of disks: an earlier disk of any node is started in its place, on another machine with
//! its address, or at a new address, and on either side of a partition.
//!
//! A node and its copy count as one lost disk. Both may run until one gives up or the calm comes,
//! and then the operator wipes one of them, whichever that is.

use std::time::Duration;

use tallyport_model::placement::{AdminAnswer, AdminRequest};

use crate::{
    dice::{millis, seconds},
    faults::Repair,
    promise::Verdict,
    run::{Action, Run},
    trace::say,
};

/// Two machines that have the files of one node.
#[derive(Debug, Clone, Copy)]
pub struct Duplicate {
    pub original: usize,
    pub copy: usize,
}

impl Run {
    pub fn copy_disk(&mut self, index: usize) {
        say!(self.cluster, "== m{index}'s disk is copied");
        let (node, contents) = self.cluster.machines[index].files();
        let mut copy = contents.clone();
        // Damage that passes would not pass from the copy.
        copy.unreadable = false;
        self.images.insert(index, (node, copy));
    }

    /// Starts the last copy of a machine's disk after `delay`, and returns where.
    pub fn start_copy(&mut self, original: usize, delay: Duration) -> usize {
        let Some((node, mut contents)) = self.images.remove(&original) else { return original };
        let machines = &mut self.cluster.machines;
        // Without a map it would not notice a new address, and `init` would find two of it.
        let is_member = machines[original].files().0 == node && contents.node_record().is_some();
        let spare = machines.iter().position(|machine| !machine.in_service);
        let is_free = is_member && self.leaving.is_none() && self.dice.chance(0.7);
        let copy = spare.filter(|_| is_free).unwrap_or(original);
        self.power_off(copy, delay);
        let address = self.dice.pick(&[original, copy, copy]);
        say!(self.cluster, "== m{original}'s copy is put on m{copy}, with m{address}'s address");
        self.cluster.machines[original].disk_spoiled = true;
        let machine = &mut self.cluster.machines[copy];
        (machine.node, machine.disk.contents, machine.address) = (node, contents, address);
        (machine.in_service, machine.disk_spoiled) = (true, true);
        self.duplicate = (copy != original).then_some(Duplicate { original, copy });
        self.old_disks = vec![original, copy];
        copy
    }

    /// Splits the machines in two, with a node and its copy on different sides.
    pub fn split_around_copy(&mut self, length: Duration) {
        let mut sides = self.dice.bits();
        if let Some(Duplicate { original, copy }) = self.duplicate {
            sides = (sides | 1 << original) & !(1 << copy);
        }
        self.cut(length, |from, to| (sides >> from ^ sides >> to) & 1 == 1);
    }

    /// Starts a machine as a new node. If another has the same node's files, that one carries on.
    pub fn wipe_given_up_disk(&mut self, mut wiped: usize) {
        let is_party = |it: &mut Duplicate| [it.original, it.copy].contains(&wiped);
        if let Some(Duplicate { original, copy }) = self.duplicate.take_if(is_party) {
            say!(self.cluster, "== of m{original} and its copy m{copy}, m{wiped} is wiped");
            let address = std::mem::replace(&mut self.cluster.machines[copy].address, copy);
            if address == original && wiped == original {
                // The disk goes back to the machine that the address belongs to.
                self.cluster.crash(original);
                self.cluster.crash(copy);
                let [to, from] =
                    self.cluster.machines.get_disjoint_mut([original, copy]).expect("they differ");
                (to.node, to.disk.contents) = (from.node, from.disk.contents.clone());
                (to.disk_spoiled, wiped) = (true, copy);
                self.cluster.start(original);
            }
            self.cluster.erase(wiped);
        } else if self.cluster.machines[wiped].disk_spoiled {
            self.cluster.erase(wiped);
        }
        self.cluster.start(wiped);
    }

    /// The drill: writes go on without one machine, and then a copy that lacks them meets it. The
    /// original may have been stopped for the copy, as in a move, and be started again by mistake.
    pub fn start_a_copy_across_a_partition(&mut self) -> Verdict {
        say!(self.cluster, "== drill: a copy of a disk");
        self.has_lost_disk = true;
        let mut machines = self.cluster.running();
        let original = machines.swap_remove(self.dice.below(machines.len()));
        let (is_move, spell) = (self.dice.chance(0.4), millis(2500));
        self.let_clients_play(seconds(12));
        let age = self.dice.up_to(millis(500));
        self.pass(age)?;
        if is_move {
            self.cluster.crash(original);
        }
        self.copy_disk(original);
        let behind = self.dice.pick(&machines);
        if !is_move {
            self.cut(millis(1500), |from, to| (from == behind) != (to == behind));
            self.pass(millis(1500))?;
        }
        let copy = self.start_copy(original, Duration::ZERO);
        if is_move {
            self.pass(millis(3500))?;
            self.schedule(millis(1000), Action::Repair(Repair::Start(original)));
        }
        let outdated = if is_move { original } else { copy };
        let is_apart = |machine| machine == behind || machine == outdated;
        self.cut(spell * 2, |from, to| is_apart(from) != is_apart(to));
        self.pass(spell * 2)?;
        self.play_until = self.cluster.now;
        Ok(())
    }

    /// Does what `status` says for a replica that waits for one whose disk is gone or stopped, or
    /// that is its group's only voter. After anything else, the cluster must recover by itself.
    pub fn trust_waiting_disks(&mut self) -> Verdict {
        let running = self.cluster.running();
        let groups = self.cluster.map.iter().flat_map(|map| map.groups.values());
        let has_lost_replica = groups.into_iter().any(|group| {
            group.leaving.iter().any(|&old| group.replica_on(old.node()) != Some(old))
        });
        let is_needed = self.has_lost_disk || has_lost_replica || self.cluster.setup.nodes == 1;
        if running.is_empty() || !is_needed {
            return Ok(());
        }
        let asked = self.dice.pick(&running);
        let Some(AdminAnswer::Status(status)) = self.ask(asked, AdminRequest::Status)? else {
            return Ok(());
        };
        let waiting = status.nodes.into_iter().filter(|node| node.waiting_replicas > 0);
        let waiting: Vec<_> = waiting.map(|node| node.id).collect();
        for machine in self.cluster.running() {
            let name = format!("{:?}", self.cluster.machines[machine].node);
            if waiting.contains(&name) && !self.old_disks.contains(&machine) {
                let answer = self.ask(machine, AdminRequest::TrustDisk)?;
                if let Some(AdminAnswer::DiskTrusted { replicas: 1.. }) = answer {
                    tallyport_model::probe::reached("an operator trusts a disk");
                }
            }
        }
        Ok(())
    }
}
