//! Looks in every place where one of `peak`'s items could be.

use anyhow::{Context, Result, ensure};

use super::{Endpoint, ITEM_BYTES, LISTINGS_PER_TAG, PLAYER, Peak, filler_key, listing_key};
use crate::{
    args::Share,
    economy::seen_items::SeenItems,
    tag::Tag,
    wire::{Cluster, Command, Kind, parse},
};

impl Peak {
    /// Stocks the market with this generator's items. Other generators may be moving theirs meanwhile.
    pub(super) fn find_items(&self, cluster: &Cluster, share: Share) -> Result<()> {
        let seen_items = SeenItems::new(self.items().into());
        let found = |item, place| {
            if share.has(item) && seen_items.insert(item.into()) {
                self.market.put(item, place);
            }
            Ok(())
        };
        self.search_inventories(cluster, found)?;
        self.search_listings(cluster, |item| share.has(item) && !seen_items.has(item.into()), found)
    }

    pub(super) fn count_items(&self, cluster: &Cluster) -> Result<String> {
        let seen_items = SeenItems::new(self.items().into());
        let found = |item: u32, place: Endpoint| {
            ensure!(
                seen_items.insert(item.into()),
                "item {item} is in two places, one with {}",
                place.player()
            );
            Ok(())
        };
        self.search_inventories(cluster, found)?;
        self.search_listings(cluster, |_| true, found)?;
        seen_items.all_present()
    }

    pub(super) fn compare_filler(&self, cluster: &Cluster, share: Share) -> Result<String> {
        let keys = self.dataset.filler;
        let players = if keys > 0 { self.dataset.players } else { 0 };
        let players = || Tag::all(PLAYER, players).filter(|player| share.has(player.number));
        let ask = |&player: &Tag| Command::mget((0..keys).map(|nth| filler_key(player, nth)));
        cluster.sweep("reading filler", Kind::Read, players(), ask, |player, mut reply| {
            reply.array_of(keys as usize)?;
            (0..keys).try_for_each(|nth| self.read_filler(player, nth, &mut reply))
        })?;
        Ok(format!("{} keys are as they were loaded", players().count() * keys as usize))
    }

    fn search_inventories(
        &self,
        cluster: &Cluster,
        found: impl Fn(u32, Endpoint) -> Result<()> + Sync,
    ) -> Result<()> {
        let players = Tag::all(PLAYER, self.dataset.players);
        let ask = |player: &Tag| Command::new(&[b"HGETALL", &player.inventory()]);
        cluster.sweep("reading inventories", Kind::Read, players, ask, |player, reply| {
            self.read_inventory(reply, |item| found(item, Endpoint::Held(player)))
        })
    }

    fn search_listings(
        &self,
        cluster: &Cluster,
        sought: impl Fn(u32) -> bool + Sync,
        found: impl Fn(u32, Endpoint) -> Result<()> + Sync,
    ) -> Result<()> {
        let batches = (0..self.items())
            .step_by(LISTINGS_PER_TAG as usize)
            .map(|first| first..self.items().min(first + LISTINGS_PER_TAG))
            .map(|items| items.filter(|&item| sought(item)).collect::<Vec<_>>())
            .filter(|items| !items.is_empty());
        let ask = |items: &Vec<u32>| Command::mget(items.iter().copied().map(listing_key));
        cluster.sweep("reading listings", Kind::Read, batches, ask, |items, mut reply| {
            reply.array_of(items.len())?;
            for item in items {
                if let Some(listing) = reply.optional()? {
                    let seller = self.seller(item, listing);
                    let seller =
                        seller.with_context(|| format!("item {item}'s listing is damaged"))?;
                    found(item, Endpoint::Listed(seller))?;
                }
            }
            Ok(())
        })
    }

    fn seller(&self, item: u32, listing: &[u8]) -> Option<Tag> {
        let seller = Tag::new(PLAYER, parse(listing.get(ITEM_BYTES..)?).ok()?);
        (seller.number < self.dataset.players && *self.listing(item, seller) == *listing)
            .then_some(seller)
    }
}
