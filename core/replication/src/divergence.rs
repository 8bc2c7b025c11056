//! Noticing that the group has gone on without an entry that was committed.
//!
//! Raft rules this out, so it means that a disk which was trusted was old, or that two were. The
//! replica that notices may have the only copy of acknowledged writes. It stops, and its record says
//! why, so that no restart and no change of the shard map deletes its data.
//!
//! A replica that returns late may never see the entries that contradict its own, because it is sent
//! a snapshot or has been replaced. So a group remembers its [`Fork`]s, and they go with every offer
//! of a snapshot, and into the shard map with every replacement.
//!
//! A replica may not have heard that its last entries committed. If the disk that was trusted was known
//! to be old, or to be a copy, it therefore stops for those too. Otherwise it goes on, since a leader that is
//! killed under load always has such entries, but its disk first [sets them aside](DiskOp::SetAside).
//!
//! The history that was lost may still have a majority, because the group had moved. Then it is the
//! trusted replica that stops, since that majority never heard of its fork.

use tallyport_model::{
    coverage,
    disk::{DiskOp, Fork, Position},
    replication::Body,
};

use crate::context::Context;

/// A group remembers this many forks. The oldest stands for any earlier ones too, so a replica that has
/// missed them all stops, though it may have lost nothing.
const MAX_FORKS: usize = 32;

/// The latest forks among those that are `known` and those in the committed part of the log. A fork
/// shows there as a trusted disk's leap in terms. A recovery leaps too, but into a new generation.
pub(crate) fn forks<'a>(ctx: &Context, known: impl IntoIterator<Item = &'a Fork>) -> Vec<Fork> {
    let mut forks: Vec<Fork> = known.into_iter().copied().collect();
    for pair in ctx.log().terms().windows(2).filter(|pair| pair[1].index <= ctx.committed()) {
        forks.extend(Fork::between(pair[0].term, pair[1]));
    }
    forks.sort();
    forks.dedup();
    let earliest = forks.drain(..forks.len().saturating_sub(MAX_FORKS)).map(|it| it.last).min();
    if let Some(earliest) = earliest {
        forks[0].last = forks[0].last.min(earliest);
    }
    forks
}

/// Whether the group has gone on, at one of these forks, without commits that we hold.
pub(crate) fn is_left_out(ctx: &Context, forks: &[Fork]) -> bool {
    forks.iter().any(|fork| fork.loses_commits_of(ctx.position(ctx.committed()), ctx.last()))
}

/// Has the disk keep the entries that these forks leave out, and returns whether there may be any.
pub(crate) fn set_aside(ctx: &mut Context, forks: &[Fork]) -> bool {
    let work = DiskOp::set_aside(ctx.group, forks);
    work.map(|work| ctx.ask_disk(work)).is_some()
}

/// Does so for the entries from `index` on, which are about to be overwritten, if a disk has been trusted
/// since. The append need not show the fork, since it may end among that disk's own uncommitted entries.
pub(crate) fn set_aside_from(ctx: &mut Context, index: u64) {
    let (log, term) = (ctx.log(), ctx.raft.term);
    if let Some(first) = log.position(index)
        && Fork::is_within(first.term, term)
        && let Some(last) = log.position(index - 1)
    {
        coverage::reached("replication: entries beyond a fork are overwritten");
        set_aside(ctx, &[Fork { term, last }]);
    }
}

/// Tells a real contradiction from a late message. A pre-vote can tell us of a commit without
/// raising our term, and a message from an earlier leader may then rightly contradict that commit.
#[derive(Default)]
pub(crate) struct CommitSource {
    /// The highest term of a replica whose part in an election may have raised our commit index.
    term: u64,
}

impl CommitSource {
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
pub(crate) fn is_contradicted(ctx: &Context, term: u64, body: &Body) -> bool {
    let contradicts = |position| is_contradicted_by(ctx, term, position);
    match body {
        Body::Append { previous, entries, .. } => {
            let positions = || entries.iter().map(|entry| entry.position);
            let pairs = std::iter::once(*previous).chain(positions()).zip(positions());
            let mut forks = pairs.filter_map(|(before, next)| Fork::between(before.term, next));
            // A leader that has forgotten the previous entry's term gives zero.
            let is_lost_at = |fork: Fork| fork.last.term > 0 && is_left_out(ctx, &[fork]);
            contradicts(*previous)
                || positions().any(contradicts)
                || term >= ctx.raft.term && forks.any(is_lost_at)
        }
        Body::Heartbeat { commit, .. } => contradicts(*commit),
        Body::SnapshotOffer { applied, forks, .. } => {
            contradicts(applied.position) || term >= ctx.raft.term && is_left_out(ctx, forks)
        }
        _ => false,
    }
}

/// Whether we have committed another entry in place of one of that leader's entries. Its term is
/// zero if the leader has forgotten it.
pub(crate) fn is_contradicted_by(ctx: &Context, term: u64, theirs: Position) -> bool {
    if theirs.index > ctx.committed() || theirs.term == 0 || term < ctx.raft.term {
        return false;
    }
    match ctx.position(theirs.index).term {
        // The entry has been trimmed, but its term was no higher than those that follow it.
        0 => theirs.term > ctx.log().start().term,
        ours => ours != theirs.term,
    }
}
