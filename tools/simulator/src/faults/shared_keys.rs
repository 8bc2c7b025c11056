//! A split that carries the intents of transactions which share keys, while a backup follows.
//!
//! The parent has applied some of their commits, and the child applies earlier ones. The keys are never written
//! again, so nothing hides a copy that takes those in the wrong order. The checker judges what would be restored.

use tallyport_model::{
    Blob, GroupId, Slot, Timestamp,
    collections::{
        List, OrderedKind, SortedSet,
        list::ListStep,
        sorted_set::{Only, Score, SortedSetStep},
    },
    coverage,
    placement::AdminRequest,
    request::Request,
    step::{Op, Script, ScriptOp, Step, Use, WriteOp, Writes},
};

use crate::{
    backup::Backup,
    network::{Kind, Storm},
    promise::Verdict,
    rng::{millis, seconds},
    run::Run,
    scripts::{ARGUMENTS, SWAP},
    steps::{add, answered, set, step},
    trace::say,
};

/// How many transactions of a crowd are sent together.
const CALLERS: usize = 8;
/// So many times, before any Resolve is late. By then the keys are hot.
const WARM_ROUNDS: usize = 6;

#[derive(Debug, Clone, Copy, PartialEq)]
enum Sharing {
    Overwrites,
    Serials,
    Appends,
    Scores,
    Members,
    Loans,
}

impl Sharing {
    const ALL: [Sharing; 6] = {
        use Sharing::*;
        [Overwrites, Serials, Appends, Scores, Members, Loans]
    };

    /// One transaction on both keys, of which the anchor has one. The one with the `number` 0 creates them.
    fn write(self, keys: &[Blob; 2], number: i64) -> Request {
        let on_key = |key| match self {
            Sharing::Loans if number > 0 => step(key, ScriptOp::Lend(Use::Own).into()),
            Sharing::Overwrites | Sharing::Loans => set(key, None, number.into()),
            Sharing::Serials => Step { answered: true, ..add(key, None, 1) },
            Sharing::Appends => step(key, List::op(&ListStep::Append(number.into()))),
            Sharing::Scores => {
                let score = Score::new(-number as f64).expect("it is a number");
                let (members, only) = (vec![(score, number.into())], Only::default());
                let add = SortedSetStep::Add { members, only, counts_changes: false };
                step(key, SortedSet::op(&add))
            }
            Sharing::Members => {
                let edit = Box::new(WriteOp::Insert(number.into()));
                step(key, Op::WriteOp { field: None, edit })
            }
        };
        let script = matches!(self, Sharing::Loans if number > 0).then(|| swap(keys));
        let steps = script.into_iter().chain(keys.iter().map(on_key)).collect();
        Request::Write { steps, idempotency_key: None }
    }
}

fn swap(keys: &[Blob; 2]) -> Step {
    let script = Script {
        source: SWAP.into(),
        keys: keys.to_vec(),
        arguments: vec![Blob::default(); ARGUMENTS],
        wall: Timestamp(0),
        agreed: None,
        seed: 0,
        writes: Writes::Allowed,
        is_in_block: true,
        user: None,
    };
    answered(&keys[0], ScriptOp::Run(script).into())
}

impl Run {
    /// The cluster must be calm. It does nothing in a run that has no faults or no splits.
    pub fn split_under_shared_keys(&mut self, backup: &mut Backup) -> Verdict {
        let features = self.cluster.setup.features;
        if !features.splits || !features.faults {
            return Ok(());
        }
        // A split waits until its shard has heard of a checkpoint, which the next one tells it.
        self.await_checkpoint(backup)?;
        self.await_checkpoint(backup)?;
        self.follow_while(backup, |run| run.cluster.is_splitting())?;
        let mut ranges = Vec::from_iter(self.cluster.slots().ranges());
        self.rng.shuffle(&mut ranges);
        let halves = ranges.iter().filter_map(|&(shard, range)| Some((shard, range.middle()?)));
        let [one, other, ..] = Vec::from_iter(halves)[..] else { return Ok(()) };
        if self.cluster.is_splitting() || !self.cluster.can_check_another_shard() {
            return Ok(());
        }

        let (halves, mut crowds) = ([one, other], Vec::new());
        let has_scripts = self.cluster.setup.tuning.shard.evaluator.is_some();
        for sharing in Sharing::ALL {
            if self.rng.chance(0.7) && (has_scripts || sharing != Sharing::Loans) {
                crowds.push((sharing, halves.map(|(shard, at)| self.unused_key_from(shard, at))));
            }
        }
        say!(self.cluster, "== single fault: a split carries the intents of {crowds:?}");
        self.leave_intents(&crowds)?;
        let leaders = self.cluster.leaders();
        let intents = |(shard, _): &(GroupId, _)| leaders.get(shard).map(|it| it.1.open_intents);
        let (parent, at) = halves.into_iter().max_by_key(intents).expect("there are two");
        self.cluster.admin(self.rng.pick(&self.cluster.running()), AdminRequest::Split(at));
        let is_uncut = |run: &Run| run.cluster.history.owners.now(&at.some_key()) == parent;
        self.follow_while(backup, is_uncut)?;
        if !is_uncut(self) {
            coverage::reached("a split is cut while keys are shared and a backup follows");
        }
        self.recover()
    }

    /// Heats the keys. Then the participants hear of only some commits, and from then on of none.
    fn leave_intents(&mut self, crowds: &[(Sharing, [Blob; 2])]) -> Verdict {
        let (machines, mut numbers) = (self.cluster.running(), 1..);
        crowds
            .iter()
            .try_for_each(|(sharing, keys)| self.retry_until_final(sharing.write(keys, 0)))?;
        for is_last in [false; WARM_ROUNDS].into_iter().chain([true]) {
            self.cluster.network.storm = is_last.then(Storm::of_some_outcomes);
            let mut calls = Vec::new();
            for (sharing, keys) in crowds {
                // A borrower holds its keys alone.
                let callers = if *sharing == Sharing::Loans { 1 } else { CALLERS };
                for number in numbers.by_ref().take(callers) {
                    let write = sharing.write(keys, number);
                    calls.push(self.cluster.request(self.rng.pick(&machines), write));
                }
            }
            let is_over = |run: &Run| {
                calls.iter().all(|&call| run.cluster.history.calls[call].answer().is_some())
            };
            self.pass_until(millis(if is_last { 100 } else { 500 }), is_over)?;
        }
        self.pass(millis(5))?;
        self.cluster.network.storm = Some(Storm::of_lost(&[Kind::Resolve, Kind::Status]));
        Ok(())
    }

    /// Lets the backup go on while this holds, for a few seconds at most.
    fn follow_while(&mut self, backup: &mut Backup, holds: impl Fn(&Run) -> bool) -> Verdict {
        let end = self.cluster.now + seconds(3);
        while holds(self) && self.cluster.now < end {
            self.follow_until(backup, self.cluster.now + millis(20))?;
        }
        Ok(())
    }

    fn unused_key_from(&mut self, shard: GroupId, first: Slot) -> Blob {
        let mut keys = std::iter::repeat_with(|| self.unused_key(shard));
        keys.find(|key| Slot::of(key) >= first).expect("they never end")
    }
}
