//! The keys that are in memory: loading them from the engine, and letting them go.
//!
//! This is a write-back cache with CLOCK [eviction]. A key stays until the engine has its last write,
//! so a load never returns anything stale. A request pins its keys for as long as it needs them.

mod commit;
mod eviction;
mod heads;
mod index;
mod keys;
mod new_receipts;
pub mod prefetch;
mod reservations;
pub mod tally;
mod warm_up;

use std::{collections::VecDeque, ops, time::Duration};

use slab::Slab;
use smallvec::{SmallVec, smallvec};
use tallyport_model::{
    Blob, Clock, HashMap, Instant, Slot, SlotRange, Timestamp,
    codec::{self, Malformed},
    coverage,
    protocol::{Attempt, RequestId},
    request::Receipt,
    rows::{Query, Range, Row},
    step::Timed,
};

pub use self::new_receipts::{ReceiptPlace, UnusedId, write_receipt};
use self::{
    heads::Heads,
    index::{Index, NameHash},
    keys::Keys,
    new_receipts::NewReceipts,
    reservations::Reservations,
};
pub use crate::limits::eviction::LOAD_STEPS;
use crate::{
    Effect, Engine, Tuning,
    cost::Cost,
    ids::{BatchId, CacheLoad, KeyId, LoadFor, LoadId},
    limits::{fields::LARGE_BYTES, mvcc_cache::MAX_REPEATED_NAME_BYTES},
    locks::LockId,
    mvcc::{
        census::{Census, ReadPoint},
        expiry_index::ExpiryIndex,
        fields::Discarded,
        header::{self, KeyMeta, Value},
        key::{Key, Part, versions::Undoing},
        overlay::Overlay,
        undo_log::{Chain, Undo, UndoLog},
    },
    outbox::Outbox,
    row_keys::{self, FieldKey, KeyRow, Space},
};

/// Something that waits for a load.
#[derive(Debug, Clone, Copy)]
pub enum BlockedRequest {
    Job(Attempt),
    Reader(RequestId),
    Intent(Attempt),
    /// It loads from its pin, and so only ever waits for a later turn.
    PinnedRead(u32),
    /// The changes that a standby cluster is applying.
    Standby,
    /// The key is loaded in case it will be wanted.
    Nobody,
}

pub type BlockedRequests = SmallVec<[BlockedRequest; 1]>;

/// When a write happened.
#[derive(Debug, Clone, Copy)]
pub struct Stamp {
    pub at: Timestamp,
    pub now: Instant,
    /// The batch that makes it certain: none for a Resolve, whose anchor has already logged it.
    pub certain_after: BatchId,
}

impl Stamp {
    /// For what this leader decides now, in the open batch.
    pub fn issue(clock: &mut Clock, outbox: &Outbox) -> Stamp {
        Stamp { at: clock.issue(), now: clock.now(), certain_after: outbox.open_batch() }
    }
}

/// Some commits of one turn, which are forgotten together.
struct Commits {
    made: Instant,
    /// Their entries in the undo log and in the census, and the bytes that they wrote.
    entries: usize,
    counted: usize,
    written: usize,
}

pub struct Cache {
    keys: Keys,
    data: Index,
    receipts: Index,
    new_receipts: NewReceipts,
    heads: Heads,
    /// Room for the head that is being evicted.
    encoded_head: Vec<u8>,
    /// How many loads the engine has answered on the spot since the cache was last trimmed for them.
    loads_at_once: usize,
    loads: Slab<(KeyId, Part)>,
    blocked_requests: HashMap<(KeyId, Part), BlockedRequests>,
    /// Recent commits, oldest first.
    commits: VecDeque<Commits>,
    /// How many entries the latest of them has in the undo log.
    latest_entries: usize,
    /// The keys of recent receipts. Each is pinned, and is evicted when it is forgotten.
    receipt_keys: VecDeque<(Instant, KeyId)>,
    /// What the commits wrote. A key stays in memory for as long as its commit is remembered.
    committed_bytes: usize,
    undo_log: UndoLog,
    pub census: Census,
    /// No key that is missing from both memory and the engine was deleted later than this.
    pub latest_deletion: Timestamp,
    /// Where the search for something to evict goes on.
    clock_hand: usize,
    /// How many keys exist, and those that were created in a batch that is not yet stored.
    pub key_count: u64,
    created: VecDeque<(BatchId, KeyId)>,
    /// While a split is under way, how the count has changed in the half that is to go.
    pub tally: Option<crate::mvcc::cache::tally::Tally>,
    pub expiry_index: ExpiryIndex,
    /// While a pin is being made: nothing written from this moment and batch on is forgotten.
    pub held_since: Option<(Instant, BatchId)>,
    /// Whether commits are recorded in the change log, together with the values that they replace.
    pub records_history: bool,
    stored: BatchId,
    key_bytes: usize,
    pub budget: usize,
    /// See [`Tuning::huge`](crate::Tuning::huge).
    pub huge: u64,
    /// See [`Tuning::max_request_memory`](crate::Tuning::max_request_memory).
    pub max_request_memory: usize,
    reservations: Reservations,
    /// These were all within the budget a moment ago, and each sweep frees a part of every one.
    discarded: Vec<Discarded>,
    /// The work that requests have done on these keys in this turn.
    pub cost: Cost,
}

impl Cache {
    fn new(highest_commit: Timestamp, key_count: u64) -> Cache {
        Cache {
            keys: Keys::default(),
            data: Index::default(),
            receipts: Index::default(),
            new_receipts: NewReceipts::default(),
            heads: Heads::default(),
            encoded_head: Vec::new(),
            loads_at_once: 0,
            loads: Slab::new(),
            blocked_requests: HashMap::default(),
            commits: VecDeque::new(),
            latest_entries: 0,
            receipt_keys: VecDeque::new(),
            committed_bytes: 0,
            undo_log: UndoLog::default(),
            census: Census::after(highest_commit, None),
            // mutant: watch_election
            latest_deletion: highest_commit,
            clock_hand: 0,
            key_count,
            created: VecDeque::new(),
            tally: None,
            expiry_index: ExpiryIndex::unknown(),
            held_since: None,
            records_history: false,
            stored: BatchId::NONE,
            key_bytes: 0,
            budget: 16 << 20,
            huge: u64::MAX,
            max_request_memory: usize::MAX,
            reservations: Reservations::default(),
            discarded: Vec::new(),
            cost: Cost::default(),
        }
    }

    /// An empty cache with this tuning's limits.
    pub fn tuned(tuning: &Tuning) -> Cache {
        let Tuning { huge, max_request_memory, .. } = *tuning;
        Cache { huge, max_request_memory, ..Cache::new(Timestamp(0), 0) }
    }

    /// The key of this name, which may not be loaded yet. Pin it before anything is evicted.
    pub fn find(&mut self, space: Space, name: &Blob) -> KeyId {
        let index = if space == Space::Data { &self.data } else { &self.receipts };
        let hash = NameHash::of(name);
        if let Some(id) = index.find(hash, |id| self.keys[id.0 as usize].name == *name) {
            self.keys[id.0 as usize].recently_used = true;
            return id;
        }
        let mut key = Key::new(space, name.clone());
        // mutant: new_receipt_is_found
        if space == Space::Receipts {
            self.new_receipts.fill(hash, &mut key);
        }
        if space == Space::Data {
            self.take_head_back(&mut key, hash);
        }
        self.key_bytes += key.bytes();
        let id = KeyId(self.keys.insert(key) as u32);
        let index = if space == Space::Data { &mut self.data } else { &mut self.receipts };
        index.insert(hash, id);
        id
    }

    /// As [`Cache::find`] for a key of data, if it lies in `range` and its head is in memory or at hand.
    #[inline(never)]
    pub fn find_loaded(
        &mut self,
        name: &[u8],
        range: SlotRange,
        engine: &mut Engine,
    ) -> Option<KeyId> {
        // Two names with one hash are left for the longer way.
        if let Some(id) = self.data.find(NameHash::of(name), |_| true)
            && let key = &mut self[id]
            && key.name.is(name)
            && key.has(&Part::Head)
            && range.contains(key.slot)
        {
            key.recently_used = true;
            return Some(id);
        }
        self.find_and_load(name, range, engine)
    }

    #[cold]
    fn find_and_load(
        &mut self,
        name: &[u8],
        range: SlotRange,
        engine: &mut Engine,
    ) -> Option<KeyId> {
        // mutant: loaded_at_once_in_range
        let id = range.contains(Slot::of(name)).then(|| self.find(Space::Data, &name.into()))?;
        self[id]
            .has(&Part::Head)
            .then_some(())
            .or_else(|| self.load_at_once(id, &Part::Head, engine))?;
        Some(id)
    }

    /// Loads one row, if the engine has it at hand. One that is malformed is left for a load to report.
    pub fn load_at_once(&mut self, id: KeyId, part: &Part, engine: &mut Engine) -> Option<()> {
        self.loads_at_once += 1;
        let rows = (!self.is_overgrown(id)).then(|| engine(&self.query_for(id, part)))??;
        self.take_rows(id, part, rows, None).ok()
    }

    /// Makes room for what has been [loaded at once](Cache::load_at_once), now that its request has ended.
    /// Returns whether anything was.
    #[inline]
    pub fn trim_for_loads(&mut self) -> bool {
        let loads = std::mem::take(&mut self.loads_at_once);
        if loads > 0 {
            self.trim(loads * LOAD_STEPS);
        }
        loads > 0
    }

    /// A key's version, if its head is in memory. Otherwise the engine's copy is current.
    pub fn version_of(&self, name: &Blob) -> Option<Timestamp> {
        let id = self.data.find(NameHash::of(name), |id| self[id].name == *name)?;
        self[id].has(&Part::Head).then_some(self[id].version)
    }

    /// The integer that this lock is on, if it is on one that is in memory.
    pub fn counter(&self, lock: &LockId) -> Option<i64> {
        self[lock.key].integer(lock.field.as_ref())
    }

    /// For an ID that may have outlived its pin.
    pub fn get(&self, id: KeyId) -> Option<&Key> {
        self.keys.get(id.0 as usize)
    }

    /// Whether the key is a hash that is loaded by pages, and deleted without loading or naming its
    /// fields. That depends on its head alone, so every leader judges alike.
    #[inline]
    pub fn is_huge(&self, id: KeyId) -> bool {
        let key = &self[id];
        let Value::Hash { fields, bytes } = key.value else { return false };
        fields > self.huge
            || bytes > LARGE_BYTES.get() as u64
            || fields as usize * key.name.len() > MAX_REPEATED_NAME_BYTES
    }

    /// What must be in memory, besides its head, before the key is deleted or replaced. A read that
    /// misses an old string just starts again, so that is loaded only for history, or for a pin that is
    /// being made.
    pub fn part_to_delete(&self, id: KeyId) -> Part {
        match self[id].value {
            Value::Hash { .. } if !self.is_huge(id) => Part::AllFields,
            Value::LongString { .. } if self.held_since.is_some() || self.records_history => {
                Part::LongString
            }
            _ => Part::Head,
        }
    }

    #[inline]
    pub fn pin(&mut self, id: KeyId) {
        self[id].pins += 1;
    }

    #[inline]
    pub fn unpin(&mut self, id: KeyId) {
        self[id].pins -= 1;
        if self[id].space == Space::Receipts {
            self.let_go(id);
        }
    }

    /// Evicts a key unless it is needed. A receipt is hardly ever wanted twice.
    #[inline(never)]
    pub fn let_go(&mut self, id: KeyId) {
        if self.may_evict(&self[id]) {
            self.evict(id);
        }
    }

    /// True if `part` is not in memory, in which case `blocked_request` is woken once it is.
    pub fn load(
        &mut self,
        id: KeyId,
        part: Part,
        blocked_request: BlockedRequest,
        outbox: &mut Outbox,
    ) -> bool {
        if self[id].has(&part) {
            return false;
        }
        if let Some(blocked_requests) = self.blocked_requests.get_mut(&(id, part.clone())) {
            blocked_requests.push(blocked_request);
            return true;
        }
        let query = self.query_for(id, &part);
        self[id].loads += 1;
        self.blocked_requests.insert((id, part.clone()), smallvec![blocked_request]);
        let load = CacheLoad(self.loads.insert((id, part)) as u32);
        outbox.send(Effect::Load { load: LoadId(LoadFor::Cache(load)), query });
        true
    }

    fn query_for(&self, id: KeyId, part: &Part) -> Query {
        let head = self[id].row();
        match part {
            Part::Head => Query::Row(Blob::new(&head)),
            Part::LongString => Query::Row(Blob::new(&row_keys::contents(&head))),
            Part::Field(field) => Query::Row(Blob::new(&row_keys::field(&head, field))),
            Part::AllFields => Query::Fields(Blob::new(&row_keys::contents(&head))),
            Part::Page { from, rows } => {
                let (from, prefix) = (row_keys::field(&head, from), row_keys::contents(&head));
                let (from, prefix) = (Blob::new(&from), Blob::new(&prefix));
                Query::Range(Box::new(Range {
                    from,
                    prefix,
                    until: None,
                    limit: *rows,
                    heads: false,
                }))
            }
        }
    }

    pub fn loaded(
        &mut self,
        load: CacheLoad,
        rows: Vec<Row>,
    ) -> Result<BlockedRequests, Malformed> {
        self.loaded_with(load, rows, |rows, _| rows)
    }

    /// As [`Cache::loaded`], but `correct` may change the engine's rows. It is also given the name of
    /// the last row of a page, unless no more follow.
    pub fn loaded_with(
        &mut self,
        load: CacheLoad,
        rows: Vec<Row>,
        correct: impl FnOnce(Vec<Row>, Option<&Blob>) -> Vec<Row>,
    ) -> Result<BlockedRequests, Malformed> {
        let (id, part) = self.loads.remove(load.0 as usize);
        let is_cut_short =
            matches!(part, Part::Page { rows: most, .. } if Range::is_full(most, &rows));
        let last = rows.last().filter(|_| is_cut_short).map(|row| row.name.clone());
        self[id].loads -= 1;
        self.take_rows(id, &part, correct(rows, last.as_ref()), last)?;
        Ok(self.blocked_requests.remove(&(id, part)).expect("every load has a blocked request"))
    }

    /// `last` is the name of the last row of a page, unless no more follow.
    fn take_rows(
        &mut self,
        id: KeyId,
        part: &Part,
        mut rows: Vec<Row>,
        last: Option<Blob>,
    ) -> Result<(), Malformed> {
        let latest_deletion = self.latest_deletion;
        self.change(id, |key| {
            match part {
                // mutant: heir_stale_head
                Part::Head if key.has(&Part::Head) => {
                    coverage::reached("the log overtakes a standby's load");
                }
                Part::Head => {
                    let decode = |row: Row| {
                        header::decode(&row.value).map_err(|error| error.in_row(&row.name))
                    };
                    let head = rows.pop().map(decode).transpose()?;
                    let (version, value, meta) =
                        head.unwrap_or((latest_deletion, Value::Missing, KeyMeta::default()));
                    if let (Space::Receipts, Some(receipt)) = (key.space, value.text()) {
                        codec::decode::<Receipt>(receipt)?;
                    }
                    key.set_head(version, value, meta);
                }
                Part::Field(field) => {
                    key.load_field(field.clone(), rows.pop().map(|row| row.value))
                }
                Part::LongString if key.has(&Part::LongString) => {}
                Part::LongString => {
                    let missing = || Malformed::new("a long string's row is missing");
                    key.value = Value::String(rows.pop().ok_or_else(missing)?.value);
                }
                Part::AllFields => {
                    key.fields.load_all(rows.first().map_or(&[], |row| &row.value))?;
                }
                Part::Page { from, .. } => {
                    load_fields(key, rows)?;
                    let last = last.as_deref().map(field_of).transpose()?.flatten();
                    let end = last.map_or(FieldKey::at(FieldKey::END), |it| it.successor());
                    key.fields.mark_known(from.clone(), end);
                }
            }
            Ok(())
        })
    }

    /// Takes a stored field that a step has deduced, as if it had been loaded.
    pub fn learn(&mut self, id: KeyId, field: FieldKey, value: Blob) {
        self.change(id, |key| key.load_field(field, Some(value)));
    }

    /// Notes the time that the latest commit, which was to this key at `at`, was told.
    pub fn note_told(&mut self, id: KeyId, at: Timestamp, time: Timestamp) {
        let told = Undo::Told { time, entries: self.latest_entries };
        self.keys[id.0 as usize].remember(at, told, &mut Undoing(&mut self.undo_log, id));
        self.commits.back_mut().expect("it follows a commit").entries += 1;
    }

    /// Has a receipt's key evicted once what is written now has been forgotten.
    fn keep_receipt(&mut self, id: KeyId, now: Instant) {
        self.pin(id);
        self.receipt_keys.push_back((now, id));
    }

    /// Whether any commit to this key is remembered.
    #[inline]
    pub fn is_recently_written(&self, key: &Key) -> bool {
        self.undo_log.has(key.past())
    }

    /// See [`Key::may_have_later_write`].
    pub fn may_have_later_write(
        &self,
        id: KeyId,
        timed: &Timed,
        is_chosen: impl Fn(&FieldKey) -> bool,
    ) -> bool {
        self[id].may_have_later_write(timed, is_chosen, &self.undo_log, &self.cost)
    }

    /// The key as it was at `at`, unless that is too long ago.
    pub fn rewind(&self, id: KeyId, at: Timestamp) -> Option<Overlay> {
        self[id].rewind(at, &self.undo_log, &self.cost)
    }

    /// The key as a request sees it, unless that is too long ago.
    #[inline]
    pub fn rewind_to(&self, id: KeyId, point: ReadPoint) -> Option<Overlay> {
        self.rewind(id, self.census.timestamp_for(id, point))
    }

    #[inline]
    pub fn bytes(&self) -> usize {
        self.key_bytes
            + self.heads.bytes()
            + self.new_receipts.bytes
            + self.undo_log.bytes
            + self.census.bytes()
    }

    /// The keys that the engine may not have heard of.
    pub fn unstored_keys(&self) -> impl Iterator<Item = KeyId> {
        self.created.iter().map(|(_, id)| *id)
    }

    pub fn note_stored(&mut self, batch: BatchId) {
        self.stored = batch;
        self.new_receipts.note_stored(batch);
        self.expiry_index.stored(batch);
        while self.created.pop_front_if(|(created_in, _)| *created_in <= batch).is_some() {}
    }

    pub fn stored(&self) -> BatchId {
        self.stored
    }

    /// Each key that has a history, perhaps many times.
    pub fn recently_written(&self) -> impl Iterator<Item = KeyId> {
        self.undo_log.keys()
    }

    /// Whether any receipt is in memory, as all are that the engine may lack.
    pub fn has_receipts(&self) -> bool {
        !self.new_receipts.is_empty()
            || self.receipts.keys().any(|id| self[id].value != Value::Missing)
    }

    /// Forgets every receipt, since others have been written past the cache. Returns whether it could.
    pub fn forget_receipts(&mut self) -> bool {
        let idle: Vec<_> = self.receipts.keys().filter(|&id| self.may_evict(&self[id])).collect();
        idle.into_iter().for_each(|id| self.evict(id));
        self.receipts.keys().next().is_none() && self.new_receipts.is_empty()
    }

    /// Forgets every key, unless one is in use, because the engine now holds `key_count` others.
    pub fn restart(&mut self, key_count: u64) -> bool {
        let is_idle =
            self.new_receipts.is_empty() && self.keys.iter().all(|(_, key)| self.may_evict(key));
        if is_idle {
            let latest_deletion =
                self.keys.iter().map(|(_, key)| key.version).fold(self.latest_deletion, Ord::max);
            *self = Cache {
                stored: self.stored,
                records_history: self.records_history,
                budget: self.budget,
                huge: self.huge,
                max_request_memory: self.max_request_memory,
                ..Cache::new(latest_deletion, key_count)
            };
        }
        is_idle
    }

    /// About how many commits are remembered.
    pub fn recent_commits(&self) -> usize {
        self.undo_log.len()
    }

    /// What the old versions take, with the values that replaced them.
    #[inline]
    pub fn history_bytes(&self) -> usize {
        self.undo_log.bytes + self.committed_bytes
    }

    /// Whether there is anything to [forget](Cache::forget).
    #[inline]
    pub fn has_history(&self) -> bool {
        !self.commits.is_empty() || !self.receipt_keys.is_empty() || !self.discarded.is_empty()
    }

    /// Whether it has memory to free that cannot wait.
    #[inline]
    pub fn needs_sweep(&self) -> bool {
        // mutant: idle_trim
        self.bytes() > self.budget
            || self.history_bytes() > self.budget / 4
            || !self.discarded.is_empty()
    }

    /// Forgets the versions that were overwritten more than `undo_log` ago, and younger ones too
    /// while they and the values that replaced them take more than `room`.
    /// A read that wanted them starts again.
    pub fn forget(&mut self, now: Instant, undo_log: Duration, room: usize) {
        self.discarded.retain_mut(|fields| !fields.free_some());
        let held = self.held_since.map(|(since, _)| since);
        while let Some(Commits { entries, counted, written, .. }) =
            self.commits.pop_front_if(|&mut Commits { made: at, .. }| {
                (at + undo_log <= now || self.undo_log.bytes + self.committed_bytes > room)
                    // mutant: pin_holds_versions
                    && held.is_none_or(|since| at < since)
            })
        {
            self.committed_bytes -= written;
            (0..counted).for_each(|_| self.census.forget_oldest());
            self.undo_log.forget(entries);
        }
        while let Some(&(at, id)) = self.receipt_keys.front()
            && (at + undo_log <= now || self[id].past() != Chain::default())
            && !self.is_recently_written(&self[id])
        {
            self.receipt_keys.pop_front();
            self.unpin(id);
        }
    }

    /// Changes a key in a way that may change its size.
    fn change<T>(&mut self, id: KeyId, change: impl FnOnce(&mut Key) -> T) -> T {
        let key = &mut self.keys[id.0 as usize];
        self.key_bytes -= key.bytes();
        let result = change(key);
        self.key_bytes += key.bytes();
        result
    }
}

/// `None` for the row of a long string that has taken the hash's place since the load began.
fn field_of(row: &[u8]) -> Result<Option<FieldKey>, Malformed> {
    Ok(if let (_, KeyRow::Field(field)) = row_keys::parse_row(row)? { Some(field) } else { None })
}

fn load_fields(key: &mut Key, rows: Vec<Row>) -> Result<(), Malformed> {
    for row in rows {
        if let Some(field) = field_of(&row.name)? {
            key.load_field(field, Some(row.value));
        }
    }
    Ok(())
}

impl ops::Index<KeyId> for Cache {
    type Output = Key;

    #[inline]
    fn index(&self, id: KeyId) -> &Key {
        &self.keys[id.0 as usize]
    }
}

impl ops::IndexMut<KeyId> for Cache {
    #[inline]
    fn index_mut(&mut self, id: KeyId) -> &mut Key {
        &mut self.keys[id.0 as usize]
    }
}
