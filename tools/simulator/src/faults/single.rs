//! Single-fault scenarios, such as a dead coordinator or a lost majority.
//!
//! Overlapping faults can delay anything, so a storm says little about time. Here nothing else
//! fails, and the promises about time are checked exactly.

use std::{collections::BTreeSet, time::Duration};

use tallyport_model::{
    Blob, GroupId, Timestamp, coverage,
    placement::LeaderStatus,
    request::{Answer, IdempotencyKey, Outcome, Request, Ties},
    step::{KeyspaceOp, Lifetime, Op, Output, Step, Test, UnixMillis, WriteOp},
};
use tallyport_node::Tuning;

use crate::{
    cluster::Cluster,
    disk::Lane,
    history::Call,
    network::{Kind, Storm},
    promise::{Verdict, Violation, ensure},
    rng::{Time, millis, millis_of, seconds},
    run::{Action, Run},
    setup::Setup,
    steps::{answered, set, step},
    ties::tied_keys,
    trace::say,
};

const SETTLE_WITHIN: Duration = seconds(5);
/// How many of the workload's keys are tried after a fault.
const KEYS_IN_USE: usize = 12;
/// How long a reading of another node's clock counts, by the slowest clock that times it.
const READING_LIFE: Duration = millis(2200);
/// Longer than any drill; the calm that follows repairs the fault.
const THROUGHOUT: Duration = seconds(600);

impl Run {
    pub fn run_single_fault(&mut self) -> Verdict {
        if !self.cluster.tolerates_a_failure() {
            return Ok(());
        }
        self.commit_on_every_shard()?;
        match self.rng.below(if self.cluster.setup.features.copies { 4 } else { 2 }) {
            0 => self.kill_a_coordinator(),
            1 => self.split_the_cluster(),
            _ if self.rng.chance(0.5) => self.roll_back_two_disks(),
            _ => self.start_a_copy_across_a_partition(),
        }
    }

    pub fn commit_on_every_shard(&mut self) -> Verdict {
        let shards = (0..self.cluster.setup.shards).map(GroupId);
        let keys: Vec<_> = shards.map(|shard| self.unused_key(shard)).collect();
        self.retry_until_final(write(&keys))
    }

    /// Promise 5. The coordinator dies with intents out, perhaps taking the anchor's leader along,
    /// and nobody asks after its transactions.
    fn kill_a_coordinator(&mut self) -> Verdict {
        say!(self.cluster, "== single fault: a dead coordinator");
        self.run_clients_for(millis(400));
        self.pass(millis(200))?;
        let victim = self.rng.pick(&self.cluster.running());
        let shards = (0..self.cluster.setup.shards).map(GroupId);
        let keys: Vec<_> = shards.map(|shard| self.unused_key(shard)).collect();
        let request = self.perhaps_with_id(write(&keys));
        self.cluster.request(victim, request);
        self.cluster.trigger = Some(self.rng.pick(&[Kind::Prepared, Kind::Decide, Kind::Decided]));
        self.pass_until(millis(200), |run| run.cluster.trigger.is_none())?;
        self.clients_until = self.cluster.now;
        self.power_off(victim, THROUGHOUT);
        let died = self.cluster.now;
        self.pass(SETTLE_WITHIN)?;
        // A living node may still be working through what was pipelined to it, and so begin attempts
        // after the death. Each of those must be settled as quickly, counted from its first Prepare.
        let mut later = BTreeSet::new();
        // A shard may be between two leaders at just this moment, so look at each new one too.
        let mut unseen: Vec<_> = (0..self.cluster.setup.shards).map(GroupId).collect();
        for _ in 0..50 {
            for (shard, (machine, _)) in self.cluster.leaders() {
                for attempt in self.cluster.open_attempts(machine, shard) {
                    let began = self.cluster.first_prepares.get(&attempt).filter(|&&at| at > died);
                    ensure!(
                        began.is_some(),
                        SettledInTime,
                        "{shard:?} has an intent of {attempt:?}"
                    );
                    later.extend(began.map(|&began| (began, shard, attempt)));
                }
                unseen.retain(|&other| other != shard);
            }
            if unseen.is_empty() {
                break;
            }
            self.pass(millis(10))?;
        }
        ensure!(unseen.is_empty(), MajorityServes, "{unseen:?} have no leader");
        for (began, shard, attempt) in later {
            self.pass(began + SETTLE_WITHIN - self.cluster.now)?;
            let mut open = self
                .cluster
                .running()
                .into_iter()
                .flat_map(|it| self.cluster.open_attempts(it, shard));
            ensure!(
                !open.any(|it| it == attempt),
                SettledInTime,
                "{shard:?} has an intent of {attempt:?}"
            );
        }
        Ok(())
    }

    /// Promise 4. On each side of a partition, just the shards with a majority there serve.
    pub fn split_the_cluster(&mut self) -> Verdict {
        say!(self.cluster, "== single fault: a lost majority");
        let began = self.cluster.now;
        self.run_clients_for(millis(600));
        self.pass(millis(300))?;
        let (leaders, map) =
            (self.cluster.leaders(), self.cluster.map.clone().expect("it is formed"));
        let mut near = self.cluster.running();
        self.rng.shuffle(&mut near);
        let far = near.split_off(1 + self.rng.below(near.len() - 1));
        let (mut serving, mut refusing) = (Vec::new(), Vec::new());
        for (&shard, (_, LeaderStatus { membership, .. })) in leaders.range(..GroupId::MAP) {
            // A shard in the middle of a move has no one majority.
            if map.groups[&shard].is_met_by(membership) {
                let homes = membership.voters.iter().map(|voter| self.cluster.home(voter.node()));
                let majority =
                    2 * homes.filter(|home| near.contains(home)).count() > membership.voters.len();
                if majority { &mut serving } else { &mut refusing }.push(shard);
            }
        }
        let loose = self.start_batches()?;
        let mut under_way = self.trade_with_far_anchors(&serving, &refusing, &far)?;
        under_way.extend(self.start_transactions_at(&near)?);
        // Nor has one whose move has begun meanwhile.
        let latest = self.cluster.map.as_ref().expect("it is formed");
        let stays = |shard: &GroupId| latest.groups[shard].is_met_by(&leaders[shard].1.membership);
        serving.retain(stays);
        refusing.retain(stays);
        say!(self.cluster, "== {near:?} lose {far:?}");
        if self.rng.chance(0.5) {
            far.iter().for_each(|&machine| self.power_off(machine, THROUGHOUT));
        } else {
            self.cut(THROUGHOUT, |from, to| far.contains(&from) != far.contains(&to));
        }
        self.pass(SETTLE_WITHIN)?;

        if !self.is_a_flush_in_doubt(began, &serving, &near) {
            self.check_keys_of(under_way, &serving, &near)?;
            self.check_loose_keys(loose, &serving, &near)?;
        }
        self.check_keys_in_use(began, &serving, &near)?;
        let mut doomed = Vec::new();
        // The group of a pending split has a leader, but no key to try until its cut.
        refusing.retain(|&shard| self.cluster.has_slots(shard));
        for &shard in &refusing {
            let key = [self.unused_key(shard)];
            doomed.push(self.cluster.request(self.rng.pick(&near), read(&key)));
            doomed.push(self.cluster.request(self.rng.pick(&near), write(&key)));
        }
        for shard in serving {
            if !self.cluster.has_slots(shard) {
                continue;
            }
            let key = self.unused_key(shard);
            // A transaction that needs a dead shard must not lock up its other keys.
            if let Some(&dead) = refusing.first() {
                let keys = [key.clone(), self.unused_key(dead)];
                let request = self.perhaps_with_id(write(&keys));
                doomed.push(self.cluster.request(self.rng.pick(&near), request));
                self.pass(millis(20))?;
            }
            self.check_served(key, &near)?;
        }
        for call in doomed {
            let answer = self.await_answer(call)?;
            ensure!(
                answer == Some(Answer::Unavailable),
                MinorityRefuses,
                "call {call}: {answer:?}"
            );
        }
        Ok(())
    }

    /// Sends transactions whose coordinators and anchors are about to be lost, though their IDs' shards
    /// are not, and loses what their participants are told. Returns each one's call and its keys.
    fn trade_with_far_anchors(
        &mut self,
        serving: &[GroupId],
        refusing: &[GroupId],
        far: &[usize],
    ) -> Result<Vec<(usize, Vec<Blob>)>, Violation> {
        let mut started = Vec::new();
        if serving.is_empty() || refusing.is_empty() {
            return Ok(started);
        }
        self.cluster.network.storm = Some(Storm::of_lost_outcomes());
        for _ in 0..4 {
            let shards = [serving, serving, refusing].map(|shards| self.rng.pick(shards));
            if !shards.iter().all(|&shard| self.cluster.has_slots(shard)) {
                continue;
            }
            let keys = Vec::from(shards.map(|shard| self.unused_key(shard)));
            let mut steps: Vec<_> = keys.iter().map(|key| set(key, None, "x".into())).collect();
            // The shard that has most to log is the anchor.
            steps[2] = set(&keys[2], None, "x".repeat(400).as_str().into());
            if self.rng.chance(0.3) {
                steps[0] = step(&keys[0], Op::Guard { field: None, test: Test::Exists });
            }
            let id = self.unused_key(shards[0]);
            let idempotency_key =
                Some(IdempotencyKey { id, fingerprint: 1, memo: Blob::default() });
            let request = Request::Write { steps: steps.into(), idempotency_key };
            started.push((self.cluster.request(self.rng.pick(far), request), keys));
        }
        // The other clients go on meanwhile, and then for as long as they had left.
        let (left, patience) = (self.clients_until - self.cluster.now, millis(700));
        self.clients_until = self.clients_until + patience;
        self.pass_until(patience, |run| {
            started.iter().all(|(call, _)| run.cluster.history.calls[*call].answer().is_some())
        })?;
        self.clients_until = self.cluster.now + left;
        self.cluster.network.storm = None;
        Ok(started)
    }

    /// Starts transactions on several shards, so that a fault finds them at every stage. Some have a
    /// guard that fails. Returns each one's call and its keys.
    fn start_transactions_at(
        &mut self,
        machines: &[usize],
    ) -> Result<Vec<(usize, Vec<Blob>)>, Violation> {
        self.cluster.network.storm = self.rng.chance(0.5).then(Storm::of_lost_outcomes);
        let mut started = Vec::new();
        for _ in 0..8 {
            let mut shards: Vec<_> = (0..self.cluster.setup.shards).map(GroupId).collect();
            self.rng.shuffle(&mut shards);
            shards.truncate(self.rng.pick(&[2, 3]));
            let keys: Vec<_> = shards.into_iter().map(|shard| self.unused_key(shard)).collect();
            let mut steps: Vec<_> = keys.iter().map(|key| set(key, None, "x".into())).collect();
            if self.rng.chance(0.3) {
                steps[0] = step(&keys[0], Op::Guard { field: None, test: Test::Exists });
            }
            let request =
                self.perhaps_with_id(Request::Write { steps: steps.into(), idempotency_key: None });
            started.push((self.cluster.request(self.rng.pick(machines), request), keys));
            let pause = self.rng.up_to(self.cluster.network.latency * 4);
            self.pass(pause)?;
        }
        self.cluster.network.storm = None;
        Ok(started)
    }

    /// Starts batches on any machines, so that a fault finds them at every stage. Returns their loose keys.
    /// If appends are late, those keys are read while the fault may still keep their parts out of the logs.
    fn start_batches(&mut self) -> Result<Vec<Blob>, Violation> {
        let is_late = self.rng.chance(0.5);
        self.cluster.network.storm = match is_late {
            true => Some(Storm::of_late_appends(millis(50))),
            false => Some(Storm::of_lost_outcomes()),
        };
        // The other clients go on meanwhile, and then for as long as they had left.
        let left = self.clients_until - self.cluster.now;
        self.clients_until = self.clients_until + THROUGHOUT;
        let mut loose = Vec::new();
        for _ in 0..4 {
            let shards = (0..self.cluster.setup.shards).map(GroupId);
            let mut keys: Vec<_> =
                shards.clone().chain(shards).map(|it| self.unused_key(it)).collect();
            self.rng.shuffle(&mut keys);
            keys.truncate(6);
            let steps = keys.iter().map(|key| set(key, None, "x".into())).collect();
            let count = self.rng.pick(&[0, keys.len() / 3]);
            let ties = Ties::of([&keys[..count]]);
            let tied = tied_keys(&ties, |key| self.cluster.owner(key));
            keys.retain(|key| !tied.contains(key));
            let machine = self.rng.pick(&self.cluster.running());
            self.cluster.request(machine, Request::MergedWrite { steps, ties });
            loose.extend(keys);
            let pause = self.rng.up_to(self.cluster.network.latency * 4);
            self.pass(pause)?;
        }
        // The longer this takes, the more of them have committed.
        for _ in 0..self.rng.below(25) {
            for _ in 0..if is_late { 4 } else { 0 } {
                let key = self.rng.pick(&loose);
                self.cluster.request(self.rng.pick(&self.cluster.running()), read(&[key]));
            }
            self.pass(millis(4))?;
        }
        self.clients_until = self.cluster.now + left;
        self.cluster.network.storm = None;
        Ok(loose)
    }

    /// Promise 2. A leader applies or drops its part of a batch while a read waits for it, and dies
    /// before that is logged. Its successor does the opposite. The checker of the history judges the reads.
    pub fn read_a_part_that_is_never_logged(&mut self) -> Verdict {
        const OUTCOMES: &[Kind] = &[Kind::Resolve, Kind::Status];
        let shards = (0..self.cluster.setup.shards).map(GroupId);
        let mut shards: Vec<_> = shards.collect();
        if !self.cluster.tolerates_a_failure() || shards.len() < 2 {
            return Ok(());
        }
        say!(self.cluster, "== single fault: a part of a batch that is never logged");
        self.rng.shuffle(&mut shards);
        let [key, other, anchored] = [0, 0, 1].map(|place| self.unused_key(shards[place]));
        let Some(&(leader, _)) = self.cluster.leaders().get(&shards[0]) else { return Ok(()) };
        let mut others = self.cluster.running();
        others.retain(|&machine| machine != leader);
        let (client, round_trips) = (self.rng.pick(&others), self.cluster.network.latency * 10);
        // The shard that has most to log is the anchor.
        let long = "x".repeat(400);
        let steps = vec![set(&key, None, "x".into()), set(&anchored, None, long.as_str().into())];
        self.cluster.network.storm = Some(Storm::of_lost(OUTCOMES));
        self.cluster
            .request(client, Request::MergedWrite { steps: steps.into(), ties: Ties::default() });
        let drops = self.rng.chance(0.5);
        self.pass(if drops { seconds(3) } else { round_trips + millis(50) })?;
        // This raises the leader's bound, so that the next read need not wait for the log to do so.
        self.call(client, read(&[other]))?;
        self.cluster.request(client, read(std::slice::from_ref(&key)));
        let delay = self.rng.up_to(round_trips);
        self.pass(delay)?;
        let lost: &[Kind] = match drops {
            true => &[Kind::Resolve, Kind::Status, Kind::Replication],
            false => &[Kind::Replication],
        };
        self.cluster.network.storm = Some(Storm::of_lost(lost));
        self.pass(millis(250))?;
        self.power_off(leader, THROUGHOUT);
        self.cluster.network.storm = (!drops).then(|| Storm::of_lost(OUTCOMES));
        self.pass(SETTLE_WITHIN)?;
        self.call(client, read(&[key])).map(drop)
    }

    /// Whatever has become of a batch's anchor and its coordinator, its loose keys are served. Another
    /// client may have named one in a write that does hold it.
    fn check_loose_keys(
        &mut self,
        keys: Vec<Blob>,
        serving: &[GroupId],
        machines: &[usize],
    ) -> Verdict {
        let slots = self.cluster.slots();
        for key in keys.into_iter().filter(|it| serving.contains(&slots.owner_of_key(it))) {
            let ties = |call: &Call| match &call.ties {
                Some(ties) => tied_keys(ties, |it| slots.owner_of_key(it)).contains(&key),
                None => {
                    matches!(call.request, Request::Write { .. })
                        && call.steps().iter().any(|step| step.key == key)
                }
            };
            if !self.cluster.history.calls.iter().any(ties) {
                self.check_served(key, machines)?;
            }
        }
        Ok(())
    }

    /// Whether somebody who can be reached knows how all of a write's attempts have ended. That is its
    /// coordinator, if that has given any answer but `Unknown`, or its ID's shard, if the answer is final.
    fn is_known(&self, write: &Call, serving: &[GroupId], machines: &[usize]) -> bool {
        let serves = |id: &Blob| serving.contains(&self.cluster.owner(id));
        match write.answer() {
            None | Some(Answer::Unknown) => false,
            Some(Answer::Final(_)) if write.id().is_some_and(serves) => true,
            Some(_) => write.machine.is_some_and(|machine| machines.contains(&machine)),
        }
    }

    /// Whether a flush needs a shard that does not serve, and its end is not [known](Run::is_known).
    /// It may have deleted every key that existed, whether or not it names it. It holds no new key.
    fn is_a_flush_in_doubt(&self, began: Time, serving: &[GroupId], machines: &[usize]) -> bool {
        let is_flush = |step: &Step| matches!(step.op, Op::Keyspace(KeyspaceOp::Flush { .. }));
        let holds_all = |call: &Call| {
            matches!(call.request, Request::Write { .. })
                && call.steps().iter().any(is_flush)
                && call.sent + SETTLE_WITHIN * 2 >= began
                && !self.is_known(call, serving, machines)
        };
        let is_in_doubt = serving.len() < self.cluster.setup.shards.into()
            && self.cluster.history.calls.iter().any(holds_all);
        if is_in_doubt {
            coverage::reached("a flush is in doubt after a fault");
        }
        is_in_doubt
    }

    /// A transaction whose end is known may block no key of a shard that has a majority. Other clients
    /// may have sent it again, or named its keys, and the same must then be true of their writes.
    fn check_keys_of(
        &mut self,
        transactions: Vec<(usize, Vec<Blob>)>,
        serving: &[GroupId],
        machines: &[usize],
    ) -> Verdict {
        let slots = self.cluster.slots();
        for (call, keys) in transactions {
            self.await_answer(call)?;
            for key in keys.into_iter().filter(|it| serving.contains(&slots.owner_of_key(it))) {
                let mut writes = self.cluster.history.calls[call..].iter().filter(|other| {
                    let is_write = matches!(other.request, Request::Write { .. });
                    is_write && other.steps().iter().any(|step| step.key == key)
                });
                if writes.all(|write| self.is_known(write, serving, machines)) {
                    self.check_served(key, machines)?;
                }
            }
        }
        Ok(())
    }

    /// Tries some of the keys that the workload has named since `began`, on the shards that serve. A
    /// key is excused only by a write that needs a shard which does not serve, and whose end is
    /// not [known](Run::is_known), or by clocks that differ about its expiry.
    /// A batch excuses only its tied keys.
    pub fn check_keys_in_use(
        &mut self,
        began: Time,
        serving: &[GroupId],
        machines: &[usize],
    ) -> Verdict {
        // Clients that still have commands in their pipelines could crowd the probes out.
        self.pass_until(seconds(60), |run| run.connections.unanswered(&run.cluster).is_none())?;
        if self.is_a_flush_in_doubt(began, serving, machines) {
            return Ok(());
        }
        let calls = &self.cluster.history.calls;
        let serves = |key: &Blob| serving.contains(&self.cluster.owner(key));
        let keys_of = |call: &Call| Vec::from_iter(call.steps().iter().map(|it| it.key.clone()));
        let may_block = |call: &&Call| {
            let is_known = self.is_known(call, serving, machines);
            let needs_lost_shard = !keys_of(call).iter().chain(call.id()).all(serves);
            matches!(call.request, Request::Write { .. }) && needs_lost_shard && !is_known
        };
        // Whatever was sent earlier than that had been settled when the fault struck.
        let unsettled = calls.iter().filter(|call| call.sent + SETTLE_WITHIN * 2 >= began);
        let held_by = |call: &Call| match &call.ties {
            Some(ties) => Vec::from_iter(tied_keys(ties, |key| self.cluster.owner(key))),
            None => keys_of(call),
        };
        let excused: BTreeSet<_> = unsettled.filter(may_block).flat_map(held_by).collect();
        let used: BTreeSet<_> =
            calls.iter().filter(|it| it.sent >= began).flat_map(keys_of).collect();
        let mut keys: Vec<_> =
            used.difference(&excused).filter(|key| serves(key)).cloned().collect();
        self.rng.shuffle(&mut keys);
        for key in keys.into_iter().take(KEYS_IN_USE) {
            coverage::reached("a key that was in use is tried after a fault");
            // Both need the whole key, and neither changes it.
            let look = Request::Read([answered(&key, Op::Exists { field: None })].into());
            let edit = WriteOp::Expire { lifetime: Lifetime::Unchanged, only: Default::default() };
            let steps = vec![step(&key, Op::WriteOp { field: None, edit: Box::new(edit) })];
            // Without an ID, it could not be tried again if a shrunken `gc_delay` made it too old.
            let id = self.unused_key(self.cluster.owner(&key));
            let id = IdempotencyKey { id, fingerprint: 1, memo: Blob::default() };
            let mut requests =
                [look, Request::Write { steps: steps.into(), idempotency_key: Some(id) }];
            self.rng.shuffle(&mut requests);
            self.expect_served(&key, requests, machines)?;
        }
        Ok(())
    }

    /// The key can be written and read through any of these machines.
    fn check_served(&mut self, key: Blob, machines: &[usize]) -> Verdict {
        let requests = [write, read].map(|request| request(std::slice::from_ref(&key)));
        self.expect_served(&key, requests, machines)
    }

    /// An anchor that forgets an attempt while its request lives must answer `UNKNOWN`, unless the request
    /// has an ID by which it can be tried again. If a shrunken `gc_delay` has caused that, and in no other
    /// case, the write is sent again with an ID on `shard`.
    pub fn call_unless_forgotten(
        &mut self,
        machine: usize,
        mut request: Request,
        shard: GroupId,
    ) -> Result<Option<Answer>, Violation> {
        let is_hasty = self.cluster.setup.tuning.shard.gc_delay < Tuning::default().shard.gc_delay;
        let call = self.cluster.request(machine, request.clone());
        let answer = self.await_answer(call)?;
        if is_hasty
            && answer == Some(Answer::Unknown)
            && self.cluster.forgotten_calls.contains(&call)
            && let Request::Write { idempotency_key: slot @ None, .. } = &mut request
        {
            let id = self.unused_key(shard);
            *slot = Some(IdempotencyKey { id, fingerprint: 1, memo: Blob::default() });
            return self.call(machine, request);
        }
        Ok(answer)
    }

    fn expect_served(&mut self, key: &Blob, requests: [Request; 2], machines: &[usize]) -> Verdict {
        let shard = self.cluster.owner(key);
        for request in requests {
            let machine = self.rng.pick(machines);
            let was_disputed = self.is_expiry_disputed(key, machines);
            let answer = self.call_unless_forgotten(machine, request, shard)?;
            if answer == Some(Answer::Unavailable)
                && (was_disputed || self.is_expiry_disputed(key, machines))
            {
                coverage::reached("a key in use is refused, since clocks differ about its expiry");
                continue;
            }
            let served = matches!(
                answer,
                Some(Answer::Final(Outcome::Committed { .. }) | Answer::Snapshot { .. })
            );
            ensure!(served, MajorityServes, "{shard:?} answers {answer:?} for {key:?}");
        }
        Ok(())
    }

    /// Whether the clocks that the key's leader reads do not agree, and the clocks of these machines
    /// really lie on both sides of a time at which the key was to expire.
    fn is_expiry_disputed(&self, key: &Blob, machines: &[usize]) -> bool {
        let Cluster { now, history, .. } = &self.cluster;
        let process = |machine: usize| self.cluster.machines[machine].process.as_ref();
        let leader = self.cluster.leaders().remove(&self.cluster.owner(key));
        let Some(leader) = leader.and_then(|(machine, _)| process(machine)) else { return false };
        if leader.threads[0].worker.agreed_wall(leader.clock.read(*now)).is_narrow() {
            return false;
        }
        let walls = || machines.iter().filter_map(|&it| Some(millis_of(process(it)?.wall(*now))));
        let steps = history.calls.iter().flat_map(Call::steps).filter(|step| step.key == *key);
        steps
            .filter_map(expiry_given_by)
            .any(|at| walls().any(|wall| wall <= at) && walls().any(|wall| wall > at))
    }

    /// Strict order. Commits overtake one another on their way into the logs, while some clients
    /// read one key and others all. Nothing here parts the clocks, and few requests conflict.
    pub fn race_slow_logs(&mut self) -> Verdict {
        say!(self.cluster, "== single fault: slow logs");
        let (length, lag) = (millis(self.rng.pick(&[30, 150])), millis(self.rng.pick(&[10, 60])));
        self.clients_until = self.cluster.now + length;
        self.cluster.network.storm = self.rng.chance(0.5).then(|| Storm::of_late_appends(lag));
        for machine in self.cluster.running() {
            if self.rng.chance(0.5) {
                self.cluster.machines[machine].disk.slow_down(Lane::Log, lag, self.clients_until);
            }
        }
        let shards = (0..self.cluster.setup.shards).map(GroupId).cycle().take(8);
        let keys: Vec<_> = shards.map(|shard| self.unused_key(shard)).collect();
        for number in 0..150 {
            let mut some = keys.clone();
            self.rng.shuffle(&mut some);
            let request = if self.rng.chance(0.15) {
                some.truncate(self.rng.pick(&[1, 1, 2]));
                let steps = some.iter().map(|key| set(key, None, number.into())).collect();
                self.perhaps_with_id(Request::Write { steps, idempotency_key: None })
            } else {
                some.truncate(self.rng.pick(&[1, 1, 2, 8]));
                read(&some)
            };
            let delay = self.rng.up_to(length);
            self.schedule(delay, Action::Request(request));
        }
        self.pass(length + lag)
    }

    /// Many keys of one shard expire at the same moment, and are read just after it. Where log entries
    /// are small, their deletions fill several. The read may see only those that a transaction holds.
    pub fn read_keys_as_they_expire(&mut self) -> Verdict {
        say!(self.cluster, "== keys expire together");
        // Readings of clocks that have jumped since must be replaced first.
        self.pass(millis(600))?;
        let shard = GroupId(self.rng.below(self.cluster.setup.shards.into()) as u16);
        let keys: Vec<_> = (0..self.rng.pick(&[20, 80])).map(|_| self.unused_key(shard)).collect();
        let Some((leader, leading)) = self.cluster.leaders().remove(&shard) else { return Ok(()) };
        let due = self.cluster.now + millis(300);
        let expires = millis_of(self.least_time_at(leader, due));
        for some in keys.chunks(Setup::FEW_WRITE_KEYS) {
            let steps = some.iter().flat_map(|key| set_until(key, expires)).collect();
            let machine = self.rng.pick(&self.cluster.running());
            self.cluster.request(machine, Request::Write { steps, idempotency_key: None });
        }
        let first_bystander = self.cluster.history.calls.len();
        self.run_clients_for(millis(350));
        self.pass(due + millis(1) - self.cluster.now)?;

        let machine = self.rng.pick(&self.cluster.running());
        // Another leader would go by other wall clocks.
        if let Some(Answer::Snapshot { outputs, .. }) = self.call(machine, read(&keys))?
            && self.cluster.leaders().get(&shard).is_some_and(|(_, now)| now.term == leading.term)
        {
            let bystanders = self.cluster.history.calls[first_bystander..].iter();
            let writes = bystanders.filter(|call| matches!(call.request, Request::Write { .. }));
            let may_be_held: Vec<_> = writes.flat_map(Call::steps).map(|step| &step.key).collect();
            let free =
                keys.iter().zip(outputs.to_vec()).filter(|(key, _)| !may_be_held.contains(key));
            let seen = free.filter(|(_, output)| *output != Output::Nil).count();
            ensure!(seen == 0, FreshReads, "a read saw {seen} keys after their expiry");
        }
        self.pass(millis(50))
    }

    /// The time that a machine must allow to have come at a moment, whichever other clocks it reads.
    /// That is what its own clock shows, or the second slowest if that is earlier or it alone is far behind.
    fn least_time_at(&self, machine: usize, moment: Time) -> Timestamp {
        let wall =
            |machine: usize| Some(self.cluster.machines[machine].process.as_ref()?.wall(moment));
        let own = wall(machine).expect("it is running");
        let mut all: Vec<_> = self.cluster.running().into_iter().filter_map(wall).collect();
        // A machine has no reading of its own earlier process.
        let stopped = self.cluster.stopped_clocks.iter().filter(|(_, other, _)| *other != machine);
        let stopped = stopped.map(|&(at, _, shown)| (moment - at, shown));
        all.extend(stopped.filter(|(age, _)| *age <= READING_LIFE).map(|(age, shown)| shown + age));
        all.sort_unstable();
        let second = all.get(1).copied().unwrap_or(own);
        // A reading that may be the same as the machine's own time is taken to be.
        if own + seconds(1) < second { second } else { own.min(second) }
    }

    /// Gives half of all writes an ID, on the shard of one of their keys.
    fn perhaps_with_id(&mut self, mut request: Request) -> Request {
        if let Request::Write { steps, idempotency_key } = &mut request
            && self.rng.chance(0.5)
        {
            let key = &steps.to_vec()[self.rng.below(steps.len())].key;
            let id = self.unused_key(self.cluster.owner(key));
            *idempotency_key = Some(IdempotencyKey { id, fingerprint: 1, memo: Blob::default() });
        }
        request
    }

    pub fn unused_key(&mut self, shard: GroupId) -> Blob {
        assert!(self.cluster.has_slots(shard), "{shard:?} owns no key");
        loop {
            let key = Blob::from(format!("drill:{:x}", self.rng.bits()).as_str());
            if self.cluster.owner(&key) == shard {
                return key;
            }
        }
    }
}

fn expiry_given_by(step: &Step) -> Option<UnixMillis> {
    let Op::WriteOp { edit, .. } = &step.op else { return None };
    match **edit {
        WriteOp::Store { lifetime: Lifetime::Until(at), .. }
        | WriteOp::Expire { lifetime: Lifetime::Until(at), .. } => Some(at),
        _ => None,
    }
}

pub fn write(keys: &[Blob]) -> Request {
    Request::Write {
        steps: keys.iter().map(|key| set(key, None, "x".into())).collect(),
        idempotency_key: None,
    }
}

pub fn set_until(key: &Blob, expires: UnixMillis) -> [Step; 2] {
    let edit = WriteOp::Expire { lifetime: Lifetime::Until(expires), only: Default::default() };
    [set(key, None, "x".into()), step(key, Op::WriteOp { field: None, edit: Box::new(edit) })]
}

pub fn read(keys: &[Blob]) -> Request {
    Request::Read(keys.iter().map(|key| answered(key, Op::Get { field: None })).collect())
}
