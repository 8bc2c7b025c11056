//! Counting the keys that the child will have, while they are being written.
//!
//! The cache keeps a [`Tally`] of the keys created and deleted in those slots since the count began.
//! Each batch logs it, so a view of the engine says how much of the tally its own heads include.

use tallyport_model::{
    Blob, Slot,
    codec::{self, Malformed},
    rows::{Query, Row},
};

use super::rows::Walk;
use crate::{
    Effect,
    context::Context,
    ids::{BatchId, LoadFor, LoadId, SplitLoad},
    limits::split_count::PAGE_ROWS,
    mvcc::cache::{Cache, tally::Tally},
    row_keys,
};

/// Pins number their views from one.
const FIRST_VIEW: u64 = 1 << 63;

pub struct Count {
    session: u64,
    state: State,
    heads: Walk,
    /// The heads that have been seen, less the tally that the view has.
    base: i64,
}

#[derive(PartialEq)]
enum State {
    /// The engine has yet to store this batch, which is the first that has the tally.
    Storing(BatchId),
    Opening,
    ReadingTally,
    ReadingHeads,
    Done,
}

impl Count {
    pub fn begin(session: u64, at: Slot, ctx: &mut Context) -> Count {
        ctx.cache.tally = Some(Tally { from: at, change: 0 });
        let batch = ctx.outbox.open_batch();
        ctx.outbox.expedite(batch);
        let heads = Walk::of_heads(at, PAGE_ROWS.get());
        Count { session, state: State::Storing(batch), heads, base: 0 }
    }

    /// How many keys those slots have now, once that is known.
    pub fn keys(&self, cache: &Cache) -> Option<u64> {
        let tally = cache.tally.filter(|_| self.is_done())?;
        Some((self.base + tally.change).max(0) as u64)
    }

    pub fn is_done(&self) -> bool {
        self.state == State::Done
    }

    /// Call this as each batch is closed.
    pub fn log_tally(&self, ctx: &mut Context) {
        if let (State::Storing(_) | State::Opening, Some(tally)) = (&self.state, ctx.cache.tally) {
            ctx.outbox.put(row_keys::TALLY, &tally.change);
        }
    }

    pub fn poll(&mut self, ctx: &mut Context) {
        if matches!(self.state, State::Storing(batch) if batch <= ctx.cache.stored()) {
            self.state = State::Opening;
            ctx.outbox.send(Effect::OpenView { view: self.view() });
        }
    }

    pub fn view_opened(&mut self, view: u64, ctx: &mut Context) {
        if view == self.view() {
            self.state = State::ReadingTally;
            self.load(Query::Row(Blob::new(row_keys::TALLY)), ctx);
        }
    }

    pub fn loaded(&mut self, rows: &[Row], ctx: &mut Context) -> Result<(), Malformed> {
        if self.state == State::ReadingTally {
            let row = rows.first().ok_or_else(|| Malformed::new("a split's tally is missing"))?;
            (self.base, self.state) = (-codec::decode::<i64>(&row.value)?, State::ReadingHeads);
        } else {
            self.base += rows.len() as i64;
            self.heads.advance(rows);
        }
        match self.heads.next_page() {
            Some(query) => self.load(query, ctx),
            None => self.close(ctx),
        }
        Ok(())
    }

    /// Releases the view, if it has one.
    pub fn close(&mut self, ctx: &mut Context) {
        let state = std::mem::replace(&mut self.state, State::Done);
        if !matches!(state, State::Storing(_) | State::Done) {
            ctx.outbox.send(Effect::CloseView { view: self.view() });
        }
    }

    fn view(&self) -> u64 {
        FIRST_VIEW + self.session
    }

    fn load(&self, query: Query, ctx: &mut Context) {
        let load = LoadId(LoadFor::Split(SplitLoad::Transfer(self.session)));
        ctx.outbox.send(Effect::LoadView { view: self.view(), load, query });
    }
}
