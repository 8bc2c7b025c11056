//! Looks in every place where one of `peak`'s items could be.

use anyhow::{Context, Error, Result, ensure};

use super::{Endpoint, ITEM_BYTES, LISTINGS_PER_TAG, PLAYER, Peak, filler_key, listing_key};
use crate::{
    args::{Options, Share},
    economy::seen_items::SeenItems,
    rendezvous::Rendezvous,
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
        self.search_inventories(cluster, Share::WHOLE, found)?;
        self.search_listings(cluster, |item| share.has(item) && !seen_items.has(item.into()), found)
    }

    /// Only share 0 gives a verdict. With a rendezvous, every generator searches some of the places.
    pub(super) fn count_items(
        &self,
        cluster: &Cluster,
        options: &Options,
    ) -> Result<Option<String>> {
        let Some(mut rendezvous) = Rendezvous::new(cluster, options, "items") else {
            let count_all = || self.items_in(cluster, Share::WHOLE)?.all_present();
            return (options.share.index == 0).then(count_all).transpose();
        };
        let found = self.items_in(cluster, options.share).map_err(|error| format!("{error:#}"));
        let Some(parts) = rendezvous.gather(&found)? else { return Ok(None) };
        let all = SeenItems::new(self.items().into());
        for part in parts {
            all.add_disjoint(&part.map_err(Error::msg)?)?;
        }
        all.all_present().map(Some)
    }

    /// The items in a share of the inventories and of the listings.
    fn items_in(&self, cluster: &Cluster, places: Share) -> Result<SeenItems> {
        let seen_items = SeenItems::new(self.items().into());
        let found = |item: u32, place: Endpoint| {
            ensure!(
                seen_items.insert(item.into()),
                "item {item} is in two places, one with {}",
                place.player()
            );
            Ok(())
        };
        self.search_inventories(cluster, places, found)?;
        self.search_listings(cluster, |item| places.has(item / LISTINGS_PER_TAG), found)?;
        Ok(seen_items)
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
        share: Share,
        found: impl Fn(u32, Endpoint) -> Result<()> + Sync,
    ) -> Result<()> {
        let players = Tag::all(PLAYER, self.dataset.players).filter(|it| share.has(it.number));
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
