//! Scan and counting a shard's keys.
//!
//! A key that exists is in the engine, or was created in a batch that the engine lacks, or is being
//! created by an intent. A scan notes the last two kinds first and then reads the engine, so a
//! key that moves from one kind to the next meanwhile is not missed.

use tallyport_model::{
    Address, Blob, HashSet, Threshold,
    codec::Malformed,
    order::Pin,
    probe,
    protocol::{Attempt, ToCoordinator},
    rows::{Query, Range, Row},
    survey::{Cursor, Scope, Survey},
};

use crate::{
    Effect, Leader,
    backup::pin::Caller,
    mvcc::{cache::KeyId, header::Value, key::Part},
    row_keys::{self, Space},
};

/// A scan's loads are numbered from here, far above the cache's.
pub const FIRST_LOAD: u64 = 1 << 63;
/// Further scans are dropped, and their coordinators ask again.
const MAX_SCANS: usize = 256;
/// A scan that asks for more keys than this gets this many.
const MAX_NAMES: Threshold = Threshold::new(2048, 5);

pub struct Scan {
    caller: Caller,
    pin: Option<Pin>,
    start: Cursor,
    count: usize,
    found: Vec<(Cursor, Blob)>,
}

impl Leader {
    pub(crate) fn survey(&mut self, from: Address, call: Attempt, scope: Scope) {
        match scope {
            _ if self.restoration.is_under_way() => {}
            Scope::Count => self.count_keys(from, call),
            Scope::Names { from: start, count } => {
                let unstored = self.keys_in_doubt().chain(self.cache.unstored_keys());
                let named = unstored.map(|id| &self.cache[id]).map(|key| {
                    probe::reached("a scan meets a key that the engine may lack");
                    (Cursor::of(key.slot, &key.name), key.name.clone())
                });
                let found = named.filter(|(cursor, _)| *cursor >= start).collect();
                self.list(Caller { from, call }, None, start, count, found);
            }
        }
    }

    /// Lists the engine's keys, or a pin's view's, together with those already `found`.
    pub(crate) fn list(
        &mut self,
        caller: Caller,
        pin: Option<Pin>,
        start: Cursor,
        count: u32,
        found: Vec<(Cursor, Blob)>,
    ) {
        if self.scans.len() < MAX_SCANS {
            let count = (count as usize).clamp(1, MAX_NAMES.get());
            self.read_heads(
                Scan { caller, pin, start, count, found },
                &row_keys::heads_from(start),
            );
        }
    }

    /// Those that an intent may create or delete. It may have committed and been acknowledged.
    fn keys_in_doubt(&self) -> impl Iterator<Item = KeyId> {
        let requests = self.intents.values().flat_map(|intent| &intent.requests);
        let written = requests.filter(|it| it.mode.writes()).map(|it| it.lock.key);
        written.filter(|&id| self.cache[id].space == Space::Data)
    }

    fn count_keys(&mut self, from: Address, call: Attempt) {
        let mut survey = Survey { others: self.cache.key_count, ..Survey::default() };
        for id in self.keys_in_doubt().collect::<HashSet<_>>() {
            let key = &self.cache[id];
            // An inherited intent is soon settled, and the coordinator will ask again.
            if !key.has(&Part::Head) {
                return;
            }
            survey.others = survey.others.saturating_sub((key.value != Value::Missing).into());
            survey.names.push(key.name.clone());
        }
        let message = ToCoordinator::Surveyed { call, survey };
        self.outbox.send_confirmed(self.outbox.open_batch(), Effect::Reply { to: from, message });
    }

    fn read_heads(&mut self, scan: Scan, from: &[u8]) {
        let (from, prefix, limit) = (Blob::new(from), Space::Data.prefix(), scan.limit());
        let query = Query::Range(Box::new(Range { from, prefix, limit, heads: true }));
        let load = FIRST_LOAD + self.scans.vacant_key() as u64;
        self.outbox.send(match scan.pin.map(|pin| self.pins.frozen(pin)) {
            None => Effect::Load { load, query },
            Some(Some(frozen)) => Effect::LoadView { view: frozen.view, load, query },
            Some(None) => return,
        });
        self.scans.insert(scan);
    }

    pub(crate) fn heads_loaded(&mut self, load: u64, rows: Vec<Row>) -> Result<(), Malformed> {
        let mut scan = self.scans.remove((load - FIRST_LOAD) as usize);
        for row in &rows {
            let (cursor, key) = row_keys::parse_head(&row.name)?;
            scan.found.push((cursor, key.into()));
        }
        // More keys may share the last row's cursor, so the scan is whole only below that.
        let mut next = None;
        if let Some(last) = rows.last().filter(|_| Range::is_full(scan.limit(), &rows)) {
            next = Some(row_keys::parse_head(&last.name)?.0);
            if next == Some(scan.start) {
                probe::reached("a scan's keys all share a cursor");
                self.read_heads(scan, &row_keys::after(&last.name));
                return Ok(());
            }
        }
        let Caller { from: to, call } = scan.caller;
        let message = ToCoordinator::Surveyed { call, survey: scan.finish(next) };
        self.outbox.send_confirmed(0, Effect::Reply { to, message });
        Ok(())
    }
}

impl Scan {
    /// One more than is wanted, to learn where to go on.
    fn limit(&self) -> usize {
        self.count + 1
    }

    fn finish(mut self, whole_below: Option<Cursor>) -> Survey {
        self.found.sort_unstable();
        self.found.dedup();
        let surplus = self.found.iter().skip(self.count).map(|(cursor, _)| *cursor);
        let enough_below = surplus.into_iter().find(|&cursor| cursor > self.start);
        let next = whole_below.into_iter().chain(enough_below).min();
        self.found.retain(|(cursor, _)| next.is_none_or(|next| *cursor < next));
        Survey { names: self.found.into_iter().map(|(_, name)| name).collect(), others: 0, next }
    }
}
