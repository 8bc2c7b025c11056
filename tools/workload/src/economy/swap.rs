//! `swap`: the trade that other databases were measured on, in a closed loop.
//!
//! An inventory is one string of 64 items, and a trade exchanges the items in one position. So it reads
//! both inventories, and writes both back on condition that neither has changed; if one has, it starts
//! again. Its latency and its cost include that read and those repeats.

use anyhow::{Context, Result, ensure};
use rand::Rng;

use super::{
    Call, Economy, Lane, Pace, Purse, STARTING_COINS, Verdict, balance, popularity::Popularity,
    seen_items::SeenItems,
};
use crate::{
    args::Options,
    dataset::Dataset,
    findings::{Findings, Promises},
    tag::Tag,
    wire::{Cluster, Command, Ending, Kind, Reply, number},
};

const PLAYER: u8 = b's';
const POSITIONS: usize = 64;
const ITEM_BYTES: usize = 32;

type Item = [u8; ITEM_BYTES];
type Inventory = [Item; POSITIONS];

pub struct Swap {
    dataset: Dataset,
    players: Popularity,
}

#[derive(Clone, Copy)]
pub struct Trade {
    buyer: Tag,
    seller: Tag,
    position: usize,
    price: i64,
}

pub enum Job {
    Look(Trade),
    /// Its first two clauses guard the inventories.
    Commit(Trade),
    Wallet,
    Inventory,
    Snapshot,
}

impl Economy for Swap {
    type Job = Job;
    const PLAYERS: u32 = 200_000;
    const PACE: Pace = Pace { closed_loop: true, ..Pace::open_loop(5) };

    fn new(dataset: Dataset, _: &Options) -> Swap {
        Swap { dataset, players: Popularity::new(PLAYER, dataset.players, 0.6) }
    }

    fn accounts(&self) -> impl Iterator<Item = Tag> + Send {
        Tag::all(PLAYER, self.dataset.players)
    }

    fn endow(&self, player: Tag, _: u32, command: &mut Command) {
        let items: Inventory = std::array::from_fn(|position| self.item(player.number, position));
        command.push(&[b"SET", &player.wallet(), &number(STARTING_COINS)]);
        command.push(&[b"SET", &player.inventory(), items.as_flattened()]);
    }

    fn purses(&self) -> impl Iterator<Item = Purse> + Send {
        self.accounts().map(|player| Purse::wallet(player, STARTING_COINS))
    }

    fn transaction(&self, lane: &mut Lane) -> Call<Job> {
        let pair = self.players.draw_distinct(2, &mut lane.rng);
        let (position, price) =
            (lane.rng.random_range(0..POSITIONS), lane.rng.random_range(1..=100));
        look(Trade { buyer: pair[0], seller: pair[1], position, price })
    }

    fn read(&self, lane: &mut Lane, nth: u32) -> Call<Job> {
        let pair = self.players.draw_distinct(2, &mut lane.rng);
        let (a, b) = (pair[0], pair[1]);
        let (command, job) = match nth {
            0 | 2 => (Command::new(&[b"GET", &a.wallet()]), Job::Wallet),
            1 | 3 => (Command::new(&[b"GET", &a.inventory()]), Job::Inventory),
            _ => (
                Command::mget([a.wallet(), b.wallet(), a.inventory(), b.inventory()]),
                Job::Snapshot,
            ),
        };
        Call::read(a, command, job)
    }

    fn judge(&self, job: Job, mut reply: Reply, lane: &mut Lane) -> Result<Verdict<Job>> {
        match job {
            Job::Look(trade) => {
                reply.array_of(2)?;
                let call = commit(trade, two_inventories(&mut reply)?, lane);
                return Ok(Verdict::Continue { call, conflict: false });
            }
            Job::Commit(trade) => {
                let hot = [trade.buyer, trade.seller].contains(&self.players.hottest());
                return Ok(match reply.ending()? {
                    Ending::Committed { .. } => Verdict::committed(hot),
                    Ending::Guard { clause: 1 | 2 } => {
                        Verdict::Continue { call: look(trade), conflict: true }
                    }
                    Ending::Guard { .. } => Verdict::Aborted,
                });
            }
            Job::Wallet => drop(balance(&mut reply).context("a wallet")?),
            Job::Inventory => drop(inventory(&mut reply)?),
            Job::Snapshot => {
                reply.array_of(4)?;
                balance(&mut reply)?;
                balance(&mut reply)?;
                two_inventories(&mut reply)?;
            }
        }
        Ok(Verdict::Read)
    }

    fn audit(&self, cluster: &Cluster, _: Promises, findings: &mut Findings) {
        findings.add("items", self.count_items(cluster));
    }
}

impl Swap {
    /// Noise, in which the first four bytes hide the number of the item's first owner.
    fn item(&self, first_owner: u32, position: usize) -> Item {
        let mut item = [0; ITEM_BYTES];
        self.dataset.fill("item", item_number(first_owner, position), &mut item);
        let hidden = first_owner ^ word(&item, 1);
        item[..4].copy_from_slice(&hidden.to_le_bytes());
        item
    }

    fn count_items(&self, cluster: &Cluster) -> Result<String> {
        let seen_items = SeenItems::new(item_number(self.dataset.players, 0));
        let ask = |player: &Tag| Command::new(&[b"GET", &player.inventory()]);
        cluster.sweep(
            "reading inventories",
            Kind::Read,
            self.accounts(),
            ask,
            |player, mut reply| {
                for (position, item) in inventory(&mut reply)?.iter().enumerate() {
                    let owner = word(item, 0) ^ word(item, 1);
                    let intact =
                        owner < self.dataset.players && *item == self.item(owner, position);
                    ensure!(intact, "{player} holds an item that was never made");
                    let item = item_number(owner, position);
                    ensure!(
                        seen_items.insert(item),
                        "item {item} is in two places, one with {player}"
                    );
                }
                Ok(())
            },
        )?;
        seen_items.all_present()
    }
}

fn look(trade: Trade) -> Call<Job> {
    let command = Command::mget([trade.buyer.inventory(), trade.seller.inventory()]);
    Call::read(trade.buyer, command, Job::Look(trade))
}

fn commit(trade: Trade, seen: [&Inventory; 2], lane: &mut Lane) -> Call<Job> {
    let Trade { buyer, seller, position, price } = trade;
    let [mut buyers, mut sellers] = seen.map(|inventory| *inventory);
    let mut call = Call::transaction(lane, buyer, Job::Commit(trade));
    call.clause(&[b"IF", &buyer.inventory(), b"EQ", buyers.as_flattened()]);
    call.clause(&[b"IF", &seller.inventory(), b"EQ", sellers.as_flattened()]);
    call.charge(buyer, price);
    call.pay(seller, price);
    std::mem::swap(&mut buyers[position], &mut sellers[position]);
    call.clause(&[b"SET", &buyer.inventory(), buyers.as_flattened()]);
    call.clause(&[b"SET", &seller.inventory(), sellers.as_flattened()]);
    call
}

fn inventory<'a>(reply: &mut Reply<'a>) -> Result<&'a Inventory> {
    let (items, rest) = reply.value().context("an inventory")?.as_chunks();
    items.try_into().ok().filter(|_| rest.is_empty()).context("an inventory has the wrong length")
}

/// Half of a trade between these two players would show one item in both inventories.
fn two_inventories<'a>(reply: &mut Reply<'a>) -> Result<[&'a Inventory; 2]> {
    let (first, second) = (inventory(reply)?, inventory(reply)?);
    let whole = first.iter().zip(second).all(|(one, other)| one != other);
    ensure!(whole, "a snapshot saw part of a trade: one item in two inventories");
    Ok([first, second])
}

fn item_number(first_owner: u32, position: usize) -> u64 {
    u64::from(first_owner) * POSITIONS as u64 + position as u64
}

fn word(item: &Item, nth: usize) -> u32 {
    u32::from_le_bytes(item.as_chunks().0[nth])
}
