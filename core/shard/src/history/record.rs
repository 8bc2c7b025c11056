//! What a commit records. Every write and every receipt goes through the two methods here, so none
//! can be applied without its record.
//!
//! A key's records form a chain. Its head has its version, and each record points to the bucket of
//! the version that it replaced. The chain misses two kinds of record, which get index rows instead:
//! the last one before the key's head is deleted, and one that is applied after a newer one.
//! A write that changes nothing is in the chain too, but may point past others of its kind.

use tallyport_model::{
    Blob, Clock, HashMap, Slot, Timestamp, codec, coverage,
    history::{Change, Edit, KeyChanges, OldValue, Position, Target, TimeBucket},
    integer,
    protocol::Attempt,
    request::{Outcome, Receipt},
    step::UnixMillis,
};

use super::{
    History,
    writing::{self, NewRecord, OneChange},
};
use crate::{
    context::Context,
    eval::plan::{
        Evaluation, Plan,
        writes::{Effects, Writes},
    },
    ids::KeyId,
    limits::{cost::MAX_OLD_VALUE_BYTES, history_record::MAX_SHORTCUTS},
    locks::{LockRequest, only_adds},
    mvcc::{
        cache::{ReceiptPlace, Stamp},
        fields::Name,
        header::{KeyMeta, Value},
        key::{self, Key, edits::Edits},
        overlay::Overlay,
    },
    outbox::Outbox,
    row_keys,
    txn::intents::Intents,
};

/// The keys whose last write changed nothing: the version that it left, and where its record points.
#[derive(Default)]
pub struct Shortcuts(HashMap<Blob, (Timestamp, TimeBucket)>);

impl Shortcuts {
    #[inline]
    fn take(&mut self, key: &Key) -> Option<(Timestamp, TimeBucket)> {
        if self.0.is_empty() { None } else { self.0.remove(&key.name) }
    }

    /// Points a record that changes nothing past the run of such records that it follows.
    fn shorten(&mut self, changes: &mut KeyChanges, key: &Key, at: Timestamp) {
        let last = self.take(key);
        if changes.is_change() || key.value == Value::Missing || at <= key.version {
            return;
        }
        let last = last.filter(|(version, _)| *version == key.version);
        let target = last.map_or(TimeBucket::of(key.version), |(_, target)| target);
        changes.previous = TimeBucket::of(at).0 - target.0;
        if self.0.len() >= MAX_SHORTCUTS {
            self.0.clear();
        }
        self.0.insert(key.name.clone(), (at, target));
    }
}

/// Each key, with the locks on it and on its fields.
#[inline(always)]
fn with_locks<'a>(
    keys: &'a [KeyId],
    mut requests: &'a [LockRequest],
) -> impl Iterator<Item = (KeyId, &'a [LockRequest])> {
    keys.iter().map(move |&key| {
        let count = requests.iter().take_while(|it| it.lock.key == key).count();
        assert!(count > 0, "every key of the steps is locked");
        (key, requests.split_off(..count).expect("so many have been counted"))
    })
}

/// The transaction to which a write belongs.
#[derive(Clone, Copy)]
pub struct Origin<'a> {
    pub attempt: Attempt,
    /// See [`ChangeRecord::peers`](tallyport_model::history::ChangeRecord::peers).
    pub peers: &'a [Slot],
    /// A participant's date for it, which is never later than the commit. The anchor's is the true one.
    pub prepared_at: Option<UnixMillis>,
}

impl Origin<'_> {
    /// For what this shard decides now, and needs to name no other shard.
    pub fn here(attempt: Attempt) -> Origin<'static> {
        Origin { attempt, peers: &[], prepared_at: None }
    }
}

impl History {
    /// Makes an evaluation real, and records it if history is on.
    #[inline(never)]
    pub fn apply_writes(
        &mut self,
        origin: Origin,
        writes: Writes,
        stamp: Stamp,
        clock: &Clock,
        ctx: &mut Context,
    ) {
        let Writes { keys, requests, effects } = writes;
        let (edits, steps) = match effects {
            Effects::Edits(edits, steps) => (edits, steps),
            Effects::Overlays(overlays, plan) => {
                return self.apply_overlays(
                    origin,
                    (keys, requests, overlays),
                    plan,
                    stamp,
                    clock,
                    ctx,
                );
            }
        };
        let all = Edits { requests: &requests[..edits.len()], edits, steps };
        // mutant: edits_are_recorded
        if self.is_recorded(stamp.at) {
            self.record_edits(origin, all, stamp.at, clock, ctx);
        }
        for (id, edits) in all.by_key() {
            ctx.cache.commit_edits(id, edits, stamp, ctx.outbox);
        }
    }

    #[inline(never)]
    fn record_edits(
        &mut self,
        origin: Origin,
        all: Edits,
        at: Timestamp,
        clock: &Clock,
        ctx: &mut Context,
    ) {
        let mut record = self.begin_record(ctx);
        for (id, edits) in all.by_key() {
            let key = &ctx.cache[id];
            let Some((field, change)) = only_change(key, edits, &mut record.allowance) else {
                let overlay = edits.to_overlay(key);
                self.record_key(&mut record, (id, edits.requests, &overlay), None, at, clock, ctx);
                continue;
            };
            self.shortcuts.take(key);
            writing::write_key((&key.name, field), change, previous(key, at), &mut record.keys);
            record.count += 1;
            self.index_unchained(key, false, at, clock, ctx.outbox);
        }
        self.finish_record(record, origin, at, clock, ctx);
    }

    #[inline(never)]
    fn apply_overlays(
        &mut self,
        origin: Origin,
        (keys, requests, overlays): (&[KeyId], &[LockRequest], &mut [Overlay]),
        plan: Option<&Plan>,
        stamp: Stamp,
        clock: &Clock,
        ctx: &mut Context,
    ) {
        for overlay in overlays.iter_mut().filter(|overlay| overlay.notes > 0) {
            overlay.date_notes(Position::of(origin.attempt, stamp.at));
        }
        let replaced = |id| plan.and_then(|plan| plan.replaced_value(id));
        if self.is_recorded(stamp.at) {
            let mut record = self.begin_record(ctx);
            for ((id, requests), overlay) in with_locks(keys, requests).zip(&*overlays) {
                // mutant: delegated_write_is_recorded_in_order
                self.record_key(
                    &mut record,
                    (id, requests, overlay),
                    replaced(id),
                    stamp.at,
                    clock,
                    ctx,
                );
            }
            self.finish_record(record, origin, stamp.at, clock, ctx);
        }
        let times = plan.filter(|plan| plan.has_script_ops()).map(Plan::times);
        for ((id, requests), overlay) in with_locks(keys, requests).zip(overlays) {
            // mutant: older_overwrite_is_superseded
            if replaced(id).is_some() && stamp.at < ctx.cache[id].version {
                let value = overlay.string().expect("a delegated write sets a string");
                ctx.cache.commit_superseded(id, value, stamp, ctx.outbox);
            } else if overlay.written {
                ctx.cache.commit(id, overlay, stamp, requests, ctx.outbox);
                if let Some(&time) = times.as_ref().and_then(|times| times.get(&id)) {
                    ctx.cache.note_told(id, stamp.at, time);
                }
            }
        }
    }

    /// Stores the outcome under its ID, and records it if history is on.
    #[inline]
    pub fn store_receipt(
        &mut self,
        origin: Origin,
        place: ReceiptPlace,
        receipt: &Receipt,
        stamp: Stamp,
        clock: &Clock,
        ctx: &mut Context,
    ) {
        if self.is_recorded(stamp.at) {
            self.record_receipt(origin, (&place, receipt), stamp, clock, ctx);
        }
        ctx.cache.store_receipt(place, receipt, stamp, ctx.outbox);
    }

    #[inline(never)]
    fn record_receipt(
        &mut self,
        Origin { attempt, prepared_at, .. }: Origin,
        (place, receipt): (&ReceiptPlace, &Receipt),
        stamp: Stamp,
        clock: &Clock,
        ctx: &mut Context,
    ) {
        // mutant: fence_is_covered
        if !matches!(receipt.outcome, Outcome::Committed { .. }) {
            // This is no commit, so nothing else keeps a successor's clock above its record.
            ctx.txn_records.cover(stamp.at, ctx.tuning, ctx.outbox);
        }
        let time = self.date(stamp.at, prepared_at, clock, ctx.outbox);
        let empty = NewRecord::empty(Position::of(attempt, stamp.at), time);
        let record = NewRecord { receipt: Some((ctx.cache.id_at(place), receipt)), ..empty };
        self.pages.add_record(record, prepared_at.is_none(), clock);
    }

    /// Takes note of a new intent whose writes would leave no room in their log entry for a record.
    /// Such a one is refused while changes are recorded.
    #[inline]
    pub fn note_if_unrecordable(
        &mut self,
        attempt: Attempt,
        plan: &Plan,
        evaluation: &Evaluation,
        ctx: &mut Context,
    ) {
        if !self.is_recording() && plan.is_too_large_to_record(evaluation, ctx.cache) {
            let settings = &mut self.settings;
            settings.unrecordable.retain(|other| ctx.intents.contains(other));
            // mutant: unrecordable_intent
            settings.unrecordable.push(attempt);
            ctx.outbox.put(row_keys::HISTORY, settings);
        }
    }

    /// Recording does not begin until every open intent has room for its record. An order to begin
    /// gets no answer meanwhile, and is sent again.
    pub(super) fn can_record(&self, intents: &Intents) -> bool {
        !self.settings.unrecordable.iter().any(|attempt| intents.contains(attempt))
    }

    #[inline]
    fn is_recorded(&self, at: Timestamp) -> bool {
        self.is_recording() && at > self.settings.kept_after
    }

    #[inline]
    fn begin_record(&mut self, ctx: &Context) -> Recording {
        // Deleting is how a full disk is cured, so it must not copy what it deletes.
        let allowance = if ctx.disk_is_full { 0 } else { MAX_OLD_VALUE_BYTES.get() };
        Recording {
            allowance,
            count: 0,
            keys: std::mem::take(&mut self.scratch),
            emptied: Vec::new(),
        }
    }

    /// `replaced` is the string that the key holds in the order of commits, if it may hold another now.
    #[inline(never)]
    fn record_key(
        &mut self,
        Recording { allowance, count, keys, emptied }: &mut Recording,
        (id, requests, overlay): (KeyId, &[LockRequest], &Overlay),
        replaced: Option<&Blob>,
        at: Timestamp,
        clock: &Clock,
        ctx: &mut Context,
    ) {
        if !overlay.written {
            return;
        }
        let in_order = replaced.map(|value| Box::new(ctx.cache[id].with_string(value.clone())));
        let key = in_order.as_deref().unwrap_or(&ctx.cache[id]);
        let is_counter = |field: Option<&Blob>| only_adds(requests, field);
        let mut changes = key_changes(key, overlay, at, is_counter, allowance);
        self.shortcuts.shorten(&mut changes, key, at);
        if overlay.replaces_value && key.value.fields() > 0 && !overlay.deletes_all_fields {
            emptied.push(*count);
        }
        codec::encode_into(&changes, keys);
        *count += 1;
        self.index_unchained(key, overlay.value == Value::Missing, at, clock, ctx.outbox);
    }

    #[inline(always)]
    fn index_unchained(
        &mut self,
        key: &Key,
        deletes: bool,
        at: Timestamp,
        clock: &Clock,
        outbox: &mut Outbox,
    ) {
        for at in unchained_versions(key, deletes, at) {
            if at > self.settings.kept_after {
                self.pages.add_index_row(&key.row(), TimeBucket::of(at), clock, outbox);
            }
        }
    }

    fn finish_record(
        &mut self,
        Recording { count, mut keys, emptied, .. }: Recording,
        Origin { attempt, peers, prepared_at }: Origin,
        at: Timestamp,
        clock: &Clock,
        ctx: &mut Context,
    ) {
        // An anchor that wrote nothing must still say where the rest of its transaction is.
        if count > 0 || !peers.is_empty() {
            let position = Position::of(attempt, at);
            let time = self.date(at, prepared_at, clock, ctx.outbox);
            let record = NewRecord {
                position,
                time,
                receipt: None,
                keys: (count, &keys),
                peers,
                emptied: &emptied,
            };
            self.pages.add_record(record, prepared_at.is_none(), clock);
        }
        keys.clear();
        keys.shrink_to(64 << 10);
        self.scratch = keys;
    }
}

/// A commit's record so far.
struct Recording {
    /// How many more bytes of old values it may keep.
    allowance: usize,
    /// How many keys it has, and their encoded changes.
    count: u32,
    keys: Vec<u8>,
    emptied: Vec<u32>,
}

/// What [`key_changes`] would find, if the edits change one string or one field and the key goes on as it was.
#[inline(always)]
fn only_change<'a>(
    key: &'a Key,
    edits: Edits<'a>,
    allowance: &mut usize,
) -> Option<(Option<&'a Blob>, OneChange<'a>)> {
    use key::edits::Edit;
    let (([request], &[edit]) | ([_, request], &[_, edit])) = (edits.requests, edits.edits) else {
        return None;
    };
    let field = request.lock.field.as_ref();
    let after = match edit {
        // mutant: feed_adds/2
        Edit::Add(amount) if request.escrow.is_some() => {
            return Some((field, OneChange::Add(amount)));
        }
        Edit::Set { start, end } if field.is_some() || key.meta == KeyMeta::default() => {
            Some(edits.value(start, end))
        }
        Edit::Delete if key.value.fields() > 1 => None,
        _ => return None,
    };
    let before = field.map_or(key.get(None), |name| key.fields.get_named(Name::of(name)));
    before.or(after)?;
    *allowance = allowance.checked_sub(before.map_or(0, <[u8]>::len))?;
    Some((field, OneChange::Replace { before, after }))
}

/// See [`KeyChanges::previous`].
#[inline]
fn previous(key: &Key, at: Timestamp) -> u64 {
    match key.value {
        Value::Missing => 0,
        _ => TimeBucket::of(at).0.saturating_sub(TimeBucket::of(key.version).0),
    }
}

/// The timestamps to which nothing will point once this commit is applied to the key.
#[inline]
fn unchained_versions(key: &Key, deletes: bool, at: Timestamp) -> impl Iterator<Item = Timestamp> {
    let version = key.version.max(at);
    let is_late = TimeBucket::of(at) < TimeBucket::of(version);
    if is_late {
        coverage::reached("history: a change is recorded after a newer one");
    }
    // mutant: history_late_index
    // mutant: history_deletion_index
    is_late.then_some(at).into_iter().chain(deletes.then_some(version))
}

/// The difference between a key and the overlay that is about to replace it.
fn key_changes(
    key: &Key,
    new: &Overlay,
    at: Timestamp,
    is_counter: impl Fn(Option<&Blob>) -> bool,
    allowance: &mut usize,
) -> KeyChanges {
    let mut changes = Vec::new();
    let mut push =
        |target: Target, before: Option<&[u8]>, after: Option<&Blob>, is_counter: bool| {
            // Nobody is shown a private row, and a restore needs only its new value.
            let allowance = if target.is_private() { &mut 0 } else { &mut *allowance };
            // mutant: feed_adds
            let amount = is_counter.then(|| difference(before, after)).flatten();
            let edit = amount.map(Edit::Add).unwrap_or_else(|| Edit::Replace {
                before: old_value(before, allowance),
                after: after.cloned(),
            });
            changes.push(Change { target, edit });
        };

    // A string that is only given a new expiry time has not been written.
    let (old_text, new_text) = (key.get(None), new.value.text());
    let is_same = new.keeps_long_string(key) || key.value == new.value && key.meta != new.meta;
    if (old_text.is_some() || new_text.is_some()) && !is_same {
        push(Target::Key, old_text, new_text, is_counter(None));
    }
    for (field, after) in new.fields.iter() {
        let (name, after) = (&field.name, after.as_ref());
        let mut before = key.fields.row(field).filter(|_| !new.deletes_all_fields);
        if before.is_some() && (after.is_none() || key.meta.kind != new.meta.kind) {
            push(Target::of_field(key.meta.kind, field), before.take(), None, false);
        }
        if after.is_some() {
            push(Target::of_field(new.meta.kind, field), before, after, is_counter(Some(name)));
        }
    }

    // A large hash is deleted without being loaded, and so may a long string be.
    let is_unloaded = matches!(key.value, Value::LongString { .. }) && key.value != new.value;
    if new.deletes_all_fields || is_unloaded {
        let edit = Edit::Replace { before: OldValue::Omitted, after: new_text.cloned() };
        changes.retain(|change| change.target != Target::Key);
        changes.insert(0, Change { target: Target::Key, edit });
    }
    changes.sort_by_key(|change| !matches!(change.edit, Edit::Replace { after: None, .. }));

    let expires = [key.meta, new.meta].map(|meta| meta.expires.map(i64::from));
    KeyChanges {
        key: key.name.clone(),
        changes,
        expiry: (expires[0] != expires[1]).then_some((expires[0], expires[1])),
        previous: previous(key, at),
    }
}

fn difference(before: Option<&[u8]>, after: Option<&Blob>) -> Option<i128> {
    Some(i128::from(integer(after?)?) - i128::from(before.map_or(Some(0), integer)?))
}

fn old_value(value: Option<&[u8]>, allowance: &mut usize) -> OldValue {
    let Some(value) = value else { return OldValue::Absent };
    let Some(left) = allowance.checked_sub(value.len()) else { return OldValue::Omitted };
    *allowance = left;
    OldValue::Value(value.into())
}
