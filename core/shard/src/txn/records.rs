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

mod index;
mod page;
mod record;

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tallyport_model::{
    Blob, Instant, Slot, Timestamp,
    codec::{self, Malformed},
    consistency::Consistency,
    coverage,
    protocol::{Attempt, Refusal, Relay, WriteResult},
    rows::Change,
    stored::StoredDecision,
    verify,
};

use self::page::{Kind, Page, Pages, Walk};
use crate::{
    Tuning,
    ids::BatchId,
    limits::records::{GC_DIVISOR, MAX_BACKOFF, MIN_GC_PAGES},
    outbox::Outbox,
    row_keys::{self, RecordRow},
};

/// In place of a coordinator's incarnation, in the attempt that deletes an expired key, and in the name of
/// any other job that no coordinator has asked for.
pub const EXPIRY_INCARNATION: u64 = 0;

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

impl Marks {
    /// Writes them as serde would. Nearly every batch does so.
    #[inline]
    fn write(&self, out: &mut Vec<u8>) {
        let timestamps = [self.gc_threshold, self.max_read_ts, self.highest_commit];
        out.extend_from_slice(timestamps.map(|it| it.0.to_le_bytes()).as_flattened());
        codec::put_number(self.key_count, out);
        codec::put_number(self.first_unresolved, out);
    }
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
    /// The size of the outputs in all the records.
    pub output_bytes: usize,
    /// The pages that have been found to have unacknowledged Resolves, or were inherited: when each is
    /// next checked, its number, and which check that is.
    reminders: VecDeque<(Instant, u64, u32)>,
}

impl TxnRecords {
    /// Starts to fetch what a search for the attempt will read first.
    #[inline(always)]
    pub fn prefetch(&self, attempt: Attempt) {
        self.pages.prefetch(attempt);
    }

    pub fn recover_marks(&mut self, row: &[u8]) -> Result<(), Malformed> {
        // mutant: checkpoint_floor
        self.marks = codec::decode(row)?;
        self.logged_marks = self.marks;
        Ok(())
    }

    /// Pages must come in order.
    pub fn recover_page(&mut self, number: u64, row: &[u8], now: Instant) -> Result<(), Malformed> {
        if number == u64::MAX || !self.pages.number_open_page(number) {
            return Err(Malformed::new(format_args!("page {number} of the records is misplaced")));
        }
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
            record.iter().for_each(|record| self.count_outputs(record));
            self.pages.insert(attempt, record.as_ref(), start);
        }
        self.pages.close(now);
        Ok(())
    }

    /// Follows another leader's collection of a page.
    pub fn drop_page(&mut self, number: u64) {
        self.pages.place_of(number).into_iter().for_each(|place| self.remove_page(place));
    }

    /// Ends recovery. Acknowledgements were not logged one by one, so from the first page that was
    /// owed any, every Resolve is sent again.
    pub fn become_leader(&mut self) {
        let first_unresolved = self.marks.first_unresolved;
        while let Some(place) = self.pages.walk_to(Walk::Reminders, |_| true) {
            self.pages.pass(Walk::Reminders);
            let page = self.pages.page_mut(place);
            if page.number < first_unresolved {
                page.unresolved_records = 0;
            } else {
                // The newest are the likeliest to be still blocking somebody.
                self.reminders.push_front((page.closed_at, page.number, 1));
            }
        }
        self.pages.open.number = self.pages.open.number.max(first_unresolved);
    }

    /// Where a new leader's clock starts. It is above the GC threshold too, and above all that the GC threshold
    /// will be raised to, or the leader would find attempts too old that were born by its own clock.
    pub fn start(&self) -> Timestamp {
        let Marks { gc_threshold, max_read_ts, highest_commit, .. } = self.marks;
        let start_timestamps = self.pages.places().map(|it| self.pages.page(it).latest_start);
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
        self.pages.len()
    }

    #[inline]
    pub fn is_forgotten(&self, attempt: Attempt) -> bool {
        attempt.start_ts < self.marks.gc_threshold
    }

    pub fn has_resolved(&self, attempt: Attempt) -> bool {
        self.pages.find(attempt, Some(Kind::Resolved)).is_some()
    }

    #[inline]
    pub fn has_record(&self, attempt: Attempt) -> bool {
        self.pages.find(attempt, Some(Kind::Decided)).is_some()
    }

    /// Whether the attempt has been resolved here, or has a record.
    #[inline]
    pub fn has_ended(&self, attempt: Attempt) -> bool {
        self.pages.find(attempt, None).is_some()
    }

    /// The attempt's record, and the batch that must commit before it is revealed.
    #[cold]
    pub fn record(&self, attempt: Attempt) -> Option<(Record, BatchId)> {
        let position = self.pages.find(attempt, Some(Kind::Decided))?;
        let page = self.pages.page(position.page);
        Some((page.record(self.pages.entry(position)), page.batch))
    }

    /// The commit point, once the open batch commits. The participants hear only then.
    #[inline(never)]
    pub fn decide(&mut self, attempt: Attempt, record: Record, outbox: &mut Outbox) {
        assert!(!self.has_record(attempt), "{attempt:?} was decided twice");
        let batch = outbox.open_batch();
        if !record.unresolved.is_empty() {
            // mutant: hold_resolve
            record.send_resolves(attempt, true, outbox.after(batch));
        }
        let start = self.begin_line(attempt);
        record.write(&mut self.pages.open.lines);
        self.pages.open.batch = batch;
        self.count_outputs(&record);
        self.pages.insert(attempt, Some(&record), start);
    }

    /// Makes room for a copy of the attempt's commit. That proves that no group ever committed a refusal
    /// of it, though a rebuild may have revived one. The refusal stays in its row, and is overruled
    /// again whenever the copy's later page is recovered.
    pub fn overrule_refusal(&mut self, attempt: Attempt) {
        if self.record(attempt).is_none_or(|(record, _)| record.result.is_ok()) {
            return;
        }
        let position = self.pages.find(attempt, Some(Kind::Decided)).expect("it has a record");
        self.pages.entry_mut(position).kind = Kind::Overruled;
    }

    /// Makes sure that the attempt never prepares here again. The GC threshold may see to that by itself.
    #[inline]
    pub fn resolve(&mut self, attempt: Attempt) {
        if !self.is_forgotten(attempt) {
            self.remember_resolved(attempt);
        }
    }

    /// Remembers that the attempt was resolved, however old it is, unless it has a record.
    #[inline]
    pub fn remember_resolved(&mut self, attempt: Attempt) {
        if !self.has_ended(attempt) {
            let start = self.begin_line(attempt);
            self.pages.open.lines.push(0);
            self.pages.insert(attempt, None, start);
        }
    }

    /// A line is an attempt and an optional record, as serde writes them. Returns where it starts.
    #[inline(always)]
    fn begin_line(&mut self, attempt: Attempt) -> usize {
        let (lines, name) = (&mut self.pages.open.lines, [attempt.start_ts.0, attempt.incarnation]);
        let start = lines.len();
        lines.extend_from_slice(name.map(u64::to_le_bytes).as_flattened());
        start
    }

    #[inline(always)]
    fn count_outputs(&mut self, record: &Record) {
        if let Ok(WriteResult { outputs, .. }) = &record.result
            && !outputs.is_empty()
        {
            let bytes = outputs.size();
            self.output_bytes += bytes;
            self.pages.open.output_bytes += bytes;
        }
    }

    #[inline]
    pub fn acknowledge(&mut self, attempt: Attempt, participant: Slot, outbox: &mut Outbox) {
        let Some(position) = self.pages.find(attempt, Some(Kind::Decided)) else { return };
        if !self.pages.acknowledge(position, participant) {
            return;
        }
        // An earlier leader has already counted those before the mark.
        let page = self.pages.page_mut(position.page);
        if page.number >= self.marks.first_unresolved {
            page.unresolved_records -= 1;
            if page.collectable {
                self.collect(position.page, outbox);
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
    #[inline]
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
    #[inline]
    pub fn close_page(&mut self, now: Instant, outbox: &mut Outbox) {
        if !self.pages.open.lines.is_empty() {
            let Page { number: last, ref lines, .. } = self.pages.open;
            outbox.log(Change::Create { row: &row_keys::page(last), value: lines });
            // mutant: first_owing
            let owing = self.pages.walk_to(Walk::FirstUnresolved, |it| it.unresolved_records > 0);
            self.marks.first_unresolved = owing.map_or(last, |it| self.pages.page(it).number);
            self.pages.close(now);
        }
        if self.marks != self.logged_marks {
            let name = |out: &mut Vec<u8>| out.extend_from_slice(row_keys::MARKS);
            outbox.changes.put_with(false, name, |out| self.marks.write(out));
            self.logged_marks = self.marks;
        }
    }

    #[inline]
    pub fn is_idle(&self) -> bool {
        self.pages.len() == 0
    }

    /// Sends unacknowledged Resolves again, within the budget, and collects what is finished. Returns when
    /// it next has anything to do that cannot wait, as far as the pages that are closed go.
    pub fn sweep(&mut self, now: Instant, tuning: &Tuning, outbox: &mut Outbox) -> Option<Instant> {
        // A participant may keep its answer back for `resend`, while one of its voters lags.
        let (mut sent, interval) = (0, (tuning.resend + tuning.grace).max(tuning.resend * 7 / 4));
        let due = loop {
            let first = self.pages.walk_to(Walk::Reminders, |page| page.unresolved_records > 0);
            let first = first.map(|it| self.pages.page(it));
            let first = first.map(|page| (page.closed_at + interval, page.number, 1));
            let next =
                first.into_iter().chain(self.reminders.front().copied()).min_by_key(|it| it.0);
            let Some((_, number, round)) =
                next.filter(|(due, ..)| *due <= now && sent < tuning.cleanup_budget)
            else {
                break next.map(|(due, ..)| due);
            };
            match next == first {
                true => self.pages.pass(Walk::Reminders),
                false => drop(self.reminders.pop_front()),
            }
            sent += self.remind((now + interval, number, round), outbox);
        };
        if self.collect_old_pages(now, tuning, outbox) { due } else { Some(now) }
    }

    /// Makes this check of a page, and has the next made then. Returns how many Resolves it has sent.
    #[cold]
    fn remind(&mut self, (then, number, round): (Instant, u64, u32), outbox: &mut Outbox) -> usize {
        let owes = |&place: &usize| self.pages.page(place).unresolved_records > 0;
        let Some(place) = self.pages.place_of(number).filter(owes) else { return 0 };
        self.reminders.push_back((then, number, round + 1));
        // Copies pile up behind a congested link, so they are sent with exponential backoff.
        if !round.is_power_of_two() && !round.is_multiple_of(MAX_BACKOFF) {
            return 0;
        }
        let send = |(attempt, record): (Attempt, Record)| {
            coverage::reached("a Resolve is sent again");
            record.send_resolves(attempt, false, outbox.after(self.pages.page(place).batch));
            record.unresolved.len()
        };
        self.pages.unresolved(place).map(send).sum()
    }

    /// Collects some of the pages that are finished and old enough. Returns whether that was all of them.
    pub fn collect_old_pages(
        &mut self,
        now: Instant,
        tuning: &Tuning,
        outbox: &mut Outbox,
    ) -> bool {
        for _ in 0..MIN_GC_PAGES + self.pages.ahead_of(Walk::Collection) / GC_DIVISOR {
            let Some(place) = self.pages.walk_to(Walk::Collection, |_| true) else { return true };
            let page = self.pages.page_mut(place);
            if now < page.closed_at + tuning.gc_delay {
                return true;
            }
            page.collectable = true;
            self.pages.pass(Walk::Collection);
            self.collect(place, outbox);
        }
        false
    }

    /// Drops a page if it is finished, and in the same batch raises the GC threshold above all of it.
    #[inline(never)]
    fn collect(&mut self, place: usize, outbox: &mut Outbox) {
        let page = self.pages.page(place);
        // mutant: keep_record
        if page.collectable && page.unresolved_records == 0 {
            let above = Timestamp(page.latest_start.0.saturating_add(1));
            self.marks.gc_threshold = self.marks.gc_threshold.max(above);
            outbox.delete(&row_keys::page(page.number));
            self.remove_page(place);
        }
    }

    #[inline]
    fn remove_page(&mut self, place: usize) {
        self.output_bytes -= self.pages.page(place).output_bytes;
        self.pages.remove(place);
    }

    /// The places of the pages that have a commit with a participant yet to resolve.
    fn owing_pages(&self) -> impl Iterator<Item = usize> {
        self.pages.places().filter(|&place| self.pages.page(place).unresolved_records > 0)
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
        let mut records =
            Vec::from_iter(self.owing_pages().flat_map(|it| self.pages.unresolved(it)));
        // mutant: split_parts_receipt_from_record
        records.retain(|(_, record)| record.receipt.is_none());
        records.sort_unstable_by_key(|&(attempt, _)| attempt);
        let mut lines = Vec::new();
        for (attempt, record) in records {
            let relay = Relay { keeper: at, participants: record.unresolved.to_vec() };
            let done = record.result.as_ref().expect("only a commit has participants");
            let copy = Record::copy(record.anchor, done.at, relay, record.late_writes().as_deref());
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

    /// Whether the records that a cut would copy have no more than so many bytes of late writes.
    pub fn has_few_late_writes(&self, mut most: usize) -> bool {
        let unresolved = self.owing_pages().flat_map(|it| self.pages.unresolved(it));
        let mut sizes = unresolved.filter_map(|(_, it)| Some(it.late_writes()?.size()));
        sizes.all(|size| most.checked_sub(size).inspect(|&left| most = left).is_some())
    }

    /// Has the participants of the copies that were kept under a slot from `end` on answer to `first`.
    pub fn readdress_copies(&mut self, end: Slot, first: Slot) {
        for position in Vec::from_iter(self.owing_pages().flat_map(|it| self.pages.positions(it))) {
            let entry = self.pages.entry_mut(position);
            if entry.keeper >= Some(end) {
                entry.keeper = Some(first);
            }
        }
    }
}

// Consistency.
impl TxnRecords {
    /// Checks the index and the counts against the pages.
    pub fn verify(&self) -> Consistency {
        let (mut entries, mut output_bytes, mut uncollectable) = (0, 0, 0);
        for place in self.pages.places() {
            let page = self.pages.page(place);
            self.verify_page(place).map_err(|fault| format!("page {}: {fault}", page.number))?;
            entries += self.pages.positions(place).count();
            output_bytes += page.output_bytes;
            uncollectable += usize::from(!page.collectable);
        }
        verify!(entries == self.pages.len(), "an attempt is on no page");
        verify!(output_bytes == self.output_bytes, "the records' outputs are miscounted");
        verify!(
            uncollectable <= self.pages.ahead_of(Walk::Collection) + 1,
            "a page will never be collected"
        );
        verify!(
            self.marks.gc_threshold >= self.logged_marks.gc_threshold,
            "the GC threshold has fallen"
        );
        Ok(())
    }

    fn verify_page(&self, place: usize) -> Consistency {
        let (page, mut unresolved) = (self.pages.page(place), 0);
        let is_empty = self.pages.positions(place).next().is_none();
        verify!(page.lines.is_empty() == is_empty, "its row is not that of its entries");
        for position in self.pages.positions(place) {
            let entry = self.pages.entry(position);
            let (attempt, found) =
                (entry.attempt, self.pages.find(entry.attempt, Some(entry.kind)));
            verify!(
                found == Some(position) || found.is_some() && entry.kind != Kind::Decided,
                "{attempt:?} cannot be found"
            );
            verify!(attempt.start_ts <= page.latest_start, "{attempt:?} would not be forgotten");
            verify!(
                page.commit_of(entry) <= Some(self.marks.highest_commit),
                "{attempt:?} is above the highest commit"
            );
            unresolved += u32::from(!page.unresolved(entry).is_empty());
        }
        // An earlier leader had every acknowledgement for the pages before the mark.
        let unresolved_records =
            if page.number < self.marks.first_unresolved { 0 } else { unresolved };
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_marks_are_written_as_serde_writes_them() {
        let [gc_threshold, max_read_ts, highest_commit] = [1, 2, 3].map(Timestamp);
        let (key_count, first_unresolved, mut row) = (300, 1 << 40, Vec::new());
        let marks =
            Marks { gc_threshold, max_read_ts, highest_commit, key_count, first_unresolved };
        marks.write(&mut row);
        assert_eq!(row, codec::encode(&marks));
    }
}
