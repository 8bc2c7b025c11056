//! The state that every part of a replica may use: Raft, the clock and the outgoing effects.
//!
//! A part, such as recovery or leader transfer, keeps its own state private and is lent a
//! [`Context`]. The context gives no access to any other part. Only [`Group`](crate::Group) sends
//! messages, because each message reports the health of the whole replica.

use std::time::Duration;

use tallyport_model::{
    GroupId, Instant, ReplicaId,
    disk::{DiskOp, DiskRequest, Membership, Position},
    event::Event,
    replication::Message,
};

use crate::{
    api::{Effect, News, Tuning},
    log::Log,
    quorum,
    raft::{Progress, Raft},
};

pub(crate) struct Context {
    pub group: GroupId,
    pub replica: ReplicaId,
    pub tuning: Tuning,
    pub rng: fastrand::Rng,
    pub effects: Vec<Effect>,
    pub news: News,
    /// Time as counted in ticks, so that a pause of this process times nothing out.
    pub age: Instant,
    pub raft: Raft,
    /// The membership as of the last applied entry, or of the snapshot for which the rows were given up.
    pub membership: Membership,
}

impl Context {
    pub fn log(&self) -> &Log {
        &self.raft.log
    }

    pub fn committed(&self) -> u64 {
        self.raft.log.committed
    }

    /// The index of the last entry, whether or not that entry is durable.
    pub fn last_index(&self) -> u64 {
        self.raft.log.last_index
    }

    /// The position of an entry, durable or not. Its term is zero if the log does not know it.
    #[inline]
    pub fn position(&self, index: u64) -> Position {
        self.raft.log.position_or_blank(index)
    }

    pub fn last(&self) -> Position {
        self.position(self.last_index())
    }

    /// Whether the replica has never had a log, and so cannot tell a good candidate from a bad one.
    pub fn is_blank(&self) -> bool {
        self.last_index() == 0
    }

    pub fn leader(&self) -> Option<ReplicaId> {
        self.raft.leader
    }

    /// What a leader knows of a follower's log.
    #[inline]
    pub fn progress(&self, follower: ReplicaId) -> Option<&Progress> {
        self.raft.progress(follower)
    }

    /// Every member except this replica.
    pub fn other_members(&self) -> impl Iterator<Item = ReplicaId> {
        quorum::others(&self.membership, self.replica)
    }

    /// The voters and the outgoing ones, as the log has them. Unlike `membership`, these take no
    /// account of a snapshot until it is installed, and the log has caught up with it. A replica that
    /// started without rows has none until then.
    pub fn logged_voters(&self) -> [Vec<ReplicaId>; 2] {
        let members = self.raft.members();
        [members.voters.clone(), members.outgoing.clone()]
    }

    /// Whether this replica and those that `agree` are a quorum.
    #[inline]
    pub fn is_quorum_with(&self, agree: impl Fn(ReplicaId) -> bool) -> bool {
        quorum::is_quorum(&self.membership, |id| id == self.replica || agree(id))
    }

    pub fn heartbeat_interval(&self) -> Duration {
        self.tuning.tick * self.tuning.heartbeat_ticks as u32
    }

    pub fn min_election_timeout(&self) -> Duration {
        self.tuning.tick * self.tuning.election_ticks.start as u32
    }

    /// Makes this replica a follower in `term`, with no known leader.
    pub fn become_follower(&mut self, term: u64) {
        self.raft.become_follower(term, None);
    }

    #[inline]
    pub fn post(&mut self, message: Message) {
        self.effects.push(Effect::Send { to: message.to.node(), message });
    }

    #[inline]
    pub fn disk_request(&self, work: DiskOp) -> DiskRequest {
        DiskRequest::Replica { group: self.group, replica: self.replica, work }
    }

    pub fn ask_disk(&mut self, work: DiskOp) {
        self.effects.push(Effect::Disk(self.disk_request(work)));
    }

    /// Turns the news into effects, so that it comes before any later ones.
    pub fn queue_news(&mut self) {
        let News { committed, confirmed } = std::mem::take(&mut self.news);
        self.effects.extend((committed > 0).then_some(Effect::Committed(committed)));
        self.effects.extend((confirmed > 0).then_some(Effect::Confirmed(confirmed)));
    }

    pub fn log_event(&mut self, event: Event) {
        self.effects.push(Effect::Event(event));
    }
}
