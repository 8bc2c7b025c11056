//! One shard of a [standby cluster](tallyport_model::backup::standby): staging a round, and applying it.
//!
//! Each staged chunk is one row. Patches go through the cache, as commits do. The log entry that holds
//! their rows also says how far the round has come, so each add is made once, whoever leads.
//!
//! A round can outlast a split, if a recovery has taken the shard back to before both its promotion and its cut.
//! So a shard applies only the items of the slots that it owns, and a child that is filled again is given the chunks.

use std::{collections::VecDeque, time::Duration};

use tallyport_model::{
    Blob, Instant, Slot, SlotRange,
    backup::{
        Delta, Patch,
        standby::{Chunk, Item, Round, StandbyState},
    },
    codec::{self, Malformed},
    collections::CollectionKind,
    coverage,
    rows::{Change, Query, Row},
    step::MAX_VALUE_BYTES,
};

use crate::{
    Effect,
    backup::target::{RestoreTarget, write_entry},
    context::Context,
    ids::{BatchId, KeyId, LoadFor, LoadId},
    limits::{
        entry_size::EntrySize,
        eviction::SWEEP_STEPS,
        standby::{POLL_INTERVAL, STEP_BYTES, STEP_ITEMS},
    },
    mvcc::{
        cache::{BlockedRequest, Cache, Stamp},
        header::{KeyMeta, Value},
        key::Part,
        overlay::Overlay,
    },
    outbox::Outbox,
    row_keys::{self, FieldKey, Space},
};

/// What a leader knows of a round besides its logged [`StandbyState`].
#[derive(Default)]
pub struct Replayer {
    /// The last batches that have staged a chunk, and applied an item.
    staged_in: BatchId,
    pub applied_in: BatchId,
    /// The rest of the chunk that is being applied, once it has been loaded.
    items: VecDeque<Item>,
    /// The keys of the first items, which stay whole in memory until those have been tried.
    held: Vec<Option<KeyId>>,
    loads: usize,
    due: Instant,
    /// Whether a patch does not fit its key. Nothing after it is applied.
    pub is_stuck: bool,
}

impl Replayer {
    /// Keeps a chunk, if it is the next of the present follower.
    pub fn stage(&mut self, chunk: &Chunk, state: &mut StandbyState, outbox: &mut Outbox) {
        let &Chunk { epoch, from, to, number, is_last, ref items } = chunk;
        let is_applying = state.round.is_some_and(|round| round.next.is_some());
        // mutant: standby_fences_followers
        if epoch != state.epoch || from != state.applied || to <= from || is_applying {
            return;
        }
        if state.round.is_some_and(|round| round.epoch != epoch) {
            discard(state, outbox);
        }
        let new = Round { epoch, to, chunks: 0, is_whole: false, next: None };
        let round = state.round.get_or_insert(new);
        if (round.to, round.chunks, round.is_whole) == (to, number, false) {
            round.is_whole = is_last;
            if !items.is_empty() {
                let row = &row_keys::staged(number);
                outbox.log(Change::Create { row, value: &codec::encode(items) });
                (round.chunks, self.staged_in) = (number + 1, outbox.open_batch());
            }
        }
    }

    /// When [`Replayer::advance`] is next needed.
    #[inline]
    pub fn deadline(&self, state: &StandbyState) -> Option<Instant> {
        state.round?.next.filter(|_| self.loads == 0 && !self.is_stuck).map(|_| self.due)
    }

    /// A load for a [`BlockedRequest::Standby`] has ended.
    pub fn note_loaded(&mut self) {
        self.loads -= 1;
    }

    /// Takes the rows for a [`LoadFor::StagedChunk`].
    pub fn chunk_loaded(&mut self, rows: &[Row], state: &StandbyState) -> Result<(), Malformed> {
        let row = rows.first().ok_or_else(|| Malformed::new("a staged chunk is missing"))?;
        let items: Vec<Item> = codec::decode(&row.value).map_err(|it| it.in_row(&row.name))?;
        let (_, done) = state.round.and_then(|it| it.next).expect("the round is being applied");
        if done > 0 {
            coverage::reached("standby: a new leader goes on within a chunk");
        }
        // mutant: standby_adds_once
        self.items = items.into_iter().skip(done as usize).collect();
        self.note_loaded();
        Ok(())
    }

    /// Takes the next step of the round that is being applied. If it changes the state, that must be
    /// logged in the open batch.
    pub fn advance(&mut self, state: &mut StandbyState, target: RestoreTarget, ctx: &mut Context) {
        let Some(Round { to, chunks, next: Some((chunk, item)), .. }) = &mut state.round else {
            return;
        };
        if *chunk < *chunks {
            if target.batch_is_full || self.items.is_empty() && !self.may_load_chunk(ctx) {
                self.due = target.clock.now() + POLL_INTERVAL;
            } else if self.items.is_empty() {
                let query = Query::Row(Blob::new(&row_keys::staged(*chunk)));
                ctx.outbox.send(Effect::Load { load: LoadId(LoadFor::StagedChunk), query });
                self.loads += 1;
            } else if self.load_keys(target.owned, ctx) {
                *item +=
                    self.apply_loaded(Stamp::issue(target.clock, ctx.outbox), target.owned, ctx);
                if self.items.is_empty() {
                    ctx.outbox.log(Change::Delete { row: &row_keys::staged(*chunk) });
                    (*chunk, *item) = (*chunk + 1, 0);
                }
            }
        }
        if *chunk == *chunks {
            if to.retention_cutoff > target.receipt_gc.retention_cutoff() {
                target.receipt_gc.raise(to.retention_cutoff, ctx.outbox);
            }
            (state.applied, state.round) = (*to, None);
        }
    }

    /// The engine must have the chunk, and neither the log nor the cache may be flooded.
    fn may_load_chunk(&self, ctx: &Context) -> bool {
        let has_room = ctx.cache.bytes() <= ctx.cache.budget + ctx.cache.budget / 4;
        ctx.has_stored_inherited()
            && ctx.cache.stored() >= self.staged_in
            && ctx.outbox.has_committed(self.applied_in)
            && (has_room || ctx.cache.stored() >= self.applied_in)
    }

    /// Asks for what the next items need, and returns whether there is nothing to wait for.
    fn load_keys(&mut self, owned: SlotRange, Context { cache, outbox, .. }: &mut Context) -> bool {
        for item in self.items.iter().take(STEP_ITEMS.get()).skip(self.held.len()) {
            let id = matches!(item, Item::Patch(_)).then(|| cache.find(Space::Data, item.name()));
            id.into_iter().for_each(|id| cache[id].loads += 1);
            self.held.push(id);
        }
        let mut bytes = 0;
        for (item, id) in self.items.iter().zip(&self.held) {
            let id = id.filter(|_| owned.contains(Slot::of(item.name())));
            let (Item::Patch(patch), Some(id)) = (item, id) else { continue };
            for part in lacking(patch, id, cache) {
                self.loads += usize::from(cache.load(id, part, BlockedRequest::Standby, outbox));
            }
            bytes += cache[id].value.bytes().min(patch.fields.len().max(1) * MAX_VALUE_BYTES);
            if bytes > STEP_BYTES.get() {
                break;
            }
        }
        self.loads == 0
    }

    /// Applies items for as long as their keys are in memory and the batch has room. Returns how many.
    fn apply_loaded(&mut self, stamp: Stamp, owned: SlotRange, ctx: &mut Context) -> u32 {
        let (max_batch_bytes, mut applied) = (ctx.tuning.max_batch_bytes, 0);
        for &id in &self.held {
            if (EntrySize { bytes: ctx.outbox.size(), max_batch_bytes }).is_full() {
                break;
            }
            let is_own = owned.contains(Slot::of(self.items[0].name()));
            if let (Item::Patch(patch), Some(id)) = (&self.items[0], id.filter(|_| is_own)) {
                if !lacking(patch, id, ctx.cache).is_empty() {
                    break;
                }
                let Some(overlay) = patched(patch, id, ctx.cache) else {
                    self.is_stuck = true;
                    break;
                };
                ctx.cache.commit(id, &mut { overlay }, stamp, &[], ctx.outbox);
            }
            if let Some(Item::Outcome(entry)) = self.items.pop_front().filter(|_| is_own) {
                write_entry(entry, stamp.at, ctx.outbox);
            }
            applied += 1;
        }
        ctx.txn_records.note_commit(stamp.at);
        self.applied_in = ctx.outbox.open_batch();
        ctx.outbox.expedite(self.applied_in);

        self.held.drain(..).flatten().for_each(|id| ctx.cache[id].loads -= 1);
        // Nobody reads a standby, so it keeps no old versions.
        ctx.cache.forget(stamp.now, Duration::ZERO, 0);
        ctx.cache.trim(SWEEP_STEPS);
        applied
    }
}

/// Drops a round that will never be whole on every shard.
pub fn discard(state: &mut StandbyState, outbox: &mut Outbox) {
    if state.round.take().is_some_and(|round| round.chunks > 0) {
        coverage::reached("standby: a staged round is dropped");
        outbox.log(Change::DeleteAll { prefix: row_keys::STAGED });
    }
}

/// What must be loaded next, before a patch can be applied.
fn lacking(patch: &Patch, id: KeyId, cache: &Cache) -> Vec<Part> {
    let is_lacking = |part: &Part| !cache[id].has(part);
    if is_lacking(&Part::Head) {
        return vec![Part::Head];
    }
    if patch.string.is_some() {
        return Some(cache.part_to_delete(id)).into_iter().filter(is_lacking).collect();
    }
    let fields = patch.fields.iter().map(|(place, name, _)| FieldKey::new(*place, name.clone()));
    fields.map(Part::Field).filter(is_lacking).collect()
}

/// The key after the patch, unless the patch was made for some other state of it.
fn patched(patch: &Patch, id: KeyId, cache: &Cache) -> Option<Overlay> {
    let key = &cache[id];
    let mut overlay = Overlay { huge: cache.is_huge(id), ..Overlay::of(key) };
    if let Some(delta) = &patch.string {
        let is_counter = matches!(key.value, Value::Missing | Value::String(_));
        if matches!(delta, Delta::Add(_)) && !is_counter {
            return None;
        }
        overlay.set(key, None, delta.apply(key.get(None)).ok()?);
    }
    let kind = patch.kind.unwrap_or(key.meta.kind);
    for (place, name, delta) in &patch.fields {
        let field = FieldKey::new(*place, name.clone());
        let value = delta.apply(overlay.row(key, &field)).ok()?;
        let is_collection = matches!(overlay.value, Value::Missing | Value::Hash { .. });
        if !is_collection || value.as_ref().is_some_and(|it| !kind.can_hold(&field, it)) {
            return None;
        }
        overlay.set_row(key, field, value);
    }
    let to_stored = |time: Option<i64>| time.and_then(|at| at.max(1).try_into().ok());
    let expires = patch.expires.map_or(key.meta.expires, to_stored);
    overlay.meta = match overlay.value {
        Value::Missing => KeyMeta::default(),
        Value::Hash { .. } => KeyMeta { kind, expires },
        _ => KeyMeta { kind: CollectionKind::HASH, expires },
    };
    Some(overlay)
}
