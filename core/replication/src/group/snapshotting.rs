//! When a [`Group`] sends or accepts a [snapshot](crate::snapshot), and how it restarts on one.

use std::mem;

use tallyport_model::{
    Blob, ReplicaId, coverage,
    disk::{Applied, Discard, DiskOp, Position},
    replication::{Body, Health},
    rows::SortedRows,
};

use super::Group;
use crate::{
    apply::Applier,
    leader::{Leadership, peer::Peer},
    log::{Log, ORIGIN},
    raft::Raft,
};

fn peer_mut(leadership: &mut Option<Leadership>, id: ReplicaId) -> Option<&mut Peer> {
    leadership.as_mut()?.peer_mut(id)
}

/// The leader's side.
impl Group {
    /// Opens, offers and closes snapshots, as the followers' needs change.
    pub(super) fn update_snapshots(&mut self) {
        let log_start = self.ctx.log().start().index;
        let needs = self.followers().map(|(peer, progress)| {
            let needs_snapshot = peer.health == Health::Empty
                || progress.next_index <= log_start
                || peer.health == Health::Full && self.can_leave_behind(peer.id);
            (peer.id, needs_snapshot, self.ctx.last_index().saturating_sub(progress.matched))
        });
        for (id, needs_snapshot, lag) in needs.collect::<Vec<_>>() {
            let Some(peer) = peer_mut(&mut self.leadership, id) else { continue };
            peer.note_lag(lag, self.ctx.age);
            match peer.snapshot.index() {
                None if needs_snapshot && peer.is_responsive => self.open_snapshot(id),
                None => {}
                Some(index)
                    if !needs_snapshot
                        || index < log_start
                        || !peer.has_progressed_lately(&self.ctx) =>
                {
                    peer.snapshot.close(&mut self.ctx);
                }
                Some(_) => self.offer_snapshot(id),
            }
        }
    }

    fn open_snapshot(&mut self, follower: ReplicaId) {
        let ctx = &mut self.ctx;
        let Some(applied) = self.applier.applied() else { return };
        let Some(peer) = peer_mut(&mut self.leadership, follower) else { return };
        // mutant: origin_snapshot
        if applied == ORIGIN {
            // The engine has never been written, and a view must say what it holds.
            coverage::reached("replication: snapshot of the origin");
            let membership = ctx.membership.clone();
            let applied = Applied { replica: ctx.replica, position: ORIGIN, membership };
            ctx.ask_disk(DiskOp::Checkpoint { bodies: Vec::new(), applied });
        }
        self.applier.checkpoint(ctx);
        peer.snapshot.open(ctx, applied.index, self.disk_space.stored_bytes);
        peer.progressed_at = ctx.age;
    }

    fn peer_with_view(&mut self, view: u64) -> Option<&mut Peer> {
        self.leadership.as_mut()?.peers.iter_mut().find(|peer| peer.snapshot.has_view(view))
    }

    pub(super) fn on_snapshot_opened(&mut self, view: u64, applied: Option<Applied>) {
        let Some(peer) = self.peer_with_view(view) else { return };
        peer.snapshot.on_opened(applied);
        let follower = peer.id;
        self.offer_snapshot(follower);
    }

    fn offer_snapshot(&mut self, follower: ReplicaId) {
        if let Some(leadership) = &self.leadership
            && let Some(peer) = leadership.peer(follower)
            && let Some(offer) = peer.snapshot.offer(&self.ctx, self.can_leave_behind(follower))
        {
            self.send(follower, offer);
        }
    }

    /// A new leader may need this very follower to commit anything, and so to have newer rows to
    /// offer. What the follower knows to be committed breaks the circle.
    #[cold]
    pub(super) fn on_snapshot_outdated(&mut self, follower: ReplicaId, commit: Position) {
        let Some(peer) = peer_mut(&mut self.leadership, follower) else { return };
        coverage::reached("replication: snapshot outdated");
        if peer.snapshot.index().is_some_and(|index| index < commit.index) {
            peer.snapshot.close(&mut self.ctx);
        }
        self.ctx.raft.log.commit_if_held(commit);
        self.observe_raft();
    }

    #[cold]
    pub(super) fn on_snapshot_fetch(
        &mut self,
        follower: ReplicaId,
        index: u64,
        after: Option<Blob>,
        is_ahead: bool,
    ) {
        if let Some(peer) = peer_mut(&mut self.leadership, follower)
            && peer.snapshot.on_fetch(&mut self.ctx, index, after, is_ahead)
        {
            peer.progressed_at = self.ctx.age;
        }
    }

    pub(super) fn on_snapshot_read(&mut self, view: u64, rows: SortedRows, last: bool) {
        let Some(follower) = self.peer_with_view(view).map(|peer| peer.id) else { return };
        let peer = peer_mut(&mut self.leadership, follower).expect("it has been found");
        if let Some(chunk) = peer.snapshot.on_read(&mut self.ctx, rows, last) {
            self.send(follower, chunk);
        }
    }
}

/// The follower's side.
impl Group {
    /// Whether this follower has lately lacked entries that its leader had long committed, and could be sent them.
    pub fn is_trailing(&self) -> bool {
        self.snapshot_pacing.is_trailing(&self.ctx) && !self.disk_space.is_full
    }

    /// About how large the snapshot is that this follower is taking, if it is taking one.
    pub fn incoming_snapshot_bytes(&self) -> u64 {
        self.snapshot_receiver.bytes(&self.ctx)
    }

    /// Says whether the worker is too far behind to begin a snapshot that can wait.
    pub fn set_worker_behind(&mut self, is_behind: bool) {
        self.snapshot_pacing.is_worker_behind = is_behind;
    }

    #[cold]
    pub(super) fn on_snapshot_offer(
        &mut self,
        leader: ReplicaId,
        term: u64,
        applied: Applied,
        log_start: Position,
        bytes: Option<u64>,
    ) {
        // Prefer the log. An empty append draws the acceptance that tells the leader so.
        let frees_space = self.disk_space.would_gain_from(bytes);
        let can_follow =
            self.committed() >= log_start.index || self.ctx.position(log_start.index) == log_start;
        // Entries beyond the snapshot may be on no other follower, and without rows we could not lead.
        // mutant: snapshot_behind_log
        let is_behind = self.ctx.last() <= applied.position;
        let prefers_snapshot = frees_space && !self.disk_space.has_spare_reserve && is_behind;
        if can_follow && self.applier.has_rows() && !prefers_snapshot {
            return self.step_append(leader, term, log_start, Vec::new(), 0);
        }

        // Heed only the current leader, and only an offer that is better than any under way.
        self.step_heartbeat(leader, term, 0);
        let at = applied.position;
        let is_current = self.leader() == Some(leader) && term == self.ctx.raft.term;
        if !is_current || !self.snapshot_receiver.is_newer(term, at) {
            return;
        }

        // Nothing committed may be lost: our log must carry on from the rows, or end before them.
        if at.index <= self.committed() && self.ctx.position(at.index) != at {
            return self.send(
                leader,
                Body::SnapshotOutdated { commit: self.ctx.position(self.committed()) },
            );
        }
        let may_go_on = !self.applier.has_rows()
            // mutant: voter_by_offer
            && self.disk_space.has_room_for_rows(&self.ctx, &applied.membership);
        if self.disk_space.is_full && !frees_space && !may_go_on {
            return coverage::reached("replication: no room for a snapshot");
        }
        // mutant: copy_waits_for_room
        if self.applier.has_rows()
            && !frees_space
            && self.snapshot_pacing.puts_off(&self.ctx, bytes.is_none())
        {
            return coverage::reached("replication: a snapshot waits for its worker to catch up");
        }

        coverage::reached("replication: snapshot begun");
        // The rows' membership must not outlast a crash that loses the incarnation numbers which came with it.
        // mutant: numbers_before_snapshot
        if !self.writer.are_numbers_durable() {
            self.write(Discard::Nothing);
            self.writer.hold_messages();
        }
        self.applier = Applier::new(None);
        // Ours may lack changes that will now never be applied, and a witness must not name old voters.
        // A restart would find this one too.
        // mutant: membership_with_snapshot
        self.ctx.membership = applied.membership.clone();
        let bytes = bytes.unwrap_or(self.disk_space.stored_bytes);
        self.snapshot_receiver.begin(&mut self.ctx, leader, term, applied, bytes);
        self.fetch_chunk_if_due();
    }

    pub(super) fn fetch_chunk_if_due(&mut self) {
        let has_space = self.disk_space.has_room_for_rows(&self.ctx, &self.ctx.membership);
        while let Some((source, fetch)) = self.snapshot_receiver.poll(&self.ctx, has_space) {
            self.send(source, fetch);
        }
    }

    /// The rows are durable, so the log that they replace can go. Raft starts afresh on them.
    pub(super) fn on_snapshot_installed(&mut self, index: u64) {
        let Some(applied) = self.snapshot_receiver.on_installed(index) else { return };
        let Applied { position, membership, .. } = applied;
        coverage::reached("replication: snapshot installed");
        self.flush();

        // Restart Raft with the same term and vote. The log stays if it carries on from the rows.
        let ctx = &mut self.ctx;
        let leader = ctx.leader();
        let (ballot, commit) = ((ctx.raft.term, ctx.raft.vote), ctx.committed());
        let keeps_log = ctx.position(index) == position;
        let mut log =
            if keeps_log { mem::take(&mut ctx.raft.log) } else { Log::starting_after(position) };
        log.resume(index, commit);
        ctx.raft = Raft::new(ctx.replica, ballot, log, membership.clone(), &ctx.tuning);
        ctx.membership = membership;
        self.applier = Applier::new(Some(position));
        if !keeps_log {
            self.write(Discard::Everything);
        }

        // An empty append draws the acceptance that tells the leader where to go on.
        if let Some(leader) = leader {
            self.step_append(leader, self.ctx.raft.term, position, Vec::new(), 0);
        }
    }
}
