//! Raft's replication: a leader's appends, a follower's answers, and the commits that follow from them.

use bytes::Bytes;
use tallyport_model::{
    ReplicaId,
    disk::{Entry, EntryKind, Position},
    replication::Body,
};

use super::{Progress, Raft, Role};
use crate::quorum::{self, Votes};

/// Whether an append that has no entries is worth sending, for its commit index or as a probe.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Empty {
    Send,
    Skip,
}

/// The leader's side.
impl Raft {
    #[inline]
    pub fn progress(&self, follower: ReplicaId) -> Option<&Progress> {
        self.followers.iter().find(|it| it.id == follower)
    }

    #[inline]
    pub fn progress_mut(&mut self, follower: ReplicaId) -> Option<&mut Progress> {
        self.followers.iter_mut().find(|it| it.id == follower)
    }

    /// How much of a leader's log is known to be durable on this replica, which may be the leader.
    #[inline]
    pub fn matched(&self, id: ReplicaId) -> u64 {
        if id == self.id {
            self.log.persisted
        } else {
            self.progress(id).map_or(0, |it| it.matched)
        }
    }

    #[inline]
    pub fn followers(&self) -> &[Progress] {
        &self.followers
    }

    /// The earliest entry that any follower is to be sent next.
    #[inline]
    pub fn least_next_index(&self) -> u64 {
        self.followers.iter().map(|it| it.next_index).fold(u64::MAX, u64::min)
    }

    #[inline]
    fn place_of(&self, follower: ReplicaId) -> Option<usize> {
        self.followers.iter().position(|it| it.id == follower)
    }

    /// Opens the term with an empty entry, since only an entry of its own term lets a leader commit.
    pub(super) fn become_leader(&mut self) {
        assert_eq!(self.log.persisted, self.log.last_index, "a winner's log is durable");
        self.take_role(Role::Leader, self.term);
        self.leader = Some(self.id);
        self.last_change = self.log.last_index;
        let progress = |id| Progress::new(id, self.log.last_index + 1, self.appends_in_flight);
        self.followers = quorum::others(&self.members, self.id).map(progress).collect();
        self.share_out_votes();
        self.propose(EntryKind::Rows, Bytes::new());
    }

    fn share_out_votes(&mut self) {
        self.followers.iter_mut().for_each(|it| it.votes = Votes::of(&self.members, it.id));
        self.own_votes = Votes::of(&self.members, self.id);
        self.needed_votes = Votes::needed_by(&self.members, self.id);
    }

    /// Follows a change of membership, which may also have made a smaller quorum enough.
    pub(super) fn track_followers(&mut self) {
        self.followers.retain(|it| self.members.contains(it.id));
        for id in quorum::others(&self.members, self.id) {
            if self.progress(id).is_none() {
                let mut progress = Progress::new(id, self.log.last_index, self.appends_in_flight);
                progress.is_active = true;
                self.followers.push(progress);
            }
        }
        self.share_out_votes();
        if self.is_voter() {
            let empty =
                if self.advance_commit(self.log.last_index) { Empty::Send } else { Empty::Skip };
            self.send_to_all(empty);
            self.transferee = self.transferee.filter(|&it| quorum::is_voter(&self.members, it));
        }
    }

    /// Appends an entry and sends it on. Returns its index.
    #[inline(never)]
    pub fn propose(&mut self, kind: EntryKind, body: Bytes) -> u64 {
        assert!(self.role == Role::Leader);
        let index = self.log.last_index + 1;
        self.log.append(Entry { position: Position { term: self.term, index }, kind, body });
        self.send_to_all(Empty::Send);
        index
    }

    /// If the follower in this place lacks only the entry `index` and has room for it, counts that as sent.
    #[inline]
    pub fn stream_to(&mut self, place: usize, index: u64) -> Option<ReplicaId> {
        let progress = &mut self.followers[place];
        (progress.next_index == index && !progress.is_probing() && !progress.is_paused()).then(
            || {
                progress.note_sent(index);
                progress.id
            },
        )
    }

    /// Sends what it can to the followers that lack any entry.
    pub fn send_to_laggards(&mut self) {
        self.send_to_all(Empty::Skip);
    }

    #[inline(never)]
    fn send_to_all(&mut self, empty: Empty) {
        (0..self.followers.len()).for_each(|place| _ = self.send_next(place, empty));
    }

    /// Sends this follower what it lacks next, or else an empty append.
    pub fn send_append(&mut self, follower: ReplicaId) {
        if let Some(place) = self.place_of(follower) {
            self.send_next(place, Empty::Send);
        }
    }

    /// Says whether it sent an append. It cannot while the follower's next entry is not in memory.
    #[inline(never)]
    fn send_next(&mut self, place: usize, empty: Empty) -> bool {
        let (progress, log) = (&mut self.followers[place], &self.log);
        let lacks_nothing = progress.next_index > log.last_index;
        if progress.is_paused() || lacks_nothing && empty == Empty::Skip {
            return false;
        }
        let Some(previous) = log.position(progress.next_index - 1) else { return false };
        let entries = log.entries_from(progress.next_index, self.message_bytes);
        match entries.last() {
            Some(last) => progress.note_sent(last.position.index),
            None if lacks_nothing => {}
            None => return false,
        }
        let (to, commit) = (progress.id, log.committed);
        self.send(to, Body::Append { previous, entries, commit, needed_after: 0 });
        true
    }

    /// Commits the latest entry that a quorum has, if that is of this term. Says whether that is news.
    /// No entry after `newest` can have come to be on a quorum since the last call.
    fn advance_commit(&mut self, newest: u64) -> bool {
        let (mut held, persisted) = (self.log.committed, self.log.persisted);
        let is_on_quorum = |index| {
            let own = if persisted < index { self.own_votes } else { Votes::default() };
            let holders = self.followers.iter().filter(|it| it.matched >= index);
            // mutant: own_copy_counts_once_durable
            self.needed_votes.more(own).are_met_by(holders.map(|it| it.votes))
        };
        if is_on_quorum(newest) {
            held = newest;
        } else if newest > held + 1 {
            for index in self.followers.iter().map(|it| it.matched).chain([persisted]) {
                if index > held && is_on_quorum(index) {
                    held = index;
                }
            }
        }
        // An entry of an earlier term may be on a quorum, and yet be replaced.
        // mutant: commit_in_own_term
        self.log.commit_if_held(Position { term: self.term, index: held })
    }

    /// Followers serve nothing, so they can learn of a commit from whatever is sent next. But they must
    /// hear at once of one that may change the membership.
    fn commit_through(&mut self, index: u64) -> bool {
        let is_news = index > self.log.committed && self.advance_commit(index);
        if is_news && self.has_pending_change() {
            self.send_to_all(Empty::Send);
        }
        is_news
    }

    /// The entries through `last` have been synced, unless they have been replaced meanwhile.
    #[inline]
    pub fn on_persisted(&mut self, last: Position) {
        if self.log.note_persisted(last) && self.role == Role::Leader {
            self.commit_through(last.index);
        }
    }

    /// The place of the follower that has answered, if the answer is to this leadership.
    #[inline]
    fn hear_follower(&mut self, from: ReplicaId, term: u64) -> Option<usize> {
        // mutant: acceptance_of_own_term
        let place = self.join_term(term).then(|| self.place_of(from))??;
        self.followers[place].is_active = true;
        Some(place)
    }

    pub fn on_accepted(&mut self, from: ReplicaId, term: u64, index: u64) {
        let Some(place) = self.hear_follower(from, term) else { return };
        let progress = &mut self.followers[place];
        let was_paused = progress.is_paused();
        if !progress.note_accepted(index) {
            // A probe that had no entries has found the place.
            if progress.is_probing() && progress.matched == index {
                progress.restart(false);
                self.send_next(place, Empty::Send);
            }
            return;
        }
        if !self.commit_through(index) && was_paused {
            self.send_next(place, Empty::Send);
        }
        while self.followers[place].next_index <= self.log.last_index
            && self.send_next(place, Empty::Skip)
        {}
        if self.transferee == Some(from) {
            self.invite_transferee();
        }
    }

    #[cold]
    pub fn on_rejected(&mut self, from: ReplicaId, term: u64, rejected: u64, hint: Position) {
        let Some(place) = self.hear_follower(from, term) else { return };
        let hint = if hint.term > 0 { self.log.last_within(hint) } else { hint };
        if self.followers[place].note_rejected(rejected, hint.index) {
            self.send_next(place, Empty::Send);
        }
        // A late rejection may have sent one probe below what is known to match. No later one goes there.
        let progress = &mut self.followers[place];
        progress.next_index = progress.next_index.max(progress.matched + 1);
    }

    /// Appends that are still on their way may be slow or lost, and the answer to an empty append behind
    /// them tells which.
    pub fn on_heartbeat_response(&mut self, from: ReplicaId, term: u64) {
        let Some(place) = self.hear_follower(from, term) else { return };
        let progress = &mut self.followers[place];
        if !progress.is_probing() && progress.next_index > progress.matched + 1 {
            // The term is unknown once the log is trimmed that far, and then a snapshot is offered.
            if let Some(previous) = self.log.position(progress.next_index - 1) {
                let (entries, commit) = (Vec::new(), self.log.committed);
                self.send(from, Body::Append { previous, entries, commit, needed_after: 0 });
            }
            return;
        }
        progress.allow_probe();
        if progress.matched < self.log.last_index {
            self.send_next(place, Empty::Send);
        }
    }

    /// A leader's tick. It steps down if no quorum has answered for a whole election timeout.
    pub fn check_quorum(&mut self) {
        self.election_elapsed += 1;
        if self.election_elapsed < self.election_ticks {
            return;
        }
        let is_active = |id| self.progress(id).is_none_or(|it| it.is_active);
        // mutant: unheard_leader_steps_down
        if !quorum::is_quorum(&self.members, is_active) {
            return self.become_follower(self.term, None);
        }
        self.election_elapsed = 0;
        self.followers.iter_mut().for_each(|it| it.is_active = false);
    }

    /// Begins to give the leadership to another voter.
    pub fn transfer_to(&mut self, transferee: ReplicaId) {
        let Some(place) = self.place_of(transferee) else { return };
        if quorum::is_voter(&self.members, transferee) && self.transferee != Some(transferee) {
            (self.election_elapsed, self.transferee) = (0, Some(transferee));
            if !self.invite_transferee() {
                self.send_next(place, Empty::Send);
            }
        }
    }

    /// Sends `TimeoutNow` if there is a transferee and it has every entry. Says whether it did.
    pub fn invite_transferee(&mut self) -> bool {
        let progress = self.transferee.and_then(|it| self.progress(it));
        let ready = progress.filter(|it| it.matched == self.log.last_index).map(|it| it.id);
        ready.map(|transferee| self.send(transferee, Body::TimeoutNow)).is_some()
    }
}

/// The follower's side.
impl Raft {
    /// Takes a leader's message as a sign of life, and says whether the rest of it may be heeded.
    #[inline]
    pub fn hear_leader(&mut self, leader: ReplicaId, term: u64) -> bool {
        // mutant: old_leader_refused
        if !self.join_term(term) {
            // Our term deposes it. No campaign of ours might, since pre-votes raise no term.
            self.send(leader, Body::AppendAccepted { index: 0 });
            return false;
        }
        match self.role {
            Role::Follower => (self.election_elapsed, self.leader) = (0, Some(leader)),
            Role::PreCandidate | Role::Candidate => self.become_follower(term, Some(leader)),
            Role::Leader => return false,
        }
        true
    }

    /// `commit` is an entry that this replica is known to have, or else zero.
    pub fn on_heartbeat(&mut self, leader: ReplicaId, term: u64, commit: u64) {
        if self.hear_leader(leader, term) {
            self.log.commit_to(commit);
            self.send(leader, Body::HeartbeatResponse);
        }
    }

    pub fn on_append(
        &mut self,
        leader: ReplicaId,
        term: u64,
        previous: Position,
        entries: Vec<Entry>,
        commit: u64,
    ) {
        if !self.hear_leader(leader, term) {
            return;
        }
        let log = &mut self.log;
        let answer = if previous.index < log.committed {
            Body::AppendAccepted { index: log.committed }
        // mutant: logs_must_meet
        } else if log.holds(previous) {
            let index = previous.index + entries.len() as u64;
            for entry in entries {
                // An append that is late or repeated must not cut off what came after it.
                // mutant: repeated_append_keeps_tail
                if !log.holds(entry.position) {
                    log.append(entry);
                }
            }
            // What follows these entries here may be an earlier leader's.
            // mutant: commit_within_append
            log.commit_to(commit.min(index));
            Body::AppendAccepted { index }
        } else {
            let latest = Position { index: previous.index.min(log.last_index), ..previous };
            Body::AppendRejected { index: previous.index, hint: log.last_within(latest) }
        };
        self.send(leader, answer);
    }
}
