//! Looks in every place where one of `peak`'s items could be.

use std::{collections::BTreeSet, iter, sync::Mutex};

use anyhow::{Context, Result, anyhow, ensure};

use super::{
    Endpoint, ITEM_BYTES, LISTINGS_PER_TAG, PLAYER, Peak, filler_key, item_sums::ItemSums,
    listing_key,
};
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
        let unseen = share.of_all(self.items()).filter(|&item| !seen_items.has(item.into()));
        self.search_listings(cluster, unseen, found)
    }

    /// Only share 0 gives a verdict. With a rendezvous, every generator searches some of the places.
    /// `listed` has the items that this generator's runs have tried to list.
    pub(super) fn count_items(
        &self,
        cluster: &Cluster,
        options: &Options,
        listed: Vec<u32>,
    ) -> Result<Option<String>> {
        let Some(mut rendezvous) = Rendezvous::new(cluster, options, "items") else {
            return (options.share.index == 0).then(|| self.count_alone(cluster)).transpose();
        };
        let found = self.search_share(cluster, options, listed);
        let Some(parts) = rendezvous.gather_results(found)? else { return Ok(None) };
        // Runs of different shares may have listed one item, and each has then found its listing.
        let (all, mut listings) = (ItemSums::new(), BTreeSet::new());
        for (sums, listed) in parts {
            all.absorb(&sums);
            listings.extend(listed);
        }
        listings.into_iter().for_each(|item| all.note_found(item));
        let scope = match options.recorded_listings {
            true => "; only the RECORDED listings were looked for",
            false => "",
        };
        all.balance().map_err(|error| anyhow!("{error}{scope}"))?;
        Ok(Some(format!("each of {} is in exactly one place{scope}", self.items())))
    }

    fn count_alone(&self, cluster: &Cluster) -> Result<String> {
        let seen_items = SeenItems::new(self.items().into());
        let found = |item: u32, place: Endpoint| {
            ensure!(
                seen_items.insert(item.into()),
                "item {item} is in two places, one with {}",
                place.player()
            );
            Ok(())
        };
        self.search_inventories(cluster, Share::WHOLE, found)?;
        self.search_listings(cluster, 0..self.items(), found)?;
        seen_items.all_present()
    }

    /// The sums of a share of the inventories, and the items that are in a share of the listings.
    fn search_share(
        &self,
        cluster: &Cluster,
        options: &Options,
        mut listed: Vec<u32>,
    ) -> Result<(ItemSums, Vec<u32>)> {
        let (share, sums, listings) = (options.share, ItemSums::new(), Mutex::new(Vec::new()));
        let loaded = share.of_all(self.dataset.players).flat_map(|it| self.first_items(it));
        loaded.for_each(|item| sums.note_loaded(item));
        let found = |item, place| {
            match place {
                Endpoint::Held(_) => sums.note_found(item),
                Endpoint::Listed(_) => listings.lock().expect("no holder panics").push(item),
            }
            Ok(())
        };
        self.search_inventories(cluster, share, found)?;
        if options.recorded_listings {
            listed.sort_unstable();
            listed.dedup();
            self.search_listings(cluster, listed.into_iter(), found)?;
        } else {
            let tags = share.of_all(self.items().div_ceil(LISTINGS_PER_TAG));
            let items =
                tags.flat_map(|tag| (tag * LISTINGS_PER_TAG..).take(LISTINGS_PER_TAG as usize));
            self.search_listings(cluster, items.filter(|&item| item < self.items()), found)?;
        }
        Ok((sums, listings.into_inner().expect("no holder panics")))
    }

    pub(super) fn compare_filler(&self, cluster: &Cluster, share: Share) -> Result<String> {
        let keys = self.dataset.filler;
        let players = if keys > 0 { self.dataset.players } else { 0 };
        let players = || share.of_all(players).map(|number| Tag::new(PLAYER, number));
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
        let players = share.of_all(self.dataset.players).map(|number| Tag::new(PLAYER, number));
        let ask = |player: &Tag| Command::new(&[b"HGETALL", &player.inventory()]);
        cluster.sweep("reading inventories", Kind::Read, players, ask, |player, reply| {
            self.read_inventory(reply, |item| found(item, Endpoint::Held(player)))
        })
    }

    /// Items that follow each other in `sought` and share a hash tag are read together.
    fn search_listings(
        &self,
        cluster: &Cluster,
        sought: impl Iterator<Item = u32> + Send,
        found: impl Fn(u32, Endpoint) -> Result<()> + Sync,
    ) -> Result<()> {
        let mut sought = sought.peekable();
        let batches = iter::from_fn(move || {
            let first = sought.next()?;
            let shares_tag = |item: &u32| item / LISTINGS_PER_TAG == first / LISTINGS_PER_TAG;
            Some(iter::once(first).chain(iter::from_fn(|| sought.next_if(shares_tag))).collect())
        });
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
