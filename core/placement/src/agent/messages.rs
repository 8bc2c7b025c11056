//! Routes each message from another agent to the part that it is for.

use tallyport_model::{
    ClusterId, Instant, NodeId, coverage,
    placement::{DiskDoubt, Message, Profile},
};

use super::Agent;
use crate::{
    Stop, quorum_recovery,
    startup::{redundancy, relocation},
};

impl Agent {
    pub(super) fn dispatch(&mut self, from: NodeId, message: Message, now: Instant) {
        if let Some(relocation) = &mut self.relocation {
            return relocation.receive(from, message, now, &mut self.out);
        }
        match message {
            // Damaged or old files. A node whose files are unusable ignores everything else.
            Message::RedundancyResponse { cluster, redundancy }
                if from == self.out.me.id || self.redundancy.is_unusable() =>
            {
                let is_full = self.heartbeater.disk_full;
                let map = self.local_map_store.published().map(|map| &**map);
                let stop =
                    self.redundancy.answered(cluster, redundancy, is_full, map, &mut self.out);
                if let Some(why) = stop {
                    self.stop(why);
                }
            }
            Message::DeclaredLost { node, .. } if self.redundancy.asks_about(node) => {
                self.stop(Stop::DeclaredLost);
            }
            Message::Invite if self.redundancy.is_unusable() => self.redundancy.invited_by(from),
            _ if self.redundancy.is_unusable() => {}
            Message::RedundancyResponse { .. } => {}
            Message::RoomNeeded => self.redundancy.note_room_needed(),
            Message::RedundancyQuery { address, node, cluster } => {
                let map = self.local_map_store.published();
                if let Some((map, node)) =
                    map.zip(node).filter(|(map, it)| quorum_recovery::is_lost(map, *it))
                {
                    // Its files may hold commits that the recovery lost, so they are the operator's.
                    let (cluster, fenced_in) = (map.cluster, None);
                    self.out.send(from, Message::DeclaredLost { cluster, node, fenced_in });
                } else if let Some(map) = map
                    && redundancy::concerns(map, &address, node, cluster)
                    && !redundancy::is_decommissioned(map, node.unwrap_or(from))
                {
                    self.status_requests.request_redundancy(from);
                }
            }

            // Nodes that have moved, and nodes that are looking for their cluster.
            Message::Moved { .. }
            | Message::Unmoved { .. }
            | Message::Renamed { .. }
            | Message::NameQuery { .. }
            | Message::NameInUse { .. } => {
                relocation::answer(self.local_map_store.record(), from, message, &mut self.out);
            }
            Message::Hello { profile, holds } => self.handle_hello(profile, holds, now),
            Message::Invite => {
                self.discovery.invited_by(from);
                self.heartbeater.end_quiet_period(from, now);
                // A planner that is no member may have joined the lost nodes after a recovery.
                if let Some(map) =
                    self.local_map_store.published().filter(|it| !it.members.contains_key(&from))
                {
                    self.out.offer_map(from, map, now);
                }
            }

            // Forming a cluster.
            Message::BootstrapProbe { attempt, address } => {
                self.answer_bootstrap_probe(from, attempt, address)
            }
            Message::BootstrapProbeResponse { attempt, address, node, peers } => {
                let init = self.bootstrap.as_mut().filter(|init| init.attempt() == attempt);
                let outcome =
                    init.and_then(|it| it.probe_answered(address, node, peers, now, &mut self.out));
                self.conclude_init(outcome, now);
            }
            Message::KernelQuery { attempt } => {
                self.out.send(from, Message::KernelResponse { attempt, kernel: self.kernel })
            }
            Message::KernelResponse { attempt, kernel } => {
                if let Some(init) = self.bootstrap.as_mut().filter(|init| init.attempt() == attempt)
                {
                    init.kernel_named(from, kernel, &mut self.out);
                }
            }
            Message::Claim { claim, replacing } => self.handle_claim(from, claim, replacing, now),
            Message::Claimed { attempt, granted } => {
                if let Some(init) = self.bootstrap.as_mut().filter(|init| init.attempt() == attempt)
                {
                    init.claimed(from, granted, now, &self.out);
                }
            }

            // New maps, and the planner's answers to reports.
            Message::Map(map) if self.is_rival(&map) => self.note_rival(from),
            Message::Founded(map) | Message::Map(map) => self.consider_map(map, now),
            Message::Changes { cluster, deltas, quiet_period } => {
                self.apply_deltas(from, cluster, &deltas, quiet_period, now)
            }
            Message::OldDisk { incarnation } if incarnation == self.heartbeater.incarnation => {
                coverage::reached("placement: the planner knows that this disk is old");
                self.stop(Stop::OldDisk(None));
            }
            Message::OldDisk { .. } => {}
            Message::Configured(setting) => self.setting_changes.note_confirmed(setting, now),

            // The map's record of each node's runs.
            Message::RecordRun(request) => {
                if let Some(planner) = &mut self.planner {
                    planner.record_run(from, &request);
                }
            }
            Message::Ticket(message) => {
                if self.local_map_store.published().is_some_and(|it| it.members.contains_key(&from))
                {
                    self.reboot_tickets.receive(from, message, &mut self.rng, &mut self.out);
                }
            }
            Message::RunRecorded { run, has_predecessor } => {
                let store = &mut self.local_map_store;
                self.run_recorder.recorded(run, has_predecessor, store, now, &mut self.out);
            }
            Message::RunRefused { run } => {
                // Damaged files wait to be replaced already, and may be the last copies of their shards.
                if self.run_recorder.refused(run) && !self.heartbeater.disk_damaged {
                    self.stop(Stop::OldDisk(None));
                }
            }

            // Whether a change to the users has reached every node.
            Message::UsersQuery => {
                let store = &self.local_map_store;
                if let Some((newest, saved)) = store.record().map.as_ref().zip(store.published()) {
                    let response = Message::UsersResponse {
                        cluster: newest.cluster,
                        enforced: newest.users.edition,
                        saved: saved.users.edition,
                        leads: self.heartbeater.led_groups(),
                        is_in_doubt: self.heartbeater.doubt() >= Some(DiskDoubt::Moved),
                    };
                    self.out.send(from, response);
                }
            }
            Message::UsersResponse { cluster, enforced, saved, leads, is_in_doubt } => {
                if self.local_map_store.published().is_some_and(|map| map.cluster == cluster) {
                    self.user_confirmations.note_saved(from, saved, now);
                    self.user_confirmations.note_enforced(from, enforced, &leads);
                    self.users_checks.note_enforced(from, enforced, is_in_doubt);
                }
            }

            // Status, and loss-of-quorum recovery.
            Message::StatusRequest { call } => {
                self.heartbeater.mark_silent_workers(self.tuning.stall_timeout, now);
                if let Some(report) =
                    self.heartbeater.report(self.local_map_store.record(), &self.out.me)
                {
                    let console_metrics = self.console_metrics.clone();
                    self.out.send(from, Message::StatusResponse { call, report, console_metrics });
                }
            }
            Message::StatusResponse { call, report, console_metrics } => {
                if self.local_map_store.published().is_some_and(|it| it.cluster == report.cluster) {
                    self.user_confirmations.note_report(&report);
                }
                self.recoveries.record_response(call, &report);
                self.status_requests.record_response(call, report, console_metrics, now);
            }
            Message::Inspected { run, group, result } => {
                self.recoveries.inspected(run, group, result);
            }
            Message::GivenUp { run, attempts } => self.recoveries.given_up(run, &attempts),
            Message::KnownCommits { run, intents } => self.recoveries.known_commits(run, intents),
            Message::Recover(plan) => self.apply_recovery_plan(plan, now),
            Message::Fence { run, ref nodes } => {
                if self.local_map_store.fence(nodes, now, &mut self.out) {
                    self.out.send(from, Message::Fenced { run, nodes: nodes.clone() });
                }
                if let Some(planner) = &mut self.planner {
                    planner.receive(message, now, &mut self.out);
                }
            }
            Message::Fenced { run, nodes } => self.recoveries.trust.note_fenced(run, from, &nodes),
            Message::DeclaredLost { cluster, node, fenced_in } => {
                let held = self.local_map_store.record().map.as_ref();
                // A newcomer is a member before it has the map, and is never sent one once it is lost.
                if node == self.out.me.id && held.is_none_or(|map| map.cluster == cluster) {
                    self.accept_declared_lost(cluster, fenced_in.as_ref(), now);
                }
            }
            Message::Started
            | Message::Inspect { .. }
            | Message::GiveUp { .. }
            | Message::CommitsQuery { .. } => {}

            Message::NodeReport(report) if self.planner.is_none() && from == report.profile.id => {
                if let Some(map) = self.local_map_store.published() {
                    self.heartbeater.forward_for_copy_of_planner(map, report, &mut self.out);
                }
            }

            // Requests for the planner, which are dropped unless it runs here.
            Message::Configure { cluster, version, setting } => {
                let is_ours =
                    self.local_map_store.published().is_some_and(|it| it.cluster == cluster);
                if let Some(planner) = self.planner.as_mut().filter(|_| is_ours) {
                    planner.configure(from, version, setting, now, &mut self.out);
                }
            }
            Message::NodeReport(_)
            | Message::Finalize { .. }
            | Message::ForwardJoin { .. }
            | Message::Decommission { .. }
            | Message::Split { .. }
            | Message::ProposeUsers { .. } => {
                if let Some(planner) = &mut self.planner {
                    planner.receive(message, now, &mut self.out);
                }
            }
        }
    }

    /// Answers discovery: a new node is proposed to the planner, and a member is sent a newer map.
    fn handle_hello(&mut self, profile: Profile, holds: Option<(ClusterId, u64)>, now: Instant) {
        let Some(map) = self.local_map_store.published() else {
            return self.discovery.greeted_by(profile.peer, now);
        };
        match holds {
            Some((cluster, version)) if cluster != map.cluster || version == map.version => {}
            // It may have joined by an edit that no other node has saved, which a recovery must not lose.
            Some((_, version)) if version > map.version => {
                let holds = Some((map.cluster, map.version));
                self.out.send(profile.id, Message::Hello { profile: self.out.me.clone(), holds });
            }
            None if !map.members.contains_key(&profile.id) => {
                self.decommissions.restart_wait(&profile.client, map);
                let forward_join = Message::ForwardJoin { cluster: map.cluster, profile };
                self.heartbeater.send_to_planner(map, forward_join, &mut self.out);
            }
            _ => self.out.offer_map(profile.id, map, now),
        }
    }
}
