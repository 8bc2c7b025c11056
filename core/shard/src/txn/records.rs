//! The table of transaction records and resolved attempts, and its garbage collection.
//!
//! Three logged timestamps, the *marks*, make it safe to forget.
//!
//! - An attempt takes effect at most once: the shard remembers every attempt that it decided or
//!   resolved at or above its **GC threshold**, and refuses any born below.
//! - A commit record stays until every participant has durably resolved, so a participant that
//!   holds an intent and finds no record knows that the attempt did not commit.
//! - A successor starts its clock above the **read-timestamp bound**, which is logged ahead of every read, and
//!   above the **highest commit**. It [waits](crate::Standby::wait_to_succeed) for its clock to reach the bound.
//!
//! All that one batch adds is one row, a *page*, and is collected as one.

mod by_start;
mod page;

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tallyport_model::{
    Blob, Instant, Slot, Timestamp,
    codec::{self, Malformed},
    consistency::Consistency,
    coverage,
    protocol::{Attempt, Commit, Refusal, Relay, ToShard, WriteResult},
    records::{Outgoing, Recipient, Resolve},
    request::{Outcome, Receipt},
    rows::Change,
    stored::StoredDecision,
    verify,
};

use self::{
    by_start::ByStart,
    page::{Entry, Kind, Page, Pages, Position},
};
use crate::{
    Tuning,
    ids::BatchId,
    outbox::Outbox,
    row_keys::{self, RecordRow},
};

/// A message for which nobody waits is sent again after at most this many resend intervals.
pub(super) const MAX_BACKOFF: u32 = 4;
/// In place of a coordinator's incarnation, in the attempt that deletes an expired key, and in the name of
/// any other job that no coordinator has asked for.
pub const EXPIRY_INCARNATION: u64 = 0;

/// The pages that a new leader inherits all become collectable at once, and to collect them together would hold
/// up its requests. So a sweep takes this many, and this fraction of those that are waiting.
const MIN_GC_PAGES: usize = 16;
const GC_DIVISOR: usize = 64;

/// The one place that says how an attempt ended, or a [`Relay`]'s copy of that.
#[derive(Debug, Serialize, Deserialize)]
pub struct Record {
    #[serde(with = "StoredDecision")]
    pub result: Result<WriteResult, Refusal>,
    /// The shard that decided, as the attempt names it.
    pub anchor: Slot,
    /// The participants of a commit that are not known to have resolved it.
    pub unresolved: SmallVec<[Slot; 8]>,
    pub receipt: Option<OwedReceipt>,
    /// This shard, if the record is a copy.
    pub keeper: Option<Slot>,
    /// When the transaction's first attempt started, if this is the commit of a retry.
    pub first_start: Option<Timestamp>,
}

/// What the participant that claimed the receipt needs, besides the outputs, to write it.
#[derive(Debug, Serialize, Deserialize)]
pub struct OwedReceipt {
    pub to: Slot,
    pub fingerprint: u64,
    pub memo: Blob,
}

impl Record {
    /// The record is a few bytes long whatever the refusal. In place of a twin's reply it says
    /// "try again", and the next attempt finds that reply in the receipt.
    pub fn refused(refusal: &Refusal) -> Record {
        let refusal = match refusal {
            // mutant: record_without_receipt
            Refusal::Settled(receipt) if !matches!(receipt.outcome, Outcome::Aborted(_)) => {
                Refusal::Wounded
            }
            Refusal::Stopped(_) => Refusal::Wounded,
            small => small.clone(),
        };
        let unresolved = SmallVec::new();
        Record {
            result: Err(refusal),
            anchor: Slot(0),
            unresolved,
            receipt: None,
            keeper: None,
            first_start: None,
        }
    }

    /// A copy needs no outputs, since only the receipt does.
    pub fn copy(anchor: Slot, at: Timestamp, relay: Relay) -> Record {
        let result = Ok(WriteResult { at, outputs: Default::default() });
        let (unresolved, keeper) = (relay.participants.into(), Some(relay.keeper));
        Record { result, anchor, unresolved, receipt: None, keeper, first_start: None }
    }

    /// What to tell `participant`, if the attempt committed.
    pub fn commit_for(&self, participant: Slot) -> Option<Commit> {
        let done = self.result.as_ref().ok()?;
        let receipt = self.receipt.as_ref().filter(|owed| owed.to == participant).map(|owed| {
            let outcome =
                Outcome::Committed { outputs: done.outputs.clone(), memo: owed.memo.clone() };
            Box::new(Receipt { fingerprint: owed.fingerprint, outcome })
        });
        let relay = receipt.as_ref().and_then(|_| Relay::to_others(participant, &self.unresolved));
        Some(Commit { at: done.at, receipt, relay })
    }

    /// Writes a `Resolve` for each participant that has yet to resolve it.
    fn send_resolves(&self, attempt: Attempt, routine: bool, out: &mut Outgoing) {
        let Ok(WriteResult { at, .. }) = self.result else { return };
        let anchor = self.keeper.unwrap_or(self.anchor);
        for &participant in &self.unresolved {
            let to = Recipient::Slot { slot: participant, routine };
            if self.receipt.as_ref().is_some_and(|owed| owed.to == participant) {
                let commit = self.commit_for(participant).expect("it has committed");
                out.push(to, &ToShard::Resolve { attempt, anchor, participant, commit });
            } else {
                out.push(
                    to,
                    &Resolve { attempt, anchor, participant, at, receipt: None, relay: None },
                );
            }
        }
    }
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marks {
    pub gc_threshold: Timestamp,
    pub max_read_ts: Timestamp,
    pub highest_commit: Timestamp,
    /// How many keys the shard has.
    pub key_count: u64,
    /// The commits on all pages before this one have been resolved by all their participants.
    first_unresolved: u64,
}

#[cfg(test)]
tallyport_golden::stored_types!(Record, Marks);

/// The commits that a logged row records, for tools that follow a shard's log.
pub fn commits_in(row: &[u8], value: &[u8]) -> Vec<(Attempt, Timestamp)> {
    let requested =
        decisions_in(row, value).filter(|(attempt, _)| attempt.incarnation != EXPIRY_INCARNATION);
    requested.map(|(attempt, done)| (attempt, done.at)).collect()
}

/// The attempts that a logged row shows to have been blocked on this shard. If one of those has
/// committed, the shard was a participant, and has dropped its loose keys.
pub fn drops_in(row: &[u8], value: &[u8]) -> Vec<Attempt> {
    let blocked = records_in(row, value).filter(|(_, it)| it.result == Err(Refusal::Blocked));
    blocked.map(|(attempt, _)| attempt).collect()
}

pub fn decisions_in(row: &[u8], value: &[u8]) -> impl Iterator<Item = (Attempt, WriteResult)> {
    let own = records_in(row, value).filter(|(_, record)| record.keeper.is_none());
    own.filter_map(|(attempt, record)| Some((attempt, record.result.ok()?)))
}

fn records_in(row: &[u8], mut value: &[u8]) -> impl Iterator<Item = (Attempt, Record)> {
    let is_page = matches!(RecordRow::parse(row), Ok(RecordRow::Page(_)));
    let lines = std::iter::from_fn(move || is_page.then(|| codec::take(&mut value).ok())?);
    lines.filter_map(|(attempt, record): (_, Option<Record>)| Some((attempt, record?)))
}

#[derive(Default)]
pub struct TxnRecords {
    marks: Marks,
    logged_marks: Marks,
    /// The read-timestamp bound before the last raise, the batch that holds it, and the batch with the raise.
    old_max_read_ts: (Timestamp, BatchId),
    max_read_ts_batch: BatchId,
    pages: Pages,
    records: ByStart,
    resolved: ByStart,
    /// The size of the outputs in all the records.
    pub output_bytes: usize,
    awaiting_gc: VecDeque<(Instant, u64)>,
    /// When each page is next checked for unacknowledged Resolves, and which check that is.
    reminders: VecDeque<(Instant, u64, u32)>,
}

impl TxnRecords {
    pub fn recover_marks(&mut self, row: &[u8]) -> Result<(), Malformed> {
        // mutant: checkpoint_floor
        self.marks = codec::decode(row)?;
        self.logged_marks = self.marks;
        Ok(())
    }

    /// Pages must come in order.
    pub fn recover_page(&mut self, number: u64, row: &[u8], now: Instant) -> Result<(), Malformed> {
        if self.pages.closed.contains_key(&number) {
            return Err(Malformed::new(format_args!("page {number} of the records is repeated")));
        }
        self.pages.open_number = number;
        self.pages.open.lines.extend_from_slice(row);
        let mut rest = row;
        while !rest.is_empty() {
            let start = row.len() - rest.len();
            let (attempt, record): (_, Option<Record>) = codec::take(&mut rest)?;
            if record.as_ref().is_some_and(|it| it.keeper.is_some()) {
                self.overrule_refusal(attempt);
            }
            if record.is_some() && self.has_record(attempt) {
                return Err(Malformed::new(format_args!("{attempt:?} has two records")));
            }
            match record {
                Some(record) => self.insert_record(attempt, record, start),
                None => self.insert_resolved(attempt, start),
            }
        }
        self.pages.close();
        self.awaiting_gc.push_back((now, number));
        // The newest are the likeliest to be still blocking somebody.
        self.reminders.push_front((now, number, 1));
        self.pages.open_number =
            number.checked_add(1).ok_or_else(|| Malformed::new("a page's number is too high"))?;
        Ok(())
    }

    /// Follows another leader's collection of a page.
    pub fn drop_page(&mut self, number: u64) {
        self.remove_page(number);
        let is_it = |(_, page): &(Instant, u64)| *page == number;
        self.awaiting_gc.iter().position(is_it).map(|place| self.awaiting_gc.remove(place));
        let reminder = self.reminders.iter().rposition(|&(_, page, _)| page == number);
        reminder.map(|place| self.reminders.remove(place));
    }

    /// Ends recovery. Acknowledgements were not logged one by one, so from the first page that was
    /// owed any, every Resolve is sent again.
    pub fn become_leader(&mut self) {
        let first_unresolved = self.marks.first_unresolved;
        for (_, page) in
            self.pages.closed.iter_mut().filter(|(number, _)| **number < first_unresolved)
        {
            page.unresolved_records = 0;
        }
        self.pages.open_number = self.pages.open_number.max(first_unresolved);
    }

    /// Where a new leader's clock starts. It is above the GC threshold too, and above all that the GC threshold
    /// will be raised to, or the leader would find attempts too old that were born by its own clock.
    pub fn start(&self) -> Timestamp {
        let Marks { gc_threshold, max_read_ts, highest_commit, .. } = self.marks;
        let start_timestamps =
            self.pages.iter().flat_map(|(_, page)| &page.entries).map(|it| it.attempt.start_ts);
        // mutant: ceiling
        // mutant: above_commits
        // mutant: start_floor
        // mutant: start_births
        start_timestamps.fold(gc_threshold, Timestamp::max).max(max_read_ts.max(highest_commit))
    }

    pub fn marks(&self) -> Marks {
        self.marks
    }

    pub fn len(&self) -> usize {
        self.records.len() + self.resolved.len()
    }

    pub fn is_forgotten(&self, attempt: Attempt) -> bool {
        attempt.start_ts < self.marks.gc_threshold
    }

    #[inline]
    pub fn has_resolved(&self, attempt: Attempt) -> bool {
        self.resolved.get(attempt).is_some_and(|at| self.is_at(attempt, Kind::Resolved, at))
    }

    #[inline]
    pub fn has_record(&self, attempt: Attempt) -> bool {
        self.records.get(attempt).is_some_and(|at| self.is_at(attempt, Kind::Decided, at))
    }

    #[inline(never)]
    fn is_at(&self, attempt: Attempt, kind: Kind, position: Position) -> bool {
        self.pages.entry(attempt, kind, position).is_some()
    }

    /// The attempt's record, and the batch that must commit before it is revealed.
    #[cold]
    pub fn record(&self, attempt: Attempt) -> Option<(Record, BatchId)> {
        let (page, entry) = self.pages.entry(attempt, Kind::Decided, self.records.get(attempt)?)?;
        Some((page.record(entry), page.batch))
    }

    /// The commit point, once the open batch commits. The participants hear only then.
    #[inline(never)]
    pub fn decide(&mut self, attempt: Attempt, record: Record, outbox: &mut Outbox) {
        let (batch, start) = (outbox.open_batch(), self.pages.open.lines.len());
        if !record.unresolved.is_empty() {
            // mutant: hold_resolve
            record.send_resolves(attempt, true, outbox.after(batch));
        }
        codec::encode_into(&(attempt, Some(&record)), &mut self.pages.open.lines);
        self.pages.open.batch = batch;
        self.insert_record(attempt, record, start);
    }

    /// Makes room for a copy of the attempt's commit. That proves that no group ever committed a refusal
    /// of it, though a rebuild may have revived one. The refusal stays in its row, and is overruled
    /// again whenever the copy's later page is recovered.
    pub fn overrule_refusal(&mut self, attempt: Attempt) {
        if self.record(attempt).is_none_or(|(record, _)| record.result.is_ok()) {
            return;
        }
        let Position { page, place } = self.records.get(attempt).expect("it has a record");
        self.pages.get_mut(page).expect("it has a record").entries[place].kind = Kind::Overruled;
        self.records.forget(attempt);
    }

    /// Makes sure that the attempt never prepares here again. The GC threshold may see to that by itself.
    pub fn resolve(&mut self, attempt: Attempt) {
        if !self.is_forgotten(attempt) {
            self.remember_resolved(attempt);
        }
    }

    /// Remembers that the attempt was resolved, however old it is, unless it has a record.
    #[inline(never)]
    pub fn remember_resolved(&mut self, attempt: Attempt) {
        if !self.has_resolved(attempt) && !self.has_record(attempt) {
            let start = self.pages.open.lines.len();
            codec::encode_into(&(attempt, None::<()>), &mut self.pages.open.lines);
            self.insert_resolved(attempt, start);
        }
    }

    #[inline]
    fn insert_resolved(&mut self, attempt: Attempt, start: usize) {
        let (kind, at, unresolved) = (Kind::Resolved, Timestamp(0), SmallVec::new());
        self.insert(Entry { attempt, kind, start: start as u32, at, keeper: None, unresolved });
    }

    #[inline]
    fn insert_record(&mut self, attempt: Attempt, record: Record, start: usize) {
        let Record { result, keeper, unresolved, .. } = record;
        let at = result.as_ref().map_or(Timestamp(0), |done| done.at);
        if let Ok(WriteResult { outputs, .. }) = &result
            && !outputs.is_empty()
        {
            let bytes = outputs.size();
            self.output_bytes += bytes;
            self.pages.open.output_bytes += bytes;
        }
        self.pages.open.unresolved_records += usize::from(!unresolved.is_empty());
        self.insert(Entry {
            attempt,
            kind: Kind::Decided,
            start: start as u32,
            at,
            keeper,
            unresolved,
        });
    }

    #[inline(always)]
    fn insert(&mut self, entry: Entry) {
        let (pages, Entry { attempt, kind, .. }) = (&self.pages, &entry);
        let position = Position { page: pages.open_number, place: pages.open.entries.len() };
        let index = if *kind == Kind::Decided { &mut self.records } else { &mut self.resolved };
        let is_live = |attempt, position| pages.entry(attempt, *kind, position).is_some();
        let earlier = index.insert(*attempt, position, &is_live).filter(|_| *kind == Kind::Decided);
        assert!(earlier.is_none_or(|at| !is_live(*attempt, at)), "{attempt:?} was decided twice");
        self.pages.open.entries.push(entry);
    }

    #[inline]
    pub fn acknowledge(&mut self, attempt: Attempt, participant: Slot, outbox: &mut Outbox) {
        let Some(Position { page: number, place }) = self.records.get(attempt) else { return };
        let Some(page) = self.pages.get_mut(number) else { return };
        let entry = page.entries.get_mut(place).filter(|entry| entry.attempt == attempt);
        let Some(Entry { unresolved, .. }) = entry else { return };
        let Some(place) = unresolved.iter().position(|&it| it == participant) else { return };
        unresolved.swap_remove(place);
        // An earlier leader has already counted those before the mark.
        if unresolved.is_empty() && number >= self.marks.first_unresolved {
            page.unresolved_records -= 1;
            if page.collectable {
                self.collect(number, outbox);
            }
        }
    }

    pub fn note_commit(&mut self, at: Timestamp) {
        self.marks.highest_commit = self.marks.highest_commit.max(at);
    }

    pub fn note_key_count(&mut self, keys: u64) {
        self.marks.key_count = keys;
    }

    /// Keeps the read-timestamp bound above a read at `at`. Returns the batch that the read must wait for.
    pub fn cover(&mut self, at: Timestamp, tuning: &Tuning, outbox: &mut Outbox) -> BatchId {
        // Raising it early keeps a steady stream of reads from ever waiting for the log.
        if at + tuning.max_read_ts_lead / 2 > self.marks.max_read_ts {
            self.old_max_read_ts = (self.marks.max_read_ts, self.max_read_ts_batch);
            self.marks.max_read_ts = at + tuning.max_read_ts_lead;
            self.max_read_ts_batch = outbox.open_batch();
        }
        let (old_max_read_ts, old_batch) = self.old_max_read_ts;
        if at <= old_max_read_ts { old_batch } else { self.max_read_ts_batch }
    }

    /// Gives up the part of the read-timestamp bound that lies above `clock`, which no read has yet passed.
    pub fn lower_max_read_ts(&mut self, clock: Timestamp, outbox: &mut Outbox) {
        if clock < self.marks.max_read_ts {
            // mutant: lowered_ceiling
            self.marks.max_read_ts = clock;
            self.old_max_read_ts.0 = self.old_max_read_ts.0.min(clock);
            outbox.expedite(outbox.open_batch());
        }
    }

    #[inline]
    pub fn unlogged_bytes(&self) -> usize {
        self.pages.open.lines.len() + usize::from(self.marks != self.logged_marks)
    }

    /// Adds the open page and the marks to the batch that is about to be taken.
    pub fn close_page(&mut self, now: Instant, tuning: &Tuning, outbox: &mut Outbox) {
        if !self.pages.open.lines.is_empty() {
            let last = self.pages.open_number;
            outbox
                .log(Change::Create { row: &row_keys::page(last), value: &self.pages.open.lines });
            self.awaiting_gc.push_back((now, last));
            self.reminders.push_back((now + tuning.resend + tuning.grace, last, 1));
            let owes = |number: &u64| {
                self.pages.closed.get(number).is_some_and(|page| page.unresolved_records > 0)
            };
            self.marks.first_unresolved =
                // mutant: first_owing
                (self.marks.first_unresolved..last).find(owes).unwrap_or(last);
            self.pages.close();
            self.pages.open_number += 1;
        }
        if self.marks != self.logged_marks {
            outbox.put(row_keys::MARKS, &self.marks);
            self.logged_marks = self.marks;
        }
    }

    pub fn is_idle(&self) -> bool {
        self.pages.closed.is_empty() && self.pages.open.entries.is_empty()
    }

    /// Sends unacknowledged Resolves again, within the budget, and collects what is finished.
    pub fn sweep(&mut self, now: Instant, tuning: &Tuning, outbox: &mut Outbox) {
        let mut sent = 0;
        while let Some((_, number, round)) =
            self.reminders.pop_front_if(|(due, ..)| *due <= now && sent < tuning.cleanup_budget)
        {
            let Some(page) =
                self.pages.closed.get(&number).filter(|page| page.unresolved_records > 0)
            else {
                continue;
            };
            self.reminders.push_back((now + tuning.resend + tuning.grace, number, round + 1));
            // Copies pile up behind a congested link, so they are sent with exponential backoff.
            if !round.is_power_of_two() && !round.is_multiple_of(MAX_BACKOFF) {
                continue;
            }
            for (attempt, record) in page.unresolved() {
                coverage::reached("a Resolve is sent again");
                record.send_resolves(attempt, false, outbox.after(page.batch));
                sent += record.unresolved.len();
            }
        }
        self.collect_old_pages(now, tuning, outbox);
    }

    /// Collects some of the pages that are finished and old enough.
    pub fn collect_old_pages(&mut self, now: Instant, tuning: &Tuning, outbox: &mut Outbox) {
        let is_collectable = |(closed, _): &mut (Instant, u64)| *closed + tuning.gc_delay <= now;
        for _ in 0..MIN_GC_PAGES + self.awaiting_gc.len() / GC_DIVISOR {
            let Some((_, number)) = self.awaiting_gc.pop_front_if(is_collectable) else { break };
            self.pages
                .closed
                .get_mut(&number)
                .expect("only a collectable page is collected")
                .collectable = true;
            self.collect(number, outbox);
        }
    }

    /// Drops a page if it is finished, and in the same batch raises the GC threshold above all of it.
    fn collect(&mut self, number: u64, outbox: &mut Outbox) {
        if !self
            .pages
            .closed
            .get(&number)
            // mutant: keep_record
            .is_some_and(|page| page.collectable && page.unresolved_records == 0)
        {
            return;
        }
        let page = self.remove_page(number);
        for Entry { attempt, .. } in &page.entries {
            self.marks.gc_threshold =
                self.marks.gc_threshold.max(Timestamp(attempt.start_ts.0.saturating_add(1)));
        }
        outbox.log(Change::Delete { row: &row_keys::page(number) });
    }

    fn remove_page(&mut self, number: u64) -> Page {
        let page = self.pages.closed.remove(&number).unwrap_or_default();
        for entry in &page.entries {
            match entry.kind {
                Kind::Decided => self.records.forget(entry.attempt),
                Kind::Resolved => self.resolved.forget(entry.attempt),
                Kind::Overruled => {}
            }
        }
        self.output_bytes -= page.output_bytes;
        page
    }
}

// Splits.
impl TxnRecords {
    /// Writes the marks of a child that takes the slots from `at` on. It will be asked about its receipts,
    /// and a record does not say where its receipt lies. So it gets a copy of each commit that has a
    /// participant yet to resolve, unless the receipt is known to be on another shard.
    pub fn write_child_ledger(
        &self,
        at: Slot,
        cut_at: Timestamp,
        key_count: u64,
        ledger: &mut Outbox,
    ) {
        let owing = self.pages.iter().filter(|(_, page)| page.unresolved_records > 0);
        let mut records = Vec::from_iter(owing.flat_map(|(_, page)| page.unresolved()));
        // mutant: split_parts_receipt_from_record
        records.retain(|(_, record)| record.receipt.is_none());
        records.sort_unstable_by_key(|&(attempt, _)| attempt);
        let mut lines = Vec::new();
        for (attempt, record) in records {
            let relay = Relay { keeper: at, participants: record.unresolved.to_vec() };
            let done = record.result.as_ref().expect("only a commit has participants");
            let copy = Record::copy(record.anchor, done.at, relay);
            codec::encode_into(&(attempt, Some(copy)), &mut lines);
        }
        if !lines.is_empty() {
            coverage::reached("split: a copy of a record is carried");
            ledger.log(Change::Put { row: &row_keys::page(0), value: &lines });
        }
        // With this threshold the child remembers a carried attempt only if it applies that one's loose keys.
        // Otherwise it would report a batch as applied whose loose keys the parent had dropped.
        let (gc_threshold, max_read_ts, highest_commit) =
            (cut_at, cut_at, self.marks.highest_commit);
        let marks =
            Marks { gc_threshold, max_read_ts, highest_commit, key_count, first_unresolved: 0 };
        ledger.put(row_keys::MARKS, &marks);
    }

    /// Has the participants of the copies that were kept under a slot from `end` on answer to `first`.
    pub fn readdress_copies(&mut self, end: Slot, first: Slot) {
        let pages = self.pages.closed.values_mut().chain([&mut self.pages.open]);
        let owing = pages.filter(|page| page.unresolved_records > 0);
        for entry in owing.flat_map(|page| &mut page.entries) {
            if entry.keeper >= Some(end) {
                entry.keeper = Some(first);
            }
        }
    }
}

// Consistency.
impl TxnRecords {
    /// Checks the indexes and the counts against the pages.
    pub fn verify(&self) -> Consistency {
        let (mut records, mut resolved, mut output_bytes) = (0, 0, 0);
        for (number, page) in self.pages.iter() {
            self.verify_page(number, page).map_err(|fault| format!("page {number}: {fault}"))?;
            records += page.entries.iter().filter(|it| it.kind == Kind::Decided).count();
            resolved += page.entries.iter().filter(|it| it.kind == Kind::Resolved).count();
            output_bytes += page.output_bytes;
        }
        let uncollectable = self.pages.closed.values().filter(|page| !page.collectable).count();
        verify!(records == self.records.len(), "a record is on no page");
        verify!(resolved == self.resolved.len(), "a resolved attempt is on no page");
        verify!(output_bytes == self.output_bytes, "the records' outputs are miscounted");
        verify!(uncollectable == self.awaiting_gc.len(), "a page will never be collected");
        let open = &self.pages.open;
        verify!(open.lines.is_empty() == open.entries.is_empty(), "the open page has no row");
        verify!(
            self.marks.gc_threshold >= self.logged_marks.gc_threshold,
            "the GC threshold has fallen"
        );
        Ok(())
    }

    fn verify_page(&self, number: u64, page: &Page) -> Consistency {
        for (place, &Entry { attempt, kind, at, .. }) in page.entries.iter().enumerate() {
            let is_found = match kind {
                Kind::Decided => {
                    self.records.get(attempt) == Some(Position { page: number, place })
                }
                Kind::Resolved => self.has_resolved(attempt),
                Kind::Overruled => true,
            };
            verify!(is_found, "{attempt:?} cannot be found");
            verify!(at <= self.marks.highest_commit, "{attempt:?} is above the highest commit");
        }
        // An earlier leader had every acknowledgement for the pages before the mark.
        let unresolved = page.entries.iter().filter(|it| !it.unresolved.is_empty()).count();
        let unresolved_records = if number < self.marks.first_unresolved { 0 } else { unresolved };
        verify!(
            page.unresolved_records == unresolved_records,
            "it counts {} unresolved commits of {unresolved_records}",
            page.unresolved_records
        );
        verify!(
            !page.collectable || unresolved_records > 0,
            "it is finished and was not collected"
        );
        Ok(())
    }
}
