//! A *gate* is something that only so many requests may use at once.
//!
//! A shard's gate takes half a cache line, since in a large cluster nearly every request meets a cold one.

use std::ops::{Index, IndexMut};

use slab::Slab;
use tallyport_model::GroupId;

use super::window::Window;
use crate::Tuning;

/// Each class has a share of its own on each shard, so that none waits behind another's flood.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub enum Class {
    #[default]
    Cold,
    /// The requests that name a hot key.
    Hot,
    /// Those of low priority, whichever keys they name.
    Low,
}

impl Class {
    pub const ALL: [Class; 3] = [Class::Cold, Class::Hot, Class::Low];
}

/// Room of a fixed size, which a task asks for once it knows that it needs some.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Resource {
    /// The memory for large messages, in bytes.
    LargeReads,
    LargeWrites,
    /// Pages of the feed and of a key's history. They go one at a time, so a turn has at
    /// most one to convert, and the longer the workers' turns are, the fewer pages they serve.
    BackgroundReads,
    /// The memory for pages of backups, in MiB. Each page counts as the largest that it can be.
    BackupPages,
}

impl Resource {
    const ALL: [Resource; 4] = [
        Resource::LargeReads,
        Resource::LargeWrites,
        Resource::BackgroundReads,
        Resource::BackupPages,
    ];

    /// Whether its readers wait for each page before they ask for the next.
    pub fn is_for_pages(self) -> bool {
        matches!(self, Resource::BackgroundReads | Resource::BackupPages)
    }
}

/// Names a gate for as long as anybody holds its permit or waits for one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum GateId {
    /// A class's share of a shard, and of the worker that leads it.
    Shard(Class, GroupId),
    /// A key that its shard has called hot or contended. Its reads and its writes are apart.
    Key {
        number: u16,
        is_read: bool,
    },
    Room(Resource),
    /// All shards together. See [`worker_permit`](super::worker_permit).
    Worker,
}

impl GateId {
    /// Whether only requests that name a hot key use it.
    pub fn is_hot(self) -> bool {
        matches!(self, GateId::Key { .. } | GateId::Shard(Class::Hot, _))
    }

    /// Whether it stands for the writes of a key, which only that key's leader limits.
    pub fn is_written_key(self) -> bool {
        matches!(self, GateId::Key { is_read: false, .. })
    }

    pub fn is_low(self) -> bool {
        matches!(self, GateId::Shard(Class::Low, _))
    }

    pub fn shard(self) -> Option<GroupId> {
        if let GateId::Shard(_, shard) = self { Some(shard) } else { None }
    }
}

#[derive(Clone)]
#[repr(align(32))]
pub struct Gate {
    pub window: Window,
    /// The usual time for which a permit is held.
    pub usual_micros: u32,
    /// The place of its lane in the queue, while it has one.
    pub lane: Option<std::num::NonZeroU32>,
}

const _: () = assert!(size_of::<Gate>() == 32);

impl Gate {
    pub fn new(window: Window) -> Gate {
        Gate { window, usual_micros: 0, lane: None }
    }

    #[inline(always)]
    pub fn note_latency(&mut self, micros: u32) {
        self.usual_micros = ((7 * u64::from(self.usual_micros) + u64::from(micros)) / 8) as u32;
    }
}

pub struct Gates {
    /// For each class, one for each shard.
    pub shards: [Vec<Gate>; Class::ALL.len()],
    /// Each with whether it is for reads.
    pub keys: Slab<(Gate, bool)>,
    rooms: [Gate; Resource::ALL.len()],
    worker: Gate,
}

impl Gates {
    pub fn new(tuning: &Tuning) -> Gates {
        let room = |resource| match resource {
            Resource::LargeReads | Resource::LargeWrites => tuning.large_bytes_limit,
            Resource::BackgroundReads => 1,
            Resource::BackupPages => tuning.backup_pages_mib,
        };
        Gates {
            shards: Default::default(),
            keys: Slab::new(),
            rooms: Resource::ALL.map(|it| Gate::new(Window::fixed(room(it) as f32))),
            worker: Gate::new(Window::fixed(f32::INFINITY)),
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (GateId, &Gate)> {
        let of_class = |class: Class| {
            let gates = self.shards[class as usize].iter().zip(0..);
            gates.map(move |(gate, shard)| (GateId::Shard(class, GroupId(shard)), gate))
        };
        let keys = (self.keys.iter()).map(|(at, (gate, is_read))| {
            (GateId::Key { number: at as u16, is_read: *is_read }, gate)
        });
        let rooms = Resource::ALL.map(GateId::Room).into_iter().zip(&self.rooms);
        let shards = Class::ALL.into_iter().flat_map(of_class);
        shards.chain(keys).chain(rooms).chain([(GateId::Worker, &self.worker)])
    }
}

impl Index<GateId> for Gates {
    type Output = Gate;

    #[inline(always)]
    fn index(&self, id: GateId) -> &Gate {
        match id {
            GateId::Shard(class, shard) => &self.shards[class as usize][usize::from(shard.0)],
            GateId::Key { number, .. } => &self.keys[usize::from(number)].0,
            GateId::Room(resource) => &self.rooms[resource as usize],
            GateId::Worker => &self.worker,
        }
    }
}

impl IndexMut<GateId> for Gates {
    #[inline(always)]
    fn index_mut(&mut self, id: GateId) -> &mut Gate {
        match id {
            GateId::Shard(class, shard) => &mut self.shards[class as usize][usize::from(shard.0)],
            GateId::Key { number, .. } => &mut self.keys[usize::from(number)].0,
            GateId::Room(resource) => &mut self.rooms[resource as usize],
            GateId::Worker => &mut self.worker,
        }
    }
}
