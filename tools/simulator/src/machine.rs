//! One computer: a disk, a clock of its own, and perhaps a running node.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use tallyport_model::{
    Endpoint, GroupId, Instant, NodeId, Timestamp,
    consistency::Consistency,
    coverage,
    cpu_cost::CpuCost,
    disk::{DiskCondition, DiskEvent, Recovered},
    last_run::LastRun,
    placement::ShardMap,
    sync_clock::VerifiedCounts,
};
use tallyport_node::{Effect, Input, IntakeBudget, Worker};

use crate::{
    cluster::Wires,
    disk::{Contents, Disk},
    rng::{Time, seconds, wall_time},
    setup::peer_address,
};

pub const ANSWER_WITHIN: Duration = seconds(3);
/// A worker with fewer intents, jobs and records than this is verified after every turn.
const ENTRIES_VERIFIED_EACH_TURN: u64 = 512;

pub struct Machine {
    pub node: NodeId,
    /// The machine whose addresses it uses. That is itself, unless it runs a copy of another's disk.
    pub address: usize,
    /// What it gives as its ID. Unless a scenario says otherwise all have one, as clones do.
    pub id: u32,
    /// Each has its own, unless a scenario makes some of them containers on one host.
    pub kernel: tallyport_model::wall_time::Kernel,
    pub disk: Disk,
    pub process: Option<Process>,
    /// Its process has ended and its kernel says so. Otherwise a machine with no process is silent.
    pub refuses_connections: bool,
    /// Meant to be running as a member of the cluster, and not a spare.
    pub in_service: bool,
    /// The disk was rolled back or damaged, so the node may rightly give it up.
    pub disk_spoiled: bool,
    /// What the running process, or the one that is about to start again, knows of its files.
    pub condition: DiskCondition,
    /// If that condition is not sound: whether that is because the files were proved old.
    pub is_proved_old: bool,
    /// The node's own name and files, while it runs on a temporary disk because they are unusable.
    pub unused: Option<(NodeId, Contents)>,
    /// The node's own name, while it runs under another because its files have a new address.
    pub relocating: Option<NodeId>,
}

pub struct Process {
    pub threads: Vec<Thread>,
    pub wires: Wires,
    pub clock: LocalClock,
    /// How far ahead its wall clock is. This jumps.
    pub wall_error: Duration,
    /// How many seconds it is wrong by besides, either way. Only one machine's ever is.
    pub wall_fault: i64,
    /// Whether its monotonic clock has ever stood still.
    pub has_slept: bool,
    /// How far it has leapt in all, together with the wall clock.
    pub leapt: Duration,
    /// How much of its sleep its wall clock has missed too.
    pub stood_still: Duration,
    pub paused_until: Time,
    pub map: Option<Arc<ShardMap>>,
    /// Nodes whose addresses are known because they have been heard from, and on which machine.
    pub callers: BTreeMap<NodeId, usize>,
    /// Unanswered calls, and since when the node has had them and been running.
    pub calls: BTreeMap<usize, Time>,
}

impl Process {
    /// What its own wall clock shows.
    pub fn wall(&self, now: Time) -> Timestamp {
        let right = wall_time(now) + self.wall_error;
        Timestamp(right.0.saturating_add_signed(self.wall_fault * 1_000_000_000))
    }

    /// Whether its map has no other member, whose clock it could read.
    pub fn is_alone(&self) -> bool {
        let members = self.map.iter().flat_map(|map| map.members.values());
        members.filter(|it| !it.role.is_gone()).count() == 1
    }

    /// Makes its wall clock miss a sleep, to the nearest second.
    pub fn stop_wall(&mut self, asleep: Duration) {
        let missed = (asleep + Duration::from_millis(500)).as_secs();
        self.wall_fault -= missed as i64;
        self.stood_still += Duration::from_secs(missed);
    }
}

pub struct Thread {
    pub worker: Worker,
    pub inbox: Vec<Input>,
    /// Clients' requests wait here, as if in their sockets, until a turn has time for them.
    pub requests: VecDeque<Input>,
    pub intake: IntakeBudget,
    pub next_turn: Time,
    /// It takes no turn before this, though the rest of its process runs.
    pub stuck_until: Time,
    /// While a turn is under way: the effects that will leave when it ends.
    pub unsent: Option<Vec<Effect>>,
    /// Its clock's reading as that turn began. The clock itself has already been told when the turn ends.
    pub turn_clock: Timestamp,
    /// Turns in a row after which the worker wanted another at once.
    pub restless_turns: u32,
    /// What all its turns have cost.
    pub cpu_time: Duration,
    /// Without one, it has a core to itself.
    pub quota: Option<crate::quota::Quota>,
    /// How many turns are to pass before its state is verified again.
    pub unverified_turns: u64,
}

impl Thread {
    pub fn has_input(&self) -> bool {
        !self.inbox.is_empty() || !self.requests.is_empty()
    }

    /// Checks the worker's state after a turn. A very large state, as under overload, is checked
    /// less often in proportion to its size, or the checks would take nearly all of a run's time.
    pub fn verify(&mut self) -> Consistency {
        if self.unverified_turns > 0 {
            self.unverified_turns -= 1;
            return Ok(());
        }
        let result = self.worker.verify();
        self.unverified_turns = CpuCost::EntryVisited.take() / ENTRIES_VERIFIED_EACH_TURN;
        result
    }

    /// What a connection that leaves this worker now takes with it.
    pub fn latest_timestamp(&self) -> Timestamp {
        if self.unsent.is_some() { self.turn_clock } else { self.worker.latest_timestamp() }
    }

    /// Takes what a connection has brought from another worker.
    pub fn observe(&mut self, now: Instant, timestamp: Timestamp) {
        self.turn_clock = self.turn_clock.max(timestamp);
        self.worker.observe(now, timestamp);
    }
}

impl Machine {
    /// The node's own name and files, whether or not it is using them.
    pub fn files(&mut self) -> (NodeId, &mut Contents) {
        match &mut self.unused {
            Some((node, contents)) => (*node, contents),
            None => (self.relocating.unwrap_or(self.node), &mut self.disk.contents),
        }
    }

    /// Opens the disk as a server does: if its files are unusable, an empty one takes their place.
    /// Bad files that have never held anything are discarded.
    pub fn open_disk(
        &mut self,
        wall: Timestamp,
        mut new_name: impl FnMut() -> NodeId,
    ) -> Recovered {
        let contents = &mut self.disk.contents;
        let is_bad = contents.unreadable || self.condition != DiskCondition::Sound;
        if is_bad && contents.node_record().is_none() {
            coverage::reached("a node that was damaged before it joined starts afresh");
            let quarantined = std::mem::take(contents).quarantined;
            contents.quarantined = quarantined;
            (self.node, self.condition) = (new_name(), DiskCondition::Sound);
        }
        if self.disk.contents.unreadable {
            self.condition = DiskCondition::Unusable { node: Some(self.node), cluster: None };
        }
        if let DiskCondition::Unusable { .. } = self.condition {
            self.unused = Some((self.node, std::mem::take(&mut self.disk.contents)));
            self.node = new_name();
        }
        let mut recovered = Recovered { condition: self.condition, ..self.disk.recover(self.node) };
        recovered.sync_clock = self.disk.begin_run(self.node, wall);
        recovered.sync_counts = self.disk.sync_counts.clone();
        recovered.is_staggered = self.disk.contents.is_staggered;
        if !recovered.has_evidence() {
            self.disk.contents.unchecked_counts = Some(recovered.sync_clock.counts.clone());
        }
        recovered.unchecked_counts.clone_from(&self.disk.contents.unchecked_counts);
        let kept = &mut self.disk.contents.verified_counts;
        recovered.verified_counts = VerifiedCounts::new(self.node, &recovered, kept);
        kept.clone_from(&recovered.verified_counts.by_group);
        recovered.evidence.is_rolled_back |=
            self.is_proved_old && self.condition != DiskCondition::Sound;
        if tallyport_placement::has_moved(recovered.node.as_deref(), &peer_address(self.address)) {
            self.relocating = Some(std::mem::replace(&mut self.node, new_name()));
            self.disk.contents.last_run.clone_from(&recovered.last_run);
        } else {
            let Recovered { last_run, sync_seq, evidence, .. } = &recovered;
            self.disk.contents.last_run =
                Some(LastRun::after(last_run.as_ref(), *sync_seq, evidence.id));
        }
        recovered
    }

    /// The process has ended, and what it knew of its files is forgotten.
    pub fn close_disk(&mut self) {
        self.disk.crash();
        self.condition = DiskCondition::Sound;
        self.node = self.relocating.take().unwrap_or(self.node);
        if let Some(own) = self.unused.take() {
            (self.node, self.disk.contents) = own;
        }
    }

    /// When its last pause or spell of slowness ends.
    pub fn hindered_until(&self) -> Time {
        let paused = self.process.as_ref().map(|process| process.paused_until);
        self.disk.slow_until().max(paused.unwrap_or_default())
    }

    pub fn deadline(&self) -> Time {
        let Some(process) = &self.process else { return Time::NEVER };
        let turns = process.threads.iter().map(|thread| thread.next_turn);
        let next = turns.fold(process.wires.next_poll, Time::min);
        next.max(process.paused_until).min(self.disk.deadline())
    }
}

impl Process {
    /// Queues an input for a worker, which takes it at `turn` or sooner.
    pub fn post(&mut self, worker: u16, input: Input, turn: Time) {
        let thread = &mut self.threads[usize::from(worker)];
        match input {
            Input::Request(..) => thread.requests.push_back(input),
            _ => thread.inbox.push(input),
        }
        thread.next_turn = thread.next_turn.min(turn.max(thread.stuck_until));
    }

    pub fn post_disk_event(&mut self, event: DiskEvent, turn: Time) {
        let group = match event {
            DiskEvent::Replica { group, .. } => Some(group),
            DiskEvent::NodeSaved { .. } | DiskEvent::Reads { .. } => Some(GroupId::MAP),
            DiskEvent::Space { .. }
            | DiskEvent::Reserve { .. }
            | DiskEvent::NearlyFull { .. }
            | DiskEvent::Reclaiming { .. }
            | DiskEvent::Backlog { .. }
            | DiskEvent::Debt(_)
            | DiskEvent::Failed { .. } => None,
            DiskEvent::Damaged { group, .. } => group,
        };
        match group {
            Some(group) => self.post(self.owner(Endpoint::Group(group)), Input::Disk(event), turn),
            None => {
                (0..self.workers()).for_each(|w| self.post(w, Input::Disk(event.clone()), turn))
            }
        }
    }

    pub fn workers(&self) -> u16 {
        self.threads.len() as u16
    }

    pub fn owner(&self, place: Endpoint) -> u16 {
        place.worker(self.workers())
    }

    /// The least that any of its workers' clocks can show at `time`.
    pub fn slowest_clock(&self, time: Time) -> Timestamp {
        let readings = self.threads.iter().map(|thread| thread.worker.clock(self.clock.read(time)));
        readings.min().expect("there is a worker")
    }

    pub fn pause(&mut self, until: Time) {
        self.paused_until = self.paused_until.max(until);
        self.calls.values_mut().for_each(|since| *since = self.paused_until);
    }

    /// A pause that the node's clock does not notice.
    pub fn suspend(&mut self, now: Time, length: Duration) {
        let lost = now + length - self.paused_until.max(now);
        self.has_slept = true;
        self.clock.origin -= lost.as_micros() as u64 * self.clock.rate;
        self.pause(now + length);
    }

    /// The oldest call, if by the node's own clock it should have been answered.
    pub fn overdue(&self, now: Time) -> Option<usize> {
        let (&call, &since) = self.calls.first_key_value()?;
        (self.clock.read(now) - self.clock.read(since) > ANSWER_WITHIN).then_some(call)
    }
}

/// A monotonic clock that starts anywhere and runs at its own rate.
#[derive(Debug, Clone, Copy)]
pub struct LocalClock {
    pub origin: u64,
    /// Its nanoseconds in a true microsecond.
    pub rate: u64,
}

impl LocalClock {
    pub fn read(self, now: Time) -> Instant {
        Instant(self.origin + now.0 * self.rate / 1000)
    }

    /// The first moment at which the clock reads at least `instant`.
    pub fn when(self, instant: Instant) -> Time {
        let scaled = instant.0.saturating_sub(self.origin).checked_mul(1000);
        scaled.map_or(Time::NEVER, |scaled| Time(scaled.div_ceil(self.rate)))
    }
}
