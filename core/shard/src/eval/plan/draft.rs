//! Running a small request's flat steps where they lie, with no [`Plan`](super::Plan).
//!
//! A leader has one draft, whose buffers every request uses in turn. It pins nothing and waits for nothing.
//! It gives up, having changed nothing, as soon as a step needs more than the engine has at hand or could
//! come near any limit. So it need check none of those.
//!
//! Plain steps become [`edits`]. Others run on overlays, and run again when their intent commits.

mod edits;

use smallvec::SmallVec;
use tallyport_model::{
    SlotRange,
    collections::{Access, CollectionKind, tail::Turn},
    cpu_cost::CpuCost,
    step::{
        Op, OpRef, OutputRef, Outputs, Reason, SMALL_WRITE_BYTES, StepError, StepRef, Steps,
        StepsRef, Traits, UnixMillis,
    },
};

pub use self::edits::Exit;
use super::{Spent, load, need::Need};
use crate::{
    Engine,
    eval::{
        ordered::Purpose,
        plan::writes::{Effects, Writes},
    },
    ids::KeyId,
    limits::{
        cost::MAX_MERGE_BYTES,
        plan_draft::{MAX_BYTES, MAX_LOADS, MAX_STEPS, SPARE_KEYS},
    },
    locks::{LockRequest, LockTable, Members, add_requests},
    mvcc::{
        cache::Cache,
        key::{Key, Part, edits::Edit},
        overlay::Overlay,
    },
};

/// These need the leader's attention before they run.
const UNUSUAL: Traits = Traits::KEYSPACE.with(Traits::SCRIPT).with(Traits::RESERVE);

/// Tells how a request's commit stands to the others on a key.
pub type Turns<'a> = &'a dyn Fn((KeyId, &Key)) -> Turn;

#[derive(Default)]
pub struct Draft {
    /// In the order in which the steps first name them.
    pub keys: Vec<KeyId>,
    /// One for each of `requests` but that on the receipt, unless there is an overlay for each key.
    edits: Vec<Edit>,
    overlays: Vec<Overlay>,
    /// For each step that runs on an overlay, its key's place in `keys`.
    places: Vec<u8>,
    /// For each key that has an overlay, what the steps need of it if it is a collection.
    members: Vec<Members>,
    pub outputs: Outputs,
    /// The first step that has failed. Later ones are not run.
    pub fault: Option<StepError>,
    /// The earliest time with which any of the keys expires.
    pub soonest: Option<UnixMillis>,
    /// See [`Lifetimes::expired`](tallyport_model::step::Lifetimes::expired).
    pub expired: Option<UnixMillis>,
    pub requests: Vec<LockRequest>,
    bytes: usize,
    basic_steps: usize,
    /// The work of the steps that are not basic, if there are any.
    spent: Option<Box<Spent>>,
    /// What the steps log, if there are any such.
    pub measured: Option<usize>,
}

/// The steps of an intent that was made from a draft, and their keys, which it pins.
#[derive(Default)]
pub struct FlatSteps {
    pub steps: Steps,
    pub keys: Vec<KeyId>,
    /// As in the draft, it has either edits or places.
    pub edits: Vec<Edit>,
    places: Vec<u8>,
    pub receipt: Option<KeyId>,
}

impl Draft {
    /// Whether it is worth trying these steps.
    #[inline]
    pub fn suits(steps: StepsRef) -> bool {
        !steps.has(UNUSUAL)
            && steps.len() <= MAX_STEPS.get()
            && steps.weight() <= SMALL_WRITE_BYTES
            && steps.as_bytes().len() <= MAX_BYTES
    }

    /// Runs the steps on the newest values of keys that lie in `range`.
    #[inline(never)]
    pub fn evaluate(
        &mut self,
        steps: StepsRef,
        range: SlotRange,
        turns: Turns,
        cache: &mut Cache,
        engine: &mut Engine,
    ) -> Option<()> {
        let mut last: Option<(&[u8], usize)> = None;
        for step in steps {
            let place = match last {
                Some((name, place)) if name == step.key() => place,
                _ => {
                    let id = cache.find_loaded(step.key(), range, engine)?;
                    let known = self.keys.iter().position(|&other| other == id);
                    known.unwrap_or_else(|| {
                        self.members.push(Members::default());
                        self.add_key(id, turns, cache)
                    })
                }
            };
            last = Some((step.key(), place));
            self.places.push(place as u8);
            let key = &cache[self.keys[place]];
            if key.meta.kind != CollectionKind::HASH {
                self.members[place].include(&step.to_step().op, key);
            }
        }
        // Only steps that share a key are blind to the turn that they take.
        for (overlay, _) in
            self.overlays.iter_mut().zip(&self.members).filter(|it| !it.1.may_share())
        {
            overlay.turn = Turn::Last;
        }
        for (number, step) in steps.iter().enumerate() {
            if self.fault.is_none() {
                self.run(step, self.places[number].into(), false, cache, engine)?;
            }
        }
        self.finish(cache)
    }

    /// Runs the writes of an intent. See [`Plan::replay`](super::Plan::replay).
    #[inline(never)]
    pub fn replay(
        &mut self,
        flat: &FlatSteps,
        turns: Turns,
        cache: &mut Cache,
        engine: &mut Engine,
    ) -> Option<()> {
        flat.keys.iter().for_each(|&id| _ = self.add_key(id, turns, cache));
        for (step, &place) in flat.steps.iter().zip(&flat.places) {
            if step.writes() {
                self.run(step, place.into(), true, cache, engine)?;
            }
        }
        assert_eq!(self.fault, None, "an intent's writes stay possible");
        self.finish(cache)
    }

    /// Works out the locks that the steps need, once they have been evaluated.
    #[inline(never)]
    pub fn choose_locks(
        &mut self,
        steps: StepsRef,
        is_indivisible: impl Fn(KeyId, &dyn Fn() -> bool) -> bool,
    ) {
        let mut placed = SmallVec::<[_; 16]>::new();
        steps
            .iter()
            .zip(&self.places)
            .for_each(|(step, &at)| placed.push((at.into(), (step, step.op()))));
        add_requests(&mut placed, (&self.keys, None), is_indivisible, &mut self.requests);
    }

    /// Narrows those locks to the [members](Members) of collections, unless rows must be loaded to tell.
    /// It also gives up if the steps have left notes in a key that they cannot share, since their commit may have to
    /// merge its tail, and that has not been measured.
    #[inline(never)]
    pub fn narrow_locks(&mut self, cache: &Cache, locks: &LockTable) -> Option<()> {
        let mut all = self.members.drain(..).zip(&self.keys).zip(&self.overlays);
        all.try_for_each(|((members, &id), overlay)| {
            let is_shared = members.narrow((id, &cache[id]), locks, &mut self.requests).ok()?;
            // mutant: unshared_merge_is_measured
            (is_shared || overlay.notes == 0).then_some(())
        })
    }

    /// What the steps do, under these locks or else under the draft's own.
    #[inline]
    pub fn writes<'a>(
        &'a mut self,
        steps: StepsRef<'a>,
        locks: Option<&'a [LockRequest]>,
    ) -> Writes<'a> {
        let effects = match self.overlays.is_empty() {
            true => Effects::Edits(&self.edits, steps.as_bytes()),
            false => Effects::Overlays(&mut self.overlays, None),
        };
        Writes { keys: &self.keys, requests: locks.unwrap_or(&self.requests), effects }
    }

    /// Gives an intent the steps, their keys and their locks, and takes its empty buffers in exchange.
    #[inline]
    pub fn keep(&mut self, steps: StepsRef, flat: &mut FlatSteps, requests: &mut Vec<LockRequest>) {
        flat.steps.append(steps);
        std::mem::swap(&mut self.keys, &mut flat.keys);
        std::mem::swap(&mut self.edits, &mut flat.edits);
        std::mem::swap(&mut self.places, &mut flat.places);
        std::mem::swap(&mut self.requests, requests);
    }

    #[inline(never)]
    pub fn clear(&mut self) {
        if self.keys.len() > SPARE_KEYS || self.bytes > MAX_BYTES / 8 {
            return self.discard();
        }
        self.keys.clear();
        self.edits.clear();
        if !self.overlays.is_empty() {
            self.clear_overlays();
        }
        if !self.outputs.is_empty() {
            self.outputs.clear();
        }
        self.requests.clear();
        (self.fault, self.soonest, self.expired) = (None, None, None);
        (self.bytes, self.basic_steps) = (0, 0);
    }

    #[inline(never)]
    fn clear_overlays(&mut self) {
        self.overlays.clear();
        self.members.clear();
        self.places.clear();
        (self.spent, self.measured) = (None, None);
    }

    #[cold]
    fn discard(&mut self) {
        *self = Draft::default();
    }

    #[inline(never)]
    fn add_key(&mut self, id: KeyId, turns: Turns, cache: &Cache) -> usize {
        let key = &cache[id];
        self.note_key(id, key);
        let (huge, turn) = (cache.is_huge(id), turns((id, key)));
        self.overlays.push(Overlay { huge, turn, ..Overlay::of(key) });
        self.keys.len() - 1
    }

    #[inline(always)]
    fn note_key(&mut self, id: KeyId, key: &Key) {
        if let Some(at) = key.meta.expires {
            self.soonest = Some(self.soonest.map_or(at.get(), |it| it.min(at.get())));
        }
        self.keys.push(id);
    }

    #[inline(always)]
    fn note_expiries(&mut self, step: StepRef, op: OpRef, id: KeyId, cache: &Cache) {
        // These do the same whether or not their key has expired.
        let is_blind = matches!(op, OpRef::Set { field: None, .. } | OpRef::Delete { field: None });
        if step.answered() || !is_blind {
            // mutant: draft_sees_expiries
            self.expired = self.expired.max(cache.census.expired_through(Some(id)));
        }
    }

    #[inline(never)]
    fn run(
        &mut self,
        step: StepRef,
        place: usize,
        is_replay: bool,
        cache: &mut Cache,
        engine: &mut Engine,
    ) -> Option<()> {
        let (id, op) = (self.keys[place], step.op());
        if !is_replay {
            self.note_expiries(step, op, id, cache);
        }
        let (key, overlay) = (&cache[id], &mut self.overlays[place]);
        // mutant: draft_loads_fields
        let Some(bytes) = Need::of_basic(op).and_then(|need| need.bytes_if_loaded(key)) else {
            return self.run_owned(step, place, is_replay, cache, engine);
        };
        self.bytes = with_names(self.bytes, bytes, key)?;
        let output = match op {
            OpRef::Set { field, value } => {
                overlay.put(key, field, Some(value.into())).map(OutputRef::Integer)
            }
            OpRef::Delete { field } => overlay.put(key, field, None).map(OutputRef::Integer),
            OpRef::Add { field, amount } => {
                overlay.add_integer(key, field, amount).map(OutputRef::Integer)
            }
            _ => match overlay.view(key).look(op).transpose() {
                Some(output) => output,
                None => return self.run_owned(step, place, is_replay, cache, engine),
            },
        };
        self.basic_steps += 1;
        let Draft { outputs, fault, bytes, .. } = self;
        note(step, output, is_replay, (outputs, fault, bytes))
    }

    /// Runs a step as a plan would, once its field has been loaded.
    #[cold]
    fn run_owned(
        &mut self,
        step: StepRef,
        place: usize,
        is_replay: bool,
        cache: &mut Cache,
        engine: &mut Engine,
    ) -> Option<()> {
        let (id, owned) = (self.keys[place], step.to_step());
        let need = match &owned.op {
            Op::Collection(op)
                if matches!(op.access(), Access::Write | Access::Guard)
                    || owned.op.footprint().is_some() =>
            {
                let has_some = cache[id].fields.is_partial();
                if has_some { Need::Nothing } else { Need::of(&owned.op) }
            }
            // Any other may go through much of a large collection, and would then have to run again.
            Op::Collection(_) => Need::AllFields,
            op => Need::of(op),
        };
        self.provide(need, id, cache, engine)?;
        let new = if is_replay { Spent::unlimited } else { Spent::new };
        let spent = self.spent.get_or_insert_with(|| Box::new(new(Purpose::Trial)));
        let (overlay, mut loads) = (&mut self.overlays[place], 0);
        let output = loop {
            let output = spent.run(overlay, &cache[id], &owned, &cache.cost);
            if spent.rows.missing.is_empty() {
                break output;
            }
            for part in spent.rows.missing.drain(..) {
                loads += 1;
                (loads <= MAX_LOADS && matches!(part, Part::Field(_))).then_some(())?;
                cache.load_at_once(id, &part, engine)?;
            }
        };
        let has_merged_little = spent.rows.merged_bytes() <= MAX_BYTES.min(MAX_MERGE_BYTES.get());
        (spent.rows.deduced.is_empty() && has_merged_little).then_some(())?;
        let output = output.as_ref().map(|output| output.view()).map_err(|&reason| reason);
        let Draft { outputs, fault, bytes, .. } = self;
        note(step, output, is_replay, (outputs, fault, bytes))
    }

    /// Sees that what a step needs is in memory, and is small.
    fn provide(
        &mut self,
        need: Need,
        id: KeyId,
        cache: &mut Cache,
        engine: &mut Engine,
    ) -> Option<()> {
        self.bytes = match need.bytes_if_loaded(&cache[id]) {
            Some(bytes) => with_names(self.bytes, bytes, &cache[id])?,
            None => self.bytes + load::load_field_at_once(need, id, cache, engine)?,
        };
        (self.bytes <= MAX_BYTES).then_some(())
    }

    #[inline(always)]
    fn finish(&mut self, cache: &Cache) -> Option<()> {
        CpuCost::Step.count_many(self.basic_steps);
        cache.cost.charge(self.basic_steps, self.bytes);
        self.measured = self.spent.is_some().then(|| self.logged_bytes(cache));
        (self.measured <= Some(2 * MAX_BYTES)).then_some(())
    }

    #[cold]
    fn logged_bytes(&self, cache: &Cache) -> usize {
        let all = self.keys.iter().zip(&self.overlays);
        all.map(|(&id, overlay)| overlay.logged_bytes(&cache[id])).sum()
    }
}

/// Adds the bytes of a whole value, unless that is too much. Deleting a hash logs its key once for each field.
#[inline(always)]
fn with_names(so_far: usize, bytes: usize, key: &Key) -> Option<usize> {
    let names =
        if bytes > 0 && key.value.fields() > 0 { key.value.fields() * key.name.len() } else { 0 };
    Some(so_far + bytes + names).filter(|&all| all <= MAX_BYTES)
}

/// Takes what a step has found.
#[inline(always)]
fn note(
    step: StepRef,
    output: Result<OutputRef, Reason>,
    is_replay: bool,
    (outputs, fault, bytes): (&mut Outputs, &mut Option<StepError>, &mut usize),
) -> Option<()> {
    #[inline(never)]
    fn push(outputs: &mut Outputs, output: OutputRef) {
        outputs.push(output);
    }
    match output {
        Ok(output) => {
            *bytes = Some(*bytes + output.size()).filter(|&bytes| bytes <= MAX_BYTES)?;
            if step.answered() && !is_replay {
                push(outputs, output);
            }
        }
        Err(reason) => *fault = Some(StepError { reason, position: step.position() }),
    }
    Some(())
}

impl FlatSteps {
    /// Returns whether its buffers are small enough to keep.
    #[inline]
    pub fn clear(&mut self) -> bool {
        self.steps.clear();
        self.keys.clear();
        self.edits.clear();
        self.places.clear();
        self.receipt = None;
        self.steps.memory() <= 1 << 10
    }
}
