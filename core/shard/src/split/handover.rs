//! The parent's side of a split, from the cut until the child serves.
//!
//! The cut freezes the child's rows, and they are deleted only once the child says that it serves. So
//! whichever logs a recovery goes on from, a parent that has a cut either has those rows or has heard that.
//! A child that refuses the handover is given them again, in a new session with the same ledger.
//!
//! No request reaches a frozen row. The [screen](super::screen) turns away all that name one, the cut takes
//! their keys off the count, and scans, exports and expiry pass over the slots that were given away. Only
//! retired receipts are still deleted, and a copy carries the cutoff that retired them.

use std::{collections::BTreeSet, ops::Range};

use tallyport_model::{
    Address, Blob, Clock, Instant, Slot, codec, coverage,
    protocol::{Attempt, Commit},
    rows::{Change, Changes},
    split::{Handover, Message, Progress, Session},
    stored::StoredCommit,
};

use super::{
    Owed,
    rows::{self, ledger_rows},
    send,
};
use crate::{
    Leader,
    outbox::Outbox,
    row_keys::{self, RecordRow},
};

impl Leader {
    /// Logs a handover, so that any later leader can send it too.
    pub(super) fn owe(&mut self, handover: Handover, child: Address, now: Instant) {
        self.outbox.put(row_keys::HANDOVER, &handover);
        self.splitter.owed = Some(Owed::new(handover, self.outbox.open_batch()));
        self.splitter.next_question = now + self.tuning.resend;
        self.send_handover(child, now);
    }

    /// Adds to a handover the commits that a recovery has found for its intents. Their anchors may have
    /// forgotten them, and a child that is not rebuilt hears of them in no other way. Since they travel
    /// with the intents, the child cannot have one without the other.
    pub fn amend_handover(&mut self, commits: &[(Attempt, Commit)]) {
        self.stir();
        let Some(owed) = self.splitter.owed.as_mut().filter(|it| !it.is_amended) else {
            return;
        };
        owed.is_amended = true;
        let mut open = BTreeSet::new();
        for (row, _) in ledger_rows(&owed.handover) {
            match RecordRow::parse(row) {
                Ok(RecordRow::Intent(attempt)) => _ = open.insert(attempt),
                Ok(RecordRow::FoundCommit(attempt)) => _ = open.remove(&attempt),
                _ => {}
            }
        }
        let mut found = Changes::default();
        for (attempt, commit) in commits.iter().filter(|(attempt, _)| open.contains(attempt)) {
            let value = &codec::encode(&StoredCommit::from(commit));
            found.push(Change::Put { row: &row_keys::found_commit(*attempt), value });
        }
        if let Some(last) = owed.handover.chunks.last_mut().filter(|_| found.size() > 0) {
            coverage::reached("split: a recovery's commits are added to a handover");
            last.changes = [&last.changes, found.encoded()].concat().into();
            self.outbox.put(row_keys::HANDOVER, &owed.handover);
            owed.logged_in = self.outbox.open_batch();
            self.outbox.expedite(owed.logged_in);
        }
    }

    pub(super) fn freeze_rows(&mut self, slots: Range<Slot>) {
        self.outbox.put(row_keys::FROZEN, &(slots.start.0, slots.end.0));
        self.splitter.frozen = Some(slots);
        // The sweep after an earlier cut would take these rows too. It begins again when they go.
        self.splitter.ownership.sweep_from = None;
    }

    /// The caller logs the ownership.
    pub(super) fn delete_rows(&mut self, slots: Range<Slot>) {
        rows::delete_slots(&slots, &mut self.outbox);
        self.splitter.ownership.sweep_from = Some(Blob::default());
    }

    /// The child's leader reports every so often until it serves, and each report draws the handover.
    pub(super) fn note_progress_after_cut(
        &mut self,
        from: Address,
        progress: Progress,
        clock: &mut Clock,
    ) {
        let Some(transfer) = &mut self.splitter.transfer else {
            return self.send_handover(from, clock.now());
        };
        transfer.acknowledge(from, progress, clock.now());
        self.advance_transfer(clock);
    }

    fn send_handover(&mut self, to: Address, now: Instant) {
        // Only the cut of an earlier release has left no rows.
        let wrap = if self.splitter.has_frozen_rows() { Message::Offer } else { Message::Handover };
        let Some(Owed { handover, logged_in, sent, .. }) = &mut self.splitter.owed else { return };
        if sent.is_none_or(|(last, at)| last != to || now - at >= self.tuning.resend) {
            *sent = Some((to, now));
            self.outbox.send_after(*logged_in, send(to, wrap(handover.clone())));
        }
    }

    pub(super) fn note_refusal(&mut self, from: Address, session: Session, now: Instant) {
        let is_owed = self.splitter.owed.as_ref().is_some_and(|it| it.handover.session == session);
        if let Some(slots) = self.splitter.frozen.clone().filter(|_| is_owed) {
            coverage::reached("split: frozen rows are copied again");
            self.begin_transfer(slots, from, now);
        }
    }

    /// Ends a copy of frozen rows once a majority of the child has it. Nobody serves those slots meanwhile,
    /// so unlike a cut this does not wait for every replica.
    pub(super) fn renew_handover(&mut self, now: Instant) {
        let has_room = !self.batch_is_full();
        let Some(transfer) = self.splitter.transfer.take_if(|it| it.has_arrived && has_room) else {
            return;
        };
        let earlier = &self.splitter.owed.as_ref().expect("the rows are frozen").handover;
        let mut ledger = Changes::default();
        for change in earlier.chunks.iter().flat_map(|it| Changes::decode(&it.changes).flatten()) {
            if !rows::is_copied(rows::name_in(change), &transfer.slots) {
                ledger.push(change);
            }
        }
        let child = transfer.child;
        let handover = transfer.finish(ledger.take(), &self.outbox, &self.cache);
        self.cache.tally = None;
        self.owe(handover, child, now);
    }

    /// The child has committed a handover, so the parent's copy can go.
    pub(super) fn note_serving(&mut self) {
        if self.splitter.owed.take().is_none() {
            return;
        }
        self.give_up_transfer();
        self.outbox.log(Change::Delete { row: row_keys::HANDOVER });
        if let Some(slots) = self.splitter.frozen.take() {
            self.outbox.log(Change::Delete { row: row_keys::FROZEN });
            self.delete_rows(slots);
            self.outbox.put(row_keys::OWNERSHIP, &self.splitter.ownership);
        }
    }

    /// Answers a child that has served, and that a recovery has taken back to before its handover.
    pub(super) fn say_nothing_is_left(&mut self, to: Address, clock: &mut Clock) {
        let term = self.splitter.term;
        let mut settings = Outbox::default();
        self.receipt_gc.write_child_ledger(&mut settings);
        self.history.write_child_ledger(clock.issue(), &mut settings);
        let message = Message::OnlySettings(term, settings.take_batch());
        self.outbox.send_after(self.outbox.open_batch(), send(to, message));
    }
}
