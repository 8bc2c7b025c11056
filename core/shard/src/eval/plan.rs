//! A request's steps, tied to the cached keys that they name.
//!
//! A plan pins its keys until it is handed back to [`Plan::finish`].

mod draft;
mod glance;
mod load;
mod loan;
mod memo;
mod need;
mod order;
mod spent;
mod timed;
mod trial;
pub mod vote;
pub mod writes;

use std::{cell::RefCell, collections::BTreeMap};

use smallvec::{SmallVec, smallvec};
use tallyport_model::{
    Blob, HashSet,
    activity::{self, Action, RequestName, Scope},
    codec,
    collections::{CollectionKind, tail::Turn},
    protocol::{Attempt, Refusal},
    request::Receipt,
    step::{MAX_WRITE_REPLY_BYTES, Op, Output, Reason, ScriptOp, Step, StepError, Stop},
};

pub use self::{
    draft::{Draft, Exit, FlatSteps},
    glance::glance,
    load::Limits,
    loan::Loans,
    order::{RequestIndex, RequestOutputs},
    trial::Trial,
};
use self::{
    order::{Order, PlanIndex},
    spent::Spent,
};
use crate::{
    eval::{
        ordered::Purpose,
        plan::writes::{Effects, Writes},
        sample::Draws,
    },
    ids::{BatchId, KeyId},
    keyspace::steps::Keyspace,
    limits::{
        cost::{MAX_CHANGE_BYTES, MAX_OLD_VALUE_BYTES, MAX_OUTPUT_BYTES},
        eval_plan::{FEW_STEPS, MAX_SHARING_STEPS},
    },
    locks::{LockRequest, LockTable, Members, add_requests},
    mvcc::{
        cache::Cache,
        census::ReadPoint,
        key::Key,
        overlay::{Overlay, Pool},
    },
    row_keys::{FieldKey, Space},
};

type Overlays = SmallVec<[Overlay; 4]>;

pub struct Plan {
    /// In the order in which they run, which may not be that of the request.
    pub steps: Vec<Step>,
    /// The steps' keys, sorted and distinct.
    keys: SmallVec<[KeyId; 4]>,
    /// For each step, its key's place in `keys`.
    places: SmallVec<[u32; 8]>,
    pub receipt: Option<KeyId>,
    /// A plan is moved often, so what a trade has no use for is kept out of line.
    extras: Option<Box<Extras>>,
    progress: Option<Box<load::Progress>>,
}

#[derive(Default)]
struct Extras {
    memo: RefCell<Option<Box<memo::Memo>>>,
    /// How the steps differ from the order in which they came.
    order: Option<Order>,
    /// For each key that the steps draw from, by its place, what they may draw.
    draws: BTreeMap<usize, Draws>,
    has_script_ops: bool,
    /// For a committed intent, what each of its delegated writes replaces in the order of commits.
    replaced: Vec<(KeyId, Blob)>,
    /// For each key, by its place, how the plan's commit stands to the others on it. All are last if it is empty.
    turns: Vec<Turn>,
    bulk: vote::Bulk,
}

/// What a plan's steps would do.
pub struct Evaluation {
    overlays: Overlays,
    /// Empty in a replay, which answers nobody.
    pub outputs: RequestOutputs,
    pub edited_bytes: u32,
    /// The stored rows that its steps replaced without loading them.
    deduced: Vec<(KeyId, FieldKey, Blob)>,
}

/// Why a read must be made again later.
pub struct LongTails;

impl Evaluation {
    /// Puts every row that it replaces in memory, where history and the undo log look for old values.
    #[inline]
    fn supply_old_rows(&mut self, cache: &mut Cache) {
        while let Some((key, row, value)) = self.deduced.pop() {
            // mutant: deduced_rows_are_undone
            cache.learn(key, row, value);
        }
    }
}

impl Plan {
    pub fn new(mut steps: Vec<Step>, id: Option<&Blob>, cache: &mut Cache) -> Plan {
        // The check of an output must stay behind its step.
        let has_script_ops = steps.iter().any(|step| step.script_op().is_some());
        let order = if has_script_ops { None } else { Order::sort(&mut steps) };
        let mut places: SmallVec<[u32; 8]> = SmallVec::new();
        let mut keys: SmallVec<[KeyId; 4]> = SmallVec::new();
        for run in steps.chunk_by(|a, b| a.key == b.key) {
            let key = cache.find(Space::Data, &run[0].key);
            keys.push(key);
            places.extend(run.iter().map(|_| key.0));
        }
        keys.sort_unstable();
        keys.dedup();
        for place in &mut places {
            *place = keys.partition_point(|key| key.0 < *place) as u32;
        }
        let receipt = id.map(|id| cache.find(Space::Receipts, id));
        let mut plan = Plan { steps, keys, places, receipt, extras: None, progress: None };
        if order.is_some()
            || has_script_ops
            || plan.steps.iter().any(|step| Draws::of_step(&step.op).is_some())
        {
            plan.extras = Some(Box::new(Extras {
                memo: RefCell::default(),
                order,
                draws: plan.find_draws(),
                has_script_ops,
                replaced: Vec::new(),
                turns: Vec::new(),
                bulk: vote::Bulk::Open,
            }));
        }
        plan.keys().for_each(|key| cache.pin(key));
        plan
    }

    /// For each key, the first step that is sure to delete or replace it. Later steps on that key
    /// need nothing of what it holds now.
    fn replaced_by(&self) -> SmallVec<[u32; 4]> {
        let mut first = smallvec![u32::MAX; self.keys.len()];
        for (number, (step, &place)) in self.steps.iter().zip(&self.places).enumerate().rev() {
            if matches!(step.op, Op::Set { field: None, .. } | Op::Delete { field: None }) {
                first[place as usize] = number as u32;
            }
        }
        first
    }

    fn find_draws(&self) -> BTreeMap<usize, Draws> {
        let (mut all, replaced_by) = (BTreeMap::new(), self.replaced_by());
        let steps = || self.steps.iter().zip(self.places.iter().map(|&place| place as usize));
        for ((step, place), number) in steps().zip(0..) {
            if let Some((_, seed)) =
                Draws::of_step(&step.op).filter(|_| number < replaced_by[place])
            {
                all.entry(place).or_insert_with(|| Draws::new(seed));
            }
        }
        for (step, place) in steps() {
            all.get_mut(&place).into_iter().for_each(|draws| draws.include(&step.op));
        }
        all
    }

    fn draws(&self) -> impl Iterator<Item = (usize, &Draws)> {
        self.extras.iter().flat_map(|extras| &extras.draws).map(|(&place, draws)| (place, draws))
    }

    #[inline]
    fn order(&self) -> Option<&Order> {
        self.extras.as_ref()?.order.as_ref()
    }

    #[inline]
    pub fn has_script_ops(&self) -> bool {
        self.extras.as_ref().is_some_and(|extras| extras.has_script_ops)
    }

    /// The result of the step with this number, unless a script has acted on another.
    #[inline]
    fn validate(&self, number: usize, result: Result<Output, Reason>) -> Result<Output, Reason> {
        match self.steps.get(number + 1).and_then(Step::expected_output) {
            Some(expected) if result.as_ref() != Ok(expected) => match result {
                Err(Reason::TooLarge) => result,
                _ => Err(Reason::Outdated),
            },
            _ => result,
        }
    }

    /// The refusal for a failed evaluation, which has a text if its step has.
    pub fn refusal_for(&self, fault: StepError) -> Refusal {
        let StepError { reason, position } = fault;
        let last = self.steps.iter().rfind(|step| step.position == position);
        match last.and_then(Step::script_op) {
            Some(ScriptOp::Stop(text)) if reason == Reason::Error => {
                Refusal::Stopped(Box::new(Stop { position, text: text.clone() }))
            }
            _ => Refusal::Failed(fault),
        }
    }

    pub fn finish(mut self, cache: &mut Cache) {
        self.stop_loading(cache);
        self.keys().for_each(|key| cache.unpin(key));
    }

    /// Names this plan's request in the log if the thread fails before the scope ends.
    #[inline]
    pub fn enter(&self, action: Action, attempt: Attempt, id: Option<&[u8]>) -> Scope {
        let (steps, keys) = (self.steps.len(), Some(self.keys.len()));
        activity::enter_request(action, RequestName { attempt: Some(attempt), id, steps, keys })
    }

    /// The client's ID for the request, if its receipt is on this shard.
    #[inline]
    pub fn id<'a>(&self, cache: &'a Cache) -> Option<&'a [u8]> {
        self.receipt.map(|receipt| &*cache[receipt].name)
    }

    /// Every key, the receipt included.
    pub fn keys(&self) -> impl Iterator<Item = KeyId> {
        self.keys.iter().copied().chain(self.receipt)
    }

    /// The keys of its steps.
    pub fn data_keys(&self) -> &[KeyId] {
        &self.keys
    }

    pub fn steps_with_keys(&self) -> impl Iterator<Item = (&Step, KeyId)> {
        self.steps.iter().zip(self.places.iter().map(|&place| self.keys[place as usize]))
    }

    /// Each step that has an output, with its key and the index of that output.
    pub fn answered_steps(&self) -> impl Iterator<Item = (RequestIndex, &Step, KeyId)> {
        let answered = self.steps_with_keys().filter(|(step, _)| step.answered);
        answered.zip(0..).map(|((step, key), number)| {
            // mutant: output_by_request_index
            (Order::request_index(self.order(), PlanIndex(number)), step, key)
        })
    }

    /// The batch that must commit before anything about these keys is revealed.
    pub fn certain_after(&self, cache: &Cache) -> BatchId {
        self.keys().map(|key| cache[key].certain_after).max().unwrap_or(BatchId::NONE)
    }

    /// See [`add_requests`].
    pub fn lock_requests(
        &self,
        is_indivisible: impl Fn(KeyId, &dyn Fn() -> bool) -> bool,
    ) -> Vec<LockRequest> {
        let mut steps: SmallVec<[_; 8]> = self.places.iter().copied().zip(&self.steps).collect();
        let mut requests = Vec::with_capacity(self.keys.len() + 2);
        add_requests(&mut steps, (&self.keys, self.receipt), is_indivisible, &mut requests);
        requests
    }

    /// Narrows its requests for collections to their [members](Members), wherever it can.
    pub fn narrow_locks(&self, requests: &mut Vec<LockRequest>, cache: &Cache, locks: &LockTable) {
        for &id in &self.keys {
            // Without the rows that would show it to be safe, the key stays locked whole.
            _ = self.members_of(id, cache).narrow((id, &cache[id]), locks, requests);
        }
    }

    /// What its steps need of one key.
    #[inline]
    pub fn members_of(&self, id: KeyId, cache: &Cache) -> Members {
        let mut members = Members::default();
        if cache[id].meta.kind != CollectionKind::HASH && self.steps.len() <= MAX_SHARING_STEPS {
            let on_key = self.steps_with_keys().filter(|&(_, key)| key == id);
            on_key.for_each(|(step, _)| members.include(&step.op, &cache[id]));
        }
        members
    }

    /// Takes note of how its commit stands to the others on each key. It must be made at once.
    pub fn set_turns(&mut self, cache: &Cache, turn: impl Fn((KeyId, &Key)) -> Turn) {
        let turns = self.keys.iter().map(|&id| turn((id, &cache[id])));
        if turns.clone().any(|turn| turn != Turn::Last) || self.extras.is_some() {
            self.extras.get_or_insert_default().turns = turns.collect();
        }
    }

    /// Whether its steps were worked out from an earlier read. A failure then means something only
    /// if they are all tried in order, so that a key that has changed since is noticed first.
    pub fn may_be_outdated(&self) -> bool {
        self.steps.iter().any(Step::validates)
    }

    /// A guard that fails whatever happens to the intents that this plan is waiting for. Only the
    /// steps on keys and fields that no intent will write are tried.
    pub fn certain_failure(&self, cache: &Cache, locks: &LockTable) -> Option<StepError> {
        if !self.steps.iter().any(Step::is_condition) || self.may_be_outdated() {
            return None;
        }
        // A step on a whole hash depends on the steps on its fields, and they on it.
        let on_whole_key = self.steps_with_keys().filter(|(step, _)| step.op.field().is_none());
        let named_whole: HashSet<KeyId> = on_whole_key.map(|(_, key)| key).collect();
        let is_settled = |step: &Step, key| {
            let field = step.op.field().filter(|_| !named_whole.contains(&key));
            // mutant: certain_failure
            locks.pending_write(key, field).is_none()
        };
        let fault = self
            .excess()
            .is_none()
            .then(|| self.run(cache, Spent::new(Purpose::Vote), is_settled).err())??;
        matches!(fault.reason, Reason::Guard | Reason::Watch).then_some(fault)
    }

    /// Runs the chosen steps on the newest values, changing nothing.
    pub fn evaluate(
        &self,
        purpose: Purpose,
        cache: &Cache,
        chosen: impl Fn(&Step, KeyId) -> bool,
    ) -> Result<Evaluation, StepError> {
        let too_large = StepError { reason: Reason::TooLarge, position: 0 };
        // An intent logs the steps themselves. A few always fit.
        let is_long = self.steps.len() > FEW_STEPS.get();
        if self.excess().is_some() || is_long && codec::encoded_size(&self.steps) > MAX_CHANGE_BYTES
        {
            return Err(too_large);
        }
        let (mut evaluation, outputs) = self.run(cache, Spent::new(purpose), chosen)?;
        if self.has_script_ops() {
            self.check_times(&evaluation, cache)?;
        }
        // mutant: outputs_in_order
        evaluation.outputs = Order::restore(self.order(), outputs);
        match self.changed_bytes(&evaluation, cache.records_history, cache) {
            bytes if bytes > MAX_CHANGE_BYTES => Err(too_large),
            // The script's session can tell whether its writes fit.
            bytes if bytes + self.room_for_late_writes() > MAX_CHANGE_BYTES => {
                Err(StepError { reason: Reason::Outdated, position: 0 })
            }
            _ => Ok(evaluation),
        }
    }

    /// Each key that the evaluation writes, with what it becomes.
    #[inline]
    pub fn written<'a>(
        &'a self,
        evaluation: &'a Evaluation,
    ) -> impl Iterator<Item = (KeyId, &'a Overlay)> {
        self.keys.iter().copied().zip(&evaluation.overlays).filter(|(_, overlay)| overlay.written)
    }

    /// Whether its commit would be too much for one log entry, if that had a record.
    #[inline]
    pub fn is_too_large_to_record(&self, evaluation: &Evaluation, cache: &Cache) -> bool {
        self.changed_bytes(evaluation, true, cache) + self.room_for_late_writes() > MAX_CHANGE_BYTES
    }

    /// At least what its rows take in a log entry, with its record if it is to have one.
    #[inline]
    fn changed_bytes(&self, evaluation: &Evaluation, is_recorded: bool, cache: &Cache) -> usize {
        let written = || self.written(evaluation).map(|(key, overlay)| (&cache[key], overlay));
        let mut bytes: usize = written().map(|(key, overlay)| overlay.logged_bytes(key)).sum();
        if is_recorded {
            bytes += MAX_OLD_VALUE_BYTES.get();
            bytes += written().map(|(key, new)| new.recorded_bytes(key)).sum::<usize>();
        }
        bytes
    }

    /// By how much the evaluation would shrink the keys' values.
    pub fn freed_bytes(&self, evaluation: &Evaluation, cache: &Cache) -> usize {
        self.written(evaluation)
            .map(|(key, overlay)| cache[key].value.bytes().saturating_sub(overlay.value.bytes()))
            .sum()
    }

    /// Runs the writes of an intent. They cannot fail, and do [what its vote has measured](vote).
    pub fn replay(&self, cache: &Cache) -> Evaluation {
        let writes = |step: &Step, _| step.op.writes() && !matches!(step.op, Op::Keyspace(_));
        let replayed = self.run(cache, Spent::unlimited(Purpose::Commit), writes);
        replayed.expect("an intent's writes stay possible").0
    }

    /// Runs the chosen steps. Their outputs are returned apart, in the order in which they ran.
    fn run(
        &self,
        cache: &Cache,
        mut spent: Spent,
        chosen: impl Fn(&Step, KeyId) -> bool,
    ) -> Result<(Evaluation, Vec<Output>), StepError> {
        let mut overlays = self.overlays(cache);
        self.fit_to_keys(&mut overlays, cache);
        self.note_sharing(&mut overlays, cache);
        let turns = self.extras.iter().flat_map(|extras| &extras.turns);
        overlays.iter_mut().zip(turns).for_each(|(overlay, &turn)| overlay.turn = turn);
        let (mut outputs, mut size, mut deduced) = (Vec::new(), 0, Vec::new());
        // mutant: script_reads_are_checked
        let validates = self.has_script_ops() && !spent.rows.is_replay;
        for (number, (step, &place)) in self.steps.iter().zip(&self.places).enumerate() {
            if !chosen(step, self.keys[place as usize]) {
                continue;
            }
            let fault = |reason| StepError { reason, position: step.position };
            let key = &cache[self.keys[place as usize]];
            let output = match step.op {
                Op::Keyspace(op) => spent
                    .run_on_all(op, self.keyspace(&overlays, ReadPoint::NEWEST, cache))
                    .expect("the newest snapshot is never too old"),
                _ if let Some(output) =
                    self.recall(number, &mut overlays[place as usize], key, &mut spent) =>
                {
                    Ok(output)
                }
                _ => spent.run(&mut overlays[place as usize], key, step, &cache.cost),
            };
            let output = if validates { self.validate(number, output) } else { output };
            let output = output.map_err(fault)?;
            while let Some((row, value)) = spent.rows.deduced.pop() {
                deduced.push((self.keys[place as usize], row, value));
            }
            if step.answered {
                size += output.size();
                if size > MAX_WRITE_REPLY_BYTES {
                    return Err(fault(Reason::TooLarge));
                }
                outputs.push(output);
            }
        }
        overlays.iter_mut().for_each(Overlay::finish);
        let evaluation = Evaluation {
            overlays,
            outputs: RequestOutputs::default(),
            edited_bytes: spent.built as u32,
            deduced,
        };
        Ok((evaluation, outputs))
    }

    /// The newest value of each key. The caller fits them to their keys in place, as they are large to move.
    #[inline]
    fn overlays(&self, cache: &Cache) -> Overlays {
        self.keys.iter().map(|&key| Overlay::of(&cache[key])).collect()
    }

    /// Tells each overlay what was not loaded of its key.
    #[inline]
    fn fit_to_keys(&self, overlays: &mut Overlays, cache: &Cache) {
        let in_bulk = self.deletes_in_bulk(cache);
        for (overlay, &key) in overlays.iter_mut().zip(&self.keys) {
            overlay.huge = load::is_deleted_whole(key, in_bulk, cache);
        }
        if self.extras.is_none() {
            return;
        }
        for (place, draws) in self.draws() {
            let key = self.keys[place];
            let size = load::pool_size(key, draws, cache);
            overlays[place].pool =
                size.map(|size| Box::new(Pool::of(&cache[key], draws.start, size)));
        }
    }

    fn keyspace<'a>(
        &'a self,
        overlays: &'a [Overlay],
        point: ReadPoint,
        cache: &'a Cache,
    ) -> Keyspace<'a> {
        Keyspace { cache, point, keys: &self.keys, overlays }
    }

    /// Runs the steps on a snapshot, unless that is too long ago.
    pub fn read(&self, point: ReadPoint, cache: &Cache) -> Option<RequestOutputs> {
        self.read_within(point, cache, &mut Spent::default())
    }

    /// The same, but it fails if [long tails](crate::eval::ordered) must be merged first.
    pub fn try_read(
        &self,
        point: ReadPoint,
        cache: &Cache,
    ) -> Result<Option<RequestOutputs>, LongTails> {
        let mut spent = Spent::default();
        let outputs = self.read_within(point, cache, &mut spent);
        if spent.rows.has_met_long_tails() { Err(LongTails) } else { Ok(outputs) }
    }

    fn read_within(
        &self,
        point: ReadPoint,
        cache: &Cache,
        spent: &mut Spent,
    ) -> Option<RequestOutputs> {
        let too_large = Output::Failed(Reason::TooLarge);
        if self.excess().is_some() {
            return Some(Order::restore(
                self.order(),
                vec![too_large; self.answered_steps().count()],
            ));
        }
        let rewound = self.keys.iter().map(|&key| cache.rewind_to(key, point));
        let mut overlays: Overlays = rewound.collect::<Option<_>>()?;
        // A block may try out its writes in a read, so these too must know what was not loaded.
        self.fit_to_keys(&mut overlays, cache);
        let (mut outputs, mut size) = (Vec::new(), 0);
        for (number, (step, &place)) in self.steps.iter().zip(&self.places).enumerate() {
            let key = &cache[self.keys[place as usize]];
            let has_room = size <= MAX_OUTPUT_BYTES;
            let output = match step.op {
                _ if !has_room => None,
                Op::Keyspace(op) => {
                    Some(spent.run_on_all(op, self.keyspace(&overlays, point, cache))?)
                }
                _ if let Some(output) =
                    self.recall(number, &mut overlays[place as usize], key, spent) =>
                {
                    Some(Ok(output))
                }
                _ => Some(spent.run(&mut overlays[place as usize], key, step, &cache.cost)),
            };
            let output = match output {
                Some(Err(Reason::Outdated)) if Draws::of_step(&step.op).is_some() => return None,
                // The rows that were loaded are those that the newest snapshot needs.
                Some(Err(_)) if !spent.rows.missing.is_empty() => return None,
                Some(output) if self.has_script_ops() => {
                    self.validate(number, output).unwrap_or_else(Output::Failed)
                }
                Some(output) => output.unwrap_or_else(Output::Failed),
                None => too_large.clone(),
            };
            size += output.size();
            if step.answered {
                outputs.push(if size <= MAX_OUTPUT_BYTES { output } else { too_large.clone() });
            }
        }
        Some(Order::restore(self.order(), outputs))
    }

    /// The receipt already stored under this plan's ID.
    pub fn stored_receipt(&self, cache: &Cache) -> Option<Receipt> {
        let encoded = cache[self.receipt?].value.text()?;
        Some(codec::decode(encoded).expect("receipts are checked as they are loaded"))
    }

    /// What it takes to make an evaluation real.
    pub fn writes<'a>(
        &'a self,
        evaluation: &'a mut Evaluation,
        requests: &'a [LockRequest],
        cache: &mut Cache,
    ) -> Writes<'a> {
        evaluation.supply_old_rows(cache);
        let effects = Effects::Overlays(&mut evaluation.overlays, Some(self));
        Writes { keys: &self.keys, requests, effects }
    }
}
