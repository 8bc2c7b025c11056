//! Reading a pinned snapshot: steps, surveys, and the pages of a backup.
//!
//! Rows come from the pin's view with its patch laid over them, and never from the leader's cache.
//! They can no longer change, so an answer waits for no intent, batch or round.

use std::{collections::BTreeMap, ops::Bound};

use tallyport_model::{
    Blob, Threshold, Timestamp,
    codec::{self, Malformed},
    order::{Content, Entry, Page, Pin, Report},
    protocol::ToCoordinator,
    rows::{Query, Range, Row},
    step::Step,
    survey::{Scope, Survey},
};

use crate::{
    Effect, Leader,
    backup::pin::{Caller, PinnedSnapshot},
    eval::plan::{Limits, Plan},
    mvcc::{
        cache::{BlockedRequest, Cache},
        header::{self, Value},
    },
    outbox::Outbox,
    row_keys::{self, KeyRow, Space},
};

/// A visit's loads are numbered from here: its place, and then 32 bits for its own number.
pub const FIRST_LOAD: u64 = 1 << 62;
/// Further reads of pins are dropped, and their coordinators ask again.
const MAX_PINNED_READS: usize = 256;
/// A page ends with this many rows, if it has not reached [`Range::MAX_BYTES`]. Trades wait while
/// a worker converts it.
const PAGE_ROWS: Threshold = Threshold::new(1024, 40);

/// A read that waits for rows.
pub struct PinnedRead {
    caller: Caller,
    pin: Pin,
    /// The loads in flight, by their own numbers.
    asked: BTreeMap<u64, Query>,
    /// The steps to run, with a cache of their own. An export has neither.
    reading: Option<Box<(Plan, Cache)>>,
    /// How large a reply a read's coordinator is ready for. An export has no such limit.
    room: Option<usize>,
}

impl Leader {
    pub(crate) fn read_pinned(&mut self, caller: Caller, pin: Pin, steps: Vec<Step>, room: usize) {
        let mut cache = Cache::tuned(&self.tuning);
        let reading = Some(Box::new((Plan::new(steps, None, &mut cache), cache)));
        self.pinned_read(PinnedRead {
            caller,
            pin,
            asked: BTreeMap::new(),
            reading,
            room: Some(room),
        });
    }

    pub(crate) fn export(&mut self, caller: Caller, pin: Pin, bookmark: Blob) {
        let from = bookmark.max(Space::Data.prefix());
        let prefix = Blob::new(&from[..1]);
        if prefix <= Space::Receipts.prefix() {
            let range = Range { from, prefix, limit: PAGE_ROWS.get(), heads: false };
            let asked = BTreeMap::from([(0, Query::Range(Box::new(range)))]);
            self.pinned_read(PinnedRead { caller, pin, asked, reading: None, room: None });
        }
    }

    pub(crate) fn survey_pinned(&mut self, caller: Caller, pin: Pin, scope: Scope) {
        let Some(frozen) = self.pins.frozen(pin) else {
            return self.outbox.send(caller.reply(Report::Lost));
        };
        let Scope::Names { from, count } = scope else {
            let survey = Survey { others: frozen.key_count, ..Survey::default() };
            let message = ToCoordinator::Surveyed { call: caller.call, survey };
            return self.outbox.send(Effect::Reply { to: caller.from, message });
        };
        // The view may lack the keys that were deleted just after the pin.
        let patched = frozen.patch.range(Blob::new(&row_keys::heads_from(from))..);
        let data = patched.take_while(|(name, _)| name.starts_with(&Space::Data.prefix()));
        let heads =
            data.filter_map(|(name, row)| row.as_ref().and(row_keys::parse_head(name).ok()));
        let found = heads.map(|(cursor, key)| (cursor, key.into())).collect();
        self.list(caller, Some(pin), from, count, found);
    }

    /// Takes a visit with no load in flight to its reply, or to its next loads.
    fn pinned_read(&mut self, mut pinned_read: PinnedRead) {
        let Some(&PinnedSnapshot { view, .. }) = self.pins.frozen(pinned_read.pin) else {
            return self.outbox.send(pinned_read.caller.reply(Report::Lost));
        };
        if let (Some((plan, cache)), Some(room)) =
            (pinned_read.reading.as_deref_mut(), pinned_read.room)
        {
            let (mut wanted, was_admitted) = (Outbox::default(), plan.reserved() > 0);
            let limits = Limits::Read { room };
            if plan.load(
                BlockedRequest::Reader(pinned_read.caller.call),
                limits,
                cache,
                &mut wanted,
            ) == 0
            {
                return self.outbox.send(pinned_read.caller.reply(report_of(plan, cache, room)));
            }
            let others = self.pinned_reads.iter().filter_map(|(_, other)| other.reading.as_deref());
            let held = others.map(|(plan, _)| plan.reserved()).sum();
            if !was_admitted && !self.cache.has_room_to_load(held, plan.reserved()) {
                return;
            }
            pinned_read.asked.extend(wanted.ready.into_iter().map(|effect| match effect {
                Effect::Load { load, query } => (load, query),
                other => unreachable!("loading sent {other:?}"),
            }));
        }
        // A slow read is sent again, and must not then be done twice.
        let is_new =
            self.pinned_reads.iter().all(|(_, it)| it.caller.call != pinned_read.caller.call);
        if is_new && self.pinned_reads.len() < MAX_PINNED_READS {
            let first = FIRST_LOAD + ((self.pinned_reads.vacant_key() as u64) << 32);
            for (own, query) in &pinned_read.asked {
                self.outbox.send(Effect::LoadView {
                    view,
                    load: first + own,
                    query: query.clone(),
                });
            }
            self.pinned_reads.insert(pinned_read);
        }
    }

    pub(crate) fn pinned_read_loaded(
        &mut self,
        load: u64,
        rows: Vec<Row>,
    ) -> Result<(), Malformed> {
        let (place, own) = (((load - FIRST_LOAD) >> 32) as usize, u64::from(load as u32));
        let query = self.pinned_reads[place].asked.remove(&own).expect("a load is answered once");
        let frozen = self.pins.frozen(self.pinned_reads[place].pin);
        if let (Some(frozen), Query::Range(range), None) =
            (frozen, &query, self.pinned_reads[place].room)
        {
            let page = frozen.page(range, rows)?;
            self.outbox.send(self.pinned_reads.remove(place).caller.reply(Report::Page(page)));
            return Ok(());
        }
        let pinned_read = &mut self.pinned_reads[place];
        if let (Some(frozen), Some((_, cache))) = (frozen, pinned_read.reading.as_deref_mut()) {
            cache.loaded_with(own, rows, |rows, last| frozen.correct(&query, rows, last))?;
        } else {
            // Its cache will never have these rows, even if a late Fix makes the pin again.
            pinned_read.reading = None;
        }
        if pinned_read.asked.is_empty() {
            let pinned_read = self.pinned_reads.remove(place);
            match pinned_read.reading {
                Some(_) => self.pinned_read(pinned_read),
                None => self.outbox.send(pinned_read.caller.reply(Report::Lost)),
            }
        }
        Ok(())
    }
}

/// The answer to a read that has nothing more to load.
fn report_of(plan: &Plan, cache: &Cache, room: usize) -> Report {
    let bulky = |bytes: usize| Report::Bulky { bytes: bytes.try_into().unwrap_or(u32::MAX) };
    if let Some(bytes) = plan.excess().filter(|&bytes| bytes > room) {
        return bulky(bytes);
    }
    let Some(outputs) = plan.read(Timestamp(u64::MAX), cache) else { return Report::Lost };
    match outputs.size() {
        bytes if bytes > room => bulky(bytes),
        _ => Report::Outputs(outputs.into_reply()),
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
            Query::Range(range) => self.apply_patch_to_range(range, rows, last),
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

    fn page(&self, range: &Range, rows: Vec<Row>) -> Result<Page, Malformed> {
        let last =
            rows.last().filter(|_| Range::is_full(range.limit, &rows)).map(|row| row.name.clone());
        let mut next = match &last {
            Some(name) => Some(Blob::new(&row_keys::successor(name))),
            None => Some(Space::Receipts.prefix()).filter(|receipts| *receipts != range.prefix),
        };
        let mut rows = self.apply_patch_to_range(range, rows, last.as_ref()).into_iter();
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
        Ok(Page { entries, next, horizon: self.horizon })
    }
}

/// The entry that begins with this row, unless it is a long string whose own row does not follow.
fn entry(row: &Row, rest: &mut impl Iterator<Item = Row>) -> Result<Option<Entry>, Malformed> {
    let (name, which) = row_keys::parse_row(&row.name)?;
    let content = match which {
        KeyRow::Field(field) => Content::Field { field: field.into(), value: row.value.clone() },
        KeyRow::LongText => return Err(Malformed),
        KeyRow::Head => {
            let (_, value, meta) = header::decode(&row.value)?;
            let (is_set, expires) = (meta.is_set, meta.expires.map(Into::into));
            match value {
                Value::Text(receipt) if row.name.starts_with(&Space::Receipts.prefix()) => {
                    Content::Receipt(codec::decode(&receipt)?)
                }
                Value::Text(value) => Content::Text { value, expires },
                Value::LongText { .. } => match rest.next() {
                    Some(text) => Content::Text { value: text.value, expires },
                    None => return Ok(None),
                },
                Value::Hash { fields, bytes } => {
                    Content::Collection { size: fields, is_set, expires, bytes }
                }
                Value::Missing => return Err(Malformed),
            }
        }
    };
    Ok(Some(Entry { name: name.into(), content }))
}
