//! The state that every part of a replica may use: raft-rs, the clock and the outgoing effects.
//!
//! A part, such as recovery or leader transfer, keeps its own state private and is lent a
//! [`Context`]. The context gives no access to any other part. Only [`Group`](crate::Group) sends
//! messages, because each message reports the health of the whole replica.

use std::time::Duration;

use raft::{Progress, Raft};
use tallyport_model::{
    GroupId, Instant, ReplicaId,
    disk::{DiskOp, DiskRequest, Membership, Position},
    event::Event,
    replication::Message,
};

use crate::{
    api::{Effect, Tuning},
    log::Log,
    quorum,
};

pub(crate) struct Context {
    pub group: GroupId,
    pub replica: ReplicaId,
    pub tuning: Tuning,
    pub rng: fastrand::Rng,
    pub effects: Vec<Effect>,
    /// Time as counted in ticks, so that a pause of this process times nothing out.
    pub age: Instant,
    pub raft: Raft<Log>,
    /// The membership as of the last applied entry, or of the snapshot for which the rows were given up.
    pub membership: Membership,
}

impl Context {
    pub fn log(&self) -> &Log {
        self.raft.store()
    }

    pub fn committed(&self) -> u64 {
        self.raft.raft_log.committed
    }

    /// The index of the last entry, whether or not that entry is durable.
    pub fn last_index(&self) -> u64 {
        self.raft.raft_log.last_index()
    }

    /// The position of an entry, durable or not. Its term is zero if the log does not know it.
    pub fn position(&self, index: u64) -> Position {
        Position { term: self.raft.raft_log.term(index).unwrap_or(0), index }
    }

    pub fn last(&self) -> Position {
        self.position(self.last_index())
    }

    /// Whether the replica has never had a log, and so cannot tell a good candidate from a bad one.
    pub fn is_blank(&self) -> bool {
        self.last_index() == 0
    }

    pub fn leader(&self) -> Option<ReplicaId> {
        (self.raft.leader_id != raft::INVALID_ID).then_some(ReplicaId(self.raft.leader_id))
    }

    /// What raft-rs knows of a follower's log.
    pub fn progress(&self, follower: ReplicaId) -> Option<&Progress> {
        self.raft.prs().get(follower.0)
    }

    /// Every member except this replica.
    pub fn other_members(&self) -> impl Iterator<Item = ReplicaId> {
        quorum::others(&self.membership, self.replica)
    }

    /// The voters and the outgoing ones, as raft-rs has them. Unlike `membership`, these take no
    /// account of a snapshot until it is installed, and the log has caught up with it. A replica that
    /// started without rows has none until then.
    pub fn logged_voters(&self) -> [Vec<ReplicaId>; 2] {
        let state = self.raft.prs().conf().to_conf_state();
        [state.voters, state.voters_outgoing]
            .map(|ids| quorum::sorted(ids.into_iter().map(ReplicaId)))
    }

    /// Whether this replica and those that `agree` are a quorum.
    pub fn is_quorum_with(&self, agree: impl Fn(ReplicaId) -> bool) -> bool {
        quorum::is_quorum(&self.membership, |id| id == self.replica || agree(id))
    }

    pub fn heartbeat_interval(&self) -> Duration {
        self.tuning.tick * self.tuning.heartbeat_ticks as u32
    }

    pub fn min_election_timeout(&self) -> Duration {
        self.tuning.tick * self.tuning.election_ticks.start as u32
    }

    /// Makes raft-rs a follower in `term`, with no known leader.
    pub fn become_follower(&mut self, term: u64) {
        self.raft.become_follower(term, raft::INVALID_ID);
    }

    pub fn post(&mut self, message: Message) {
        self.effects.push(Effect::Send { to: message.to.node(), message });
    }

    pub fn ask_disk(&mut self, work: DiskOp) {
        let request = DiskRequest::Replica { group: self.group, replica: self.replica, work };
        self.effects.push(Effect::Disk(request));
    }

    pub fn log_event(&mut self, event: Event) {
        self.effects.push(Effect::Event(event));
    }
}
