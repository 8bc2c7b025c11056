//! One thread of a run.
//!
//! In an open loop, requests arrive at random (Poisson) times whatever the cluster is doing, and each
//! one's latency runs from that time to its final answer: waiting for a connection, resends and all.
//! In a closed loop, each worker's next request arrives when its last one ends.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::mpsc::Sender,
    time::{Duration, Instant},
};

use anyhow::Result;
use rand::{Rng, rngs::SmallRng};
use rand_distr::Exp1;
use tallyport_model::Slot;

use crate::{
    economy::{Call, Economy, Lane, Verdict},
    measure::Second,
    record::{Entry, Id},
    wire::{Kind, Leaders, Pool, Reply, Request},
};

/// An arrival that is noticed later than this counts towards voiding the run.
const LATE: Duration = Duration::from_millis(5);
const SECOND: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub struct Schedule {
    pub start: Instant,
    pub seconds: u32,
    pub give_up_after: Duration,
    pub reads_per_transaction: u32,
    /// This thread's transactions a second, in an open loop.
    pub rate: f64,
    /// This thread's workers, in a closed loop.
    pub workers: usize,
}

/// A transaction or a read, from its arrival to its final answer.
#[derive(Clone, Copy)]
struct Arrival {
    at: Instant,
    /// Which of the reads after a transaction this is, or none for the transaction.
    read: Option<u32>,
}

pub struct Errand<J> {
    arrival: Arrival,
    id: Option<Id>,
    job: J,
}

pub struct Generator<'a, E: Economy> {
    economy: &'a E,
    leaders: Option<&'a Leaders>,
    lane: Lane,
    schedule: Schedule,
    next_arrival: Instant,
    /// Arrivals waiting for room in the pool, by kind. None waits beyond `give_up_after`.
    backlogs: [VecDeque<Arrival>; 2],
    sequels: Vec<(Arrival, Call<E::Job>)>,
    sold_out: BTreeSet<u32>,
    second: Second,
    seconds_sent: u32,
}

impl<'a, E: Economy> Generator<'a, E> {
    pub fn new(
        economy: &'a E,
        leaders: Option<&'a Leaders>,
        lane: Lane,
        schedule: Schedule,
    ) -> Self {
        Generator {
            economy,
            leaders,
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
        if E::PACE.closed_loop {
            let first = Arrival { at: self.schedule.start, read: None };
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
            if now >= self.end() && pool.is_empty() {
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
        }
    }

    fn admit_arrivals(&mut self, now: Instant) {
        let kinds = 1 + self.schedule.reads_per_transaction;
        while self.next_arrival <= now && self.next_arrival < self.end() {
            let at = self.next_arrival;
            self.second.counts.late += u64::from(now - at > LATE);
            let read = self.lane.rng.random_range(0..kinds).checked_sub(1);
            self.enqueue(Arrival { at, read });
            self.next_arrival += gap(self.schedule.rate * f64::from(kinds), &mut self.lane.rng);
        }
    }

    fn enqueue(&mut self, arrival: Arrival) {
        self.second.counts.requests += 1;
        self.backlogs[arrival.kind() as usize].push_back(arrival);
    }

    /// Requests are built only when the pool has room, so a backlog ties up no items.
    fn feed(&mut self, pool: &mut Pool<Errand<E::Job>>, now: Instant) {
        let patience = self.schedule.give_up_after;
        let overdue = |arrival: &mut Arrival| now - arrival.at >= patience;
        while let Some((mut arrival, call)) = self.sequels.pop() {
            match overdue(&mut arrival) {
                true => self.give_up(arrival, now),
                false => self.submit(pool, arrival, call, now),
            }
        }
        for kind in [Kind::Write, Kind::Read] {
            while let Some(arrival) = self.backlogs[kind as usize].pop_front_if(overdue) {
                self.give_up(arrival, now);
            }
            while let Some(arrival) =
                self.backlogs[kind as usize].pop_front_if(|_| pool.has_room(kind))
            {
                let call = match arrival.read {
                    None => self.economy.transaction(&mut self.lane),
                    Some(nth) => self.economy.read(&mut self.lane, nth),
                };
                self.submit(pool, arrival, call, now);
            }
        }
    }

    fn submit(
        &self,
        pool: &mut Pool<Errand<E::Job>>,
        arrival: Arrival,
        call: Call<E::Job>,
        now: Instant,
    ) {
        let Call { command, home, id, job } = call;
        let kind = if id.is_some() { Kind::Write } else { Kind::Read };
        let deadline = arrival.at + self.schedule.give_up_after;
        let host = self.leaders.and_then(|leaders| leaders.host(Slot::of(&home.braced())));
        let purpose = Errand { arrival, id, job };
        pool.submit(Request { kind, command, deadline, resends: 0, purpose }, host, now);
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
        if let Some(leaders) = self.leaders.filter(|_| request.resends > 0) {
            leaders.doubt();
        }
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

    /// No verdict means a failure, which has been tallied.
    fn judge(&mut self, job: E::Job, reply: Option<Reply>) -> Option<Verdict<E::Job>> {
        let Some(reply) = reply else {
            self.second.counts.gave_up += 1;
            return None;
        };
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
        if E::PACE.closed_loop && now < self.end() {
            let next = arrival.read.map_or(0, |nth| nth + 1);
            self.enqueue(Arrival {
                at: now,
                read: (next < self.schedule.reads_per_transaction).then_some(next),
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
