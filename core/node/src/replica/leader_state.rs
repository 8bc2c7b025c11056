//! The state machine that a replica runs while it leads: a shard's [`Leader`], or for the map's group
//! the planner.
//!
//! The state lasts for one leadership. It is built from rows in the engine and is thrown away whole,
//! together with the loads that it was waiting for, so that nothing from one leadership can reach the
//! next. Before a planned leadership, the replica runs a [`Standby`] instead.

mod child;

use std::collections::BTreeMap;

use bytes::Bytes;
use tallyport_model::{
    Address, Endpoint, GroupId, HashMap, Instant, Message, ReplicaId,
    codec::Malformed,
    consistency::Consistency,
    coverage,
    disk::{DiskOp, DiskRequest},
    leader_transfer::Cached,
    protocol::{Attempt, ToShard},
    records::ToShardRef,
    rows::{Query, Row},
    split, verify,
};
use tallyport_placement as placement;
use tallyport_replication::{Followed, News};
use tallyport_shard::{self as shard, Leader, Standby};

use crate::{
    Counters, Effect, QuickLoad, Stop,
    context::WorkerContext,
    limits::leader_state::{QUICK_LOAD_BYTES, ROW_COST},
    worker_message::WorkerReport,
};

pub(crate) struct LeaderState {
    group: GroupId,
    replica: ReplicaId,
    machine: Machine,
    /// Loads that are with the disk, by our number for them, which no later leadership reuses.
    loads: HashMap<u64, LoadPurpose>,
    last_load: u64,
    /// The leader's open views: our number for each, taken from the same count, by its own.
    views: BTreeMap<u64, u64>,
    /// The leader's loads, between being asked for and being tried.
    wanted: Vec<(shard::LoadId, Query)>,
    /// What is left of [`QUICK_LOAD_BYTES`] until its effects are next routed.
    allowance: usize,
    /// The [stranded batches](Leader::stranded_batches) of a leader that is handing over to this replica.
    pub stranded: Vec<Attempt>,
    /// The Raft term of this leadership.
    term: u64,
    /// How many of its entries were a child's. A leader that follows one counts its own from 1.
    earlier_batches: u64,
}

/// What the replica is running.
enum Machine {
    /// The replica does not lead, or is still loading the rows that a leader starts from.
    None,
    Standby(Box<Standby>),
    /// The replica has been elected, and [waits](Standby::wait_to_succeed) until this instant.
    Elected(Box<Standby>, Instant),
    Shard(Box<Leader>),
    /// The group is not yet a shard, and a split is filling it.
    Child(Box<shard::Child>),
    /// The planner itself lives in the agent.
    Planner,
}

/// What to do with the rows of a load when they arrive.
enum LoadPurpose {
    /// The rows from which a new leader starts.
    Election,
    /// The same rows, for a standby.
    WarmUp,
    /// A page for a child.
    Child,
    /// The leader's or the standby's own number for the load.
    Leader(shard::LoadId),
}

impl LeaderState {
    pub fn new(group: GroupId, replica: ReplicaId) -> LeaderState {
        LeaderState {
            group,
            replica,
            machine: Machine::None,
            loads: HashMap::default(),
            last_load: 0,
            views: BTreeMap::new(),
            wanted: Vec::new(),
            allowance: QUICK_LOAD_BYTES,
            stranded: Vec::new(),
            term: 0,
            earlier_batches: 0,
        }
    }

    /// Whether the replica leads, and has loaded what it needs in order to serve.
    pub fn is_serving(&self) -> bool {
        matches!(self.machine, Machine::Shard(_) | Machine::Child(_) | Machine::Planner)
    }

    /// Whether the replica has been elected, and only waits for its clock.
    pub fn is_waiting(&self) -> bool {
        matches!(self.machine, Machine::Elected(..))
    }

    pub fn leader(&self) -> Option<&Leader> {
        match &self.machine {
            Machine::Shard(leader) => Some(leader),
            _ => None,
        }
    }

    pub fn leader_mut(&mut self) -> Option<&mut Leader> {
        match &mut self.machine {
            Machine::Shard(leader) => Some(leader),
            _ => None,
        }
    }

    pub fn standby_mut(&mut self) -> Option<&mut Standby> {
        match &mut self.machine {
            Machine::Standby(standby) => Some(standby),
            _ => None,
        }
    }

    pub fn set_memory(&mut self, bytes: usize) {
        match &mut self.machine {
            Machine::Shard(leader) => leader.set_memory(bytes),
            Machine::Standby(standby) | Machine::Elected(standby, _) => standby.set_memory(bytes),
            Machine::None | Machine::Child(_) | Machine::Planner => {}
        }
    }

    pub fn is_loading(&self) -> bool {
        !self.loads.is_empty()
    }

    /// Reads the transaction records for a standby. It uses an engine snapshot, since later entries
    /// must not be among them.
    pub fn warm_up(&mut self, ctx: &mut WorkerContext) {
        self.last_load += 1;
        self.loads.insert(self.last_load, LoadPurpose::WarmUp);
        let (snapshot, load, query) = (self.last_load, self.last_load, Leader::txn_records_query());
        self.submit_to_disk(DiskOp::OpenSnapshot { snapshot }, ctx);
        self.submit_to_disk(DiskOp::LoadSnapshot { snapshot, load, query }, ctx);
        self.submit_to_disk(DiskOp::CloseSnapshot { snapshot }, ctx);
    }

    /// Gives the standby the entries that have committed, and the last index that the engine holds.
    pub fn follow(&mut self, entries: Vec<Followed>, stored: u64, ctx: &mut WorkerContext) {
        let Some(standby) = self.standby_mut() else { return };
        let now = ctx.router.now();
        let followed =
            entries.iter().try_for_each(|(index, entry)| standby.follow(*index, entry, now));
        standby.stored(stored);
        self.stop_if_malformed(followed, ctx);
    }

    /// Has the standby load these keys into its cache.
    pub fn warm(&mut self, keys: impl Iterator<Item = Cached>, ctx: &mut WorkerContext) {
        for effect in self.standby_mut().map(|it| it.warm(keys)).unwrap_or_default() {
            let shard::Effect::Load { load, query } = effect else {
                unreachable!("a standby only loads")
            };
            self.last_load += 1;
            self.loads.insert(self.last_load, LoadPurpose::Leader(load));
            self.submit_to_disk(DiskOp::Prefetch { load: self.last_load, query }, ctx);
        }
    }

    /// Makes the standby the leader, once it has followed these last entries.
    pub fn promote_standby(&mut self, entries: Vec<Followed>, ctx: &mut WorkerContext) {
        coverage::reached("a standby becomes the leader");
        ctx.router.counters.elections_won += 1;
        ctx.leader_states_changed = true;
        let Machine::Standby(mut transferee) = std::mem::replace(&mut self.machine, Machine::None)
        else {
            unreachable!("only a standby follows the log")
        };
        let now = ctx.router.now();
        let opened = entries
            .iter()
            .try_for_each(|(index, entry)| transferee.follow(*index, entry, now))
            .and_then(|()| self.succeed(transferee, ctx));
        self.stop_if_malformed(opened, ctx);
    }

    /// Starts to serve, or else waits for the clock to reach the predecessor's read-timestamp bound.
    fn succeed(&mut self, standby: Box<Standby>, ctx: &mut WorkerContext) -> Result<(), Malformed> {
        let wait = standby.wait_to_succeed(&mut ctx.router.clock);
        // mutant: successor_leaps
        self.machine = if wait.is_zero() {
            let mut leader = Leader::succeed(*standby, ctx.seeds.u64(..), &mut ctx.router.clock)?;
            leader.note_stranded(&std::mem::take(&mut self.stranded));
            leader.set_node(ctx.router.node);
            if let Some(range) = ctx.division.first_range(self.group) {
                leader.set_range(range);
            }
            leader.begin_splits(self.group, ctx.division.orders_for(self.group));
            leader.require_claim(ctx.division.may_have_lost_claim(self.group));
            leader.set_term(self.term);
            ctx.hear_of_shards(leader.shards(), ctx.router.node);
            ctx.leader_states_changed = true;
            Machine::Shard(Box::new(leader))
        } else {
            coverage::reached("a new leader waits out the read-timestamp bound");
            Machine::Elected(standby, ctx.router.now() + wait)
        };
        Ok(())
    }

    /// Ends a new leader's wait, if its clock has got far enough.
    #[inline]
    pub fn succeed_if_due(&mut self, ctx: &mut WorkerContext) {
        if self.is_waiting()
            && let Machine::Elected(standby, _) =
                std::mem::replace(&mut self.machine, Machine::None)
        {
            let opened = self.succeed(standby, ctx);
            self.stop_if_malformed(opened, ctx);
        }
    }

    /// Begins a leadership that had no standby, by loading the rows that it starts from.
    pub fn elected(&mut self, ctx: &mut WorkerContext) {
        // Discard any warm-up, whose rows may still be on their way.
        self.deposed(ctx);
        ctx.router.counters.elections_won += 1;
        let rows = match self.group {
            GroupId::MAP => placement::map_query(),
            _ => Leader::txn_records_query(),
        };
        self.load_from_disk(LoadPurpose::Election, rows, ctx);
    }

    /// Ends a leadership or a warm-up, and forgets all that belonged to it.
    pub fn deposed(&mut self, ctx: &mut WorkerContext) {
        // What the leader has already released is true, and someone is waiting for it.
        self.route_leader_effects(ctx);
        match std::mem::replace(&mut self.machine, Machine::None) {
            Machine::Planner => ctx.agent().deposed(),
            Machine::Shard(leader) => ctx.router.emit(Effect::Dispose(leader)),
            Machine::Standby(standby) | Machine::Elected(standby, _) => {
                ctx.router.emit(Effect::Dispose(standby))
            }
            Machine::None | Machine::Child(_) => {}
        }
        self.earlier_batches = 0;
        self.loads.clear();
        for snapshot in std::mem::take(&mut self.views).into_values() {
            self.submit_to_disk(DiskOp::CloseSnapshot { snapshot }, ctx);
        }
        self.wanted.clear();
        ctx.leader_states_changed = true;
    }

    #[inline(never)]
    pub fn take_news(&mut self, News { committed, confirmed }: News, ctx: &mut WorkerContext) {
        if committed > 0 {
            self.committed(committed, ctx);
        }
        if confirmed > 0 {
            self.confirmed(confirmed);
        }
    }

    pub fn confirmed(&mut self, count: u64) {
        self.leader_mut().into_iter().for_each(|leader| leader.confirmed(count));
    }

    pub fn committed(&mut self, count: u64, ctx: &mut WorkerContext) {
        let now = ctx.router.now();
        match &mut self.machine {
            Machine::Shard(leader) => {
                leader.committed(count.saturating_sub(self.earlier_batches));
                ctx.hear_of_shards(leader.shards(), ctx.router.node);
            }
            Machine::Child(_) => {}
            Machine::Planner => ctx.agent().committed(count, now),
            Machine::None | Machine::Standby(_) | Machine::Elected(..) => {}
        }
    }

    /// Takes how many of this term's proposals each voter has, and how many it may have been sent.
    pub fn note_voters(&mut self, reach: impl Iterator<Item = (u64, u64)>, now: Instant) {
        let earlier = self.earlier_batches;
        let own = move |count: u64| count.saturating_sub(earlier);
        if let Some(leader) = self.leader_mut() {
            leader.note_voters(reach.map(|(has, sent)| (own(has), own(sent))), now);
        }
    }

    pub fn stored(&mut self, count: u64) {
        match &mut self.machine {
            Machine::Shard(leader) => leader.stored(count.saturating_sub(self.earlier_batches)),
            Machine::Child(child) => child.stored(count),
            _ => {}
        }
    }

    pub fn set_term(&mut self, term: u64) {
        self.term = term;
        self.leader_mut().into_iter().for_each(|leader| leader.set_term(term));
    }

    pub fn take_batch(&mut self, ctx: &mut WorkerContext) -> Option<Bytes> {
        match &mut self.machine {
            Machine::Shard(leader) => leader.take_batch(ctx.router.now()),
            Machine::Child(child) => child.take_batch(),
            Machine::Planner => ctx.supervisor().0.take_batch(),
            Machine::None | Machine::Standby(_) | Machine::Elected(..) => None,
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        match self.machine {
            Machine::Elected(_, due) => Some(due),
            Machine::Child(ref child) => child.deadline(),
            _ => self.leader()?.deadline(),
        }
    }

    /// Gives a flat message to the leader, with the engine to ask on the spot.
    #[inline]
    pub fn receive(
        &mut self,
        from: Address,
        message: &ToShardRef,
        ctx: &mut WorkerContext,
        quick_load: &mut QuickLoad,
    ) {
        let Machine::Shard(leader) = &mut self.machine else { unreachable!("it leads") };
        let (group, allowance, counters) =
            (self.group, &mut self.allowance, &mut ctx.router.counters);
        let engine =
            &mut |query: &Query| load_quickly(quick_load, (group, query), allowance, counters);
        leader.receive_ref(from, message, engine, &mut ctx.router.clock);
    }

    /// Whether there is anything to [route](LeaderState::route_effects).
    #[inline]
    pub fn has_effects(&mut self) -> bool {
        let Machine::Shard(leader) = &mut self.machine else { return false };
        !leader.outgoing().is_empty()
            || leader.has_effects()
            || leader.has_held_ready()
            || !self.wanted.is_empty()
            || self.allowance != QUICK_LOAD_BYTES
    }

    /// Passes on the leader's messages and effects, and serves its loads, until it has no more.
    #[inline(never)]
    pub fn route_effects(&mut self, ctx: &mut WorkerContext, quick_load: &mut QuickLoad) {
        if self.leader().is_some_and(Leader::has_held_ready) {
            self.release_held(ctx, quick_load);
        }
        self.route_leader_effects(ctx);
        if !self.wanted.is_empty() {
            self.serve_loads(ctx, quick_load);
        }
        self.allowance = QUICK_LOAD_BYTES;
    }

    #[inline(never)]
    fn release_held(&mut self, ctx: &mut WorkerContext, quick_load: &mut QuickLoad) {
        let Machine::Shard(leader) = &mut self.machine else { unreachable!("it leads") };
        let (group, allowance, counters) =
            (self.group, &mut self.allowance, &mut ctx.router.counters);
        let engine =
            &mut |query: &Query| load_quickly(quick_load, (group, query), allowance, counters);
        leader.release_held(engine, &mut ctx.router.clock);
    }

    #[inline(never)]
    fn serve_loads(&mut self, ctx: &mut WorkerContext, quick_load: &mut QuickLoad) {
        while !self.wanted.is_empty() {
            let mut wanted = std::mem::take(&mut self.wanted);
            for (load, query) in wanted.drain(..) {
                let (allowance, counters) = (&mut self.allowance, &mut ctx.router.counters);
                if let Some(rows) =
                    load_quickly(quick_load, (self.group, &query), allowance, counters)
                {
                    self.finish_load(LoadPurpose::Leader(load), rows, ctx);
                } else {
                    ctx.router.counters.slow_loads += 1;
                    self.load_from_disk(LoadPurpose::Leader(load), query, ctx);
                }
            }
            self.wanted = wanted;
            self.route_leader_effects(ctx);
        }
    }

    fn route_leader_effects(&mut self, ctx: &mut WorkerContext) {
        let Machine::Shard(leader) = &mut self.machine else { return };
        if !leader.outgoing().is_empty() {
            ctx.coordinator_host.post_for_shard(self.group, leader.outgoing(), &mut ctx.router);
        }
        if leader.has_effects() {
            self.carry_out_effects(ctx);
        }
    }

    #[inline(never)]
    fn carry_out_effects(&mut self, ctx: &mut WorkerContext) {
        let Machine::Shard(leader) = &mut self.machine else { return };
        let mut for_views = Vec::new();
        for effect in leader.effects() {
            match effect {
                shard::Effect::AskChild(child) => {
                    for node in ctx.division.nodes_of(child) {
                        let to = Address { node, endpoint: Endpoint::Group(child) };
                        let ask = Message::Shard(ToShard::Split(Box::new(split::Message::Ask)));
                        ctx.router.send(Endpoint::Group(self.group), to, ask);
                    }
                }
                shard::Effect::Load { load, query } => self.wanted.push((load, query)),
                shard::Effect::Event(event) => ctx.router.record(event),
                shard::Effect::ReadClocks => {
                    ctx.router.tell_supervisor(WorkerReport::NeedsTime(ctx.router.clock.reading()))
                }
                shard::Effect::OpenView { view } => {
                    self.last_load += 1;
                    self.views.insert(view, self.last_load);
                    for_views.push(DiskOp::OpenSnapshot { snapshot: self.last_load });
                }
                shard::Effect::LoadView { view, load, query } => {
                    self.last_load += 1;
                    self.loads.insert(self.last_load, LoadPurpose::Leader(load));
                    let (snapshot, load) = (self.views[&view], self.last_load);
                    for_views.push(DiskOp::LoadSnapshot { snapshot, load, query });
                }
                shard::Effect::CloseView { view } => {
                    let snapshot = self.views.remove(&view).expect("a view is closed once");
                    for_views.push(DiskOp::CloseSnapshot { snapshot });
                }
            }
        }
        for_views.into_iter().for_each(|work| self.submit_to_disk(work, ctx));
    }

    fn load_from_disk(&mut self, purpose: LoadPurpose, query: Query, ctx: &mut WorkerContext) {
        self.last_load += 1;
        self.loads.insert(self.last_load, purpose);
        ctx.read_watch.note_asked((self.group, self.replica, self.last_load));
        self.submit_to_disk(DiskOp::Load { load: self.last_load, query }, ctx);
    }

    fn submit_to_disk(&self, work: DiskOp, ctx: &mut WorkerContext) {
        let request = DiskRequest::Replica { group: self.group, replica: self.replica, work };
        ctx.router.emit(Effect::Disk(request));
    }

    /// Returns whether the view is the leader's. Replication opens views too, with random numbers.
    pub fn view_opened(&mut self, snapshot: u64) -> bool {
        let view = self.views.iter().find(|(_, ours)| **ours == snapshot).map(|(view, _)| *view);
        view.zip(self.leader_mut()).map(|(view, leader)| leader.view_opened(view)).is_some()
    }

    pub fn loaded(&mut self, load: u64, rows: Vec<Row>, ctx: &mut WorkerContext) {
        match self.loads.remove(&load) {
            Some(purpose) => self.finish_load(purpose, rows, ctx),
            None => coverage::reached("a load outlived its leadership"),
        }
    }

    fn finish_load(&mut self, purpose: LoadPurpose, rows: Vec<Row>, ctx: &mut WorkerContext) {
        let accepted = match purpose {
            LoadPurpose::Election => self.start_serving(rows, ctx),
            // A standby could not follow the rest of a split's copy, so this transferee starts cold.
            LoadPurpose::WarmUp if self.unfilled(&rows, ctx).is_some() => Ok(()),
            LoadPurpose::WarmUp => {
                ctx.leader_states_changed = true;
                Standby::new(rows, ctx.tuning.shard.clone())
                    .map(|standby| self.machine = Machine::Standby(Box::new(standby)))
            }
            LoadPurpose::Child => match &mut self.machine {
                Machine::Child(child) => child.loaded(&rows, &mut ctx.router.clock),
                _ => unreachable!("loads end with their leader"),
            },
            LoadPurpose::Leader(load) => match &mut self.machine {
                Machine::Shard(leader) => leader.loaded(load, rows, &mut ctx.router.clock),
                Machine::Standby(standby) | Machine::Elected(standby, _) => {
                    standby.loaded(load, rows)
                }
                Machine::None | Machine::Child(_) | Machine::Planner => {
                    unreachable!("loads end with their leader")
                }
            },
        };
        self.stop_if_malformed(accepted, ctx);
    }

    /// Checks that nothing is left over from a turn, or from an earlier leadership.
    pub fn verify(&self) -> Consistency {
        let (group, has_leader) = (self.group, self.leader().is_some());
        verify!(self.wanted.is_empty(), "a load of {group:?} was never begun");
        verify!(has_leader || self.views.is_empty(), "a view of {group:?} outlived its leader");
        Ok(())
    }

    /// Stops the node if rows that passed their checksums make no sense.
    fn stop_if_malformed(&self, rows: Result<(), Malformed>, ctx: &mut WorkerContext) {
        if let Err(error) = rows {
            let what = format!("the rows of {:?} ({error})", self.group);
            ctx.router.emit(Effect::Stop(Stop::Foreign(what)));
        }
    }

    /// If these rows are those of a group that a split has yet to make a shard, a slot of its parent.
    fn unfilled(&self, rows: &[Row], ctx: &WorkerContext) -> Option<tallyport_model::Slot> {
        ctx.division.parent_slot(self.group).filter(|_| !shard::Child::is_shard(rows))
    }

    fn start_serving(&mut self, rows: Vec<Row>, ctx: &mut WorkerContext) -> Result<(), Malformed> {
        ctx.leader_states_changed = true;
        if let Some(parent_slot) = self.unfilled(&rows, ctx) {
            self.machine =
                Machine::Child(Box::new(shard::Child::new(self.group, parent_slot, &rows)?));
            return Ok(());
        }
        if self.group != GroupId::MAP {
            return self.succeed(Box::new(Standby::new(rows, ctx.tuning.shard.clone())?), ctx);
        }
        let now = ctx.router.now();
        ctx.agent().elected(rows, now)?;
        self.machine = Machine::Planner;
        Ok(())
    }
}

/// Asks the engine for rows that it has at hand, and takes their cost from the allowance.
#[inline]
fn load_quickly(
    quick_load: &mut QuickLoad,
    (group, query): (GroupId, &Query),
    allowance: &mut usize,
    counters: &mut Counters,
) -> Option<Vec<Row>> {
    let rows = (*allowance > 0).then(|| quick_load(group, query))??;
    let cost = rows.iter().map(|row| ROW_COST + row.size()).sum::<usize>();
    *allowance = allowance.saturating_sub(cost.max(ROW_COST));
    counters.quick_loads += 1;
    Some(rows)
}
