//! Bringing what a plan needs into memory, within limits.
//!
//! Heads come first. They are small, and say how large the rest is, so a plan that would load or
//! return too much is refused before it has. The rest is then loaded in *load batches*, each bounded in
//! rows and in bytes, once the cache has set memory aside for it. Other requests run between those.

use std::collections::BTreeSet;

use smallvec::{SmallVec, smallvec};
use tallyport_model::{
    HashSet,
    step::{MAX_VALUE_BYTES, MAX_WRITE_REPLY_BYTES, Op, Step},
};

use super::{
    Plan, Spent,
    memo::Memo,
    need::{self, Need},
};
use crate::{
    Engine,
    eval::{edit, ordered::Purpose, probe, sample::Draws},
    ids::KeyId,
    limits::{
        cost::MAX_OUTPUT_BYTES,
        eval_edit::MAX_SLICE_BYTES,
        eval_plan::MAX_STEPS,
        fields::MAX_PACKED_FIELDS,
        ordered::MAX_LACKED_ROWS,
        plan_load::{
            LARGE_READ_BYTES, LOAD_BATCH_BYTES, LOAD_BATCH_ROWS, MAX_WHOLE_LOAD_BYTES,
            MAX_WHOLE_LOAD_FIELDS, MEMORY_PER_REPLY_BYTE, ROOM_PER_OUTPUT,
        },
        plan_need::COPIES_OF_AN_EDIT,
        sample::MAX_DRAWN,
    },
    mvcc::{
        cache::{BlockedRequest, Cache},
        fields::{MAX_PACKED_BYTES, Name},
        header::Value,
        key::{Key, Part},
    },
    outbox::Outbox,
    row_keys::{self, FieldKey},
    wait::Wait,
};

/// What a plan is loaded for, which sets its limits.
#[derive(Clone, Copy)]
pub enum Limits {
    /// A read whose coordinator has made so much room.
    Read {
        room: usize,
    },
    Write,
    /// The writes of an intent that has committed. They passed the limits once, and cannot fail.
    Replay,
}

/// How far a plan's loading has come.
#[derive(Default)]
pub struct Progress {
    /// Whether it is waiting for loads, and meanwhile keeps its keys from shedding fields.
    is_loading: bool,
    /// Whether it has been put in the cache's queue for memory. Only its turn wakes it from there.
    has_queued: bool,
    /// The memory that is set aside for it, once it has been admitted.
    reserved: Option<usize>,
    /// How many of its heads, and of its steps, are known to be in memory, and what those take.
    heads: usize,
    head_bytes: usize,
    steps: usize,
    field_bytes: usize,
    demand: Demand,
    /// See [`Plan::replaced_by`].
    replaced_by: SmallVec<[u32; 4]>,
    excess: Option<usize>,
    /// The rows that the last trial of its steps lacked, and that are still to be asked for.
    lacked: Vec<(KeyId, Part)>,
}

/// What a plan will cost, as far as its keys' heads tell.
#[derive(Default, Clone, Copy)]
struct Demand {
    memory: usize,
    /// What its single fields would take if each were of the average size. Nothing is refused on
    /// this guess.
    guessed_memory: usize,
    reply: usize,
    /// How many values and fields it returns.
    outputs: usize,
    /// The most fields that it may draw, counting each once.
    drawn_fields: usize,
    deletes_in_bulk: bool,
}

impl Demand {
    /// The room that a coordinator must make for a read. Besides its reply, a large read counts for
    /// the memory that it takes here, and for the work of handling each thing that it returns.
    #[inline]
    fn room(&self) -> usize {
        let if_large = |bytes| if bytes > LARGE_READ_BYTES.get() { bytes } else { 0 };
        let handling = if_large(self.outputs * ROOM_PER_OUTPUT);
        (self.reply + handling).max(if_large(self.memory) / MEMORY_PER_REPLY_BYTE)
    }
}

type LoadBatch = SmallVec<[(KeyId, Part); 4]>;

impl Plan {
    /// Asks for whatever the steps need that is not in memory. If `blocked_request` need not wait, the
    /// plan can run, or else has an [excess](Plan::excess).
    #[inline]
    pub fn load(
        &mut self,
        blocked_request: BlockedRequest,
        limits: Limits,
        cache: &mut Cache,
        outbox: &mut Outbox,
    ) -> Result<(), Wait> {
        if self.progress.is_none() && self.is_small_and_loaded(cache) {
            // A new ID's receipt is never in memory, and counts towards no limit.
            let load = |id| cache.load(id, Part::Head, blocked_request, outbox);
            // mutant: small_plan_loads_receipt
            return Wait::for_loads(self.receipt.is_some_and(load).into());
        }
        let mut progress = self.progress.take().unwrap_or_default();
        let mut loader = Loader { plan: self, progress: &mut progress, memo: None };
        let loaded = loader.load(blocked_request, limits, cache, outbox);
        if let memo @ Some(_) = loader.memo {
            self.extras.get_or_insert_default().memo = memo.into();
        }
        self.progress = (loaded.is_err() || progress.excess.is_some()).then_some(progress);
        loaded
    }

    /// If the last [`Plan::load`] found the plan over its limits, the room that it would need.
    #[inline]
    pub fn excess(&self) -> Option<usize> {
        self.progress.as_ref()?.excess
    }

    /// About how long the strings that it edits in place are, as far as the heads in memory tell.
    #[inline]
    pub fn bytes_to_edit(&self, cache: &Cache) -> usize {
        let edits =
            self.steps_with_keys().filter(|(step, _)| matches!(step.op, Op::WriteOp { .. }));
        let (mut bytes, mut last) = (0, None);
        for (step, id) in edits {
            // Edits of one string in a row count once.
            if let Need::StringToEdit(end) = Need::of(&step.op)
                && last.replace(id) != Some(id)
            {
                bytes += need::length_after_edit(&cache[id].value, end);
            }
        }
        bytes
    }

    /// Whether loading it may [try its steps](crate::eval::ordered), which is charged to the turn. Such
    /// a plan must wait for its turn before it loads, or its own trial could defer it for ever.
    #[inline]
    pub fn is_tried_to_load(&self) -> bool {
        self.draws().next().is_some()
            || self.steps.iter().any(|step| matches!(step.op, Op::Collection(_)))
    }

    /// The memory that is set aside for its loads.
    pub fn reserved(&self) -> usize {
        self.progress.as_ref().and_then(|progress| progress.reserved).unwrap_or(0)
    }

    #[inline]
    pub(super) fn stop_loading(&mut self, cache: &mut Cache) {
        if let Some(mut progress) = self.progress.take() {
            Loader { plan: self, progress: &mut progress, memo: None }.stop(cache);
        }
    }

    /// The common case, which needs no limit checked: a trade or a read of small keys in memory.
    #[inline]
    fn is_small_and_loaded(&self, cache: &Cache) -> bool {
        let mut bytes = 0;
        self.steps.len() <= LOAD_BATCH_ROWS.get()
            && self.keys.iter().all(|&id| cache[id].has(&Part::Head))
            && self.steps_with_keys().all(|(step, id)| {
                let needed = Need::of(&step.op).bytes_if_loaded(&cache[id]);
                needed.inspect(|needed| bytes += needed).is_some()
            })
            && bytes <= LARGE_READ_BYTES.get()
    }
}

/// A plan that has something to load, or may be over its limits.
struct Loader<'a> {
    plan: &'a Plan,
    progress: &'a mut Progress,
    memo: Option<Box<Memo>>,
}

impl Loader<'_> {
    fn load(
        &mut self,
        blocked_request: BlockedRequest,
        limits: Limits,
        cache: &mut Cache,
        outbox: &mut Outbox,
    ) -> Result<(), Wait> {
        self.progress.excess = None;
        let mut wave = self.missing_heads(limits, cache);
        if wave.is_empty() && self.progress.excess.is_none() {
            wave = self.missing_contents(limits, cache);
            if !wave.is_empty() && !self.reserve(blocked_request, limits, cache) {
                return Err(Wait::Memory);
            }
        }
        if wave.is_empty() {
            self.stop(cache);
            return Ok(());
        }
        self.set_loading(true, cache);
        let asked =
            wave.into_iter().map(|(key, part)| cache.load(key, part, blocked_request, outbox));
        Wait::for_loads(asked.filter(|&is_missing| is_missing).count())
    }

    fn stop(&mut self, cache: &mut Cache) {
        self.set_loading(false, cache);
        cache.release(self.progress.reserved.unwrap_or(0));
        *self.progress = Progress { excess: self.progress.excess, ..Progress::default() };
    }

    /// Otherwise a full cache could shed each of two large hashes to make room for the other.
    fn set_loading(&mut self, loading: bool, cache: &mut Cache) {
        if std::mem::replace(&mut self.progress.is_loading, loading) != loading {
            for &key in &self.plan.keys {
                cache[key].loads = cache[key].loads.strict_add_signed(if loading { 1 } else { -1 });
            }
        }
    }

    /// Whether the plan has its memory. If not, `blocked_request` is woken when its turn comes.
    fn reserve(
        &mut self,
        blocked_request: BlockedRequest,
        limits: Limits,
        cache: &mut Cache,
    ) -> bool {
        if self.progress.reserved.is_some() {
            return true;
        }
        let Demand { memory, guessed_memory, .. } = self.progress.demand;
        let bytes = (memory + guessed_memory).min(cache.max_request_memory);
        self.set_loading(false, cache);
        let may_pass = self.progress.has_queued || matches!(limits, Limits::Replay);
        if !may_pass && !cache.admit(bytes, &self.plan.keys, blocked_request) {
            *self.progress = Progress { has_queued: true, ..Progress::default() };
            return false;
        }
        self.progress.reserved = Some(cache.reserve(bytes, &self.plan.keys));
        true
    }

    /// Notes an excess, and returns true, if the plan may not take this much.
    #[inline]
    fn exceeds(&mut self, demand: Demand, limits: Limits, cache: &Cache) -> bool {
        let Demand { memory, reply, .. } = demand;
        let exceeds = match limits {
            Limits::Replay => false,
            _ if self.plan.steps.len() > MAX_STEPS => true,
            _ if memory > cache.max_request_memory || demand.drawn_fields > MAX_DRAWN => true,
            Limits::Write => reply > MAX_WRITE_REPLY_BYTES,
            Limits::Read { room } => reply > MAX_OUTPUT_BYTES || demand.room() > room,
        };
        self.progress.excess = exceeds.then(|| demand.room());
        exceeds
    }

    /// The receipt is in the first load batch, since even a refusal must know of it.
    fn missing_heads(&mut self, limits: Limits, cache: &Cache) -> LoadBatch {
        let is_missing = |id: &KeyId| !cache[*id].has(&Part::Head);
        let mut wave: LoadBatch =
            self.plan.receipt.filter(is_missing).map(|id| (id, Part::Head)).into_iter().collect();
        while let Some(&id) = self.plan.keys.get(self.progress.heads).filter(|id| !is_missing(id)) {
            let is_inline = !cache[id].value.is_long_text(cache[id].space);
            self.progress.heads += 1;
            self.progress.head_bytes +=
                cache[id].value.text().filter(|_| is_inline).map_or(0, |it| it.len());
        }
        let rest = &self.plan.keys[self.progress.heads..];
        if !rest.is_empty() {
            let missing = rest.iter().copied().filter(is_missing).take(LOAD_BATCH_ROWS.get());
            let missing: LoadBatch = missing.map(|id| (id, Part::Head)).collect();
            let demand = Demand { memory: self.progress.head_bytes, ..Demand::default() };
            if !wave.is_empty() || !self.exceeds(demand, limits, cache) {
                wave.extend(missing);
            }
        }
        wave
    }

    fn missing_contents(&mut self, limits: Limits, cache: &Cache) -> LoadBatch {
        let lacked = self.next_lacked(cache);
        if !lacked.is_empty() {
            return lacked;
        }
        if self.progress.steps > 0 {
            let wave = self.next_load_batch(limits, cache);
            if !wave.is_empty() || self.progress.excess.is_some() {
                return wave;
            }
            // The keys may have been written since the first steps were looked at.
            (self.progress.steps, self.progress.field_bytes) = (0, 0);
        }
        self.progress.replaced_by = self.plan.replaced_by();
        let demand = self.demand(cache);
        self.progress.demand = demand;
        if self.exceeds(demand, limits, cache) {
            return LoadBatch::new();
        }
        let wave = self.next_load_batch(limits, cache);
        match wave.is_empty() && self.progress.excess.is_none() {
            true => {
                self.progress.lacked = self.missing_rows(limits, cache);
                self.next_lacked(cache)
            }
            false => wave,
        }
    }

    fn next_lacked(&mut self, cache: &Cache) -> LoadBatch {
        let lacked = std::iter::from_fn(|| self.progress.lacked.pop());
        lacked.filter(|(id, part)| !cache[*id].has(part)).take(LOAD_BATCH_ROWS.get()).collect()
    }

    /// Tries the steps on each large collection that has ordered rows or is drawn from, to learn which rows they lack.
    /// All else that the plan needs must be in memory.
    fn missing_rows(&mut self, limits: Limits, cache: &Cache) -> Vec<(KeyId, Part)> {
        let on_rows = self
            .needs_from(0)
            .filter(|(.., need)| matches!(need, Need::Rows { .. } | Need::Draw(_)));
        let keys = on_rows.map(|(_, place, _)| self.plan.keys[place]);
        let partial: BTreeSet<_> = keys.filter(|&id| !cache[id].fields.is_complete()).collect();
        let mut wave = Vec::new();
        if partial.is_empty() {
            return wave;
        }
        let is_replay = matches!(limits, Limits::Replay);
        let new = if is_replay { Spent::unlimited } else { Spent::new };
        let (mut overlays, mut spent) = (self.plan.overlays(cache), new(Purpose::Trial));
        self.plan.fit_to_keys(&mut overlays, cache);
        if !matches!(limits, Limits::Read { .. }) {
            self.plan.note_sharing(&mut overlays, cache);
        }
        let (mut asked, mut bytes) = (HashSet::default(), 0);
        let (mut tried, mut last) = (0, None);
        for (number, (step, place, _)) in self.needs_from(0).enumerate() {
            let id = self.plan.keys[place];
            if !partial.contains(&id) || is_replay && !step.op.writes() {
                continue;
            }
            // The steps after one that lacks a row are tried without it, so that they load together.
            let output = spent.run(&mut overlays[place], &cache[id], step, &cache.cost);
            let output = output.ok().filter(|_| matches!(step.op, Op::Collection(_)));
            (tried, last) = (tried + 1, output.map(|output| (number, place, output)));
            for part in std::mem::take(&mut spent.rows.missing) {
                if asked.insert((id, part.clone())) {
                    bytes += expected_bytes(&part, &cache[id]);
                    wave.push((id, part));
                }
                if wave.len() >= MAX_LACKED_ROWS.get() || bytes >= LOAD_BATCH_BYTES {
                    return wave;
                }
            }
        }
        if let (1, Some((number, place, output))) = (tried, last) {
            let key = &cache[self.plan.keys[place]];
            self.memo = Memo::new(number, key, overlays.swap_remove(place), output, spent.rows);
        }
        wave
    }

    fn next_load_batch(&mut self, limits: Limits, cache: &Cache) -> LoadBatch {
        let (mut wave, mut bytes, demand) = (LoadBatch::new(), 0, self.progress.demand);
        let (mut passed, mut field_bytes) = (self.progress.steps, self.progress.field_bytes);
        for (step, place, need) in self.needs_from(passed) {
            let id = self.plan.keys[place];
            let is_run = step.op.writes() || !matches!(limits, Limits::Replay);
            match missing_part(need, id, demand.deletes_in_bulk, cache).filter(|_| is_run) {
                Some(part) => {
                    bytes += most_bytes(&part, &cache[id]);
                    wave.push((id, part));
                    if wave.len() >= LOAD_BATCH_ROWS.get() || bytes >= LOAD_BATCH_BYTES {
                        break;
                    }
                }
                None if wave.is_empty() => {
                    passed += 1;
                    if let (Need::Field(name), true) = (need, cache.is_huge(id)) {
                        field_bytes +=
                            cache[id].fields.get_named(Name::of(name)).map_or(0, <[u8]>::len);
                    }
                }
                None => {}
            }
        }
        (self.progress.steps, self.progress.field_bytes) = (passed, field_bytes);
        if wave.is_empty() {
            let pools = self.plan.draws().filter_map(|(place, draws)| {
                let id = self.plan.keys[place];
                Some((id, missing_from_pool(id, draws, cache)?))
            });
            wave.extend(pools.take(LOAD_BATCH_ROWS.get()));
        }
        let demand = Demand { memory: demand.memory + field_bytes, ..demand };
        if !wave.is_empty() && self.exceeds(demand, limits, cache) {
            wave.clear();
        }
        wave
    }

    /// The steps from this one on, each with its key's place and what it needs of that key.
    #[inline]
    fn needs_from(&self, first: usize) -> impl Iterator<Item = (&Step, usize, Need<'_>)> {
        (first..self.plan.steps.len()).map(|number| {
            let (step, place) = (&self.plan.steps[number], self.plan.places[number] as usize);
            let is_replaced = number > self.progress.replaced_by[place] as usize;
            (step, place, if is_replaced { Need::Nothing } else { Need::of(&step.op) })
        })
    }

    fn demand(&self, cache: &Cache) -> Demand {
        let mut demand =
            Demand { deletes_in_bulk: self.plan.deletes_in_bulk(cache), ..Demand::default() };
        // For each key, the memory to read it and the memory to edit it.
        let mut by_key: SmallVec<[(usize, usize); 4]> = smallvec![(0, 0); self.plan.keys.len()];
        for (step, place, need) in self.needs_from(0) {
            let id = self.plan.keys[place];
            let (value, (read, edited)) = (&cache[id].value, &mut by_key[place]);
            if step.answered {
                demand.outputs += 1 + need.returned_fields(value);
                demand.reply += need.reply_bytes(value);
            }
            match need {
                Need::Field(_) | Need::Rows { .. } if cache.is_huge(id) => {
                    demand.guessed_memory += need::memory_for_fields(value, 1);
                }
                Need::Draw(count) if cache.is_huge(id) => {
                    let rows = probe::rows_loaded(count.unsigned_abs(), value);
                    *read = read.saturating_add(need::memory_for_fields(value, rows as usize));
                }
                Need::StringToEdit(end) => {
                    *edited = need::length_after_edit(value, end).max(*edited)
                }
                need => *read += memory_for(need, id, demand.deletes_in_bulk, cache),
            }
        }
        for (place, draws) in self.plan.draws() {
            let id = self.plan.keys[place];
            let fields = pool_size(id, draws, cache).unwrap_or(if is_probed(id, draws, cache) {
                0
            } else {
                usize::MAX
            });
            demand.drawn_fields += cache[id].value.fields().min(draws.count as usize);
            by_key[place].0 += need::memory_for_fields(&cache[id].value, fields);
        }
        for (&id, (read, edited)) in self.plan.keys.iter().zip(by_key) {
            demand.memory += read.min(need::memory_for_all(&cache[id].value));
            demand.memory += COPIES_OF_AN_EDIT * edited;
        }
        demand
    }
}

/// Loads what a step lacks, if that is one field and the engine has it at hand. Returns its size.
#[cold]
pub fn load_field_at_once(
    need: Need,
    id: KeyId,
    cache: &mut Cache,
    engine: &mut Engine,
) -> Option<usize> {
    let Need::Field(name) = need else { return None };
    // The engine reads all of a small hash to find one field, and the next request will want another.
    let part = match is_tiny_hash(&cache[id].value) && !cache.is_huge(id) {
        true => Part::AllFields,
        false => Part::Field(FieldKey::of(name.into())),
    };
    cache.load_at_once(id, &part, engine)?;
    Some(cache[id].fields.get_named(Name::of(name)).map_or(0, <[u8]>::len))
}

/// Whether the key is a hash that is deleted by one change, without its fields being loaded.
#[inline]
pub fn is_deleted_whole(id: KeyId, in_bulk: bool, cache: &Cache) -> bool {
    let value = &cache[id].value;
    cache.is_huge(id) || in_bulk && matches!(value, Value::Hash { .. }) && !is_tiny_hash(value)
}

/// Whether it is a hash that fits in one buffer.
#[inline]
fn is_tiny_hash(value: &Value) -> bool {
    let &Value::Hash { fields, bytes } = value else { return false };
    fields as usize <= MAX_PACKED_FIELDS.get() && bytes as usize <= MAX_PACKED_BYTES
}

/// Whether the steps that draw from the key find out for themselves which rows they need.
fn is_probed(id: KeyId, draws: &Draws, cache: &Cache) -> bool {
    cache.is_huge(id) && !draws.is_stretch && !probe::loads_whole(draws.count, &cache[id].value)
}

/// How many fields the key's stretch has, if it has one.
pub fn pool_size(id: KeyId, draws: &Draws, cache: &Cache) -> Option<usize> {
    draws.pool_size(&cache[id].value).filter(|_| cache.is_huge(id))
}

#[inline]
fn part_to_delete(id: KeyId, in_bulk: bool, cache: &Cache) -> Part {
    match cache.part_to_delete(id) {
        Part::LongString if in_bulk => Part::Head,
        _ if is_deleted_whole(id, in_bulk, cache) => Part::Head,
        part => part,
    }
}

/// About the memory that a step needs, apart from its pool and from any string that it makes.
#[inline]
fn memory_for(need: Need, id: KeyId, in_bulk: bool, cache: &Cache) -> usize {
    let value = &cache[id].value;
    let is_whole = match need {
        Need::Nothing | Need::Draw(_) | Need::StringToEdit(_) => false,
        Need::String | Need::StringInside => value.fields() == 0,
        Need::AllFields | Need::Rows { .. } => value.fields() > 0,
        Need::Contents => edit::can_copy(value),
        Need::Loan => super::loan::can_lend(&cache[id].name, value),
        Need::Deletion => part_to_delete(id, in_bulk, cache) != Part::Head,
        // Any one field of a hash that is not large may be nearly all of it.
        Need::Field(_) => return if value.fields() > 0 { value.bytes() } else { 0 },
        Need::Slice { count, .. } if cache.is_huge(id) => {
            let fields = edit::slice_length(count, value.fields() as u64);
            return need::memory_for_fields(value, fields).min(4 * MAX_SLICE_BYTES);
        }
        Need::Slice { .. } => value.fields() > 0,
    };
    if is_whole { need::memory_for_all(value) } else { 0 }
}

/// The next thing to load for a step, if anything is missing. Pools are loaded apart, and so are
/// the ordered rows of a large collection.
#[inline]
pub(super) fn missing_part(need: Need, id: KeyId, in_bulk: bool, cache: &Cache) -> Option<Part> {
    let key = &cache[id];
    let part = match need {
        Need::Nothing | Need::Draw(_) => return None,
        Need::String | Need::StringInside | Need::StringToEdit(_) => Part::LongString,
        Need::Field(name) if key.fields.knows(name) => return None,
        Need::Field(name) => return Some(Part::Field(FieldKey::of(name.into()))),
        // One that has shrunk from a large size lies among deleted rows, which a whole load would pass.
        Need::Rows { .. } if cache.is_huge(id) || key.fields.is_partial() => return None,
        Need::Loan if !super::loan::can_lend(&key.name, &key.value) => return None,
        Need::Loan => return missing_part(Need::Contents, id, in_bulk, cache),
        Need::Contents if key.value.fields() == 0 => Part::LongString,
        Need::Contents if !edit::can_copy(&key.value) => return None,
        Need::Slice { from, count, .. } if cache.is_huge(id) => {
            return missing_from_slice(key, from.into(), count);
        }
        Need::AllFields | Need::Contents | Need::Slice { .. } | Need::Rows { .. } => {
            rest_of_hash(id, cache)
        }
        Need::Deletion => part_to_delete(id, in_bulk, cache),
    };
    (!key.has(&part)).then_some(part)
}

#[inline]
fn rest_of_hash(id: KeyId, cache: &Cache) -> Part {
    let key = &cache[id];
    let as_rows = key.value.bytes() + key.value.fields() * row_keys::row_overhead(&key.name);
    let is_short =
        as_rows <= MAX_WHOLE_LOAD_BYTES.get() && key.value.fields() <= MAX_WHOLE_LOAD_FIELDS;
    match cache.is_huge(id) && !is_short {
        true => Part::page(key.fields.known_until(0), usize::MAX),
        false => Part::AllFields,
    }
}

fn missing_from_slice(key: &Key, from: u64, count: u32) -> Option<Part> {
    let (known, wanted) =
        (key.fields.known_until(from), edit::slice_length(count, key.value.fields() as u64));
    if known.place == FieldKey::END
        || edit::end_of_slice(key.fields.entries_from(from), wanted).is_some()
    {
        return None;
    }
    // One field more shows where the slice ends.
    Some(Part::page(known, (wanted + 1).saturating_sub(key.fields.entries_from(from).count())))
}

fn missing_from_pool(id: KeyId, draws: &Draws, cache: &Cache) -> Option<Part> {
    let fields = &cache[id].fields;
    let Some(mut wanted) = pool_size(id, draws, cache) else {
        let is_listed = !is_probed(id, draws, cache);
        return (is_listed && !fields.is_complete()).then(|| rest_of_hash(id, cache));
    };
    for from in [draws.start, 0] {
        wanted -= fields.entries_from(from).take(wanted).count();
        let known = fields.known_until(from);
        if wanted > 0 && known.place < FieldKey::END {
            return Some(Part::page(known, wanted));
        }
    }
    None
}

/// About what some ordered rows will take in memory, if each is of the average size.
fn expected_bytes(part: &Part, key: &Key) -> usize {
    need::memory_for_fields(&key.value, if let Part::Page { rows, .. } = part { *rows } else { 1 })
}

/// The most that the engine may return for a part.
fn most_bytes(part: &Part, key: &Key) -> usize {
    match part {
        Part::Head => 0,
        Part::Field(field) if !key.meta.kind.has_values() => field.name.len(),
        Part::Field(_) | Part::Page { .. } => key.value.bytes().min(MAX_VALUE_BYTES),
        Part::LongString | Part::AllFields => {
            key.value.bytes() + key.value.fields() * key.name.len()
        }
    }
}

#[cfg(test)]
mod tests {
    use tallyport_model::{
        Blob, Timestamp,
        rows::{Query, packed},
    };

    use super::*;
    use crate::{Tuning, row_keys::Space};

    #[test]
    fn a_miss_on_one_field_loads_all_of_a_small_hash_and_no_more_of_a_large_one() {
        let mut names = [b"a", b"b"].map(|name| FieldKey::of(Blob::new(name)));
        names.sort();
        let mut leaf = Vec::new();
        for key in &names {
            packed::put((&[&key.place_bytes()[..], &key.name].concat(), Some(b"7")), &mut leaf);
        }
        for (fields, is_whole) in [(2, true), (1000, false)] {
            let mut cache = Cache::tuned(&Tuning::default());
            let id = cache.find(Space::Data, &"inventory".into());
            cache[id].set_head(Timestamp(1), Value::Hash { fields, bytes: 4 }, Default::default());
            let mut engine = |query: &Query| match query {
                Query::Fields(_) => Some(packed::answer(&leaf)),
                _ => Some(packed::answer(b"7")),
            };
            let size = load_field_at_once(Need::Field(b"a"), id, &mut cache, &mut engine);
            assert_eq!((size, cache[id].fields.knows(b"b")), (Some(1), is_whole));
        }
    }
}
