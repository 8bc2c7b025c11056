//! One run from start to finish: form a cluster, inject random and then single faults, let it
//! recover, audit its data, and check every answer that clients received.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tallyport_model::{
    GroupId, NodeId,
    control::ControlResponse,
    placement::{AdminAnswer, AdminRequest},
    request::{Answer, Request, Ticket},
};
use tallyport_node::{Stop, Tuning};

use crate::{
    check,
    cluster::{Cluster, Notice},
    disk::Contents,
    fault_kinds::{Duplicate, Fault, Repair},
    features::Features,
    machine::Machine,
    network::Storm,
    pin_waits::{PinWaits, is_healthy_but_for_moves},
    promise::{Promise, Verdict, Violation, ensure},
    rng::{SeededRng, Time, millis, millis_of, seconds, wall_time},
    sessions::Connections,
    setup::{Setup, client_address},
    statement::Statement,
    trace::{Trace, say},
    workload::Workload,
};

/// How long a cluster that is left in peace may take to recover from anything.
const RECOVERY_LIMIT: Duration = seconds(60);
/// A wait for a copy may take up to this long while it is [working through shrunken pieces](Cluster::last_small_piece),
/// but must be done this soon after the last of them.
const SMALL_PIECES_LIMIT: Duration = seconds(120);
const AFTER_SMALL_PIECES: Duration = seconds(5);
/// How many clients turn up together in a surge, of which there is one every few seconds of a storm.
const SURGE: usize = 300;
/// How long the operator lets a complaint last before looking for disks to trust.
const OPERATOR_TIMEOUT: Duration = seconds(5);
const POLL_EVERY: Duration = millis(250);

pub enum Action {
    /// A few clients arrive together.
    Arrivals,
    /// Many clients arrive at one machine.
    ArrivalsAt(usize),
    Request(Request),
    /// A consumer of the feed asks for another page where it got the last, if that machine is running.
    RequestAt(usize, Request),
    /// A client sends these to a session.
    Statements(Vec<Statement>),
    /// The client that made this call has done with its pin.
    Unpin(usize),
    /// A fault from the storm's mix.
    InjectFault,
    /// An operator asks for a split.
    Split,
    /// Damage to this machine's disk, perhaps only to its replica of this group.
    Damage(usize, GroupId),
    Repair(Repair),
    /// The next step of an operator who is upgrading the cluster.
    Upgrade,
}

pub struct Run {
    pub cluster: Cluster,
    pub rng: SeededRng,
    pub workload: Workload,
    agenda: BTreeMap<(Time, u64), Action>,
    serial: u64,
    /// The time between the end of one cluster and the start of the next, in which nothing runs.
    pub skipped: Duration,
    pub connections: Connections,
    admin_answers: BTreeMap<Ticket, AdminAnswer>,
    /// Until when clients send requests, and until when `faults` are injected.
    pub clients_until: Time,
    pub storm_until: Time,
    pub faults: Vec<Fault>,
    /// The fault to inject at one end of the message that the cluster's trigger waits for.
    pub triggered_fault: Option<Fault>,
    /// A second lost disk, before the first is made good, could rightly lose data.
    pub may_lose_disk: bool,
    /// Whether one has been lost in this storm. Damage that passes can cost a disk too.
    pub has_lost_disk: bool,
    /// Whether a backup that is left alone during the calm keeps splits from ending.
    splits_may_wait: bool,
    /// Whether the cluster has just been found healthy and whole, but for replicas that are moving.
    lacks_only_moves: bool,
    /// Whether a backup's lease outlasts the audit, and so keeps history that has been turned off.
    pub is_history_leased: bool,
    /// Copies of disks as they once were.
    pub images: BTreeMap<usize, (NodeId, Contents)>,
    pub duplicate: Option<Duplicate>,
    /// The machines whose disks the operator knows to have been copied or restored last.
    pub old_disks: Vec<usize>,
    /// The machine whose address an operator is decommissioning, until the answer is "done".
    pub leaving: Option<usize>,
}

impl Run {
    pub fn new(seed: u64, trace: Trace) -> Run {
        Run::with_features(seed, None, trace)
    }

    /// The seed draws its own features, unless they are given.
    pub fn with_features(seed: u64, features: Option<Features>, trace: Trace) -> Run {
        let (rng, setup) = Run::draw_setup(seed, features);
        trace.say(Time::default(), format_args!("seed {seed}: {setup:?}"));
        Run::with_setup(rng, setup, trace)
    }

    /// The seed's setup, and the generator for the rest of its run.
    pub fn draw_setup(seed: u64, features: Option<Features>) -> (SeededRng, Setup) {
        let mut rng = SeededRng::new(seed);
        let mut own = rng.fork();
        let setup = Setup::draw(&mut own);
        let features = features.unwrap_or_else(|| Features::draw(seed, &mut own));
        (rng, setup.with(features, &mut own))
    }

    pub fn with_setup(mut rng: SeededRng, setup: Setup, trace: Trace) -> Run {
        let (shards, features) = (setup.shards, setup.features);
        Run {
            cluster: Cluster::new(rng.fork(), setup, trace),
            workload: Workload::new(rng.fork(), shards, features),
            rng,
            agenda: BTreeMap::new(),
            serial: 0,
            skipped: Duration::ZERO,
            connections: Connections::default(),
            admin_answers: BTreeMap::new(),
            clients_until: Time::default(),
            storm_until: Time::default(),
            faults: Vec::new(),
            triggered_fault: None,
            may_lose_disk: false,
            has_lost_disk: false,
            splits_may_wait: false,
            lacks_only_moves: false,
            is_history_leased: false,
            images: BTreeMap::new(),
            duplicate: None,
            old_disks: Vec::new(),
            leaving: None,
        }
    }

    pub fn execute(&mut self) -> Verdict {
        self.cluster.setup.features.note();
        self.form()?;
        self.recover()?;
        if self.cluster.setup.features.history {
            self.enable_history()?;
        }
        self.workload
            .opening()
            .into_iter()
            .try_for_each(|request| self.retry_until_final(request))?;
        self.run_storms()?;
        if self.cluster.setup.features.upgrade {
            self.finish_upgrade()?;
        }
        if self.rng.chance(0.15) {
            self.run_messaging_storm()?;
        }
        let mut whole_since = Time::default();
        if self.cluster.setup.features.faults {
            // A single fault must be the only trouble, and a node that has been relieved stays held back.
            if !self.cluster.setup.features.relief {
                self.run_single_faults()?;
            }
            whole_since = self.cluster.now;
        }
        if self.cluster.setup.features.expiry {
            self.read_keys_as_they_expire()?;
        }
        if self.workload.is_large() && self.rng.chance(0.4) {
            self.press_on_budgets()?;
        }
        self.conclude()?;
        // A restore counts as a fault, since the shards are out of service while it lasts.
        // An anchor that forgets attempts while their requests still live must answer `UNKNOWN`.
        if self.cluster.setup.tuning.shard.gc_delay == Tuning::default().shard.gc_delay {
            check::nothing_is_unknown(&self.cluster.history, whole_since)?;
        }
        if self.rng.chance(0.15) {
            match self.cluster.setup.features.backup && self.rng.chance(0.7) {
                true => self.fail_over_to_a_standby()?,
                false => self.restore_into_a_new_cluster()?,
            }
            self.conclude()?;
        }
        Ok(())
    }

    fn run_single_faults(&mut self) -> Verdict {
        self.run_single_fault()?;
        self.recover()?;
        if self.rng.chance(0.4) {
            self.break_links()?;
            self.recover()?;
        }
        if self.rng.chance(0.25) {
            self.degrade_a_machine()?;
            self.recover()?;
        }
        if self.rng.chance(0.5) {
            self.read_from_a_deposed_leader()?;
            self.recover()?;
        }
        if self.cluster.setup.features.pipelines {
            self.read_a_part_that_is_never_logged()?;
            self.recover()?;
        }
        if self.cluster.setup.features.pipelines && self.cluster.setup.features.splits {
            self.split_under_batches()?;
            self.recover()?;
        }
        self.race_slow_logs()?;
        self.recover()
    }

    pub fn conclude(&mut self) -> Verdict {
        self.make_last_calls()?;
        self.judge()
    }

    pub fn make_last_calls(&mut self) -> Verdict {
        self.await_expiries()?;
        self.cluster.end_disputes_about_time();
        self.audit()
    }

    /// It writes nothing. No backup may hold a lease, whose countdown keeps changing the rows.
    pub fn judge(&mut self) -> Verdict {
        self.await_cleanup()?;
        self.eventually(|run| Ok(run.cluster.stale_client_route()))?;
        self.eventually(|run| Ok(run.cluster.cache_over_budget()))
            .map_err(|violation| Promise::WithinMemory.broken(violation.detail))?;
        check::check(&self.cluster.history)
    }

    /// Runs `init`, perhaps on two nodes at once and on a faulty network.
    pub fn form(&mut self) -> Verdict {
        self.draw_network_faults(0.2);
        let machines = self.cluster.in_service();
        machines.iter().for_each(|&machine| self.cluster.start(machine));
        let Setup { nodes, shards, replicas, .. } = self.cluster.setup;
        let init = AdminRequest::Init { nodes: nodes as u16, shards: Some(shards), replicas };
        if self.rng.chance(0.2) {
            self.cluster.admin(self.rng.pick(&machines), init.clone());
        }
        let founder = self.rng.pick(&machines);
        self.eventually(|run| {
            let answer = run.ask(founder, init.clone())?;
            run.cluster.network.storm = None;
            Ok(run.cluster.map.is_none().then(|| format!("init says {answer:?}")))
        })
    }

    fn run_storms(&mut self) -> Verdict {
        let mut backup = self.cluster.setup.features.backup.then(|| self.new_backup());
        for _ in 0..self.rng.pick(&[1, 1, 2]) {
            if self.cluster.setup.features.relief {
                self.weaken_until_relieved()?;
            }
            self.begin_storm();
            if self.cluster.setup.features.splits {
                self.schedule(Duration::ZERO, Action::Split);
            }
            match &mut backup {
                Some(backup) => {
                    self.pass(millis(300))?;
                    self.follow_until(backup, self.storm_until)?;
                }
                None => self.pass(self.storm_until - self.cluster.now)?,
            }
            self.splits_may_wait = backup.is_some();
            self.recover()?;
        }
        if let Some(mut backup) = backup {
            self.split_under_shared_keys(&mut backup)?;
            self.cluster.history.restored_states = self.finish_backup(&mut backup)?.into();
        }
        if std::mem::take(&mut self.splits_may_wait) && self.cluster.is_splitting() {
            self.recover()?;
        }
        Ok(())
    }

    pub fn begin_storm(&mut self) {
        let length = millis(self.rng.pick(&[1000, 3000, 7000]));
        let features = self.cluster.setup.features;
        self.faults = self.rng.mix(if features.faults {
            &Fault::ALL
        } else {
            &[Fault::Join, Fault::Decommission, Fault::Configure]
        });
        self.faults.retain(|&fault| features.allows(fault));
        self.draw_network_faults(0.7);
        say!(self.cluster, "== storm of {:?} in {:?}", self.faults, self.cluster.network.storm);
        self.may_lose_disk = self.cluster.tolerates_a_failure();
        self.has_lost_disk = false;
        self.storm_until = self.cluster.now + length;
        self.schedule(millis(100), Action::InjectFault);
        if features.upgrade {
            self.schedule(millis(150), Action::Upgrade);
        }
        self.run_clients_for(length);
    }

    /// With this probability, messages become late, lost and repeated.
    fn draw_network_faults(&mut self, probability: f64) {
        let is_bad = self.rng.chance(probability) && self.cluster.setup.features.faults;
        self.cluster.network.storm = is_bad.then(|| Storm::draw(&mut self.rng));
    }

    /// Ends every fault, and waits until the cluster is whole and says so.
    pub fn recover(&mut self) -> Verdict {
        say!(self.cluster, "== calm");
        (self.cluster.network.storm, self.cluster.trigger, self.triggered_fault) =
            (None, None, None);
        for action in std::mem::take(&mut self.agenda).into_values() {
            if let Action::Repair(repair) = action {
                self.repair(repair);
            }
        }
        let hindrances = self.cluster.machines.iter().map(Machine::hindered_until);
        self.pass(hindrances.fold(self.cluster.network.quiet_from, Time::max) - self.cluster.now)?;
        self.wipe_either_duplicate();
        self.eventually_copied(Run::why_unhealthy)?;
        // Status can be a moment ahead of the news that a disk is bad.
        if self.cluster.machines.iter().any(|machine| machine.disk_spoiled) {
            self.pass(seconds(2))?;
            self.eventually_copied(Run::why_unhealthy)?;
        }
        self.old_disks.clear();
        Ok(())
    }

    fn why_unhealthy(&mut self) -> Result<Option<String>, Violation> {
        self.keep_replicas_within_nodes();
        if let Some(leaving) = self.leaving {
            let mut others = self.cluster.running();
            others.retain(|&other| other != leaving);
            let request = AdminRequest::Decommission { node: client_address(leaving) };
            let asked = self.rng.pick(&others);
            match self.ask(asked, request)? {
                Some(AdminAnswer::Decommissioned) => {
                    self.retire(leaving);
                    self.leaving = None;
                }
                answer => return Ok(Some(format!("decommissioning m{leaving}: {answer:?}"))),
            }
        }
        let asked = self.rng.pick(&self.cluster.running());
        let Some(AdminAnswer::Status(status)) = self.ask(asked, AdminRequest::Status)? else {
            return Ok(Some("status is not answered".into()));
        };
        let has_joined = |&machine: &usize| {
            let process = self.cluster.machines[machine].process.as_ref();
            self.cluster.is_member(machine) && process.is_some_and(|process| process.map.is_some())
        };
        // A status request can outlast a node that has answered it, and is then about a cluster that was.
        let machines = self.cluster.in_service();
        let name = |&machine: &usize| format!("{:?}", self.cluster.machines[machine].node);
        let present = status.nodes.iter().filter(|node| node.up).map(|node| node.id.clone());
        let is_current = present.collect::<BTreeSet<_>>() == machines.iter().map(name).collect();
        let whole = is_current && machines.iter().all(has_joined);
        let is_tidy =
            |&machine: &usize| self.cluster.machines[machine].disk.contents.quarantined.is_empty();
        let well = whole
            && machines.iter().all(is_tidy)
            && is_healthy_but_for_moves(&status)
            && (self.splits_may_wait || !self.cluster.is_splitting());
        self.lacks_only_moves = well;
        Ok((!well || status.shards.moving > 0).then(|| format!("{status:?}")))
    }

    /// Keys whose time has passed must go although nobody touches them.
    fn await_expiries(&mut self) -> Verdict {
        let wall = millis_of(wall_time(self.cluster.now));
        self.eventually(|run| {
            let mut leaders = run.cluster.leaders();
            leaders.remove(&GroupId::MAP);
            let machines = &run.cluster.machines;
            let stored =
                leaders.iter().filter_map(|(&group, (at, _))| machines[*at].disk.rows(group));
            let overdue = stored.flat_map(|stored| &stored.rows).find(|(name, value)| {
                tallyport_shard::expiry_of(name, value).is_some_and(|expires| expires < wall)
            });
            Ok(overdue.map(|(name, _)| format!("row {name:?} has not expired")))
        })
    }

    /// Reads every key, asks after every ID, and commits something new.
    fn audit(&mut self) -> Verdict {
        say!(self.cluster, "== audit");
        self.eventually(|run| {
            let processes =
                run.cluster.machines.iter().filter_map(|machine| machine.process.as_ref());
            let open = processes.flat_map(|process| process.calls.keys()).next();
            Ok(open.map(|call| format!("call {call} is open")))
        })?;
        // A client may not be reading yet, and a reply may be being withheld.
        self.pass_until(seconds(15), |run| run.connections.unanswered(&run.cluster).is_none())?;
        let stranded = self.connections.unanswered(&self.cluster);
        ensure!(stranded.is_none(), Answered, "exchange {stranded:?} has no call and no reply");
        for call in self.cluster.pinners.keys().copied().collect::<Vec<_>>() {
            self.cluster.unpin(call);
        }
        let calls = &self.cluster.history.calls;
        let mut ids: Vec<_> = calls.iter().filter_map(|call| call.id().cloned()).collect();
        ids.sort();
        ids.dedup();
        let outcomes = ids.into_iter().map(|id| Request::Outcome { id });
        let requests: Vec<_> = self.workload.audit().into_iter().chain(outcomes).collect();
        // A dispute may begin only now, when the last reading of a node that has left runs out.
        for request in requests {
            self.retry_between(request, Cluster::end_disputes_about_time)?;
        }
        // The retention cutoff must stand still for the replicas' rows to be compared.
        self.retry_until_final(self.workload.retain(0))?;
        self.enable_history()?;
        self.commit_on_every_shard()?;
        self.audit_feed()
    }

    /// No intents, no transaction records, and the same rows on every replica.
    pub fn await_cleanup(&mut self) -> Verdict {
        // Commits are witnessed at checkpoints, so the last must have time to reach one.
        let witnessed = self.cluster.now + seconds(1);
        self.eventually(|run| {
            if run.cluster.now < witnessed {
                return Ok(Some("the last commit may not be in a checkpoint".into()));
            }
            let (cluster, leaders) = (&run.cluster, run.cluster.leaders());
            let processes = cluster.machines.iter().filter_map(|machine| machine.process.as_ref());
            let threads = processes.flat_map(|process| &process.threads);
            for replica in threads.flat_map(|thread| thread.worker.report().replicas) {
                let left = |shard: &tallyport_shard::Report| {
                    shard.open_intents > 0 || shard.records > 0 || shard.waiting + shard.pins > 0
                };
                if replica.shard.as_ref().is_some_and(left) {
                    return Ok(Some(format!("left over: {replica:?}")));
                }
            }
            Ok((0..cluster.setup.shards).map(GroupId).find_map(|group| {
                let Some((leader, leading)) = leaders.get(&group) else {
                    return Some(format!("{group:?} has no leader"));
                };
                let rows = |machine: usize| Some(&cluster.machines[machine].disk.rows(group)?.rows);
                let mut voters = leading.membership.voters.iter();
                let odd = voters.find(|voter| rows(cluster.home(voter.node())) != rows(*leader))?;
                Some(format!("in {group:?}, the rows of {odd:?} are not its leader's"))
            }))
        })
    }

    /// Polls until there is nothing to complain of.
    pub fn eventually(
        &mut self,
        complaint: impl FnMut(&mut Run) -> Result<Option<String>, Violation>,
    ) -> Verdict {
        self.poll_until_content(RECOVERY_LIMIT, complaint)
    }

    /// As [`Run::eventually`], for what cannot happen until a snapshot or a backup has been copied.
    pub fn eventually_copied(
        &mut self,
        complaint: impl FnMut(&mut Run) -> Result<Option<String>, Violation>,
    ) -> Verdict {
        self.cluster.furthest_rows.clear();
        self.poll_until_content(SMALL_PIECES_LIMIT, complaint)
    }

    fn poll_until_content(
        &mut self,
        limit_while_working: Duration,
        mut complaint: impl FnMut(&mut Run) -> Result<Option<String>, Violation>,
    ) -> Verdict {
        let began = self.cluster.now;
        let mut operator_due = self.cluster.now + OPERATOR_TIMEOUT;
        let mut pin_waits = PinWaits::default();
        self.lacks_only_moves = false;
        while let Some(complaint) = complaint(self)? {
            let (now, waited) = (self.cluster.now, self.cluster.now - began);
            let is_working = now < self.cluster.last_small_piece + AFTER_SMALL_PIECES;
            let limit = if is_working { limit_while_working } else { RECOVERY_LIMIT };
            let lacks_only_moves = std::mem::take(&mut self.lacks_only_moves);
            let waiting = lacks_only_moves.then(|| self.cluster.moves_that_await_pins());
            pin_waits.note(now, waiting.unwrap_or_default());
            let limit = if lacks_only_moves { limit + pin_waits.excused } else { limit };
            ensure!(waited < limit, Recovers, "after {waited:?}, {complaint}");
            if self.cluster.now >= operator_due {
                self.trust_waiting_disks()?;
                operator_due = self.cluster.now + OPERATOR_TIMEOUT;
            }
            self.pass(POLL_EVERY)?;
        }
        Ok(())
    }

    /// Sends a request until it is served.
    pub fn retry_until_final(&mut self, request: Request) -> Verdict {
        self.retry_between(request, |_| {})
    }

    /// The same, but it calls `after_refusal` between tries.
    fn retry_between(&mut self, request: Request, after_refusal: fn(&mut Cluster)) -> Verdict {
        self.eventually(|run| {
            let machine = run.rng.pick(&run.cluster.running());
            let answer = run.call(machine, request.clone())?;
            let served = match &answer {
                Some(Answer::Control(reports)) => {
                    reports.iter().all(|report| *report == ControlResponse::Retains { seconds: 0 })
                }
                answer => matches!(
                    answer,
                    Some(Answer::Final(_) | Answer::Snapshot { .. } | Answer::Expired)
                ),
            };
            if !served {
                after_refusal(&mut run.cluster);
            }
            Ok((!served).then(|| format!("{request:?} gets {answer:?}")))
        })
    }

    /// Sends a request and waits for its answer, which is missing if the node exits.
    pub fn call(&mut self, machine: usize, request: Request) -> Result<Option<Answer>, Violation> {
        let call = self.cluster.request(machine, request);
        self.await_answer(call)
    }

    /// Makes clients keep the pins that they have, which they would otherwise release within seconds.
    #[cfg(test)]
    pub fn keep_pins(&mut self) {
        self.agenda.retain(|_, action| !matches!(action, Action::Unpin(_)));
    }

    pub fn await_answer(&mut self, call: usize) -> Result<Option<Answer>, Violation> {
        let answer = |run: &Run| run.cluster.history.calls[call].answer().cloned();
        self.pass_until(seconds(4), |run| answer(run).is_some())?;
        Ok(answer(self))
    }

    pub fn ask(
        &mut self,
        machine: usize,
        request: AdminRequest,
    ) -> Result<Option<AdminAnswer>, Violation> {
        let ticket = self.cluster.admin(machine, request);
        self.pass_until(seconds(4), |run| run.admin_answers.contains_key(&ticket))?;
        Ok(self.admin_answers.remove(&ticket))
    }

    pub fn run_clients_for(&mut self, length: Duration) {
        self.clients_until = self.cluster.now + length;
        self.schedule(Duration::ZERO, Action::Arrivals);
    }

    pub fn schedule(&mut self, delay: Duration, action: Action) {
        self.serial += 1;
        self.agenda.insert((self.cluster.now + delay, self.serial), action);
    }

    pub fn pass(&mut self, duration: Duration) -> Verdict {
        self.pass_until(duration, |_| false)
    }

    pub fn pass_until(&mut self, at_most: Duration, done: impl Fn(&Run) -> bool) -> Verdict {
        let end = self.cluster.now + at_most;
        while self.cluster.now < end && !done(self) {
            let next = self.agenda.first_key_value().map_or(Time::NEVER, |((at, _), _)| *at);
            self.cluster.step(next.min(end).min(self.connections.deadline()))?;
            while let Some(notice) = self.cluster.notices.pop_front() {
                self.react(notice)?;
            }
            self.connections.wake(&mut self.cluster, &mut self.rng)?;
            if let Some(due) =
                self.agenda.first_entry().filter(|due| due.key().0 <= self.cluster.now)
            {
                let action = due.remove();
                if self.workload.is_large() {
                    self.cluster.check_budgets()?;
                }
                self.act(action)?;
            }
        }
        Ok(())
    }

    fn act(&mut self, action: Action) -> Verdict {
        let Setup { max_arrivals, arrival_interval, fault_interval, features, .. } =
            self.cluster.setup;
        let playing = self.cluster.now < self.clients_until;
        match action {
            Action::Arrivals if playing => {
                self.workload.wall = millis_of(wall_time(self.cluster.now));
                let spread = millis(self.rng.pick(&[1, 10, 50]));
                let is_surge = features.overload
                    && self.cluster.now < self.storm_until
                    && self.rng.chance(arrival_interval.as_secs_f64() / 2.0);
                for _ in 0..=if is_surge { SURGE } else { self.rng.below(max_arrivals) } {
                    let mut delay = self.rng.up_to(spread);
                    if let Some(statements) = self.workload.statements() {
                        self.schedule(delay, Action::Statements(statements));
                        continue;
                    }
                    for request in self.workload.next() {
                        self.schedule(delay, Action::Request(request));
                        let gap = millis(self.rng.pick(&[0, 3, 300]));
                        delay += self.rng.up_to(gap);
                    }
                }
                let delay = self.rng.around(arrival_interval);
                self.schedule(delay, Action::Arrivals);
            }
            Action::ArrivalsAt(machine) if self.cluster.running().contains(&machine) => {
                for request in (0..20).flat_map(|_| self.workload.next()).collect::<Vec<_>>() {
                    self.cluster.request(machine, request);
                }
            }
            Action::Request(request) if playing => {
                let running = self.cluster.running();
                if !running.is_empty() {
                    self.cluster.request(self.rng.pick(&running), request);
                }
            }
            Action::RequestAt(machine, request) if playing => {
                if self.cluster.running().contains(&machine) {
                    self.cluster.request_for(machine, 0, request, Vec::new());
                } else {
                    self.schedule(millis(0), Action::Request(request));
                }
            }
            Action::Statements(statements) => {
                return self.connections.send(statements, &mut self.cluster, &mut self.rng);
            }
            Action::InjectFault
                if self.cluster.now < self.storm_until && !self.faults.is_empty() =>
            {
                self.inject_somewhere();
                let delay = self.rng.around(fault_interval);
                self.schedule(delay, Action::InjectFault);
            }
            Action::Split => {
                if self.cluster.now < self.storm_until {
                    self.ask_for_split();
                    let delay = self.rng.up_to(millis(600));
                    self.schedule(delay, Action::Split);
                }
            }
            Action::Unpin(call) => self.cluster.unpin(call),
            Action::Damage(machine, group) => self.damage(machine, group),
            Action::Repair(repair) => self.repair(repair),
            Action::Upgrade => self.take_upgrade_step(),
            Action::Arrivals
            | Action::ArrivalsAt(_)
            | Action::Request(_)
            | Action::RequestAt(..)
            | Action::InjectFault => {}
        }
        Ok(())
    }

    fn react(&mut self, notice: Notice) -> Verdict {
        match notice {
            Notice::Ended(call)
                if let Some(verdict) =
                    self.connections.resume(call, &mut self.cluster, &mut self.rng) =>
            {
                verdict?
            }
            Notice::Ended(call) => {
                if let Some(Answer::Pinned(_)) = self.cluster.history.calls[call].answer() {
                    let held = millis(self.rng.pick(&[30, 500, 3000]));
                    self.schedule(held, Action::Unpin(call));
                }
                let ended = &self.cluster.history.calls[call];
                if let Some(idempotency_key) =
                    ended.idempotency_key().filter(|_| self.rng.chance(0.3))
                {
                    let peek = Request::Peek { id: idempotency_key.id.clone() };
                    let delay = self.rng.up_to(millis(20));
                    self.schedule(delay, Action::Request(peek));
                }
                if self.cluster.now < self.clients_until
                    && let Some(request) =
                        self.workload.follow_up(&self.cluster.history.calls[call])
                {
                    let delay = millis(self.rng.pick(&[0, 0, 5, 200]));
                    let stays = matches!(request, Request::History(_)) && self.rng.chance(0.85);
                    let action = match self.cluster.history.calls[call].machine.filter(|_| stays) {
                        Some(machine) => Action::RequestAt(machine, request),
                        None => Action::Request(request),
                    };
                    self.schedule(delay, action);
                }
            }
            Notice::Admin(ticket, answer) => drop(self.admin_answers.insert(ticket, answer)),
            Notice::Triggered(from, to) => {
                if let Some(fault) = self.triggered_fault.take() {
                    let victim = self.rng.pick(&[from, from, to]);
                    self.inject(fault, victim);
                }
            }
            Notice::Exited(machine, Stop::Duplicate | Stop::Replaceable(_) | Stop::Fenced(_)) => {
                self.has_lost_disk = true;
                self.wipe_given_up_disk(machine);
            }
            Notice::Exited(machine, Stop::Removed) => {
                if self.leaving != Some(machine) {
                    return Err(Promise::Recovers.broken(format!("m{machine} left unasked")));
                }
                self.retire(machine);
            }
            // Only a disaster declares nodes lost, and it checks that they stay down.
            Notice::Exited(_, Stop::DeclaredLost | Stop::OtherHistory) => {}
            Notice::Exited(machine, Stop::Drained | Stop::Ticketed(_)) => {
                self.restart_sealed(machine)
            }
            Notice::Exited(machine, _) => self.cluster.start(machine),
        }
        Ok(())
    }

    /// Turns a decommissioned machine into a spare.
    fn retire(&mut self, machine: usize) {
        self.cluster.erase(machine);
        self.cluster.machines[machine].in_service = false;
        self.images.remove(&machine);
        // A node that has yet to join may know no other address, so its operator gives it a new one.
        for other in self.cluster.running() {
            let process = &self.cluster.machines[other].process;
            if process.as_ref().is_some_and(|process| process.map.is_none()) {
                self.cluster.crash(other);
                self.cluster.start(other);
            }
        }
    }
}
