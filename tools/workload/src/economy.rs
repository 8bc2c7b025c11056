//! The five workloads. Each has keys of its own, so all can run on one cluster at once.

pub mod drop;
pub mod market;
pub mod mix;
pub mod peak;
mod popularity;
mod seen_items;
pub mod swap;

use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use anyhow::{Context, Result, ensure};
use rand::rngs::SmallRng;

use crate::{
    args::{Options, Share},
    dataset::Dataset,
    findings::{Findings, Promises},
    record::{Id, Recorder, Serials},
    tag::Tag,
    wire::{Cluster, Command, Kind, Reply, Word, number},
};

const STARTING_COINS: i64 = 1_000_000;

/// What a workload stores, what it asks, and what must stay true.
pub trait Economy: Sized + Sync {
    /// What must be remembered about a request to judge its reply.
    type Job: Send;
    const PLAYERS: u32;
    const PACE: Pace;

    fn new(dataset: Dataset, options: &Options) -> Self;

    /// How requests arrive, for a workload whose options decide that.
    fn pace(&self) -> Pace {
        Self::PACE
    }
    /// The options that would give the same traffic, where the seed has chosen them.
    fn describe(&self) -> Option<String> {
        None
    }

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
    /// What a later run would otherwise have to survey, if this run still knows it.
    fn checkpoint(&self, _: Share) -> Option<Vec<u8>> {
        None
    }
    /// Takes a [`checkpoint`](Economy::checkpoint) in place of a survey, and says whether it could.
    fn resume(&self, _checkpoint: &[u8]) -> bool {
        false
    }
    fn transaction(&self, lane: &mut Lane) -> Call<Self::Job>;
    /// In a closed loop, `nth` counts the reads since the last transaction.
    fn read(&self, lane: &mut Lane, nth: u32) -> Call<Self::Job>;
    /// An error here means that the cluster gave a wrong answer.
    fn judge(&self, job: Self::Job, reply: Reply, lane: &mut Lane) -> Result<Verdict<Self::Job>>;
    /// Takes back a transaction that was dropped, and is known to have had no effect.
    fn withdraw(&self, _: Self::Job) {}

    /// Checks what one generator can check alone, apart from the coins and the IDs, on a cluster at rest.
    fn audit(&self, _: &Cluster, _: Promises, _: &mut Findings) {}
    /// Checks this generator's share of the rest. `listed` has the items that its runs tried to list.
    fn audit_bulk(&self, _: &Cluster, _: &Options, _listed: Vec<u32>, _: &mut Findings) {}
}

#[derive(Clone, Copy)]
pub struct Pace {
    /// Whether each request waits for the one before it, instead of arriving on a schedule.
    pub closed_loop: bool,
    pub reads_per_transaction: u32,
    /// How many requests arrive at the same instant, in an open loop.
    pub burst: u32,
    /// Transactions a second from bystanders, who keep to cold keys and are reported apart.
    pub bystander_rate: u32,
}

impl Pace {
    const fn open_loop(reads_per_transaction: u32) -> Pace {
        Pace { closed_loop: false, reads_per_transaction, burst: 1, bystander_rate: 0 }
    }
}

/// What one generator thread owns.
pub struct Lane {
    pub rng: SmallRng,
    pub recorder: Recorder,
    /// Whether this thread sends the bystanders' traffic.
    pub bystander: bool,
}

/// A request about to be sent.
pub struct Call<J> {
    pub command: Command,
    /// The account that the request is chiefly about.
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

/// Counts a share of a cluster's coins at rest, a few purses at a time. Returns what it found and what was loaded.
pub fn sum_coins(economy: &impl Economy, cluster: &Cluster, share: Share) -> Result<(i64, i64)> {
    const PURSES_PER_READ: usize = 64;
    let (found, loaded) = (AtomicI64::new(0), AtomicI64::new(0));
    let count = economy.purses().size_hint().0 as u32;
    let mut purses = economy.purses().skip(share.index as usize).step_by(share.of as usize);
    let reads = share.of_all(count).count().div_ceil(PURSES_PER_READ);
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
