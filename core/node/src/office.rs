//! What a replica runs while it leads: a shard's [`Leader`], or for the map's group the planner.
//!
//! An office lasts for one leadership. It is built from the ledger rows in the engine and thrown
//! away whole, together with the loads that it was waiting for, so that nothing from one
//! leadership can reach the next. Before a planned one, it holds an [`Understudy`].

use std::collections::BTreeMap;

use bytes::Bytes;
use tallyport_model::{
    GroupId, HashMap, Instant, Message, Place, ReplicaId,
    codec::Malformed,
    disk::{DiskRequest, Work},
    probe,
    rows::{Query, Row},
    succession::Cached,
};
use tallyport_placement as placement;
use tallyport_replication::Followed;
use tallyport_shard::{self as shard, Leader, Understudy};

use crate::{Effect, QuickLoad, Stop, surroundings::Surroundings};

/// A leader's loads are served on the worker's own thread until they have cost this much, counting
/// each row as so many bytes more than it holds. The rest go to the disk's threads, which ends the
/// turn for a request that needs a great many.
const QUICK_LOAD_BYTES: usize = 16 << 20;
const ROW_COST: usize = 2 << 10;

pub(crate) struct Office {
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
    Understudy(Box<Understudy>),
    Shard(Box<Leader>),
    /// The planner itself lives in the agent.
    Planner,
}

enum Purpose {
    Ledger,
    Rehearsal,
    /// The leader's or the understudy's own number for the load.
    Leader(shard::LoadId),
}

impl Office {
    pub fn new(group: GroupId, replica: ReplicaId) -> Office {
        Office {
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

    pub fn understudy_mut(&mut self) -> Option<&mut Understudy> {
        match &mut self.holder {
            Holder::Understudy(understudy) => Some(understudy),
            _ => None,
        }
    }

    pub fn set_memory(&mut self, bytes: usize) {
        match &mut self.holder {
            Holder::Shard(leader) => leader.set_memory(bytes),
            Holder::Understudy(understudy) => understudy.set_memory(bytes),
            Holder::Nobody | Holder::Planner => {}
        }
    }

    pub fn is_loading(&self) -> bool {
        !self.loads.is_empty()
    }

    /// Reads the ledger for an understudy: from a view, since later entries must not be in it.
    pub fn rehearse(&mut self, around: &mut Surroundings) {
        self.last_load += 1;
        self.loads.insert(self.last_load, Purpose::Rehearsal);
        let (snapshot, load, query) = (self.last_load, self.last_load, Leader::ledger_query());
        self.give_disk(Work::OpenSnapshot { snapshot }, around);
        self.give_disk(Work::LoadSnapshot { snapshot, load, query }, around);
        self.give_disk(Work::CloseSnapshot { snapshot }, around);
    }

    pub fn follow(&mut self, entries: Vec<Followed>, stored: u64, around: &mut Surroundings) {
        let Some(understudy) = self.understudy_mut() else { return };
        let now = around.post.now();
        let followed =
            entries.iter().try_for_each(|(index, entry)| understudy.follow(*index, entry, now));
        understudy.stored(stored);
        self.stop_unless_understood(followed, around);
    }

    pub fn warm(&mut self, keys: impl Iterator<Item = Cached>, around: &mut Surroundings) {
        for effect in self.understudy_mut().map(|it| it.warm(keys)).unwrap_or_default() {
            let shard::Effect::Load { load, query } = effect else {
                unreachable!("an understudy only loads")
            };
            self.ask_disk(Purpose::Leader(load), query, around);
        }
    }

    /// Makes the understudy the leader, once it has followed these last entries.
    pub fn succeeded(&mut self, entries: Vec<Followed>, around: &mut Surroundings) {
        probe::reached("an understudy takes office");
        around.post.counters.elections_won += 1;
        around.offices_changed = true;
        let Holder::Understudy(mut heir) = std::mem::replace(&mut self.holder, Holder::Nobody)
        else {
            unreachable!("only an understudy follows the log")
        };
        let (seed, clock) = (around.seeds.u64(..), &mut around.post.clock);
        let opened = entries
            .iter()
            .try_for_each(|(index, entry)| heir.follow(*index, entry, clock.now()))
            .and_then(|()| Leader::succeed(*heir, seed, clock))
            .map(|leader| self.holder = Holder::Shard(Box::new(leader)));
        self.stop_unless_understood(opened, around);
    }

    pub fn elected(&mut self, around: &mut Surroundings) {
        // An understudy's ledger may still be on its way.
        self.deposed(around);
        around.post.counters.elections_won += 1;
        let ledger = match self.group {
            GroupId::MAP => placement::ledger_query(),
            _ => Leader::ledger_query(),
        };
        self.ask_disk(Purpose::Ledger, ledger, around);
    }

    pub fn deposed(&mut self, around: &mut Surroundings) {
        // What the leader has already released is true, and someone is waiting for it.
        self.post_messages(around);
        match std::mem::replace(&mut self.holder, Holder::Nobody) {
            Holder::Planner => around.agent().deposed(),
            Holder::Shard(leader) => around.post.emit(Effect::Dispose(leader)),
            Holder::Understudy(understudy) => around.post.emit(Effect::Dispose(understudy)),
            Holder::Nobody => {}
        }
        self.loads.clear();
        for snapshot in std::mem::take(&mut self.views).into_values() {
            self.give_disk(Work::CloseSnapshot { snapshot }, around);
        }
        self.wanted.clear();
        around.offices_changed = true;
    }

    pub fn committed(&mut self, count: u64, around: &mut Surroundings) {
        let now = around.post.now();
        match &mut self.holder {
            Holder::Shard(leader) => leader.committed(count),
            Holder::Planner => around.agent().committed(count, now),
            Holder::Nobody | Holder::Understudy(_) => {}
        }
    }

    pub fn take_batch(&mut self, around: &mut Surroundings) -> Option<Bytes> {
        match &mut self.holder {
            Holder::Shard(leader) => leader.take_batch(around.post.now()),
            Holder::Planner => around.steward().0.take_batch(),
            Holder::Nobody | Holder::Understudy(_) => None,
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.leader()?.deadline()
    }

    /// Posts what the leader has to say, and serves its loads, until it has nothing more.
    pub fn relay(&mut self, around: &mut Surroundings, quick_load: &mut QuickLoad) {
        let mut allowance = QUICK_LOAD_BYTES;
        loop {
            self.post_messages(around);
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
                    around.post.counters.quick_loads += 1;
                    self.accept(Purpose::Leader(load), rows, around);
                } else {
                    around.post.counters.slow_loads += 1;
                    self.ask_disk(Purpose::Leader(load), query, around);
                }
            }
            self.wanted = wanted;
        }
    }

    fn post_messages(&mut self, around: &mut Surroundings) {
        let Holder::Shard(leader) = &mut self.holder else { return };
        let mut for_views = Vec::new();
        for effect in leader.effects() {
            match effect {
                shard::Effect::Reply { to, message } => {
                    around.post.send(Place::Group(self.group), to, Message::Coordinator(message));
                }
                shard::Effect::Tell { to, message, routine } => {
                    around.desk.tell(self.group, to, message, routine, &mut around.post);
                }
                shard::Effect::Load { load, query } => self.wanted.push((load, query)),
                shard::Effect::Event(event) => around.post.record(event),
                shard::Effect::OpenView { view } => {
                    self.last_load += 1;
                    self.views.insert(view, self.last_load);
                    for_views.push(Work::OpenSnapshot { snapshot: self.last_load });
                }
                shard::Effect::LoadView { view, load, query } => {
                    self.last_load += 1;
                    self.loads.insert(self.last_load, Purpose::Leader(load));
                    let (snapshot, load) = (self.views[&view], self.last_load);
                    for_views.push(Work::LoadSnapshot { snapshot, load, query });
                }
                shard::Effect::CloseView { view } => {
                    let snapshot = self.views.remove(&view).expect("a view is closed once");
                    for_views.push(Work::CloseSnapshot { snapshot });
                }
            }
        }
        for_views.into_iter().for_each(|work| self.give_disk(work, around));
    }

    fn ask_disk(&mut self, purpose: Purpose, query: Query, around: &mut Surroundings) {
        self.last_load += 1;
        self.loads.insert(self.last_load, purpose);
        self.give_disk(Work::Load { load: self.last_load, query }, around);
    }

    fn give_disk(&self, work: Work, around: &mut Surroundings) {
        let request = DiskRequest::Replica { group: self.group, replica: self.replica, work };
        around.post.emit(Effect::Disk(request));
    }

    /// Returns whether the view is the leader's. Replication opens views too, with random numbers.
    pub fn view_opened(&mut self, snapshot: u64) -> bool {
        let view = self.views.iter().find(|(_, ours)| **ours == snapshot).map(|(view, _)| *view);
        view.zip(self.leader_mut()).map(|(view, leader)| leader.view_opened(view)).is_some()
    }

    pub fn loaded(&mut self, load: u64, rows: Vec<Row>, around: &mut Surroundings) {
        match self.loads.remove(&load) {
            Some(purpose) => self.accept(purpose, rows, around),
            None => probe::reached("a load outlived its leadership"),
        }
    }

    fn accept(&mut self, purpose: Purpose, rows: Vec<Row>, around: &mut Surroundings) {
        let accepted = match purpose {
            Purpose::Ledger => self.open(rows, around),
            Purpose::Rehearsal => {
                around.offices_changed = true;
                Understudy::new(rows, around.tuning.shard.clone())
                    .map(|understudy| self.holder = Holder::Understudy(Box::new(understudy)))
            }
            Purpose::Leader(load) => match &mut self.holder {
                Holder::Shard(leader) => leader.loaded(load, rows, &mut around.post.clock),
                Holder::Understudy(understudy) => understudy.loaded(load, rows),
                Holder::Nobody | Holder::Planner => unreachable!("loads end with their leader"),
            },
        };
        self.stop_unless_understood(accepted, around);
    }

    fn stop_unless_understood(&self, rows: Result<(), Malformed>, around: &mut Surroundings) {
        if rows.is_err() {
            around.post.emit(Effect::Stop(Stop::Foreign(format!("the rows of {:?}", self.group))));
        }
    }

    fn open(&mut self, ledger: Vec<Row>, around: &mut Surroundings) -> Result<(), Malformed> {
        self.holder = if self.group == GroupId::MAP {
            let now = around.post.now();
            around.agent().elected(ledger, now)?;
            Holder::Planner
        } else {
            let (tuning, seed) = (around.tuning.shard.clone(), around.seeds.u64(..));
            Holder::Shard(Box::new(Leader::new(ledger, tuning, seed, &mut around.post.clock)?))
        };
        around.offices_changed = true;
        Ok(())
    }
}
