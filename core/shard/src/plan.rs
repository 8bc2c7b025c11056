//! A request's steps, tied to the cached keys that they name.
//!
//! A plan pins its keys until it is handed back to [`Plan::finish`].

use smallvec::SmallVec;
use tallyport_model::{
    Blob, Timestamp, codec,
    request::Receipt,
    step::{Fault, Look, MAX_WRITE_REPLY_BYTES, Op, Output, Reason, Step},
};

use crate::{
    batch_limit::MAX_CHANGE_BYTES,
    cache::{Cache, KeyId, Sleeper, Stamp},
    claim::Want,
    draft::{Draft, MAX_OUTPUT_BYTES},
    edit,
    escrow::Escrow,
    key::{Key, Part},
    layout::Space,
    outbox::Outbox,
};

/// A request that names more fields of one hash than this claims the whole hash.
const MAX_FIELD_CLAIMS: usize = 64;
/// Once a request's steps have taken this much [effort](Draft::effort), any that would take more
/// fails, since everything else on the thread waits for them.
const MAX_EFFORT: u64 = 1 << 20;

pub type Wants = Vec<(KeyId, Want)>;
type Drafts = SmallVec<[Draft; 4]>;

pub struct Plan {
    pub steps: Vec<Step>,
    /// The steps' keys, sorted and distinct.
    keys: SmallVec<[KeyId; 4]>,
    /// For each step, its key's place in `keys`.
    places: SmallVec<[u32; 8]>,
    pub receipt: Option<KeyId>,
    /// Whether it is waiting for loads, and meanwhile keeps its keys from shedding fields.
    loading: bool,
}

/// What a plan's steps would do.
pub struct Trial {
    drafts: Drafts,
    pub outputs: Vec<Output>,
}

impl Plan {
    pub fn new(steps: Vec<Step>, id: Option<&Blob>, cache: &mut Cache) -> Plan {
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
        let plan = Plan { steps, keys, places, receipt, loading: false };
        plan.keys().for_each(|key| cache.pin(key));
        plan
    }

    pub fn finish(mut self, cache: &mut Cache) {
        self.set_loading(false, cache);
        self.keys().for_each(|key| cache.unpin(key));
    }

    /// Every key, the receipt included.
    pub fn keys(&self) -> impl Iterator<Item = KeyId> {
        self.keys.iter().copied().chain(self.receipt)
    }

    pub fn steps_with_keys(&self) -> impl Iterator<Item = (&Step, KeyId)> {
        self.steps.iter().zip(self.places.iter().map(|&place| self.keys[place as usize]))
    }

    /// The batch that must commit before anything about these keys is revealed.
    pub fn certain_after(&self, cache: &Cache) -> u64 {
        self.keys().map(|key| cache[key].certain_after).max().unwrap_or(0)
    }

    /// Asks for whatever the steps need that is not in memory. Returns how many times `sleeper`
    /// will be woken; none means that the plan can run.
    pub fn load(&mut self, sleeper: Sleeper, cache: &mut Cache, outbox: &mut Outbox) -> usize {
        let loads = self.ask_for_parts(sleeper, cache, outbox);
        self.set_loading(loads > 0, cache);
        loads
    }

    /// Otherwise a full cache could shed each of two large hashes to make room for the other.
    fn set_loading(&mut self, loading: bool, cache: &mut Cache) {
        if std::mem::replace(&mut self.loading, loading) != loading {
            for &key in &self.keys {
                cache[key].loads = cache[key].loads.strict_add_signed(if loading { 1 } else { -1 });
            }
        }
    }

    fn ask_for_parts(&self, sleeper: Sleeper, cache: &mut Cache, outbox: &mut Outbox) -> usize {
        let heads = self.keys().filter(|&key| cache.load(key, Part::Head, sleeper, outbox)).count();
        if heads > 0 {
            return heads;
        }
        let mut loads = 0;
        for (step, key) in self.steps_with_keys() {
            let part = match &step.op {
                op if edit::replaces_key(op) => Some(cache.part_to_delete(key)),
                Op::Fields => Some(Part::AllFields),
                op @ (Op::Look(_) | Op::Edit { .. }) => edit::part(op),
                op => op.field().cloned().map(Part::Field),
            };
            loads += usize::from(part.is_some_and(|part| cache.load(key, part, sleeper, outbox)));
        }
        loads
    }

    /// The least that must be claimed for the steps to stay true.
    pub fn wants(&self) -> Wants {
        let mut steps: SmallVec<[_; 8]> = self.steps_with_keys().collect();
        steps.sort_by(|(a, a_key), (b, b_key)| (a_key, a.op.field()).cmp(&(b_key, b.op.field())));
        let writes = |steps: &[(&Step, KeyId)]| steps.iter().any(|(step, _)| step.op.writes());
        let exclusive = |writes| Want { field: None, writes, escrow: None };

        let mut wants = Wants::with_capacity(self.keys.len() + 1);
        for on_key in steps.chunk_by(|(_, a), (_, b)| a == b) {
            let (first, key) = on_key[0];
            let by_field = on_key.chunk_by(|(a, _), (b, _)| a.op.field() == b.op.field());
            let most = if first.op.field().is_some() { MAX_FIELD_CLAIMS } else { 1 };
            if by_field.clone().count() > most {
                wants.push((key, exclusive(writes(on_key))));
                continue;
            }
            wants.extend(by_field.map(|steps| {
                let escrow = Escrow::of(steps.iter().map(|(step, _)| *step));
                (key, Want { field: steps[0].0.op.field().cloned(), writes: writes(steps), escrow })
            }));
        }
        wants.extend(self.receipt.map(|key| (key, exclusive(true))));
        wants
    }

    /// Runs the steps on the newest values, changing nothing.
    pub fn try_out(&self, cache: &Cache) -> Result<Trial, Fault> {
        let trial = self.run(cache, |_| true)?;
        let drafts = self.keys.iter().zip(&trial.drafts).filter(|(_, draft)| draft.written);
        let changed: usize = drafts.map(|(&key, draft)| draft.logged_bytes(&cache[key])).sum();
        if changed > MAX_CHANGE_BYTES {
            return Err(Fault { reason: Reason::TooLarge, position: 0 });
        }
        Ok(trial)
    }

    /// Runs the writes of an intent. Its claims have kept its guards true, so they cannot fail.
    pub fn replay(&self, cache: &Cache) -> Trial {
        self.run(cache, |step| step.op.writes()).expect("an intent's writes stay possible")
    }

    fn run(&self, cache: &Cache, chosen: impl Fn(&Step) -> bool) -> Result<Trial, Fault> {
        let draft = |&key: &KeyId| Draft { vast: cache.is_vast(key), ..Draft::of(&cache[key]) };
        let mut drafts: Drafts = self.keys.iter().map(draft).collect();
        let (mut outputs, mut size, mut effort) = (Vec::new(), 0, 0);
        for (step, &place) in self.steps.iter().zip(&self.places).filter(|(step, _)| chosen(step)) {
            let fault = |reason| Fault { reason, position: step.position };
            let key = &cache[self.keys[place as usize]];
            let output =
                run_step(&mut drafts[place as usize], key, step, &mut effort).map_err(fault)?;
            if step.answered {
                size += output.size();
                if size > MAX_WRITE_REPLY_BYTES {
                    return Err(fault(Reason::TooLarge));
                }
                outputs.push(output);
            }
        }
        Ok(Trial { drafts, outputs })
    }

    /// Runs the steps on the snapshot at `at`, unless that is too long ago.
    pub fn read(&self, at: Timestamp, cache: &Cache) -> Option<Vec<Output>> {
        // A block may try out its writes in a read, so these too must know what was not loaded.
        let draft =
            |&key: &KeyId| Some(Draft { vast: cache.is_vast(key), ..cache.rewind(key, at)? });
        let mut drafts: Drafts = self.keys.iter().map(draft).collect::<Option<_>>()?;
        let (mut size, mut effort) = (0, 0);
        let outputs = self.steps.iter().zip(&self.places).filter_map(|(step, &place)| {
            if size > MAX_OUTPUT_BYTES {
                return step.answered.then_some(Output::Failed(Reason::TooLarge));
            }
            let key = &cache[self.keys[place as usize]];
            let output = run_step(&mut drafts[place as usize], key, step, &mut effort);
            let output = output.unwrap_or_else(Output::Failed);
            size += output.size();
            let fits = size <= MAX_OUTPUT_BYTES;
            step.answered.then_some(if fits { output } else { Output::Failed(Reason::TooLarge) })
        });
        Some(outputs.collect())
    }

    /// Roughly what it would return, if that is nothing but whole hashes and sets.
    pub fn bulk(&self, cache: &Cache) -> Option<usize> {
        let sizes = self.steps_with_keys().filter(|(step, _)| step.answered).map(|(step, key)| {
            matches!(step.op, Op::Fields | Op::Look(Look::Members))
                .then(|| cache[key].fields.size())
        });
        sizes.sum()
    }

    /// The receipt already stored under this plan's ID.
    pub fn stored_receipt(&self, cache: &Cache) -> Option<Receipt> {
        let encoded = cache[self.receipt?].value.text()?;
        Some(codec::decode(encoded).expect("receipts are checked as they are loaded"))
    }

    /// Makes a trial real, at timestamp `at`. Its results may be revealed after `certain_after`.
    pub fn commit(
        &self,
        trial: Trial,
        wants: &Wants,
        stamp: Stamp,
        cache: &mut Cache,
        outbox: &mut Outbox,
    ) {
        for (&key, draft) in self.keys.iter().zip(trial.drafts).filter(|(_, draft)| draft.written) {
            let on_key = &wants[wants[..wants.len() - usize::from(self.receipt.is_some())]
                .partition_point(|(other, _)| *other < key)..];
            let shared = |field: Option<&Blob>| {
                let mut on_key = on_key.iter().take_while(|(other, _)| *other == key);
                on_key.any(|(_, want)| want.escrow.is_some() && want.field.as_ref() == field)
            };
            cache.commit(key, draft, stamp, shared, outbox);
        }
    }

    pub fn store_receipt(
        &self,
        receipt: &Receipt,
        stamp: Stamp,
        cache: &mut Cache,
        outbox: &mut Outbox,
    ) {
        let key = self.receipt.expect("only a plan with an ID stores a receipt");
        assert!(cache[key].value.text().is_none(), "a receipt never changes");
        let mut draft = Draft::of(&cache[key]);
        draft.set(&cache[key], None, Some(Blob::new(&codec::encode(receipt))));
        cache.commit(key, draft, stamp, |_| false, outbox);
    }
}

/// `spent` is the effort of the request's steps so far.
#[inline]
fn run_step(draft: &mut Draft, key: &Key, step: &Step, spent: &mut u64) -> Result<Output, Reason> {
    let effort = draft.effort(&step.op);
    if effort > 0 && *spent > MAX_EFFORT {
        return Err(Reason::TooLarge);
    }
    *spent = spent.saturating_add(effort);
    draft.run(key, &step.op)
}
