//! `market`: players browse, list, buy and auction ore on 200 markets, with sorted sets and scripts.
//!
//! A market's keys share a tag, so its scripts run at one leader. Its till holds the coins that are
//! players' credit or the leading bid. Its ore is in lots, in players' goods, or at auction.
//! The scripts are the recipes of docs/learn/market.md.

use std::{
    collections::BTreeMap,
    sync::{
        OnceLock,
        atomic::{AtomicI64, Ordering::Relaxed},
    },
};

use anyhow::{Context, Result, ensure};
use rand::Rng;
use tallyport_client::redis::cmd;

use super::{
    Call, Economy, Lane, Pace, Purse, STARTING_COINS, Verdict, balance, popularity::Popularity,
};
use crate::{
    args::{Options, Share},
    dataset::Dataset,
    findings::{Findings, Promises},
    record::Serials,
    tag::Tag,
    wire::{Cluster, Command, Ending, Kind, Reply, Word, number, parse},
};

const TRADER: u8 = b't';
const MARKET: u8 = b'a';
pub const MARKETS: u32 = 200;
const STARTING_ORE: i64 = 10_000;
const STARTING_LOTS: u32 = 500;
/// Listings then add as much ore as purchases ask for.
const LOT_UNITS: i64 = 24;
const MAX_PRICE: i64 = 50;
const PAGE: usize = 10;
/// The keys of `buy.lua`.
const BOOKS: [&str; 5] = ["asks", "lots", "credit", "goods", "volume"];

const SOURCES: [&str; 5] = [
    include_str!("market/buy.lua"),
    include_str!("market/collect.lua"),
    include_str!("market/bid.lua"),
    include_str!("market/auction.lua"),
    concat!(
        "local function buy()\n",
        include_str!("market/buy.lua"),
        "end\n",
        include_str!("market/purchase.lua")
    ),
];

/// In the order of [`SOURCES`].
#[derive(Clone, Copy)]
enum Script {
    Buy,
    Collect,
    Bid,
    Auction,
    Purchase,
}

pub struct Market {
    dataset: Dataset,
    markets: Popularity,
    prepaid: bool,
    one_script: bool,
    digests: OnceLock<Vec<String>>,
}

#[derive(Clone, Copy)]
pub struct Visit {
    trader: Tag,
    market: Tag,
    errand: Errand,
}

#[derive(Clone, Copy)]
enum Errand {
    Browse,
    /// Pays in for a purchase of so many units, which follows.
    Prepay(i64),
    Buy(i64),
    List,
    Collect,
    /// Reads the auction's number for a bid of so many coins, which follows.
    View(i64),
    Bid,
    Auction,
}

impl Economy for Market {
    type Job = Visit;
    const PLAYERS: u32 = 20_000;
    const PACE: Pace = Pace { closed_loop: true, ..Pace::open_loop(1) };

    fn new(dataset: Dataset, options: &Options) -> Market {
        let exponent = if options.even { 0.0 } else { 1.0 };
        let markets = Popularity::new(MARKET, options.markets, exponent);
        let Options { prepaid, one_script, .. } = *options;
        Market { dataset, markets, prepaid, one_script, digests: OnceLock::new() }
    }

    fn accounts(&self) -> impl Iterator<Item = Tag> + Send {
        Tag::all(TRADER, self.dataset.players).chain(Tag::all(MARKET, MARKETS))
    }

    fn instalments(&self, account: Tag) -> u32 {
        if account.family == MARKET { 2 } else { 1 }
    }

    fn endow(&self, account: Tag, instalment: u32, command: &mut Command) {
        command.push(&[b"SET", &account.wallet(), &number(purse(account).loaded)]);
        if account.family == TRADER {
            return command.push(&[b"SET", &account.key("ore"), &number(STARTING_ORE)]);
        }
        command.push(&[b"SET", &account.key("volume"), b"0"]);
        for nth in (instalment..STARTING_LOTS).step_by(2) {
            let seller = (account.number * STARTING_LOTS + nth) % self.dataset.players;
            list(command, account, seller, nth.into(), 1 + i64::from(nth) % MAX_PRICE);
        }
    }

    fn purses(&self) -> impl Iterator<Item = Purse> + Send {
        self.accounts().map(purse)
    }

    fn survey(&self, cluster: &Cluster, _: Share, _: bool) -> Result<()> {
        let mut client = cluster.client();
        let load = |source| Ok(client.insist(cmd("SCRIPT").arg("LOAD").arg(source))?);
        _ = self.digests.set(SOURCES.into_iter().map(load).collect::<Result<_>>()?);
        Ok(())
    }

    fn transaction(&self, lane: &mut Lane) -> Call<Visit> {
        let errand = match lane.rng.random_range(0..100) {
            0..80 if self.prepaid => Errand::Prepay(lane.rng.random_range(1..=5)),
            0..80 => Errand::Buy(lane.rng.random_range(1..=5)),
            80..90 => Errand::List,
            90..94 => Errand::Collect,
            94..99 => Errand::View(lane.rng.random_range(1..=LOT_UNITS * MAX_PRICE)),
            _ => Errand::Auction,
        };
        let visit @ Visit { trader, market, .. } = self.visit(lane, errand);
        if let Errand::View(_) = errand {
            let command = Command::new(&[b"HGET", &market.key("auction"), b"number"]);
            return Call::read(market, command, visit);
        }
        let (mut call, name) = (Call::transaction(lane, trader, visit), number(trader.number));
        let [auction, credit, goods] = ["auction", "credit", "goods"].map(|kind| market.key(kind));
        match errand {
            Errand::Prepay(units) => pay_in(&mut call, units * MAX_PRICE),
            Errand::Buy(units) if self.one_script => {
                let mut keys = BOOKS.map(|kind| market.key(kind)).to_vec();
                keys.extend([market.wallet(), trader.wallet()]);
                let arguments = [name, number(units), number(MAX_PRICE)];
                self.run(&mut call, Script::Purchase, &keys, &arguments);
            }
            Errand::Buy(units) => {
                pay_in(&mut call, units * MAX_PRICE);
                self.buy(&mut call, units);
            }
            Errand::List => {
                take_lot(&mut call);
                // The token is not from the seed, so a run that repeats another overwrites no lot.
                let price = lane.rng.random_range(1..=MAX_PRICE);
                list(&mut call.command, market, trader.number, rand::random(), price);
            }
            Errand::Collect => {
                let keys = [market.wallet(), credit, goods, trader.wallet(), trader.key("ore")];
                self.run(&mut call, Script::Collect, &keys, &[name]);
            }
            Errand::Auction => {
                take_lot(&mut call);
                call.clause(&[b"HADD", &goods, &name, &number(LOT_UNITS)]);
                let arguments = [name, number(LOT_UNITS), number(2)];
                self.run(&mut call, Script::Auction, &[auction, credit, goods], &arguments);
            }
            Errand::Browse | Errand::View(_) | Errand::Bid => {
                unreachable!("that is a read, or follows one")
            }
        }
        call
    }

    fn read(&self, lane: &mut Lane, _: u32) -> Call<Visit> {
        let visit = self.visit(lane, Errand::Browse);
        let (asks, last) = (visit.market.key("asks"), number(PAGE - 1));
        Call::read(
            visit.market,
            Command::new(&[b"ZRANGE", &asks, b"0", &last, b"WITHSCORES"]),
            visit,
        )
    }

    fn judge(&self, visit: Visit, mut reply: Reply, lane: &mut Lane) -> Result<Verdict<Visit>> {
        let Visit { trader, market, errand } = visit;
        if let Errand::View(coins) = errand {
            let auction: i64 = reply.optional()?.map_or(Ok(0), parse)?;
            let mut call = Call::transaction(lane, trader, Visit { errand: Errand::Bid, ..visit });
            pay_in(&mut call, coins);
            let keys = ["auction", "credit"].map(|kind| market.key(kind));
            self.run(
                &mut call,
                Script::Bid,
                &keys,
                &[number(trader.number), number(coins), number(auction)],
            );
            return Ok(Verdict::Continue { call, conflict: false });
        }
        if let Errand::Browse = errand {
            return check_page(reply).map(|()| Verdict::Read);
        }
        let Ending::Committed { values } = reply.ending()? else { return Ok(Verdict::Aborted) };
        let mut serials = Serials::new();
        match errand {
            Errand::Prepay(units) => {
                let mut call =
                    Call::transaction(lane, market, Visit { errand: Errand::Buy(units), ..visit });
                self.buy(&mut call, units);
                return Ok(Verdict::Continue { call, conflict: false });
            }
            Errand::Buy(wanted) => {
                let bought: u32 = reply.integer()?;
                ensure!(i64::from(bought) <= wanted, "a buyer of {wanted} units got {bought}");
                serials.push((market.number, bought));
            }
            Errand::List => {}
            // The check compares this reply with the ID's outcome, and counts it for no market.
            _ => serials.push((MARKETS, reply.integer()?)),
        }
        ensure!(values == serials.len(), "a transaction on {market} gave {values} values");
        Ok(Verdict::Committed { hot: market == self.markets.hottest(), serials })
    }

    fn audit(&self, cluster: &Cluster, promises: Promises, findings: &mut Findings) {
        findings.add("markets", self.account_for_ore(cluster, &promises));
    }
}

impl Market {
    fn visit(&self, lane: &mut Lane, errand: Errand) -> Visit {
        let trader = Tag::new(TRADER, lane.rng.random_range(0..self.dataset.players));
        Visit { trader, market: self.markets.draw(&mut lane.rng), errand }
    }

    fn buy(&self, call: &mut Call<Visit>, units: i64) {
        let Visit { trader, market, .. } = call.job;
        let keys = BOOKS.map(|kind| market.key(kind));
        self.run(
            call,
            Script::Buy,
            &keys,
            &[number(trader.number), number(units), number(MAX_PRICE)],
        );
    }

    fn run(&self, call: &mut Call<Visit>, script: Script, keys: &[Word], arguments: &[Word]) {
        let digests = self.digests.get().expect("the survey loads the scripts");
        call.clause(&[b"EVALSHA", digests[script as usize].as_bytes()]);
        for words in [keys, arguments] {
            call.clause(&[&number(words.len())]);
            words.iter().for_each(|word| call.clause(&[word]));
        }
    }

    fn account_for_ore(&self, cluster: &Cluster, promises: &Promises) -> Result<String> {
        let ore = AtomicI64::new(0);
        let traders = Tag::all(TRADER, self.dataset.players);
        let ask = |trader: &Tag| Command::new(&[b"GET", &trader.key("ore")]);
        cluster.sweep("counting ore", Kind::Read, traders, ask, |trader, mut reply| {
            ore.fetch_add(balance(&mut reply).with_context(|| trader.to_string())?, Relaxed);
            Ok(())
        })?;
        let (mut told, mut sales) = ([0; MARKETS as usize], 0);
        for &(market, units) in promises.serials.iter().filter(|it| it.0 < MARKETS && it.1 > 0) {
            told[market as usize] += i64::from(units);
            sales += 1;
        }
        let (mut found, mut client) = (ore.into_inner(), cluster.client());
        for (market, told) in Tag::all(MARKET, MARKETS).zip(told) {
            let books = Books::read(&mut client, market)?;
            found += books.ore(told).with_context(|| market.to_string())?;
        }
        let loaded = i64::from(self.dataset.players) * STARTING_ORE
            + i64::from(MARKETS * STARTING_LOTS) * LOT_UNITS;
        ensure!(found == loaded, "{found} units of ore exist, and {loaded} were loaded");
        Ok(format!("after {sales} sales, every till matches its books and all {found} units exist"))
    }
}

/// All that one market holds.
struct Books {
    till: i64,
    volume: i64,
    asks: Vec<String>,
    /// The hashes of lots, credit, goods and the auction.
    hashes: [BTreeMap<String, i64>; 4],
}

impl Books {
    fn read(client: &mut tallyport_client::Client, market: Tag) -> Result<Books> {
        let key = |kind| market.key(kind).to_vec();
        let (till, volume) = client.insist(cmd("MGET").arg(key("wallet")).arg(key("volume")))?;
        let mut asks: Vec<String> = client.insist(cmd("ZRANGE").arg(key("asks")).arg(0).arg(-1))?;
        asks.sort();
        let mut hashes = <[BTreeMap<String, i64>; 4]>::default();
        for (hash, kind) in hashes.iter_mut().zip(["lots", "credit", "goods", "auction"]) {
            *hash = client.insist(cmd("HGETALL").arg(key(kind)))?;
        }
        Ok(Books { till, volume, asks, hashes })
    }

    /// The ore in the market, if its books agree with each other and with the units that buyers were `told` of.
    fn ore(&self, told: i64) -> Result<i64> {
        let Books { till, volume, asks, hashes: [lots, credit, goods, auction] } = self;
        ensure!(asks.iter().eq(lots.keys()), "its prices and its lots differ");
        ensure!(lots.values().all(|&units| units > 0), "it has an empty lot");
        ensure!(credit.values().chain(goods.values()).all(|&it| it >= 0), "a trader is in debt");
        ensure!(told <= *volume, "it has sold {volume} units, and buyers were told of {told}");
        let at_auction = |field| auction.get(field).copied().unwrap_or(0);
        let owed = credit.values().sum::<i64>() + at_auction("bid");
        ensure!(owed == *till, "it owes {owed} coins, and its till holds {till}");
        Ok(lots.values().chain(goods.values()).sum::<i64>() + at_auction("units"))
    }
}

fn purse(account: Tag) -> Purse {
    Purse::wallet(account, if account.family == TRADER { STARTING_COINS } else { 0 })
}

/// Moves coins from the trader's wallet to their credit at the market.
fn pay_in(call: &mut Call<Visit>, coins: i64) {
    let Visit { trader, market, .. } = call.job;
    call.charge(trader, coins);
    call.pay(market, coins);
    call.clause(&[b"HADD", &market.key("credit"), &number(trader.number), &number(coins)]);
}

fn take_lot(call: &mut Call<Visit>) {
    let ore = call.job.trader.key("ore");
    call.clause(&[b"IF", &ore, b"GE", &number(LOT_UNITS)]);
    call.clause(&[b"ADD", &ore, &number(-LOT_UNITS)]);
}

fn list(command: &mut Command, market: Tag, seller: u32, token: u64, price: i64) {
    let lot = format!("{seller}:{token}");
    command.push(&[b"HSET", &market.key("lots"), lot.as_bytes(), &number(LOT_UNITS)]);
    command.push(&[b"ZADD", &market.key("asks"), &number(price), lot.as_bytes()]);
}

fn check_page(mut reply: Reply) -> Result<()> {
    let (lots, mut previous) = (reply.array()? / 2, 1);
    ensure!(lots <= PAGE, "a page has {lots} lots");
    for _ in 0..lots {
        let (_, price) = (reply.value()?, parse::<i64>(reply.value()?)?);
        ensure!((previous..=MAX_PRICE).contains(&price), "a page has {price} after {previous}");
        previous = price;
    }
    Ok(())
}
