//! Where a generator's items are, so that its trades ask for what the seller really has.
//!
//! An item is taken out while a transaction moves it, and put back when the outcome is known. One whose
//! outcome is never learned stays out for the rest of the run.

use std::{
    collections::VecDeque,
    sync::{Mutex, MutexGuard},
};

use rand::{Rng, rngs::SmallRng};

use crate::tag::Tag;

#[derive(Clone, Copy)]
pub enum Endpoint {
    Held(Tag),
    /// For sale by this player.
    Listed(Tag),
}

impl Endpoint {
    pub fn player(self) -> Tag {
        let (Endpoint::Held(player) | Endpoint::Listed(player)) = self;
        player
    }
}

pub struct Market {
    inventories: Vec<Mutex<Vec<u32>>>,
    listings: Mutex<VecDeque<(u32, Tag)>>,
}

impl Market {
    pub fn new(players: u32) -> Market {
        let inventories = (0..players).map(|_| Mutex::default()).collect();
        Market { inventories, listings: Mutex::default() }
    }

    pub fn put(&self, item: u32, place: Endpoint) {
        match place {
            Endpoint::Held(player) => self.inventory(player).push(item),
            Endpoint::Listed(seller) => lock(&self.listings).push_back((item, seller)),
        }
    }

    pub fn held_by(&self, player: Tag) -> usize {
        self.inventory(player).len()
    }

    pub fn take_from(&self, player: Tag, rng: &mut SmallRng) -> Option<u32> {
        let mut items = self.inventory(player);
        let count = items.len();
        (count > 0).then(|| items.swap_remove(rng.random_range(0..count)))
    }

    /// The oldest listing, and its seller.
    pub fn take_listing(&self) -> Option<(u32, Tag)> {
        lock(&self.listings).pop_front()
    }

    /// How many items are in a known place.
    pub fn len(&self) -> usize {
        let held: usize = self.inventories.iter().map(|items| lock(items).len()).sum();
        held + lock(&self.listings).len()
    }

    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(&(&self.inventories, &self.listings)).expect("numbers can be encoded")
    }

    /// Takes the contents of another market of the same players. A failure changes nothing.
    pub fn restore(&self, encoded: &[u8]) -> postcard::Result<()> {
        let (inventories, listings): (Vec<Vec<u32>>, _) = postcard::from_bytes(encoded)?;
        self.inventories.iter().zip(inventories).for_each(|(ours, items)| *lock(ours) = items);
        *lock(&self.listings) = listings;
        Ok(())
    }

    fn inventory(&self, player: Tag) -> MutexGuard<'_, Vec<u32>> {
        lock(&self.inventories[player.number as usize])
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder panics")
}
