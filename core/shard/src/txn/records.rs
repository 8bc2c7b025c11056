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

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tallyport_model::{
    Blob, HashMap, Instant, Slot, Timestamp,
    codec::{self, Malformed},
    consistency::Consistency,
    coverage,
    protocol::{Attempt, Commit, Refusal, Relay, ToShard, WriteResult},
    request::{Outcome, Receipt},
    rows::Change,
    step::Output,
    stored::StoredDecision,
    verify,
};

use self::by_start::ByStart;
use crate::{
    Effect, Tuning,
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

    fn output_bytes(&self) -> usize {
        self.result.as_ref().map_or(0, |done| done.outputs.size())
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

    fn resolves(&self, attempt: Attempt, routine: bool) -> impl Iterator<Item = Effect> {
        self.unresolved.iter().filter_map(move |&participant| {
            let commit = self.commit_for(participant)?;
            let anchor = self.keeper.unwrap_or(self.anchor);
            let message = ToShard::Resolve { attempt, anchor, participant, commit };
            Some(Effect::Tell { to: participant, message, routine })
        })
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

struct StoredRecord {
    attempt: Attempt,
    record: Record,
    batch: BatchId,
}

/// Where a record is: its page, and its place in that page's `decided`.
#[derive(Clone, Copy)]
struct Position {
    page: u64,
    place: usize,
}

#[derive(Default)]
struct Page {
    decided: Vec<StoredRecord>,
    resolved: Vec<Attempt>,
    /// How many of `decided` still have unresolved participants.
    unresolved_records: usize,
    /// Whether it is old enough to be collected.
    collectable: bool,
}

#[derive(Default)]
pub struct TxnRecords {
    marks: Marks,
    logged_marks: Marks,
    /// The read-timestamp bound before the last raise, the batch that holds it, and the batch with the raise.
    old_max_read_ts: (Timestamp, BatchId),
    max_read_ts_batch: BatchId,
    /// The records themselves are in their pages, where those of one batch share cache lines.
    records: ByStart<Position>,
    /// The size of the outputs in all the records.
    pub output_bytes: usize,
    resolved: ByStart<()>,
    pages: HashMap<u64, Page>,
    open_page: u64,
    /// The open page's row: each attempt, with its record if it was decided here.
    lines: Vec<u8>,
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
    pub fn recover_page(
        &mut self,
        number: u64,
        mut row: &[u8],
        now: Instant,
    ) -> Result<(), Malformed> {
        self.open_page = number;
        if self.pages.contains_key(&number) {
            return Err(Malformed::new(format_args!("page {number} of the records is repeated")));
        }
        self.pages.insert(number, Page::default());
        while !row.is_empty() {
            let (attempt, record): (_, Option<Record>) = codec::take(&mut row)?;
            if record.as_ref().is_some_and(|it| it.keeper.is_some()) {
                self.overrule_refusal(attempt);
            }
            if record.is_some() && self.records.contains_key(&attempt) {
                return Err(Malformed::new(format_args!("{attempt:?} has two records")));
            }
            self.insert(attempt, record, BatchId::NONE);
        }
        self.awaiting_gc.push_back((now, number));
        // The newest are the likeliest to be still blocking somebody.
        self.reminders.push_front((now, number, 1));
        self.open_page =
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
        for (_, page) in self.pages.iter_mut().filter(|(number, _)| **number < first_unresolved) {
            page.unresolved_records = 0;
        }
        self.open_page = self.open_page.max(first_unresolved);
    }

    /// Where a new leader's clock starts. It is above the GC threshold too, and above all that the GC threshold
    /// will be raised to, or the leader would find attempts too old that were born by its own clock.
    pub fn start(&self) -> Timestamp {
        let Marks { gc_threshold, max_read_ts, highest_commit, .. } = self.marks;
        let start_timestamps =
            self.records.keys().chain(self.resolved.keys()).map(|attempt| attempt.start_ts);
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

    pub fn has_resolved(&self, attempt: Attempt) -> bool {
        self.resolved.contains_key(&attempt)
    }

    /// The attempt's record, and the batch that must commit before it is revealed.
    pub fn record(&self, attempt: Attempt) -> Option<(&Record, BatchId)> {
        let Position { page, place } = *self.records.get(&attempt)?;
        let stored = &self.pages[&page].decided[place];
        Some((&stored.record, stored.batch))
    }

    /// The commit point, once the open batch commits. The participants hear only then.
    pub fn decide(&mut self, attempt: Attempt, record: Record, outbox: &mut Outbox) {
        let batch = outbox.open_batch();
        // mutant: hold_resolve
        record.resolves(attempt, true).for_each(|resolve| outbox.send_after(batch, resolve));
        codec::encode_into(&(attempt, Some(&record)), &mut self.lines);
        self.insert(attempt, Some(record), batch);
    }

    /// Makes room for a copy of the attempt's commit. That proves that no group ever committed a refusal
    /// of it, though a rebuild may have revived one. The refusal stays in its row, and is overruled
    /// again whenever the copy's later page is recovered.
    pub fn overrule_refusal(&mut self, attempt: Attempt) {
        if self.record(attempt).is_none_or(|(record, _)| record.result.is_ok()) {
            return;
        }
        let position = self.records.remove(&attempt).expect("it has a record");
        let page = self.pages.get_mut(&position.page).expect("a record goes with its page");
        page.decided.swap_remove(position.place);
        if let Some(moved) = page.decided.get(position.place) {
            self.records.insert(moved.attempt, position);
        }
    }

    /// Makes sure that the attempt never prepares here again. The GC threshold may see to that by itself.
    pub fn resolve(&mut self, attempt: Attempt) {
        if !self.is_forgotten(attempt) {
            self.remember_resolved(attempt);
        }
    }

    /// Remembers that the attempt was resolved, however old it is, unless it has a record.
    pub fn remember_resolved(&mut self, attempt: Attempt) {
        if !self.has_resolved(attempt) && !self.records.contains_key(&attempt) {
            codec::encode_into(&(attempt, None::<&Record>), &mut self.lines);
            self.insert(attempt, None, BatchId::NONE);
        }
    }

    fn insert(&mut self, attempt: Attempt, record: Option<Record>, batch: BatchId) {
        let page = self.pages.entry(self.open_page).or_default();
        let Some(record) = record else {
            page.resolved.push(attempt);
            self.resolved.insert(attempt, ());
            return;
        };
        self.output_bytes += record.output_bytes();
        page.unresolved_records += usize::from(!record.unresolved.is_empty());
        let position = Position { page: self.open_page, place: page.decided.len() };
        page.decided.push(StoredRecord { attempt, record, batch });
        let earlier = self.records.insert(attempt, position);
        assert!(earlier.is_none(), "{attempt:?} was decided twice");
    }

    pub fn acknowledge(&mut self, attempt: Attempt, participant: Slot, outbox: &mut Outbox) {
        let Some(&Position { page: number, place }) = self.records.get(&attempt) else { return };
        let page = self.pages.get_mut(&number).expect("a record goes with its page");
        let record = &mut page.decided[place].record;
        let Some(place) = record.unresolved.iter().position(|&it| it == participant) else {
            return;
        };
        record.unresolved.swap_remove(place);
        // An earlier leader has already counted those before the mark.
        if record.unresolved.is_empty() && number >= self.marks.first_unresolved {
            page.unresolved_records -= 1;
            self.collect(number, outbox);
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

    pub fn unlogged_bytes(&self) -> usize {
        self.lines.len() + usize::from(self.marks != self.logged_marks)
    }

    /// Adds the open page and the marks to the batch that is about to be taken.
    pub fn close_page(&mut self, now: Instant, tuning: &Tuning, outbox: &mut Outbox) {
        if !self.lines.is_empty() {
            outbox.log(Change::Create { row: &row_keys::page(self.open_page), value: &self.lines });
            self.awaiting_gc.push_back((now, self.open_page));
            self.reminders.push_back((now + tuning.resend + tuning.grace, self.open_page, 1));
            let owes = |number: &u64| {
                self.pages.get(number).is_some_and(|page| page.unresolved_records > 0)
            };
            let last = self.open_page;
            self.marks.first_unresolved =
                // mutant: first_owing
                (self.marks.first_unresolved..last).find(owes).unwrap_or(last);
            self.open_page += 1;
            self.lines.clear();
            self.lines.shrink_to(64 << 10);
        }
        if self.marks != self.logged_marks {
            outbox.put(row_keys::MARKS, &self.marks);
            self.logged_marks = self.marks;
        }
    }

    pub fn is_idle(&self) -> bool {
        self.pages.is_empty()
    }

    /// Sends unacknowledged Resolves again, within the budget, and collects what is finished.
    pub fn sweep(&mut self, now: Instant, tuning: &Tuning, outbox: &mut Outbox) {
        let mut sent = 0;
        while let Some((_, number, round)) =
            self.reminders.pop_front_if(|(due, ..)| *due <= now && sent < tuning.cleanup_budget)
        {
            let Some(page) = self.pages.get(&number).filter(|page| page.unresolved_records > 0)
            else {
                continue;
            };
            self.reminders.push_back((now + tuning.resend + tuning.grace, number, round + 1));
            // Copies pile up behind a congested link, so they are sent with exponential backoff.
            if !round.is_power_of_two() && !round.is_multiple_of(MAX_BACKOFF) {
                continue;
            }
            for stored in &page.decided {
                for resolve in stored.record.resolves(stored.attempt, false) {
                    coverage::reached("a Resolve is sent again");
                    outbox.send_after(stored.batch, resolve);
                    sent += 1;
                }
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
            .get(&number)
            // mutant: keep_record
            .is_some_and(|page| page.collectable && page.unresolved_records == 0)
        {
            return;
        }
        let page = self.remove_page(number);
        for attempt in page.decided.iter().map(|stored| &stored.attempt).chain(&page.resolved) {
            self.marks.gc_threshold =
                self.marks.gc_threshold.max(Timestamp(attempt.start_ts.0.saturating_add(1)));
        }
        outbox.log(Change::Delete { row: &row_keys::page(number) });
    }

    fn remove_page(&mut self, number: u64) -> Page {
        let page = self.pages.remove(&number).unwrap_or_default();
        for stored in &page.decided {
            self.records.remove(&stored.attempt);
            self.output_bytes -= stored.record.output_bytes();
        }
        page.resolved.iter().for_each(|attempt| _ = self.resolved.remove(attempt));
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
        let owing = self.pages.values().filter(|page| page.unresolved_records > 0);
        let mut records = Vec::from_iter(owing.flat_map(|page| &page.decided));
        // mutant: split_parts_receipt_from_record
        records.retain(|it| it.record.receipt.is_none() && !it.record.unresolved.is_empty());
        records.sort_unstable_by_key(|it| it.attempt);
        let mut lines = Vec::new();
        for StoredRecord { attempt, record, .. } in records {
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
        let owing = self.pages.values_mut().filter(|page| page.unresolved_records > 0);
        for StoredRecord { record, .. } in owing.flat_map(|page| &mut page.decided) {
            if record.keeper >= Some(end) {
                record.keeper = Some(first);
            }
        }
    }
}

// Consistency.
impl TxnRecords {
    /// Checks the indexes and the counts against the pages.
    pub fn verify(&self) -> Consistency {
        let (mut records, mut resolved, mut output_bytes, mut uncollectable) = (0, 0, 0, 0);
        for (&number, page) in &self.pages {
            self.verify_page(number, page).map_err(|fault| format!("page {number}: {fault}"))?;
            records += page.decided.len();
            resolved += page.resolved.len();
            output_bytes += page.decided.iter().map(|it| it.record.output_bytes()).sum::<usize>();
            uncollectable += usize::from(!page.collectable && number != self.open_page);
        }
        verify!(records == self.records.len(), "a record is on no page");
        verify!(resolved == self.resolved.len(), "a resolved attempt is on no page");
        verify!(output_bytes == self.output_bytes, "the records' outputs are miscounted");
        verify!(uncollectable == self.awaiting_gc.len(), "a page will never be collected");
        let is_logged = self.lines.is_empty();
        verify!(is_logged != self.pages.contains_key(&self.open_page), "the open page has no row");
        verify!(
            self.marks.gc_threshold >= self.logged_marks.gc_threshold,
            "the GC threshold has fallen"
        );
        Ok(())
    }

    fn verify_page(&self, number: u64, page: &Page) -> Consistency {
        for (place, StoredRecord { attempt, record, .. }) in page.decided.iter().enumerate() {
            let position = self.records.get(attempt).map(|it| (it.page, it.place));
            verify!(position == Some((number, place)), "{attempt:?} cannot be found");
            let Ok(done) = &record.result else { continue };
            verify!(
                done.at <= self.marks.highest_commit,
                "{attempt:?} is above the highest commit"
            );
            let is_relative = |output: &Output| matches!(output, Output::Delegated(_));
            verify!(
                !done.outputs.to_vec().iter().any(is_relative),
                "{attempt:?} has an unfinished output"
            );
        }
        verify!(page.resolved.iter().all(|it| self.has_resolved(*it)), "an attempt is forgotten");
        // An earlier leader had every acknowledgement for the pages before the mark.
        let unresolved = page.decided.iter().filter(|it| !it.record.unresolved.is_empty()).count();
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
