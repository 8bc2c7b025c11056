//! The shell, simulated: it gives workers their inputs and carries out their effects.
//!
//! Nothing here chooses a fault or a request. Time passes only in [`Cluster::step`].

mod surroundings;
mod turn;
mod wires;

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use tallyport_model::{
    Blob, Envelope, GroupId, Message, NodeId, Threshold, Timestamp,
    disk::{DiskCondition, DiskEvent, DiskOp, DiskRequest, EntryKind},
    event::Event,
    frame::{Frame, Stamp},
    last_run::RebootTicket,
    placement::{AdminAnswer, AdminRequest, LeaderStatus, Role, ShardMap},
    protocol::{Attempt, Refusal, ToCoordinator, ToShard},
    request::{Answer, Request, Ticket},
    rows::{Change, Changes, compact},
    step::UnixMillis,
};
use tallyport_node::{Config, Input, Stop, Worker};
use tallyport_placement::Identity;
use tallyport_transport::{LinkNews, Transport};

pub use self::wires::Wires;
use self::wires::{Segment, Stalled};
use crate::{
    campaign::heartbeat,
    check::ClockLeaps,
    deletions::Deletions,
    disk::{Contents, Disk, DiskProfile},
    history::History,
    machine::{LocalClock, Machine, Process, Thread},
    network::{Kind, Network, Piece},
    promise::{Verdict, ensure},
    rng::{SeededRng, Time, wall_time},
    setup::{Setup, client_address, peer_address},
    trace::{Trace, say},
};

/// The least that a turn takes, so that time passes even for a worker that is never idle.
const TURN: Duration = Duration::from_micros(5);
/// A worker that asks for this many turns in a row with no input would spin a real core.
const MAX_RESTLESS_TURNS: u32 = 2000;
/// Far more than an ordinary run needs. Beyond it, messages must be breeding.
const MAX_PACKETS: u64 = 3_000_000;
/// A snapshot's chunk of this size holds a row or two.
const TINY_CHUNK_BYTES: usize = 100;

/// Something that whoever directs the run may want to react to.
pub enum Notice {
    /// The call was answered, or its node died.
    Ended(usize),
    Admin(Ticket, AdminAnswer),
    /// A message of the awaited kind has just left the first machine for the second.
    Triggered(usize, usize),
    /// The node ended by itself.
    Exited(usize, Stop),
}

/// Something on its way to a machine.
enum Arrival {
    Segment(Segment),
    Stray(Stray),
}

/// One message that travels apart from the links: a storm has held it up or repeated it, its link is
/// [choked](crate::bandwidth), or it is for an address.
struct Stray {
    from: usize,
    to: usize,
    /// Without one, it is for whichever node has the address.
    node: Option<NodeId>,
    frame: Frame,
    sync_counts: Vec<(NodeId, u64)>,
}

pub struct Cluster {
    pub now: Time,
    pub setup: Setup,
    pub machines: Vec<Machine>,
    pub network: Network,
    pub history: History,
    /// The machine and worker that took each call for a pin, until it is released.
    pub pinners: BTreeMap<usize, (usize, usize)>,
    /// Every event so far, with its time and its machine.
    pub events: Vec<(Time, usize, Event)>,
    pub trace: Trace,
    pub notices: VecDeque<Notice>,
    pub trigger: Option<Kind>,
    /// The calls of which an anchor has said that it has forgotten the attempt that it was to decide.
    pub forgotten_calls: Vec<usize>,
    /// The newest that any node has.
    pub map: Option<Arc<ShardMap>>,
    pub max_packets: u64,
    /// Whether the reads and writes that are now sent have low priority.
    pub is_low_priority: bool,
    /// The longest turn, and its machine, since this was last taken.
    pub longest_turn: (Duration, usize),
    /// While this is set, a load too large to check is being counted. Answers go here and not into
    /// the history, and no worker's state is verified.
    pub unchecked_answers: Option<Vec<(Ticket, Answer, Time)>>,
    /// When a snapshot's chunk was last stored, or a backup last read changes, if the seed has shrunk
    /// those pieces. A copy that really takes a few round trips can then take many hundreds.
    pub last_small_piece: Time,
    /// The last row that each machine has been sent of each group, since that group's last election. A
    /// chunk counts only if it goes further, so a snapshot that starts over under one leader gains no time.
    pub furthest_rows: BTreeMap<(usize, GroupId), Blob>,
    /// A scenario has marked a replica as diverged, which no fault of a seed may bring about.
    pub expects_divergence: bool,
    /// One copy of a disk has been trusted twice, so maps from two histories may meet.
    pub has_two_histories: bool,
    /// An operator has run `trust-disk`. Unless nodes prefer availability, none may be fenced before that.
    has_been_trusted: bool,
    worst_wall_error: Duration,
    /// When each process ended, on which machine, and what its wall clock showed then. Others go by that
    /// for a while.
    pub stopped_clocks: Vec<(Time, usize, Timestamp)>,
    /// The [`Process::wall_fault`] with which the next process starts.
    pub next_wall_fault: i64,
    pub leaps: ClockLeaps,
    pub releases: crate::upgrade::Releases,
    deletions: Deletions,
    rng: SeededRng,
    packets: BTreeMap<(Time, u64), Arrival>,
    stalled: Stalled,
    serial: u64,
    /// Where each node that there ever was lives or lived.
    homes: BTreeMap<NodeId, usize>,
    /// While this is set, it gets the most links that a relayed frame has crossed from each machine to each.
    pub longest_ways: Option<BTreeMap<(usize, usize), u8>>,
    /// When each attempt's first Prepare was sent.
    pub first_prepares: BTreeMap<Attempt, Time>,
}

impl Cluster {
    pub fn new(mut rng: SeededRng, setup: Setup, trace: Trace) -> Cluster {
        tallyport_redis::reset_interpreter();
        Threshold::shrink(setup.features.small_thresholds);
        let blank = |index| {
            let profile = DiskProfile::draw(&mut rng);
            trace.say(Time::default(), format_args!("m{index} has a disk with {profile:?}"));
            Machine {
                node: NodeId::from_random(rng.bits()),
                disk: Disk::new(rng.fork(), profile),
                process: None,
                refuses_connections: false,
                in_service: index < setup.nodes,
                disk_spoiled: false,
                condition: DiskCondition::Sound,
                is_proved_old: false,
                unused: None,
                relocating: None,
                address: index,
                id: 0,
                kernel: index as u64,
            }
        };
        let machines: Vec<_> = (0..setup.nodes + setup.spares).map(blank).collect();
        Cluster {
            now: Time::default(),
            network: Network::new(rng.fork(), machines.len()),
            pinners: BTreeMap::new(),
            history: History::of(&setup),
            notices: VecDeque::new(),
            events: Vec::new(),
            trigger: None,
            forgotten_calls: Vec::new(),
            map: None,
            max_packets: MAX_PACKETS,
            is_low_priority: false,
            longest_turn: Default::default(),
            unchecked_answers: None,
            last_small_piece: Time::default(),
            furthest_rows: BTreeMap::new(),
            expects_divergence: false,
            has_two_histories: false,
            has_been_trusted: false,
            worst_wall_error: Duration::ZERO,
            stopped_clocks: Vec::new(),
            next_wall_fault: 0,
            leaps: ClockLeaps::default(),
            releases: crate::upgrade::Releases::of(&setup),
            deletions: Deletions::default(),
            packets: BTreeMap::new(),
            stalled: Stalled::new(),
            serial: 0,
            homes: BTreeMap::new(),
            longest_ways: None,
            first_prepares: BTreeMap::new(),
            setup,
            machines,
            trace,
            rng,
        }
    }

    pub fn in_service(&self) -> Vec<usize> {
        (0..self.machines.len()).filter(|&index| self.machines[index].in_service).collect()
    }

    /// Whether every group has three voters, as it has from the start or once the cluster has grown.
    pub fn tolerates_a_failure(&self) -> bool {
        let is_whole = |(_, leading): &&(_, LeaderStatus)| {
            leading.membership.voters.len() >= 3 && leading.membership.outgoing.is_empty()
        };
        let groups = usize::from(self.setup.shards) + 1;
        self.setup.nodes >= 3 || self.leaders().values().filter(is_whole).count() == groups
    }

    pub fn running(&self) -> Vec<usize> {
        (0..self.machines.len()).filter(|&index| self.machines[index].process.is_some()).collect()
    }

    /// Whether the newest map has the machine's node as an active member.
    pub fn is_member(&self, index: usize) -> bool {
        let Machine { node, unused, relocating, .. } = &self.machines[index];
        let own = unused.as_ref().map_or(relocating.as_ref().unwrap_or(node), |(own, _)| own);
        let member = self.map.as_ref().and_then(|map| map.members.get(own));
        member.is_some_and(|member| member.role == Role::Active)
    }

    pub fn home(&self, node: NodeId) -> usize {
        self.machines.iter().position(|it| it.node == node).unwrap_or_else(|| self.homes[&node])
    }

    /// Where a machine's messages for a node go: to where it last heard from that node, unless the
    /// node cannot be reached there, and otherwise to the address in its map.
    fn route(&self, from: usize, node: NodeId) -> Option<usize> {
        let process = self.machines[from].process.as_ref()?;
        let heard = process.callers.get(&node).copied();
        let listed = || self.machine_at(from, &process.map.as_ref()?.profile(node)?.peer);
        let works = |&to: &usize| self.machines[to].node == node && self.can_reach(from, to);
        heard.filter(works).or_else(listed).or(heard)
    }

    /// The machine that `from` finds at a peer address. Across a partition, two may have it.
    fn machine_at(&self, from: usize, address: &str) -> Option<usize> {
        let number: usize = address.strip_prefix('m')?.split_once(':')?.0.parse().ok()?;
        let holders = (0..self.machines.len()).filter(|&to| self.machines[to].address == number);
        holders.min_by_key(|&to| !self.can_reach(from, to))
    }

    fn can_reach(&self, from: usize, to: usize) -> bool {
        self.machines[to].process.is_some() && !self.network.cuts.contains(&(from, to))
    }

    /// For each group that has one, the machine that leads in the highest term and what it says.
    pub fn leaders(&self) -> BTreeMap<GroupId, (usize, LeaderStatus)> {
        let mut claims = Vec::new();
        for (index, machine) in self.machines.iter().enumerate() {
            let threads = machine.process.iter().flat_map(|process| &process.threads);
            for replica in threads.flat_map(|thread| thread.worker.report().replicas) {
                claims.extend(replica.leading.map(|leading| (replica.group, (index, leading))));
            }
        }
        claims.sort_by_key(|(_, (_, leading))| leading.term);
        let mut leaders = BTreeMap::new();
        leaders.extend(claims);
        leaders
    }

    /// The attempts that have an intent in a shard that this machine leads.
    pub fn open_attempts(&self, index: usize, shard: GroupId) -> impl Iterator<Item = Attempt> {
        let threads = self.machines[index].process.iter().flat_map(|process| &process.threads);
        threads.flat_map(move |thread| thread.worker.open_attempts(shard))
    }

    /// Starts the machine's node, unless it runs already, is a spare, or has a disk that cannot sync.
    pub fn start(&mut self, index: usize) {
        let Machine { process, in_service, disk, .. } = &self.machines[index];
        if process.is_some() || !in_service || disk.fails_syncs {
            return;
        }
        let mut others = self.in_service();
        others.retain(|&other| other != index && (self.map.is_none() || self.is_member(other)));
        let address = self.machines[index].address;
        let mut join = vec![others.first().copied().unwrap_or(address), address];
        if self.machines[index].disk_spoiled {
            // A copy is given every member's address, so that it finds one on its side of a partition.
            join.extend(others.iter().skip(1));
        }
        let mut identity = Identity {
            client: client_address(address),
            cluster_mode: client_address(address),
            peer: peer_address(address),
            zone: self.setup.zone(index),
            join: join.iter().copied().map(peer_address).collect(),
            new_cluster: None,
            accepts_partial_transactions: false,
            release: Default::default(),
            kernel: self.machines[index].kernel,
        };
        let (rng, setup, machine) = (&mut self.rng, &self.setup, &mut self.machines[index]);
        let rate = (1000 + rng.between(-setup.drift, setup.drift)) as u64;
        let clock = LocalClock { origin: (1 << 40) + (rng.bits() >> 20), rate };
        let wall_error = rng.up_to(setup.skew);
        let wall_fault = std::mem::take(&mut self.next_wall_fault);
        let wall = wall_time(self.now) + wall_error;
        let wall = Timestamp(wall.0.saturating_add_signed(wall_fault * 1_000_000_000));
        if setup.tuning.starts_at_own_wall {
            self.leaps.allow_start(wall_fault);
        }
        let workers = rng.pick(&setup.workers);
        let mut recovered = machine.open_disk(wall, || NodeId::from_random(rng.bits()));
        // Every copy is a snapshot of a volume, which is the hardest kind to notice.
        recovered.fingerprint.machine = machine.id;
        identity.release.speaks = self.releases.start(index, recovered.node.as_deref());
        let tuning = &setup.tuning;
        let ack_table = tallyport_node::AckTable::default();
        let told_time = tallyport_model::told_time::ToldTime::default();
        let thread = |worker| {
            let config = Config {
                node: machine.node,
                identity: identity.clone(),
                index: worker,
                workers,
                seed: rng.bits(),
                wall,
                memory: setup.memory,
                echo_local: true,
                tuning: tuning.clone(),
            };
            let worker = Worker::new(config, &recovered, clock.read(self.now));
            let mut worker = worker.expect("a node can read what it wrote");
            worker.set_ack_table(ack_table.clone());
            worker.set_told_time(told_time.clone());
            Thread {
                worker,
                inbox: Vec::new(),
                requests: VecDeque::new(),
                intake: Default::default(),
                next_turn: self.now,
                stuck_until: self.now,
                unsent: None,
                turn_clock: Timestamp(0),
                restless_turns: 0,
                cpu_time: Duration::ZERO,
                quota: None,
                unverified_turns: 0,
            }
        };
        let threads = (0..workers).map(thread).collect();
        let run = machine.disk.contents.last_run.as_ref().map_or(0, |it| it.number);
        let transport = Transport::new(
            machine.node,
            run,
            setup.links.clone(),
            clock.origin,
            clock.read(self.now),
        );
        machine.refuses_connections = false;
        machine.process = Some(Process {
            threads,
            wires: Wires::new(transport, self.now),
            clock,
            wall_error,
            wall_fault,
            has_slept: false,
            leapt: Duration::ZERO,
            stood_still: Duration::ZERO,
            paused_until: self.now,
            map: None,
            callers: Default::default(),
            calls: BTreeMap::new(),
        });
        self.homes.insert(machine.node, index);
        say!(self, "m{index} starts as {:?}: {workers} workers, {wall:?}", machine.node);
    }

    /// Puts the wall clocks in step if some node has no majority of them to go by. Until then it
    /// rightly refuses the keys that they differ about.
    pub fn end_disputes_about_time(&mut self) {
        // Three members whose clocks are otherwise in step must outvote a wrong one by themselves.
        let members = self.running().into_iter().filter(|&index| self.is_member(index)).count();
        if members >= 3 && self.worst_wall_error < Duration::from_millis(100) {
            return;
        }
        let (now, error) = (self.now, self.worst_wall_error);
        let is_in_dispute = |process: &Process| {
            process.threads[0].worker.agreed_wall(process.clock.read(now)).if_agreed().is_none()
        };
        if self.machines.iter().filter_map(|it| it.process.as_ref()).any(is_in_dispute) {
            for process in self.machines.iter_mut().filter_map(|it| it.process.as_mut()) {
                (process.wall_error, process.wall_fault) = (error, 0);
            }
        }
    }

    /// The counter behind a machine's wall clock and its monotonic clock gains a second at once.
    pub fn leap(&mut self, index: usize) {
        let Some(process) = &mut self.machines[index].process else { return };
        process.clock.origin += 1_000_000_000;
        process.wall_fault += 1;
        process.leapt += Duration::from_secs(1);
        self.leaps.allow_gain(Duration::from_secs(1));
        say!(self, "m{index}'s clocks leap");
    }

    /// Ends the process, and loses what it had not synced. The machine keeps its evidence.
    pub fn crash(&mut self, index: usize) {
        let Some(process) = self.machines[index].process.take() else { return };
        say!(self, "m{index} stops");
        self.stopped_clocks.push((self.now, index, process.wall(self.now)));
        self.machines[index].close_disk();
        self.drop_unsent(index);
        self.notices.extend(process.calls.into_keys().map(Notice::Ended));
    }

    /// Ends the process as a signal does, so that its disk is sealed.
    pub fn stop_cleanly(&mut self, index: usize, ticket: Option<RebootTicket>) {
        let Machine { process, unused, relocating, disk, .. } = &self.machines[index];
        // Files that have only changed their address keep the seal that they had, if any.
        let was_sealed = disk.contents.last_run.as_ref().is_some_and(|run| run.seal.is_some());
        let seals = process.is_some() && unused.is_none() && (relocating.is_none() || was_sealed);
        self.crash(index);
        if seals {
            say!(self, "m{index}'s disk is sealed, with {ticket:?}");
            let Machine { node, disk, .. } = &mut self.machines[index];
            disk.seal(*node, ticket);
        }
    }

    /// Has a machine refuse connections. If its node is running, the others are only told that it does.
    pub fn report_exit(&mut self, index: usize) {
        if self.machines[index].process.is_none() {
            return self.reset_connections(index);
        }
        let exit = LinkNews::Exited(self.machines[index].node);
        for other in self.running().into_iter().filter(|&other| other != index) {
            let workers = self.machines[other].process.as_ref().map_or(0, |it| it.workers());
            (0..workers).for_each(|worker| self.post(other, worker, Input::Links(exit)));
        }
    }

    /// Stops the machine and gives it an empty disk, which makes it a new node.
    pub fn erase(&mut self, index: usize) {
        self.crash(index);
        say!(self, "m{index} gets an empty disk");
        let machine = &mut self.machines[index];
        machine.disk.contents = Contents::default();
        machine.disk.has_bad_blocks = false;
        machine.node = NodeId::from_random(self.rng.bits());
        (machine.disk_spoiled, machine.condition) = (false, DiskCondition::Sound);
    }

    /// Sends a client's request to a running node, and returns the call's number.
    pub fn request(&mut self, index: usize, request: Request) -> usize {
        let worker = self.rng.bits() as usize;
        if request == Request::Pin {
            self.pinners.insert(self.history.calls.len(), (index, worker));
        }
        self.request_of(index, worker, request)
    }

    /// Releases the pin that this call got, if it got one and its machine runs.
    pub fn unpin(&mut self, call: usize) {
        if let Some(&Answer::Pinned(pin)) = self.history.calls[call].answer()
            && let Some((index, worker)) = self.pinners.remove(&call)
            && self.machines[index].process.is_some()
        {
            self.request_of(index, worker, Request::Unpin(pin));
        }
    }

    /// As [`Cluster::request`], through a chosen worker.
    pub fn request_of(&mut self, index: usize, worker: usize, mut request: Request) -> usize {
        let call = self.history.number_and_send(&mut request, self.now, self.slowest_clock());
        self.submit(index, worker, call, request)
    }

    /// Sends the request that a session has made for these exchanges.
    pub fn request_for(
        &mut self,
        index: usize,
        worker: usize,
        mut request: Request,
        exchanges: Vec<usize>,
    ) -> usize {
        let call = self.history.send_for(&mut request, exchanges, self.now, self.slowest_clock());
        self.submit(index, worker, call, request)
    }

    fn slowest_clock(&self) -> Timestamp {
        let processes = self.machines.iter().filter_map(|machine| machine.process.as_ref());
        processes.map(|process| process.slowest_clock(self.now + TURN)).min().unwrap_or_default()
    }

    fn submit(&mut self, index: usize, worker: usize, call: usize, mut request: Request) -> usize {
        // Where the windows are narrow enough for requests to wait, some of them have low priority.
        let is_mixed_in = self.setup.tuning.coordinator.max_window <= 4 && call.is_multiple_of(5);
        if (self.is_low_priority || is_mixed_in)
            && matches!(request, Request::Read(_) | Request::Write { .. })
        {
            let (begun, inner) = (tallyport_model::Instant(u64::MAX), Box::new(request));
            request = Request::Continuation {
                begun,
                is_pipelined: false,
                is_low_priority: true,
                request: inner,
            };
        }
        say!(self, "m{index} call {call} {request:?} for {:?}", self.history.calls[call].exchanges);
        self.history.calls[call].machine = Some(index);
        let turn = self.soon();
        let process = self.machines[index].process.as_mut().expect("clients call running nodes");
        process.calls.insert(call, self.now.max(process.paused_until));
        let worker = (worker % process.threads.len()) as u16;
        process.post(worker, Input::Request(Ticket(call as u64), request), turn);
        call
    }

    pub fn admin(&mut self, index: usize, request: AdminRequest) -> Ticket {
        say!(self, "m{index} admin {request:?}");
        self.has_been_trusted |= matches!(request, AdminRequest::TrustDisk { .. });
        self.serial += 1;
        let ticket = Ticket(u64::MAX - self.serial);
        self.post(index, 0, Input::Admin(ticket, request));
        ticket
    }

    pub fn post(&mut self, index: usize, worker: u16, input: Input) {
        let turn = self.soon();
        if let Some(process) = &mut self.machines[index].process {
            process.post(worker, input, turn);
        }
    }

    pub fn post_disk_event(&mut self, index: usize, event: DiskEvent) {
        say!(self, "m{index} disk says {event:?}");
        let turn = self.soon();
        if let Some(process) = &mut self.machines[index].process {
            process.post_disk_event(event, turn);
        }
    }

    /// Lets time pass until `limit`, or until there is a notice.
    pub fn step(&mut self, limit: Time) -> Verdict {
        self.retransmit();
        // An event changes only its own machine's deadline.
        let mut deadlines: Vec<_> = self.machines.iter().map(Machine::deadline).collect();
        while self.notices.is_empty() {
            heartbeat();
            ensure!(self.serial < self.max_packets, Recovers, "the network is flooded");
            let arrival = self.packets.first_key_value().map_or(Time::NEVER, |((at, _), _)| *at);
            let due = deadlines.iter().copied().min().expect("there are machines");
            self.now = self.now.max(limit.min(arrival).min(due));
            let index = if arrival <= self.now {
                match self.packets.pop_first().expect("one is due").1 {
                    Arrival::Segment(segment) => self.take_segment(segment),
                    Arrival::Stray(stray) => self.take_stray(stray),
                }
            } else if due <= self.now {
                let index = deadlines.iter().position(|&it| it == due).expect("it is one of them");
                self.work(index)?;
                index
            } else {
                break;
            };
            deadlines[index] = self.machines[index].deadline();
        }
        Ok(())
    }

    fn schedule(&mut self, at: Time, arrival: Arrival) {
        self.serial += 1;
        self.packets.insert((at, self.serial), arrival);
    }

    /// Delivers all that is on its way, as a choked link does once it is wide again.
    pub fn flush_network(&mut self) {
        self.network.empty_queues();
        let packets = std::mem::take(&mut self.packets).into_iter();
        self.packets = packets.map(|((_, serial), packet)| ((self.now, serial), packet)).collect();
    }

    fn soon(&mut self) -> Time {
        self.now + TURN + self.rng.up_to(self.setup.wake_up)
    }

    /// Returns the machine that it has come to.
    fn take_stray(&mut self, Stray { from, to, node, frame, sync_counts }: Stray) -> usize {
        let machine = &mut self.machines[to];
        if let Some(process) = &mut machine.process
            && node.is_none_or(|node| node == machine.node)
        {
            machine.disk.hear(&sync_counts, self.now);
            // A real node learns the address of whichever node has connected to it.
            process.callers.insert(frame.route().from.node, from);
            self.hand_to_workers(from, to, frame);
        }
        to
    }

    fn hand_to_workers(&mut self, from: usize, to: usize, mut frame: Frame) {
        let turn = self.soon();
        self.trace.absorb((self.now, from, to, frame.as_bytes()));
        if self.network.storm.as_ref().is_some_and(|storm| storm.hides_clocks) {
            frame.set_stamp(&Stamp { clock: Timestamp(0), ..frame.stamp() });
        }
        say!(self, "m{to} <- m{from} {}", describe(&frame));
        let Machine { process: Some(process), node, .. } = &mut self.machines[to] else { return };
        frame.deal(*node, process.workers(), |worker, frame| {
            process.post(worker, Input::Frame(frame), turn)
        });
    }

    /// The counts of synced writes that a machine attaches to what it sends to `node`.
    fn sync_counts(&self, from: usize, node: Option<NodeId>) -> Vec<(NodeId, u64)> {
        let (counts, mut attached) = (&self.machines[from].disk.sync_counts, Vec::new());
        for (slot, of, count) in counts.iter() {
            attached.extend((Some(of) == node).then(|| (of, counts.former_count(slot))));
            attached.push((of, count));
        }
        attached
    }

    /// Gives the sender's transport what the faults of messages leave of a frame. Without a `node`, the
    /// frame is for whichever runs on that machine.
    fn send(&mut self, from: usize, to: usize, node: Option<NodeId>, frame: Frame) -> Verdict {
        let mut are_linked = Vec::new();
        for piece in Piece::cut(&frame) {
            let (kind, size) = (self.observe(from, to, &piece.envelope), piece.bytes);
            let most = self.network.max_message;
            ensure!(size <= most, Recovers, "m{from} sends {size} bytes: {kind:?}");
            let fate = self.network.fate((from, to), &piece, node.is_some(), self.now);
            are_linked.push(fate.takes_links);
            for arrival in fate.strays.into_iter().flatten() {
                let (frame, sync_counts) = (piece.frame.clone(), self.sync_counts(from, node));
                self.schedule(
                    arrival,
                    Arrival::Stray(Stray { from, to, node, frame, sync_counts }),
                );
            }
            if piece.frame.label().is_bulk() && !fate.takes_links {
                self.post(from, 0, Input::Links(LinkNews::SentBulk));
            }
        }
        let mut are_left = are_linked.iter();
        let left = match are_linked.contains(&false) {
            true => frame.select(|_| are_left.next() == Some(&true)),
            false => Some(frame),
        };
        left.into_iter().for_each(|frame| self.send_by_links(from, frame));
        Ok(())
    }

    fn observe_within(&mut self, index: usize, frame: &Frame) {
        say!(self, "m{index} <- m{index} {}", describe(frame));
        for envelope in frame.envelopes() {
            self.observe(index, index, &envelope);
        }
    }

    /// The history must learn of each attempt, by whichever way its messages go.
    fn note_attempt(&mut self, envelope: &Envelope) {
        if let Message::Shard(message) = &envelope.message
            && self.unchecked_answers.is_none()
        {
            self.history.saw_message(message);
            if let ToShard::Prepare { txn_meta, .. } = message {
                self.first_prepares.entry(txn_meta.attempt).or_insert(self.now);
            }
        }
    }

    fn observe(&mut self, from: usize, to: usize, envelope: &Envelope) -> Kind {
        self.note_attempt(envelope);
        if let Message::Coordinator(ToCoordinator::Decided { attempt, result }) = &envelope.message
            && matches!(result, Err(Refusal::TooOld))
        {
            self.forgotten_calls.extend(self.history.call_of(*attempt));
        }
        let kind = Kind::of(&envelope.message);
        if self.trigger.take_if(|awaited| *awaited == kind).is_some() {
            self.notices.push_back(Notice::Triggered(from, to));
        }
        kind
    }
}

fn describe(frame: &Frame) -> String {
    let line =
        |it: Envelope| format!("{:?} <- {:?} {:?}", it.to.endpoint, it.from.endpoint, it.message);
    frame.envelopes().map(line).collect::<Vec<_>>().join("\n    and ")
}

/// A checkpoint holds committed entries only, so the transaction records in it are facts. An append
/// shows only when a key's expiry began.
fn note_commits(request: &DiskRequest, history: &mut History, wall: UnixMillis, now: Time) {
    let &DiskRequest::Replica { group, .. } = request else { return };
    let (bodies, is_fact): (Vec<_>, _) = match request {
        DiskRequest::Replica { group: GroupId::MAP, .. } => return,
        DiskRequest::Replica { work: DiskOp::Checkpoint { bodies, .. }, .. } => {
            (bodies.iter().collect(), true)
        }
        DiskRequest::Replica { work: DiskOp::Append(append), .. } => {
            let rows = append.entries.iter().filter(|entry| entry.kind == EntryKind::Rows);
            (rows.map(|entry| &entry.body).collect(), false)
        }
        _ => return,
    };
    let bodies = Vec::from_iter(bodies.into_iter().map(|body| compact::expand(body)));
    for change in bodies.iter().flat_map(|body| Changes::decode(body)) {
        if let Ok(Change::Put { row, value } | Change::Create { row, value }) = change {
            let mut commits = tallyport_shard::commits_in(row, value);
            for (key, at) in tallyport_shard::expiries_in(row, value) {
                commits.push((history.saw_expiry(&key, at, wall, now), at));
            }
            for merge in tallyport_shard::merges_in(row, value) {
                history.merges.entry(merge).or_insert(now);
            }
            for (attempt, at) in commits.into_iter().filter(|_| is_fact) {
                history.saw_commit(attempt, at, now);
            }
            if let Some(cut) = tallyport_shard::cut_in(row, value) {
                history.owners.saw_cut(cut, is_fact, now);
            }
            for attempt in tallyport_shard::drops_in(row, value).into_iter().filter(|_| is_fact) {
                history.saw_drop(attempt, group);
            }
        }
    }
}
