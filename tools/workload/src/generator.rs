//! One thread of a run.
//!
//! In an open loop, requests arrive at random (Poisson) times whatever the cluster is doing, and each
//! one's latency runs from that time to its final answer: waiting for a connection, resends and all.
//! In a closed loop, each worker's next request arrives when its last one ends.
//!
//! Past capacity some requests must be dropped, or no server could ever catch up. [`RetryPolicy`]
//! says which: those that were refused, that found no connection, or that went unanswered for long.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::mpsc::Sender,
    time::{Duration, Instant},
};

use anyhow::Result;
use rand::{Rng, rngs::SmallRng};
use rand_distr::Exp1;

use crate::{
    args::{Options, Surge},
    economy::{Call, Economy, Lane, Pace, Verdict},
    measure::Second,
    record::{Entry, Id},
    wire::{Kind, Pool, Reply, Request},
};

const SECOND: Duration = Duration::from_secs(1);
/// How long after the end of a run its persistent clients go on resending.
const PERSISTENCE: Duration = Duration::from_secs(30);
/// One refused ID in this many is recorded, so that `check` can see that it had no effect.
const REFUSALS_PER_SAMPLE: u32 = 64;

#[derive(Clone, Copy)]
pub struct Schedule {
    pub start: Instant,
    pub seconds: u32,
    /// An arrival that is noticed later than this counts towards voiding the run.
    pub late_after: Duration,
    pub pace: Pace,
    pub retries: RetryPolicy,
    /// The transactions a second that this thread and its peers offer together, in an open loop.
    pub rate: u32,
    /// Its seconds are counted from `start`.
    pub surge: Option<Surge>,
    pub threads: usize,
    /// This thread's workers, in a closed loop.
    pub workers: usize,
}

impl Schedule {
    /// This thread's transactions a second at the given time.
    fn rate_at(&self, time: Instant) -> f64 {
        let second = (time - self.start).as_secs() as u32;
        let surge = self.surge.filter(|surge| (surge.start..surge.end()).contains(&second));
        f64::from(surge.map_or(self.rate, |surge| surge.rate)) / self.threads as f64
    }
}

/// When a client drops a request.
#[derive(Clone, Copy)]
pub struct RetryPolicy {
    give_up_after: Duration,
    pool_timeout: Option<Duration>,
    refusals: Option<u32>,
    /// One request in this many is exempt from all of the above.
    persistent: Option<u32>,
}

impl RetryPolicy {
    pub fn new(options: &Options) -> RetryPolicy {
        RetryPolicy {
            give_up_after: Duration::from_secs(options.give_up.into()),
            pool_timeout: options.pool_timeout.map(Duration::from_millis),
            refusals: options.refusals,
            persistent: options.persistent,
        }
    }
}

/// A transaction or a read, from its arrival to its final answer.
#[derive(Clone, Copy)]
struct Arrival {
    at: Instant,
    /// Which of the reads after a transaction this is, or none for the transaction.
    read: Option<u32>,
    /// Whether its client resends it until it is served.
    persistent: bool,
}

pub struct Errand<J> {
    arrival: Arrival,
    id: Option<Id>,
    job: J,
}

pub struct Generator<'a, E: Economy> {
    economy: &'a E,
    lane: Lane,
    schedule: Schedule,
    next_arrival: Instant,
    /// Arrivals waiting for room in the pool, by kind. None waits beyond `give_up_after`.
    backlogs: [VecDeque<Arrival>; 2],
    /// Requests that are submitted whether or not the pool has room.
    sequels: Vec<(Arrival, Call<E::Job>)>,
    sold_out: BTreeSet<u32>,
    second: Second,
    seconds_sent: u32,
}

impl<'a, E: Economy> Generator<'a, E> {
    pub fn new(economy: &'a E, lane: Lane, schedule: Schedule) -> Self {
        Generator {
            economy,
            lane,
            schedule,
            next_arrival: schedule.start,
            backlogs: Default::default(),
            sequels: Vec::new(),
            sold_out: BTreeSet::new(),
            second: Second::default(),
            seconds_sent: 0,
        }
    }

    /// Sends each second's tally as it ends, and returns the tally of what finished after the last.
    pub fn run(
        mut self,
        mut pool: Pool<Errand<E::Job>>,
        tallies: Sender<Second>,
    ) -> Result<Second> {
        while Instant::now() < self.schedule.start {
            pool.turn(Some(self.schedule.start), |_, _, _| unreachable!("nothing was sent"))?;
        }
        pool.take_waited();
        if self.schedule.pace.closed_loop {
            let first = Arrival { at: self.schedule.start, read: None, persistent: false };
            (0..self.schedule.workers).for_each(|_| self.enqueue(first));
            self.next_arrival = self.end();
        }
        loop {
            let now = Instant::now();
            while self.seconds_sent < self.schedule.seconds && now >= self.second_began() + SECOND {
                self.second.note_busy(SECOND.saturating_sub(pool.take_waited()));
                self.seconds_sent += 1;
                tallies.send(std::mem::take(&mut self.second))?;
                self.lane.recorder.flush()?;
            }
            self.admit_arrivals(now);
            self.feed(&mut pool, now);
            if now >= self.end() && pool.is_finished() {
                self.lane.recorder.flush()?;
                return Ok(self.second);
            }
            let mut recorded = Ok(());
            let wake_at =
                (now < self.end()).then(|| self.next_arrival.min(self.second_began() + SECOND));
            pool.turn(wake_at, |request, reply, now| {
                if let Err(error) = self.conclude(request, reply, now) {
                    recorded = Err(error);
                }
            })?;
            recorded?;
            pool.take_refusal_latencies().for_each(|latency| self.second.note_refusal(latency));
        }
    }

    fn admit_arrivals(&mut self, now: Instant) {
        let Pace { reads_per_transaction, burst, .. } = self.schedule.pace;
        let kinds = 1 + reads_per_transaction;
        while self.next_arrival <= now && self.next_arrival < self.end() {
            let at = self.next_arrival;
            for _ in 0..burst {
                self.second.counts.late += u64::from(now - at > self.schedule.late_after);
                let read = self.lane.rng.random_range(0..kinds).checked_sub(1);
                let odds = self.schedule.retries.persistent;
                let persistent = odds.is_some_and(|odds| self.lane.rng.random_ratio(1, odds));
                self.enqueue(Arrival { at, read, persistent });
            }
            let bursts = self.schedule.rate_at(at) * f64::from(kinds) / f64::from(burst);
            self.next_arrival += gap(bursts, &mut self.lane.rng);
        }
    }

    fn enqueue(&mut self, arrival: Arrival) {
        self.second.counts.requests += 1;
        if arrival.persistent {
            let call = self.build(arrival);
            self.sequels.push((arrival, call));
        } else {
            self.backlogs[arrival.kind() as usize].push_back(arrival);
        }
    }

    fn build(&mut self, arrival: Arrival) -> Call<E::Job> {
        match arrival.read {
            None => self.economy.transaction(&mut self.lane),
            Some(nth) => self.economy.read(&mut self.lane, nth),
        }
    }

    /// Requests are built only when the pool has room, so a backlog ties up no items.
    fn feed(&mut self, pool: &mut Pool<Errand<E::Job>>, now: Instant) {
        while let Some((arrival, call)) = self.sequels.pop() {
            match self.deadline(arrival) <= now {
                true => self.give_up(arrival, now),
                false => self.submit(pool, arrival, call, now),
            }
        }
        [Kind::Write, Kind::Read].into_iter().for_each(|kind| self.drop_overdue(kind, now));
        // Oldest first, so that on shared connections neither kind crowds the other out.
        while let Some(&arrival) = (self.backlogs.iter().filter_map(VecDeque::front))
            .filter(|arrival| pool.has_room(arrival.kind()))
            .min_by_key(|arrival| arrival.at)
        {
            self.backlogs[arrival.kind() as usize].pop_front();
            let call = self.build(arrival);
            self.submit(pool, arrival, call, now);
        }
    }

    fn drop_overdue(&mut self, kind: Kind, now: Instant) {
        let RetryPolicy { give_up_after, pool_timeout, .. } = self.schedule.retries;
        let older_than = |age| move |arrival: &mut Arrival| now - arrival.at >= age;
        while let Some(timeout) = pool_timeout
            && let Some(arrival) = self.backlogs[kind as usize].pop_front_if(older_than(timeout))
        {
            self.second.counts.unsent += 1;
            self.follow(arrival, now);
        }
        let overdue = older_than(give_up_after);
        while let Some(arrival) = self.backlogs[kind as usize].pop_front_if(overdue) {
            self.give_up(arrival, now);
        }
    }

    fn submit(
        &self,
        pool: &mut Pool<Errand<E::Job>>,
        arrival: Arrival,
        call: Call<E::Job>,
        now: Instant,
    ) {
        let Call { command, id, job, .. } = call;
        let kind = if id.is_some() { Kind::Write } else { Kind::Read };
        let purpose = Errand { arrival, id, job };
        let mut request = Request::new(kind, command, self.deadline(arrival), purpose);
        request.is_persistent = arrival.persistent;
        if let Some(refusals) = self.schedule.retries.refusals.filter(|_| !arrival.persistent) {
            request.refusals_left = refusals;
        }
        pool.submit(request, now);
    }

    fn deadline(&self, arrival: Arrival) -> Instant {
        match arrival.persistent {
            true => self.end() + PERSISTENCE,
            false => arrival.at + self.schedule.retries.give_up_after,
        }
    }

    /// Judges a request's last reply, if it got one. Fails only if the record cannot be written.
    fn conclude(
        &mut self,
        request: Request<Errand<E::Job>>,
        reply: Option<Reply>,
        now: Instant,
    ) -> Result<()> {
        let Errand { arrival, id, job } = request.purpose;
        self.second.counts.resends += u64::from(request.resends);
        let Some(reply) = reply else {
            let entry = self.abandon(id, job, request.in_doubt);
            if request.refusals_left == 0 {
                self.second.counts.refused += 1;
                self.follow(arrival, now);
            } else {
                self.give_up(arrival, now);
            }
            return entry.map_or(Ok(()), |entry| self.lane.recorder.note(&entry));
        };
        let verdict = self.judge(job, reply);
        let (answered, into_second) = (verdict.is_some(), now - self.second_began());
        let entry = match verdict {
            Some(Verdict::Committed { hot, serials }) => {
                self.second.note_commit(into_second, hot);
                id.map(|id| Entry::Committed(id, serials))
            }
            Some(Verdict::SoldOut { product, hot }) => {
                self.second.note_sold_out(into_second, hot);
                self.sold_out.insert(product).then_some(Entry::SoldOut { product })
            }
            Some(Verdict::Aborted) => {
                self.second.counts.aborted += 1;
                None
            }
            Some(Verdict::Read) => {
                self.second.counts.reads += 1;
                None
            }
            Some(Verdict::Continue { call, conflict }) => {
                self.second.counts.conflicts += u64::from(conflict);
                self.sequels.push((arrival, call));
                return Ok(());
            }
            None => id.map(Entry::InDoubt),
        };
        self.finish(arrival, answered, now);
        entry.map_or(Ok(()), |entry| self.lane.recorder.note(&entry))
    }

    /// Returns what to record about a request that ends with no final reply.
    fn abandon(&mut self, id: Option<Id>, job: E::Job, in_doubt: bool) -> Option<Entry> {
        if in_doubt {
            return id.map(Entry::InDoubt);
        }
        self.economy.withdraw(job);
        id.filter(|_| rand::random_ratio(1, REFUSALS_PER_SAMPLE)).map(Entry::Refused)
    }

    /// No verdict means a failure, which has been tallied.
    fn judge(&mut self, job: E::Job, reply: Reply) -> Option<Verdict<E::Job>> {
        if let Some(line) = reply.error() {
            self.second.note_error(line);
            return None;
        }
        let verdict = self.economy.judge(job, reply, &mut self.lane);
        verdict.map_err(|wrong| self.second.note_wrong_answer(format!("{wrong:#}"))).ok()
    }

    fn give_up(&mut self, arrival: Arrival, now: Instant) {
        self.second.counts.gave_up += 1;
        self.finish(arrival, false, now);
    }

    /// Failures enter the latencies too, so that giving up cannot improve a percentile.
    fn finish(&mut self, arrival: Arrival, answered: bool, now: Instant) {
        self.second.note_latency(arrival.kind(), now - arrival.at, answered);
        if arrival.persistent {
            self.second.note_persistent(now - arrival.at, answered);
        }
        self.follow(arrival, now);
    }

    /// In a closed loop, starts the worker's next request.
    fn follow(&mut self, arrival: Arrival, now: Instant) {
        if self.schedule.pace.closed_loop && now < self.end() {
            let next = arrival.read.map_or(0, |nth| nth + 1);
            self.enqueue(Arrival {
                at: now,
                read: (next < self.schedule.pace.reads_per_transaction).then_some(next),
                persistent: false,
            });
        }
    }

    fn second_began(&self) -> Instant {
        self.schedule.start + SECOND * self.seconds_sent
    }

    fn end(&self) -> Instant {
        self.schedule.start + SECOND * self.schedule.seconds
    }
}

impl Arrival {
    fn kind(self) -> Kind {
        if self.read.is_some() { Kind::Read } else { Kind::Write }
    }
}

fn gap(per_second: f64, rng: &mut SmallRng) -> Duration {
    Duration::from_secs_f64(rng.sample::<f64, _>(Exp1) / per_second)
}
