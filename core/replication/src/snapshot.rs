//! Copying a group's rows to a replica that the log cannot help.
//!
//! The leader freezes a view and offers it; the follower pulls it a chunk at a time, no faster than
//! its engine takes them, so neither holds more than a few chunks. A lost message is asked for
//! again. A crash leaves the follower marked as empty, and it starts over.
//!
//! Meanwhile the follower keeps its old log, so it can still vote. It takes no new entries: it
//! cannot lead, so its log must never become the best that a majority has.

use std::{mem, time::Duration};

use tallyport_model::{
    Blob, Instant, ReplicaId,
    disk::{Applied, Discard, LogPressure, Position, Work},
    probe,
    replication::{Body, Health},
    rows::Row,
};

use crate::{
    Group,
    apply::Applier,
    log::{Log, ORIGIN},
    wire::start_raft,
};

/// Chunks that may wait for the engine before the next is pulled.
const MAX_INGESTING: u64 = 2;
/// A follower is gaining if its lag has reached a new low within this fraction of the patience.
const GAINING_DIVISOR: u32 = 3;

/// The leader's side.
pub(crate) struct Outgoing {
    number: u64,
    /// The index of the view. The log after it is kept for the follower.
    index: u64,
    /// What the view holds, once it is open.
    applied: Option<Applied>,
    bytes: u64,
    /// The `after` of the chunk that is being read.
    reading: Option<Option<Blob>>,
}

/// The follower's side.
pub(crate) struct Incoming {
    source: ReplicaId,
    /// The term of the offer.
    term: u64,
    applied: Applied,
    /// The last row received.
    after: Option<Blob>,
    /// How many chunks the engine has been given, and has taken.
    chunks: u64,
    ingested: u64,
    pulled_at: Option<Instant>,
    /// How long to wait for a chunk before asking again. It grows with the time that chunks take,
    /// so that a slow link is not filled with copies of one.
    pull_timeout: Duration,
    installing: bool,
}

impl Group {
    /// Opens, offers and closes views, as the followers' needs change.
    pub(crate) fn tend_snapshots(&mut self) {
        let log_start = self.log().start();
        let needs = self.peers().map(|(peer, progress)| {
            let is_needy = peer.health == Health::Empty
                || progress.next_idx <= log_start.index
                || peer.health == Health::Full && self.can_leave_behind(peer.id);
            (
                peer.id,
                is_needy,
                peer.answers,
                self.log().last_index.saturating_sub(progress.matched),
            )
        });
        for (id, is_needy, answers, lag) in needs.collect::<Vec<_>>() {
            let (age, patience) = (self.age, self.tuning.catch_up_patience);
            let Some(peer) = self.peer_mut(id) else { continue };
            if peer.snapshot.is_some() || !answers {
                peer.least_lag = (u64::MAX, age);
            } else if lag < peer.least_lag.0 {
                peer.least_lag = (lag, age);
            }
            match &peer.snapshot {
                None if is_needy && answers => self.open_snapshot(id),
                None => {}
                Some(view)
                    if !is_needy
                        || view.index < log_start.index
                        || age - peer.progressed_at > patience =>
                {
                    let view = peer.snapshot.take();
                    self.close_snapshot(view);
                }
                Some(_) => self.offer(id),
            }
        }
    }

    fn open_snapshot(&mut self, follower: ReplicaId) {
        let Some(applied) = self.applier.applied else { return };
        if applied == ORIGIN {
            // The engine has never been written, and a view must say what it holds.
            probe::reached("replication: snapshot of the origin");
            let membership = self.membership.clone();
            let applied = Applied { replica: self.replica, position: ORIGIN, membership };
            self.ask_disk(Work::Checkpoint { bodies: Vec::new(), applied });
        }
        let (number, age, bytes) = (self.rng.u64(..), self.age, self.stored_bytes);
        let Some(peer) = self.peer_mut(follower) else { return };
        peer.snapshot =
            Some(Outgoing { number, index: applied.index, applied: None, bytes, reading: None });
        peer.progressed_at = age;
        self.checkpoint();
        self.ask_disk(Work::OpenSnapshot { snapshot: number });
    }

    pub(crate) fn close_snapshot(&mut self, view: Option<Outgoing>) {
        if let Some(view) = view {
            self.ask_disk(Work::CloseSnapshot { snapshot: view.number });
        }
    }

    fn view(&mut self, number: u64) -> Option<(ReplicaId, &mut Outgoing)> {
        let peers = self.lead.as_mut()?.peers.iter_mut();
        let mut views = peers.filter_map(|peer| Some((peer.id, peer.snapshot.as_mut()?)));
        views.find(|(_, view)| view.number == number)
    }

    pub(crate) fn snapshot_opened(&mut self, number: u64, applied: Option<Applied>) {
        let Some((follower, view)) = self.view(number) else { return };
        assert_eq!(applied.as_ref().map(|applied| applied.position.index), Some(view.index));
        view.applied = applied;
        self.offer(follower);
    }

    fn offer(&mut self, follower: ReplicaId) {
        let view = self.peer_mut(follower).and_then(|peer| peer.snapshot.as_ref());
        if let Some((applied, bytes)) = view.and_then(|it| Some((it.applied.clone()?, it.bytes))) {
            let log_start = self.log().start();
            let bytes = self.can_leave_behind(follower).then_some(bytes);
            self.send(follower, Body::Offer { applied: Box::new(applied), log_start, bytes });
        }
    }

    /// A new leader may need this very follower to commit anything, and so to have newer rows to
    /// offer. What the follower knows to be committed breaks the circle.
    pub(crate) fn offer_outdated(&mut self, follower: ReplicaId, commit: Position) {
        let Some(peer) = self.peer_mut(follower) else { return };
        let view = peer.snapshot.take_if(|view| view.index < commit.index);
        probe::reached("replication: snapshot outdated");
        self.close_snapshot(view);
        self.raft.raft_log.maybe_commit(commit.index, commit.term);
        self.observe_raft();
    }

    pub(crate) fn pulled(&mut self, follower: ReplicaId, index: u64, after: Option<Blob>) {
        let age = self.age;
        let Some(peer) = self.peer_mut(follower) else { return };
        let Some(view) = peer.snapshot.as_mut().filter(|view| view.index == index) else { return };
        peer.progressed_at = age;
        if view.applied.is_some() && view.reading.is_none() {
            view.reading = Some(after.clone());
            let (snapshot, max_bytes) = (view.number, self.tuning.message_bytes);
            self.ask_disk(Work::ReadSnapshot { snapshot, after, max_bytes });
        }
    }

    pub(crate) fn snapshot_read(&mut self, number: u64, rows: Vec<Row>, last: bool) {
        let Some((follower, view)) = self.view(number) else { return };
        if let Some(after) = view.reading.take() {
            let index = view.index;
            self.send(follower, Body::Chunk { index, after, rows, last });
        }
    }

    /// The log after this index is needed by a follower that is making progress.
    pub(crate) fn needed_for_catch_up(&self) -> u64 {
        let start = self.log().start().index;
        let patience = self.tuning.catch_up_patience;
        let live = self.peers().filter(|(peer, _)| {
            let is_gaining = self.age - peer.least_lag.1 <= patience / GAINING_DIVISOR;
            let is_worth_it =
                self.writer.pressure == LogPressure::Low || is_gaining || peer.snapshot.is_some();
            peer.answers && self.age - peer.progressed_at <= patience && is_worth_it
        });
        let needs = live.map(|(peer, progress)| match &peer.snapshot {
            Some(view) => view.index,
            None => progress.matched,
        });
        needs.filter(|&index| index >= start).min().unwrap_or(u64::MAX)
    }

    pub(crate) fn offered(
        &mut self,
        leader: ReplicaId,
        term: u64,
        applied: Applied,
        log_start: Position,
        bytes: Option<u64>,
    ) {
        let frees_space = self.would_free_space(bytes);
        let can_follow =
            self.committed() >= log_start.index || self.position(log_start.index) == log_start;
        let prefers_snapshot = frees_space && !self.has_spare_reserve;
        if can_follow && self.applier.applied.is_some() && !prefers_snapshot {
            // It draws the acceptance that tells the leader so.
            return self.step_append(leader, term, log_start, Vec::new(), 0);
        }
        self.step_heartbeat(leader, term, 0);
        let at = applied.position;
        let is_news = self.incoming.as_ref().is_none_or(|incoming| {
            !incoming.installing && (term, at) > (incoming.term, incoming.applied.position)
        });
        if self.leader() != Some(leader) || term != self.raft.term || !is_news {
            return;
        }
        // Nothing committed may be lost: our log must carry on from the rows, or end before them.
        if at.index <= self.committed() && self.position(at.index) != at {
            return self.send(leader, Body::Outdated { commit: self.position(self.committed()) });
        }
        if self.disk_full && !frees_space {
            return probe::reached("replication: no room for a snapshot");
        }
        probe::reached("replication: snapshot begun");
        let applied = Applied { replica: self.replica, ..applied };
        self.applier = Applier::new(None);
        self.ask_disk(Work::Wipe {
            applied: Applied { position: Position::default(), ..applied.clone() },
        });
        let (chunks, ingested) =
            self.incoming.take().map_or((0, 0), |abandoned| (abandoned.chunks, abandoned.ingested));
        self.incoming = Some(Incoming {
            source: leader,
            term,
            applied,
            after: None,
            chunks,
            ingested,
            pulled_at: None,
            pull_timeout: Duration::ZERO,
            installing: false,
        });
        self.pull();
    }

    /// Asks for the next chunk, if there is room for it and it has not lately been asked for.
    pub(crate) fn pull(&mut self) {
        let Some(incoming) = &mut self.incoming else { return };
        let least = self.tuning.tick * self.tuning.election_ticks.start as u32;
        let patience = incoming.pull_timeout.min(self.tuning.catch_up_patience / 2).max(least);
        let has_room = incoming.chunks < incoming.ingested + MAX_INGESTING && !self.disk_full;
        let is_due = incoming.pulled_at.is_none_or(|at| self.age - at >= patience);
        if has_room && is_due && !incoming.installing {
            if incoming.pulled_at.replace(self.age).is_some() {
                incoming.pull_timeout = patience * 2;
            }
            let (source, index) = (incoming.source, incoming.applied.position.index);
            let after = incoming.after.clone();
            self.send(source, Body::Pull { index, after });
        }
    }

    pub(crate) fn chunk(
        &mut self,
        source: ReplicaId,
        index: u64,
        after: Option<Blob>,
        rows: Vec<Row>,
        last: bool,
    ) {
        let Some(incoming) = &mut self.incoming else { return };
        let is_next = (source, index, &after)
            == (incoming.source, incoming.applied.position.index, &incoming.after);
        let Some(pulled_at) = incoming.pulled_at.take_if(|_| is_next) else { return };
        incoming.pull_timeout = (incoming.pull_timeout * 3 / 4).max((self.age - pulled_at) * 2);
        incoming.after = rows.last().map(|row| row.name.clone()).or(after);
        incoming.chunks += 1;
        let chunk = incoming.chunks;
        incoming.installing = last;
        let install = last.then(|| Work::Install { applied: incoming.applied.clone() });
        self.ask_disk(Work::Ingest { chunk, rows });
        match install {
            Some(install) => self.ask_disk(install),
            None => self.pull(),
        }
    }

    pub(crate) fn ingested(&mut self, chunk: u64) {
        if let Some(incoming) = &mut self.incoming {
            incoming.ingested = chunk;
        }
        self.pull();
    }

    /// The rows are durable, so the log that they replace can go. raft-rs starts afresh on them.
    pub(crate) fn installed(&mut self, index: u64) {
        let Some(incoming) = self.incoming.take_if(|it| it.applied.position.index == index) else {
            return;
        };
        probe::reached("replication: snapshot installed");
        self.flush();
        let Applied { position, membership, .. } = incoming.applied;
        let (leader, hard_state) = (self.leader(), self.raft.hard_state());
        let keeps_log = self.position(index) == position;
        let (log, written) = match keeps_log {
            true => (mem::take(self.raft.mut_store()), self.raft.raft_log.persisted.max(index)),
            false => (Log::starting_after(position), index),
        };
        let applied = Some(position);
        self.raft = start_raft(self.replica, log, hard_state, &membership, applied, &self.tuning);
        self.raft.raft_log.persisted = written;
        self.membership = membership;
        self.applier = Applier::new(applied);
        if !keeps_log {
            self.write(Discard::Everything);
        }
        if let Some(leader) = leader {
            self.step_append(leader, self.raft.term, position, Vec::new(), 0);
        }
    }
}
