//! Telling an anchor that an intent is resolved, and whether it may forget the commit.
//!
//! A recovery may go on from any replica, and needs the commit of each intent that is open there. So
//! `Resolved` waits until no voter is *exposed*: each has the resolution, or cannot have been sent the
//! intent. If one stays exposed, the anchor is told to [keep the commit](super::kept_commits) instead.
//!
//! A voter that has stopped is sent only a window of entries, which bounds all that is held here.

mod leading;

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use tallyport_model::{
    HashMap, Instant, Slot, Timestamp, coverage,
    protocol::{Attempt, ToShard},
    records::{Outgoing, Recipient, Resolved},
};

use crate::{
    ids::BatchId,
    limits::acknowledgements::REVIEW_INTERVAL,
    outbox::{Letter, Outbox},
};

/// The answer that a `Resolve` is owed.
#[derive(Clone, Copy)]
pub struct Acknowledgement {
    pub attempt: Attempt,
    pub anchor: Slot,
    pub participant: Slot,
    /// The batch that logged the intent, unless the `Resolve` found none.
    pub prepared_in: Option<BatchId>,
}

/// The batches that logged an intent and its resolution.
#[derive(Clone, Copy)]
struct Span {
    prepared_in: BatchId,
    resolved_in: BatchId,
}

#[derive(Default)]
pub struct Acknowledgements {
    /// No attempt that started after this was resolved by an earlier leader.
    inherited_through: Timestamp,
    /// The last batch that each voter has, and the last that it may have been sent.
    voters: Vec<(BatchId, BatchId)>,
    uncommitted: VecDeque<(BatchId, Acknowledgement)>,
    /// Those that wait for an exposed voter, each until its time.
    waiting: VecDeque<(Instant, Span, Acknowledgement)>,
    kept: BTreeMap<Attempt, (Span, Acknowledgement)>,
    /// The spans of the waiting and the kept, for a `Resolve` that comes again. That is rare, so the
    /// last `unlisted` of the waiting are entered only then.
    spans: HashMap<Attempt, Span>,
    unlisted: usize,
    next_review: Instant,
}

impl Acknowledgements {
    pub fn new(inherited_through: Timestamp) -> Acknowledgements {
        Acknowledgements { inherited_through, ..Acknowledgements::default() }
    }

    /// Answers once the open batch has committed, at the earliest.
    #[inline]
    pub fn owe(&mut self, owed: Acknowledgement, outbox: &mut Outbox) {
        // mutant: hold_resolved
        let batch = outbox.open_batch();
        if self.voters.is_empty() {
            return owed.send(outbox.eventually(batch));
        }
        outbox.eventually(batch);
        self.uncommitted.push_back((batch, owed));
    }

    /// Whether news of the voters could change anything.
    #[inline]
    fn needs_voters(&self, now: Instant, outbox: &Outbox) -> bool {
        self.uncommitted.front().is_some_and(|(batch, _)| outbox.has_committed(*batch))
            || !self.waiting.is_empty()
            || !self.kept.is_empty() && self.next_review <= now
            || self.voters.is_empty()
    }

    #[inline(never)]
    fn answer(&mut self, now: Instant, patience: Duration, outbox: &mut Outbox) {
        let Acknowledgements { voters, uncommitted, waiting, kept, spans, unlisted, .. } = self;
        let exposes = |span: &Span| {
            // mutant: kept_commit
            voters.iter().any(|&(has, sent)| has < span.resolved_in && span.prepared_in <= sent)
        };
        let inherited = Span { prepared_in: BatchId::NONE, resolved_in: outbox.inherited().next() };
        while let Some((resolved_in, owed)) =
            uncommitted.pop_front_if(|(batch, _)| outbox.has_committed(*batch))
        {
            let span = (owed.prepared_in.map(|prepared_in| Span { prepared_in, resolved_in }))
                .or_else(|| span_of(owed.attempt, (spans, unlisted), waiting))
                .or((owed.attempt.start_ts <= self.inherited_through).then_some(inherited));
            match span.filter(exposes) {
                Some(span) => {
                    *unlisted += 1;
                    waiting.push_back((now + patience, span, owed));
                }
                None => owed.send(&mut outbox.outgoing),
            }
        }
        while let Some((_, span, owed)) =
            waiting.pop_front_if(|(due, span, _)| *due <= now || !exposes(span))
        {
            *unlisted = waiting.len().min(*unlisted);
            match exposes(&span) {
                true => keep((span, owed), kept, spans, outbox),
                false => release(&owed, spans, outbox),
            }
        }
        if !kept.is_empty() && self.next_review <= now {
            self.next_review = now + REVIEW_INTERVAL;
            kept.extract_if(.., |_, (span, _)| !exposes(span))
                .for_each(|(_, (_, owed))| release(&owed, spans, outbox));
        }
    }
}

#[cold]
fn span_of(
    attempt: Attempt,
    (spans, unlisted): (&mut HashMap<Attempt, Span>, &mut usize),
    waiting: &VecDeque<(Instant, Span, Acknowledgement)>,
) -> Option<Span> {
    // mutant: repeated_resolve_finds_span
    let newest = waiting.range(waiting.len() - std::mem::take(unlisted)..);
    spans.extend(newest.map(|(_, span, owed)| (owed.attempt, *span)));
    spans.get(&attempt).copied()
}

#[cold]
fn keep(
    (span, owed): (Span, Acknowledgement),
    kept: &mut BTreeMap<Attempt, (Span, Acknowledgement)>,
    spans: &mut HashMap<Attempt, Span>,
    outbox: &mut Outbox,
) {
    coverage::reached("an anchor is told to keep a commit");
    let Acknowledgement { attempt, anchor: to, participant, .. } = owed;
    let message = ToShard::KeepCommit { attempt, participant };
    outbox.send(Letter::Tell { to, message, routine: false });
    kept.entry(attempt).or_insert((span, owed));
    spans.insert(attempt, span);
}

#[inline]
fn release(owed: &Acknowledgement, spans: &mut HashMap<Attempt, Span>, outbox: &mut Outbox) {
    if !spans.is_empty() {
        spans.remove(&owed.attempt);
    }
    owed.send(&mut outbox.outgoing);
}

impl Acknowledgement {
    #[inline(never)]
    fn send(&self, out: &mut Outgoing) {
        let to = Recipient::Slot { slot: self.anchor, routine: self.prepared_in.is_some() };
        out.push(to, &Resolved { attempt: self.attempt, participant: self.participant });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_resolve_that_comes_again_waits_for_the_same_voter() {
        let (mut owing, mut outbox) = (Acknowledgements::new(Timestamp(0)), Outbox::default());
        owing.voters.push((BatchId(0), BatchId(9)));
        let attempt = Attempt { start_ts: Timestamp(5), incarnation: 1 };
        for prepared_in in [Some(BatchId(1)), None] {
            let owed =
                Acknowledgement { attempt, anchor: Slot(1), participant: Slot(2), prepared_in };
            owing.owe(owed, &mut outbox);
            outbox.take_batch();
            outbox.committed(outbox.open_batch().previous());
            owing.answer(Instant(0), Duration::from_secs(1), &mut outbox);
            assert!(outbox.outgoing.is_empty());
        }
        owing.voters[0].0 = BatchId(1);
        owing.answer(Instant(0), Duration::from_secs(1), &mut outbox);
        assert!(outbox.outgoing.iter().count() == 2 && owing.spans.is_empty());
    }
}
