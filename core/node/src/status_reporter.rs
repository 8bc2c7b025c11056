//! How a worker keeps the supervisor informed: promptly of a new leadership, every so often of its
//! counters, and rarely while nothing changes. A worker that leads repeats itself, because its
//! silence is how the node knows that its thread is stuck.

use std::time::Duration;

use tallyport_model::{GroupId, HashMap, Instant, NodeId, placement::ReplicaReport};

use crate::{
    ReplicaState, Tuning,
    replica::Replica,
    replica_set::ReplicaSet,
    router::Router,
    worker_message::{WorkerReport, WorkerStatus},
};

pub(crate) struct StatusReporter {
    interval: Duration,
    stall_timeout: Duration,
    next: Instant,
    sent_at: Instant,
    /// Something may have changed, so the next status is worth waking for. Otherwise it waits for
    /// a turn that would have happened anyway.
    may_have_changed: bool,
    sync_seq: u64,
    sent: Option<WorkerStatus>,
    /// Whom each replica followed when the coordinators were last told.
    leaders: HashMap<GroupId, Option<NodeId>>,
}

impl StatusReporter {
    pub fn new(tuning: &Tuning, sync_seq: u64, now: Instant) -> StatusReporter {
        StatusReporter {
            interval: tuning.report_interval,
            stall_timeout: tuning.placement.stall_timeout,
            next: now,
            sent_at: now,
            may_have_changed: false,
            sync_seq,
            sent: None,
            leaders: HashMap::default(),
        }
    }

    pub fn note_change(&mut self) {
        self.may_have_changed = true;
    }

    /// Sends a status at the end of this turn.
    pub fn send_this_turn(&mut self) {
        self.next = Instant::default();
        self.note_change();
    }

    pub fn synced(&mut self, sync_seq: u64) {
        self.sync_seq = self.sync_seq.max(sync_seq);
        self.note_change();
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.may_have_changed.then_some(self.next)
    }

    fn report_new_leaders(&mut self, replica_set: &ReplicaSet, router: &mut Router) {
        let leaders = replica_set.iter().map(|replica| (replica.group, replica.leader()));
        let is_new = |&(group, leader): &_| self.leaders.insert(group, leader) != Some(leader);
        let changes: Vec<_> = leaders.filter(is_new).collect();
        if !changes.is_empty() {
            router.tell_supervisor(WorkerReport::Leaders(changes));
        }
    }

    pub fn send_if_due(
        &mut self,
        replica_set: &mut ReplicaSet,
        is_draining: bool,
        router: &mut Router,
    ) {
        let now = router.now();
        let drained = is_draining && !replica_set.iter().any(Replica::could_transfer);
        if now < self.next && drained == self.sent.as_ref().is_some_and(|sent| sent.drained) {
            return;
        }
        self.next = now + self.interval;
        replica_set.check_progress(self.stall_timeout, now);
        self.report_new_leaders(replica_set, router);
        let report = |replica: &Replica| {
            let doubt = replica.raft.doubt();
            let ReplicaState { group, replica, leading, participation, .. } = replica.state(now);
            ReplicaReport { group, replica, leading, participation, doubt }
        };
        let status = WorkerStatus {
            replicas: replica_set.iter().map(report).collect(),
            sync_seq: self.sync_seq,
            drained,
            has_learners: replica_set.iter().any(|replica| !replica.raft.is_voter()),
        };
        self.may_have_changed = self.sent.as_ref() != Some(&status);
        let leads = status.replicas.iter().any(|replica| replica.leading.is_some());
        if self.may_have_changed || leads && now - self.sent_at >= self.stall_timeout / 2 {
            self.sent_at = now;
            self.sent = Some(status.clone());
            router.tell_supervisor(WorkerReport::WorkerStatus(status));
        }
    }
}
