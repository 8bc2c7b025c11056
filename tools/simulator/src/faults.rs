//! Fault injection. This file has the faults of a *storm*, which is a period in which faults are
//! drawn at random and may overlap. The submodules inject one fault at a time, except that storms
//! also use [`disk_copies`].
//!
//! No storm does more than the promises allow: any number of nodes may stop or be cut off, and any
//! number of disks may fail or seem damaged for a while, but one disk at most is lost for good
//! before the cluster is whole again.

pub mod deposed_leader;
pub mod disk_copies;
pub mod links;
pub mod settings;
pub mod shared_keys;
pub mod single;
pub mod slow_nodes;
pub mod split_batches;
pub mod unseen_copies;

use std::time::Duration;

use tallyport_model::{
    Debt, GroupId,
    disk::{DiskCondition, DiskEvent},
    placement::AdminRequest,
};
use tallyport_node::Input;

use crate::{
    disk::Lane,
    fault_kinds::{Fault, Repair},
    network::Kind,
    rng::{millis, seconds},
    run::{Action, Run},
    setup::{Setup, client_address},
    trace::say,
};

const TRIGGER_MESSAGES: [Kind; 11] = {
    use Kind::*;
    [
        Prepare,
        Prepared,
        Decide,
        Decided,
        Resolve,
        Resolved,
        Push,
        CheckStatus,
        Status,
        OutcomeFinalized,
        Reading,
    ]
};

/// In seconds.
pub const YEAR: i64 = 365 * 86_400;

impl Run {
    /// Injects a fault at a machine, a leader, or the machine that next sends or is sent a chosen message.
    pub fn inject_somewhere(&mut self) {
        let fault = self.rng.pick(&self.faults);
        let anyone = self.rng.pick(&self.cluster.in_service());
        if self.rng.chance(0.3) {
            self.copy_disk(anyone);
        }
        // A wall clock's jump comes on top of the fault and not instead.
        if let Some(process) = &mut self.cluster.machines[anyone].process {
            process.wall_error = self.rng.up_to(self.cluster.setup.skew);
        }
        // The checks allow for the skew, but not for this, since the other clocks must outvote it.
        let Setup { nodes, features, .. } = self.cluster.setup;
        if let Some(process) = &mut self.cluster.machines[0].process
            && nodes >= 3
            && features.faults
        {
            match self.rng.pick(&[
                Some(0),
                Some(0),
                Some(-YEAR),
                Some(-60),
                Some(60),
                Some(YEAR),
                None,
            ]) {
                Some(seconds_fast) => process.wall_fault = seconds_fast,
                None => self.cluster.leap(0),
            }
        }
        match self.rng.below(3) {
            0 => self.inject(fault, anyone),
            1 => {
                let leaders = self.cluster.leaders().into_values().map(|(machine, _)| machine);
                let victim = self.rng.pick(&leaders.chain([anyone]).collect::<Vec<_>>());
                self.inject(fault, victim);
            }
            _ => {
                (self.triggered_fault, self.cluster.trigger) =
                    (Some(fault), Some(self.rng.pick(&TRIGGER_MESSAGES)))
            }
        }
    }

    pub fn inject(&mut self, fault: Fault, victim: usize) {
        if !self.cluster.machines[victim].in_service {
            return;
        }
        let longest = millis(self.rng.pick(&[20, 300, 1500, 4000]));
        let length = self.rng.up_to(longest);
        say!(self.cluster, "== {fault:?} strikes m{victim} for {length:?}");
        let everyone = 0..self.cluster.machines.len();
        // A firewall that rejects connections makes a live node look as if it had exited.
        if matches!(fault, Fault::Pause | Fault::Isolate) && length.as_nanos().is_multiple_of(3) {
            self.cluster.report_exit(victim);
        }
        match fault {
            Fault::Crash => self.power_off(victim, length),
            Fault::Blackout => everyone.for_each(|machine| {
                let length = self.rng.up_to(length);
                self.power_off(machine, length);
                self.cluster.machines[machine].disk.last_marks.clear();
            }),
            Fault::Drain if self.rng.chance(0.5) => self.cluster.post(victim, 0, Input::ShutDown),
            Fault::Drain => self.cluster.post(victim, 0, Input::Drain),
            Fault::Pause => {
                let process = &mut self.cluster.machines[victim].process;
                process.iter_mut().for_each(|process| process.pause(self.cluster.now + length));
            }
            Fault::Isolate => self.cut(length, |from, to| (from == victim) != (to == victim)),
            Fault::Zombie => {
                let asleep = millis(700) + length;
                let process = &mut self.cluster.machines[victim].process;
                process.iter_mut().for_each(|process| process.suspend(self.cluster.now, asleep));
                // Only the first machine's wall clock is ever wrong.
                if victim == 0
                    && self.cluster.setup.nodes >= 3
                    && length.as_nanos().is_multiple_of(2)
                {
                    process.iter_mut().for_each(|process| process.stop_wall(asleep));
                }
                self.cut(asleep + millis(700), |from, to| (from == victim) != (to == victim));
                self.schedule(asleep, Action::ArrivalsAt(victim));
            }
            Fault::OneWay if self.rng.chance(0.5) => self.cut(length, |from, _| from == victim),
            Fault::OneWay => self.cut(length, |_, to| to == victim),
            Fault::Split => self.split_around_copy(length),
            Fault::CutLinks => {
                let mut rng = self.rng.fork();
                self.cut(length, |_, _| rng.chance(0.25));
            }
            Fault::SlowDisk => {
                let lane = self.rng.pick(&[Lane::Log, Lane::Engine, Lane::Reads]);
                let by = self.rng.pick(&[millis(50), seconds(10)]);
                self.cluster.machines[victim].disk.slow_down(
                    lane,
                    by,
                    self.cluster.now + length * 2,
                );
                // A slow engine holds up the log's trimming too, and falls into debt.
                if matches!(lane, Lane::Engine) && length.as_nanos().is_multiple_of(2) {
                    self.cluster.post_disk_event(victim, DiskEvent::Backlog { is_over: true });
                    self.cluster.post_disk_event(victim, DiskEvent::Debt(Debt::MOST));
                    self.cluster.post_disk_event(victim, DiskEvent::NearlyFull { is_near: true });
                    self.schedule(length * 2, Action::Repair(Repair::Backlog(victim)));
                }
            }
            Fault::FullDisk => {
                self.cluster.post_disk_event(victim, DiskEvent::Space { full: true });
                let is_behind = length.as_nanos().is_multiple_of(2);
                self.cluster.post_disk_event(victim, DiskEvent::Reclaiming { is_behind });
                self.schedule(length, Action::Repair(Repair::FreeSpace(victim)));
            }
            Fault::EmptyDisk | Fault::OldDisk | Fault::Damage => {
                self.spoil_disk(fault, victim, length)
            }
            Fault::PassingDamage if self.has_lost_disk => {}
            Fault::PassingDamage => {
                self.may_lose_disk = false;
                let (group, spread) = (self.any_group(), millis(self.rng.pick(&[0, 100, 1500])));
                for machine in self.several_with(victim) {
                    let delay = self.rng.up_to(spread);
                    self.schedule(delay, Action::Damage(machine, group));
                    self.schedule(spread + length * 2, Action::Repair(Repair::Damage(machine)));
                }
            }
            Fault::FailingSyncs => {
                for machine in self.several_with(victim) {
                    self.cluster.machines[machine].disk.fails_syncs = true;
                    self.schedule(length, Action::Repair(Repair::Syncs(machine)));
                }
            }
            Fault::Join => {
                let spare = self.cluster.machines.iter().position(|machine| !machine.in_service);
                if let Some(spare) = spare.filter(|&spare| self.leaving != Some(spare)) {
                    self.cluster.machines[spare].in_service = true;
                    self.cluster.start(spare);
                }
            }
            Fault::Decommission => self.decommission(victim),
            Fault::Configure => self.change_a_setting(),
        }
    }

    pub fn repair(&mut self, repair: Repair) {
        match repair {
            Repair::Start(machine) => self.cluster.start(machine),
            Repair::Reconnect(links) => {
                say!(self.cluster, "== links mend: {links:?}");
                self.cluster.network.cuts.retain(|link| !links.contains(link));
            }
            Repair::Unblock(machine) => self.cluster.network.blocked.retain(|it| it.0 != machine),
            Repair::Sizes => self.cluster.report_sizes(|_, _| None),
            Repair::Syncs(machine) => {
                self.cluster.machines[machine].disk.fails_syncs = false;
                self.cluster.start(machine);
            }
            Repair::Damage(machine) => {
                say!(self.cluster, "== m{machine}'s disk is sound again");
                self.cluster.crash(machine);
                // The process may have been between finding the damage and opening its files again.
                self.cluster.machines[machine].condition = DiskCondition::Sound;
                self.cluster.machines[machine].disk.contents.unreadable = false;
                self.cluster.start(machine);
            }
            Repair::Backlog(machine) => {
                self.cluster.post_disk_event(machine, DiskEvent::Backlog { is_over: false });
                self.cluster.post_disk_event(machine, DiskEvent::Debt(Debt::NONE));
                self.cluster.post_disk_event(machine, DiskEvent::NearlyFull { is_near: false });
            }
            Repair::FreeSpace(machine) => {
                self.cluster.post_disk_event(machine, DiskEvent::Space { full: false });
                self.cluster.post_disk_event(machine, DiskEvent::Reclaiming { is_behind: false });
            }
        }
    }

    pub fn power_off(&mut self, machine: usize, length: Duration) {
        self.cluster.crash(machine);
        if self.rng.chance(0.5) {
            say!(self.cluster, "== m{machine} loses power, and with it its evidence");
            self.cluster.machines[machine].disk.last_marks.clear();
        } else {
            self.cluster.report_exit(machine);
        }
        self.schedule(length, Action::Repair(Repair::Start(machine)));
    }

    pub fn cut(&mut self, length: Duration, mut is_cut: impl FnMut(usize, usize) -> bool) {
        let count = self.cluster.machines.len();
        let links = (0..count).flat_map(|from| (0..count).map(move |to| (from, to)));
        let links: Vec<_> = links.filter(|&(from, to)| from != to && is_cut(from, to)).collect();
        self.cluster.network.cuts.extend(&links);
        self.schedule(length, Action::Repair(Repair::Reconnect(links)));
    }

    fn spoil_disk(&mut self, fault: Fault, victim: usize, length: Duration) {
        if fault == Fault::OldDisk && self.images.is_empty() {
            return self.copy_disk(victim);
        }
        if !std::mem::take(&mut self.may_lose_disk) {
            return;
        }
        self.has_lost_disk = true;
        match fault {
            Fault::OldDisk => {
                let copied = self.rng.pick(&self.images.keys().copied().collect::<Vec<_>>());
                let delay = self.rng.up_to(length);
                self.start_copy(copied, delay);
                if self.rng.chance(0.5) {
                    self.split_around_copy(length + seconds(3));
                }
            }
            Fault::Damage => {
                let group = self.any_group();
                self.damage(victim, group);
            }
            _ => {
                self.power_off(victim, length);
                self.cluster.erase(victim);
            }
        }
    }

    /// Damages the machine's replica of `group`, or its engine, or its files so that they do not open.
    pub fn damage(&mut self, machine: usize, group: GroupId) {
        self.cluster.machines[machine].disk_spoiled = true;
        match self.rng.pick(&[Some(Some(group)), Some(Some(group)), Some(None), None]) {
            Some(group) => {
                let event = DiskEvent::Damaged { group, detail: "a bad checksum".into() };
                self.cluster.post_disk_event(machine, event);
            }
            None => {
                say!(self.cluster, "== m{machine}'s files no longer open");
                self.power_off(machine, Duration::ZERO);
                self.cluster.machines[machine].disk.contents.unreadable = true;
            }
        }
    }

    fn any_group(&mut self) -> GroupId {
        let shard = GroupId(self.rng.below(self.cluster.setup.shards.into()) as u16);
        self.rng.pick(&[shard, shard, GroupId::MAP])
    }

    /// The victim, and about half of the other machines or all of them.
    fn several_with(&mut self, victim: usize) -> Vec<usize> {
        let (mut machines, share) = (self.cluster.in_service(), self.rng.pick(&[0.5, 1.0]));
        machines.retain(|&machine| machine == victim || self.rng.chance(share));
        machines
    }

    fn decommission(&mut self, victim: usize) {
        let running = self.cluster.running();
        let can_spare = self.cluster.is_member(victim) && self.cluster.in_service().len() > 3;
        if can_spare && self.duplicate.is_none() && self.leaving.is_none() && !running.is_empty() {
            self.leaving = Some(victim);
            let request = AdminRequest::Decommission { node: client_address(victim) };
            self.cluster.admin(self.rng.pick(&running), request);
        }
    }
}
