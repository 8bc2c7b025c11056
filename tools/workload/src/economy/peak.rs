//! `peak`: an evening's trades, listings and payouts, with five reads for each.
//!
//! A player has a wallet, a hash of items and some filler. Every item's bytes follow from its number,
//! and so does the key under which it is listed, which lets an audit find them all without a scan.
//!
//! Four arbitrary wallets can hold any sum, so a torn snapshot of them would pass unnoticed. A few of
//! the payouts and snapshots therefore go to *circles*: four wallets that only ever pay each other.

mod indexes;
mod item_search;
mod item_sums;
mod market;

use anyhow::{Context, Result, ensure};
use rand::Rng;

use super::{
    Call, Economy, Lane, Pace, Purse, STARTING_COINS, Verdict, balance, popularity::Popularity,
};
use crate::{
    args::{Options, Share},
    dataset::Dataset,
    findings::{Findings, Promises},
    record::Entry,
    tag::Tag,
    wire::{Cluster, Command, Ending, Reply, Word, number, parse},
};
use market::{Endpoint, Market};

const PLAYER: u8 = b'p';
const FEE_ACCOUNT: u8 = b'f';
const CIRCLE_MEMBER: u8 = b'c';
const LISTING: u8 = b'l';

/// With the most filler, this is within a transaction's limit on clauses.
const ITEMS_PER_INSTALMENT: u32 = 99;
const LISTINGS_PER_TAG: u32 = 40;
const ITEM_BYTES: usize = 48;
const FILLER_BYTES: usize = 2048;
const FEE_ACCOUNTS: u32 = 64;
const FEE: i64 = 1;
const CIRCLES: u32 = 8;
const CIRCLE_SIZE: u32 = 4;
/// One payout and one snapshot in this many goes to a circle.
const CIRCLE_ODDS: u32 = 25;

pub struct Peak {
    dataset: Dataset,
    players: Popularity,
    market: Market,
    trades_only: bool,
    is_indexed: bool,
}

pub enum Job {
    /// Its first clause guards that the item is where it is moved from.
    Move {
        item: u32,
        from: Endpoint,
        to: Endpoint,
        hot: bool,
        /// The mark of its event, if it is a sale that has one.
        event: Option<u64>,
    },
    Payout {
        hot: bool,
    },
    Wallet,
    Inventory,
    Filler {
        player: Tag,
        nth: u32,
    },
    Snapshot {
        of_circle: bool,
    },
}

impl Economy for Peak {
    type Job = Job;
    const PLAYERS: u32 = 100_000;
    const PACE: Pace = Pace::open_loop(5);

    fn new(dataset: Dataset, options: &Options) -> Peak {
        let players = Popularity::new(PLAYER, dataset.players, 0.6).with_crowd(options.crowd);
        Peak {
            dataset,
            players,
            market: Market::new(dataset.players),
            trades_only: options.trades_only,
            is_indexed: options.indexed,
        }
    }

    fn accounts(&self) -> impl Iterator<Item = Tag> + Send {
        Tag::all(PLAYER, self.dataset.players)
            .chain(Tag::all(FEE_ACCOUNT, FEE_ACCOUNTS))
            .chain(Tag::all(CIRCLE_MEMBER, CIRCLES * CIRCLE_SIZE))
    }

    fn endow(&self, account: Tag, instalment: u32, command: &mut Command) {
        if instalment == 0 {
            command.push(&[b"SET", &account.wallet(), &number(starting_coins(account))]);
        }
        if account.family != PLAYER {
            return;
        }
        let (inventory, earlier) = (account.inventory(), instalment * ITEMS_PER_INSTALMENT);
        let items = self.first_items(account.number).skip(earlier as usize);
        for item in items.take(ITEMS_PER_INSTALMENT as usize) {
            command.push(&[b"HSET", &inventory, &number(item), &self.item_bytes(item)]);
        }
        if instalment == 0 {
            for nth in 0..self.dataset.filler {
                command.push(&[b"SET", &filler_key(account, nth), &self.filler(account, nth)]);
            }
        }
    }

    fn instalments(&self, account: Tag) -> u32 {
        if account.family == PLAYER { self.dataset.items.div_ceil(ITEMS_PER_INSTALMENT) } else { 1 }
    }

    fn purses(&self) -> impl Iterator<Item = Purse> + Send {
        self.accounts().map(|account| Purse::wallet(account, starting_coins(account)))
    }

    fn survey(&self, cluster: &Cluster, share: Share, disturbed: bool) -> Result<()> {
        if disturbed {
            return self.find_items(cluster, share);
        }
        for item in share.of_all(self.items()) {
            self.market.put(item, Endpoint::Held(Tag::new(PLAYER, item / self.dataset.items)));
        }
        Ok(())
    }

    /// Items whose moves were left in doubt are in no known place. Once they are many, it is worth
    /// a survey to find them. Each generator's survey reads every inventory, so the more generators
    /// there are, the more items they do without.
    fn checkpoint(&self, share: Share) -> Option<Vec<u8>> {
        let enough = (self.items() / share.of) as usize * (100 - share.of.min(50) as usize) / 100;
        (self.market.len() >= enough).then(|| self.market.encode())
    }

    fn resume(&self, checkpoint: &[u8]) -> bool {
        self.market.restore(checkpoint).is_ok()
    }

    fn transaction(&self, lane: &mut Lane) -> Call<Job> {
        let call = match lane.rng.random_range(0..100) {
            _ if self.trades_only => self.trade(lane),
            0..55 => self.trade(lane),
            55..65 => self.list(lane),
            65..75 => self.buy(lane).or_else(|| self.list(lane)),
            _ => None,
        };
        // A payout also stands in when no item is free to move, as on a cluster that has stalled.
        call.unwrap_or_else(|| self.payout(lane))
    }

    fn read(&self, lane: &mut Lane, _: u32) -> Call<Job> {
        let player = self.players.draw(&mut lane.rng);
        let (verb, key, job): (&[u8], _, _) = match lane.rng.random_range(0..10) {
            0..6 => (b"GET", player.wallet(), Job::Wallet),
            6..8 => (b"HGETALL", player.inventory(), Job::Inventory),
            8 => {
                let nth = lane.rng.random_range(0..self.dataset.filler.max(1));
                (b"GET", filler_key(player, nth), Job::Filler { player, nth })
            }
            _ => {
                let of_circle = lane.rng.random_ratio(1, CIRCLE_ODDS);
                let four = self.party(of_circle, 4, lane);
                let command = Command::mget(four.iter().map(|account| account.wallet()));
                return Call::read(four[0], command, Job::Snapshot { of_circle });
            }
        };
        Call::read(player, Command::new(&[verb, &key]), job)
    }

    fn judge(&self, job: Job, mut reply: Reply, lane: &mut Lane) -> Result<Verdict<Job>> {
        match job {
            Job::Move { item, from, to, hot, event } => {
                return Ok(match reply.ending()? {
                    Ending::Committed { .. } => {
                        self.market.put(item, to);
                        // If the record cannot be written, its next flush ends the run.
                        event.map(|mark| lane.recorder.note(&Entry::Sold { mark }));
                        Verdict::committed(hot)
                    }
                    // Someone else moved the item, and we no longer know where it is.
                    Ending::Guard { clause: 1 } => Verdict::Aborted,
                    Ending::Guard { .. } => {
                        self.market.put(item, from);
                        Verdict::Aborted
                    }
                });
            }
            Job::Payout { hot } => {
                return Ok(match reply.ending()? {
                    Ending::Committed { .. } => Verdict::committed(hot),
                    Ending::Guard { .. } => Verdict::Aborted,
                });
            }
            Job::Wallet => drop(balance(&mut reply).context("a wallet")?),
            Job::Inventory => self.read_inventory(reply, |_| Ok(()))?,
            Job::Filler { player, nth } => self.read_filler(player, nth, &mut reply)?,
            Job::Snapshot { of_circle } => {
                reply.array_of(4)?;
                let sum: i64 = (0..4).map(|_| balance(&mut reply)).sum::<Result<_>>()?;
                let whole = !of_circle || sum == 4 * STARTING_COINS;
                ensure!(whole, "a snapshot saw part of a payout: a circle's wallets held {sum}");
            }
        }
        Ok(Verdict::Read)
    }

    fn withdraw(&self, job: Job) {
        if let Job::Move { item, from, .. } = job {
            self.market.put(item, from);
        }
    }

    fn audit(&self, cluster: &Cluster, promises: Promises, findings: &mut Findings) {
        indexes::audit(cluster, promises.sales, findings);
    }

    fn audit_bulk(
        &self,
        cluster: &Cluster,
        options: &Options,
        listed: Vec<u32>,
        findings: &mut Findings,
    ) {
        if let Some(verdict) = self.count_items(cluster, options, listed).transpose() {
            findings.add("items", verdict);
        }
        findings.add("filler", self.compare_filler(cluster, options.share));
    }
}

impl Peak {
    /// Of the two players drawn, the one with more items sells, which keeps inventories near their first size.
    fn trade(&self, lane: &mut Lane) -> Option<Call<Job>> {
        let (item, seller, buyer) = redraw(|| {
            let mut pair = self.players.draw_distinct(2, &mut lane.rng);
            pair.sort_by_key(|&player| self.market.held_by(player));
            Some((self.market.take_from(pair[1], &mut lane.rng)?, pair[1], pair[0]))
        })?;
        let (from, to) = (Endpoint::Held(seller), Endpoint::Held(buyer));
        let mut call = self.movement(lane, buyer, item, from, to);
        let price = price(lane);
        call.charge(buyer, price);
        call.pay(seller, price);
        Some(self.index(call, (item, seller, price), lane))
    }

    fn list(&self, lane: &mut Lane) -> Option<Call<Job>> {
        let (item, seller) = redraw(|| {
            let seller = self.players.draw(&mut lane.rng);
            Some((self.market.take_from(seller, &mut lane.rng)?, seller))
        })?;
        // If the record cannot be written, its next flush ends the run.
        lane.recorder.note(&Entry::Listed { item }).ok()?;
        Some(self.movement(lane, seller, item, Endpoint::Held(seller), Endpoint::Listed(seller)))
    }

    fn buy(&self, lane: &mut Lane) -> Option<Call<Job>> {
        let (item, seller) = self.market.take_listing()?;
        let buyer = std::iter::repeat_with(|| self.players.draw(&mut lane.rng))
            .find(|&buyer| buyer != seller)?;
        let mut call =
            self.movement(lane, buyer, item, Endpoint::Listed(seller), Endpoint::Held(buyer));
        let price = price(lane);
        call.charge(buyer, price + FEE);
        call.pay(seller, price);
        call.pay(Tag::new(FEE_ACCOUNT, lane.rng.random_range(0..FEE_ACCOUNTS)), FEE);
        Some(self.index(call, (item, seller, price), lane))
    }

    /// With `--indexed`, adds what a studio records of this item's sale by this seller at this price.
    fn index(&self, mut call: Call<Job>, sale: (u32, Tag, i64), lane: &Lane) -> Call<Job> {
        let mark = self.is_indexed.then(|| indexes::add_sale(&mut call, sale, lane));
        if let Job::Move { event, .. } = &mut call.job {
            *event = mark;
        }
        call
    }

    fn payout(&self, lane: &mut Lane) -> Call<Job> {
        let in_circle = lane.rng.random_ratio(1, CIRCLE_ODDS);
        let party = self.party(in_circle, lane.rng.random_range(3..=8), lane);
        let hot = party.contains(&self.players.hottest());
        let (mut call, each) =
            (Call::transaction(lane, party[0], Job::Payout { hot }), price(lane));
        call.charge(party[0], each * (party.len() as i64 - 1));
        party[1..].iter().for_each(|&payee| call.pay(payee, each));
        call
    }

    /// Starts a transaction that moves an item, if it is still where we believe.
    fn movement(
        &self,
        lane: &mut Lane,
        home: Tag,
        item: u32,
        from: Endpoint,
        to: Endpoint,
    ) -> Call<Job> {
        let hot = [from.player(), to.player()].contains(&self.players.hottest());
        let mut call =
            Call::transaction(lane, home, Job::Move { item, from, to, hot, event: None });
        let field = number(item);
        match from {
            Endpoint::Held(player) => {
                call.clause(&[b"HIF", &player.inventory(), &field, b"EXISTS"]);
                call.clause(&[b"HDEL", &player.inventory(), &field]);
            }
            Endpoint::Listed(seller) => {
                call.clause(&[b"IF", &listing_key(item), b"EQ", &self.listing(item, seller)]);
                call.clause(&[b"DEL", &listing_key(item)]);
            }
        }
        match to {
            Endpoint::Held(player) => {
                call.clause(&[b"HSET", &player.inventory(), &field, &self.item_bytes(item)]);
            }
            Endpoint::Listed(seller) => {
                call.clause(&[b"SET", &listing_key(item), &self.listing(item, seller)]);
            }
        }
        call
    }

    /// A whole circle, starting with any of its members, or else `size` different players.
    fn party(&self, circle: bool, size: usize, lane: &mut Lane) -> smallvec::SmallVec<[Tag; 8]> {
        if !circle {
            return self.players.draw_distinct(size, &mut lane.rng);
        }
        let first = lane.rng.random_range(0..CIRCLES * CIRCLE_SIZE);
        let member = |nth| first - first % CIRCLE_SIZE + (first + nth) % CIRCLE_SIZE;
        (0..CIRCLE_SIZE).map(|nth| Tag::new(CIRCLE_MEMBER, member(nth))).collect()
    }

    fn item_bytes(&self, item: u32) -> [u8; ITEM_BYTES] {
        let mut bytes = [0; ITEM_BYTES];
        self.dataset.fill("item", item.into(), &mut bytes);
        bytes
    }

    /// The item's bytes, then its seller's number.
    fn listing(&self, item: u32, seller: Tag) -> Word {
        let mut listing = Word::from_slice(&self.item_bytes(item));
        listing.extend_from_slice(&number(seller.number));
        listing
    }

    fn filler(&self, player: Tag, nth: u32) -> [u8; FILLER_BYTES] {
        let mut bytes = [0; FILLER_BYTES];
        self.dataset.fill("filler", u64::from(player.number) << 32 | u64::from(nth), &mut bytes);
        bytes
    }

    fn read_inventory(
        &self,
        mut reply: Reply,
        mut found: impl FnMut(u32) -> Result<()>,
    ) -> Result<()> {
        for _ in 0..reply.array()? / 2 {
            let item = parse(reply.value()?)?;
            let intact = item < self.items() && reply.value()? == self.item_bytes(item);
            ensure!(intact, "item {item} is not as it was made");
            found(item)?;
        }
        Ok(())
    }

    fn read_filler(&self, player: Tag, nth: u32, reply: &mut Reply) -> Result<()> {
        let loaded = (nth < self.dataset.filler).then(|| self.filler(player, nth));
        let intact = reply.optional()? == loaded.as_ref().map(|bytes| bytes.as_slice());
        ensure!(intact, "filler {nth} of {player} is not as it was loaded");
        Ok(())
    }

    fn items(&self) -> u32 {
        self.dataset.players * self.dataset.items
    }

    fn first_items(&self, player: u32) -> std::ops::Range<u32> {
        player * self.dataset.items..(player + 1) * self.dataset.items
    }
}

/// A player may have nothing that this generator can move, above all when many share the run.
fn redraw<T>(draw: impl FnMut() -> Option<T>) -> Option<T> {
    const DRAWS_MAX: usize = 64;
    std::iter::repeat_with(draw).take(DRAWS_MAX).flatten().next()
}

fn price(lane: &mut Lane) -> i64 {
    lane.rng.random_range(1..=100)
}

fn starting_coins(account: Tag) -> i64 {
    if account.family == FEE_ACCOUNT { 0 } else { STARTING_COINS }
}

/// A listing lives apart from its seller, but beside those of the items that were made with it.
fn listing_key(item: u32) -> Word {
    Tag::new(LISTING, item / LISTINGS_PER_TAG).numbered_key("listing", item)
}

fn filler_key(player: Tag, nth: u32) -> Word {
    player.numbered_key("filler", nth)
}
