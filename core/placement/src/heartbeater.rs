//! Heartbeats: the reports that a node sends to the planner, and how it finds the planner.
//!
//! A report goes to the node that answered the last one. After an unanswered report, it goes to
//! every replica of the map's group, and only the leader answers. During a quiet period that the
//! planner has granted, a node leaves out any report that is the same as the last.
//!
//! Among hundreds of nodes, an answer is awaited for longer, so a planner that is late gets fewer reports.

use std::{sync::Arc, time::Duration};

use tallyport_model::{
    GroupId, Instant, NodeId, ReplicaId,
    disk::DiskUsage,
    health::{Slowness, Waits},
    placement::{
        DiskDoubt, LeaderStatus, Message, NodeReport, Participation, Profile, ReplicaReport,
        ShardMap, StallCause,
    },
    transport,
    version::{Release, Version},
};

use crate::{limits::heartbeater::LOST_AFTER_REPORTS, local_map_store::Record, outbox::Outbox};

/// What an operator is told while a request that was sent to the planner has had no effect.
pub(crate) const AWAITING_PLANNER: &str = "waiting for the shard map's group to agree";

pub(crate) struct Heartbeater {
    /// A random number that tells this process from the node's earlier ones.
    pub incarnation: u64,
    pub sync_seq: u64,
    /// The map has yet to record this run, so its writes must not make another disk look old.
    pub is_run_unrecorded: bool,
    pub draining: bool,
    pub disk_full: bool,
    /// A save of the node's record has not ended for a long time.
    pub disk_hangs: bool,
    /// The same is true of a read.
    pub reads_hang: bool,
    pub broken_links: Vec<NodeId>,
    pub dropped_frames: u64,
    pub disk_usage: Option<Arc<DiskUsage>>,
    pub disk_damaged: bool,
    /// Not durable: the damage may have been a passing fault, and a restart tries each one again.
    pub lost: Vec<(GroupId, ReplicaId)>,
    pub slow_nodes: Vec<(NodeId, Slowness)>,
    /// What each worker last said of its waits, and when. A worker that has no work says nothing.
    pub waits: Vec<(Waits, Instant)>,
    /// Names the evidence under which the node runs.
    pub evidence: u64,
    pub is_trusted: bool,
    pub release: Release,
    /// The cluster version that the saved map requires.
    pub requires: Version,
    pub certificate_expires: Option<i64>,
    pub boot_sync_seq: u64,
    sequence: u64,
    /// Each worker's replicas.
    replicas: Vec<Vec<ReplicaReport>>,
    /// When each worker last said so.
    observed_at: Vec<Instant>,
    interval: Duration,
    last: Instant,
    next: Instant,
    /// The node that answered last.
    planner: Option<NodeId>,
    unanswered: u32,
    last_sent: Option<NodeReport>,
    quiet_until: Instant,
}

impl Heartbeater {
    pub fn new(
        incarnation: u64,
        workers: u16,
        sync_seq: u64,
        interval: Duration,
        now: Instant,
    ) -> Heartbeater {
        Heartbeater {
            incarnation,
            sync_seq,
            is_run_unrecorded: false,
            draining: false,
            disk_full: false,
            disk_hangs: false,
            reads_hang: false,
            broken_links: Vec::new(),
            dropped_frames: 0,
            disk_usage: None,
            disk_damaged: false,
            lost: Vec::new(),
            slow_nodes: Vec::new(),
            waits: vec![Default::default(); usize::from(workers)],
            evidence: 0,
            is_trusted: false,
            release: Release::default(),
            requires: Version::FIRST,
            certificate_expires: None,
            boot_sync_seq: sync_seq,
            sequence: 0,
            replicas: vec![Vec::new(); usize::from(workers)],
            observed_at: vec![now; usize::from(workers)],
            interval,
            last: now,
            next: now,
            planner: None,
            unanswered: 0,
            last_sent: None,
            quiet_until: now,
        }
    }

    pub fn observe(&mut self, worker: u16, replicas: Vec<ReplicaReport>, now: Instant) {
        // The planner acts on who leads, who votes and which learners are filled, so it should hear
        // of those soon.
        let led = |replicas: &[ReplicaReport]| -> Vec<_> {
            let leaders = replicas.iter().filter_map(|it| Some((it.group, it.leading.as_ref()?)));
            let summary =
                |(group, LeaderStatus { membership, caught_up, split, .. }): (_, &LeaderStatus)| {
                    let filled = membership.learners.iter().filter(|it| caught_up.contains(it));
                    (group, membership.clone(), filled.count(), split.shards)
                };
            leaders.map(summary).collect()
        };
        let worker = usize::from(worker);
        if led(&self.replicas[worker]) != led(&replicas) {
            self.report_soon();
        }
        (self.replicas[worker], self.observed_at[worker]) = (replicas, now);
    }

    /// A worker that is stuck cannot report that its leaders are, so its silence says it.
    pub fn mark_silent_workers(&mut self, timeout: Duration, now: Instant) {
        let workers = self.replicas.iter_mut().zip(&self.observed_at);
        let silent = workers.filter(|(_, at)| now - **at >= timeout).flat_map(|(led, _)| led);
        for leading in silent.filter_map(|replica| replica.leading.as_mut()) {
            leading.stall = Some(StallCause::Worker);
        }
    }

    pub fn led_groups(&self) -> Vec<GroupId> {
        let led = self.replicas.iter().flatten().filter(|replica| replica.leading.is_some());
        led.map(|replica| replica.group).collect()
    }

    pub fn diverged_group(&self) -> Option<GroupId> {
        let mut replicas = self.replicas.iter().flatten();
        replicas.find(|it| it.participation == Participation::Diverged).map(|it| it.group)
    }

    /// The replicas that the workers have last said they run.
    pub fn replicas(&self) -> impl Iterator<Item = &ReplicaReport> + Clone {
        self.replicas.iter().flatten()
    }

    pub fn count(&self, participation: Participation) -> usize {
        self.replicas().filter(|replica| replica.participation == participation).count()
    }

    /// The worst that speaks against the disk.
    pub fn doubt(&self) -> Option<DiskDoubt> {
        self.replicas().filter_map(|replica| replica.doubt).max()
    }

    /// Brings the next report forward, since something has changed that the planner acts on.
    pub fn report_soon(&mut self) {
        self.next = self.next.min(self.last + self.interval / 10);
    }

    pub fn report(&mut self, record: &Record, me: &Profile) -> Option<NodeReport> {
        let map = record.map.as_ref()?;
        self.sequence += 1;
        self.lost.retain(|(group, lost)| {
            map.groups.get(group).and_then(|group| group.replica_on(me.id)) == Some(*lost)
        });
        let mut slow_nodes = self.slow_nodes.clone();
        // A write also waits while there is no room for it.
        if self.reads_hang || self.disk_hangs && !self.disk_full {
            slow_nodes.retain(|(node, _)| *node != me.id);
            slow_nodes.push((me.id, Slowness::hung_disk()));
        }
        let waits = self.waits.iter().map(|&(waits, _)| waits);
        Some(NodeReport {
            cluster: map.cluster,
            profile: me.clone(),
            version: map.version,
            stamp: map.stamp,
            incarnation: self.incarnation,
            sequence: self.sequence,
            boot_sync_seq: self.boot_sync_seq,
            sync_seq: if self.is_run_unrecorded { 0 } else { self.sync_seq },
            accepted: self.planner.is_some(),
            draining: self.draining,
            disk_full: self.disk_full,
            disk_usage: self.disk_usage.clone(),
            disk_damaged: self.disk_damaged,
            replicas: self.replicas.concat(),
            broken_links: self.broken_links.clone(),
            dropped_frames: self.dropped_frames,
            lost: self.lost.clone(),
            slow_nodes,
            waits: if waits.clone().any(|it| it != Waits::default()) {
                waits.collect()
            } else {
                Vec::new()
            },
            evidence: self.evidence,
            is_trusted: self.is_trusted,
            release: self.release.clone(),
            requires: self.requires,
            certificate_expires: self.certificate_expires,
        })
    }

    pub fn send_to_planner(&self, map: &ShardMap, message: Message, out: &mut Outbox) {
        match self.planner {
            Some(planner) if self.unanswered == 0 => out.send(planner, message),
            _ => {
                map.nodes_of(GroupId::MAP).into_iter().for_each(|to| out.send(to, message.clone()))
            }
        }
    }

    /// What an old copy of the planner's own node sends to the planner's name never leaves that copy.
    /// The planner must hear of it, or both would keep the name and take each other's messages.
    pub fn forward_for_copy_of_planner(
        &self,
        map: &ShardMap,
        report: NodeReport,
        out: &mut Outbox,
    ) {
        if report.disk_damaged
            && self.planner == Some(report.profile.id)
            && report.profile.id != out.me.id
            && let Some(listed) = map.profile(report.profile.id)
            && listed.peer != report.profile.peer
        {
            out.send_to_address(&listed.peer, Message::NodeReport(report));
        }
    }

    pub fn answered_by(&mut self, planner: NodeId, quiet_until: Instant) {
        (self.planner, self.unanswered, self.quiet_until) = (Some(planner), 0, quiet_until);
    }

    /// The planner may have changed during the quiet period, with no unanswered report to show it.
    pub fn end_quiet_period(&mut self, planner: NodeId, now: Instant) {
        if now < self.quiet_until {
            (self.planner, self.quiet_until) = (Some(planner), now);
        }
    }

    /// Whether a planner has answered the last report or the one before, and so brought the map up
    /// to date.
    pub fn is_map_current(&self) -> bool {
        self.planner.is_some() && self.unanswered <= 1
    }

    pub fn has_lost_planner(&self) -> bool {
        self.unanswered > LOST_AFTER_REPORTS
    }

    pub fn tick(&mut self, record: &Record, now: Instant, out: &mut Outbox) {
        // The longest wait leaves time for another report before the planner would call this node down.
        let nodes = record.map.as_ref().map_or(0, |map| map.members.len());
        let awaited_until = self.last + transport::patience(nodes) * 5 / 6;
        if self.unanswered > 0 && (self.next..awaited_until).contains(&now) {
            self.next = awaited_until.min(now + self.interval / 2);
        }
        let stale = self.waits.iter_mut().filter(|(_, at)| now - *at >= 2 * self.interval);
        stale.for_each(|(waits, _)| *waits = Waits::default());
        if now >= self.next
            && let Some(map) = &record.map
            && let Some(report) = self.report(record, &out.me)
        {
            (self.last, self.next) = (now, now + self.interval);
            let unnumbered = Some(NodeReport { sequence: 0, ..report.clone() });
            if now >= self.quiet_until || self.unanswered > 0 || unnumbered != self.last_sent {
                self.send_to_planner(map, Message::NodeReport(report), out);
                (self.unanswered, self.last_sent) = (self.unanswered.saturating_add(1), unnumbered);
            }
        }
    }

    pub fn deadline(&self) -> Instant {
        self.next
    }
}
