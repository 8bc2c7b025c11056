//! What a node has seen of the scripts that write across shards.
//!
//! Such a script is quickest at one leader, on keys that the other shards [lend](tallyport_model::step::ScriptOp::Lend) to it. But
//! that locks the keys before the script has run. So its first call runs in its session, which shows how it
//! uses each declared key, and later calls offer the same loans. A script that only reads never locks any.
//! Nothing rests on this memory, since a call that does more than its loans allow comes back to its session.
//!
//! A crowd may call a new script all at once, as when a sale opens. If they all queued for its busy key, they would
//! hold up for seconds those who borrow. So only the first does, and the others [follow](Role) what that finds out.
//!
//! [`ScriptOp::Lend`]: tallyport_model::step::ScriptOp::Lend

use std::{
    hash::BuildHasher,
    sync::{Arc, Weak},
};

use tallyport_model::{
    Blob, HashMap, Slot, SlotMap, coverage,
    step::{MAX_LOANS, Script, Step, Use},
};

use crate::{
    limits::habits::{COST_OF_RETURN, MAX_CREDIT, MAX_PAUSE, MAX_SCRIPTS, WEIGHT_OF_CHASE},
    plan::scripts::Snapshot,
};

/// How a script uses each of its declared keys, if at all.
pub type Uses = [Option<Use>; MAX_LOANS];

/// Names a script within this process.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct SourceHash(u64);

#[derive(Default)]
pub struct Habits {
    known: HashMap<SourceHash, Habit>,
    /// For each script that has been called across shards, its first such call.
    scouts: HashMap<SourceHash, Weak<()>>,
}

/// What a call does about a script of which nothing is known yet.
pub enum Role {
    /// It is the first, and the others can tell when it has ended.
    Scout { _alive: Arc<()> },
    /// It reserves nothing while the scout is under way, and borrows if it can once it has lost a race.
    Follower { name: SourceHash, scout: Weak<()>, has_lost_race: bool },
}

struct Habit {
    uses: Uses,
    /// Whether it has left its shard although all of its declared keys were there.
    wanders: bool,
    /// If it finds keys as it runs, it borrows only while this is positive. Each find costs a leader another
    /// attempt, which pays only if sessions lose races. It never pays if the script *chases* keys that a busy key
    /// names, as a buyer of the cheapest lot does, since only a session can hold that key still.
    score: Option<i8>,
    credit: u32,
    /// How many calls make no offer after each that does, and how many of those are still to come.
    pause: u32,
    skipped: u32,
}

impl Habits {
    fn name(&self, source: &Blob) -> SourceHash {
        SourceHash(self.known.hasher().hash_one(source))
    }

    /// The loans to offer for a call, if any. `is_spread` says that its declared keys are on several shards.
    pub fn offer(&mut self, script: &Script, is_spread: bool) -> Option<(SourceHash, Uses)> {
        (!self.known.is_empty() && script.keys.len() <= MAX_LOANS).then_some(())?;
        let name = self.name(&script.source);
        let habit = self.known.get_mut(&name).filter(|habit| is_spread || habit.wanders)?;
        habit.score.is_none_or(|score| score > 0).then_some(())?;
        if habit.skipped > 0 {
            habit.skipped -= 1;
            return None;
        }
        (habit.pause, habit.skipped) = (habit.pause / 2, habit.pause);
        habit.credit = MAX_CREDIT.min(habit.credit + 1);
        let uses_any = habit.uses[..script.keys.len()].iter().any(Option::is_some);
        uses_any.then_some((name, habit.uses))
    }

    /// The role of a call whose declared keys are on several shards, unless an earlier one has ended.
    pub fn role_of(&mut self, script: &Script) -> Option<Role> {
        let name = self.name(&script.source);
        if self.known.contains_key(&name) || !(1..=MAX_LOANS).contains(&script.keys.len()) {
            return None;
        }
        if let Some(scout) = self.scouts.get(&name) {
            let follower = || Role::Follower { name, scout: scout.clone(), has_lost_race: false };
            return (scout.strong_count() > 0).then(follower);
        }
        if self.scouts.len() >= MAX_SCRIPTS {
            self.scouts.clear();
        }
        let alive = Arc::new(());
        self.scouts.insert(name, Arc::downgrade(&alive));
        Some(Role::Scout { _alive: alive })
    }

    /// Whether the calls of this script offer loans.
    pub fn borrows(&self, name: SourceHash) -> bool {
        self.known.get(&name).is_some_and(|habit| habit.score.is_none_or(|score| score > 0))
    }

    /// A call that offered loans must run in its session after all.
    pub fn note_return(&mut self, name: SourceHash) {
        let Some(habit) = self.known.get_mut(&name) else { return };
        habit.credit = habit.credit.saturating_sub(COST_OF_RETURN);
        if habit.credit == 0 {
            habit.pause = (4 * habit.pause).clamp(4, MAX_PAUSE);
            habit.skipped = habit.skipped.max(habit.pause);
        }
    }

    /// Takes the steps of a whole run in a session, which was made on this snapshot.
    pub fn learn(&mut self, script: &Script, steps: &[Step], snapshot: &Snapshot, slots: &SlotMap) {
        let is_spread = |keys: &mut dyn Iterator<Item = &Blob>| {
            let mut shards = keys.map(|key| slots.owner_of_key(key));
            shards.next().is_some_and(|first| shards.any(|other| other != first))
        };
        let name = self.name(&script.source);
        let keys = &mut steps.iter().map(|step| &step.key).chain(&script.keys);
        let writes_across = steps.iter().any(|step| step.op.writes()) && is_spread(keys);
        if script.keys.len() > MAX_LOANS || !writes_across && !self.known.contains_key(&name) {
            return;
        }
        if self.known.len() >= MAX_SCRIPTS {
            self.known.clear();
        }
        let new = Habit {
            uses: [None; MAX_LOANS],
            wanders: false,
            score: None,
            credit: MAX_CREDIT,
            pause: 0,
            skipped: 0,
        };
        let habit = self.known.entry(name).or_insert(new);
        habit.wanders |= writes_across && !is_spread(&mut script.keys.iter());
        let is_declared = |slot| script.keys.iter().any(|key| Slot::of(key) == slot);
        if !snapshot.found.iter().all(|key| is_declared(Slot::of(key))) {
            let score = habit.score.get_or_insert(0);
            if snapshot.found.iter().any(|key| steps.iter().all(|step| step.key != *key)) {
                coverage::reached("a script chases the keys that a busy key names");
                *score = score.saturating_sub(WEIGHT_OF_CHASE);
            } else if snapshot.has_lost_race() {
                *score = WEIGHT_OF_CHASE.min(*score + 1);
            }
        }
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

#[cfg(test)]
mod tests {
    use tallyport_model::{
        Timestamp,
        step::{Op, Writes},
    };

    use super::*;

    /// Of so many calls of a script that writes across shards, how many offer loans.
    fn offers(habits: &mut Habits, calls: usize, comes_back: impl Fn(usize) -> bool) -> usize {
        let script = Script {
            source: "its source".into(),
            keys: (0..8).map(Blob::from).collect(),
            arguments: Vec::new(),
            wall: Timestamp(1),
            agreed: None,
            seed: 0,
            writes: Writes::Allowed,
            is_in_block: false,
            user: None,
        };
        let (key, op) = (script.keys[0].clone(), Op::Delete { field: None });
        habits.learn(
            &script,
            &[Step { key, op, position: 1, answered: false }],
            &Snapshot::default(),
            &SlotMap::even(16),
        );
        let is_offered = |call: &usize| {
            let offer = habits.offer(&script, true);
            offer.filter(|_| comes_back(*call)).into_iter().for_each(|it| habits.note_return(it.0));
            offer.is_some()
        };
        (0..calls).filter(is_offered).count()
    }

    #[test]
    fn a_script_offers_loans_unless_they_keep_coming_back_and_again_when_that_ends() {
        let habits = &mut Habits::default();
        assert_eq!(offers(habits, 10_000, |call| call % 20 == 0), 10_000);
        assert!((20..100).contains(&offers(habits, 10_000, |_| true)));
        assert!(offers(habits, 10_000, |_| false) > 9000);
    }
}
