//! What a replica runs while it leads: a shard's [`Leader`], or for the map's group the planner.
//!
//! An office lasts for one leadership. It is built from the ledger rows in the engine and thrown
//! away whole, together with the loads that it was waiting for, so that nothing from one
//! leadership can reach the next.

use std::collections::BTreeMap;

use bytes::Bytes;
use tallyport_model::{
    GroupId, HashMap, Instant, Message, Place, ReplicaId,
    codec::Malformed,
    disk::{DiskRequest, Work},
    probe,
    rows::{Query, Row},
};
use tallyport_placement as placement;
use tallyport_shard::{self as shard, Leader};

use crate::{Effect, QuickLoad, Stop, surroundings::Surroundings};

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
    wanted: Vec<(u64, Query)>,
}

enum Holder {
    /// Not leading, or still loading the ledger.
    Nobody,
    Shard(Box<Leader>),
    /// The planner itself lives in the agent.
    Planner,
}

enum Purpose {
    Ledger,
    /// The leader's own number for the load.
    Leader(u64),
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
        !matches!(self.holder, Holder::Nobody)
    }

    pub fn leader(&self) -> Option<&Leader> {
        match &self.holder {
            Holder::Shard(leader) => Some(leader),
            Holder::Nobody | Holder::Planner => None,
        }
    }

    pub fn leader_mut(&mut self) -> Option<&mut Leader> {
        match &mut self.holder {
            Holder::Shard(leader) => Some(leader),
            Holder::Nobody | Holder::Planner => None,
        }
    }

    pub fn elected(&mut self, around: &mut Surroundings) {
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
        if let Holder::Planner = self.holder {
            around.agent().deposed();
        }
        if let Holder::Shard(leader) = std::mem::replace(&mut self.holder, Holder::Nobody) {
            around.post.emit(Effect::Dispose(leader));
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
            Holder::Nobody => {}
        }
    }

    pub fn take_batch(&mut self, around: &mut Surroundings) -> Option<Bytes> {
        match &mut self.holder {
            Holder::Shard(leader) => leader.take_batch(around.post.now()),
            Holder::Planner => around.steward().0.take_batch(),
            Holder::Nobody => None,
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.leader()?.deadline()
    }

    /// Posts what the leader has to say, and serves its loads, until it has nothing more.
    pub fn relay(&mut self, around: &mut Surroundings, quick_load: &mut QuickLoad) {
        loop {
            self.post_messages(around);
            if self.wanted.is_empty() {
                return;
            }
            let mut wanted = std::mem::take(&mut self.wanted);
            for (load, query) in wanted.drain(..) {
                if let Some(rows) = quick_load(self.group, &query) {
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
                shard::Effect::Tell { to, message } => {
                    around.desk.tell(self.group, to, message, &mut around.post);
                }
                shard::Effect::Load { load, query } => self.wanted.push((load, query)),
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
            Purpose::Leader(load) => {
                let leader = self.leader_mut().expect("loads end with their leader");
                leader.loaded(load, rows, &mut around.post.clock)
            }
        };
        if accepted.is_err() {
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
