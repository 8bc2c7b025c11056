//! Listing and counting a shard's keys.
//!
//! A key that exists is in the engine, or was created in a batch that the engine lacks, or is being
//! created by an intent. A listing notes the last two kinds first and then reads the engine, so a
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

/// A listing's loads are numbered from here, far above the cache's.
pub const FIRST_LOAD: u64 = 1 << 63;
/// Further listings are dropped, and their coordinators ask again.
const MAX_LISTINGS: usize = 256;
/// A listing that asks for more keys than this gets this many.
const MAX_NAMES: Threshold = Threshold::new(2048, 5);

pub struct Listing {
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
                let unstored = self.keys_in_doubt().chain(self.cache.newborn());
                let named = unstored.map(|id| &self.cache[id]).map(|key| {
                    probe::reached("a listing meets a key that the engine may lack");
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
        if self.listings.len() < MAX_LISTINGS {
            let count = (count as usize).clamp(1, MAX_NAMES.get());
            self.read_heads(
                Listing { caller, pin, start, count, found },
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
        let mut survey = Survey { others: self.cache.population, ..Survey::default() };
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

    fn read_heads(&mut self, listing: Listing, from: &[u8]) {
        let (from, prefix, limit) = (Blob::new(from), Space::Data.prefix(), listing.limit());
        let query = Query::Range(Box::new(Range { from, prefix, limit, heads: true }));
        let load = FIRST_LOAD + self.listings.vacant_key() as u64;
        self.outbox.send(match listing.pin.map(|pin| self.pins.frozen(pin)) {
            None => Effect::Load { load, query },
            Some(Some(frozen)) => Effect::LoadView { view: frozen.view, load, query },
            Some(None) => return,
        });
        self.listings.insert(listing);
    }

    pub(crate) fn heads_loaded(&mut self, load: u64, rows: Vec<Row>) -> Result<(), Malformed> {
        let mut listing = self.listings.remove((load - FIRST_LOAD) as usize);
        for row in &rows {
            let (cursor, key) = row_keys::parse_head(&row.name)?;
            listing.found.push((cursor, key.into()));
        }
        // More keys may share the last row's cursor, so the listing is whole only below that.
        let mut next = None;
        if let Some(last) = rows.last().filter(|_| Range::is_full(listing.limit(), &rows)) {
            next = Some(row_keys::parse_head(&last.name)?.0);
            if next == Some(listing.start) {
                probe::reached("a listing's keys all share a cursor");
                self.read_heads(listing, &row_keys::after(&last.name));
                return Ok(());
            }
        }
        let Caller { from: to, call } = listing.caller;
        let message = ToCoordinator::Surveyed { call, survey: listing.finish(next) };
        self.outbox.send_confirmed(0, Effect::Reply { to, message });
        Ok(())
    }
}

impl Listing {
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
