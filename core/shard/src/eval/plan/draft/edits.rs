//! Evaluating plain steps straight into locks and [edits](Edit), with no overlay.
//!
//! Nearly every write only guards, reads, sets, deletes or adds to short strings and to fields of hashes, and
//! does not look at what it has itself written. Each step can then be judged on the bare key, and what it
//! does to its string or its field is one edit, which lies beside the lock on that. An intent keeps both, so
//! its commit evaluates nothing. Any other request starts again, on overlays.

use tallyport_model::{
    Blob, SlotRange,
    collections::CollectionKind,
    step::{OpRef, OutputRef, Reason, StepRef, StepsRef, TestRef},
};

use super::{Draft, FlatSteps, Need, load, note};
use crate::{
    Engine,
    eval::basic::View,
    ids::KeyId,
    limits::requests::MAX_FIELD_LOCKS,
    locks::{LockId, LockRequest, Mode},
    mvcc::{
        cache::Cache,
        header::Value,
        key::{Key, edits::Edit},
    },
};

/// Why steps could not be made into edits.
pub enum Exit {
    NotPlain,
    /// Something that they need is not at hand.
    MustWait,
}

impl Draft {
    /// Runs the steps on the newest values of keys that lie in `range`, and works out their locks.
    /// `is_indivisible` is as for [`add_requests`](crate::locks::add_requests).
    #[inline(never)]
    pub fn make_edits(
        &mut self,
        steps: StepsRef,
        range: SlotRange,
        is_indivisible: impl Fn(KeyId, bool, &Cache) -> bool,
        cache: &mut Cache,
        engine: &mut Engine,
    ) -> Result<(), Exit> {
        // A key is new to the steps unless its bit is set in `seen`.
        let (mut rest, mut last, mut seen) = (steps.iter(), None::<KeyId>, 0u64);
        while let Some(step) = rest.next() {
            let id = match last {
                Some(id) if cache[id].name.is(step.key()) => id,
                _ => cache.find_loaded(step.key(), range, engine).ok_or(Exit::MustWait)?,
            };
            let is_known =
                seen >> (id.0 % 64) & 1 == 1 && self.keys.iter().rev().any(|&it| it == id);
            (last, seen) = (Some(id), seen | 1 << (id.0 % 64));
            if !is_known {
                self.begin_key(id, step, &cache[id])?;
            }
            let place = match step.field() {
                None if !is_known => self.requests.len() - 1,
                None => self.place_of_string(id)?,
                Some(name) => {
                    let removes = step.overwrites() && matches!(step.op(), OpRef::Delete { .. });
                    // mutant: edits_lock_expiring_hash_whole
                    if step.writes() && is_indivisible(id, removes, cache) {
                        return Err(Exit::NotPlain);
                    }
                    self.place_of_field(id, (name, step.writes()), cache, engine)?
                }
            };
            let end = steps.as_bytes().len() - rest.as_bytes().len();
            // The commonest steps each get a copy of the code, in which no operation is told from another again.
            let taken = match step.op() {
                op @ OpRef::Add { field: None, .. } => self.take(step, op, end, (id, place), cache),
                op @ OpRef::Guard { field: None, test: TestRef::AtLeast(_) } => {
                    self.take(step, op, end, (id, place), cache)
                }
                _ => self.take_any(step, end, (id, place), cache),
            };
            taken.ok_or(Exit::NotPlain)?;
        }
        self.finish(cache).ok_or(Exit::NotPlain)
    }

    /// Takes a key's first step, which says whether all of them are to be on its fields.
    #[inline(always)]
    fn begin_key(&mut self, id: KeyId, step: StepRef, key: &Key) -> Result<(), Exit> {
        let request = match (step.field(), &key.value) {
            (None, Value::Missing | Value::String(_)) => {
                self.bytes += key.value.bytes();
                LockRequest::for_no_steps(LockId::whole(id))
            }
            (Some(_), Value::Missing | Value::Hash { .. })
                if key.meta.kind == CollectionKind::HASH =>
            {
                LockRequest::new(LockId::whole(id), Mode::on_hash(false))
            }
            _ => return Err(Exit::NotPlain),
        };
        self.note_key(id, key);
        self.requests.push(request);
        self.edits.push(Edit::None);
        Ok(())
    }

    #[inline(always)]
    fn place_of_string(&self, id: KeyId) -> Result<usize, Exit> {
        let place = self.requests.iter().rposition(|it| it.lock.key == id);
        place.filter(|&place| self.requests[place].lock.field.is_none()).ok_or(Exit::NotPlain)
    }

    /// The place of the lock on a field, which follows that on its hash.
    #[inline(always)]
    fn place_of_field(
        &mut self,
        id: KeyId,
        (name, writes): (&[u8], bool),
        cache: &mut Cache,
        engine: &mut Engine,
    ) -> Result<usize, Exit> {
        let last = self.requests.iter().rposition(|it| it.lock.key == id).expect("it has begun");
        let (mut hash, mut found) = (last, None);
        while let Some(other) = &self.requests[hash].lock.field {
            found = other.is(name).then_some(hash).or(found);
            hash -= 1;
        }
        let mode = &mut self.requests[hash].mode;
        if !mode.is_on_hash() || found.is_none() && last - hash == MAX_FIELD_LOCKS.get() {
            return Err(Exit::NotPlain);
        }
        // mutant: edit_of_field_locks_hash
        *mode = Mode::on_hash(mode.writes() || writes);
        if let Some(place) = found {
            return Ok(place);
        }
        // mutant: edits_load_fields
        if !cache[id].fields.knows(name) {
            let loaded = load::load_field_at_once(Need::Field(name), id, cache, engine);
            self.bytes += loaded.ok_or(Exit::MustWait)?;
        }
        let lock = LockId { key: id, field: Some(Blob::new(name)) };
        self.requests.push(LockRequest::for_no_steps(lock));
        self.edits.push(Edit::None);
        if last + 2 < self.edits.len() {
            self.move_last_to(last + 1);
        }
        Ok(last + 1)
    }

    #[inline(never)]
    fn move_last_to(&mut self, place: usize) {
        self.requests[place..].rotate_right(1);
        self.edits[place..].rotate_right(1);
    }

    #[inline(never)]
    fn take_any(
        &mut self,
        step: StepRef,
        end: usize,
        at: (KeyId, usize),
        cache: &Cache,
    ) -> Option<()> {
        self.take(step, step.op(), end, at, cache)
    }

    /// Locks and runs a step that ends at this offset, unless it depends on an earlier write by more than a sum.
    #[inline(always)]
    fn take(
        &mut self,
        step: StepRef,
        op: OpRef,
        end: usize,
        (id, place): (KeyId, usize),
        cache: &Cache,
    ) -> Option<()> {
        self.requests[place].include((step, op));
        if self.fault.is_some() {
            return Some(());
        }
        let view = View { key: &cache[id], overlay: None };
        self.note_expiries(step, op, id, cache);
        let (edit, mut output) = (&mut self.edits[place], Ok(OutputRef::Nil));
        match (op, *edit) {
            (OpRef::Add { field, amount }, Edit::None | Edit::Add(_)) => {
                let so_far = if let Edit::Add(so_far) = *edit { so_far } else { 0 };
                *edit = Edit::Add(so_far.checked_add(amount)?);
                // mutant: edits_add_up
                let add = |base: i64| (base + so_far).checked_add(amount).ok_or(Reason::Overflow);
                let base = view.field(field).and_then(|name| view.integer(name));
                output = base.and_then(add).map(OutputRef::Integer);
            }
            (OpRef::Set { value, .. }, _) if !step.answered() => *edit = Edit::set(value, end),
            (OpRef::Delete { .. }, Edit::None) if !step.answered() => *edit = Edit::Delete,
            (OpRef::Set { field, .. } | OpRef::Delete { field }, Edit::None) => {
                let is_set = matches!(op, OpRef::Set { .. });
                *edit = if let OpRef::Set { value, .. } = op {
                    Edit::set(value, end)
                } else {
                    Edit::Delete
                };
                let existed = view.field(field).and_then(|name| view.exists(name));
                output = existed.map(|existed| OutputRef::Integer((existed != is_set).into()));
            }
            // mutant: edits_are_not_read
            (_, Edit::None) => output = view.look(op).transpose()?,
            _ => return None,
        }
        self.basic_steps += 1;
        let Draft { outputs, fault, bytes, .. } = self;
        note(step, output, false, (outputs, fault, bytes))
    }
}

impl FlatSteps {
    /// Whether it has edits, and all that they replace is still in memory.
    #[inline]
    pub fn can_edit(&self, requests: &[LockRequest], cache: &Cache) -> bool {
        let is_loaded = |(request, edit): (&LockRequest, &Edit)| {
            let key = &cache[request.lock.key];
            match (edit, &request.lock.field) {
                (Edit::None, _) => true,
                // mutant: edits_need_their_fields
                (_, Some(name)) => key.fields.knows(name),
                (_, None) => !matches!(key.value, Value::LongString { .. }),
            }
        };
        self.edits.len() + usize::from(self.receipt.is_some()) == requests.len()
            && requests.iter().zip(&self.edits).all(is_loaded)
    }
}

#[cfg(test)]
mod tests;
