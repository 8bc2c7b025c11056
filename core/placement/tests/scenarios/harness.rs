//! Agents on a network that delays and may lose messages, with disks that forget unsynced saves.
//!
//! Whatever the story, the harness checks that only one cluster forms, that no voter is dropped, and
//! that no dropped replica comes back.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use fastrand::Rng;
use tallyport_model::{
    Blob, ClusterId, GroupId, HashMap, Instant, NodeId, ReplicaId, codec,
    disk::{DiskCondition, Recovered, RecoveredReplica},
    event::Event,
    health::Waits,
    last_run::LastRun,
    placement::{
        AdminAnswer, AdminRequest, DiskDoubt, Message, Participation, ReplicaReport, ShardMap,
        Status,
    },
    request::Ticket,
    rows::{Changes, Row},
};
use tallyport_placement::{Agent, Effect, Identity, PlacementView, RunStatus, Stop, Tuning};

use crate::groups::Group;

const STEP: Duration = Duration::from_millis(10);
/// How often the groups move, and the agents hear about their replicas.
const STEPS_PER_WORKER_STATUS: u64 = 10;

pub fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

#[derive(Clone)]
pub struct Disk {
    pub id: NodeId,
    pub record: Option<Bytes>,
    sync_seq: u64,
    pub condition: DiskCondition,
    pub quarantined: Vec<ClusterId>,
    /// The cuts that came with the last request to delete them.
    pub judged_by: tallyport_model::disk::ShardCuts,
    pub replicas: Vec<RecoveredReplica>,
    pub last_run: Option<LastRun>,
}

impl Disk {
    /// The same files under another name.
    pub fn named(id: NodeId, files: Disk) -> Disk {
        Disk { id, ..files }
    }
}

pub struct Node {
    pub identity: Identity,
    pub workers: u16,
    pub disk: Disk,
    pub agent: Option<Agent>,
    pub view: Option<PlacementView>,
    /// The last maps from which it took its peers' addresses, and its links.
    pub addressed: Option<Arc<ShardMap>>,
    pub linked: Option<Arc<ShardMap>>,
    pub stops: Vec<Stop>,
    /// What its agent last said of its run.
    pub run: Option<RunStatus>,
    /// What each of its replicas reports of itself.
    pub standing: (Participation, Option<DiskDoubt>),
    /// The requests a second that each of its workers can lead on a whole core, and how much of a core it has.
    /// Without them it reports no waits.
    pub capacity: Option<(u64, f64)>,
    pub shortest_turn: Duration,
    /// Replicas that it has stopped as damaged since it was started.
    stopped: Vec<(GroupId, ReplicaId)>,
    unsynced: Option<(u64, Bytes)>,
}

impl Node {
    fn runs(&self, group: GroupId, replica: ReplicaId) -> bool {
        self.holds(group, replica) && !self.stopped.contains(&(group, replica))
    }

    pub fn holds(&self, group: GroupId, replica: ReplicaId) -> bool {
        let mut replica_assignments = self.view.iter().flat_map(|view| &view.replica_assignments);
        replica_assignments.any(|replica_assignment| {
            replica_assignment.group == group && replica_assignment.replica == replica
        })
    }
}

pub struct Harness {
    pub now: Instant,
    pub rng: Rng,
    pub tuning: Tuning,
    pub loss_percent: u8,
    /// The cuts that came with each request to compare files in quarantine.
    pub comparisons: Vec<tallyport_model::disk::ShardCuts>,
    /// Pairs of nodes whose messages to each other are all lost.
    pub cut_links: Vec<[usize; 2]>,
    /// Whether the disks are being written to.
    pub busy: bool,
    /// Whether the planner's changes wait to be committed.
    pub is_map_held: bool,
    /// Bytes a second that each worker says that it logs.
    pub log_rate: u32,
    /// The node whose saves do not finish, if any.
    pub stalled_disk: Option<usize>,
    pub nodes: Vec<Node>,
    pub groups: BTreeMap<GroupId, Group>,
    pub cluster: Option<ClusterId>,
    /// Messages and bytes that each node has sent.
    pub sent: Vec<(usize, usize)>,
    pub events: Vec<Event>,
    pub dropped: BTreeSet<(GroupId, ReplicaId)>,
    by_id: HashMap<NodeId, usize>,
    by_address: HashMap<String, usize>,
    /// By the step in which they arrive: sender, receiver, message.
    network: BTreeMap<u64, Vec<(NodeId, usize, Message)>>,
    steps: u64,
    answers: HashMap<Ticket, AdminAnswer>,
    rows: BTreeMap<Blob, Blob>,
    /// The planner's node, its term, and how many entries it has proposed.
    planner: Option<(usize, u64, u64)>,
}

impl Harness {
    pub fn new(seed: u64) -> Harness {
        Harness {
            now: Instant(0),
            rng: Rng::with_seed(seed),
            tuning: Tuning {
                dead_timeout: seconds(20),
                splits_automatically: false,
                ..Tuning::default()
            },
            loss_percent: 0,
            comparisons: Vec::new(),
            cut_links: Vec::new(),
            busy: true,
            is_map_held: false,
            log_rate: 0,
            stalled_disk: None,
            nodes: Vec::new(),
            groups: BTreeMap::new(),
            cluster: None,
            sent: Vec::new(),
            events: Vec::new(),
            dropped: BTreeSet::new(),
            by_id: HashMap::default(),
            by_address: HashMap::default(),
            network: BTreeMap::new(),
            steps: 0,
            answers: HashMap::default(),
            rows: BTreeMap::new(),
            planner: None,
        }
    }

    /// Nodes that know only of node 0.
    pub fn unformed(seed: u64, nodes: usize) -> Harness {
        let mut harness = Harness::new(seed);
        (0..nodes).for_each(|_| harness.add());
        harness
    }

    pub fn formed(nodes: usize) -> Harness {
        let mut harness = Harness::unformed(1, nodes);
        harness.form();
        harness
    }

    /// A cluster whose nodes are dealt into zones called `z0`, `z1` and so on.
    pub fn in_zones(nodes: usize, zones: usize, workers: u16) -> Harness {
        let mut harness = Harness::new(1);
        harness.grow_to(nodes, zones, workers);
        harness.init(0, nodes);
        harness.await_stable(seconds(120));
        harness
    }

    pub fn grow_to(&mut self, nodes: usize, zones: usize, workers: u16) {
        for node in self.nodes.len()..nodes {
            self.add_on(node, &format!("z{}", node % zones), workers);
        }
    }

    pub fn shards(&self) -> Vec<GroupId> {
        self.groups.keys().copied().filter(|&group| group != GroupId::MAP).collect()
    }

    /// How many replicas have begun to move.
    pub fn moves(&self) -> usize {
        self.events.iter().filter(|it| matches!(it, Event::ReplicaMoveBegan { .. })).count()
    }

    pub fn form(&mut self) {
        let answer = self.init(0, self.nodes.len());
        assert!(matches!(answer, AdminAnswer::Formed(_)), "{answer:?}");
        let end = self.now + seconds(10);
        self.await_status(seconds(10), |status| status.map.version > ShardMap::FIRST_VERSION);
        self.await_stable(end - self.now);
    }

    /// Adds a node with two workers on a machine of its own.
    pub fn add(&mut self) {
        self.add_on(self.nodes.len(), "", 2);
    }

    pub fn add_on(&mut self, machine: usize, zone: &str, workers: u16) {
        let index = self.nodes.len();
        let (client, peer) =
            (format!("m{machine}:{}", 6000 + index), format!("m{machine}:{}", 8000 + index));
        let join = vec![self.nodes.first().map_or(&peer, |first| &first.identity.peer).clone()];
        self.by_address.insert(peer.clone(), index);
        let identity = Identity { client, peer, zone: zone.into(), join, ..Identity::default() };
        let disk = self.empty_disk();
        self.nodes.push(Node {
            identity,
            workers,
            disk,
            agent: None,
            view: None,
            addressed: None,
            linked: None,
            stops: Vec::new(),
            run: None,
            standing: Default::default(),
            capacity: None,
            shortest_turn: Duration::from_micros(500),
            stopped: Vec::new(),
            unsynced: None,
        });
        self.sent.push((0, 0));
        self.start(index);
    }

    pub fn empty_disk(&mut self) -> Disk {
        let (record, sync_seq, condition, quarantined, judged_by, replicas) = Default::default();
        let id = NodeId::from_random(self.rng.u64(..));
        Disk { id, record, sync_seq, condition, quarantined, judged_by, replicas, last_run: None }
    }

    pub fn start(&mut self, index: usize) {
        let Node { identity, workers, disk, agent, .. } = &mut self.nodes[index];
        assert!(agent.is_none());
        self.by_id.insert(disk.id, index);
        let found = Recovered {
            node: disk.record.clone(),
            sync_seq: disk.sync_seq,
            condition: disk.condition,
            quarantined: disk.quarantined.clone(),
            replicas: disk.replicas.clone(),
            last_run: disk.last_run.clone(),
            ..Recovered::default()
        };
        let (seed, tuning) = (self.rng.u64(..), self.tuning.clone());
        *agent = Some(
            Agent::new(disk.id, *workers, identity.clone(), &found, seed, tuning, self.now)
                .unwrap(),
        );
        self.collect(index);
    }

    pub fn kill(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        (node.agent, node.view, node.unsynced) = (None, None, None);
        node.stopped.clear();
        node.run = None;
        self.planner.take_if(|(planner, ..)| *planner == index);
    }

    pub fn restart_with(&mut self, index: usize, disk: Disk) {
        self.kill(index);
        self.nodes[index].disk = disk;
        self.start(index);
    }

    pub fn wipe(&mut self, index: usize) {
        let disk = self.empty_disk();
        self.restart_with(index, disk);
    }

    pub fn damage(&mut self, index: usize, group: GroupId, replica: ReplicaId) {
        self.nodes[index].stopped.push((group, replica));
        self.with_agent(index, |agent, _| agent.lose(group, replica));
    }

    pub fn with_agent(&mut self, index: usize, call: impl FnOnce(&mut Agent, Instant)) {
        if let Some(agent) = &mut self.nodes[index].agent {
            call(agent, self.now);
            agent.verify().unwrap();
            self.collect(index);
        }
    }

    fn collect(&mut self, index: usize) {
        let effects: Vec<_> = self.nodes[index].agent.as_mut().unwrap().effects().collect();
        for effect in effects {
            match effect {
                Effect::Enforce(_) | Effect::Route(_) => {}
                Effect::Members(map) => self.nodes[index].addressed = Some(map),
                Effect::Links(map) => self.nodes[index].linked = Some(map),
                Effect::Send { to, message } => {
                    let receiver = self.by_id.get(&to).filter(|&&at| self.nodes[at].disk.id == to);
                    self.transmit(index, receiver.copied(), message);
                }
                Effect::SendToAddress { address, message } => {
                    self.transmit(index, self.by_address.get(&address).copied(), message);
                }
                Effect::SendToReplica { .. } | Effect::SendToCoordinator { .. } => {
                    unreachable!("only a recovery inspects replicas")
                }
                Effect::Save { save, record } => self.nodes[index].unsynced = Some((save, record)),
                Effect::Event(event) => self.events.push(event),
                Effect::Publish(view) => self.publish(index, view),
                Effect::Answer { ticket, answer } => {
                    assert!(self.answers.insert(ticket, answer).is_none())
                }
                Effect::Run(status) => self.nodes[index].run = Some(status),
                Effect::CompareQuarantined(_, cuts) => self.comparisons.push(cuts),
                Effect::DeleteQuarantined(cluster, cuts) => {
                    self.nodes[index].disk.judged_by = cuts;
                    self.nodes[index].disk.quarantined.retain(|&other| other != cluster);
                }
                Effect::Stop(why) => {
                    self.nodes[index].stops.push(why.clone());
                    return if why == Stop::OldDisk(None) {
                        self.wipe(index)
                    } else {
                        self.kill(index)
                    };
                }
            }
        }
    }

    fn transmit(&mut self, from: usize, to: Option<usize>, message: Message) {
        self.sent[from].0 += 1;
        if !matches!(message, Message::Founded(_) | Message::Map(_)) {
            self.sent[from].1 += codec::encode(&message).len();
        }
        let to =
            to.filter(|&to| ![[from, to], [to, from]].iter().any(|it| self.cut_links.contains(it)));
        if let Some(to) = to.filter(|_| self.rng.u8(..100) >= self.loss_percent) {
            let is_late = self.rng.u8(..100) < self.loss_percent;
            let arrives = self.steps + self.rng.u64(1..=if is_late { 200 } else { 2 });
            self.network.entry(arrives).or_default().push((self.nodes[from].disk.id, to, message));
        }
    }

    fn publish(&mut self, index: usize, view: PlacementView) {
        assert_eq!(*self.cluster.get_or_insert(view.map.cluster), view.map.cluster, "two clusters");
        for replica_assignment in &view.replica_assignments {
            assert!(
                !self.dropped.contains(&(replica_assignment.group, replica_assignment.replica)),
                "{replica_assignment:?} came back"
            );
            let group = self.groups.entry(replica_assignment.group).or_default();
            if group.voters.is_empty() {
                group.voters.clone_from(&replica_assignment.initial_voters);
            }
        }
        let node = &mut self.nodes[index];
        for replica_assignment in
            node.view.replace(view).into_iter().flat_map(|old| old.replica_assignments)
        {
            let replica = (replica_assignment.group, replica_assignment.replica);
            if !node.holds(replica_assignment.group, replica_assignment.replica) {
                let votes = self.groups[&replica_assignment.group]
                    .voters
                    .contains(&replica_assignment.replica);
                assert!(!votes, "{replica_assignment:?} dropped too soon");
                self.dropped.insert(replica);
            }
        }
    }

    pub fn step(&mut self) {
        self.steps += 1;
        self.now = self.now + STEP;
        for (from, to, message) in self.network.remove(&self.steps).unwrap_or_default() {
            self.with_agent(to, |agent, now| agent.receive(from, message, now));
        }
        for index in 0..self.nodes.len() {
            let node = &mut self.nodes[index];
            if let Some((save, record)) =
                node.unsynced.take_if(|_| self.rng.bool() && self.stalled_disk != Some(index))
            {
                node.disk.record = Some(record);
                self.with_agent(index, |agent, now| agent.saved(save, now));
            }
            if self.nodes[index].agent.as_ref().is_some_and(|agent| agent.deadline() <= self.now) {
                self.with_agent(index, |agent, now| {
                    agent.tick(now);
                    assert!(agent.deadline() > now, "an agent would spin");
                });
            }
        }
        if self.steps.is_multiple_of(STEPS_PER_WORKER_STATUS) {
            self.move_groups();
            self.report_waits();
        }
        self.replicate_map();
    }

    fn move_groups(&mut self) {
        let (nodes, by_id) = (&self.nodes, &self.by_id);
        let mut led = HashMap::default();
        for (&id, group) in &mut self.groups {
            let node_of = |replica: ReplicaId| &nodes[by_id[&replica.node()]];
            let runs = |replica| node_of(replica).runs(id, replica);
            let running = group.voters.iter().find(|&&voter| runs(voter));
            let view = running.and_then(|&voter| node_of(voter).view.as_ref());
            group.elect(view.map_or(&[], |view| &view.map.groups[&id].target), runs, self.now);
            if let Some(leader) = group.leader {
                group.follow(
                    &node_of(leader).view.as_ref().unwrap().map.groups[&id],
                    runs,
                    self.now,
                );
                led.insert((id, group.leader.unwrap()), group.leading(runs));
            }
        }
        for index in 0..self.nodes.len() {
            let Node { view: Some(view), disk, stopped, standing, .. } = &mut self.nodes[index]
            else {
                continue;
            };
            let running = view
                .replica_assignments
                .iter()
                .filter(|it| !stopped.contains(&(it.group, it.replica)));
            let replicas = running.map(|replica_assignment| {
                let leading = led.remove(&(replica_assignment.group, replica_assignment.replica));
                ReplicaReport {
                    group: replica_assignment.group,
                    replica: replica_assignment.replica,
                    leading,
                    participation: standing.0,
                    doubt: standing.1,
                }
            });
            disk.sync_seq += u64::from(self.busy);
            let (replicas, sync_seq) = (replicas.collect(), disk.sync_seq);
            self.with_agent(index, |agent, now| {
                agent.synced(sync_seq);
                agent.observe(0, replicas, now);
            });
        }
    }

    /// A worker's turns grow with its load as a queue does.
    fn report_waits(&mut self) {
        for index in 0..self.nodes.len() {
            let Node { capacity: Some((capacity, core)), workers, shortest_turn, .. } =
                self.nodes[index]
            else {
                continue;
            };
            let mut rates = vec![0; workers.into()];
            for shard in self.shards().into_iter().filter(|&it| self.leader_of(it) == Some(index)) {
                rates[usize::from(shard.0 % workers)] += self.groups[&shard].rate;
            }
            for (worker, rate) in (0..).zip(rates) {
                let load = (rate as f64 / capacity as f64 / core).min(0.99);
                let turn = (shortest_turn * u32::from(rate > 0)).div_f64(1.0 - load);
                let waits = Waits {
                    work: turn.mul_f64(core).into(),
                    core: turn.mul_f64(1.0 - core).into(),
                    busy_percent: (100.0 * load) as u8,
                    log_rate: self.log_rate,
                    ..Waits::default()
                };
                self.with_agent(index, |agent, now| agent.set_waits(worker, waits, now));
            }
        }
    }

    fn replicate_map(&mut self) {
        let leader =
            self.leader_of(GroupId::MAP).map(|index| (index, self.groups[&GroupId::MAP].term));
        if let Some((old, ..)) =
            self.planner.take_if(|(index, term, _)| leader != Some((*index, *term)))
        {
            self.with_agent(old, |agent, _| agent.deposed());
        }
        let Some((index, term)) = leader else { return };
        let agent = self.nodes[index].agent.as_mut().unwrap();
        let (.., batches) = self.planner.get_or_insert_with(|| {
            let rows = self.rows.clone().into_iter().map(|(name, value)| Row { name, value });
            agent.elected(rows.collect(), self.now).unwrap();
            (index, term, 0)
        });
        if self.is_map_held {
            return;
        }
        let Some(batch) = agent.take_batch() else { return };
        for change in Changes::decode(&batch) {
            change.unwrap().apply(&mut self.rows);
        }
        *batches += 1;
        agent.committed(*batches, self.now);
        self.collect(index);
    }

    /// Has a new planner start without any record of runs, as after a recovery.
    pub fn forget_runs(&mut self) {
        const RUN_ROW: u8 = 6;
        self.rows.retain(|name, _| name[0] != RUN_ROW);
        self.groups.get_mut(&GroupId::MAP).unwrap().term += 1;
        self.step();
    }

    /// Takes this node's next report off the network.
    pub fn intercept_report(&mut self, index: usize) -> Message {
        let id = self.nodes[index].disk.id;
        loop {
            self.step();
            let is_report =
                |it: &mut (_, _, _)| it.0 == id && matches!(it.2, Message::NodeReport(_));
            let caught = |packets: &mut Vec<_>| packets.extract_if(.., is_report).next();
            if let Some((.., report)) = self.network.values_mut().find_map(caught) {
                return report;
            }
        }
    }

    pub fn leader_of(&self, group: GroupId) -> Option<usize> {
        let leader = self.groups.get(&group)?.leader?;
        Some(self.by_id[&leader.node()]).filter(|&index| self.nodes[index].runs(group, leader))
    }

    /// The nodes whose replicas of `group` vote.
    pub fn voters_of(&self, group: GroupId) -> Vec<usize> {
        self.groups[&group].voters.iter().map(|voter| self.by_id[&voter.node()]).collect()
    }

    /// The newest on any running node.
    pub fn map(&self) -> Arc<ShardMap> {
        let maps = self.nodes.iter().filter_map(|node| Some(&node.view.as_ref()?.map));
        maps.max_by_key(|map| map.version).unwrap().clone()
    }

    pub fn run(&mut self, time: Duration) {
        let end = self.now + time;
        while self.now < end {
            self.step();
        }
    }

    pub fn submit(&mut self, index: usize, request: AdminRequest) -> Ticket {
        let ticket = Ticket(self.rng.u64(..));
        self.with_agent(index, |agent, now| agent.admin(ticket, request, now));
        ticket
    }

    pub fn answer(&mut self, ticket: Ticket) -> AdminAnswer {
        let asked = self.now;
        loop {
            if let Some(answer) = self.answers.remove(&ticket) {
                return answer;
            }
            assert!(self.now - asked < seconds(2), "no answer in time");
            self.step();
        }
    }

    /// Asks again, as the command line does, while the answer is to wait, for up to a minute.
    pub fn insist(&mut self, index: usize, request: AdminRequest) -> AdminAnswer {
        let end = self.now + seconds(60);
        loop {
            let ticket = self.submit(index, request.clone());
            match self.answer(ticket) {
                AdminAnswer::Waiting(_) if self.now < end => self.run(Duration::from_millis(300)),
                answer => return answer,
            }
        }
    }

    pub fn init(&mut self, index: usize, nodes: usize) -> AdminAnswer {
        self.insist(index, AdminRequest::Init { nodes: nodes as u16, shards: None, replicas: None })
    }

    pub fn decommission(&mut self, asked: usize, leaver: usize) -> AdminAnswer {
        let node = self.nodes[leaver].identity.client.clone();
        self.insist(asked, AdminRequest::Decommission { node })
    }

    pub fn status_at(&mut self, index: usize) -> Status {
        let ticket = self.submit(index, AdminRequest::Status);
        match self.answer(ticket) {
            AdminAnswer::Status(status) => *status,
            other => panic!("{other:?}"),
        }
    }

    pub fn status(&mut self) -> Status {
        self.status_at(self.nodes.iter().position(|node| node.view.is_some()).unwrap_or(0))
    }

    pub fn await_status(&mut self, limit: Duration, wanted: impl Fn(&Status) -> bool) -> Status {
        let end = self.now + limit;
        loop {
            let status = self.status();
            assert!(self.now <= end, "after {limit:?}: {}", status.verdict);
            if wanted(&status) {
                return status;
            }
            self.run(Duration::from_millis(200));
        }
    }

    /// Waits until the cluster is healthy and its map has stopped changing.
    pub fn await_stable(&mut self, limit: Duration) -> Status {
        let end = self.now + limit;
        let mut version = 0;
        loop {
            let status =
                self.await_status(end - self.now, |it| it.healthy && it.shards.moving == 0);
            if mem::replace(&mut version, status.map.version) == status.map.version {
                return status;
            }
            self.run(self.tuning.rebalance_delay + seconds(2));
        }
    }

    /// How many shards each worker of each running node leads.
    pub fn leaders_by_worker(&self) -> Vec<usize> {
        let mut led: Vec<_> = self.nodes.iter().map(|node| vec![0; node.workers.into()]).collect();
        for &group in self.groups.keys().filter(|&&group| group != GroupId::MAP) {
            let workers = &mut led[self.leader_of(group).unwrap()];
            let worker = usize::from(group.0) % workers.len();
            workers[worker] += 1;
        }
        let running = led.into_iter().zip(&self.nodes).filter(|(_, node)| node.agent.is_some());
        running.flat_map(|(workers, _)| workers).collect()
    }
}

/// The least and the greatest.
pub fn spread(counts: impl IntoIterator<Item = usize>) -> (usize, usize) {
    counts.into_iter().fold((usize::MAX, 0), |(low, high), count| (low.min(count), high.max(count)))
}
