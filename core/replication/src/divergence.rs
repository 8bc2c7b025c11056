//! Noticing that the group has gone on without an entry that was committed.
//!
//! Raft rules this out, so it means that a disk which was trusted was old, or that two were. The
//! replica that notices may have the only copy of acknowledged writes. It stops, and its record says
//! why, so that no restart and no change of the shard map deletes its data.

use tallyport_model::{
    disk::{Discard, Position},
    event::Event,
    probe,
    replication::Body,
};

use crate::{Effect, Group, recovery::Verification};

impl Group {
    /// A trial election can tell us of a commit without raising our term. A late message from an
    /// earlier leader may then rightly contradict that commit, and is only ignored.
    pub(crate) fn note_commit_source(&mut self, term: u64, body: &Body) {
        let senders_term = match *body {
            Body::Canvass { trial, .. } => term - u64::from(trial),
            Body::Vote { granted: false, .. } => term,
            _ => return,
        };
        self.commit_heard_in = self.commit_heard_in.max(senders_term);
    }

    /// Whether a message from the leader of `term` shows a log that lacks one of our committed entries.
    pub(crate) fn is_contradicted(&self, term: u64, body: &Body) -> bool {
        let contradicts = |position| self.is_contradicted_by(term, position);
        match body {
            Body::Append { previous, entries, .. } => {
                contradicts(*previous) || entries.iter().any(|entry| contradicts(entry.position))
            }
            Body::Heartbeat { commit } => contradicts(*commit),
            Body::Offer { applied, .. } => contradicts(applied.position),
            _ => false,
        }
    }

    /// The same for one of that leader's entries. Its term is zero if the leader has forgotten it.
    pub(crate) fn is_contradicted_by(&self, term: u64, theirs: Position) -> bool {
        if theirs.index > self.committed() || theirs.term == 0 || term < self.raft.term {
            return false;
        }
        match self.position(theirs.index).term {
            // The entry has been trimmed, but its term was no higher than those that follow it.
            0 => theirs.term > self.log().start().term,
            ours => ours != theirs.term,
        }
    }

    pub(crate) fn diverge(&mut self) {
        probe::reached("replication: a committed entry is contradicted");
        self.step_down();
        self.stop_as_diverged();
        self.writer.is_record_stale = true;
        self.write(Discard::Nothing);
    }

    pub(crate) fn stop_as_diverged(&mut self) {
        self.verification = Verification::Diverged;
        let event = Event::ReplicaDiverged { group: self.group, committed: self.committed() };
        self.effects.push(Effect::Event(event));
    }
}
