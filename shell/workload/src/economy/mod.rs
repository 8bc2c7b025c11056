//! The three workloads. Each has keys of its own, so all can run on one cluster at once.

pub mod drop;
pub mod peak;
pub mod swap;

use std::{
    fmt,
    sync::atomic::{AtomicI64, AtomicU64, Ordering::Relaxed},
};

use anyhow::{Context, Result, ensure};
use rand::{Rng, rngs::SmallRng};
use rand_distr::Zipf;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{
    args::{Options, Share},
    check::{Findings, Promises},
    dataset::Dataset,
    record::{Id, Recorder, Serials},
    wire::{Cluster, Command, Kind, Reply, Word, number},
};

const STARTING_COINS: i64 = 1_000_000;

/// What a workload stores, what it asks, and what must stay true.
pub trait Economy: Sized + Sync {
    /// What must be remembered about a request to judge its reply.
    type Job;
    const PLAYERS: u32;
    const PACE: Pace;

    fn new(dataset: Dataset, options: &Options) -> Self;

    /// Everything that the load creates, one hash tag at a time.
    fn accounts(&self) -> impl Iterator<Item = Tag> + Send;
    /// Adds the clauses that create an account.
    fn endow(&self, account: Tag, instalment: u32, command: &mut Command);

    /// How many transactions it takes to create this account.
    fn instalments(&self, _: Tag) -> u32 {
        1
    }
    /// Every key that accounts for coins.
    fn purses(&self) -> impl Iterator<Item = Purse> + Send;

    /// Learns what a run must know. `disturbed` says that earlier runs may have moved its things.
    fn survey(&self, _: &Cluster, _: Share, _disturbed: bool) -> Result<()> {
        Ok(())
    }
    fn transaction(&self, lane: &mut Lane) -> Call<Self::Job>;
    /// In a closed loop, `nth` counts the reads since the last transaction.
    fn read(&self, lane: &mut Lane, nth: u32) -> Call<Self::Job>;
    /// An error here means that the cluster gave a wrong answer.
    fn judge(&self, job: Self::Job, reply: Reply, lane: &mut Lane) -> Result<Verdict<Self::Job>>;

    /// Checks everything but the coins and the IDs, on a cluster at rest.
    fn audit(&self, cluster: &Cluster, promises: Promises, findings: &mut Findings);
    /// Checks a share of the data that no run changes.
    fn audit_bulk(&self, _: &Cluster, _: Share, _: &mut Findings) {}
}

#[derive(Clone, Copy)]
pub struct Pace {
    /// Whether each request waits for the one before it, instead of arriving on a schedule.
    pub closed_loop: bool,
    pub reads_per_transaction: u32,
}

/// What one generator thread owns.
pub struct Lane {
    pub rng: SmallRng,
    pub recorder: Recorder,
}

/// A request about to be sent.
pub struct Call<J> {
    pub command: Command,
    /// The account whose leader is the best node to ask.
    pub home: Tag,
    /// Reads have none.
    pub id: Option<Id>,
    pub job: J,
}

impl<J> Call<J> {
    fn transaction(lane: &mut Lane, home: Tag, job: J) -> Call<J> {
        let (id, word) = lane.recorder.new_id(home);
        Call { command: Command::new(&[b"TXN", &word]), home, id: Some(id), job }
    }

    fn read(home: Tag, command: Command, job: J) -> Call<J> {
        Call { command, home, id: None, job }
    }

    fn clause(&mut self, words: &[&[u8]]) {
        self.command.push(words);
    }

    /// Two clauses: a guard that the account can afford `coins`, and their removal.
    fn charge(&mut self, account: Tag, coins: i64) {
        let wallet = account.wallet();
        self.clause(&[b"IF", &wallet, b"GE", &number(coins)]);
        self.clause(&[b"ADD", &wallet, &number(-coins)]);
    }

    fn pay(&mut self, account: Tag, coins: i64) {
        self.clause(&[b"ADD", &account.wallet(), &number(coins)]);
    }
}

pub enum Verdict<J> {
    /// `hot` says that it wrote to the workload's most popular key.
    Committed {
        hot: bool,
        serials: Serials,
    },
    /// A guard failed.
    Aborted,
    /// The guard on a product's stock failed.
    SoldOut {
        product: u32,
        hot: bool,
    },
    Read,
    /// The transaction needs another request. After a `conflict`, that one starts it over.
    Continue {
        call: Call<J>,
        conflict: bool,
    },
}

impl<J> Verdict<J> {
    fn committed(hot: bool) -> Verdict<J> {
        Verdict::Committed { hot, serials: Serials::new() }
    }
}

/// The hash tag that an account's keys share, such as `{p17}`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tag {
    family: u8,
    number: u32,
}

impl Tag {
    pub const fn new(family: u8, number: u32) -> Tag {
        Tag { family, number }
    }

    fn all(family: u8, count: u32) -> impl Iterator<Item = Tag> + Send {
        (0..count).map(move |number| Tag { family, number })
    }

    pub fn braced(self) -> Word {
        let mut word = Word::new();
        self.append_to(&mut word);
        word
    }

    /// Such as `wallet:{p17}`.
    pub fn key(self, kind: &str) -> Word {
        let mut word = Word::from_slice(kind.as_bytes());
        word.push(b':');
        self.append_to(&mut word);
        word
    }

    /// Such as `filler:{p17}:3`.
    pub fn numbered_key(self, kind: &str, nth: u32) -> Word {
        let mut word = self.key(kind);
        word.push(b':');
        word.extend_from_slice(&number(nth));
        word
    }

    fn wallet(self) -> Word {
        self.key("wallet")
    }

    fn inventory(self) -> Word {
        self.key("inv")
    }

    fn append_to(self, word: &mut Word) {
        word.extend_from_slice(&[b'{', self.family]);
        word.extend_from_slice(itoa::Buffer::new().format(self.number).as_bytes());
        word.push(b'}');
    }
}

impl fmt::Display for Tag {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.braced().escape_ascii().fmt(f)
    }
}

/// A counter that accounts for some of the economy's coins.
pub struct Purse {
    pub key: Word,
    pub loaded: i64,
    /// A stock counter has one: it accounts for the coins paid for the units that have left it.
    price: Option<i64>,
}

impl Purse {
    fn wallet(account: Tag, loaded: i64) -> Purse {
        Purse { key: account.wallet(), loaded, price: None }
    }

    pub fn coins_at(&self, value: i64) -> i64 {
        self.price.map_or(value, |price| (self.loaded - value).saturating_mul(price))
    }
}

/// Every counter is guarded, so none is ever missing or negative.
fn balance(reply: &mut Reply) -> Result<i64> {
    let balance = reply.integer()?;
    ensure!(balance >= 0, "a guarded counter holds {balance}");
    Ok(balance)
}

/// Counts a cluster's coins at rest, a few purses at a time. Returns what it found and what was loaded.
pub fn sum_coins(economy: &impl Economy, cluster: &Cluster) -> Result<(i64, i64)> {
    const PURSES_PER_READ: usize = 64;
    let (found, loaded) = (AtomicI64::new(0), AtomicI64::new(0));
    let mut purses = economy.purses();
    let reads = purses.size_hint().0.div_ceil(PURSES_PER_READ);
    let batches = (0..reads).map(|_| purses.by_ref().take(PURSES_PER_READ).collect::<Vec<_>>());
    let ask = |batch: &Vec<Purse>| Command::mget(batch.iter().map(|purse| purse.key.clone()));
    cluster.sweep("counting coins", Kind::Read, batches, ask, |batch, mut reply| {
        reply.array_of(batch.len())?;
        for purse in batch {
            let value =
                balance(&mut reply).with_context(|| purse.key.escape_ascii().to_string())?;
            found.fetch_add(purse.coins_at(value), Relaxed);
            loaded.fetch_add(purse.coins_at(purse.loaded), Relaxed);
        }
        Ok(())
    })?;
    Ok((found.into_inner(), loaded.into_inner()))
}

/// Draws accounts of one family by Zipf's law, over scrambled numbers.
struct Popularity {
    family: u8,
    count: u32,
    ranks: Zipf<f64>,
}

impl Popularity {
    fn new(family: u8, count: u32, exponent: f64) -> Popularity {
        let ranks = Zipf::new(f64::from(count), exponent).expect("a positive count and exponent");
        Popularity { family, count, ranks }
    }

    fn draw(&self, rng: &mut SmallRng) -> Tag {
        self.ranked(rng.sample(self.ranks) as u64)
    }

    fn draw_distinct(&self, count: usize, rng: &mut SmallRng) -> SmallVec<[Tag; 8]> {
        let mut drawn = SmallVec::new();
        while drawn.len() < count {
            let account = self.draw(rng);
            if !drawn.contains(&account) {
                drawn.push(account);
            }
        }
        drawn
    }

    fn hottest(&self) -> Tag {
        self.ranked(1)
    }

    fn ranked(&self, rank: u64) -> Tag {
        // A prime above any count, so no two ranks get the same number.
        const SCRAMBLER: u64 = 2_654_435_761;
        Tag::new(self.family, (rank * SCRAMBLER % u64::from(self.count)) as u32)
    }
}

/// A roll call of numbered items, at one bit each.
struct Roll {
    count: u64,
    seen: Vec<AtomicU64>,
}

impl Roll {
    fn new(count: u64) -> Roll {
        Roll { count, seen: (0..count.div_ceil(64)).map(|_| AtomicU64::new(0)).collect() }
    }

    /// Says whether this is the first sight of the item.
    fn tick(&self, item: u64) -> bool {
        let bit = 1 << (item % 64);
        self.seen[(item / 64) as usize].fetch_or(bit, Relaxed) & bit == 0
    }

    fn has(&self, item: u64) -> bool {
        self.seen[(item / 64) as usize].load(Relaxed) & (1 << (item % 64)) != 0
    }

    fn all_present(&self) -> Result<String> {
        let mut missing = (0..self.count).filter(|&item| !self.has(item));
        match missing.next() {
            Some(item) => {
                anyhow::bail!("item {item} is nowhere, nor are {} others", missing.count())
            }
            None => Ok(format!("each of {} is in exactly one place", self.count)),
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn the_top_product_of_200_gets_17_percent() {
        let (products, mut rng) = (Popularity::new(b'k', 200, 1.0), SmallRng::seed_from_u64(1));
        let mut draws = [0; 200];
        (0..50_000).for_each(|_| draws[products.draw(&mut rng).number as usize] += 1);
        assert!((8_200..8_800).contains(&draws[products.hottest().number as usize]));
        assert!(draws.iter().all(|&count| count > 0));
    }
}
