//! An operator who moves nodes to the next release and back while the storms last, and keeps trying to
//! finalize.
//!
//! Simulated links have no handshake, so a node that is too old is stopped only by its disk or by a map.

use std::collections::BTreeSet;

use tallyport_model::{
    coverage,
    placement::{AdminAnswer, AdminRequest, ShardMap},
    version::{NEXT_RELEASE, Version},
};
use tallyport_node::Input;
use tallyport_placement::required_version;

use crate::{
    cluster::Cluster,
    promise::{Verdict, ensure},
    rng::millis,
    run::{Action, Run},
    setup::Setup,
    trace::say,
};

const FINALIZE: AdminRequest = AdminRequest::Finalize(NEXT_RELEASE.version);

/// Which machines have the next release.
pub struct Releases {
    installed: BTreeSet<usize>,
    /// Those whose latest process began with it.
    started: BTreeSet<usize>,
}

impl Releases {
    /// If the seed has an upgrade, only the first machine has yet to get the next release.
    pub fn of(setup: &Setup) -> Releases {
        let others = (1..setup.nodes + setup.spares).filter(|_| setup.features.upgrade);
        Releases { installed: others.collect(), started: BTreeSet::new() }
    }

    pub fn install_next(&mut self, machine: usize) {
        self.installed.insert(machine);
    }

    /// What the machine's new process speaks. If its disk refuses today's release, it is given the next.
    pub fn start(&mut self, machine: usize, record: Option<&[u8]>) -> Version {
        if required_version(record) > Version::NEWEST && self.installed.insert(machine) {
            coverage::reached("upgrade: a disk refuses the older release");
        }
        self.started.remove(&machine);
        self.started.extend(self.installed.get(&machine));
        if self.started.contains(&machine) { NEXT_RELEASE.version } else { Version::NEWEST }
    }
}

impl Cluster {
    /// If `newer` is the first map to allow the next release's forms, every member's disk must refuse
    /// today's release, unless a fault has taken that disk back in time.
    pub fn check_version(&mut self, newer: &ShardMap) -> Verdict {
        let active = newer.cluster_version().active;
        let Some(older) = self.map.as_ref().filter(|it| it.cluster_version().active < active)
        else {
            return Ok(());
        };
        let stays = |node: &&_| newer.members.get(node).is_some_and(|it| !it.role.is_gone());
        for &node in older.members.keys().filter(stays) {
            let refusals = self.machines.iter_mut().filter_map(|machine| {
                let (is_spoiled, (owner, files)) = (machine.disk_spoiled, machine.files());
                let record = files.node_record().map(|it| &it[..]);
                (owner == node).then(|| is_spoiled || required_version(record) >= active)
            });
            let refuses = refusals.max().unwrap_or(true);
            ensure!(refuses, OneVersion, "{node:?} can still go back, at version {active}");
        }
        Ok(())
    }
}

impl Run {
    pub fn take_upgrade_step(&mut self) {
        if self.cluster.now >= self.storm_until {
            return;
        }
        if self.cluster.map.as_ref().is_some_and(|it| it.cluster_version().allows(NEXT_RELEASE)) {
            coverage::reached("upgrade: a storm goes on at the next version");
        }
        let delay = self.rng.up_to(millis(400));
        self.schedule(delay, Action::Upgrade);
        let running = self.cluster.running();
        if running.is_empty() {
            return;
        }
        let (anyone, installed) = (self.rng.pick(&running), &mut self.cluster.releases.installed);
        if let Some(&machine) = running.iter().find(|&&machine| installed.insert(machine)) {
            say!(self.cluster, "== m{machine} is given the next release");
            self.cluster.post(machine, 0, Input::Drain);
        } else if self.rng.chance(0.1) {
            installed.remove(&anyone);
            say!(self.cluster, "== m{anyone} is given the older release");
            self.cluster.post(anyone, 0, Input::Drain);
        }
        self.cluster.admin(self.rng.pick(&running), FINALIZE);
    }

    /// Once the storms are over, the upgrade must end from wherever they have left it.
    pub fn finish_upgrade(&mut self) -> Verdict {
        say!(self.cluster, "== the upgrade is finished");
        self.cluster.releases.installed.extend(0..self.cluster.machines.len());
        for machine in self.cluster.running() {
            if !self.cluster.releases.started.contains(&machine) {
                self.cluster.stop_cleanly(machine, None);
                self.cluster.start(machine);
            }
        }
        self.eventually(|run| {
            let asked = run.rng.pick(&run.cluster.running());
            let answer = run.ask(asked, FINALIZE)?;
            Ok((answer != Some(AdminAnswer::Configured))
                .then(|| format!("finalize says {answer:?}")))
        })?;
        self.recover()
    }
}
