//! A script across shards that is to run at its anchor, on keys that the participants [lend](ScriptOp::Lend).
//!
//! Its session names the keys that it is expected to use. Before each attempt one of their shards is made
//! its *home*, which is that of a hot key if there is any. The script goes there, and the other shards lend.
//! Whatever cannot be done in this way is answered as outdated, and the session then runs the script.
//!
//! A script that has no keys only tells its block the time. It borrows nothing, and follows the anchor in the same way.

use tallyport_model::{
    Blob, GroupId, Instant, Slot, coverage,
    protocol::Refusal,
    step::{MAX_LOANS, Reason, ScriptOp, Step, StepError, Steps, Traits, Use},
};

use super::Write;
use crate::{context::TaskContext, limits::lending::MAX_DISCOVERIES, parts::Parts};

pub struct Lending {
    /// The request's steps with their [`ScriptOp::Lend`]s, and the place of its script among them.
    steps: Vec<Step>,
    script: usize,
    /// A slot of the shard that must be the home, because it has a key that is too large to lend.
    fixed_home: Option<Slot>,
    discoveries: u8,
    /// The home of the attempt that is about to start or is under way, and how many keys it borrows.
    pub home: GroupId,
    pub loans: usize,
}

impl Lending {
    /// There is none unless the steps have one script, and offer it loans or leave it no keys.
    #[cold]
    pub fn of(steps: &Steps) -> Option<Box<Lending>> {
        let is_loan = |step: tallyport_model::step::StepRef| {
            // A script is dear to decode, and unlike a loan it is answered.
            !step.answered() && step.is_rare() && step.to_step().loan().is_some()
        };
        let is_keyless = |step: tallyport_model::step::StepRef| {
            step.is_rare()
                && !step.writes()
                && step.to_step().script().is_some_and(|it| it.keys.is_empty())
        };
        (steps.iter().any(is_loan) || steps.iter().any(is_keyless)).then_some(())?;
        let mut steps = steps.to_vec();
        steps.retain(|step| !matches!(step.script_op(), Some(ScriptOp::Declare { .. })));
        let script = steps.iter().position(|step| step.script().is_some())?;
        let (fixed_home, home) = (None, GroupId(0));
        Some(Box::new(Lending { steps, script, fixed_home, discoveries: 0, home, loans: 0 }))
    }

    fn offers(&self) -> impl Iterator<Item = (&Blob, Use)> + Clone {
        self.steps.iter().filter_map(|step| Some((&step.key, step.loan()?)))
    }

    /// With no hot key, it is the shard that would have most keys to lend.
    fn usual_home(&self, context: &TaskContext) -> GroupId {
        let shards =
            Vec::from_iter(self.offers().map(|it| context.routes.slots.owner_of_key(it.0)));
        let count = |shard: &&GroupId| shards.iter().filter(|other| other == shard).count();
        let own = || context.routes.slots.owner_of_key(&self.steps[self.script].key);
        shards.iter().rev().max_by_key(count).copied().unwrap_or_else(own)
    }

    /// Whether the script can borrow all of its keys that are not at this home, and should.
    fn suits(&self, home: GroupId, context: &TaskContext, now: Instant) -> bool {
        let TaskContext { hot_keys, routes, tuning, .. } = context;
        let is_lent = |key: &Blob| routes.slots.owner_of_key(key) != home;
        let is_hot = |key: &Blob| hot_keys.includes_key(key, now, tuning.hot_key_ttl);
        let mut later = self.steps[self.script + 1..].iter().filter(|step| step.loan().is_none());
        // A lender would run such a step before the script's writes.
        let is_out_of_turn = |step: &Step| {
            // mutant: no_step_after_loan
            step.script().is_some()
                || is_lent(&step.key) && self.offers().any(|it| *it.0 == step.key)
        };
        // Runs in sessions would wait for nobody, whereas borrowers take turns.
        let is_shared = |(key, usage): (&Blob, Use)| {
            usage == Use::Share && is_lent(key) && hot_keys.is_crowded(key, now)
        };
        let is_better_shared = || {
            self.offers().any(is_shared)
                && !self.offers().any(|(key, usage)| usage == Use::Own && is_hot(key))
        };
        !later.any(is_out_of_turn) && !is_better_shared()
    }

    /// The steps of an attempt with this home, which has this slot.
    fn steps_for(&mut self, home: GroupId, slot: Slot, context: &TaskContext) -> Steps {
        let mut steps = Steps::new();
        (self.home, self.loans) = (home, 0);
        for (place, step) in self.steps.iter().enumerate() {
            let (Step { key, op, position, .. }, own_slot) = (step, Slot::of(&step.key));
            match step.loan() {
                Some(usage) if context.routes.slots.owner(own_slot) == home => {
                    let op = ScriptOp::Declare { may_write: usage != Use::Read }.into();
                    steps.push_op(own_slot, key, &op, *position, false);
                }
                Some(_) => {
                    steps.push_op(own_slot, key, op, *position, true);
                    self.loans += 1;
                }
                // The script's reply locks the key of this step, so that is one which nobody writes.
                None if place == self.script => {
                    steps.push_op(slot, &slot.some_key(), op, *position, step.answered);
                }
                None => steps.push_step(step),
            }
        }
        steps
    }

    /// Offers these keys too from now on, unless the session must run the script.
    fn discover(&mut self, keys: &[Blob]) -> bool {
        let script = &self.steps[self.script];
        // Its session learns what the script does with a declared key only by running it.
        let is_known = |key: &Blob| {
            script.script().is_some_and(|it| it.keys.contains(key))
                || self.offers().any(|it| it.0 == key)
        };
        let is_too_much =
            self.discoveries == MAX_DISCOVERIES || self.offers().count() + keys.len() > MAX_LOANS;
        if is_too_much || keys.iter().any(is_known) {
            return false;
        }
        coverage::reached("a script tries again with the keys that it has found");
        let (position, after) = (script.position, self.script + 1);
        let offer = |key: &Blob| Step {
            key: key.clone(),
            op: ScriptOp::Lend(Use::Own).into(),
            position,
            answered: false,
        };
        self.steps.splice(after..after, keys.iter().map(offer));
        self.discoveries += 1;
        true
    }
}

impl Write {
    /// Divides the steps for the next attempt. Returns false if the session must run the script.
    #[cold]
    pub(super) fn choose_home(&mut self, context: &TaskContext, now: Instant) -> bool {
        let (mut lending, slots) =
            (self.lending.take().expect("it borrows"), &context.routes.slots);
        let mut home =
            lending.fixed_home.map_or_else(|| lending.usual_home(context), |it| slots.owner(it));
        self.send_script_home(&mut lending, home, context);
        // The keys are the same whichever is the home, and so is the shard that should be locked last.
        if lending.fixed_home.is_none()
            && context.hot_keys.may_include_any(self.parts.all_steps())
            && let Some(anchor) = self.plan_contended_locks(context, now)
            && self.parts[anchor].shard != home
        {
            coverage::reached("a script goes to the leader of a hot key");
            home = self.parts[anchor].shard;
            self.send_script_home(&mut lending, home, context);
        }
        // The script may have no need of a shard that is lost, and in its session it would not wait.
        let is_silent = |shard| context.routes.is_silent_for(shard, context.tuning.ping_delay, now);
        let suits = self.batch.is_none()
            && lending.suits(home, context, now)
            && !self.parts.iter().any(|part| is_silent(part.shard));
        self.lending = Some(lending);
        suits
    }

    fn send_script_home(&mut self, lending: &mut Lending, home: GroupId, context: &TaskContext) {
        let slots = &context.routes.slots;
        // A split then leaves the script with one of its keys.
        let mut named = lending.steps.iter().enumerate().filter(|it| it.0 != lending.script);
        let slot =
            named.find_map(|(_, it)| Some(Slot::of(&it.key)).filter(|&it| slots.owner(it) == home));
        let slot = slot.unwrap_or_else(|| slots.range(home).expect("it is a shard").first);
        self.parts.refill(lending.steps_for(home, slot, context), slots);
        let id = self.idempotency_key.as_ref().map(|key| Slot::of(&key.id));
        self.receipt = id.map(|slot| self.parts.find_or_add(slot, slots));
        self.guards.iter_mut().for_each(|guards| guards.check = None);
    }

    /// A lender has refused. If its key is too large, the script can go to that key instead, once.
    pub(super) fn moves_home_to(&mut self, lender: usize, refusal: &Refusal) -> bool {
        let (part, Some(lending)) = (&self.parts[lender], &mut self.lending) else { return false };
        let is_unfit =
            matches!(refusal, Refusal::Failed(StepError { reason: Reason::Outdated, .. }));
        let moves = is_unfit
            && part.summary.traits.intersects(Traits::SCRIPT)
            && lending.fixed_home.is_none();
        if moves {
            coverage::reached("a script goes to a key that is too large to lend");
            lending.fixed_home = Some(part.slot);
        }
        moves
    }

    /// The anchor has said which keys the script lacks. Returns whether another attempt is to borrow them.
    pub(super) fn will_borrow(&mut self, keys: &[Blob]) -> bool {
        self.lending.as_mut().is_some_and(|lending| lending.discover(keys))
    }

    /// Whether it waits to borrow a key that has turned out to be hot, and that its next attempt would not borrow.
    pub(super) fn should_stop_borrowing(&self, context: &TaskContext, now: Instant) -> bool {
        let Some(lending) = &self.lending else { return false };
        let TaskContext { hot_keys, tuning, .. } = context;
        let has_hot_key = |parts: &Parts, index: usize| {
            hot_keys.includes_any(parts.steps(&parts[index]), now, tuning.hot_key_ttl)
        };
        let mut waiting =
            (0..self.parts.len()).filter(|&it| it != self.anchor && self.parts[it].is_waiting);
        waiting.any(|index| has_hot_key(&self.parts, index))
            && (lending.fixed_home.is_none() && !has_hot_key(&self.parts, self.anchor)
                || !lending.suits(lending.home, context, now))
    }
}
