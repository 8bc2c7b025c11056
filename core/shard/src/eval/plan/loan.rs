//! Both ends of a [loan](ScriptOp::Lend): the lender's copy of its key, the anchor's run on that copy, and
//! the lender's taking of the writes.
//!
//! The lender holds the whole key from its copy to its commit, and no step that is allowed on a copy
//! depends on anything but the key's value. So the writes do there exactly what they did at the anchor.

use tallyport_model::{
    Blob, Slot, coverage,
    step::{
        Conditions, LateWrites, Lifetime, Op, OpRef, Output, OutputRef, OutputsRef, ReadOp, Reason,
        ScriptOp, Step, Steps, StepsRef, TestRef, Use, WriteOp,
    },
};

use super::{Plan, Spent};
use crate::{
    cost::Cost,
    eval::sample::Draws,
    ids::KeyId,
    limits::plan_loan::{MAX_LATE_BYTES, MAX_LATE_CHANGE_BYTES, MAX_LENT_BYTES, MAX_LENT_ROWS},
    mvcc::{cache::Cache, fields::Fields, header::Value, key::Key, overlay::Overlay},
    row_keys::{self, Space},
};

/// Whether a value is small enough to be lent. Its copy names the key for each row.
pub fn can_lend(name: &Blob, value: &Value) -> bool {
    value.fields() <= MAX_LENT_ROWS && value.bytes() + value.fields() * name.len() <= MAX_LENT_BYTES
}

impl Overlay {
    /// The output of a [`ScriptOp::Lend`].
    #[cold]
    pub fn lend(&mut self, key: &Key, usage: Use) -> Result<Output, Reason> {
        let is_edited_beyond = self.edited().is_some_and(|text| text.len() > MAX_LENT_BYTES);
        let is_small = can_lend(&key.name, &key.value) && can_lend(&key.name, &self.value);
        if self.huge || !is_small || is_edited_beyond {
            return Err(Reason::Outdated);
        }
        let (mut copy, slot) = (Steps::new(), key.slot);
        let mut push = |op: Op| copy.push_op(slot, &key.name, &op, 0, false);
        push(ScriptOp::Lend(usage).into());
        match self.look(key, &ReadOp::Contents).map_err(|_| Reason::Outdated)? {
            Output::String(value) => push(Op::Set { field: None, value }),
            Output::Fields(rows) => rows.iter().for_each(|(name, value)| {
                push(self.meta.kind.op_to_copy(name.into(), value.into()))
            }),
            _ => {}
        }
        // mutant: loan_has_lifetime
        if let Some(at) = self.meta.expires {
            let (lifetime, only) = (Lifetime::Until(at.get()), Conditions::default());
            push(Op::WriteOp { field: None, edit: Box::new(WriteOp::Expire { lifetime, only }) });
        }
        Ok(Output::Steps(Blob::new(copy.as_bytes())))
    }
}

/// The keys that have been lent to one run of a script, as its steps so far would leave them.
pub struct Loans {
    keys: Vec<Loan>,
    spent: Spent,
    writes: Steps,
}

struct Loan {
    /// It is missing, so all of its value is in the overlay.
    key: Key,
    overlay: Overlay,
    usage: Use,
    /// What it would take to log and record that the rows of the copy are deleted, which the overlay does not show.
    copied_bytes: usize,
}

impl Loans {
    /// Rebuilds the copies among the outputs of a Decide, unless one is malformed.
    pub fn of(outputs: OutputsRef, cost: &Cost) -> Option<Loans> {
        let mut loans = Loans { keys: Vec::new(), spent: Spent::default(), writes: Steps::new() };
        for output in outputs {
            let OutputRef::Steps(copy) = output else { continue };
            let mut steps = StepsRef::check(copy).ok()?.iter().map(|step| step.to_step());
            let lend = steps.next()?;
            let mut key = Key::new(Space::Data, lend.key.clone());
            key.fields = Fields::none();
            let mut overlay = Overlay::of(&key);
            for step in steps {
                loans.spent.run(&mut overlay, &key, &step, cost).ok()?;
            }
            let row = row_keys::changed_bytes(&key.name, &[], None);
            let copied_bytes = overlay.value.fields() * row + 2 * overlay.value.bytes();
            overlay.written = false;
            loans.keys.push(Loan { key, overlay, usage: lend.loan()?, copied_bytes });
        }
        Some(loans)
    }

    pub fn include(&self, key: &Blob) -> bool {
        self.keys.iter().any(|loan| loan.key.name == *key)
    }

    /// The output of a step on one of these keys, unless only a session can make that step.
    pub fn run(&mut self, step: &Step, cost: &Cost) -> Option<Output> {
        let Loan { key, overlay, usage, .. } =
            self.keys.iter_mut().find(|it| it.key.name == step.key)?;
        // What is drawn depends on how the key's rows were loaded.
        let is_unfit = matches!(step.op, Op::Keyspace(_)) || Draws::of_step(&step.op).is_some();
        // mutant: read_loan_is_not_written
        if is_unfit || step.op.writes() && *usage == Use::Read {
            return None;
        }
        match self.spent.run(overlay, key, step, cost) {
            Ok(output) => {
                if step.op.writes() {
                    self.writes.push_op(
                        Slot::of(&step.key),
                        &step.key,
                        &step.op,
                        step.position,
                        false,
                    );
                }
                let bytes = self.writes.weight().max(self.writes.as_bytes().len());
                (bytes <= MAX_LATE_BYTES).then_some(output)
            }
            Err(reason) => Some(Output::Failed(reason)),
        }
    }

    /// Whether what the steps have written fits in the room that each lender has kept. A step names its key
    /// once, and the log names it for each row.
    pub fn fit_at_lenders(&self) -> bool {
        let written = self.keys.iter().filter(|loan| loan.overlay.written);
        let bytes = written.map(|Loan { key, overlay, copied_bytes, .. }| {
            let edited = 2 * overlay.edited().map_or(0, <[u8]>::len);
            copied_bytes + edited + overlay.logged_bytes(key) + overlay.recorded_bytes(key)
        });
        bytes.sum::<usize>() <= MAX_LATE_CHANGE_BYTES
    }

    /// What the steps have written, if any key was lent.
    pub fn late_writes(&self) -> Option<Box<LateWrites>> {
        (!self.keys.is_empty()).then(|| Box::new(LateWrites::new(self.writes.view())))
    }
}

impl Plan {
    /// Whether it is to lend a key that is too large. That is worth knowing before it waits for the key.
    #[inline]
    pub fn lends_too_much(&self, cache: &Cache) -> bool {
        self.has_script_ops()
            && self.steps_with_keys().any(|(step, id)| {
                step.loan().is_some()
                    && (cache.is_huge(id) || !can_lend(&cache[id].name, &cache[id].value))
            })
    }

    /// For an intent that has committed: takes what the anchor says that its delegated writes replace.
    pub fn note_replaced_values(&mut self, late: StepsRef, cache: &Cache) {
        let replaced = late.iter().filter_map(|step| {
            let OpRef::Guard { test: TestRef::Equal(value), .. } = step.op() else { return None };
            let id = self.keys.iter().find(|&&id| *cache[id].name == *step.key())?;
            Some((*id, Blob::new(value)))
        });
        let replaced = Vec::from_iter(replaced);
        if !replaced.is_empty() {
            self.extras.get_or_insert_default().replaced = replaced;
        }
    }

    /// What its write of this key replaces, if others may have been applied out of order.
    #[inline]
    pub fn replaced_value(&self, key: KeyId) -> Option<&Blob> {
        self.extras.as_ref()?.replaced.iter().find(|(id, _)| *id == key).map(|(_, value)| value)
    }

    /// For an intent that has committed: puts the script's writes in the place of the loans. Its keys stay
    /// the same, and a second call changes nothing. Returns false if it has loans and is given no late writes.
    #[inline]
    pub fn take_late_writes(&mut self, late: Option<StepsRef>, cache: &mut Cache) -> bool {
        if !self.has_script_ops() || self.steps.iter().all(|step| step.loan().is_none()) {
            return true;
        }
        let Some(late) = late else { return false };
        coverage::reached("a lender takes a script's late writes");
        let mut steps = Vec::new();
        for step in &self.steps {
            if step.loan().is_none() {
                steps.push(step.clone());
                continue;
            }
            steps.push(Step { op: Op::Exists { field: None }, answered: false, ..step.clone() });
            // mutant: lender_takes_late_writes
            steps.extend(late.iter().filter(|it| *it.key() == *step.key).map(|it| it.to_step()));
        }
        let id = self.receipt.map(|id| cache[id].name.clone());
        self.replace_keeping_choices(Plan::new(steps, id.as_ref(), cache), cache);
        true
    }
}
