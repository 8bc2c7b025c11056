//! Noticing that the group has gone on without an entry that was committed.
//!
//! Raft rules this out, so it means that two disks were old, or that the group was rebuilt from one. The
//! replica that notices may have the only copy of acknowledged writes. It stops, and its record says
//! why, so that no restart and no change of the shard map deletes its data.
//!
//! A replica that returns after a rebuild may never see the entries that contradict its own, because it is
//! sent a snapshot or has been replaced. The shard map's [cuts](tallyport_model::disk::Cut) tell it first.

use tallyport_model::{disk::Position, replication::Body};

use crate::context::Context;

/// Tells a real contradiction from a late message. A pre-vote can tell us of a commit without
/// raising our term, and a message from an earlier leader may then rightly contradict that commit.
#[derive(Default)]
pub(crate) struct CommitSource {
    /// The highest term of a replica whose part in an election may have raised our commit index.
    term: u64,
}

impl CommitSource {
    #[inline]
    pub fn note(&mut self, term: u64, body: &Body) {
        let senders_term = match *body {
            Body::RequestVote { pre_vote, .. } => term - u64::from(pre_vote),
            Body::VoteResponse { granted: false, .. } => term,
            _ => return,
        };
        self.term = self.term.max(senders_term);
    }

    /// Whether the leader of `term` must have every entry that we know to be committed.
    pub fn binds(&self, term: u64) -> bool {
        term >= self.term
    }
}

/// Whether a message from the leader of `term` shows a log that lacks one of our committed entries.
#[inline]
pub(crate) fn is_contradicted(ctx: &Context, term: u64, body: &Body) -> bool {
    let contradicts = |position| is_contradicted_by(ctx, term, position);
    match body {
        Body::Append { previous, entries, .. } => {
            contradicts(*previous) || entries.iter().any(|entry| contradicts(entry.position))
        }
        Body::Heartbeat { commit, .. } => contradicts(*commit),
        Body::SnapshotOffer { applied, .. } => contradicts(applied.position),
        _ => false,
    }
}

/// Whether we have committed another entry in place of one of that leader's entries. Its term is
/// zero if the leader has forgotten it.
#[inline]
pub(crate) fn is_contradicted_by(ctx: &Context, term: u64, theirs: Position) -> bool {
    // mutant: diverged_stops
    if theirs.index > ctx.committed() || theirs.term == 0 || term < ctx.raft.term {
        return false;
    }
    match ctx.position(theirs.index).term {
        // The entry has been trimmed, but its term was no higher than those that follow it.
        0 => theirs.term > ctx.log().start().term,
        ours => ours != theirs.term,
    }
}
