//! Serving a coordinator's queries about history.
//!
//! A scan of the feed stops at the **resolved timestamp**, at or below which no record can still
//! appear. That is a read like any other. It is below every open intent, this leader commits above its
//! own clock, and the logged read-timestamp bound keeps every successor above it too.
//!
//! Writes never wait for a query, and a query leaves nothing behind once it is answered.

use slab::Slab;
use tallyport_model::{
    Address, Blob, Clock, Instant, Timestamp,
    codec::Malformed,
    control::ControlResponse,
    coverage,
    history::{Epoch, PieceRequest, Position, QueryResult, Selection, ShardQuery, ShardReport},
    protocol::Attempt,
    rows::{Range, Row},
};

use super::{
    History,
    key_walk::KeyWalk,
    pages::PendingLoad,
    scan::{Gaps, Scan},
    seek::Seek,
};
use crate::{
    context::{Caller, Context},
    ids::LoadFor,
    limits::queries::{MAX_QUERIES, MAX_RUNNING, MAX_WAIT, POLL_INTERVAL},
    outbox::Letter,
    txn::intents::Intents,
};

#[derive(Default)]
pub struct Queries {
    waiting: Vec<Waiting>,
    next_poll: Instant,
    running: Slab<Running>,
    gaps: Gaps,
}

/// A query that waits for its turn, and for the end of the intents whose commits it must not miss.
struct Waiting {
    caller: Caller,
    query: ShardQuery,
    piece: Option<PieceRequest>,
    intents: Vec<Attempt>,
    /// For the first page of a key's history, the timestamp above which it lists nothing.
    newest: Option<Timestamp>,
    arrived: Instant,
}

/// A query that has one load in flight.
struct Running {
    caller: Caller,
    reader: Reader,
    load: PendingLoad,
}

enum Reader {
    Scan(Scan),
    Seek(Seek),
    Key(Box<KeyWalk>),
}

impl Queries {
    pub fn deadline(&self) -> Option<Instant> {
        (!self.waiting.is_empty()).then_some(self.next_poll)
    }

    /// A slow query is sent again, and must not be done twice.
    fn has_room_for(&self, caller: Caller) -> bool {
        let waiting = self.waiting.iter().map(|it| it.caller);
        let mut callers = waiting.chain(self.running.iter().map(|(_, it)| it.caller));
        self.waiting.len() + self.running.len() < MAX_QUERIES
            && callers.all(|other| other.request_id != caller.request_id)
    }
}

impl Waiting {
    /// Once the intents that a key had at the query's arrival have ended, the clock is above all of
    /// its acknowledged commits, and the page stops there. Adds that have prepared meanwhile may still
    /// commit below that, and below one that has been applied, so they are awaited too.
    fn bound_first_page(&mut self, clock: &Clock, intents: &Intents) {
        let is_first_page = matches!(&self.query, ShardQuery::Key(it) if it.cursor.is_none());
        if is_first_page && self.intents.is_empty() && self.newest.is_none() {
            self.newest = Some(clock.reading());
            // mutant: history_no_gap
            self.intents = intents_awaited_by(&self.query, intents);
        }
    }
}

/// A transaction is acknowledged before its intents are resolved.
fn intents_awaited_by(query: &ShardQuery, intents: &Intents) -> Vec<Attempt> {
    match query {
        ShardQuery::Key(query) => intents.matching(|_, intent| intent.writes(&query.key)),
        ShardQuery::Scan { selection: Selection::Only(positions), .. } => {
            intents.matching(|attempt, _| {
                positions.iter().any(|chosen| Position::of(attempt, chosen.at) == *chosen)
            })
        }
        // The clock has passed `last`, so whatever prepares from now on commits after it.
        ShardQuery::Scan { selection: Selection::Through(last, excluded), .. } => {
            intents.matching(|attempt, intent| {
                // mutant: backup_awaits_intents
                attempt.start_ts <= *last && !excluded.contains(intent.anchor)
            })
        }
        _ => Vec::new(),
    }
}

impl History {
    pub fn query(
        &mut self,
        caller: Caller,
        query: ShardQuery,
        piece: Option<PieceRequest>,
        clock: &mut Clock,
        ctx: &mut Context,
    ) {
        // An idle shard would otherwise hold the feed back for as long as its clock was behind.
        clock.observe(caller.request_id.issued_at);
        if let ShardQuery::Scan { selection: Selection::Through(last, excluded), .. } = &query {
            clock.observe(*last);
            self.pass_over_intents(excluded, *last, ctx);
        }
        if let ShardQuery::Configure(seconds) = query {
            if seconds > 0 && !self.can_record(ctx.intents) {
                return;
            }
            self.configure(caller.request_id, seconds, clock, ctx);
        }
        if let ShardQuery::Epochs(first, last) = query {
            let epochs = self.seal_through(first, last, clock, ctx);
            return self.report_history(caller, QueryResult::None, epochs, clock, ctx);
        }
        if matches!(query, ShardQuery::Configure(_) | ShardQuery::Status) || !self.is_recording() {
            return self.report_history(caller, QueryResult::None, Vec::new(), clock, ctx);
        }
        if self.queries.has_room_for(caller) {
            let intents = intents_awaited_by(&query, ctx.intents);
            let waiting =
                Waiting { caller, query, piece, intents, newest: None, arrived: clock.now() };
            self.start_query(waiting, clock, ctx);
        }
    }

    /// An intent has dropped some keys and kept the rest, so the history of the former waits no longer.
    pub fn stop_awaiting(&mut self, attempt: Attempt, is_dropped: impl Fn(&Blob) -> bool) {
        for waiting in &mut self.queries.waiting {
            if matches!(&waiting.query, ShardQuery::Key(query) if is_dropped(&query.key)) {
                waiting.intents.retain(|&other| other != attempt);
            }
        }
    }

    /// Leaves the queries that have yet to start unanswered, and returns who asked.
    pub fn drop_waiting_queries(&mut self) -> Vec<Address> {
        self.queries.waiting.drain(..).map(|waiting| waiting.caller.from).collect()
    }

    pub(super) fn resume_queries(&mut self, clock: &Clock, ctx: &mut Context) {
        for waiting in std::mem::take(&mut self.queries.waiting) {
            if clock.now() < waiting.arrived + MAX_WAIT {
                self.start_query(waiting, clock, ctx);
            }
        }
    }

    fn start_query(&mut self, mut waiting: Waiting, clock: &Clock, ctx: &mut Context) {
        waiting.intents.retain(|attempt| ctx.intents.contains(attempt));
        // A backup's request holds room on its node that other backups need.
        if matches!(waiting.query, ShardQuery::Scan { selection: Selection::Through(..), .. })
            && ctx.intents.is_any_stalled(&waiting.intents, clock.now())
        {
            return ctx.outbox.send(waiting.caller.reply(ControlResponse::Full));
        }
        waiting.bound_first_page(clock, ctx.intents);
        let is_busy = self.queries.running.len() >= MAX_RUNNING.get();
        // mutant: feed_inherited_pages
        // mutant: history_awaits_intents
        if is_busy || !waiting.intents.is_empty() || !ctx.has_stored_inherited() {
            coverage::reached("history: a query waits");
            // Any other query that awaits an intent needs its anchor's answer too.
            if matches!(waiting.query, ShardQuery::Key(_)) {
                waiting.intents.iter().for_each(|attempt| ctx.intents.note_awaited(attempt));
            }
            self.queries.next_poll = clock.now() + POLL_INTERVAL;
            return self.queries.waiting.push(waiting);
        }
        let kept_after = self.settings.kept_after;
        let (reader, range) = match waiting.query {
            ShardQuery::Scan { after, selection, max_bytes } => {
                let through = match &selection {
                    Selection::Partition(_) | Selection::Ahead(_) => {
                        Position::end_of(ctx.intents.resolved_timestamp(clock))
                    }
                    Selection::Only(positions) => positions.last().copied().unwrap_or_default(),
                    Selection::Through(last, _) => Position::end_of(*last),
                };
                let mut scan = Scan::new(after, through, selection, max_bytes);
                scan.piece = waiting.piece;
                let is_in_gap = self.queries.gaps.answer(&mut scan);
                if is_in_gap {
                    coverage::reached("history: a scan is answered from a known gap");
                }
                let range = scan.start().filter(|_| !is_in_gap);
                (Reader::Scan(scan), range)
            }
            ShardQuery::Seek(time) => {
                let seek = Seek::new(time, &self.settings, ctx.intents.resolved_timestamp(clock));
                let range = seek.next_range();
                (Reader::Seek(seek), range)
            }
            ShardQuery::Key(query) => {
                let version = ctx.cache.version_of(&query.key);
                let (walk, range) =
                    KeyWalk::start(query, version, kept_after, waiting.newest, self.born_at);
                (Reader::Key(Box::new(walk)), range)
            }
            ShardQuery::Configure(_) | ShardQuery::Status | ShardQuery::Epochs(..) => {
                unreachable!("these read nothing")
            }
        };
        self.load_or_answer(waiting.caller, reader, range, clock, ctx)
            .expect("it has read nothing");
    }

    /// Takes the rows for a [`LoadFor::HistoryQuery`].
    pub fn query_loaded(
        &mut self,
        index: u32,
        rows: Vec<Row>,
        clock: &Clock,
        ctx: &mut Context,
    ) -> Result<(), Malformed> {
        let Running { caller, mut reader, load } = self.queries.running.remove(index as usize);
        let loaded = load.finish(rows);
        let range = match &mut reader {
            Reader::Scan(scan) => scan.advance(loaded)?,
            Reader::Seek(seek) => seek.advance(loaded)?,
            Reader::Key(walk) => walk.advance(loaded)?,
        };
        self.load_or_answer(caller, reader, range, clock, ctx)?;
        if self.queries.running.len() < MAX_RUNNING.get() {
            self.resume_queries(clock, ctx);
        }
        Ok(())
    }

    fn load_or_answer(
        &mut self,
        caller: Caller,
        mut reader: Reader,
        range: Option<Range>,
        clock: &Clock,
        ctx: &mut Context,
    ) -> Result<(), Malformed> {
        if let Some(range) = range {
            let purpose = LoadFor::HistoryQuery(self.queries.running.vacant_key() as u32);
            let share =
                if let Reader::Scan(scan) = &reader { scan.share_from(&range) } else { None };
            let (load, effect) = match share {
                Some(share) => self.pages.prepare_share(share, purpose, ctx.outbox),
                None => self.pages.prepare_load(range, purpose, ctx.outbox),
            };
            match &mut reader {
                // All that a backup is to copy has been applied by now. So it waits for the log and for
                // a majority before it loads anything, and holds no records meanwhile.
                Reader::Scan(scan) if scan.is_for_backup() && scan.seal.is_none() => {
                    scan.seal = Some(self.seal_epoch(clock, ctx.outbox));
                    // mutant: backup_loads_after_seal
                    self.send_once_confirmed(effect, clock, ctx);
                }
                _ => ctx.outbox.send(effect),
            }
            self.queries.running.insert(Running { caller, reader, load });
            return Ok(());
        }
        // Only an intent that a partial backup passed over can have added a record since its seal.
        if let Reader::Scan(Scan { seal: Some(seal), .. }) = reader
            // mutant: backup_reseals_late_commit
            && self.settings.leases.late_commit <= seal.through
            && let Reader::Scan(scan) = reader
        {
            let report = self.history_report(scan.finish()?, vec![seal], clock, ctx);
            ctx.outbox.send(caller.reply(report));
            return Ok(());
        }
        let epochs = if let Reader::Scan(scan) = &reader {
            self.seal_scan(scan, clock, ctx)
        } else {
            vec![]
        };
        let result = match reader {
            Reader::Scan(scan) => {
                self.queries.gaps.note(&scan);
                scan.finish()?
            }
            Reader::Seek(seek) => seek.finish(),
            Reader::Key(walk) => walk.finish(),
        };
        self.report_history(caller, result, epochs, clock, ctx);
        Ok(())
    }

    /// Returns the [epochs](ShardReport::epochs) for a scan that has ended.
    ///
    /// The feed needs no new seal for an intent that was resolved after the last one. The decision
    /// came before its anchor's seal, which the same cursor covers. A backup asks the shards at
    /// different times, so its seal must follow all that it copies.
    fn seal_scan(&mut self, scan: &Scan, clock: &Clock, ctx: &mut Context) -> Vec<Epoch> {
        match scan.selection {
            Selection::Only(_) => Vec::new(),
            Selection::Through(..) => vec![self.seal_epoch(clock, ctx.outbox)],
            Selection::Partition(_) | Selection::Ahead(_) => {
                self.seal_through(scan.after.at, scan.through.max(scan.after).at, clock, ctx)
            }
        }
    }

    /// Returns the epochs that cover these timestamps, with a new seal if they need one.
    fn seal_through(
        &mut self,
        first: Timestamp,
        last: Timestamp,
        clock: &Clock,
        ctx: &mut Context,
    ) -> Vec<Epoch> {
        if self.epochs.sealed() < last {
            self.seal_epoch(clock, ctx.outbox);
        }
        self.epochs.covering(first, last).to_vec()
    }

    fn report_history(
        &mut self,
        caller: Caller,
        result: QueryResult,
        epochs: Vec<Epoch>,
        clock: &Clock,
        ctx: &mut Context,
    ) {
        let report = self.history_report(result, epochs, clock, ctx);
        self.reply_once_confirmed(caller, report, clock, ctx);
    }

    fn history_report(
        &self,
        result: QueryResult,
        epochs: Vec<Epoch>,
        clock: &Clock,
        ctx: &Context,
    ) -> ControlResponse {
        let (status, head) = (self.status(clock), ctx.txn_records.marks().highest_commit);
        ControlResponse::History(Box::new(ShardReport { status, result, head, epochs }))
    }

    /// Answers once the log has committed all that was read, and a majority has confirmed this leader.
    pub(super) fn reply_once_confirmed(
        &mut self,
        caller: Caller,
        response: ControlResponse,
        clock: &Clock,
        ctx: &mut Context,
    ) {
        self.send_once_confirmed(caller.reply(response), clock, ctx);
    }

    fn send_once_confirmed(&mut self, effect: impl Into<Letter>, clock: &Clock, ctx: &mut Context) {
        // mutant: feed_read_bound
        ctx.txn_records.cover(clock.reading(), ctx.tuning, ctx.outbox);
        let open = ctx.outbox.open_batch();
        let unlogged =
            ctx.outbox.size() + ctx.txn_records.unlogged_bytes() + self.pages.unlogged_bytes();
        let batch = if unlogged > 0 { open } else { open.previous() };
        // mutant: feed_committed_only
        ctx.outbox.send_confirmed(batch, effect);
    }
}
