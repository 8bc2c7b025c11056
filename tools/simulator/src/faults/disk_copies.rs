//! Copies of disks: an earlier disk of any node is started in its place, on another machine with
//! its address, or at a new address, and on either side of a partition.
//!
//! A node and its copy count as one lost disk. Both may run until one gives up or the calm comes,
//! and then the operator wipes one of them.

use std::time::Duration;

use tallyport_model::placement::{AdminAnswer, AdminRequest, Participation, Role};
use tallyport_node::ReplicaState;

use crate::{
    fault_kinds::{Duplicate, Fault, Repair},
    promise::{Promise, Verdict, Violation},
    rng::{millis, seconds},
    run::{Action, Run},
    setup::client_address,
    trace::say,
};

/// Far longer than `trust-disk` takes.
const MAX_POLLS: usize = 600;

pub fn trust_request() -> AdminRequest {
    AdminRequest::TrustDisk { user: "operator".into() }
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
        let is_free = is_member && self.leaving.is_none() && self.rng.chance(0.7);
        let copy = spare.filter(|_| is_free).unwrap_or(original);
        self.power_off(copy, delay);
        let address = self.rng.pick(&[original, copy, copy]);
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
        let mut sides = self.rng.bits();
        if let Some(Duplicate { original, copy }) = self.duplicate {
            sides = (sides | 1 << original) & !(1 << copy);
        }
        self.cut(length, |from, to| (sides >> from ^ sides >> to) & 1 == 1);
    }

    /// Either disk may go, with one exception. Trusting a copy fences a node, whose disk is then lost.
    /// While the two still share a group, the trusted copy would be that group's second lost disk.
    pub fn wipe_either_duplicate(&mut self) {
        if let Some(Duplicate { original, copy }) = self.duplicate {
            let drawn = self.rng.pick(&[original, copy]);
            let copied = self.cluster.machines[copy].node;
            let is_refilling = self.cluster.map.as_ref().is_some_and(|map| {
                let fenced = map.with_role(Role::Fenced);
                let mut short = fenced.flat_map(|node| map.replicas_on(node));
                short.any(|(group, _)| map.groups[&group].replica_on(copied).is_some())
            });
            let is_copy_trusted = !self.old_disks.contains(&copy);
            self.wipe_given_up_disk(if is_refilling && is_copy_trusted { original } else { drawn });
        }
    }

    /// Whether a node and its copy both run at one address, so that each peer reaches only one of them.
    fn is_address_shared(&self) -> bool {
        let running = self.cluster.running();
        self.duplicate.is_some_and(|Duplicate { original, copy }| {
            self.cluster.machines[copy].address == original
                && [original, copy].iter().all(|machine| running.contains(machine))
        })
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
                if !self.old_disks.contains(&copy) {
                    self.old_disks.retain(|&machine| machine != original);
                }
                self.cluster.start(original);
            }
            self.cluster.erase(wiped);
            self.old_disks.retain(|&machine| machine != wiped);
            // Its node lives on elsewhere, so this image would clone one node and destroy another.
            self.images.remove(&wiped);
        } else if self.cluster.machines[wiped].disk_spoiled {
            self.cluster.erase(wiped);
        }
        self.cluster.start(wiped);
    }

    /// Writes go on without one machine, and then a disk that lacks them meets it.
    pub fn start_a_copy_across_a_partition(&mut self) -> Verdict {
        say!(self.cluster, "== single fault: a copy of a disk");
        self.has_lost_disk = true;
        let original = self.rng.pick(&self.cluster.running());
        self.run_clients_for(seconds(60));
        let age = self.rng.up_to(millis(500));
        self.pass(age)?;
        let is_move = self.rng.chance(0.5);
        let (outdated, behind) =
            if is_move { self.move_disk(original)? } else { self.restore_disk(original)? };
        let is_apart = |machine| machine == behind || machine == outdated;
        self.cut(seconds(5), |from, to| is_apart(from) != is_apart(to));
        // A restart must neither make evidence nor forget whom to refuse.
        for machine in [behind, outdated] {
            self.pass(millis(300))?;
            if self.rng.chance(0.5) {
                self.cluster.crash(machine);
                self.cluster.start(machine);
            }
        }
        self.pass(millis(4400))?;
        self.clients_until = self.cluster.now;
        Ok(())
    }

    /// Two replicas commit without the third, and go back to copies from before that. At least one
    /// knows it, so nothing may be served without those commits. The operator then finds the mistake,
    /// and puts the right disks back.
    pub fn roll_back_two_disks(&mut self) -> Verdict {
        let mut machines = self.cluster.in_service();
        if machines.len() >= 5 && machines == self.cluster.running() {
            return self.start_two_unseen_copies();
        }
        if machines.len() != 3 || machines != self.cluster.running() {
            return self.start_a_copy_across_a_partition();
        }
        self.rng.shuffle(&mut machines);
        let (behind, old) = (machines[0], [machines[1], machines[2]]);
        say!(self.cluster, "== single fault: {old:?} are rolled back");
        self.run_clients_for(seconds(60));
        let copies = old.map(|machine| self.cluster.machines[machine].disk.contents.clone());
        self.cut(millis(2500), |from, to| (from == behind) != (to == behind));
        self.pass(millis(2400))?;

        old.into_iter().for_each(|machine| self.cluster.crash(machine));
        let disks = old.map(|machine| {
            let disk = &self.cluster.machines[machine].disk;
            (disk.contents.clone(), disk.last_marks.clone())
        });
        if self.rng.chance(0.5) {
            self.cluster.machines[old[0]].disk.last_marks.clear();
        }
        let is_noticed = copies[1].sync_seq() < disks[1].0.sync_seq();
        if is_noticed {
            tallyport_model::coverage::reached("two disks are rolled back");
            // What the old disks were sent must not reach the right ones, nor the reverse.
            self.cut(millis(500), |_, _| true);
            self.pass(millis(500))?;
            for (machine, copy) in old.into_iter().zip(copies) {
                self.cluster.machines[machine].disk.contents = copy;
                self.cluster.start(machine);
            }
            self.pass(seconds(4))?;
        }
        for (machine, right) in old.into_iter().zip(disks) {
            self.cluster.crash(machine);
            let disk = &mut self.cluster.machines[machine].disk;
            (disk.contents, disk.last_marks) = right;
        }
        old.into_iter().for_each(|machine| self.cluster.start(machine));
        self.clients_until = self.cluster.now;
        Ok(())
    }

    /// Starts a copy from a moment ago. Returns its machine, and one that has missed that moment too.
    fn restore_disk(&mut self, original: usize) -> Result<(usize, usize), Violation> {
        self.copy_disk(original);
        let behind = self.any_other_than(&[original]);
        self.cut(millis(1500), |from, to| (from == behind) != (to == behind));
        self.pass(millis(1500))?;
        Ok((self.start_copy(original, Duration::ZERO), behind))
    }

    /// Moves a node as the runbook says, and perhaps adds another. The files that were left behind
    /// will soon be started by mistake. Returns their machine, and any other.
    fn move_disk(&mut self, original: usize) -> Result<(usize, usize), Violation> {
        self.stop_somehow(original);
        self.copy_disk(original);
        let copy = self.start_copy(original, Duration::ZERO);
        let mut behind = self.any_other_than(&[original, copy]);
        if self.rng.chance(0.3) {
            self.trust_while_away(copy, behind)?;
        }
        self.pass(millis(3500))?;
        let spare = self.cluster.machines.iter().position(|machine| !machine.in_service);
        if let Some(spare) = spare.filter(|_| self.cluster.setup.features.moves) {
            self.inject(Fault::Join, copy);
            self.pass(seconds(5))?;
            behind = spare;
        }
        self.schedule(millis(1000), Action::Repair(Repair::Start(original)));
        Ok((original, behind))
    }

    /// The disk is current, so trusting it must lose nothing, once `away` has come back.
    fn trust_while_away(&mut self, machine: usize, away: usize) -> Verdict {
        say!(self.cluster, "== m{machine}'s disk will be trusted while m{away} is away");
        self.cut(seconds(6), |from, to| (from == away) != (to == away));
        self.pass(seconds(4))?;
        if self.trust_disk(machine)? {
            tallyport_model::coverage::reached("an operator trusts a disk that has moved");
            // The fenced node is no witness any more, so this disk may need the operator's word again.
            self.old_disks.retain(|&other| other != machine);
        }
        self.pass(seconds(2))
    }

    /// Runs `tallyport trust-disk`, and returns whether any replica was waiting for it.
    pub fn trust_disk(&mut self, machine: usize) -> Result<bool, Violation> {
        let answer = self.await_trust(machine)?;
        Ok(matches!(answer, Some(AdminAnswer::DiskTrusted { replicas: 1.., .. })))
    }

    fn await_trust(&mut self, machine: usize) -> Result<Option<AdminAnswer>, Violation> {
        for _ in 0..MAX_POLLS {
            match self.ask(machine, trust_request())? {
                Some(AdminAnswer::Waiting(_)) => self.pass(millis(100))?,
                answer => return Ok(answer),
            }
        }
        Err(Promise::Recovers.broken(format!("trust-disk on m{machine} does not end")))
    }

    fn any_other_than(&mut self, excluded: &[usize]) -> usize {
        let mut machines = self.cluster.in_service();
        machines.retain(|machine| !excluded.contains(machine));
        self.rng.pick(&machines)
    }

    /// Does what `status` says for a replica that waits for one whose disk is gone or stopped, or
    /// that is its group's only voter, and then what the command says. After anything else, the cluster must recover by itself.
    pub fn trust_waiting_disks(&mut self) -> Verdict {
        let mut running = self.cluster.running();
        // A member that has yet to hear of the map lists no nodes.
        running.retain(|&machine| {
            let process = self.cluster.machines[machine].process.as_ref();
            self.cluster.is_member(machine) && process.is_some_and(|process| process.map.is_some())
        });
        let is_needed = self.has_lost_disk || self.cluster.setup.nodes == 1;
        if running.is_empty() || !is_needed {
            return Ok(());
        }
        let asked = self.rng.pick(&running);
        let Some(AdminAnswer::Status(status)) = self.ask(asked, AdminRequest::Status)? else {
            return Ok(());
        };
        let waiting = status.nodes.into_iter().filter(|node| node.waiting_replicas > 0);
        let waiting: Vec<_> = waiting.map(|node| node.id).collect();
        let is_candidate = |run: &Run, machine: usize, is_advised: bool| {
            let name = format!("{:?}", run.cluster.machines[machine].node);
            // A node that has given up its old disk has a new one, which the command may ask for.
            let is_renewed = is_advised && !run.cluster.machines[machine].disk_spoiled;
            waiting.contains(&name) && (!run.old_disks.contains(&machine) || is_renewed)
        };
        let mut advice = String::new();
        for machine in [self.cluster.running(), self.cluster.running()].concat() {
            let is_advised = advice.contains(&client_address(machine));
            if !is_candidate(self, machine, is_advised)
                || !(is_advised || self.waits_in_vain(machine))
            {
                continue;
            }
            // The runbook mends the network first. The command might never reach the map's leader.
            if self.is_address_shared() {
                self.wipe_either_duplicate();
                break;
            }
            if let Some(AdminAnswer::DiskTrusted { replicas: 1.., awaits, .. }) =
                self.await_trust(machine)?
            {
                tallyport_model::coverage::reached("an operator trusts a disk");
                let Some(awaits) = awaits else { break };
                advice = awaits;
            }
        }
        Ok(())
    }

    /// Whether each replica that waits on this machine is its group's only voter, or has a fellow voter
    /// that is still in the map, and that a fault has destroyed, stopped or rolled back.
    fn waits_in_vain(&self, machine: usize) -> bool {
        let replicas_on = |machine: usize| {
            let threads = self.cluster.machines[machine].process.iter().flat_map(|it| &it.threads);
            threads.flat_map(|thread| thread.worker.report().replicas)
        };
        // A replica on an old disk is no witness until it has caught up.
        let witnesses = self.cluster.running().into_iter().flat_map(|machine| {
            let is_old = self.old_disks.contains(&machine);
            replicas_on(machine)
                .filter(move |it| !is_old || it.participation == Participation::Normal)
        });
        let witnesses: Vec<_> = witnesses.collect();
        // A replica that its group has removed is left waiting, until its node hears of that.
        let leaders = self.cluster.leaders();
        let is_member = |it: &ReplicaState| {
            leaders.get(&it.group).is_none_or(|(_, led)| led.membership.contains(it.replica))
        };
        let waiting = replicas_on(machine).filter(|it| it.participation == Participation::Waiting);
        // A learner waits for as long as its group's only voter does, and is no reason to hold back.
        // The voter's own disk must say that it is the only one, since the learner's may be out of date.
        let follows_waiting_voter = |it: &ReplicaState| {
            let voters_on = |machine: usize| {
                let rows = self.cluster.machines[machine].disk.rows(it.group);
                Some(&rows?.applied.as_ref()?.membership.voters)
            };
            let Some(&[voter]) = voters_on(machine).map(Vec::as_slice) else { return false };
            voter != it.replica
                && witnesses.iter().any(|other| {
                    (other.group, other.replica, other.participation)
                        == (it.group, voter, Participation::Waiting)
                })
                && voters_on(self.cluster.home(voter.node())) == voters_on(machine)
        };
        let mut waiting =
            waiting.filter(|it| is_member(it) && !follows_waiting_voter(it)).peekable();
        waiting.peek().is_some()
            && waiting.all(|ReplicaState { group, replica, .. }| {
                let rows = self.cluster.machines[machine].disk.rows(group);
                let stored = rows.and_then(|rows| rows.applied.as_ref()).map(|it| &it.membership);
                let map = self.cluster.map.as_ref().expect("a replica runs");
                let assignment = &map.groups[&group];
                let voters =
                    stored.map_or(&assignment.initial_voters, |membership| &membership.voters);
                let is_missing =
                    |other| !witnesses.iter().any(|it| (it.group, it.replica) == (group, other));
                // Nobody waits for a learner, nor for a replica that the map has merely planned.
                let machines =
                    self.cluster.running().into_iter().map(|it| &self.cluster.machines[it]);
                let stored = machines.filter_map(|it| it.disk.rows(group)?.applied.as_ref());
                let led = leaders.get(&group).map(|(_, led)| &led.membership);
                let known = stored.map(|it| &it.membership).chain(led);
                let known = known.flat_map(|it| it.voters.iter().chain(&it.outgoing));
                let known: Vec<_> = known.chain(voters).collect();
                let mut fellows = assignment.replicas().filter(|it| known.contains(&it));
                *voters == [replica] || fellows.any(is_missing)
            })
    }
}
