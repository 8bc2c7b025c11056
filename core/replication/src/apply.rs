//! Committed entries on their way to the engine, and old ones on their way back from the log.
//!
//! Entries are gathered, undecoded, into checkpoints. Only what is both committed and in our own
//! durable log is applied. While the engine is too far behind, entries wait in the log instead.

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use raft::ProgressState;
use tallyport_model::{
    Instant, ReplicaId,
    disk::{Applied, Entry, EntryKind, Position, Work},
    probe,
    replication::Health,
};

use crate::{Group, warm_up::Rehearsal};

/// Bounds a page of entries that are too small to reach its limit in bytes.
const MAX_PAGE_ENTRIES: u64 = 4096;
/// The memory that a fetch is charged until its entries arrive, since their size is not known.
const FETCH_CHARGE: usize = 1 << 20;
/// While a group commits without them, followers catch up only this many times as fast as it does,
/// since a flood would delay the requests that share their links, threads and disks.
const CATCH_UP_PACE: usize = 3;
/// But they may always have this much in a tick.
const LEAST_CATCH_UP_BYTES: usize = 64 << 10;

#[derive(Default)]
pub(crate) struct Applier {
    /// The last entry gathered, or `None` while this replica has no usable rows.
    pub applied: Option<Position>,
    /// The next checkpoint, if anything has been gathered for it.
    next: Option<Gathered>,
    pending: VecDeque<Checkpoint>,
    /// In `next` and `pending` together.
    pub unstored_bytes: usize,
    /// How many more bytes have been appended than applied, since there was last nothing to apply.
    pub unapplied_bytes: usize,
    pub stored: u64,
    pub flushed: u64,
    /// The fetch that is under way. One at a time keeps catching up from crowding the disk.
    fetching: Option<u64>,
    applied_this_tick: usize,
    /// The bytes that may still be fetched for followers in this tick, if they are being paced.
    ration: Option<usize>,
    pub rehearsal: Option<Rehearsal>,
}

struct Gathered {
    bodies: Vec<Bytes>,
    bytes: usize,
    since: Instant,
}

struct Checkpoint {
    index: u64,
    bytes: usize,
    asked: Instant,
}

impl Applier {
    /// Starts from rows that are durable at `applied`, or from none.
    pub fn new(applied: Option<Position>) -> Applier {
        let index = applied.map_or(0, |applied| applied.index);
        Applier { applied, stored: index, flushed: index, ..Applier::default() }
    }

    pub fn tick(&mut self) {
        let applied = std::mem::take(&mut self.applied_this_tick);
        self.ration = (applied > 0).then(|| LEAST_CATCH_UP_BYTES.max(CATCH_UP_PACE * applied));
    }

    pub fn fetching_bytes(&self) -> usize {
        self.fetching.map_or(0, |_| FETCH_CHARGE)
    }

    pub fn longest_wait(&self, age: Instant) -> Duration {
        self.pending.front().map_or(Duration::ZERO, |oldest| age - oldest.asked)
    }
}

impl Group {
    fn next_to_apply(&self) -> Option<u64> {
        let next = self.applier.applied?.index + 1;
        let ready = next <= self.committed().min(self.raft.raft_log.persisted);
        (ready && self.applier.unstored_bytes < self.backlog_limit()).then_some(next)
    }

    pub(crate) fn apply(&mut self) {
        while let Some(entry) = self.next_to_apply().and_then(|next| self.log().entry(next)) {
            let Entry { position, kind, body } = entry.clone();
            let applier = &mut self.applier;
            applier.applied = Some(position);
            applier.unapplied_bytes = match position.index < self.raft.store().last_index {
                true => applier.unapplied_bytes.saturating_sub(body.len()),
                false => 0,
            };
            let empty = Gathered { bodies: Vec::new(), bytes: 0, since: self.age };
            let next = applier.next.get_or_insert(empty);
            match kind {
                EntryKind::Rows if body.is_empty() => {}
                EntryKind::Rows => {
                    next.bytes += body.len();
                    applier.applied_this_tick += body.len();
                    applier.unstored_bytes += body.len();
                    if let Some(rehearsal) = &mut applier.rehearsal {
                        rehearsal.untaken.push((position.index, body.clone()));
                    }
                    next.bodies.push(body);
                }
                EntryKind::Membership => self.change_membership(&body),
            }
            self.raft.commit_apply(position.index);
        }
        self.succeed_if_rehearsed();
    }

    fn checkpoint_bytes(&self) -> usize {
        self.tuning.checkpoint_bytes.min(self.backlog_limit() / 2)
    }

    pub(crate) fn checkpoint_if_due(&mut self) {
        let (Some(next), Some(applied)) = (&self.applier.next, self.applier.applied) else {
            return;
        };
        let is_old = self.age - next.since >= self.tuning.checkpoint_interval;
        let is_awaited =
            self.lead.as_ref().is_some_and(|lead| !lead.elected && applied.term == lead.term);
        if next.bytes >= self.checkpoint_bytes()
            || is_old && self.applier.pending.is_empty()
            || is_awaited
        {
            self.checkpoint();
        }
    }

    /// Sends the engine all that has been applied.
    pub(crate) fn checkpoint(&mut self) {
        let (Some(next), Some(position)) = (self.applier.next.take(), self.applier.applied) else {
            return;
        };
        let checkpoint = Checkpoint { index: position.index, bytes: next.bytes, asked: self.age };
        self.applier.pending.push_back(checkpoint);
        let membership = self.membership.clone();
        let applied = Applied { replica: self.replica, position, membership };
        self.ask_disk(Work::Checkpoint { bodies: next.bodies, applied });
    }

    pub(crate) fn stored(&mut self, index: u64) {
        let applier = &mut self.applier;
        while let Some(done) = applier.pending.pop_front_if(|oldest| oldest.index <= index) {
            applier.unstored_bytes -= done.bytes;
            applier.stored = done.index;
        }
        self.announce_stored();
    }

    /// The followers that are ready for entries which only the disk has, and the first of those.
    fn followers_awaiting_disk(&self) -> impl Iterator<Item = (ReplicaId, u64)> {
        let on_disk = self.log().start().index + 1..self.log().tail_start();
        self.peers().filter_map(move |(peer, progress)| {
            let has_room = progress.state == ProgressState::Probe
                || progress.ins.count() < self.tuning.catch_up_in_flight;
            let is_ready =
                peer.answers && peer.health != Health::Empty && has_room && !progress.is_paused();
            (is_ready && on_disk.contains(&progress.next_idx))
                .then_some((peer.id, progress.next_idx))
        })
    }

    pub(crate) fn fetch_if_needed(&mut self) {
        let tail_start = self.log().tail_start();
        if self.applier.fetching.is_some() || self.memory_share.is_some() {
            return;
        }
        let own = self.next_to_apply().filter(|&next| next < tail_start);
        let own = own.map(|first| (first, self.checkpoint_bytes()));
        // The follower that is least behind is the likeliest to be needed for a majority.
        let nearest = || self.followers_awaiting_disk().map(|(_, first)| first).max();
        let ration = self.tuning.message_bytes.min(self.applier.ration.unwrap_or(usize::MAX));
        let Some((first, max_bytes)) =
            own.or_else(|| Some((nearest().filter(|_| ration > 0)?, ration)))
        else {
            return;
        };
        let last = tail_start.min(first + MAX_PAGE_ENTRIES) - 1;
        let fetch = self.rng.u64(..);
        self.applier.fetching = Some(fetch);
        self.ask_disk(Work::Fetch { fetch, first, last, max_bytes });
    }

    pub(crate) fn fetched(&mut self, fetch: u64, mut entries: Vec<Entry>) {
        if self.applier.fetching.take_if(|awaited| *awaited == fetch).is_none() {
            return;
        }
        let bytes = entries.iter().map(|entry| entry.body.len()).sum();
        self.applier.ration = self.applier.ration.map(|ration| ration.saturating_sub(bytes));
        // A new leader may have replaced some of them while they were being read.
        let is_current = |entry: &&Entry| self.position(entry.position.index) == entry.position;
        entries.truncate(entries.iter().take_while(is_current).count());
        self.raft.mut_store().page = entries;
        self.apply();
        for (follower, _) in self.followers_awaiting_disk().collect::<Vec<_>>() {
            probe::reached("replication: follower caught up from the disk");
            self.raft.send_append(follower.0);
        }
        self.raft.mut_store().page = Vec::new();
    }
}
