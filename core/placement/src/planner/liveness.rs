//! The failure detector, and everything else that the planner learns from reports.
//!
//! A node is down after `down_timeout` without a report, and dead after `dead_timeout`. A wrong
//! guess only moves leaders or replicas. Reports also say how far each disk has synced, which
//! exposes a disk that was rolled back, and what each group's leader sees. Only the sync sequence
//! numbers are replicated, and so outlive this planner.

use std::{collections::BTreeMap, mem, sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};
use tallyport_model::{
    GroupId, HashMap, Instant, NodeId, ReplicaId,
    disk::DiskUsage,
    health::{Cause, Slowness},
    placement::{LeaderStatus, NodeReport, ShardMap},
    version::Version,
};

use super::{traffic::Traffic, waits::WaitHistory};
use crate::Tuning;

/// The furthest that a node's disk is known to have synced, and which process said so.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct SyncSeq {
    incarnation: u64,
    synced: u64,
}

pub(super) enum ReportResult {
    Accepted(ReportKind),
    /// The report is from a node that is no member, or a later one has overtaken it.
    Ignored,
    /// The node started on a disk that is behind what it had reported as synced.
    OldDisk {
        /// The process with the current disk is running too, so this one must give up the name.
        is_duplicate: bool,
    },
}

/// The most that a report has to tell.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum ReportKind {
    Nothing,
    /// Its shards have served requests.
    Traffic,
    /// It has come back, or one of its groups has changed.
    Change,
    /// It needs something done.
    Urgent,
}

/// What one member has reported.
#[derive(Default)]
pub(super) struct NodeState {
    /// When it last reported, or its grace period began, or its quiet period will end.
    heard_at: Instant,
    /// Since when it has been up without a break. `None` until it reports.
    up_since: Option<Instant>,
    incarnation: u64,
    sequence: u64,
    /// The last process that reported from an old disk, and what `sequence` was then.
    old_report: Option<(u64, u64)>,
    /// The number of that process's latest report.
    old_sequence: u64,
    version: u64,
    /// A version of the map that lists it.
    listed_in: u64,
    sync_seq: SyncSeq,
    is_sync_seq_new: bool,
    /// Names the evidence under which it runs.
    pub evidence: u64,
    pub draining: bool,
    /// Since when its disk has been full.
    pub full_since: Option<Instant>,
    pub disk_usage: Option<Arc<DiskUsage>>,
    pub disk_damaged: bool,
    pub slow: Option<Cause>,
    pub disk_hangs: bool,
    pub waits: WaitHistory,
    /// The newest cluster version that its release speaks, and the one that its disk requires.
    pub speaks: Version,
    pub requires: Version,
    pub lost: Vec<(GroupId, ReplicaId)>,
    /// When it last reported a change to `lost`.
    lost_changed: Instant,
}

/// What one group's leader has reported.
pub(super) struct GroupState {
    pub leader: NodeId,
    pub leading: LeaderStatus,
    heard_at: Instant,
    traffic: Traffic,
    /// When its leader or its voters last changed.
    changed_at: Instant,
    /// What a copy that filled its disk has shown its size to be at least, and until when.
    min_size: (u64, Instant),
}

pub(super) struct Liveness {
    pub tuning: Tuning,
    nodes: BTreeMap<NodeId, NodeState>,
    groups: HashMap<GroupId, GroupState>,
}

impl Liveness {
    pub fn new(
        map: &ShardMap,
        sync_seqs: Vec<(NodeId, SyncSeq)>,
        tuning: Tuning,
        now: Instant,
    ) -> Liveness {
        let (nodes, groups) = Default::default();
        let mut liveness = Liveness { tuning, nodes, groups };
        map.members.keys().for_each(|&node| liveness.expect(node, map.version, now));
        for (node, sync_seq) in sync_seqs {
            liveness.nodes.entry(node).and_modify(|node| node.sync_seq = sync_seq);
        }
        liveness
    }

    /// Starts watching a new member, which gets a grace period.
    pub fn expect(&mut self, node: NodeId, listed_in: u64, now: Instant) {
        self.nodes.insert(node, NodeState { heard_at: now, listed_in, ..NodeState::default() });
    }

    pub fn forget(&mut self, node: NodeId) {
        self.nodes.remove(&node);
    }

    /// Gives every node a fresh grace period, after the planner itself was paused.
    pub fn restart_grace_periods(&mut self, now: Instant) {
        self.nodes.values_mut().for_each(|node| (node.heard_at, node.up_since) = (now, None));
    }

    /// From now on, silence counts.
    pub fn end_quiet_periods(&mut self, now: Instant) {
        self.nodes.values_mut().for_each(|node| node.heard_at = node.heard_at.min(now));
        self.groups.values_mut().for_each(|group| group.heard_at = group.heard_at.min(now));
    }

    /// What the node has just reported is believed until its quiet period ends.
    pub fn extend_report(&mut self, report: &NodeReport, until: Instant) {
        let node = report.profile.id;
        self.nodes.entry(node).and_modify(|node| node.heard_at = until);
        for replica in report.replicas.iter().filter(|replica| replica.leading.is_some()) {
            let led = self.groups.get_mut(&replica.group).filter(|group| group.leader == node);
            led.into_iter().for_each(|group| group.heard_at = until);
        }
    }

    pub fn record_report(&mut self, report: &NodeReport, now: Instant) -> ReportResult {
        let Some(node) = self.nodes.get_mut(&report.profile.id) else {
            return ReportResult::Ignored;
        };

        // A new process that started behind what its node had synced is running on an old disk.
        if node.is_ahead_of(report.incarnation, report.boot_sync_seq) {
            // Or this is a late report from an earlier process, which is not there to be told.
            let earlier = node.old_report.replace((report.incarnation, node.sequence));
            let is_duplicate =
                earlier.is_some_and(|it| it.0 == report.incarnation && it.1 != node.sequence);
            let is_new = earlier.is_none_or(|it| it.0 != report.incarnation)
                || report.sequence > node.old_sequence;
            if is_new && report.disk_damaged && !is_duplicate {
                // Its sound replicas may be elected, and a group with no known leader never changes.
                (node.old_sequence, node.disk_damaged) = (report.sequence, true);
                self.record_leaders(report, now);
            }
            return ReportResult::OldDisk { is_duplicate };
        }

        // Otherwise the report counts, unless it has been overtaken.
        let restarted = report.incarnation != node.incarnation;
        if !restarted && report.sequence <= node.sequence {
            return ReportResult::Ignored;
        }
        node.note_synced(report.incarnation, report.sync_seq);

        // Take what it says, and note how soon the planner must act on that.
        let mut report_kind = ReportKind::Nothing;
        if restarted || node.up_since.is_none() || now - node.heard_at >= self.tuning.down_timeout {
            (node.up_since, report_kind) = (Some(now), ReportKind::Change);
        }
        if node.draining != report.draining || node.lost != report.lost {
            report_kind = ReportKind::Urgent;
        }
        if node.full_since.is_some() != report.disk_full {
            (node.full_since, report_kind) = (report.disk_full.then_some(now), ReportKind::Urgent);
        }
        if node.disk_usage != report.disk_usage {
            node.disk_usage.clone_from(&report.disk_usage);
            report_kind = report_kind.max(ReportKind::Traffic);
        }
        let slow = report.slow_nodes.iter().find(|(slow, _)| *slow == report.profile.id);
        if mem::replace(&mut node.slow, slow.map(|it| it.1.cause)).is_some() != slow.is_some() {
            report_kind = ReportKind::Urgent;
        }
        let disk_hangs = report.slow_nodes.contains(&(report.profile.id, Slowness::hung_disk()));
        if mem::replace(&mut node.disk_hangs, disk_hangs) != disk_hangs {
            report_kind = ReportKind::Urgent;
        }
        (node.heard_at, node.incarnation, node.sequence) =
            (now, report.incarnation, report.sequence);
        (node.speaks, node.requires) = (report.release.speaks, report.requires);
        (node.version, node.draining) = (report.version, report.draining);
        node.disk_damaged = report.disk_damaged;
        node.evidence = report.evidence;
        node.waits.record(&report.waits, self.tuning.report_interval, now);
        if node.lost != report.lost {
            (node.lost, node.lost_changed) = (report.lost.clone(), now);
        }
        ReportResult::Accepted(report_kind.max(self.record_leaders(report, now)))
    }

    fn record_leaders(&mut self, report: &NodeReport, now: Instant) -> ReportKind {
        let led = report.replicas.iter().filter_map(|it| Some((it.group, it.leading.as_ref()?)));
        led.map(|(group, leading)| self.record_leader(group, report.profile.id, leading, now))
            .fold(ReportKind::Nothing, ReportKind::max)
    }

    fn record_leader(
        &mut self,
        group: GroupId,
        leader: NodeId,
        leading: &LeaderStatus,
        now: Instant,
    ) -> ReportKind {
        let group = self.groups.entry(group).or_insert_with(|| GroupState {
            leader,
            leading: leading.clone(),
            heard_at: now,
            traffic: Traffic::new(leading.requests, now),
            changed_at: now,
            min_size: (0, now),
        });
        if leading.term < group.leading.term {
            return ReportKind::Change;
        }
        let mut report_kind = if leading.caught_up != group.leading.caught_up {
            ReportKind::Change
        } else if leading.requests != group.leading.requests {
            ReportKind::Traffic
        } else {
            ReportKind::Nothing
        };
        if leading.term > group.leading.term || leading.membership != group.leading.membership {
            group.traffic.restart(leading.requests, now);
            (group.changed_at, report_kind) = (now, ReportKind::Change);
        }
        group.traffic.record(leading.requests, self.tuning.report_interval, now);
        (group.leader, group.heard_at) = (leader, now);
        group.leading.clone_from(leading);
        report_kind
    }

    /// About how many bytes a new replica of the group would take.
    pub fn size(&self, group: GroupId, now: Instant) -> u64 {
        let Some(state) = self.groups.get(&group) else { return 0 };
        let reported = self.nodes.get(&state.leader).map_or(0, |leader| leader.size_of(group));
        let (least, until) = state.min_size;
        if now < until { reported.max(least) } else { reported }
    }

    /// About how many bytes the group's keys take.
    pub fn key_size(&self, group: GroupId) -> u64 {
        let leader = self.groups.get(&group).and_then(|state| self.nodes.get(&state.leader));
        leader.and_then(|it| it.disk_usage.as_ref()).map_or(0, |usage| usage.key_size_of(group))
    }

    /// Sizes are estimates. When an unfinished copy turns out larger than expected and its disk is
    /// full, the group counts as larger still for a while, so that the move is not tried again.
    pub fn raise_size_estimates(&mut self, map: &ShardMap, now: Instant) {
        for (id, assignment) in &map.groups {
            let Some(group) = self.groups.get_mut(id) else { continue };
            let voters = &group.leading.membership.voters;
            let new_replicas = assignment.target.iter().filter(|it| !voters.contains(it));
            let nodes = new_replicas.filter_map(|replica| self.nodes.get(&replica.node()));
            let full = nodes.filter(|node| node.full_since.is_some());
            if let Some(copied) = full.map(|node| node.size_of(*id)).max() {
                group.min_size = (copied.saturating_mul(2), now + self.tuning.dead_timeout);
            }
        }
    }

    pub fn note_group_change(&mut self, group: GroupId, now: Instant) {
        self.groups.entry(group).and_modify(|group| group.changed_at = now);
    }

    /// `None` unless its leader has reported lately.
    pub fn group(&self, group: GroupId, now: Instant) -> Option<&GroupState> {
        self.groups.get(&group).filter(|group| now - group.heard_at < self.tuning.down_timeout)
    }

    pub fn nodes(&self) -> impl Iterator<Item = &NodeId> {
        self.nodes.keys()
    }

    pub fn node(&self, node: NodeId) -> &NodeState {
        &self.nodes[&node]
    }

    /// Whether the replica is on a member that has reported no damage to it or to its disk.
    pub fn is_sound(&self, group: GroupId, replica: ReplicaId) -> bool {
        let node = self.nodes.get(&replica.node());
        node.is_some_and(|node| !node.disk_damaged && !node.lost.contains(&(group, replica)))
    }

    /// Whether the leader's last report of a group must describe a time after this replica was lost.
    pub fn is_report_after_loss(&self, state: &GroupState, lost: ReplicaId) -> bool {
        // mutant: damaged_newcomer
        state.heard_at - self.node(lost.node()).lost_changed >= self.tuning.report_interval * 2
    }

    /// The version of the map on a node that is up.
    pub fn version_on(&self, node: NodeId, now: Instant) -> Option<u64> {
        let node = self.nodes.get(&node)?;
        node.uptime(now, &self.tuning).map(|_| node.version)
    }

    /// One missed report is too little to act on by itself.
    pub fn has_missed_a_report(&self, node: NodeId, now: Instant) -> bool {
        self.node(node).silence(now) >= self.tuning.report_interval * 2
    }

    pub fn is_reporting(&self, node: NodeId, now: Instant) -> bool {
        self.node(node).up_since.is_some() && !self.has_missed_a_report(node, now)
    }

    /// Whether `occupant`'s last report is from after `other` joined, and not just very late.
    pub fn has_heard_of(&self, occupant: NodeId, other: NodeId) -> bool {
        // mutant: late_report_keeps_address
        self.node(occupant).version >= self.node(other).listed_in
    }

    pub fn note_synced(&mut self, node: NodeId, incarnation: u64, synced: u64) {
        self.nodes.entry(node).and_modify(|node| node.note_synced(incarnation, synced));
    }

    pub fn take_new_sync_seqs(&mut self) -> impl Iterator<Item = (NodeId, SyncSeq)> + '_ {
        let nodes = self.nodes.iter_mut();
        nodes.filter_map(|(&id, node)| {
            mem::take(&mut node.is_sync_seq_new).then_some((id, node.sync_seq))
        })
    }
}

impl NodeState {
    /// Whether another process of this node has synced more than this one found when it started.
    pub fn is_ahead_of(&self, incarnation: u64, boot_sync_seq: u64) -> bool {
        // mutant: old_mark
        incarnation != self.sync_seq.incarnation && boot_sync_seq < self.sync_seq.synced
    }

    fn note_synced(&mut self, incarnation: u64, synced: u64) {
        if synced > self.sync_seq.synced {
            (self.sync_seq, self.is_sync_seq_new) = (SyncSeq { incarnation, synced }, true);
        }
    }

    pub fn size_of(&self, group: GroupId) -> u64 {
        self.disk_usage.as_ref().map_or(0, |usage| usage.size_of(group))
    }

    pub fn silence(&self, now: Instant) -> Duration {
        now - self.heard_at
    }

    /// `None` unless it is known to be up.
    pub fn uptime(&self, now: Instant, tuning: &Tuning) -> Option<Duration> {
        self.up_since.filter(|_| self.silence(now) < tuning.down_timeout).map(|since| now - since)
    }
}

impl GroupState {
    pub fn rate(&self) -> u64 {
        self.traffic.rate()
    }

    /// The same over half a minute or so.
    pub fn lasting_rate(&self) -> u64 {
        self.traffic.lasting_rate()
    }

    pub fn unchanged_for(&self, now: Instant) -> Duration {
        now - self.changed_at
    }
}
