//! Flow control for appends: how much a leader sends to a follower, and when it sends it again.
//!
//! raft-rs counts appends and not their bytes, and it answers a heartbeat's response by sending
//! entries again. On a slow link, that repeats a large entry faster than the link can carry it. So
//! here no timer ever sends a large entry twice. The leader sends an append without entries, which
//! travels behind the others, and resends only if the follower rejects that.

use std::collections::VecDeque;

use raft::{ProgressState, eraftpb::MessageType};
use tallyport_model::{ReplicaId, disk::Entry, probe, replication::Body};

use crate::{Group, wire};

/// An append is large if it takes more than this fraction of `bytes_in_flight`.
const LARGE_APPEND_DIVISOR: usize = 64;

/// The large appends that one follower has not yet accepted.
#[derive(Default)]
pub(crate) struct LargeAppends {
    /// The last index and the bytes of each, the oldest first.
    unaccepted: VecDeque<(u64, usize)>,
}

impl Group {
    /// Accounts for an append that raft-rs wants sent, and empties it if it is a large probe.
    pub(crate) fn control_append(&mut self, to: ReplicaId, entries: &mut Vec<Entry>) {
        let bytes: usize = entries.iter().map(|entry| entry.body.len()).sum();
        // Smaller appends are bounded well enough by their number.
        if bytes <= self.tuning.bytes_in_flight / LARGE_APPEND_DIVISOR {
            return;
        }
        let last = entries.last().expect("the bytes are in entries").position.index;
        if self.progress_state(to) == Some(ProgressState::Probe) {
            probe::reached("replication: a probe leaves out its large entries");
            entries.clear();
        } else if let Some(peer) = self.peer_mut(to) {
            peer.large_appends.unaccepted.push_back((last, bytes));
            self.limit_appends(to);
        }
    }

    /// Frees the window that `follower`'s large appends through `index` had taken.
    pub(crate) fn release_appends(&mut self, follower: ReplicaId, index: u64) {
        let Some(peer) = self.peer_mut(follower) else { return };
        let unaccepted = &mut peer.large_appends.unaccepted;
        if !unaccepted.is_empty() {
            unaccepted.retain(|&(last, _)| last > index);
            self.limit_appends(follower);
        }
    }

    /// After a rejection that raft-rs believed, nothing that was sent before it will be accepted.
    pub(crate) fn release_appends_if_probing(&mut self, follower: ReplicaId) {
        if self.progress_state(follower) == Some(ProgressState::Probe) {
            self.release_appends(follower, u64::MAX);
        }
    }

    fn limit_appends(&mut self, follower: ReplicaId) {
        let Some(peer) = self.peer_mut(follower) else { return };
        let bytes: usize = peer.large_appends.unaccepted.iter().map(|(_, bytes)| bytes).sum();
        let is_full = bytes >= self.tuning.bytes_in_flight;
        let window = if is_full { 1 } else { self.tuning.appends_in_flight };
        self.raft.adjust_max_inflight_msgs(follower.0, window);
    }

    /// Starts to send entries if `follower` has accepted a probe that had none. raft-rs does so
    /// only when an acceptance covers new entries.
    pub(crate) fn end_empty_probe(&mut self, follower: ReplicaId, index: u64) {
        if let Some(progress) = self.raft.mut_prs().get_mut(follower.0)
            && progress.state == ProgressState::Probe
            && progress.matched == index
        {
            progress.become_replicate();
            self.raft.send_append(follower.0);
        }
    }

    /// Takes a heartbeat's response. Appends that are still on their way may be slow or lost, and
    /// the answer to an empty append behind them tells which.
    pub(crate) fn heartbeat_answered(&mut self, follower: ReplicaId, term: u64) {
        let is_current = self.lead.is_some() && term == self.raft.term;
        let in_flight = self.raft.mut_prs().get_mut(follower.0).filter(|progress| {
            progress.state == ProgressState::Replicate && progress.next_idx > progress.matched + 1
        });
        let Some(progress) = in_flight.filter(|_| is_current) else {
            return self.step(wire::addressed(MessageType::MsgHeartbeatResponse, follower, term));
        };
        progress.recent_active = true;
        let last_sent = progress.next_idx - 1;
        let previous = self.position(last_sent);
        // The term is unknown once the log is trimmed that far, and then a snapshot is offered.
        if previous.term > 0 {
            let commit = self.committed();
            self.send(follower, Body::Append { previous, entries: Vec::new(), commit });
        }
    }

    fn progress_state(&self, follower: ReplicaId) -> Option<ProgressState> {
        Some(self.raft.prs().get(follower.0)?.state)
    }
}
