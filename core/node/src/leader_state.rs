//! What a replica runs while it leads: a shard's [`Leader`], or for the map's group the planner.
//!
//! A leader state lasts for one leadership. It is built from the ledger rows in the engine and thrown
//! away whole, together with the loads that it was waiting for, so that nothing from one
//! leadership can reach the next. Before a planned one, it holds an [`Standby`].

use std::collections::BTreeMap;

use bytes::Bytes;
use tallyport_model::{
    Endpoint, GroupId, HashMap, Instant, Message, ReplicaId,
    codec::Malformed,
    coverage,
    disk::{DiskOp, DiskRequest},
    leader_transfer::Cached,
    rows::{Query, Row},
};
use tallyport_placement as placement;
use tallyport_replication::Followed;
use tallyport_shard::{self as shard, Leader, Standby};

use crate::{Effect, QuickLoad, Stop, context::WorkerContext};

/// A leader's loads are served on the worker's own thread until they have cost this much, counting
/// each row as so many bytes more than it holds. The rest go to the disk's threads, which ends the
/// turn for a request that needs a great many.
const QUICK_LOAD_BYTES: usize = 16 << 20;
const ROW_COST: usize = 2 << 10;

pub(crate) struct LeaderState {
    group: GroupId,
    replica: ReplicaId,
    holder: Holder,
    /// Loads that are with the disk, by our number for them, which no later leadership reuses.
    loads: HashMap<u64, Purpose>,
    last_load: u64,
    /// The leader's open views: our number for each, taken from the same count, by its own.
    views: BTreeMap<u64, u64>,
    /// The leader's loads, between being asked for and being tried.
    wanted: Vec<(shard::LoadId, Query)>,
}

enum Holder {
    /// Not leading, or still loading the ledger.
    Nobody,
    Standby(Box<Standby>),
    Shard(Box<Leader>),
    /// The planner itself lives in the agent.
    Planner,
}

enum Purpose {
    Ledger,
    WarmUp,
    /// The leader's or the standby's own number for the load.
    Leader(shard::LoadId),
}

impl LeaderState {
    pub fn new(group: GroupId, replica: ReplicaId) -> LeaderState {
        LeaderState {
            group,
            replica,
            holder: Holder::Nobody,
            loads: HashMap::default(),
            last_load: 0,
            views: BTreeMap::new(),
            wanted: Vec::new(),
        }
    }

    pub fn is_open(&self) -> bool {
        matches!(self.holder, Holder::Shard(_) | Holder::Planner)
    }

    pub fn leader(&self) -> Option<&Leader> {
        match &self.holder {
            Holder::Shard(leader) => Some(leader),
            _ => None,
        }
    }

    pub fn leader_mut(&mut self) -> Option<&mut Leader> {
        match &mut self.holder {
            Holder::Shard(leader) => Some(leader),
            _ => None,
        }
    }

    pub fn standby_mut(&mut self) -> Option<&mut Standby> {
        match &mut self.holder {
            Holder::Standby(standby) => Some(standby),
            _ => None,
        }
    }

    pub fn set_memory(&mut self, bytes: usize) {
        match &mut self.holder {
            Holder::Shard(leader) => leader.set_memory(bytes),
            Holder::Standby(standby) => standby.set_memory(bytes),
            Holder::Nobody | Holder::Planner => {}
        }
    }

    pub fn is_loading(&self) -> bool {
        !self.loads.is_empty()
    }

    /// Reads the ledger for a standby: from a view, since later entries must not be in it.
    pub fn warm_up(&mut self, ctx: &mut WorkerContext) {
        self.last_load += 1;
        self.loads.insert(self.last_load, Purpose::WarmUp);
        let (snapshot, load, query) = (self.last_load, self.last_load, Leader::ledger_query());
        self.give_disk(DiskOp::OpenSnapshot { snapshot }, ctx);
        self.give_disk(DiskOp::LoadSnapshot { snapshot, load, query }, ctx);
        self.give_disk(DiskOp::CloseSnapshot { snapshot }, ctx);
    }

    pub fn follow(&mut self, entries: Vec<Followed>, stored: u64, ctx: &mut WorkerContext) {
        let Some(standby) = self.standby_mut() else { return };
        let now = ctx.router.now();
        let followed =
            entries.iter().try_for_each(|(index, entry)| standby.follow(*index, entry, now));
        standby.stored(stored);
        self.stop_unless_understood(followed, ctx);
    }

    pub fn warm(&mut self, keys: impl Iterator<Item = Cached>, ctx: &mut WorkerContext) {
        for effect in self.standby_mut().map(|it| it.warm(keys)).unwrap_or_default() {
            let shard::Effect::Load { load, query } = effect else {
                unreachable!("a standby only loads")
            };
            self.ask_disk(Purpose::Leader(load), query, ctx);
        }
    }

    /// Makes the standby the leader, once it has followed these last entries.
    pub fn succeeded(&mut self, entries: Vec<Followed>, ctx: &mut WorkerContext) {
        coverage::reached("a standby takes leader state");
        ctx.router.counters.elections_won += 1;
        ctx.leader_states_changed = true;
        let Holder::Standby(mut transferee) = std::mem::replace(&mut self.holder, Holder::Nobody)
        else {
            unreachable!("only a standby follows the log")
        };
        let (seed, clock) = (ctx.seeds.u64(..), &mut ctx.router.clock);
        let opened = entries
            .iter()
            .try_for_each(|(index, entry)| transferee.follow(*index, entry, clock.now()))
            .and_then(|()| Leader::succeed(*transferee, seed, clock))
            .map(|leader| self.holder = Holder::Shard(Box::new(leader)));
        self.stop_unless_understood(opened, ctx);
    }

    pub fn elected(&mut self, ctx: &mut WorkerContext) {
        // A standby's ledger may still be on its way.
        self.deposed(ctx);
        ctx.router.counters.elections_won += 1;
        let ledger = match self.group {
            GroupId::MAP => placement::map_query(),
            _ => Leader::ledger_query(),
        };
        self.ask_disk(Purpose::Ledger, ledger, ctx);
    }

    pub fn deposed(&mut self, ctx: &mut WorkerContext) {
        // What the leader has already released is true, and someone is waiting for it.
        self.post_messages(ctx);
        match std::mem::replace(&mut self.holder, Holder::Nobody) {
            Holder::Planner => ctx.agent().deposed(),
            Holder::Shard(leader) => ctx.router.emit(Effect::Dispose(leader)),
            Holder::Standby(standby) => ctx.router.emit(Effect::Dispose(standby)),
            Holder::Nobody => {}
        }
        self.loads.clear();
        for snapshot in std::mem::take(&mut self.views).into_values() {
            self.give_disk(DiskOp::CloseSnapshot { snapshot }, ctx);
        }
        self.wanted.clear();
        ctx.leader_states_changed = true;
    }

    pub fn committed(&mut self, count: u64, ctx: &mut WorkerContext) {
        let now = ctx.router.now();
        match &mut self.holder {
            Holder::Shard(leader) => leader.committed(count),
            Holder::Planner => ctx.agent().committed(count, now),
            Holder::Nobody | Holder::Standby(_) => {}
        }
    }

    pub fn take_batch(&mut self, ctx: &mut WorkerContext) -> Option<Bytes> {
        match &mut self.holder {
            Holder::Shard(leader) => leader.take_batch(ctx.router.now()),
            Holder::Planner => ctx.supervisor().0.take_batch(),
            Holder::Nobody | Holder::Standby(_) => None,
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.leader()?.deadline()
    }

    /// Posts what the leader has to say, and serves its loads, until it has nothing more.
    pub fn relay(&mut self, ctx: &mut WorkerContext, quick_load: &mut QuickLoad) {
        let mut allowance = QUICK_LOAD_BYTES;
        loop {
            self.post_messages(ctx);
            if self.wanted.is_empty() {
                return;
            }
            let mut wanted = std::mem::take(&mut self.wanted);
            for (load, query) in wanted.drain(..) {
                if allowance > 0
                    && let Some(rows) = quick_load(self.group, &query)
                {
                    let cost = rows.iter().map(|row| ROW_COST + row.size()).sum::<usize>();
                    allowance = allowance.saturating_sub(cost.max(ROW_COST));
                    ctx.router.counters.quick_loads += 1;
                    self.accept(Purpose::Leader(load), rows, ctx);
                } else {
                    ctx.router.counters.slow_loads += 1;
                    self.ask_disk(Purpose::Leader(load), query, ctx);
                }
            }
            self.wanted = wanted;
        }
    }

    fn post_messages(&mut self, ctx: &mut WorkerContext) {
        let Holder::Shard(leader) = &mut self.holder else { return };
        let mut for_views = Vec::new();
        for effect in leader.effects() {
            match effect {
                shard::Effect::Reply { to, message } => {
                    ctx.router.send(Endpoint::Group(self.group), to, Message::Coordinator(message));
                }
                shard::Effect::Tell { to, message, routine } => {
                    ctx.coordinator_host.tell(self.group, to, message, routine, &mut ctx.router);
                }
                shard::Effect::Load { load, query } => self.wanted.push((load, query)),
                shard::Effect::Event(event) => ctx.router.record(event),
                shard::Effect::OpenView { view } => {
                    self.last_load += 1;
                    self.views.insert(view, self.last_load);
                    for_views.push(DiskOp::OpenSnapshot { snapshot: self.last_load });
                }
                shard::Effect::LoadView { view, load, query } => {
                    self.last_load += 1;
                    self.loads.insert(self.last_load, Purpose::Leader(load));
                    let (snapshot, load) = (self.views[&view], self.last_load);
                    for_views.push(DiskOp::LoadSnapshot { snapshot, load, query });
                }
                shard::Effect::CloseView { view } => {
                    let snapshot = self.views.remove(&view).expect("a view is closed once");
                    for_views.push(DiskOp::CloseSnapshot { snapshot });
                }
            }
        }
        for_views.into_iter().for_each(|work| self.give_disk(work, ctx));
    }

    fn ask_disk(&mut self, purpose: Purpose, query: Query, ctx: &mut WorkerContext) {
        self.last_load += 1;
        self.loads.insert(self.last_load, purpose);
        self.give_disk(DiskOp::Load { load: self.last_load, query }, ctx);
    }

    fn give_disk(&self, work: DiskOp, ctx: &mut WorkerContext) {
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
            Some(purpose) => self.accept(purpose, rows, ctx),
            None => coverage::reached("a load outlived its leadership"),
        }
    }

    fn accept(&mut self, purpose: Purpose, rows: Vec<Row>, ctx: &mut WorkerContext) {
        let accepted = match purpose {
            Purpose::Ledger => self.open(rows, ctx),
            Purpose::WarmUp => {
                ctx.leader_states_changed = true;
                Standby::new(rows, ctx.tuning.shard.clone())
                    .map(|standby| self.holder = Holder::Standby(Box::new(standby)))
            }
            Purpose::Leader(load) => match &mut self.holder {
                Holder::Shard(leader) => leader.loaded(load, rows, &mut ctx.router.clock),
                Holder::Standby(standby) => standby.loaded(load, rows),
                Holder::Nobody | Holder::Planner => unreachable!("loads end with their leader"),
            },
        };
        self.stop_unless_understood(accepted, ctx);
    }

    fn stop_unless_understood(&self, rows: Result<(), Malformed>, ctx: &mut WorkerContext) {
        if let Err(error) = rows {
            let what = format!("the rows of {:?} ({error})", self.group);
            ctx.router.emit(Effect::Stop(Stop::Foreign(what)));
        }
    }

    fn open(&mut self, ledger: Vec<Row>, ctx: &mut WorkerContext) -> Result<(), Malformed> {
        self.holder = if self.group == GroupId::MAP {
            let now = ctx.router.now();
            ctx.agent().elected(ledger, now)?;
            Holder::Planner
        } else {
            let (tuning, seed) = (ctx.tuning.shard.clone(), ctx.seeds.u64(..));
            Holder::Shard(Box::new(Leader::new(ledger, tuning, seed, &mut ctx.router.clock)?))
        };
        ctx.leader_states_changed = true;
        Ok(())
    }
}
