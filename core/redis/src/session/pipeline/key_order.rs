//! Which earlier commands a command must follow because they name the same key or ID.
//!
//! Commands with IDs that only add to a key commute, so they follow the last command that did
//! anything else with it, and not each other. Any other command follows them all.
//!
//! A command that cannot have to wait is only listed, and a plain one not even that until a later command
//! needs it. Most connections have only plain commands, or one command at a time, and theirs are never looked up.

use std::{collections::VecDeque, hash::BuildHasher};

use smallvec::SmallVec;
use tallyport_model::{HashMap, ProcessSeed};

use crate::{api::Sequence, limits::key_order::IDLE_CAPACITY};

#[derive(Default)]
pub struct KeyOrder {
    /// By the hash of the key or ID. A collision only makes a command wait.
    uses: HashMap<u64, Uses>,
    /// The later uses, which are not in that table yet: each hash, its command, and whether that only adds.
    listed: VecDeque<(u64, Sequence, bool)>,
    /// How many uses are recorded, and how many were left by the last pruning.
    recorded: usize,
    after_pruning: usize,
}

#[derive(Default)]
struct Uses {
    /// The last command that did more than add. It is answered after all that came before it.
    exclusive: Option<Sequence>,
    /// The commands since then, all of which only add.
    adders: SmallVec<[Sequence; 2]>,
}

impl KeyOrder {
    /// Notes a use by a command that follows nothing, or only commands that are in order with it anyway.
    #[inline]
    pub fn list(&mut self, name: &[u8], sequence: Sequence, only_adds: bool) {
        self.listed.push_back((ProcessSeed.hash_one(name), sequence, only_adds));
    }

    /// Records a use, and returns the commands that it follows. They may have been answered, and
    /// the command itself is among them if it names a key twice.
    pub fn record(
        &mut self,
        name: &[u8],
        sequence: Sequence,
        only_adds: bool,
    ) -> SmallVec<[Sequence; 2]> {
        // mutant: listed_uses_count
        while let Some((hash, sequence, only_adds)) = self.listed.pop_front() {
            self.enter(hash, sequence, only_adds);
        }
        self.enter(ProcessSeed.hash_one(name), sequence, only_adds)
    }

    fn enter(&mut self, hash: u64, sequence: Sequence, only_adds: bool) -> SmallVec<[Sequence; 2]> {
        let uses = self.uses.entry(hash).or_default();
        self.recorded += 1;
        if only_adds {
            // mutant: pipeline_read_follows_adds
            uses.adders.push(sequence);
            return uses.exclusive.into_iter().collect();
        }
        let mut earlier = std::mem::take(&mut uses.adders);
        earlier.extend(uses.exclusive.replace(sequence));
        earlier
    }

    /// Forgets the commands before `first`, once there are enough of them to pay for the search.
    #[inline]
    pub fn prune(&mut self, first: Sequence) {
        while self.listed.pop_front_if(|listed| listed.1 < first).is_some() {}
        if self.recorded > IDLE_CAPACITY + 2 * self.after_pruning {
            self.prune_table(first);
        }
    }

    #[inline(never)]
    fn prune_table(&mut self, first: Sequence) {
        self.recorded = 0;
        self.uses.retain(|_, uses| {
            uses.exclusive.take_if(|last| *last < first);
            uses.adders.retain(|adder| *adder >= first);
            let left = uses.adders.len() + usize::from(uses.exclusive.is_some());
            self.recorded += left;
            left > 0
        });
        self.after_pruning = self.recorded;
        self.uses.shrink_to(IDLE_CAPACITY + 2 * self.recorded);
    }

    #[inline]
    pub fn clear(&mut self) {
        self.listed.clear();
        if self.listed.capacity() > IDLE_CAPACITY {
            self.listed.shrink_to(IDLE_CAPACITY);
        }
        if self.recorded > 0 {
            self.uses.clear();
            self.uses.shrink_to(IDLE_CAPACITY);
            (self.recorded, self.after_pruning) = (0, 0);
        }
    }

    pub fn memory(&self) -> usize {
        self.uses.capacity() * size_of::<(u64, Uses)>()
            + self.listed.capacity() * size_of::<(u64, Sequence, bool)>()
            + self.recorded * size_of::<Sequence>()
    }
}
