//! What a worker does when its node's supervisor tells it of a new map, or of other news.

use tallyport_model::{placement, transport};

use super::Worker;
use crate::{
    admission::pressure::cluster_scale,
    context::WorkerContext,
    limits::{
        commands::{BURST_DIVISOR, MIN_LOG_BYTES},
        worker::IN_FLIGHT_DIVISOR,
    },
    worker_message::SupervisorCommand,
};

impl Worker {
    /// A turn sends a packet to each node that leads a shard, so its fixed cost grows with their number,
    /// and so do the delay that is worth allowing and the round trip that a window must cover.
    fn scale_admission(&mut self, map: &placement::ShardMap) {
        let nodes = map.members.len();
        let by_leaders = cluster_scale(nodes.min(map.shards.into()));
        self.pressure_meter.set_target(self.ctx.tuning.delay_target.mul_f32(by_leaders));
        let coordinator = &mut self.ctx.coordinator_host.coordinator;
        coordinator.scale_initial_windows(by_leaders, cluster_scale(nodes));
    }

    fn route_by_newest_map(&mut self) {
        if let Some(map) = self.ctx.division.newest_map().cloned() {
            self.client_routes.set_map(&map, self.ctx.router.now());
            self.ctx.set_routes(&map);
        }
    }

    pub(super) fn handle_command(&mut self, command: SupervisorCommand) {
        match command {
            SupervisorCommand::Adopt(view) => {
                self.fence.adopt(&view.map, &mut self.ctx.router);
                self.ctx.division.set_map(&view.map);
                self.route_by_newest_map();
                let patience = transport::patience(view.map.members.len());
                self.scale_admission(&view.map);
                self.replica_set.adopt(&view, &mut self.ctx);
                let budget = (self.memory / IN_FLIGHT_DIVISOR).max(MIN_LOG_BYTES);
                let replicas = self.replica_set.iter().count().max(1);
                self.replica_set.log_budget.set_limit(budget, replicas);
                let (each, burst) = (budget / replicas, budget / BURST_DIVISOR);
                for replica in self.replica_set.touch_all() {
                    replica.set_log_memory(each.max(MIN_LOG_BYTES), burst, &self.ctx.tuning);
                    replica.raft.set_max_recovery_pause(patience / 2);
                }
                self.status_reporter.send_this_turn();
            }
            SupervisorCommand::Route(map) => {
                self.ctx.division.set_unsaved_map(map);
                self.route_by_newest_map();
            }
            SupervisorCommand::Members(map) => {
                self.ctx.coordinator_host.publisher.set_members(map);
            }
            SupervisorCommand::Run(status) => {
                self.replica_set.set_run_status(status, &mut self.ctx)
            }
            SupervisorCommand::SlowNodes(nodes) => {
                self.replica_set.set_slow_nodes(nodes);
                let is_slow = self.replica_set.is_slow(self.ctx.router.node);
                self.ctx.coordinator_host.coordinator.set_slow(is_slow);
            }
            SupervisorCommand::Leaders(leaders) => {
                let coordinator = &mut self.ctx.coordinator_host.coordinator;
                for (group, leader) in leaders {
                    coordinator.note_local_leader(group, leader);
                    self.client_routes.note_local_leader(group, leader, self.ctx.router.now());
                }
            }
            SupervisorCommand::Stopped(group) => self.client_routes.forget_local_leader(group),
            SupervisorCommand::Witnesses(witnesses, start) => {
                self.ctx.router.clock.observe(start.unwrap_or_default());
                if start.is_some() || !self.ctx.router.clock.has_witness() {
                    // Leaders may have been waiting for this.
                    self.replica_set.touch_all().for_each(drop);
                }
                let WorkerContext { coordinator_host, router, .. } = &mut self.ctx;
                coordinator_host.lifetime_check.set_witnesses(witnesses, &mut router.clock);
            }
            SupervisorCommand::Drain => {
                self.ctx.coordinator_host.begin_drain();
                self.replica_set.touch_all().for_each(|replica| replica.raft.resign());
            }
        }
    }
}
