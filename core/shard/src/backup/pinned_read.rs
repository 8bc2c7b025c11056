//! Reading a pinned snapshot: steps, and the pages of a backup.
//!
//! Rows come from the pin's view with its patch laid over them, and never from the leader's cache.
//! They can no longer change, so an answer waits for no intent or batch. It does wait for a round, since
//! a leader that has been deposed may not know that its reader's rights are gone. Steps count
//! against the [budget of the turn](crate::limits::turn_budget), like those of any other read.

use std::{collections::BTreeMap, ops::Bound};

use slab::Slab;
use tallyport_model::{
    Blob, Timestamp,
    codec::{self, Malformed},
    control::{Content, ControlResponse, Entry, Page, Pin},
    history::{Epoch, PieceRequest},
    rows::{Query, Range, Row, packed},
    step::Step,
};

use crate::{
    Effect,
    backup::pin::{PinnedSnapshot, Pins},
    context::{Caller, Context},
    eval::plan::{Limits, Plan},
    ids::{BatchId, CacheLoad, LoadFor, LoadId},
    limits::pinned_read::{MAX_PINNED_READS, PAGE_ROWS},
    mvcc::{
        cache::{BlockedRequest, Cache},
        census::ReadPoint,
        header::{self, Value},
    },
    outbox::Outbox,
    row_keys::{self, KeyRow, Space},
};

/// The reads and exports of pins that are waiting for the engine, or for a later turn.
#[derive(Default)]
pub struct PinnedReads {
    waiting: Slab<PinnedRead>,
}

struct PinnedRead {
    caller: Caller,
    pin: Pin,
    task: Task,
}

enum Task {
    Steps(Box<StepsRead>),
    /// The next page of a backup comes from these rows, and has this seal. Only a piece may be wanted.
    Export(Range, Epoch, Option<PieceRequest>),
}

struct StepsRead {
    plan: Plan,
    /// It holds only this read's keys, as they were at the pin.
    cache: Cache,
    /// How large a reply the coordinator is ready for.
    room: usize,
    loads: BTreeMap<CacheLoad, Query>,
    /// Whether the pin was gone when some rows arrived. The cache will then never have those rows,
    /// even if a late Fix makes the pin again.
    is_lost: bool,
}

impl PinnedReads {
    /// Runs steps on a pin. A reply of more than `room` bytes is only measured. Returns the
    /// read's index if it is ready for [`PinnedReads::run`].
    pub fn read(
        &mut self,
        caller: Caller,
        pin: Pin,
        steps: Vec<Step>,
        room: usize,
        pins: &Pins,
        ctx: &mut Context,
    ) -> Option<u32> {
        let mut cache = Cache::tuned(ctx.tuning);
        let plan = Plan::new(steps, None, &mut cache);
        let read = StepsRead { plan, cache, room, loads: BTreeMap::new(), is_lost: false };
        self.advance(caller, pin, Box::new(read), pins, ctx)
    }

    /// Fetches the page of a backup that begins at `bookmark`. It is loaded once its seal has been
    /// committed, so that no page is held for as long as the log takes.
    pub fn export(
        &mut self,
        caller: Caller,
        pin: Pin,
        (bookmark, piece): (Blob, Option<PieceRequest>),
        seal: Epoch,
        pins: &mut Pins,
        outbox: &mut Outbox,
    ) {
        let from = bookmark.max(Space::Data.prefix());
        let prefix = Blob::new(&from[..1]);
        if prefix > Space::Receipts.prefix() {
            return;
        }
        let Some(&PinnedSnapshot { view, .. }) = pins.frozen(pin) else {
            return outbox.send(caller.reply(ControlResponse::Lost));
        };
        if let Some(index) = self.index_for(caller) {
            let range = Range { from, prefix, until: None, limit: PAGE_ROWS.get(), heads: false };
            let query = Query::Range(Box::new(range.clone()));
            let load = Effect::LoadView { view, load: LoadId(LoadFor::Export(index)), query };
            pins.loads_await = outbox.open_batch();
            // mutant: backup_page_after_seal
            outbox.send_after(pins.loads_await, load);
            self.waiting.insert(PinnedRead { caller, pin, task: Task::Export(range, seal, piece) });
        }
    }

    /// Takes a read with no load in flight to its next loads. Returns its index if it needs no more.
    fn advance(
        &mut self,
        caller: Caller,
        pin: Pin,
        mut read: Box<StepsRead>,
        pins: &Pins,
        ctx: &mut Context,
    ) -> Option<u32> {
        let Some(&PinnedSnapshot { view, .. }) = pins.frozen(pin).filter(|_| !read.is_lost) else {
            ctx.outbox.send(caller.reply(ControlResponse::Lost));
            return None;
        };
        let StepsRead { plan, cache, room, loads, .. } = &mut *read;
        let was_admitted = plan.reserved() > 0;
        let mut wanted = Outbox::default();
        let limits = Limits::Read { room: *room };
        let is_ready = plan
            .load(BlockedRequest::Reader(caller.request_id), limits, cache, &mut wanted)
            .is_ok();
        if !is_ready
            && !was_admitted
            && !ctx.cache.has_room_to_load(self.reserved(), plan.reserved())
        {
            return None;
        }
        let index = self.index_for(caller)?;
        // The private cache asks for the engine's rows, but must be given the view's.
        loads.extend(wanted.ready.into_iter().map(|effect| match effect {
            Effect::Load { load: LoadId(LoadFor::Cache(load)), query } => (load, query),
            other => unreachable!("loading sent {other:?}"),
        }));
        for (&load, query) in &*loads {
            let load = LoadId(LoadFor::PinnedRead(index, load));
            ctx.outbox.send(Effect::LoadView { view, load, query: query.clone() });
        }
        self.waiting.insert(PinnedRead { caller, pin, task: Task::Steps(read) });
        is_ready.then_some(index)
    }

    /// Answers a read that has all its rows, and charges the turn for the work.
    pub fn run(&mut self, index: u32, ctx: &mut Context) {
        let PinnedRead { caller, task: Task::Steps(read), .. } =
            self.waiting.remove(index as usize)
        else {
            unreachable!("an export has no steps")
        };
        let report = report_of(&read.plan, &read.cache, read.room);
        ctx.outbox.send_confirmed(BatchId::NONE, caller.reply(report));
        ctx.cache.cost.include(&read.cache.cost);
    }

    /// The memory that the waiting reads have set aside.
    fn reserved(&self) -> usize {
        let reserved = |(_, read): (_, &PinnedRead)| match &read.task {
            Task::Steps(read) => read.plan.reserved(),
            Task::Export(..) => 0,
        };
        self.waiting.iter().map(reserved).sum()
    }

    /// Where the caller's read may wait. A slow read is sent again, and must not be done twice.
    fn index_for(&self, caller: Caller) -> Option<u32> {
        let is_new = self.waiting.iter().all(|(_, it)| it.caller.request_id != caller.request_id);
        (is_new && self.waiting.len() < MAX_PINNED_READS).then(|| self.waiting.vacant_key() as u32)
    }

    /// Takes the rows for a [`LoadFor::PinnedRead`]. Returns the read's index if it is ready to run.
    pub fn read_loaded(
        &mut self,
        index: u32,
        load: CacheLoad,
        rows: Vec<Row>,
        pins: &Pins,
        ctx: &mut Context,
    ) -> Result<Option<u32>, Malformed> {
        let PinnedRead { pin, task: Task::Steps(read), .. } = &mut self.waiting[index as usize]
        else {
            unreachable!("an export has no cache")
        };
        let query = read.loads.remove(&load).expect("a load is answered once");
        match pins.frozen(*pin).filter(|_| !read.is_lost) {
            Some(frozen) => {
                read.cache
                    .loaded_with(load, rows, |rows, last| frozen.correct(&query, rows, last))?;
            }
            None => read.is_lost = true,
        }
        if read.loads.is_empty()
            && let PinnedRead { caller, pin, task: Task::Steps(read) } =
                self.waiting.remove(index as usize)
        {
            return Ok(self.advance(caller, pin, read, pins, ctx));
        }
        Ok(None)
    }

    /// Takes the rows for a [`LoadFor::Export`]. The pin is released with the end of the last page.
    pub fn export_loaded(
        &mut self,
        index: u32,
        rows: Vec<Row>,
        ownership: &crate::split::Ownership,
        pins: &mut Pins,
        ctx: &mut Context,
    ) -> Result<(), Malformed> {
        let PinnedRead { caller, pin, task: Task::Export(range, seal, piece) } =
            self.waiting.remove(index as usize)
        else {
            unreachable!("only an export asks for a page")
        };
        let mut page =
            pins.frozen(pin).map(|frozen| frozen.page(pin.at, seal, &range, rows)).transpose()?;
        // A split leaves some of the child's receipts behind for a while.
        if let Some(page) = page.as_mut().filter(|_| ownership.end().is_some()) {
            page.entries.retain(|entry| !ownership.has_given_away(entry.slot()));
        }
        let is_last = page.as_ref().is_some_and(|page| page.next.is_none());
        let response = match (page, piece) {
            (Some(page), Some(piece)) => piece.cut_page(page),
            (page, _) => page.map_or(ControlResponse::Lost, ControlResponse::Page),
        };
        if is_last && !matches!(&response, ControlResponse::PagePiece(_, it) if !it.is_last()) {
            pins.release(pin.id, ctx);
        }
        ctx.outbox.send(caller.reply(response));
        Ok(())
    }
}

/// The answer to a read that has nothing more to load.
fn report_of(plan: &Plan, cache: &Cache, room: usize) -> ControlResponse {
    let large =
        |bytes: usize| ControlResponse::Large { bytes: bytes.try_into().unwrap_or(u32::MAX) };
    if let Some(bytes) = plan.excess().filter(|&bytes| bytes > room) {
        return large(bytes);
    }
    let Some(outputs) = plan.read(ReadPoint::NEWEST, cache) else { return ControlResponse::Lost };
    match outputs.size() {
        bytes if bytes > room => large(bytes),
        _ => ControlResponse::Outputs(outputs.into_reply()),
    }
}

impl PinnedSnapshot {
    /// What a query would have found at the pin: for a range, no further than the `last` row.
    fn correct(&self, query: &Query, rows: Vec<Row>, last: Option<&Blob>) -> Vec<Row> {
        match query {
            Query::Row(name) => self.apply_patch(rows, name, |other| other == name),
            Query::Prefix(prefix) => {
                self.apply_patch(rows, prefix, |name| name.starts_with(prefix))
            }
            Query::Fields(stem) => match packed::rows_in(stem, &rows) {
                Ok(fields) => {
                    let fields = self.correct(&Query::Prefix(stem.clone()), fields, None);
                    packed::answer_from(stem, &fields)
                }
                // The cache reports them.
                Err(_) => rows,
            },
            Query::Range(range) => self.apply_patch_to_range(range, rows, last),
            Query::Share(_) => rows,
        }
    }

    fn apply_patch_to_range(&self, range: &Range, rows: Vec<Row>, last: Option<&Blob>) -> Vec<Row> {
        self.apply_patch(rows, &range.from, |name| {
            name.starts_with(&range.prefix) && last.is_none_or(|last| name <= last)
        })
    }

    /// `rows` are all that the view has from `from` on, for as long as `within` holds.
    fn apply_patch(&self, rows: Vec<Row>, from: &Blob, within: impl Fn(&Blob) -> bool) -> Vec<Row> {
        let patched = self.patch.range::<Blob, _>((Bound::Included(from), Bound::Unbounded));
        let mut patched = patched.take_while(|(name, _)| within(name)).peekable();
        if patched.peek().is_none() {
            return rows;
        }
        let mut merged: BTreeMap<_, _> =
            rows.into_iter().map(|it| (it.name, Some(it.value))).collect();
        merged.extend(patched.map(|(name, value)| (name.clone(), value.clone())));
        merged.into_iter().filter_map(|(name, value)| Some(Row { name, value: value? })).collect()
    }

    fn page(
        &self,
        at: Timestamp,
        seal: Epoch,
        range: &Range,
        rows: Vec<Row>,
    ) -> Result<Page, Malformed> {
        let last =
            rows.last().filter(|_| Range::is_full(range.limit, &rows)).map(|row| row.name.clone());
        let mut next = match &last {
            Some(name) => Some(Blob::new(&row_keys::successor(name))),
            None => Some(Space::Receipts.prefix()).filter(|receipts| *receipts != range.prefix),
        };
        let mut rows = self.apply_patch_to_range(range, rows, last.as_ref()).into_iter().peekable();
        // The last page may have come from an earlier pin, and ended with the head of a key that has
        // since become a long string. The change log has that string.
        rows.next_if(|row| matches!(row_keys::parse_row(&row.name), Ok((_, KeyRow::LongString))));
        let (mut entries, mut bytes) = (Vec::new(), 0);
        while let Some(row) = rows.next() {
            // The patch may bring back far more than a page, and a page may end between a head and
            // its long string. The next then begins with this row.
            let entry = if bytes < Range::MAX_BYTES { entry(&row, &mut rows)? } else { None };
            let Some(entry) = entry else {
                next = Some(row.name);
                break;
            };
            bytes += codec::encoded_size(&entry);
            entries.push(entry);
        }
        Ok(Page { at, entries, next, retention_cutoff: self.retention_cutoff, seal })
    }
}

/// The entry that begins with this row, unless it is a long string whose own row does not follow.
fn entry(row: &Row, rest: &mut impl Iterator<Item = Row>) -> Result<Option<Entry>, Malformed> {
    let (name, which) = row_keys::parse_row(&row.name)?;
    let content = match which {
        KeyRow::Field(field) => Content::of_field(field, row.value.clone()),
        KeyRow::LongString => {
            return Err(Malformed::new("a long string has no header").in_row(&row.name));
        }
        KeyRow::Head => {
            let (_, value, meta) = header::decode(&row.value)?;
            let (kind, expires) = (meta.kind, meta.expires.map(Into::into));
            match value {
                Value::String(receipt) if row.name.starts_with(&Space::Receipts.prefix()) => {
                    Content::Receipt(codec::decode(&receipt)?)
                }
                Value::String(value) => Content::String { value, expires },
                Value::LongString { .. } => match rest.next() {
                    Some(text) => Content::String { value: text.value, expires },
                    None => return Ok(None),
                },
                Value::Hash { fields, bytes } => {
                    Content::Collection { size: fields, kind, expires, bytes }
                }
                Value::Missing => {
                    return Err(Malformed::new("a header has no value").in_row(&row.name));
                }
            }
        }
    };
    Ok(Some(Entry { name: name.into(), content }))
}
