//! Applying the log: committed entries on their way to the engine, and old entries on their way
//! back from the disk.
//!
//! Only an entry that is both committed and in our own durable log is applied. Unlike the
//! textbook's state machine, this one decodes nothing: it gathers entries into checkpoints for the
//! engine. While the engine is too far behind, entries wait in the log instead.

use std::{borrow::Cow, collections::VecDeque, time::Duration};

use bytes::Bytes;
use tallyport_model::{
    Instant,
    consistency::Consistency,
    disk::{Applied, DiskOp, Entry, EntryKind, Position},
    rows::compact,
    verify,
};

use crate::{
    context::Context,
    limits::apply::{
        CATCH_UP_PACE, FETCH_CHARGE, FEW_BODIES, LEAST_CATCH_UP_BYTES, MAX_PAGE_ENTRIES,
    },
    warm_up::WarmUp,
};

#[derive(Default)]
pub(crate) struct Applier {
    /// The last entry gathered, or `None` while this replica has no usable rows.
    applied: Option<Position>,
    /// The next checkpoint, if anything has been gathered for it.
    next: Option<Gathered>,
    /// How many bodies it is given room for, which is a few more than the last one had.
    usual_bodies: usize,
    pending: VecDeque<Checkpoint>,
    /// The bytes in `next` and `pending` together.
    unstored_bytes: usize,
    /// How many more bytes have been appended than applied, since there was last nothing to apply.
    unapplied_bytes: usize,
    /// The last entry that is readable in the engine.
    stored: u64,
    /// The last entry that is durable in the engine.
    flushed: u64,
    /// The fetch that is under way. One at a time keeps catching up from crowding the disk.
    fetching: Option<u64>,
    applied_this_tick: usize,
    /// The bytes that may still be fetched for followers in this tick, if they are being paced.
    catch_up_quota: Option<usize>,
    pub warm_up: Option<WarmUp>,
}

struct Gathered {
    bodies: Vec<Bytes>,
    bytes: usize,
    /// When it is old enough to be sent.
    due: Instant,
}

struct Checkpoint {
    index: u64,
    bytes: usize,
    asked: Instant,
}

impl Applier {
    /// Starts from rows that are durable at `applied`, or from none.
    pub fn new(applied: Option<Position>) -> Applier {
        let index = applied.map_or(0, |applied| applied.index);
        Applier { applied, stored: index, flushed: index, ..Applier::default() }
    }

    pub fn applied(&self) -> Option<Position> {
        self.applied
    }

    pub fn has_rows(&self) -> bool {
        self.applied.is_some()
    }

    pub fn stored(&self) -> u64 {
        self.stored
    }

    pub fn is_storing(&self) -> bool {
        !self.pending.is_empty()
    }

    pub fn is_fetching(&self) -> bool {
        self.fetching.is_some()
    }

    pub fn flushed(&self) -> u64 {
        self.flushed
    }

    pub fn unstored_bytes(&self) -> usize {
        self.unstored_bytes
    }

    pub fn unapplied_bytes(&self) -> usize {
        self.unapplied_bytes
    }

    pub fn memory(&self) -> usize {
        self.unstored_bytes + self.fetching.map_or(0, |_| FETCH_CHARGE)
    }

    #[inline]
    pub fn longest_wait(&self, age: Instant) -> Duration {
        self.pending.front().map_or(Duration::ZERO, |oldest| age - oldest.asked)
    }

    /// Whether the next entry to apply is committed, and only on disk.
    #[inline]
    pub fn is_replaying(&self, ctx: &Context) -> bool {
        let on_disk = ctx.committed().min(ctx.log().tail_start() - 1);
        self.applied.is_some_and(|applied| applied.index < on_disk)
    }

    pub fn tick(&mut self) {
        let applied = std::mem::take(&mut self.applied_this_tick);
        self.catch_up_quota =
            (applied > 0).then(|| LEAST_CATCH_UP_BYTES.max(CATCH_UP_PACE * applied));
    }

    pub fn note_appended(&mut self, bytes: usize) {
        self.unapplied_bytes += bytes;
    }

    fn next_to_apply(&self, ctx: &Context, backlog_limit: usize) -> Option<u64> {
        let next = self.applied?.index + 1;
        let ready = next <= ctx.committed().min(ctx.raft.log.persisted);
        (ready && self.unstored_bytes < backlog_limit).then_some(next)
    }

    /// Applies one entry, if one is ready and in memory. Returns its index, and also its body if it
    /// is a change of membership, which the caller must carry out.
    #[inline]
    pub fn apply_next(
        &mut self,
        ctx: &Context,
        backlog_limit: usize,
    ) -> Option<(u64, Option<Bytes>)> {
        let index = self.next_to_apply(ctx, backlog_limit)?;
        let &Entry { position, kind, ref body } = ctx.log().entry(index)?;
        self.applied = Some(position);
        self.unapplied_bytes = match index < ctx.log().submitted {
            true => self.unapplied_bytes.saturating_sub(body.len()),
            false => 0,
        };
        let next = self.next.get_or_insert_with(|| Gathered {
            bodies: Vec::with_capacity(self.usual_bodies),
            bytes: 0,
            due: ctx.age + ctx.tuning.checkpoint_interval,
        });
        match kind {
            EntryKind::Rows if body.is_empty() => {}
            EntryKind::Rows => {
                let body = match compact::expand(body) {
                    Cow::Borrowed(_) => body.clone(),
                    Cow::Owned(plain) => plain.into(),
                };
                next.bytes += body.len();
                self.applied_this_tick += body.len();
                self.unstored_bytes += body.len();
                if let Some(warm_up) = &mut self.warm_up {
                    warm_up.push((index, body.clone()));
                }
                next.bodies.push(body);
            }
            EntryKind::Membership => return Some((index, Some(body.clone()))),
        }
        Some((index, None))
    }

    /// Whether what has been gathered is large enough or old enough for a checkpoint.
    #[inline]
    pub fn is_checkpoint_due(&self, ctx: &Context, backlog_limit: usize) -> bool {
        self.next.as_ref().is_some_and(|next| {
            let is_old = ctx.age >= next.due;
            next.bytes >= checkpoint_bytes(ctx, backlog_limit) || is_old && self.pending.is_empty()
        })
    }

    /// Sends the engine all that has been applied.
    #[inline(never)]
    pub fn checkpoint(&mut self, ctx: &mut Context) {
        let (Some(next), Some(position)) = (self.next.take(), self.applied) else { return };
        self.usual_bodies =
            (next.bodies.len() * 3 / 2).clamp(FEW_BODIES, MAX_PAGE_ENTRIES as usize);
        self.pending.push_back(Checkpoint {
            index: position.index,
            bytes: next.bytes,
            asked: ctx.age,
        });
        let applied =
            Applied { replica: ctx.replica, position, membership: ctx.membership.clone() };
        ctx.ask_disk(DiskOp::Checkpoint { bodies: next.bodies, applied });
    }

    pub fn on_stored(&mut self, index: u64) {
        while let Some(done) = self.pending.pop_front_if(|oldest| oldest.index <= index) {
            self.unstored_bytes -= done.bytes;
            self.stored = done.index;
        }
    }

    pub fn on_flushed(&mut self, index: u64) {
        self.flushed = self.flushed.max(index);
    }

    /// The first index and the size of the page to read back next. This replica's own need comes
    /// before that of a follower without which the group commits, whose first missing index `follower_needs` gives.
    pub fn next_page(
        &self,
        ctx: &Context,
        backlog_limit: usize,
        follower_needs: Option<u64>,
    ) -> Option<(u64, usize)> {
        if self.is_fetching() {
            return None;
        }
        let own = self.next_to_apply(ctx, backlog_limit);
        if let Some(first) = own.filter(|&next| next < ctx.log().tail_start()) {
            return Some((first, checkpoint_bytes(ctx, backlog_limit)));
        }
        let quota = ctx.tuning.message_bytes.min(self.catch_up_quota.unwrap_or(usize::MAX));
        Some((follower_needs.filter(|_| quota > 0)?, quota))
    }

    pub fn fetch(&mut self, ctx: &mut Context, first: u64, max_bytes: usize) {
        let last = ctx.log().tail_start().min(first + MAX_PAGE_ENTRIES) - 1;
        let fetch = ctx.rng.u64(..);
        self.fetching = Some(fetch);
        ctx.ask_disk(DiskOp::Fetch { fetch, first, last, max_bytes });
    }

    /// Returns the fetched entries that are still in the log, unless the fetch was abandoned.
    pub fn on_fetched(
        &mut self,
        ctx: &Context,
        fetch: u64,
        mut entries: Vec<Entry>,
    ) -> Option<Vec<Entry>> {
        self.fetching.take_if(|awaited| *awaited == fetch)?;
        let bytes = entries.iter().map(|entry| entry.body.len()).sum();
        self.catch_up_quota = self.catch_up_quota.map(|quota| quota.saturating_sub(bytes));
        // A new leader may have replaced some of them while they were being read.
        let is_current = |entry: &&Entry| ctx.position(entry.position.index) == entry.position;
        entries.truncate(entries.iter().take_while(is_current).count());
        Some(entries)
    }

    pub fn verify(&self, ctx: &Context) -> Consistency {
        let pending: usize = self.pending.iter().map(|checkpoint| checkpoint.bytes).sum();
        let bytes = pending + self.next.as_ref().map_or(0, |next| next.bytes);
        verify!(
            bytes == self.unstored_bytes,
            "{bytes} bytes are unstored, not {}",
            self.unstored_bytes
        );
        let Some(applied) = self.applied else { return Ok(()) };
        verify!(applied.index <= ctx.committed(), "{applied:?} is applied but not committed");
        verify!(
            ctx.position(applied.index) == applied,
            "the log does not carry on from {applied:?}"
        );
        verify!(self.stored <= applied.index, "{} is stored but not applied", self.stored);
        Ok(())
    }
}

fn checkpoint_bytes(ctx: &Context, backlog_limit: usize) -> usize {
    ctx.tuning.checkpoint_bytes.min(backlog_limit / 2)
}
