//! An operator who changes the number of replicas, the zones that lead and maintenance mode, whatever else is going on.

use tallyport_model::placement::{AdminRequest, Setting};

use crate::{run::Run, trace::say};

impl Run {
    /// Asks once, so the request may be lost, or refused for want of nodes.
    pub fn change_a_setting(&mut self) {
        let zones = (0..self.cluster.setup.zones).filter(|_| self.rng.chance(0.4));
        let zones = zones.map(|zone| self.cluster.setup.zone(zone)).collect();
        let other_count = if self.replication_factor() == 3 { 5 } else { 3 };
        let setting = match self.rng.chance(0.6) {
            true => Setting::Replicas(other_count),
            false if self.rng.chance(0.4) => Setting::Maintenance(self.rng.pick(&[0, 2, 8])),
            false => Setting::LeaderZones(zones),
        };
        self.configure(setting);
    }

    /// Goes back to three replicas if too few nodes are staying for more.
    pub fn keep_replicas_within_nodes(&mut self) {
        let mut staying = self.cluster.in_service();
        staying.retain(|&machine| Some(machine) != self.leaving);
        if self.replication_factor() > staying.len().max(3) {
            self.configure(Setting::Replicas(3));
        }
    }

    fn replication_factor(&self) -> usize {
        self.cluster.map.as_ref().map_or(3, |map| map.replication_factor())
    }

    fn configure(&mut self, setting: Setting) {
        let running = self.cluster.running();
        if !running.is_empty() {
            say!(self.cluster, "== the operator asks for {setting:?}");
            self.cluster.admin(self.rng.pick(&running), AdminRequest::Configure(setting));
        }
    }
}
