//! Listing a shard's keys, and counting those of a pinned snapshot.
//!
//! A key that exists is in the engine, or was created in a batch that the engine lacks, or is being
//! created by an intent. A scan notes the last two kinds first and then reads the engine, so a
//! key that moves from one kind to the next meanwhile is not missed. Only a hash can move the other
//! way, when it loses its last field before the commit that gave it another is resolved. The scans
//! that are waiting for the engine are told of those. Any other key is created above the timestamp
//! that the scan reports.

use slab::Slab;
use tallyport_model::{
    Address, Blob, Clock, Slot, Timestamp,
    codec::Malformed,
    control::{ControlResponse, Pin},
    coverage,
    key_scan::{CROWDED_COUNT, Cursor, FEW_NAMES, KeyScan, MAX_NAME_BYTES, Scope},
    protocol::ToCoordinator,
    rows::{Query, Range, Row},
};

use crate::{
    Effect,
    backup::pin::Pins,
    context::{Caller, Context},
    ids::{BatchId, LoadFor, LoadId},
    limits::keyspace_scan::{MAX_NAMES, MAX_SCANS, NAME_OVERHEAD},
    mvcc::key::Key,
    outbox::{Letter, Outbox},
    row_keys::{self, Space},
};

/// The scans that are waiting for the engine.
#[derive(Default)]
pub struct Scans {
    waiting: Slab<Scan>,
}

struct Scan {
    caller: Caller,
    pin: Option<Pin>,
    /// See [`Scans::scan`].
    since: Option<(Timestamp, BatchId)>,
    start: Cursor,
    count: usize,
    /// What the keys that share its first cursor may take. Its coordinator has room for no more.
    room: usize,
    /// How many more rows each load asks for, among keys that share a cursor.
    extra_rows: usize,
    found: Vec<(Cursor, Blob)>,
    /// Keys from this slot on are a child's, though the engine may still have them.
    end: Option<Slot>,
    /// Whether the shard has split since it began, so that the engine may have lost some of its keys.
    is_outdated: bool,
}

impl Scans {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Lists the shard's keys as they are now. An intent may create or delete a key that it writes, and
    /// may have been acknowledged already. No other commit can come at or below the clock's reading, once
    /// the batch that covers that has committed.
    pub fn scan(
        &mut self,
        caller: Caller,
        scope: Scope,
        end: Option<Slot>,
        clock: &Clock,
        ctx: &mut Context,
    ) {
        let Scope::Names { from, count } = scope else { return };
        let since =
            (clock.reading(), ctx.txn_records.cover(clock.reading(), ctx.tuning, ctx.outbox));
        let (cache, requests) =
            (&*ctx.cache, ctx.intents.values().flat_map(|intent| &intent.requests));
        let locked = requests.filter(|it| it.mode.writes()).map(|it| it.lock.key);
        let in_doubt = locked.filter(|&id| cache[id].space == Space::Data);
        let unstored = in_doubt.chain(cache.unstored_keys()).map(|id| {
            coverage::reached("a scan meets a key that the engine may lack");
            (Cursor::of(cache[id].slot, &cache[id].name), cache[id].name.clone())
        });
        let found = unstored.filter(|(cursor, _)| *cursor >= from).collect();
        let scan = Scan { since: Some(since), end, ..Scan::new(caller, None, from, count, found) };
        self.start(scan, None, ctx.outbox);
    }

    /// Leaves every scan of the present keys unanswered, and returns who asked.
    pub fn drop_unpinned(&mut self) -> Vec<Address> {
        let unpinned = self.waiting.iter_mut().filter(|(_, scan)| scan.pin.is_none());
        unpinned
            .map(|(_, scan)| {
                scan.is_outdated = true;
                scan.caller.from
            })
            .collect()
    }

    /// Takes a hash that has vanished under an intent, and so may leave the engine without having ended.
    pub fn note_emptied(&mut self, key: &Key) {
        for (_, scan) in self.waiting.iter_mut().filter(|(_, scan)| scan.pin.is_none()) {
            let entry = (Cursor::of(key.slot, &key.name), key.name.clone());
            if entry.0 >= scan.start && !scan.found.contains(&entry) {
                scan.found.push(entry);
            }
        }
    }

    /// Lists or counts the keys of a pinned snapshot.
    pub fn scan_pinned(
        &mut self,
        caller: Caller,
        pin: Pin,
        scope: Scope,
        pins: &Pins,
        outbox: &mut Outbox,
    ) {
        let Some(frozen) = pins.frozen(pin) else {
            return outbox.send(caller.reply(ControlResponse::Lost));
        };
        let Scope::Names { from, count } = scope else {
            let count = KeyScan { others: frozen.key_count, ..KeyScan::default() };
            return outbox.send_confirmed(BatchId::NONE, reply(caller, count));
        };
        // The view may lack the keys that were deleted just after the pin.
        let patched = frozen.patch.range(Blob::new(&row_keys::heads_from(from))..);
        let data = patched.take_while(|(name, _)| name.starts_with(&Space::Data.prefix()));
        let heads =
            data.filter_map(|(name, row)| row.as_ref().and(row_keys::parse_head(name).ok()));
        let found = heads.map(|(cursor, key)| (cursor, key.into())).collect();
        // mutant: split_pin_skips_frozen_rows
        let scan = Scan { end: frozen.end, ..Scan::new(caller, Some(pin), from, count, found) };
        self.start(scan, Some(frozen.view), outbox);
    }

    fn start(&mut self, scan: Scan, view: Option<u64>, outbox: &mut Outbox) {
        if self.waiting.len() < MAX_SCANS {
            let from = row_keys::heads_from(scan.start);
            self.load_heads(scan, &from, view, outbox);
        }
    }

    /// Asks for the next heads, from a pin's view if there is one and otherwise from the engine.
    fn load_heads(&mut self, scan: Scan, from: &[u8], view: Option<u64>, outbox: &mut Outbox) {
        let (from, prefix, limit) = (Blob::new(from), Space::Data.prefix(), scan.limit());
        let query = Query::Range(Box::new(Range { from, prefix, until: None, limit, heads: true }));
        let load = LoadId(LoadFor::Scan(self.waiting.insert(scan) as u32));
        outbox.send(match view {
            None => Effect::Load { load, query },
            Some(view) => Effect::LoadView { view, load, query },
        });
    }

    /// Takes the rows for a [`LoadFor::Scan`].
    pub fn loaded(
        &mut self,
        index: u32,
        rows: Vec<Row>,
        pins: &Pins,
        outbox: &mut Outbox,
    ) -> Result<(), Malformed> {
        let mut scan = self.waiting.remove(index as usize);
        if scan.is_outdated {
            return Ok(());
        }
        for row in &rows {
            let (cursor, key) = row_keys::parse_head(&row.name)?;
            scan.found.push((cursor, key.into()));
        }
        let shared = scan.found.iter().filter(|(cursor, _)| *cursor == scan.start);
        if shared.map(|(_, name)| name.len() + NAME_OVERHEAD).sum::<usize>() > scan.room {
            let key_scan = KeyScan { next: Some(scan.start), ..KeyScan::default() };
            outbox.send_confirmed(BatchId::NONE, reply(scan.caller, key_scan));
            return Ok(());
        }
        // More keys may share the last row's cursor, so the scan is whole only below that.
        let mut next = None;
        if let Some(last) = rows.last().filter(|_| Range::is_full(scan.limit(), &rows)) {
            next = Some(row_keys::parse_head(&last.name)?.0);
            if next == Some(scan.start) {
                coverage::reached("a scan's keys all share a cursor");
                // Each load is as long as all before it, so that there are few of them.
                scan.extra_rows = scan.found.len().min(MAX_NAMES.get());
                let view = scan.pin.and_then(|pin| pins.frozen(pin)).map(|frozen| frozen.view);
                // A scan whose pin has gone is dropped, and its coordinator asks again.
                if view.is_some() || scan.pin.is_none() {
                    self.load_heads(scan, &row_keys::after(&last.name), view, outbox);
                }
                return Ok(());
            }
        }
        let batch = scan.since.map_or(BatchId::NONE, |(_, batch)| batch);
        outbox.send_confirmed(batch, reply(scan.caller, scan.finish(next)));
        Ok(())
    }
}

fn reply(Caller { from: to, request_id }: Caller, key_scan: KeyScan) -> Letter {
    Letter::Reply { to, message: ToCoordinator::KeysScanned { request_id, key_scan } }
}

impl Scan {
    fn new(
        caller: Caller,
        pin: Option<Pin>,
        start: Cursor,
        count: u32,
        found: Vec<(Cursor, Blob)>,
    ) -> Scan {
        let room = count.clamp(FEW_NAMES, CROWDED_COUNT) as usize * MAX_NAME_BYTES;
        let count = (count as usize).clamp(1, MAX_NAMES.get());
        Scan {
            caller,
            pin,
            since: None,
            start,
            count,
            room,
            extra_rows: 0,
            found,
            end: None,
            is_outdated: false,
        }
    }

    /// One more than is wanted, to learn where to go on.
    fn limit(&self) -> usize {
        self.count + self.extra_rows + 1
    }

    fn finish(mut self, whole_below: Option<Cursor>) -> KeyScan {
        let is_owned = |cursor: &Cursor| self.end.is_none_or(|end| cursor.slot() < end);
        let whole_below = whole_below.filter(is_owned);
        self.found.retain(|(cursor, _)| is_owned(cursor));
        self.found.sort_unstable();
        self.found.dedup();
        let surplus = self.found.iter().skip(self.count).map(|(cursor, _)| *cursor);
        let enough_below = surplus.into_iter().find(|&cursor| cursor > self.start);
        let next = whole_below.into_iter().chain(enough_below).min();
        self.found.retain(|(cursor, _)| next.is_none_or(|next| *cursor < next));
        let shards = Vec::from_iter(self.since.map(|(since, _)| (self.start.slot(), since)));
        let names = self.found.into_iter().map(|(_, name)| name).collect();
        KeyScan { names, others: 0, next, shards }
    }
}
