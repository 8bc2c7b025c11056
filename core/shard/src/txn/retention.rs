//! Retiring old outcomes.
//!
//! Safety rests on one logged number, the **horizon**, which only rises. An ID whose UUIDv7 was
//! made before it is refused, whether or not its receipt is still there, and only such an ID's
//! receipt is ever deleted. Clocks decide only when the horizon rises.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallyport_model::{
    Blob, Clock, Instant, Threshold,
    codec::{self, Malformed},
    order::{Report, Retention},
    probe,
    protocol::Attempt,
    rows::{Change, Query, Range, Row},
    step::UnixMillis,
};

use crate::{Effect, Leader, backup::pin::Caller, eval::plan::Plan, outbox::Outbox, row_keys};

/// The number of the one load that reads receipts.
pub const RECEIPTS_LOAD: u64 = u64::MAX - 2;
/// How many receipts are looked at in one sweep, which is what paces their deletion.
const PAGE: Threshold = Threshold::new(512, 5);
/// The horizon moves at most this many times as fast as the monotonic clock. A wall clock that
/// jumps ahead would otherwise retire IDs that have yet to be made, and for good.
const MAX_SPEEDUP: u32 = 2;

#[derive(Default, Serialize, Deserialize)]
struct Logged {
    seconds: u32,
    /// The command that set `seconds`, so that a late copy of an earlier one changes nothing.
    set_by: Attempt,
    horizon: UnixMillis,
    /// Where the pass under way goes on, so that changes of leader starve no part of the shard.
    resume: Option<Blob>,
}

#[derive(Default)]
pub struct ReceiptGc {
    logged: Logged,
    /// The batch that last raised the horizon.
    raised_in: u64,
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

    pub fn horizon(&self) -> UnixMillis {
        self.logged.horizon
    }

    #[inline]
    pub fn deadline(&self) -> Option<Instant> {
        let rise = (self.logged.seconds > 0).then(|| self.raised + self.raise_interval())?;
        Some(self.next_page.map_or(rise, |page| page.min(rise)))
    }

    pub fn raise(&mut self, to: UnixMillis, outbox: &mut Outbox) {
        self.logged.horizon = self.logged.horizon.max(to);
        self.raised_in = outbox.open_batch();
        outbox.put(row_keys::RETENTION, &self.logged);
    }

    fn period(&self) -> Duration {
        Duration::from_secs(self.logged.seconds.into())
    }

    /// How often the horizon rises.
    fn raise_interval(&self) -> Duration {
        (self.period() / 16).min(Duration::from_secs(60))
    }

    /// Where the horizon belongs at this wall time.
    fn goal(&self, wall: UnixMillis) -> UnixMillis {
        wall.saturating_sub(self.period().as_millis() as UnixMillis)
    }

    fn has_retired(&self, id: &[u8]) -> bool {
        made_at(id).is_some_and(|made| made < self.logged.horizon)
    }
}

impl Leader {
    /// Whether the plan's ID is behind the horizon. If an attempt prepared under it just in time,
    /// that ends first, so nothing ever happens under an ID after it was called expired.
    #[inline]
    pub(crate) fn is_expired(&mut self, plan: &Plan) -> bool {
        let Some(id) = plan.receipt.filter(|_| self.receipt_gc.horizon() > 0) else { return false };
        let key = &mut self.cache[id];
        let is_expired = self.receipt_gc.has_retired(&key.name) && !self.locks.is_held(id);
        if is_expired {
            probe::reached("an ID has expired");
            // A successor that lacked this horizon would run the ID after all.
            key.certain_after = key.certain_after.max(self.receipt_gc.raised_in);
        }
        is_expired
    }

    pub(crate) fn retain(&mut self, caller: Caller, new: Option<Retention>, clock: &mut Clock) {
        let receipt_gc = &mut self.receipt_gc;
        if let Some(new) = new.filter(|_| caller.call > receipt_gc.logged.set_by) {
            (receipt_gc.logged.seconds, receipt_gc.logged.set_by) = (new.seconds, caller.call);
            receipt_gc.raised = clock.now();
            receipt_gc.next_page = receipt_gc.next_page.map(|_| clock.now());
            // This is the horizon's one leap, so it heeds the slower of two clocks.
            let goal =
                if new.seconds > 0 { receipt_gc.goal(new.wall.min(clock.wall())) } else { 0 };
            receipt_gc.raise(goal, &mut self.outbox);
        }
        // The clock that made the setting may be gone. The reply carries this one, so that a command
        // which seemed earlier is later when it is sent again.
        clock.observe(receipt_gc.logged.set_by.birth);
        let report = Report::Retains { seconds: receipt_gc.logged.seconds };
        self.outbox.send_after(self.outbox.open_batch(), caller.reply(report));
    }

    pub(crate) fn retire_outcomes(&mut self, clock: &Clock) {
        let (receipt_gc, now) = (&mut self.receipt_gc, clock.now());
        if receipt_gc.logged.seconds == 0 {
            return;
        }
        if receipt_gc.raised + receipt_gc.raise_interval() <= now {
            let elapsed = now - std::mem::replace(&mut receipt_gc.raised, now);
            let reach = (elapsed * MAX_SPEEDUP).as_millis() as UnixMillis;
            let goal =
                receipt_gc.goal(clock.wall()).min(receipt_gc.horizon().saturating_add(reach));
            receipt_gc.raise(goal, &mut self.outbox);
        }
        if receipt_gc.next_page.take_if(|due| *due <= now).is_some() {
            let prefix = Blob::new(row_keys::TIMED_RECEIPTS);
            let from = receipt_gc.logged.resume.clone().unwrap_or_else(|| prefix.clone());
            let query =
                Query::Range(Box::new(Range { from, prefix, limit: PAGE.get(), heads: false }));
            self.outbox.send(Effect::Load { load: RECEIPTS_LOAD, query });
        }
    }

    /// Deletions go past the cache, since nobody will look at a retired ID's receipt again.
    pub(crate) fn receipts_loaded(&mut self, rows: &[Row], now: Instant) -> Result<(), Malformed> {
        let is_busy = self.outbox.size() > self.tuning.max_batch_bytes / 2;
        let receipt_gc = &mut self.receipt_gc;
        receipt_gc.next_page = Some(now + self.tuning.sweep);
        if is_busy {
            return Ok(());
        }
        let mut last = rows.last().filter(|_| Range::is_full(PAGE.get(), rows));
        for row in rows {
            if !receipt_gc.has_retired(row_keys::parse_head(&row.name)?.1) {
                // Receipts are in order of time, so all the rest are young too.
                last = None;
                break;
            }
            probe::reached("a receipt is deleted");
            self.outbox.log(Change::Delete { row: &row.name });
        }
        receipt_gc.logged.resume = last.map(|row| Blob::new(&row_keys::successor(&row.name)));
        if last.is_none() {
            receipt_gc.next_page = Some(now + receipt_gc.period() / 4);
        }
        Ok(())
    }
}

/// When the UUIDv7 that ends this ID was made, if one does, in its usual hyphenated form.
pub(crate) fn made_at(id: &[u8]) -> Option<UnixMillis> {
    const FORM: &[u8; 36] = b"tttttttt-tttt-7xxx-vxxx-xxxxxxxxxxxx";
    id.last_chunk::<36>()?.iter().zip(FORM).try_fold(0, |time, (&byte, &form)| {
        match (form, char::from(byte).to_digit(16)) {
            (b't', Some(digit)) => Some(time << 4 | UnixMillis::from(digit)),
            (b'x', Some(_)) | (b'v', Some(8..=11)) => Some(time),
            (b'-' | b'7', _) if byte == form => Some(time),
            _ => None,
        }
    })
}

#[cfg(test)]
mod tests {
    use super::made_at;

    #[test]
    fn only_a_uuid_of_version_7_has_a_time() {
        assert_eq!(made_at(b"{ann}017F22E2-79b0-7cc3-98c4-dc0c0c07398f"), Some(0x017f_22e2_79b0));
        for other in [
            "017f22e2-79b0-4cc3-98c4-dc0c0c07398f",
            "017f22e2-79b0-7cc3-c8c4-dc0c0c07398f",
            "017f22e2-79b0-7cc3-98c4-dc0c0c07398f!",
            "017f22e2_79b0-7cc3-98c4-dc0c0c07398f",
            "order-17",
        ] {
            assert_eq!(made_at(other.as_bytes()), None, "{other}");
        }
    }
}
