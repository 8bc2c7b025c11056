//! An abstract model of one parallel commit, which shares no code with the real one.
//!
//! Any message may be lost, late or repeated for ever. At any moment a leader may fail and lose what
//! it had not logged, a guard may fail, a shard may push or collect its garbage, a twin or a fence may
//! take the receipt, a reader may come, and the coordinator may die or give up.
//!
//! Every state of two shards is visited, and those of three are sampled. Each [`Rule`] is then left out
//! in turn, which must break a promise. Deposed leaders that go on serving, locks that are shared and
//! all questions of time are left to the protocol's other tests and to the simulator.

use std::collections::BTreeSet;

use tallyport_model::HashSet;

const ANCHOR: usize = 0;
type Timestamp = u8;
/// A shard's vote: the earliest timestamp at which it can commit, or nothing for "no".
type Vote = Option<Timestamp>;

#[derive(Debug, Clone, Copy, PartialEq)]
enum Rule {
    YesIsLogged,
    NoIsLogged,
    NoIsRemembered,
    ForgottenAttemptsAreRefused,
    TooOldIsNotNo,
    PushRecoversStaged,
    StagedOutlivesThreshold,
    RecoveryNeedsEveryVote,
    RecoveryTakesHighestVote,
    QueryBarsPrepare,
    QuerySeals,
    SealIsLogged,
    RecordBarsWithdrawal,
    EndedIsNotWithdrawn,
    WithdrawalIsAwaited,
    ResolveAwaitsRecord,
    RecordAwaitsResolved,
    StagedLocksReceipt,
    ReadersAwaitVotes,
    SuccessorObservesVote,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Message {
    Prepare(u8),
    Voted(u8, Vote),
    CommitStaged(Timestamp),
    Withdraw(u8),
    Release(u8),
    QueryVote(u8),
    Vote(u8, Vote),
    /// The anchor's last word to every shard.
    Resolve(Vote),
    Resolved(u8),
}

/// What a shard logs.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Rows {
    intent: Option<Timestamp>,
    is_sealed: bool,
    has_ended: bool,
    is_forgotten: bool,
    applied: Option<Timestamp>,
    record: Option<Vote>,
    has_other_receipt: bool,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct Shard {
    logged: Rows,
    memory: Rows,
    clock: Timestamp,
    /// Whether a reader has seen the keys without the attempt, at the timestamp `READ_AT`.
    was_read: bool,
    awaiting_log: BTreeSet<Message>,
}

const READ_AT: Timestamp = 1;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Coordinator {
    #[default]
    Voting,
    Withdrawing,
    /// It has told its client that the attempt committed, or that it had no effect.
    Answered(Vote),
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
struct World {
    shards: Vec<Shard>,
    coordinator: Coordinator,
    /// Every message that was ever sent. A receiver that collects several finds them all here.
    sent: BTreeSet<Message>,
}

struct Model {
    without: Option<Rule>,
}

impl World {
    fn new(shards: u8) -> World {
        let sent = (0..shards).map(Message::Prepare).collect();
        World {
            shards: vec![Shard::default(); shards.into()],
            coordinator: Coordinator::Voting,
            sent,
        }
    }

    fn each_shard(&self) -> std::ops::Range<u8> {
        0..self.shards.len() as u8
    }

    fn shard(&mut self, shard: u8) -> &mut Shard {
        &mut self.shards[usize::from(shard)]
    }

    /// A message that reveals only what has been logged leaves at once.
    fn send_after_log(&mut self, shard: u8, message: Message) {
        let shard = &mut self.shards[usize::from(shard)];
        let queue =
            if shard.memory == shard.logged { &mut self.sent } else { &mut shard.awaiting_log };
        queue.insert(message);
    }

    /// The highest of these shards' votes, if they have all been sent in such messages.
    fn highest_vote(
        &self,
        shards: std::ops::Range<u8>,
        as_message: fn(u8, Vote) -> Message,
    ) -> Vote {
        let vote =
            |shard| (0..=READ_AT + 1).find(|&at| self.sent.contains(&as_message(shard, Some(at))));
        shards.map(vote).try_fold(0, |highest, vote| Some(highest.max(vote?)))
    }

    fn broken_promise(&self) -> Option<&'static str> {
        let anchor = &self.shards[ANCHOR];
        let told = if let Coordinator::Answered(outcome) = self.coordinator {
            Some(outcome)
        } else {
            None
        };
        let applied = self.shards.iter().filter_map(|shard| shard.memory.applied.map(Some));
        let outcomes: BTreeSet<Vote> = applied.chain(told).chain(anchor.logged.record).collect();
        let at = outcomes.iter().flatten().next().copied()?;
        let has_its_part = |shard: &Shard| shard.logged.intent.or(shard.logged.applied).is_some();
        let is_applied_twice =
            |shard: &Shard| shard.memory.intent.and(shard.memory.applied).is_some();
        let checks = [
            (outcomes.len() == 1, "there are two outcomes"),
            (self.shards.iter().all(has_its_part), "a shard has lost its part of a commit"),
            (!self.shards.iter().any(is_applied_twice), "a shard has prepared again"),
            (!anchor.logged.has_other_receipt, "the ID has two outcomes"),
            (at > READ_AT || self.shards.iter().all(|it| !it.was_read), "a read missed a commit"),
            (self.shards.iter().any(|shard| shard.clock >= at), "a pin would miss a commit"),
        ];
        checks.into_iter().find(|(holds, _)| !holds).map(|(_, broken)| broken)
    }
}

impl Shard {
    fn end(&mut self, outcome: Vote) {
        if self.memory.intent.take().is_some() {
            self.memory.applied = outcome;
        }
        self.clock = self.clock.max(outcome.unwrap_or(0));
        self.memory.has_ended = !self.memory.is_forgotten;
        self.memory.is_sealed = false;
    }

    fn is_staged(&self) -> bool {
        self.memory.intent.is_some() && self.memory.record.is_none()
    }
}

impl Model {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    /// Every state that can come next.
    fn successors(&self, world: &World) -> Vec<World> {
        let mut all = Vec::new();
        let mut add = |change: &dyn Fn(&mut World)| {
            let mut next = world.clone();
            change(&mut next);
            all.extend((next != *world).then_some(next));
        };
        for &message in &world.sent {
            match message {
                Message::Prepare(shard) => {
                    add(&|world| self.prepare(world, shard, true));
                    add(&|world| self.prepare(world, shard, false));
                }
                Message::Resolve(outcome) => {
                    world
                        .each_shard()
                        .for_each(|it| add(&|world| Model::resolve(world, it, outcome)));
                }
                message => add(&|world| self.deliver(world, message)),
            }
        }
        for shard in world.each_shard() {
            add(&|world| Model::sync(world, shard));
            add(&|world| self.fail_over(world, shard));
            add(&|world| self.collect_garbage(world, shard));
            add(&|world| self.read(world, shard));
        }
        add(&|world| self.push(world));
        add(&|world| self.give_up(world));
        add(&|world| self.store_other_receipt(world));
        all
    }

    fn deliver(&self, world: &mut World, message: Message) {
        match message {
            Message::Voted(_, None) => Model::hear_no(world),
            Message::Voted(..) if world.coordinator == Coordinator::Voting => {
                if let Some(at) = world.highest_vote(world.each_shard(), Message::Voted) {
                    world.coordinator = Coordinator::Answered(Some(at));
                    world.sent.insert(Message::CommitStaged(at));
                }
            }
            Message::CommitStaged(at) => self.decide_staged(world, Some(at)),
            Message::Withdraw(shard) => self.withdraw(world, shard),
            Message::Release(shard) => world.shard(shard).end(None),
            Message::QueryVote(shard) => self.answer_query(world, shard),
            Message::Vote(_, None) => self.decide_staged(world, None),
            Message::Vote(shard, vote) => self.count_votes(world, shard, vote),
            _ => {}
        }
    }

    fn prepare(&self, world: &mut World, index: u8, guards_hold: bool) {
        let shard = world.shard(index);
        let rows = &mut shard.memory;
        if rows.intent.is_some() || rows.has_ended || rows.record.is_some() {
            return;
        }
        if rows.is_forgotten && self.keeps(Rule::ForgottenAttemptsAreRefused) {
            let is_taken_for_no = !self.keeps(Rule::TooOldIsNotNo);
            return world.sent.extend(is_taken_for_no.then_some(Message::Voted(index, None)));
        }
        let is_yes = guards_hold && !rows.has_other_receipt;
        let vote = is_yes.then_some(if shard.was_read { READ_AT + 1 } else { READ_AT });
        rows.intent = vote;
        rows.has_ended = !is_yes && self.keeps(Rule::NoIsRemembered);
        shard.clock = shard.clock.max(vote.unwrap_or(0));
        if self.keeps(if is_yes { Rule::YesIsLogged } else { Rule::NoIsLogged }) {
            world.send_after_log(index, Message::Voted(index, vote));
        } else {
            world.sent.insert(Message::Voted(index, vote));
        }
    }

    fn give_up(&self, world: &mut World) {
        if world.coordinator == Coordinator::Voting {
            world.coordinator = Coordinator::Withdrawing;
            world.sent.extend(world.each_shard().map(Message::Withdraw));
            if !self.keeps(Rule::WithdrawalIsAwaited) {
                Model::hear_no(world);
            }
        }
    }

    fn hear_no(world: &mut World) {
        if !matches!(world.coordinator, Coordinator::Answered(_)) {
            world.coordinator = Coordinator::Answered(None);
            world.sent.extend(world.each_shard().map(Message::Release));
        }
    }

    fn withdraw(&self, world: &mut World, index: u8) {
        let shard = world.shard(index);
        let rows = shard.memory;
        let may_have_committed = match (rows.record, rows.intent) {
            (Some(outcome), _) => outcome.is_some() && self.keeps(Rule::RecordBarsWithdrawal),
            (None, Some(_)) => rows.is_sealed,
            (None, None) => {
                (rows.has_ended || rows.is_forgotten) && self.keeps(Rule::EndedIsNotWithdrawn)
            }
        };
        if !may_have_committed {
            shard.end(None);
            world.send_after_log(index, Message::Voted(index, None));
        }
    }

    fn push(&self, world: &mut World) {
        let anchor = &mut world.shards[ANCHOR];
        let is_too_old = anchor.memory.is_forgotten && anchor.memory.record.is_none();
        let recovers = self.keeps(Rule::PushRecoversStaged)
            && (!is_too_old || self.keeps(Rule::StagedOutlivesThreshold));
        if anchor.is_staged() && recovers {
            return world.sent.extend(world.each_shard().skip(1).map(Message::QueryVote));
        }
        if !is_too_old {
            anchor.memory.record.get_or_insert(None);
        }
        let outcome = anchor.memory.record.flatten();
        world.send_after_log(0, Message::Resolve(outcome));
    }

    fn answer_query(&self, world: &mut World, index: u8) {
        let shard = world.shard(index);
        let vote = shard.memory.intent;
        shard.memory.is_sealed |= vote.is_some() && self.keeps(Rule::QuerySeals);
        if vote.is_none() && self.keeps(Rule::QueryBarsPrepare) {
            shard.end(None);
        }
        world.send_after_log(index, Message::Vote(index, vote));
    }

    fn count_votes(&self, world: &mut World, from: u8, vote: Vote) {
        let others = match self.keeps(Rule::RecoveryNeedsEveryVote) {
            true => 1..world.each_shard().end,
            false => from..from + 1,
        };
        let own = world.shards[ANCHOR].memory.intent;
        if let Some(highest) = world.highest_vote(others, Message::Vote) {
            let takes_highest = self.keeps(Rule::RecoveryTakesHighestVote);
            self.decide_staged(world, if takes_highest { own.max(Some(highest)) } else { vote });
        }
    }

    fn decide_staged(&self, world: &mut World, outcome: Vote) {
        let anchor = &mut world.shards[ANCHOR];
        if !anchor.is_staged() {
            return;
        }
        anchor.memory.record = Some(outcome);
        anchor.clock = anchor.clock.max(outcome.unwrap_or(0));
        if outcome.is_none() {
            anchor.end(None);
        }
        if self.keeps(Rule::ResolveAwaitsRecord) {
            world.send_after_log(0, Message::Resolve(outcome));
        } else {
            world.sent.insert(Message::Resolve(outcome));
        }
    }

    fn resolve(world: &mut World, index: u8, outcome: Vote) {
        if world.shard(index).memory.intent.is_some() {
            world.shard(index).end(outcome);
        }
        if outcome.is_some() {
            world.send_after_log(index, Message::Resolved(index));
        }
    }

    fn sync(world: &mut World, index: u8) {
        let shard = world.shard(index);
        shard.logged = shard.memory;
        let released = std::mem::take(&mut shard.awaiting_log);
        world.sent.extend(released);
    }

    fn fail_over(&self, world: &mut World, index: u8) {
        let shard = world.shard(index);
        let rows = shard.logged;
        (shard.memory, shard.awaiting_log) = (rows, BTreeSet::new());
        shard.memory.is_sealed &= self.keeps(Rule::SealIsLogged);
        let vote = rows.intent.filter(|_| self.keeps(Rule::SuccessorObservesVote));
        shard.clock = vote.max(rows.applied).max(rows.record.flatten()).unwrap_or(0);
    }

    /// The GC threshold passes the attempt. Other attempts can move it while this one is still open.
    fn collect_garbage(&self, world: &mut World, index: u8) {
        let is_resolved = world.each_shard().all(|it| world.sent.contains(&Message::Resolved(it)));
        let rows = &mut world.shard(index).memory;
        (rows.is_forgotten, rows.has_ended) = (true, false);
        if is_resolved || rows.record == Some(None) || !self.keeps(Rule::RecordAwaitsResolved) {
            rows.record = None;
        }
    }

    fn read(&self, world: &mut World, index: u8) {
        let shard = world.shard(index);
        // A vote that has been dropped holds up readers until the log agrees.
        let has_vote = shard.memory.intent.or(shard.logged.intent).is_some();
        let waits = has_vote && self.keeps(Rule::ReadersAwaitVotes);
        shard.was_read |= !waits && shard.memory.applied.is_none();
    }

    /// A twin of the transaction commits under the same ID, or `OUTCOME` fences the ID.
    fn store_other_receipt(&self, world: &mut World) {
        let rows = &mut world.shards[ANCHOR].memory;
        let is_locked = rows.intent.is_some() && self.keeps(Rule::StagedLocksReceipt);
        rows.has_other_receipt |= !is_locked && rows.applied.is_none();
    }

    /// Visits every state of two shards. Returns how many there are, or the first broken promise.
    fn search(&self) -> Result<usize, &'static str> {
        let (mut seen, mut unexplored) =
            (HashSet::default(), std::collections::VecDeque::from([World::new(2)]));
        while let Some(world) = unexplored.pop_front() {
            world.broken_promise().map_or(Ok(()), Err)?;
            unexplored
                .extend(self.successors(&world).into_iter().filter(|it| seen.insert(it.clone())));
        }
        Ok(seen.len())
    }

    /// Takes random walks through the states of three shards.
    fn sample(&self) -> Result<(), &'static str> {
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..5000 {
            let mut world = World::new(3);
            for _ in 0..40 {
                let Some(next) = random.choice(self.successors(&world)) else { break };
                next.broken_promise().map_or(Ok(()), Err)?;
                world = next;
            }
        }
        Ok(())
    }
}

#[test]
fn no_state_of_a_parallel_commit_breaks_a_promise() {
    let model = Model { without: None };
    println!("two shards have {} states", model.search().unwrap());
    model.sample().unwrap();
}

#[test]
fn every_rule_of_a_parallel_commit_is_needed() {
    use Rule::*;
    let rules = [
        YesIsLogged,
        NoIsLogged,
        NoIsRemembered,
        ForgottenAttemptsAreRefused,
        TooOldIsNotNo,
        PushRecoversStaged,
        StagedOutlivesThreshold,
        RecoveryNeedsEveryVote,
        RecoveryTakesHighestVote,
        QueryBarsPrepare,
        QuerySeals,
        SealIsLogged,
        RecordBarsWithdrawal,
        EndedIsNotWithdrawn,
        WithdrawalIsAwaited,
        ResolveAwaitsRecord,
        RecordAwaitsResolved,
        StagedLocksReceipt,
        ReadersAwaitVotes,
        SuccessorObservesVote,
    ];
    for rule in rules {
        let model = Model { without: Some(rule) };
        let broken = model.sample().err().or_else(|| model.search().err());
        println!("without {rule:?}: {broken:?}");
        assert!(broken.is_some(), "nothing goes wrong without {rule:?}");
    }
}
