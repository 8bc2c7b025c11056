//! What a node has seen of the scripts that write across shards.
//!
//! Such a script is quickest at one leader, on keys that the other shards [lend](ScriptOp::Lend) to it. But
//! that locks the keys before the script has run. So its first call runs in its session, which shows how it
//! uses each declared key, and later calls offer the same loans. A script that only reads never locks any.
//! Nothing rests on this memory, since a call that does more than its loans allow comes back to its session.
//!
//! [`ScriptOp::Lend`]: tallyport_model::step::ScriptOp::Lend

use std::hash::BuildHasher;

use tallyport_model::{
    Blob, HashMap, SlotMap,
    step::{MAX_LOANS, Script, Step, Use},
};

/// When so many scripts are known, all are forgotten.
const MAX_SCRIPTS: usize = 4096;
/// Each call earns one credit, and each offer that comes back costs this many. So a script that can
/// seldom borrow, as one with two large keys, wastes an attempt on only one call in so many.
const COST_OF_RETURN: i32 = 16;
const MAX_CREDIT: i32 = 16 * COST_OF_RETURN;

/// How a script uses each of its declared keys, if at all.
pub type Uses = [Option<Use>; MAX_LOANS];

/// Names a script within this process.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct SourceHash(u64);

#[derive(Default)]
pub struct Habits(HashMap<SourceHash, Habit>);

struct Habit {
    uses: Uses,
    /// Whether it has left its shard although all of its declared keys were there.
    wanders: bool,
    credit: i32,
}

impl Habits {
    fn name(&self, source: &Blob) -> SourceHash {
        SourceHash(self.0.hasher().hash_one(source))
    }

    /// The loans to offer for a call, if any. `is_spread` says that its declared keys are on several shards.
    pub fn offer(&mut self, script: &Script, is_spread: bool) -> Option<(SourceHash, Uses)> {
        (!self.0.is_empty() && script.keys.len() <= MAX_LOANS).then_some(())?;
        let name = self.name(&script.source);
        let habit = self.0.get_mut(&name).filter(|habit| is_spread || habit.wanders)?;
        habit.credit = MAX_CREDIT.min(habit.credit + 1);
        let uses_any = habit.uses[..script.keys.len()].iter().any(Option::is_some);
        (habit.credit > 0 && uses_any).then_some((name, habit.uses))
    }

    /// A call that offered loans must run in its session after all.
    pub fn note_return(&mut self, name: SourceHash) {
        if let Some(habit) = self.0.get_mut(&name) {
            habit.credit = (habit.credit - COST_OF_RETURN).max(-COST_OF_RETURN);
        }
    }

    /// Takes the steps of a whole run in a session.
    pub fn learn(&mut self, script: &Script, steps: &[Step], slots: &SlotMap) {
        let is_spread = |keys: &mut dyn Iterator<Item = &Blob>| {
            let mut shards = keys.map(|key| slots.owner_of_key(key));
            shards.next().is_some_and(|first| shards.any(|other| other != first))
        };
        let name = self.name(&script.source);
        let keys = &mut steps.iter().map(|step| &step.key).chain(&script.keys);
        let writes_across = steps.iter().any(|step| step.op.writes()) && is_spread(keys);
        if script.keys.len() > MAX_LOANS || !writes_across && !self.0.contains_key(&name) {
            return;
        }
        if self.0.len() >= MAX_SCRIPTS {
            self.0.clear();
        }
        let new = Habit { uses: [None; MAX_LOANS], wanders: false, credit: MAX_CREDIT };
        let habit = self.0.entry(name).or_insert(new);
        habit.wanders |= writes_across && !is_spread(&mut script.keys.iter());
        for (key, known) in script.keys.iter().zip(&mut habit.uses) {
            *known = use_of(key, steps).max(*known);
        }
    }
}

fn use_of(key: &Blob, steps: &[Step]) -> Option<Use> {
    let on_key = || steps.iter().filter(|step| step.key == *key);
    on_key().next()?;
    let needs_all = |step: &Step| step.op.field().is_none() && step.has_order();
    Some(match on_key().any(|step| step.op.writes()) {
        false => Use::Read,
        true if on_key().any(needs_all) => Use::Own,
        true => Use::Share,
    })
}
