//! What a leader knows of one follower's log, and what it may send there next.

use std::collections::VecDeque;

use tallyport_model::ReplicaId;

use crate::quorum::Votes;

pub(crate) struct Progress {
    pub id: ReplicaId,
    pub votes: Votes,
    /// The follower's durable log is the same as the leader's through this index.
    pub matched: u64,
    /// The first entry of the next append.
    pub next_index: u64,
    /// How many appends may be unanswered, once the logs are known to meet.
    pub window: usize,
    /// It has answered since the leader last checked its quorum.
    pub is_active: bool,
    /// The leader is still looking for the place at which the logs meet, with one append at a time.
    is_probing: bool,
    /// The last index of each append with entries that is unanswered, the oldest first.
    in_flight: VecDeque<u64>,
}

impl Progress {
    pub fn new(id: ReplicaId, next_index: u64, window: usize) -> Progress {
        let in_flight = VecDeque::new();
        Progress {
            id,
            votes: Votes::default(),
            matched: 0,
            next_index,
            window,
            is_active: false,
            is_probing: true,
            in_flight,
        }
    }

    #[inline]
    pub fn is_probing(&self) -> bool {
        self.is_probing
    }

    #[inline]
    pub fn appends_in_flight(&self) -> usize {
        self.in_flight.len()
    }

    /// Whether no further append may be sent yet.
    #[inline]
    pub fn is_paused(&self) -> bool {
        self.in_flight.len() >= if self.is_probing { 1 } else { self.window }
    }

    /// Gives up waiting for the answer to a probe.
    pub fn allow_probe(&mut self) {
        if self.is_probing {
            self.in_flight.clear();
        }
    }

    /// Goes on from the last entry that is known to match, with probes or with a stream of appends.
    pub fn restart(&mut self, is_probing: bool) {
        (self.is_probing, self.next_index) = (is_probing, self.matched + 1);
        self.in_flight.clear();
    }

    #[inline]
    pub fn note_sent(&mut self, last: u64) {
        self.in_flight.push_back(last);
        if !self.is_probing {
            self.next_index = last + 1;
        }
    }

    /// Takes an acceptance, and says whether it is news.
    #[inline]
    pub fn note_accepted(&mut self, index: u64) -> bool {
        if index <= self.matched {
            return false;
        }
        self.matched = index;
        if self.is_probing {
            self.restart(false);
        } else {
            self.next_index = self.next_index.max(index + 1);
            while self.in_flight.pop_front_if(|last| *last <= index).is_some() {}
        }
        true
    }

    /// Takes the rejection of an append that followed the entry `rejected`, from a follower that can match
    /// no later than `hint`. Says whether to probe again, which a rejection that is out of date does not call for.
    pub fn note_rejected(&mut self, rejected: u64, hint: u64) -> bool {
        if self.is_probing && rejected + 1 == self.next_index {
            self.next_index = rejected.min(hint + 1).max(1);
            self.in_flight.clear();
        } else if !self.is_probing && rejected > self.matched {
            self.restart(true);
        } else {
            return false;
        }
        true
    }
}
