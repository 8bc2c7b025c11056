//! How a [`Group`] moves entries into its log, from there to the engine, and out of the log again.

use std::mem;

use tallyport_model::{
    ReplicaId, coverage,
    disk::{Discard, DiskOp, DiskRequest, Entry, EntryKind},
    replication::{Body, Health},
};

use super::Group;
use crate::{
    api::{Effect, Tuning},
    disk_verification::DiskStatus,
    leader::flow_control,
    membership::ConfChange,
    raft::Unsent,
    write::Standing,
};

impl Group {
    /// Writes and sends whatever Raft has produced.
    #[inline]
    pub(super) fn flush(&mut self) {
        self.write(Discard::Nothing);
        if !self.ctx.raft.unsent.is_empty() {
            self.send_unsent();
        }
    }

    #[inline(never)]
    fn send_unsent(&mut self) {
        let (mut messages, health) = (mem::take(&mut self.ctx.raft.unsent), self.health());
        for Unsent { to, term, mut body } in messages.drain(..) {
            if let Body::Append { needed_after, .. } = &mut body {
                *needed_after = self.retention.needed_after();
            }
            if let Body::Append { entries, .. } = &mut body
                && let Some(large) = flow_control::screen_append(&self.ctx, to, entries)
                && let Some(leadership) = &mut self.leadership
                && let Some(peer) = leadership.peer_mut(to)
            {
                peer.window.occupy(&mut self.ctx, to, large);
            }
            let awaited = self.writer.prerequisite(&body);
            let message = self.message_in(health, to, term, body);
            self.writer.post_after(&mut self.ctx, awaited, message);
        }
        self.ctx.raft.unsent = messages;
    }

    /// Sends something that depends on the replica's record, once that is durable.
    pub(super) fn send_once_recorded(&mut self, to: ReplicaId, body: Body) {
        self.write(Discard::Nothing);
        let message = self.message(to, self.ctx.raft.term, body);
        self.writer.post_after(&mut self.ctx, self.writer.record_write(), message);
    }

    /// Asks for one write of all that has changed, if anything has.
    #[inline]
    pub(super) fn write(&mut self, discard: Discard) {
        if discard != Discard::Nothing || self.writer.is_write_due(&self.ctx) {
            self.write_now(discard);
        }
    }

    #[inline(never)]
    fn write_now(&mut self, discard: Discard) {
        let request = self.next_write(discard);
        self.ctx.effects.push(Effect::Disk(request));
    }

    #[inline(always)]
    pub(super) fn next_write(&mut self, discard: Discard) -> DiskRequest {
        let standing = Standing {
            // mutant: evidence_unverified
            evidence: self.disk_status.is_current().then_some(self.evidence.id),
            incarnation: self.incarnations.own(),
            is_diverged: matches!(self.disk_status, DiskStatus::Diverged),
            is_rolled_back: self.is_rolled_back,
            site: self.site,
        };
        let append =
            self.writer.write(&mut self.ctx, discard, standing, self.incarnations.highest());
        self.applier.note_appended(append.entries.iter().map(|entry| entry.body.len()).sum());
        self.ctx.disk_request(DiskOp::Append(append))
    }

    #[inline(always)]
    pub(super) fn apply(&mut self) {
        let log = self.ctx.log();
        if log.applied < log.committed.min(log.persisted) {
            self.apply_entries();
        }
        // An owner that has followed the log need not wait for the engine.
        if self.is_waiting_for_engine() {
            self.serve_if_warm();
        }
    }

    #[cold]
    fn serve_if_warm(&mut self) {
        if let Some(leadership) = &mut self.leadership
            && let Some(mut warm_up) = self.applier.warm_up.take_if(|warm_up| warm_up.is_followed())
        {
            leadership.become_ready(&mut self.ctx, Effect::ElectedAfterWarmUp(warm_up.take()));
        }
    }

    #[inline(never)]
    fn apply_entries(&mut self) {
        let backlog_limit = self.memory_limit.backlog_limit(&self.ctx);
        while !self.must_record_numbers_first()
            && let Some((index, change)) = self.applier.apply_next(&self.ctx, backlog_limit)
        {
            if let Some(body) = change {
                self.change_membership(&body);
            }
            self.ctx.raft.log.applied = index;
        }
    }

    /// The engine could keep the end of a joint change through a crash that loses a number. We might then
    /// make a majority with an original, and with none of the witnesses of its clone's claim.
    fn must_record_numbers_first(&self) -> bool {
        let next = || self.ctx.log().entry(self.applier.applied()?.index + 1);
        // mutant: numbers_before_change
        !self.writer.are_numbers_durable()
            && next().is_some_and(|entry| entry.kind == EntryKind::Membership)
    }

    #[cold]
    fn change_membership(&mut self, body: &[u8]) {
        for step in ConfChange::decode(&self.ctx, body) {
            if let Some(leadership) = &mut self.leadership {
                let before = self.ctx.membership.clone();
                // mutant: joint_left_twice
                leadership.left_joint = Some(before).filter(|before| !before.outgoing.is_empty());
            }
            if step.apply(&mut self.ctx) {
                self.observe_raft();
                if let Some(leadership) = &mut self.leadership {
                    leadership.track_members(&mut self.ctx);
                }
            }
        }
    }

    /// Whether this is a new leader that has applied an entry of its own term, but does not yet serve.
    #[inline]
    fn is_waiting_for_engine(&self) -> bool {
        let leadership = self.leadership.as_ref().filter(|leadership| !leadership.is_ready());
        let both = leadership.zip(self.applier.applied());
        both.is_some_and(|(leadership, applied)| applied.term == leadership.term())
    }

    #[inline]
    pub(super) fn checkpoint_if_due(&mut self) {
        let backlog_limit = self.memory_limit.backlog_limit(&self.ctx);
        if self.applier.is_checkpoint_due(&self.ctx, backlog_limit) || self.is_waiting_for_engine()
        {
            self.applier.checkpoint(&mut self.ctx);
        }
    }

    pub(super) fn on_stored(&mut self, index: u64) {
        self.applier.on_stored(index);
        let Some(leadership) = &mut self.leadership else { return };
        let stored = self.applier.stored();
        // mutant: own_term
        if !leadership.is_ready() && leadership.is_ready_at(stored) {
            self.applier.warm_up = None;
            leadership.become_ready(&mut self.ctx, Effect::Elected);
        }
        leadership.proposals.report_stored(&mut self.ctx, stored);
    }

    /// Sends the engine what has been applied without waiting for more, unless it is busy with the last.
    pub fn checkpoint_now(&mut self) {
        if !self.applier.is_storing() {
            self.applier.checkpoint(&mut self.ctx);
        }
    }

    /// The last entry that is readable in the engine.
    pub fn last_stored(&self) -> u64 {
        self.applier.stored()
    }

    /// The followers that are ready for entries which only the disk has, and the first of those.
    fn followers_awaiting_disk(&self) -> impl Iterator<Item = (ReplicaId, u64)> {
        let on_disk = self.ctx.log().start().index + 1..self.ctx.log().tail_start();
        self.followers().filter_map(move |(peer, progress)| {
            let has_room = progress.is_probing()
                || progress.appends_in_flight() < self.ctx.tuning.catch_up_in_flight;
            let is_ready = peer.is_responsive
                && peer.health != Health::Empty
                && has_room
                && !progress.is_paused();
            (is_ready && on_disk.contains(&progress.next_index))
                .then_some((peer.id, progress.next_index))
        })
    }

    /// Whether the replicas that need nothing from this leader's disk are too few to commit.
    fn is_commit_awaiting_disk(&self) -> bool {
        let in_memory = self.ctx.log().tail_start();
        !self.ctx.is_quorum_with(|id| {
            self.followers().any(|(peer, progress)| {
                peer.id == id && peer.is_responsive && progress.next_index >= in_memory
            })
        })
    }

    #[inline]
    pub(super) fn fetch_if_needed(&mut self) {
        let log = self.ctx.log();
        if (log.applied + 1).min(self.ctx.raft.least_next_index()) < log.tail_start() {
            self.fetch();
        }
    }

    #[cold]
    fn fetch(&mut self) {
        let backlog_limit = self.memory_limit.backlog_limit(&self.ctx);
        // The follower that is least behind is the likeliest to be needed for a majority.
        let nearest = self.followers_awaiting_disk().map(|(_, first)| first).max();
        // What a commit waits for comes first. It is not paced, and takes this replica's share of a
        // budget that is spent, which may never be otherwise when its turn comes.
        if let Some(first) = nearest
            && !self.applier.is_fetching()
            && self.is_commit_awaiting_disk()
        {
            coverage::reached("replication: a commit waits for the leader's disk");
            let max_bytes = self.ctx.tuning.message_bytes.min(backlog_limit);
            return self.applier.fetch(&mut self.ctx, first, max_bytes);
        }
        // The budget may always be spent when this replica's turn comes. So a leader, which knows the size
        // of what it has yet to apply, may read that back if it fits in its share.
        let has_room = !self.memory_limit.is_constrained();
        let fits_share = self.leadership.as_ref().is_some_and(|it| it.is_ready())
            && self.applier.unapplied_bytes() + self.applier.unstored_bytes() <= backlog_limit;
        if !has_room && !fits_share {
            return;
        }
        let nearest = nearest.filter(|_| has_room);
        if let Some((first, max_bytes)) = self.applier.next_page(&self.ctx, backlog_limit, nearest)
        {
            self.applier.fetch(&mut self.ctx, first, max_bytes);
        }
    }

    pub(super) fn on_fetched(&mut self, fetch: u64, entries: Vec<Entry>) {
        let Some(page) = self.applier.on_fetched(&self.ctx, fetch, entries) else { return };
        self.ctx.raft.log.page = page;
        self.apply();
        for (follower, _) in self.followers_awaiting_disk().collect::<Vec<_>>() {
            coverage::reached("replication: follower caught up from the disk");
            self.ctx.raft.send_append(follower);
        }
        self.ctx.raft.log.page = Vec::new();
    }

    /// Discards what the disk wants gone, as far as the engine has flushed and nobody needs it.
    pub(super) fn trim(&mut self) {
        let is_asked = self.retention.requested() > self.ctx.log().start().index;
        let Some(applied) = self.applier.applied().filter(|_| is_asked) else { return };
        let leadership = self.leadership.as_ref();
        let unneeded = self.retention.may_discard(&self.ctx, leadership, self.disk_space.is_full);
        let through = unneeded.min(self.applier.flushed()).min(applied.index);
        if through > self.ctx.log().start().index {
            coverage::reached("replication: log trimmed");
            self.ctx.raft.log.discard_through(through);
            self.write(Discard::Through(through));
        }
    }

    /// Keeps in memory only what is yet to be applied, or sent to a responsive follower.
    #[inline]
    pub(super) fn shorten_tail(&mut self) {
        if self.ctx.log().tail_start() > self.ctx.log().persisted {
            return;
        }
        let mut replicated = u64::MAX;
        if let Some(leadership) = &self.leadership {
            let applied = self.ctx.log().applied;
            for progress in self.ctx.raft.followers().iter().filter(|it| it.matched < applied) {
                if leadership.peer(progress.id).is_some_and(|peer| peer.is_responsive) {
                    replicated = replicated.min(progress.matched);
                }
            }
        }
        self.memory_limit.shorten_tail(&mut self.ctx, &self.applier, replicated);
    }

    /// Keeps the entries held in memory within about `bytes`, and within what `most` allows. But while
    /// the replica is not constrained, `burst_bytes` may wait for the disk, if that is more.
    pub fn set_memory(&mut self, bytes: usize, burst_bytes: usize, most: &Tuning) {
        let tuning = &mut self.ctx.tuning;
        tuning.tail_bytes = most.tail_bytes.min(bytes / 4);
        tuning.backlog_bytes = most.backlog_bytes.min(burst_bytes.max(bytes - bytes / 4));
        // A follower that has stopped reading leaves this much in the queue of its link.
        tuning.bytes_in_flight = most.bytes_in_flight.min(bytes / 2);
    }

    /// Gives this replica's even share while the worker's budget is spent, and otherwise `None`.
    #[inline]
    pub fn constrain(&mut self, share: Option<usize>) {
        self.memory_limit.constrain(share);
    }

    /// The bytes of entries in memory, and of those being read back.
    #[inline]
    pub fn memory(&self) -> usize {
        self.ctx.log().tail_bytes() + self.applier.memory()
    }

    /// Whether the entries on their way to this replica's disk are within their bound.
    #[inline]
    pub fn is_keeping_up(&self) -> bool {
        // mutant: log_backlog
        self.disk_space.backlog_since.is_none()
            && self.memory_limit.is_keeping_up(&self.ctx, &self.writer, &self.applier)
    }

    /// Says whether the log is written faster than it can be trimmed. No entries are taken meanwhile.
    pub fn set_log_backlog(&mut self, is_over: bool) {
        let since = self.disk_space.backlog_since.unwrap_or(self.ctx.age);
        self.disk_space.backlog_since = is_over.then_some(since);
    }

    /// Whether the engine is slow, and this replica is nearing a limit that would hold it up: on its
    /// backlog, on a checkpoint's time, or on the memory that the owner says `is_short`. A shard with a
    /// hot key fills its backlog in a second, so a quarter of that is already near.
    #[inline]
    pub fn engine_lags(&self, is_short: bool) -> bool {
        self.applier.is_storing() && self.is_engine_near_limit(is_short)
    }

    #[inline(never)]
    fn is_engine_near_limit(&self, is_short: bool) -> bool {
        let (wait, tuning) = (self.applier.longest_wait(self.ctx.age), &self.ctx.tuning);
        wait >= tuning.checkpoint_interval
            && (is_short
                || 4 * self.applier.unstored_bytes() >= self.memory_limit.backlog_limit(&self.ctx)
                || 2 * wait >= tuning.engine_stall_timeout)
    }

    /// Says whether the disk has only its reserve left.
    pub fn set_disk_full(&mut self, full: bool) {
        self.disk_space.is_full = full;
    }

    /// Whether the full disks that a commit needs have most of their reserves, if that is known.
    #[inline]
    pub fn has_spare_reserve(&self) -> Option<bool> {
        let own = self.disk_space.is_full.then_some(self.disk_space.has_spare_reserve);
        match &self.leadership {
            Some(leadership) => Some(
                own != Some(false)
                    && !crate::disk_space::needs_short_follower(&self.ctx, leadership),
            ),
            None => own,
        }
    }

    /// Says whether most of a full disk's reserve is unused.
    pub fn set_spare_reserve(&mut self, spare: bool) {
        self.disk_space.has_spare_reserve = spare;
    }

    /// Says whether the full disk has logged all that it can afford, until it has freed what was deleted.
    pub fn set_reclaiming(&mut self, is_reclaiming: bool) {
        self.disk_space.is_reclaiming = is_reclaiming;
    }

    /// Whether a group that [is full](Group::is_full) should log no more deletes for now.
    pub fn is_reclaiming(&self) -> bool {
        let awaits = |it| crate::disk_space::awaits_reclaiming_follower(&self.ctx, it);
        self.disk_space.is_reclaiming || self.leadership.as_ref().is_some_and(awaits)
    }

    /// Says how many bytes the disk must gain before most of its reserve is unused.
    pub fn set_shortfall(&mut self, bytes: u64) {
        self.disk_space.shortfall = bytes;
    }

    /// Says about how many bytes this replica's rows take.
    pub fn set_stored_bytes(&mut self, bytes: u64) {
        self.disk_space.stored_bytes = bytes;
    }
}
