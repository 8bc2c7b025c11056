//! A majority is lost for good under load, and an operator runs `tallyport recover`.
//!
//! This breaks the usual promises on purpose, so it is a run of its own with a checker of its own.
//! Every transaction writes a fresh key on each of its shards. Afterwards those keys and its
//! receipt show which transactions are whole, absent or half applied, and the recovery's report must agree.

use std::{collections::BTreeSet, mem, time::Duration};

use tallyport_model::{
    Blob, GroupId, ReplicaId, SlotMap, Timestamp, coverage,
    disk::Membership,
    placement::{AdminAnswer, AdminRequest, Participation, RecoverRequest, Role},
    quorum_recovery::{AffectedTxn, PartState, RecoveryReport, TxnOutcome},
    request::{Answer, IdempotencyKey, Outcome, Request, Ties},
    step::{Op, Output, Script, ScriptOp, Step, Use, Writes},
};

use crate::{
    machine::Machine,
    network::{Kind, Storm},
    promise::{Promise, Verdict, Violation, ensure},
    rng::{Time, millis, seconds},
    run::Run,
    setup::client_address,
    steps::{add, answered, set, step},
    trace::say,
};

/// Far longer than a recovery takes.
const MAX_POLLS: usize = 600;
/// Longer than a listing takes if it need not wait.
const STALLED_POLLS: usize = 80;
/// What a run says that it waits for before it has chosen what to rebuild.
const BEFORE_THE_PLAN: [&str; 4] =
    ["which nodes answer", "newest copy", "surviving replicas", "in flight"];

/// One transaction of the load.
struct Trade {
    call: usize,
    id: Blob,
    keys: Vec<Blob>,
}

struct Disaster<'a> {
    run: &'a mut Run,
    trades: Vec<Trade>,
    /// The call and the keys of each batch of the load, and how many trades came before it.
    batches: Vec<(usize, Vec<Blob>, usize)>,
    /// So many trades had reached every replica before anything went wrong.
    replicated: usize,
    lost: Vec<usize>,
    /// Of every run of the command that was allowed to change something.
    reports: Vec<RecoveryReport>,
    /// When the first of those was made.
    first_reported_at: Time,
    /// The places of the reports whose commands were interrupted before they had changed the map.
    abandoned: BTreeSet<usize>,
    /// The groups' generations in the asked node's map, when a run last said that it had no plan yet.
    planned_from: Vec<u16>,
    /// The groups that have served at each poll of the present run.
    served_throughout: BTreeSet<GroupId>,
    was_overtaken: bool,
}

impl Run {
    pub fn lose_a_majority(&mut self) -> Verdict {
        self.cluster.setup.nodes = self.cluster.setup.nodes.max(3);
        let keeps_logs = self.rng.chance(0.7);
        for (index, machine) in self.cluster.machines.iter_mut().enumerate() {
            machine.in_service = index < self.cluster.setup.nodes;
            if keeps_logs {
                machine.disk.keep_whole_log();
            }
        }
        self.form()?;
        self.recover()?;
        if self.cluster.setup.features.history {
            self.enable_history()?;
        }
        self.commit_on_every_shard()?;

        let (trades, lost, reports, abandoned) = Default::default();
        let (planned_from, served_throughout, was_overtaken) = Default::default();
        let mut disaster = Disaster {
            run: self,
            trades,
            batches: Vec::new(),
            replicated: 0,
            lost,
            reports,
            first_reported_at: Time::NEVER,
            abandoned,
            planned_from,
            served_throughout,
            was_overtaken,
        };
        disaster.inject()?;
        disaster.operate()?;
        disaster.bring_back_the_lost()?;
        disaster.judge()
    }
}

impl Disaster<'_> {
    /// Loses two or three nodes, perhaps after another has been left behind.
    fn inject(&mut self) -> Verdict {
        self.trade_for(millis(100))?;
        self.run.pass(seconds(4))?;
        self.replicated = self.trades.len();
        self.trade_for(millis(100))?;

        let history = &mut self.run.cluster.history;
        history.elections_before_disaster = Some(history.elections.len());
        let mut machines = self.run.cluster.running();
        self.run.rng.shuffle(&mut machines);
        let count = self.run.rng.pick(&[2, 2, 2, 3]).min(machines.len() - 1);
        self.lost = machines.drain(..count).collect();
        if self.run.rng.chance(0.3) {
            // Either way, the copies of records that IDs' shards keep are still there for the recovery.
            let deaf = self.run.rng.pick(&machines);
            let kinds: &[_] = if self.run.rng.chance(0.5) {
                &[Kind::Resolved]
            } else {
                &[Kind::Resolve, Kind::Status]
            };
            say!(self.run.cluster, "== m{deaf} gets no {kinds:?}");
            self.run.cluster.network.blocked.extend(kinds.iter().map(|&kind| (deaf, kind)));
            self.trade_for(millis(100))?;
        }
        if self.run.rng.chance(0.7) {
            let behind = machines[0];
            say!(self.run.cluster, "== m{behind} falls behind");
            self.run.cut(seconds(600), |from, to| from == behind || to == behind);
            let length = millis(self.run.rng.pick(&[20, 300, 2000, 5000]));
            self.trade_for(length)?;
        }
        if self.run.rng.chance(0.2) {
            say!(self.run.cluster, "== only coordinators hear of commits, and nobody hears a push");
            let network = &mut self.run.cluster.network;
            network.storm = Some(Storm::of_lost_outcomes());
            network.blocked.extend(machines.iter().chain(&self.lost).map(|&it| (it, Kind::Push)));
            self.trade_for(millis(20))?;
            self.run.cluster.network.storm = None;
        }
        say!(self.run.cluster, "== {:?} are lost", self.lost);
        self.lost.iter().for_each(|&machine| self.run.cluster.crash(machine));
        self.run.cluster.network.cuts.clear();
        let length = millis(self.run.rng.pick(&[0, 200, 4000]));
        self.trade_for(length)?;
        if self.run.rng.chance(0.3) {
            self.restart_a_survivor();
        }
        Ok(())
    }

    /// Asks for the report, and then recovers, perhaps being interrupted on the way.
    fn operate(&mut self) -> Verdict {
        if self.run.rng.chance(0.3) {
            self.run.cluster.network.storm = Some(Storm::of_late_appends(millis(50)));
        }
        let before = self.rebuilds();
        if self.run.cluster.network.blocked.is_empty() {
            let (asked, request) = self.new_command();
            self.poll(asked, &request, MAX_POLLS)?;
            self.run.pass(seconds(1))?;
        }
        ensure!(self.rebuilds() == before, MinorityRefuses, "a report has rebuilt something");

        for _ in 0..self.run.rng.pick(&[0, 0, 1, 2]) {
            let polls = self.run.rng.pick(&[20, 24, 25, 26, 27, 28, 29, 30, 32]);
            self.recover_within(polls)?;
            say!(self.run.cluster, "== the command is interrupted");
            if self.run.rng.chance(0.7) {
                self.restart_a_survivor();
            }
            if self.run.rng.chance(0.2) {
                self.reboot_a_survivor();
            }
        }
        let answer = self.recover_within(MAX_POLLS)?;
        ensure!(answer == Some(AdminAnswer::Recovered), Recovers, "recover says {answer:?}");
        self.run.cluster.network.storm = None;
        if self.run.rng.chance(0.3) {
            self.restart_a_survivor();
        }
        self.run.commit_on_every_shard()?;
        self.crash_survivors()
    }

    /// From a recovery on, a crash may again cost time and nothing else. What has been acknowledged
    /// since must be there afterwards.
    fn crash_survivors(&mut self) -> Verdict {
        for round in 0..self.run.rng.pick(&[0, 1, 1, 3]) {
            let slots = self.run.cluster.slots();
            let stem = format!("after-{}-{round}", self.run.rng.bits());
            let keys: Vec<_> = slots.shards().map(|it| name_on(&stem, it, &slots)).collect();
            let steps = keys.iter().map(|key| set(key, None, "x".into())).collect();
            self.run.retry_until_final(Request::Write { steps, idempotency_key: None })?;
            let longest = millis(self.run.rng.pick(&[1, 100, 2000]));
            let delay = self.run.rng.up_to(longest);
            self.run.pass(delay)?;
            coverage::reached("disaster: a survivor crashes after the recovery");
            for _ in 0..self.run.rng.pick(&[1, 1, 3]) {
                self.restart_a_survivor();
                let longest = millis(self.run.rng.pick(&[1, 30, 1000]));
                let delay = self.run.rng.up_to(longest);
                self.run.pass(delay)?;
            }
            let present = self.count_present(&keys)?;
            ensure!(present == keys.len(), Durable, "a crash leaves {present} keys of {stem}");
        }
        Ok(())
    }

    fn recover_within(&mut self, polls: usize) -> Result<Option<AdminAnswer>, Violation> {
        let (asked, mut request) = self.new_command();
        self.served_throughout = self.serving_groups();
        match self.poll(asked, &request, MAX_POLLS)? {
            Some(AdminAnswer::RecoveryReport(report)) => {
                self.check_nothing_survives(&report)?;
                self.note_abandoned_reports();
                self.reports.push(*report);
                self.first_reported_at = self.first_reported_at.min(self.run.cluster.now);
            }
            // A group had kept a majority, which has caught up and serves by now.
            Some(AdminAnswer::Refused(why))
                if why.contains("cluster changed")
                    && !self.serving_groups().is_subset(&self.served_throughout)
                    && !mem::replace(&mut self.was_overtaken, true) =>
            {
                coverage::reached("disaster: a group regains its majority during the audit");
                return self.recover_within(polls);
            }
            other => return Err(Promise::Recovers.broken(format!("recover says {other:?}"))),
        }
        if self.reports.len() == 1 {
            // Until it is accepted, the first listing changes nothing, however often it is asked for.
            for _ in 0..5 {
                self.run.pass(millis(200))?;
                self.poll(asked, &request, 1)?;
            }
            ensure!(self.rebuilds() == 0, MinorityRefuses, "a report has rebuilt something");
        }
        let before = self.planned_from.clone();
        request.accept_data_loss = true;
        let answer = self.poll(asked, &request, polls)?;
        // The planner may begin a repair meanwhile, and the command then rightly asks to be run again.
        let report = self.reports.last().expect("it has just been added");
        let after = self.generations(asked);
        // It does so too if a shard had kept a majority, which has caught up and serves by now.
        let serving = self.serving_groups();
        let is_overtaken = |shard: u16| {
            before.get(usize::from(shard)) != after.get(usize::from(shard))
                || serving.contains(&GroupId(shard))
        };
        if matches!(&answer, Some(AdminAnswer::Refused(why)) if why.contains("cluster changed"))
            && (report.shards.iter().any(|loss| is_overtaken(loss.shard))
                || report.rebuilds_map && before != after)
            && self.rebuilds() == 0
            && !mem::replace(&mut self.was_overtaken, true)
        {
            coverage::reached("disaster: the planner overtakes a recovery");
            self.reports.pop();
            return self.recover_within(polls);
        }
        Ok(answer)
    }

    /// The one change that a recovery makes declares the nodes lost, and nothing else does that.
    fn note_abandoned_reports(&mut self) {
        let cluster = &self.run.cluster;
        let map = cluster.map.as_ref().expect("it is formed");
        let is_trusted = |&machine: &usize| {
            map.members.get(&cluster.machines[machine].node).is_some_and(|it| !it.role.is_gone())
        };
        if self.lost.iter().all(is_trusted) {
            self.abandoned.extend(0..self.reports.len());
        }
    }

    /// A shard may be started empty only if the map gives no running node a copy of its rows.
    fn check_nothing_survives(&self, report: &RecoveryReport) -> Verdict {
        let cluster = &self.run.cluster;
        let map = cluster.map.as_ref().expect("it is formed");
        for loss in report.shards.iter().filter(|loss| loss.survivor.is_none()) {
            let shard = GroupId(loss.shard);
            let holds_rows = |&machine: &usize| {
                let Machine { node, disk, process, .. } = &cluster.machines[machine];
                let own_map = process.as_ref().and_then(|it| it.map.as_ref()).unwrap_or(map);
                let applied = disk.rows(shard).and_then(|rows| rows.applied.as_ref());
                // A crash can bring back the rows of a removed replica, without their log.
                let Some(listed) = own_map.groups[&shard].replica_on(*node) else { return false };
                let counts = |owner| owner == listed || disk.contents.has_log(shard, owner);
                applied.is_some_and(|it| it.position.index > 0 && counts(it.replica))
            };
            let holder = cluster.running().into_iter().find(holds_rows);
            ensure!(holder.is_none(), Durable, "{shard:?} would be emptied despite m{holder:?}");
        }
        Ok(())
    }

    fn new_command(&mut self) -> (usize, RecoverRequest) {
        let lost = self.lost.iter().copied().map(client_address).collect();
        let request = RecoverRequest {
            run: self.run.rng.bits(),
            lost,
            accept_data_loss: false,
            user: "default".into(),
        };
        (self.run.rng.pick(&self.run.cluster.running()), request)
    }

    fn poll(
        &mut self,
        asked: usize,
        request: &RecoverRequest,
        polls: usize,
    ) -> Result<Option<AdminAnswer>, Violation> {
        let mut answer = None;
        for count in 0..polls {
            let generations = self.generations(asked);
            self.served_throughout = &self.served_throughout & &self.serving_groups();
            answer = self.run.ask(asked, AdminRequest::Recover(request.clone()))?;
            let has_no_plan = |why: &str| BEFORE_THE_PLAN.iter().any(|words| why.contains(words));
            if matches!(&answer, Some(AdminAnswer::Waiting(why)) if has_no_plan(why)) {
                self.planned_from = generations;
            }
            // Stalled coordinators go on at the worst moment, unless the listing waits for them.
            if count == STALLED_POLLS || matches!(answer, Some(AdminAnswer::RecoveryReport(_))) {
                self.run.cluster.network.blocked.clear();
            }
            if !matches!(answer, Some(AdminAnswer::Waiting(_))) {
                break;
            }
            self.run.pass(millis(100))?;
        }
        Ok(answer)
    }

    /// The lost nodes start together on their own disks, and are offered writes at once.
    fn bring_back_the_lost(&mut self) -> Verdict {
        let was_needed = self.reports.iter().any(|it| it.rebuilds_map || !it.shards.is_empty());
        say!(self.run.cluster, "== {:?} return", self.lost);
        let first_call = self.run.cluster.history.calls.len();
        let nodes: Vec<_> =
            self.lost.iter().map(|&it| self.run.cluster.machines[it].node).collect();
        self.lost.iter().for_each(|&machine| self.run.cluster.start(machine));
        if !was_needed {
            return Ok(());
        }
        let map = self.run.cluster.map.clone().expect("it is formed");
        let are_fenced = nodes.iter().all(|node| map.members[node].role == Role::Fenced);
        let has_lost_node =
            |run: &Run, machine: usize| nodes.contains(&run.cluster.machines[machine].node);
        for _ in 0..30 {
            for machine in self.run.cluster.running() {
                if !has_lost_node(self.run, machine) {
                    continue;
                }
                let key = Blob::from(self.run.rng.bits() as i64);
                let steps = vec![set(&key, None, "x".into())];
                self.run.cluster.request(
                    machine,
                    Request::Write { steps: steps.into(), idempotency_key: None },
                );
            }
            self.run.pass(millis(50))?;
        }
        let mut calls = self.run.cluster.history.calls[first_call..].iter();
        let served = calls.find(|call| matches!(call.answer(), Some(Answer::Final(_))));
        ensure!(served.is_none(), MinorityRefuses, "a lost node has served {served:?}");
        // A survivor that prefers availability may have ended its wait before the command could.
        if are_fenced {
            let stays = self.lost.iter().find(|&&machine| has_lost_node(self.run, machine));
            ensure!(stays.is_none(), MinorityRefuses, "m{stays:?} runs although it was fenced");
            // No listing was carried out, so nothing may have been lost.
            self.reports.clear();
            return self.crash_survivors();
        }

        // They remember, even when there is nobody to tell them.
        self.run.cut(seconds(600), |from, to| self.lost.contains(&from) != self.lost.contains(&to));
        for _ in 0..2 {
            let running = self.run.cluster.running();
            let stays = running.iter().find(|machine| self.lost.contains(machine));
            ensure!(stays.is_none(), MinorityRefuses, "m{stays:?} runs although it was lost");
            self.lost.iter().for_each(|&machine| self.run.cluster.start(machine));
            self.run.pass(millis(20))?;
        }
        self.run.cluster.network.cuts.clear();
        // New nodes take their addresses, and the cluster must become whole.
        self.lost.iter().for_each(|&machine| self.run.cluster.erase(machine));
        self.lost.iter().for_each(|&machine| self.run.cluster.start(machine));
        self.crash_survivors()
    }

    fn judge(&mut self) -> Verdict {
        self.run.recover()?;
        self.run.await_cleanup()?;
        self.judge_feed()?;
        for (number, trade) in mem::take(&mut self.trades).iter().enumerate() {
            let (keys, was_replicated) = (self.find(&trade.keys)?, number < self.replicated);
            for (key, &is_present) in trade.keys.iter().zip(&keys) {
                self.judge_write(trade.call, key, is_present, was_replicated)?;
            }
            let present = keys.into_iter().chain([self.has_receipt(&trade.id)?]).filter(|&it| it);
            self.judge_trade(trade, present.count(), was_replicated)?;
        }
        for (call, keys, trades) in mem::take(&mut self.batches) {
            for (key, is_present) in keys.iter().zip(self.find(&keys)?) {
                self.judge_write(call, key, is_present, trades < self.replicated)?;
            }
        }
        self.run.eventually(|run| {
            let map = run.cluster.map.as_ref().expect("it is formed");
            let left = map.groups.values().find(|assignment| assignment.rebuild.is_some());
            Ok(left.map(|assignment| format!("{assignment:?} is never withdrawn")))
        })
    }

    /// The feed must stop if a shard was rebuilt, and go on once history is enabled again.
    fn judge_feed(&mut self) -> Verdict {
        if !self.run.cluster.setup.features.history {
            return Ok(());
        }
        let is_rebuilt = self.reports.iter().any(|report| !report.shards.is_empty());
        let refusal = self.run.read_whole_feed()?;
        ensure!(refusal.is_some() == is_rebuilt, WholeFeed, "the feed ends with {refusal:?}");
        self.run.enable_history()?;
        self.run.audit_feed()
    }

    /// An operator acts on each line of the listing, whatever has become of the other shards.
    fn judge_write(
        &self,
        call: usize,
        key: &Blob,
        is_present: bool,
        was_replicated: bool,
    ) -> Verdict {
        let mut lines = Vec::new();
        for (place, report) in self.reports.iter().enumerate() {
            for listed in &report.transactions {
                let parts = listed.parts.iter().filter(|part| {
                    let mut words = part.writes.iter().flat_map(|write| write.split(' '));
                    words.any(|word| *word.as_bytes() == **key)
                });
                lines.extend(
                    parts.map(|part| (self.abandoned.contains(&place), listed.fate, part.state)),
                );
            }
        }
        // A command that changed nothing has applied nothing. By the next one the anchor's log may have
        // lost the commit, and that command must then say that it is in doubt.
        if lines.iter().any(|&(is_abandoned, fate, _)| !is_abandoned && fate == TxnOutcome::InDoubt)
        {
            lines.retain(|&(is_abandoned, _, state)| !is_abandoned || state != PartState::Pending);
        }
        let states: Vec<_> = lines.into_iter().map(|(_, _, state)| state).collect();
        // The key is fresh and nothing is resent, so only a retry can repeat its write. That must be shown.
        let is_needless_doubt = !is_present && states.contains(&PartState::MaybeRepeated);
        let history = &self.run.cluster.history;
        let has_moved = history.owners.since(key, history.calls[call].sent).len() > 1;
        // Only that one line allows either ending. Every other must still be true.
        let is_open = |state| state == PartState::SplitAway && has_moved;
        let is_promised = !states.iter().all(|&it| is_unapplied(it) || !is_present && is_open(it));
        let is_true = states.is_empty() || is_promised == is_present && !is_needless_doubt;
        ensure!(is_true, TrueReasons, "{key:?} is listed as {states:?}, and present: {is_present}");

        // The loss of a parent excuses no key that it had already given away.
        let owners = history.owners.since(key, self.first_reported_at);
        let losses = self.reports.iter().flat_map(|report| &report.shards);
        let may_be_lost = losses
            .filter(|loss| owners.contains(&GroupId(loss.shard)))
            .any(|loss| loss.survivor.is_none() || !was_replicated);
        let answer = self.run.cluster.history.calls[call].answer();
        let is_acknowledged = matches!(answer, Some(Answer::Final(Outcome::Committed { .. })));
        let is_denied = !states.is_empty() && !was_replicated;
        ensure!(
            is_present || !is_acknowledged || may_be_lost || is_denied,
            Durable,
            "{key:?} was acknowledged, and is gone unannounced"
        );
        Ok(())
    }

    fn judge_trade(&self, trade: &Trade, present: usize, was_replicated: bool) -> Verdict {
        let history = &self.run.cluster.history;
        let parts = trade.keys.iter().chain([&trade.id]);
        let owners = parts.flat_map(|it| history.owners.since(it, history.calls[trade.call].sent));
        let shards: BTreeSet<_> = owners.map(|it| it.0).collect();
        let losses = self.reports.iter().flat_map(|report| &report.shards);
        let losses: Vec<_> = losses.filter(|loss| shards.contains(&loss.shard)).collect();
        if losses.iter().any(|loss| loss.survivor.is_none()) {
            coverage::reached("disaster: a transaction was on a shard with no survivor");
            return Ok(());
        }
        let (id, is_whole) = (&trade.id, present == trade.keys.len() + 1);
        let answer = self.run.cluster.history.calls[trade.call].answer();
        if matches!(answer, Some(Answer::Final(Outcome::Committed { .. }))) {
            let may_be_lost = !losses.is_empty() && !was_replicated;
            ensure!(is_whole || may_be_lost, Durable, "{id:?} has {present} of its parts");
            if !is_whole {
                coverage::reached("disaster: an acknowledged commit is lost");
            }
        }

        let listed = self.reports.iter().flat_map(|report| &report.transactions);
        let listed: Vec<_> = listed.filter(|it| names(it, trade)).collect();
        // An operator would do again what is listed as not applied.
        let states: Vec<_> = listed.iter().flat_map(|it| &it.parts).map(|it| it.state).collect();
        let is_denied = !states.is_empty() && states.into_iter().all(is_unapplied);
        ensure!(!is_denied || !is_whole, TrueReasons, "{id:?} is listed as not applied, and is");
        let fates: Vec<_> = listed.iter().map(|it| it.fate).collect();
        let is_unaudited =
            losses.iter().any(|loss| loss.unaudited.iter().any(|other| shards.contains(other)));
        if present > 0 && !is_whole {
            coverage::reached("disaster: a transaction is half applied");
            let is_listed = fates.iter().any(|&fate| fate != TxnOutcome::Completed);
            ensure!(is_listed || is_unaudited, WholeReads, "{id:?} is half applied: {fates:?}");
        } else if fates == [TxnOutcome::Completed] {
            coverage::reached("disaster: a transaction is completed");
            ensure!(is_whole, Durable, "{id:?} was to be completed, and is absent");
        } else {
            let is_accused = fates.contains(&TxnOutcome::HalfApplied);
            ensure!(!is_accused, TrueReasons, "{id:?} is wrongly called half applied");
        }
        Ok(())
    }

    fn count_present(&mut self, keys: &[Blob]) -> Result<usize, Violation> {
        Ok(self.find(keys)?.into_iter().filter(|&it| it).count())
    }

    /// Whether each of the keys exists.
    fn find(&mut self, keys: &[Blob]) -> Result<Vec<bool>, Violation> {
        let steps = keys.iter().map(|key| answered(key, Op::Get { field: None })).collect();
        self.run.retry_until_final(Request::Read(steps))?;
        match self.run.cluster.history.calls.last().and_then(|call| call.answer()) {
            Some(Answer::Snapshot { outputs, .. }) => {
                Ok(outputs.to_vec().iter().map(|output| *output != Output::Nil).collect())
            }
            other => unreachable!("a read that is served is answered by a snapshot: {other:?}"),
        }
    }

    fn has_receipt(&mut self, id: &Blob) -> Result<bool, Violation> {
        self.run.retry_until_final(Request::Outcome { id: id.clone() })?;
        let answer = self.run.cluster.history.calls.last().and_then(|call| call.answer());
        Ok(matches!(answer, Some(Answer::Final(Outcome::Committed { .. }))))
    }

    fn trade_for(&mut self, length: Duration) -> Verdict {
        let end = self.run.cluster.now + length;
        while self.run.cluster.now < end {
            if self.run.cluster.setup.features.pipelines && self.run.rng.chance(0.5) {
                self.send_batch();
            }
            if self.run.cluster.setup.features.splits && self.run.rng.chance(0.04) {
                self.run.ask_for_split();
            }
            self.trade();
            let gap = self.run.rng.up_to(length / 25);
            self.run.pass(gap)?;
        }
        Ok(())
    }

    /// Each shard gets a fresh key, and perhaps an add to a counter that other trades share.
    fn trade(&mut self) {
        let (number, total) = (self.trades.len(), self.run.cluster.setup.shards);
        let slots = &self.run.cluster.slots();
        let mut shards: Vec<_> = (0..total).map(GroupId).collect();
        self.run.rng.shuffle(&mut shards);
        shards.truncate(self.run.rng.pick(&[1, 2, 2, 3, 3]));
        let (mut steps, mut keys) = (Vec::new(), Vec::new());
        for (place, &shard) in shards.iter().enumerate() {
            keys.push(name_on(&format!("key-{number}"), shard, slots));
            // A large value draws the anchor away from the ID's shard.
            let length = if place == 1 && self.run.rng.chance(0.5) { 400 } else { 1 };
            steps.push(set(&keys[place], None, "x".repeat(length).as_str().into()));
            if self.run.rng.chance(0.3) {
                steps.push(add(&name_on("counter", shard, slots), None, 1));
            }
        }
        if self.run.cluster.setup.tuning.shard.evaluator.is_some() && number.is_multiple_of(3) {
            steps = by_borrowing_script(steps);
        }
        let anywhere = GroupId(self.run.rng.below(total.into()) as u16);
        let home = self.run.rng.pick(&[shards[0], shards[0], anywhere]);
        let id = name_on(&format!("id-{number}"), home, slots);
        let idempotency_key =
            Some(IdempotencyKey { id: id.clone(), fingerprint: 1, memo: Blob::default() });
        let machine = self.run.rng.pick(&self.run.cluster.running());
        let call = self
            .run
            .cluster
            .request(machine, Request::Write { steps: steps.into(), idempotency_key });
        self.trades.push(Trade { call, id, keys });
    }

    /// Each of a few shards gets two fresh keys, of which the first may be tied.
    fn send_batch(&mut self) {
        let (number, total) = (self.batches.len(), self.run.cluster.setup.shards);
        let slots = &self.run.cluster.slots();
        let mut shards: Vec<_> = (0..total).map(GroupId).collect();
        self.run.rng.shuffle(&mut shards);
        shards.truncate(3);
        let keys_of =
            |kind| shards.iter().map(move |&it| name_on(&format!("{kind}-{number}"), it, slots));
        let keys: Vec<_> = keys_of("first").chain(keys_of("second")).collect();
        let steps = keys.iter().map(|key| set(key, None, "x".into())).collect();
        let ties = Ties::of([keys[..shards.len()].iter().take(self.run.rng.pick(&[0, 2]))]);
        let machine = self.run.rng.pick(&self.run.cluster.running());
        let call = self.run.cluster.request(machine, Request::MergedWrite { steps, ties });
        self.batches.push((call, keys, self.trades.len()));
    }

    fn restart_a_survivor(&mut self) {
        let machine = self.run.rng.pick(&self.run.cluster.running());
        self.run.cluster.crash(machine);
        self.run.cluster.start(machine);
    }

    fn reboot_a_survivor(&mut self) {
        let machine = self.run.rng.pick(&self.run.cluster.running());
        self.run.cluster.crash(machine);
        say!(self.run.cluster, "== m{machine} loses power, and with it its evidence");
        self.run.cluster.machines[machine].disk.last_marks.clear();
        self.run.cluster.start(machine);
    }

    /// The groups that have a leader, and a majority of its voters running and taking part.
    fn serving_groups(&self) -> BTreeSet<GroupId> {
        let processes = self.run.cluster.machines.iter().flat_map(|it| &it.process);
        let threads = processes.flat_map(|process| &process.threads);
        let replicas = threads.flat_map(|thread| thread.worker.report().replicas);
        let taking_part = replicas.filter(|it| it.participation == Participation::Normal);
        let live: BTreeSet<_> = taking_part.map(|it| (it.group, it.replica)).collect();
        let is_majority = |group, voters: &[ReplicaId]| {
            2 * voters.iter().filter(|&&it| live.contains(&(group, it))).count() > voters.len()
        };
        let leaders = self.run.cluster.leaders().into_iter();
        let serving = leaders.filter(|(group, (_, led))| {
            let Membership { voters, outgoing, .. } = &led.membership;
            is_majority(*group, voters) && (outgoing.is_empty() || is_majority(*group, outgoing))
        });
        serving.map(|(group, _)| group).collect()
    }

    fn generations(&self, machine: usize) -> Vec<u16> {
        let process = self.run.cluster.machines[machine].process.iter();
        let groups = process.flat_map(|it| &it.map).flat_map(|map| map.groups.values());
        groups.map(|assignment| assignment.generation).collect()
    }

    /// How many rebuilds `recover` has made. A node that prefers availability makes the others.
    fn rebuilds(&self) -> usize {
        let groups = self.run.cluster.map.iter().flat_map(|map| map.groups.values());
        groups.flat_map(|assignment| &assignment.rebuild).filter(|it| !it.is_vouched_for()).count()
    }
}

/// The same steps, but a script at the anchor sets the keys. So its lenders' intents lack their writes.
fn by_borrowing_script(steps: Vec<Step>) -> Vec<Step> {
    let (sets, mut others): (Vec<_>, Vec<_>) =
        steps.into_iter().partition(|step| matches!(step.op, Op::Set { .. }));
    let script = Script {
        source: "for _, key in ipairs(KEYS) do redis.call('SET', key, 'x') end".into(),
        keys: sets.iter().map(|step| step.key.clone()).collect(),
        arguments: Vec::new(),
        wall: Timestamp(0),
        agreed: None,
        seed: 0,
        writes: Writes::Allowed,
        is_in_block: true,
        user: None,
    };
    others.push(answered(&sets[0].key, ScriptOp::Run(script).into()));
    others.extend(sets.iter().map(|set| step(&set.key, ScriptOp::Lend(Use::Own).into())));
    others
}

fn is_unapplied(state: PartState) -> bool {
    matches!(state, PartState::Aborted | PartState::MaybeRepeated | PartState::MaybeSentBefore)
}

/// Whether the report's entry gives the trade's ID or one of its keys.
fn names(listed: &AffectedTxn, trade: &Trade) -> bool {
    let writes = listed.parts.iter().flat_map(|part| &part.writes);
    let mut words = writes.flat_map(|write| write.split(' ')).chain(listed.id.as_deref());
    words.any(|word| trade.keys.iter().chain([&trade.id]).any(|it| **it == *word.as_bytes()))
}

fn name_on(stem: &str, shard: GroupId, slots: &SlotMap) -> Blob {
    let mut names = (0..).map(|tag| Blob::from(format!("{{{tag}}}{stem}").as_str()));
    names.find(|name| slots.owner_of_key(name) == shard).expect("some tag is on every shard")
}
