//! A leader's state for one term: its followers, its heartbeats, its proposals and its reads.
//!
//! A leader serves only once it is *ready*, which means that the owner can read every entry
//! before the one that opened the term. Unlike in the textbook, a follower that has lately accepted
//! an append is sent no heartbeat.

pub(crate) mod flow_control;
pub(crate) mod peer;
mod proposals;
mod read_index;

use std::time::Duration;

use tallyport_model::{
    Instant, ReplicaId, consistency::Consistency, disk::Membership, event::Event, verify,
};

use self::{peer::Peer, proposals::Proposals, read_index::ReadIndex};
use crate::{
    api::Effect, context::Context, limits::leader::STALLED_HEARTBEATS, quorum::Votes,
    raft::Progress,
};

pub(crate) struct Leadership {
    term: u64,
    /// The entry that opened the term.
    first_index: u64,
    /// Whether [`Effect::Elected`] or [`Effect::ElectedAfterWarmUp`] has been reported.
    is_ready: bool,
    committed_at_heartbeat: u64,
    last_index_at_heartbeat: u64,
    /// For how many heartbeats in a row there have been entries to commit, and none has been.
    heartbeats_without_commit: u32,
    /// An entry that a follower has logged and we have not, and since when that has been known.
    outrun: Option<(u64, Instant)>,

    /// The other members. Those that last answered a ReadIndex round come first.
    pub peers: Vec<Peer>,
    pub proposals: Proposals,
    pub read_index: ReadIndex,
    /// The joint membership that has just been left, until a majority has saved that it has.
    pub left_joint: Option<Membership>,
}

impl Leadership {
    /// Begins the term that has just been won.
    pub fn begin(ctx: &mut Context) -> Leadership {
        let term = ctx.raft.term;
        ctx.log_event(Event::Elected { group: ctx.group, term });
        let first_index = ctx.last_index();
        let mut leadership = Leadership {
            term,
            first_index,
            is_ready: false,
            committed_at_heartbeat: first_index,
            last_index_at_heartbeat: first_index,
            heartbeats_without_commit: 0,
            outrun: None,
            peers: Vec::new(),
            proposals: Proposals::default(),
            read_index: ReadIndex::default(),
            left_joint: None,
        };
        leadership.track_members(ctx);
        leadership
    }

    pub fn end(self, ctx: &mut Context) {
        self.peers.into_iter().for_each(|mut peer| peer.snapshot.close(ctx));
        // mutant: news_before_deposed
        ctx.queue_news();
        ctx.effects.extend(self.is_ready.then_some(Effect::Deposed));
        ctx.log_event(Event::SteppedDown { group: ctx.group, term: self.term });
    }

    pub fn term(&self) -> u64 {
        self.term
    }

    pub fn first_index(&self) -> u64 {
        self.first_index
    }

    pub fn is_ready(&self) -> bool {
        self.is_ready
    }

    /// Whether the engine, once it has stored through `stored`, holds all that earlier terms committed.
    pub fn is_ready_at(&self, stored: u64) -> bool {
        stored >= self.first_index
    }

    /// Starts to serve, and tells the owner with `announcement`.
    pub fn become_ready(&mut self, ctx: &mut Context, announcement: Effect) {
        assert!(!self.is_ready, "a term is announced once");
        self.is_ready = true;
        ctx.effects.push(announcement);
    }

    pub fn is_stalled(&self) -> bool {
        self.heartbeats_without_commit >= STALLED_HEARTBEATS
    }

    /// For how long our log has lacked an entry that a follower's has. This is to be asked at each tick.
    pub fn log_lag(&mut self, ctx: &Context) -> Duration {
        let furthest = self.followers(ctx).map(|(_, progress)| progress.matched).max();
        let mut samples = self.outrun.into_iter().chain(furthest.map(|index| (index, ctx.age)));
        self.outrun = samples.find(|&(index, _)| index > ctx.raft.log.persisted);
        self.outrun.map_or(Duration::ZERO, |(_, since)| ctx.age - since)
    }

    pub fn peer(&self, id: ReplicaId) -> Option<&Peer> {
        self.peers.iter().find(|peer| peer.id == id)
    }

    #[inline]
    pub fn peer_mut(&mut self, id: ReplicaId) -> Option<&mut Peer> {
        self.peers.iter_mut().find(|peer| peer.id == id)
    }

    /// Each peer, with what is known of its log.
    pub fn followers<'a>(
        &'a self,
        ctx: &'a Context,
    ) -> impl Iterator<Item = (&'a Peer, &'a Progress)> {
        self.peers.iter().filter_map(|peer| Some((peer, ctx.progress(peer.id)?)))
    }

    /// Keeps one [`Peer`] for each other member.
    pub fn track_members(&mut self, ctx: &mut Context) {
        let members: Vec<_> = ctx.other_members().collect();
        for mut gone in self.peers.extract_if(.., |peer| !members.contains(&peer.id)) {
            gone.snapshot.close(ctx);
        }
        for id in members {
            if self.peer(id).is_none() {
                self.peers.push(Peer::new(id, ctx.age));
            }
        }
        self.peers.iter_mut().for_each(|peer| peer.votes = Votes::of(&ctx.membership, peer.id));
    }

    /// Updates each follower's status. Returns the followers that need a heartbeat, each with the
    /// commit index that it may be told.
    pub fn on_heartbeat_interval(&mut self, ctx: &Context) -> Vec<(ReplicaId, u64)> {
        let committed = ctx.committed();
        let mut idle = Vec::new();
        for peer in &mut self.peers {
            let Some(&Progress { matched, .. }) = ctx.progress(peer.id) else { continue };
            peer.update_status(ctx, matched, self.committed_at_heartbeat);
            // On a slow link, only accepting a new entry proves that it has heard from us lately.
            if matched <= self.last_index_at_heartbeat {
                idle.push((peer.id, matched.min(committed)));
            }
        }
        if committed <= self.committed_at_heartbeat && committed < ctx.last_index() {
            self.heartbeats_without_commit += 1;
        } else {
            self.heartbeats_without_commit = 0;
        }
        self.committed_at_heartbeat = committed.max(self.first_index);
        self.last_index_at_heartbeat = ctx.last_index();
        idle
    }

    pub fn verify(&self, ctx: &Context) -> Consistency {
        verify!(
            self.term == ctx.raft.term,
            "it leads term {} in term {}",
            self.term,
            ctx.raft.term
        );
        verify!(
            self.peers.len() == ctx.other_members().count()
                && ctx.other_members().all(|id| self.peer(id).is_some()),
            "its peers are not the other members of {:?}",
            ctx.membership
        );
        verify!(
            !self.is_ready || ctx.committed() >= self.first_index,
            "it serves before it has committed an entry of its own term"
        );
        verify!(
            self.followers(ctx).all(|(peer, progress)| peer.votes == progress.votes),
            "its peers' votes are out of date"
        );
        self.proposals.verify(ctx)?;
        self.read_index.verify(&self.peers)
    }
}
