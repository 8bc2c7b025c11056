//! One session of the copy: pages of rows from the engine, among the changes that the log makes to them.
//!
//! No snapshot is held. A page shows the engine at some moment after it was asked for, so it follows
//! only changes that the engine had by then, and all later ones follow it. Changes are puts and
//! deletes, so repeating those that a page already shows does no harm.
//!
//! After the last page, no batch is divided between chunks. So wherever the log of one of the child's
//! replicas then ends, it holds a state that the parent once had, and a recovery can keep it.

use std::{collections::VecDeque, ops::Range, time::Duration};

use bytes::Bytes;
use tallyport_model::{
    Address, Instant, Slot,
    codec::Malformed,
    coverage,
    rows::{Change, Changes, Row},
    split::{Chunk, Handover, Message, Progress, Session},
};

use super::{
    count::Count,
    rows::{self, Walk},
    send,
};
use crate::{
    Effect,
    context::Context,
    ids::{BatchId, LoadFor, LoadId, SplitLoad},
    limits::split_copy::{
        CHUNK_BYTES, IDLE_INTERVAL, MAX_LAG, MAX_LAG_AT_CUT, PAGE_ROWS, POLL_INTERVAL, TIMEOUT,
        WINDOW,
    },
    mvcc::cache::Cache,
    outbox::Outbox,
};

pub struct Transfer {
    session: Session,
    pub slots: Range<Slot>,
    /// The child's leader, as it last spoke.
    pub child: Address,
    pub count: Count,
    pages: Walk,
    is_loading: bool,
    next_page: Instant,
    /// The batch that was open when the last page arrived. No page shows a later one.
    whole_from: Option<BatchId>,
    /// Each batch's changes that are not yet in `unsent`, and the number of keys after it.
    changes: VecDeque<(BatchId, Vec<Bytes>, Option<u64>)>,
    unsent: VecDeque<(Bytes, Option<u64>)>,
    unacknowledged: VecDeque<(Instant, Chunk)>,
    /// The bytes in those three queues.
    lag: usize,
    next_number: u64,
    sent_at: Instant,
    progressed_at: Instant,
    resends: u32,
    /// When the last chunk was sent that left every replica of the child with a whole copy.
    whole_at: Option<Instant>,
    /// Whether the child has committed a whole copy.
    pub has_arrived: bool,
    pub next_poll: Instant,
    /// Whether the child serves already, so that its keys need only be counted.
    pub is_needless: bool,
}

impl Transfer {
    pub fn begin(
        session: Session,
        slots: Range<Slot>,
        has_round: bool,
        child: Address,
        now: Instant,
        ctx: &mut Context,
    ) -> Transfer {
        Transfer {
            session,
            child,
            count: Count::begin(session.count, slots.start, ctx),
            pages: Walk::of_copy(slots.start, has_round, PAGE_ROWS.get()),
            slots,
            is_loading: false,
            next_page: now,
            whole_from: None,
            changes: VecDeque::new(),
            unsent: VecDeque::from([(Bytes::new(), None)]),
            unacknowledged: VecDeque::new(),
            lag: 0,
            next_number: 0,
            sent_at: now,
            progressed_at: now,
            resends: 0,
            whole_at: None,
            has_arrived: false,
            next_poll: now,
            is_needless: false,
        }
    }

    pub fn is_named_by(&self, load: SplitLoad) -> bool {
        load == SplitLoad::Transfer(self.session.count)
    }

    /// Whether it cannot reach a cut. A restore writes past the cache, and ends by dropping the tally.
    pub fn has_failed(&self, now: Instant, ctx: &Context) -> bool {
        self.lag > MAX_LAG || now - self.progressed_at > TIMEOUT || ctx.cache.tally.is_none()
    }

    pub fn note_needless(&mut self, now: Instant) {
        (self.is_needless, self.progressed_at) = (true, now);
    }

    pub fn has_read_all(&self) -> bool {
        self.whole_from.is_some()
    }

    /// Whether the child has acknowledged anything within this time.
    pub fn is_moving(&self, within: Duration, now: Instant) -> bool {
        now - self.progressed_at <= within
    }

    /// Whether all of the child's replicas have lately had a whole copy.
    pub fn is_replicated(&self, now: Instant, within: Duration) -> bool {
        self.whole_at.is_some_and(|at| now - at <= within)
    }

    pub fn is_close_behind(&self) -> bool {
        self.lag <= MAX_LAG_AT_CUT
    }

    /// Takes a batch that has just been closed.
    pub fn follow(&mut self, batch: BatchId, entry: &[u8], cache: &Cache) {
        // mutant: split_batch_is_one_chunk
        let piece_bytes = if self.has_read_all() { usize::MAX } else { CHUNK_BYTES.get() };
        let pieces = self.select(Changes::decode(entry).flatten(), piece_bytes);
        if !pieces.is_empty() {
            self.changes.push_back((batch, pieces, self.count.keys(cache)));
        }
    }

    /// Encodes the changes that concern the child, in pieces of about this size.
    fn select<'a>(&mut self, all: impl Iterator<Item = Change<'a>>, bytes: usize) -> Vec<Bytes> {
        let (mut pieces, mut piece) = (Vec::new(), Changes::default());
        for change in all {
            let change = match change {
                // A page may have brought the row already.
                Change::Create { row, value } => Change::Put { row, value },
                other => other,
            };
            if rows::is_copied(rows::name_in(change), &self.slots) {
                piece.push(change);
                pieces.extend((piece.size() >= bytes).then(|| piece.take()));
            }
        }
        pieces.extend((piece.size() > 0).then(|| piece.take()));
        self.lag += pieces.iter().map(Bytes::len).sum::<usize>();
        pieces
    }

    pub fn loaded(
        &mut self,
        page: &[Row],
        now: Instant,
        ctx: &mut Context,
    ) -> Result<(), Malformed> {
        if !self.count.is_done() {
            return self.count.loaded(page, ctx);
        }
        self.is_loading = false;
        self.pages.advance(page);
        let puts = page.iter().map(|it| Change::Put { row: &it.name, value: &it.value });
        let pieces = self.select(puts, CHUNK_BYTES.get());
        self.unsent.extend(pieces.into_iter().map(|piece| (piece, None)));
        let bytes: usize = page.iter().map(Row::size).sum();
        self.next_page =
            self.next_page + Duration::from_secs_f64(bytes as f64 / ctx.tuning.split_rate as f64);
        self.next_poll = self.next_poll.min(self.next_page.max(now));
        self.whole_from = self.pages.position().is_none().then(|| ctx.outbox.open_batch());
        Ok(())
    }

    /// Takes the child's report. Returns whether it has any chunk of this session.
    pub fn acknowledge(&mut self, from: Address, progress: Progress, now: Instant) -> bool {
        if std::mem::replace(&mut self.child, from) != from {
            self.resends = 0;
        }
        if progress.session != self.session {
            return false;
        }
        let is_logged = |(_, chunk): &mut (Instant, Chunk)| chunk.number < progress.chunks;
        while let Some((sent_at, chunk)) = self.unacknowledged.pop_front_if(is_logged) {
            self.lag -= chunk.changes.len();
            (self.progressed_at, self.resends) = (now, 0);
            self.has_arrived |= chunk.keys.is_some();
            self.whole_at = chunk.keys.and(progress.is_replicated.then_some(sent_at));
        }
        progress.chunks > 0
    }

    /// Reads and sends all that is due.
    pub fn poll(&mut self, now: Instant, ctx: &mut Context) {
        self.next_poll = now + POLL_INTERVAL;
        self.count.poll(ctx);
        if self.is_needless {
            return;
        }
        self.release_changes(now, ctx);
        if self.count.is_done()
            && !self.is_loading
            && self.unsent.is_empty()
            && self.next_page <= now
            && let Some(query) = self.pages.next_page()
        {
            // Time that a late poll has lost is made up for, but no more.
            let earliest = Instant(now.0.saturating_sub(POLL_INTERVAL.as_nanos() as u64));
            (self.is_loading, self.next_page) = (true, self.next_page.max(earliest));
            let load = LoadId(LoadFor::Split(SplitLoad::Transfer(self.session.count)));
            ctx.outbox.send(Effect::Load { load, query });
        }
    }

    fn release_changes(&mut self, now: Instant, ctx: &mut Context) {
        let is_due = |(batch, ..): &mut (BatchId, _, _)| match self.whole_from {
            Some(_) => ctx.outbox.has_committed(*batch),
            None => !self.is_loading && *batch <= ctx.cache.stored(),
        };
        while let Some((batch, pieces, keys)) = self.changes.pop_front_if(is_due) {
            self.unsent.extend(pieces.into_iter().map(|piece| (piece, None)));
            let (_, last) = self.unsent.back_mut().expect("only a batch with changes is kept");
            *last = keys.filter(|_| self.whole_from.is_some_and(|from| batch >= from));
        }
        let is_idle = self.unsent.is_empty() && self.unacknowledged.is_empty();
        if is_idle && now - self.sent_at >= IDLE_INTERVAL {
            // The open batch may have changed the count, and then holds a change that will follow.
            let is_exact =
                self.has_read_all() && self.changes.is_empty() && !self.has_open_changes(ctx);
            self.unsent.push_back((Bytes::new(), self.count.keys(ctx.cache).filter(|_| is_exact)));
        }
        self.send_chunks(now, ctx);
    }

    fn has_open_changes(&mut self, ctx: &Context) -> bool {
        let lag = self.lag;
        self.select(Changes::decode(ctx.outbox.open_changes()).flatten(), usize::MAX);
        std::mem::replace(&mut self.lag, lag) > lag
    }

    fn send_chunks(&mut self, now: Instant, ctx: &mut Context) {
        let timeout = ctx.tuning.resend * (2 << self.resends.min(3));
        if !self.unacknowledged.is_empty() && now - self.sent_at.max(self.progressed_at) >= timeout
        {
            coverage::reached("split: chunks are sent again");
            (self.sent_at, self.resends) = (now, self.resends + 1);
            for (_, chunk) in &self.unacknowledged {
                ctx.outbox.send(send(self.child, Message::Chunk(self.session, chunk.clone())));
            }
        }
        while self.unacknowledged.len() < WINDOW
            && let Some(chunk) = self.next_chunk()
        {
            self.sent_at = now;
            ctx.outbox.send(send(self.child, Message::Chunk(self.session, chunk.clone())));
            self.unacknowledged.push_back((now, chunk));
        }
    }

    /// Joins small pieces, so that a long round trip does not limit how many batches are followed.
    fn next_chunk(&mut self) -> Option<Chunk> {
        let (mut changes, mut keys) = self.unsent.pop_front()?;
        let mut joined = Vec::new();
        while let Some((piece, later)) = (self.unsent)
            .pop_front_if(|(it, _)| changes.len() + joined.len() + it.len() <= CHUNK_BYTES.get())
        {
            joined.extend_from_slice(&piece);
            keys = later;
        }
        if !joined.is_empty() {
            changes = [&changes[..], &joined].concat().into();
        }
        self.next_number += 1;
        Some(Chunk { number: self.next_number - 1, changes, keys })
    }

    /// Ends the session with the changes of the open batch, and then the child's own ledger.
    pub fn finish(mut self, ledger: Bytes, outbox: &Outbox, cache: &Cache) -> Handover {
        self.follow(outbox.open_batch(), outbox.open_changes(), cache);
        let pieces = self.changes.drain(..).flat_map(|(_, pieces, _)| pieces);
        // mutant: split_hands_over_the_tail
        self.unsent.extend(pieces.chain([ledger]).map(|piece| (piece, None)));
        let mut chunks: Vec<_> = self.unacknowledged.drain(..).map(|(_, chunk)| chunk).collect();
        chunks.extend(std::iter::from_fn(|| self.next_chunk()));
        Handover { session: self.session, chunks }
    }
}
