//! `mix`: traffic whose hot keys, steps, widths, races and bursts are drawn from the seed.
//!
//! In each transaction one player pays a coin to a few others, and may also use hot counters and
//! enter a race. The answers can be checked whatever the mix, because:
//!
//! - a counter only falls, so no read may show more than was seen before the read was sent, and no
//!   two transactions may read back the same sum;
//! - whoever takes a unit from a counter notes it in a tally of their own, in the same transaction;
//! - a race has one winner, and nobody is told that they lost unless somebody won;
//! - bystanders pay each other in fixed pairs, so a snapshot of a pair always has the same sum.

mod counter;
pub mod shape;

use std::sync::atomic::{AtomicI64, AtomicU32, AtomicU64, Ordering::Relaxed};

use anyhow::{Context, Result, bail, ensure};
use rand::{Rng, seq::IndexedRandom};
use smallvec::SmallVec;

use super::{
    Call, Economy, Lane, Pace, Purse, STARTING_COINS, Verdict, balance, popularity::Popularity,
};
use crate::{
    args::Options,
    dataset::Dataset,
    findings::{Findings, Promises},
    record::Serials,
    tag::Tag,
    wire::{Cluster, Command, Ending, Kind, Reply, Word, number},
};
use counter::Counter;
use shape::{Shape, Step};

const PLAYER: u8 = b'm';
const BYSTANDER: u8 = b'y';
const RACE: u8 = b'r';
const BYSTANDER_PAIRS: u32 = 2000;

/// The record keeps each value that a transaction read, under a counter's number if it was that
/// counter's serial number, and otherwise under one of these.
const RACE_WON: u32 = Counter::COUNT;
const PLAIN_READ: u32 = Counter::COUNT + 1;

pub struct Mix {
    dataset: Dataset,
    shape: Shape,
    players: Popularity,
    hot: Vec<Counter>,
    /// For each counter, the lowest value that any reply has shown.
    lowest_seen: Vec<AtomicU32>,
    /// Not from the seed: a run that repeats another's traffic needs races that nobody has won.
    first_race: u32,
    race_entries: AtomicU64,
}

#[derive(Default)]
pub struct Job {
    kind: JobKind,
    race: Option<u32>,
    /// Whether a transaction has an `EQ` guard, which may fail.
    compares: bool,
    hot: bool,
    /// The values of counters that the reply will hold, in order.
    readings: SmallVec<[Reading; 2]>,
}

#[derive(Default)]
enum JobKind {
    #[default]
    Transaction,
    Counter,
    Wallet,
    Pair,
}

struct Reading {
    counter: Counter,
    step: Step,
    /// The lowest value that had been seen when the request was made.
    seen: u32,
}

impl Economy for Mix {
    type Job = Job;
    const PLAYERS: u32 = 20_000;
    const PACE: Pace = Pace::open_loop(0);

    fn new(dataset: Dataset, options: &Options) -> Mix {
        let shape = Shape::draw(options.seed(), &options.mix);
        Mix {
            dataset,
            players: Popularity::new(PLAYER, dataset.players, 0.0),
            hot: Counter::choose(shape.hot_keys, shape.hot_fields, shape.offset),
            shape,
            lowest_seen: Counter::all().map(|_| AtomicU32::new(Counter::START)).collect(),
            first_race: rand::random(),
            race_entries: AtomicU64::new(0),
        }
    }

    fn pace(&self) -> Pace {
        let Shape { reads, burst, bystanders, .. } = self.shape;
        Pace { burst, bystander_rate: bystanders, ..Pace::open_loop(reads) }
    }

    fn describe(&self) -> Option<String> {
        Some(self.shape.to_string())
    }

    fn accounts(&self) -> impl Iterator<Item = Tag> + Send {
        self.wallet_holders().chain(Counter::accounts())
    }

    fn endow(&self, account: Tag, _: u32, command: &mut Command) {
        if matches!(account.family, PLAYER | BYSTANDER) {
            return command.push(&[b"SET", &account.wallet(), &number(STARTING_COINS)]);
        }
        for counter in Counter::all().filter(|counter| counter.account() == account) {
            counter.clause(command, "SET", &[&number(Counter::START)]);
        }
    }

    fn purses(&self) -> impl Iterator<Item = Purse> + Send {
        self.wallet_holders().map(|account| Purse::wallet(account, STARTING_COINS))
    }

    fn transaction(&self, lane: &mut Lane) -> Call<Job> {
        if lane.bystander {
            let [payer, payee] = bystander_pair(lane);
            let mut call = Call::transaction(lane, payer, Job::default());
            call.charge(payer, 1);
            call.pay(payee, 1);
            return call;
        }
        let width = lane.rng.random_range(1..=self.shape.width);
        let party = self.players.draw_distinct(width as usize, &mut lane.rng);
        let mut call = Call::transaction(lane, party[0], Job::default());
        if lane.rng.random_ratio(self.shape.race_share, 100) {
            self.enter_race(&mut call);
        }
        if lane.rng.random_ratio(self.shape.hot_share, 100) {
            for &counter in self.hot.choose_multiple(&mut lane.rng, self.shape.touches as usize) {
                self.touch(&mut call, counter, self.shape.steps.choose(&mut lane.rng));
            }
        }
        call.charge(party[0], i64::from(width) - 1);
        party[1..].iter().for_each(|&payee| call.pay(payee, 1));
        call
    }

    fn read(&self, lane: &mut Lane, _: u32) -> Call<Job> {
        let job = |kind| Job { kind, ..Job::default() };
        if lane.bystander {
            let pair = bystander_pair(lane);
            return Call::read(pair[0], Command::mget(pair.map(Tag::wallet)), job(JobKind::Pair));
        }
        if lane.rng.random_ratio(self.shape.hot_read_share, 100)
            && let Some(&counter) = self.hot.choose(&mut lane.rng)
        {
            let mut call = Call::read(counter.account(), counter.read(), job(JobKind::Counter));
            call.job.readings.push(self.reading(counter, Step::Read));
            return call;
        }
        let player = self.players.draw(&mut lane.rng);
        Call::read(player, Command::new(&[b"GET", &player.wallet()]), job(JobKind::Wallet))
    }

    fn judge(&self, job: Job, mut reply: Reply, _: &mut Lane) -> Result<Verdict<Job>> {
        match job.kind {
            JobKind::Transaction => return self.judge_transaction(job, reply),
            JobKind::Counter => drop(self.judge_reading(&job.readings[0], &mut reply)?),
            JobKind::Wallet => drop(balance(&mut reply).context("a wallet")?),
            JobKind::Pair => {
                reply.array_of(2)?;
                let sum = balance(&mut reply)? + balance(&mut reply)?;
                ensure!(sum == 2 * STARTING_COINS, "a snapshot saw part of a payment: {sum}");
            }
        }
        Ok(Verdict::Read)
    }

    fn audit(&self, cluster: &Cluster, promises: Promises, findings: &mut Findings) {
        match read_counters(cluster) {
            Ok(values) => {
                findings.add("counters", self.compare_tallies(cluster, &values));
                findings.add("serials", compare_serials(&promises.serials, &values));
            }
            Err(error) => findings.add("counters", Err(error)),
        }
        findings.add("races", find_winners(cluster, &promises));
    }
}

impl Mix {
    fn wallet_holders(&self) -> impl Iterator<Item = Tag> + Send {
        Tag::all(PLAYER, self.dataset.players).chain(Tag::all(BYSTANDER, 2 * BYSTANDER_PAIRS))
    }

    /// Consecutive entries, from all threads, share a race. Its guard is the first clause.
    fn enter_race(&self, call: &mut Call<Job>) {
        let nth = self.race_entries.fetch_add(1, Relaxed) / u64::from(self.shape.racers);
        let race = self.first_race.wrapping_add(nth as u32);
        let key = race_key(race);
        call.clause(&[b"IF", &key, b"ABSENT", b"SET", &key, &number(race), b"GET", &key]);
        call.job.race = Some(race);
    }

    fn touch(&self, call: &mut Call<Job>, counter: Counter, step: Step) {
        let (reading, player, command) =
            (self.reading(counter, step), call.home, &mut call.command);
        match step {
            Step::Guarded => counter.clause(command, "IF", &[b"GE", b"1"]),
            Step::Compare => counter.clause(command, "IF", &[b"EQ", &number(reading.seen)]),
            Step::Unequal => counter.clause(command, "IF", &[b"NE", b"closed"]),
            Step::Set => counter.set_owner(command, &number(player.number)),
            Step::Add | Step::Numbered | Step::Read => {}
        }
        if matches!(step, Step::Add | Step::Guarded | Step::Numbered | Step::Compare) {
            counter.clause(command, "ADD", &[b"-1"]);
            command.push(&[b"HADD", &player.key("tally"), &number(counter.0), b"1"]);
        }
        if matches!(step, Step::Numbered | Step::Compare | Step::Read) {
            counter.clause(command, "GET", &[]);
            call.job.readings.push(reading);
        }
        call.job.compares |= step == Step::Compare;
        call.job.hot |= counter == self.hot[0];
    }

    fn reading(&self, counter: Counter, step: Step) -> Reading {
        Reading { counter, step, seen: self.lowest_seen[counter.0 as usize].load(Relaxed) }
    }

    fn judge_transaction(&self, job: Job, mut reply: Reply) -> Result<Verdict<Job>> {
        let values = match (reply.ending()?, job.race) {
            (Ending::Committed { values }, _) => values,
            (Ending::Guard { clause: 1 }, Some(race)) => {
                return Ok(Verdict::SoldOut { product: race, hot: job.hot });
            }
            (Ending::Guard { .. }, _) if job.compares => return Ok(Verdict::Aborted),
            (Ending::Guard { clause }, _) => bail!("clause {clause} failed, though it was true"),
        };
        let expected = job.race.iter().count() + job.readings.len();
        ensure!(values == expected, "a transaction read {values} values, not {expected}");
        let mut serials = Serials::new();
        if let Some(race) = job.race {
            ensure!(
                reply.integer::<u32>()? == race,
                "the winner of race {race} read another value"
            );
            serials.push((RACE_WON, race));
        }
        for reading in &job.readings {
            let label = if reading.step == Step::Read { PLAIN_READ } else { reading.counter.0 };
            serials.push((label, self.judge_reading(reading, &mut reply)?));
        }
        Ok(Verdict::Committed { hot: job.hot, serials })
    }

    fn judge_reading(&self, reading: &Reading, reply: &mut Reply) -> Result<u32> {
        let (&Reading { counter, step, seen }, value) = (reading, reply.integer::<u32>()?);
        let possible = match step {
            Step::Compare => value == seen - 1,
            Step::Numbered => value < seen,
            _ => value <= seen,
        };
        ensure!(possible, "{step:?} found {value} in {counter:?}, after {seen} had been seen");
        self.lowest_seen[counter.0 as usize].fetch_min(value, Relaxed);
        Ok(value)
    }

    fn compare_tallies(&self, cluster: &Cluster, values: &[u32]) -> Result<String> {
        let taken: Vec<AtomicI64> = values.iter().map(|_| AtomicI64::new(0)).collect();
        let players = Tag::all(PLAYER, self.dataset.players);
        let ask = |player: &Tag| Command::new(&[b"HGETALL", &player.key("tally")]);
        cluster.sweep("reading tallies", Kind::Read, players, ask, |_, mut reply| {
            for _ in 0..reply.array()? / 2 {
                let sum = taken.get(reply.integer::<usize>()?).context("an unknown counter")?;
                sum.fetch_add(reply.integer()?, Relaxed);
            }
            Ok(())
        })?;
        let mut total = 0;
        for ((counter, &value), taken) in Counter::all().zip(values).zip(taken) {
            let (fall, taken) = (i64::from(Counter::START) - i64::from(value), taken.into_inner());
            ensure!(fall == taken, "{counter:?} fell by {fall}, and players took {taken}");
            total += fall;
        }
        Ok(format!("each of {total} units taken is in its taker's tally"))
    }
}

/// The two members of a pair, in either order.
fn bystander_pair(lane: &mut Lane) -> [Tag; 2] {
    let first = lane.rng.random_range(0..2 * BYSTANDER_PAIRS);
    [first, first ^ 1].map(|number| Tag::new(BYSTANDER, number))
}

fn race_key(race: u32) -> Word {
    Tag::new(RACE, race).key("race")
}

fn read_counters(cluster: &Cluster) -> Result<Vec<u32>> {
    let values: Vec<AtomicU32> = Counter::all().map(|_| AtomicU32::new(0)).collect();
    let ask = |counter: &Counter| counter.read();
    cluster.sweep("reading counters", Kind::Read, Counter::all(), ask, |counter, mut reply| {
        let value = reply.integer().with_context(|| format!("{counter:?}"))?;
        values[counter.0 as usize].store(value, Relaxed);
        Ok(())
    })?;
    Ok(values.into_iter().map(AtomicU32::into_inner).collect())
}

/// No serial number is given twice or is below its counter's value, and no race is won twice.
fn compare_serials(serials: &[(u32, u32)], values: &[u32]) -> Result<String> {
    let mut serials: Vec<_> = serials.iter().filter(|(label, _)| *label != PLAIN_READ).collect();
    serials.sort_unstable();
    match serials.windows(2).find(|pair| pair[0] == pair[1]).map(|pair| *pair[0]) {
        Some((RACE_WON, race)) => bail!("race {race} had two winners"),
        Some((counter, serial)) => bail!("{:?} gave out {serial} twice", Counter(counter)),
        None => {}
    }
    for &&(label, serial) in &serials {
        let reached = values.get(label as usize).is_none_or(|&value| value <= serial);
        ensure!(reached, "{:?} gave out {serial}, which it has not reached", Counter(label));
    }
    Ok(format!("each of {} serial numbers and prizes was given out once", serials.len()))
}

/// Every race that somebody was told they had won or lost has its key.
fn find_winners(cluster: &Cluster, promises: &Promises) -> Result<String> {
    let mut races = promises.sold_out.clone();
    races.extend(promises.serials.iter().filter(|serial| serial.0 == RACE_WON).map(|won| won.1));
    let ask = |&&race: &&u32| Command::new(&[b"GET", &race_key(race)]);
    cluster.sweep("reading races", Kind::Read, races.iter(), ask, |race, mut reply| {
        ensure!(reply.optional()?.is_some(), "race {race} was decided, and has no winner");
        Ok(())
    })?;
    Ok(format!("each of {} has a winner", races.len()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_serial_number_or_a_prize_given_twice_is_caught() {
        let fine = [(0, 9), (1, 9), (PLAIN_READ, 9), (PLAIN_READ, 9), (RACE_WON, 9)];
        assert!(compare_serials(&fine, &[9, 8]).is_ok());
        assert!(compare_serials(&fine, &[10, 8]).is_err());
        assert!(compare_serials(&[(0, 9), (1, 9), (0, 9)], &[9, 8]).is_err());
        assert!(compare_serials(&[(RACE_WON, 4), (RACE_WON, 4)], &[9, 8]).is_err());
    }
}
