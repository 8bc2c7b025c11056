//! Garbage collection of receipts, which are the stored outcomes of transactions with IDs.
//!
//! Safety rests on one logged number, the **retention cutoff**, which only rises. An ID whose UUIDv7 was
//! made before it is refused, whether or not its receipt is still there, and only such an ID's
//! receipt is ever deleted. Clocks decide only when the retention cutoff rises.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallyport_model::{
    Blob, Clock, Instant,
    codec::{self, Malformed},
    control::{ControlResponse, Retention},
    coverage,
    protocol::RequestId,
    rows::{Change, Query, Range, Row},
    step::UnixMillis,
};

use crate::{
    Effect, Tuning,
    context::Caller,
    eval::plan::Plan,
    ids::{BatchId, LoadFor, LoadId},
    limits::receipt_gc::{MAX_SPEEDUP, PAGE},
    locks::LockTable,
    mvcc::cache::Cache,
    outbox::Outbox,
    row_keys,
};

#[derive(Default, Serialize, Deserialize)]
struct Logged {
    seconds: u32,
    /// The command that set `seconds`, so that a late copy of an earlier one changes nothing.
    set_by: RequestId,
    retention_cutoff: UnixMillis,
    /// Where the pass under way goes on, so that changes of leader starve no part of the shard.
    resume: Option<Blob>,
}

#[cfg(test)]
tallyport_golden::stored_types!(Logged);

/// Raises the retention cutoff, and deletes the receipts that are behind it.
#[derive(Default)]
pub struct ReceiptGc {
    logged: Logged,
    /// The batch that last raised the retention cutoff.
    raised_in: BatchId,
    /// When it was last time to raise it.
    raised: Instant,
    /// When the next page of receipts is due, unless one is being loaded.
    next_page: Option<Instant>,
}

impl ReceiptGc {
    pub fn new(now: Instant) -> ReceiptGc {
        ReceiptGc { raised: now, next_page: Some(now), ..ReceiptGc::default() }
    }

    pub fn recover(&mut self, row: &[u8]) -> Result<(), Malformed> {
        codec::decode(row).map(|logged| self.logged = logged)
    }

    /// Gives a split's child this period and this cutoff, so that it runs no ID that was retired here.
    pub fn write_child_ledger(&self, ledger: &mut Outbox) {
        ledger.put(row_keys::RETENTION, &Logged { resume: None, ..self.logged });
    }

    pub fn retention_cutoff(&self) -> UnixMillis {
        self.logged.retention_cutoff
    }

    #[inline]
    pub fn deadline(&self) -> Option<Instant> {
        let rise = (self.logged.seconds > 0).then(|| self.raised + self.raise_interval())?;
        Some(self.next_page.map_or(rise, |page| page.min(rise)))
    }

    pub fn raise(&mut self, to: UnixMillis, outbox: &mut Outbox) {
        // mutant: horizon_rises
        self.logged.retention_cutoff = self.logged.retention_cutoff.max(to);
        self.raised_in = outbox.open_batch();
        // mutant: horizon_logged
        outbox.put(row_keys::RETENTION, &self.logged);
    }

    fn period(&self) -> Duration {
        Duration::from_secs(self.logged.seconds.into())
    }

    /// How often the retention cutoff rises.
    fn raise_interval(&self) -> Duration {
        (self.period() / 16).min(Duration::from_secs(60))
    }

    /// Where the retention cutoff belongs at this wall time.
    fn goal(&self, wall: UnixMillis) -> UnixMillis {
        wall.saturating_sub(self.period().as_millis() as UnixMillis)
    }

    fn has_retired(&self, id: &[u8]) -> bool {
        self.retires(row_keys::made_at(id))
    }

    /// Whether an ID that was made then is behind the retention cutoff.
    #[inline]
    pub fn retires(&self, made_at: Option<UnixMillis>) -> bool {
        made_at.is_some_and(|made| made < self.logged.retention_cutoff)
    }

    /// Whether the plan's ID is behind the retention cutoff. If an attempt prepared under it just in time,
    /// that ends first, so nothing ever happens under an ID after it was called expired.
    #[inline]
    pub fn has_expired(&self, plan: &Plan, cache: &mut Cache, locks: &LockTable) -> bool {
        let Some(id) = plan.receipt.filter(|_| self.retention_cutoff() > 0) else { return false };
        let key = &mut cache[id];
        // mutant: expired_after_holders
        let is_expired = self.has_retired(&key.name) && !locks.is_held(id);
        if is_expired {
            coverage::reached("an ID has expired");
            // A successor that lacked this retention cutoff would run the ID after all.
            // mutant: horizon_committed
            key.certain_after = key.certain_after.max(self.raised_in);
        }
        is_expired
    }

    /// Sets the retention period if `new` has one, and tells the caller what it is.
    pub fn configure(
        &mut self,
        caller: Caller,
        new: Option<Retention>,
        follows: bool,
        clock: &mut Clock,
        outbox: &mut Outbox,
    ) {
        if let Some(new) = new.filter(|_| caller.request_id > self.logged.set_by) {
            (self.logged.seconds, self.logged.set_by) = (new.seconds, caller.request_id);
            self.raised = clock.now();
            self.next_page = self.next_page.map(|_| clock.now());
            // This is the retention cutoff's one leap, so it heeds the earlier of two nodes' times.
            // A standby with no cutoff yet must leap too, or it could be promoted without one.
            let leaps = new.seconds > 0 && (!follows || self.retention_cutoff() == 0);
            let goal = if leaps { self.goal(new.wall.min(clock.wall_reached())) } else { 0 };
            self.raise(goal, outbox);
        }
        // The clock that made the setting may be gone. The reply carries this one, so that a command
        // which seemed earlier is later when it is sent again.
        // mutant: retention_changeable
        clock.observe(self.logged.set_by.issued_at);
        let report = ControlResponse::Retains { seconds: self.logged.seconds };
        outbox.send_after(outbox.open_batch(), caller.reply(report));
    }

    /// Raises the retention cutoff, and asks for the next page of receipts, each if it is due. A shard
    /// that `follows` a backup takes its cutoff from that alone, since the period may have grown since.
    pub fn tick(&mut self, follows: bool, clock: &Clock, outbox: &mut Outbox) {
        let now = clock.now();
        if self.logged.seconds == 0 {
            return;
        }
        if self.raised + self.raise_interval() <= now {
            let elapsed = now - std::mem::replace(&mut self.raised, now);
            let reach = (elapsed * MAX_SPEEDUP).as_millis() as UnixMillis;
            let goal = self.goal(clock.wall_reached());
            if !follows {
                // mutant: horizon_paced
                self.raise(goal.min(self.retention_cutoff().saturating_add(reach)), outbox);
            }
        }
        if self.next_page.take_if(|due| *due <= now).is_some() {
            let prefix = Blob::new(row_keys::TIMED_RECEIPTS);
            let from = self.logged.resume.clone().unwrap_or_else(|| prefix.clone());
            let query = Query::Range(Box::new(Range {
                from,
                prefix,
                until: None,
                limit: PAGE.get(),
                heads: false,
            }));
            outbox.send(Effect::Load { load: LoadId(LoadFor::ReceiptGc), query });
        }
    }

    /// Takes the rows for a [`LoadFor::ReceiptGc`], and deletes the retired ones.
    /// Deletions go past the cache, since nobody will look at a retired ID's receipt again.
    pub fn loaded(
        &mut self,
        rows: &[Row],
        is_reclaiming: bool,
        now: Instant,
        tuning: &Tuning,
        outbox: &mut Outbox,
    ) -> Result<(), Malformed> {
        let is_busy = is_reclaiming || outbox.size() > tuning.max_batch_bytes / 2;
        self.next_page = Some(now + tuning.sweep);
        if is_busy {
            return Ok(());
        }
        let mut last = rows.last().filter(|_| Range::is_full(PAGE.get(), rows));
        for row in rows {
            // mutant: young_receipts_kept
            if !self.has_retired(row_keys::parse_head(&row.name)?.1) {
                // Receipts are in order of time, so all the rest are young too.
                last = None;
                break;
            }
            coverage::reached("a receipt is deleted");
            outbox.log(Change::Delete { row: &row.name });
        }
        self.logged.resume = last.map(|row| Blob::new(&row_keys::successor(&row.name)));
        if last.is_none() {
            self.next_page = Some(now + self.period() / 4);
        }
        Ok(())
    }
}
