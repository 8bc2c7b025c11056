//! Clients that do not wait for each other, and that resend after a second of silence.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use tallyport_model::request::{Answer, Request};

use super::traffic::Traffic;
use crate::{
    cluster::{Cluster, Notice},
    dice::{Dice, Time, millis, seconds},
    promise::{Promise, Verdict},
};

const RESEND_AFTER: Duration = seconds(1);
const GIVE_UP_AFTER: Duration = seconds(3);
const BACKOFF: Duration = millis(100);
/// One client in this many resends until it is served. The others leave when they are refused.
const PERSISTENT_ODDS: usize = 200;

/// How requests arrive.
#[derive(Debug, Clone, Copy)]
pub enum Load {
    /// So many a second, at random times, whatever the cluster is doing.
    Open(f64),
    /// So many at once. Each is resent until it is served, and then followed by another.
    Closed(usize),
}

/// One request, however many copies of it are sent.
pub struct Client {
    request: Request,
    pub arrived: Time,
    pub is_persistent: bool,
    /// When it got a final answer.
    pub served: Option<Time>,
    is_waiting: bool,
    /// When it next sends a copy, unless it is answered first.
    send_at: Time,
}

pub struct Clients {
    pub all: Vec<Client>,
    traffic: Traffic,
    dice: Dice,
    pub waiting: usize,
    /// Which client made each call that is unanswered.
    callers: BTreeMap<usize, usize>,
    /// The `send_at` of each client that is waiting.
    timers: BTreeSet<(Time, usize)>,
}

impl Clients {
    pub fn new(traffic: Traffic, dice: Dice) -> Clients {
        let (callers, timers) = Default::default();
        Clients { all: Vec::new(), traffic, dice, waiting: 0, callers, timers }
    }

    /// Runs the cluster for this long under this load.
    pub fn offer(&mut self, load: Load, length: Duration, cluster: &mut Cluster) -> Verdict {
        let end = cluster.now + length;
        let mut next_arrival = cluster.now + self.gap(load);
        while cluster.now < end {
            while next_arrival <= cluster.now {
                let is_persistent = self.dice.below(PERSISTENT_ODDS) == 0;
                self.arrive(cluster.now, is_persistent);
                next_arrival = next_arrival + self.gap(load);
            }
            while matches!(load, Load::Closed(most) if self.waiting < most) {
                self.arrive(cluster.now, true);
            }
            while let Some(&(due, client)) = self.timers.first().filter(|it| it.0 <= cluster.now) {
                self.timers.remove(&(due, client));
                self.send(client, cluster);
            }
            let next_timer = self.timers.first().map_or(Time::NEVER, |&(due, _)| due);
            cluster.step(end.min(next_arrival).min(next_timer))?;
            while let Some(notice) = cluster.notices.pop_front() {
                self.react(notice, cluster)?;
            }
        }
        Ok(())
    }

    /// How those fared who were served within this time.
    pub fn describe(&self, span: &Range<Time>) -> String {
        let wait = |it: &Client| Some(it.served.filter(|at| span.contains(at))? - it.arrived);
        let mut waits: Vec<_> = self.all.iter().filter_map(wait).collect();
        waits.sort_unstable();
        let rate = waits.len() as f64 / (span.end - span.start).as_secs_f64();
        let [p50, p99] =
            [50, 99].map(|it| waits.get(waits.len() * it / 100).copied().unwrap_or_default());
        format!("goodput {rate:.0}/s, p50 {p50:.0?}, p99 {p99:.0?}, {} waiting", self.waiting)
    }

    fn gap(&mut self, load: Load) -> Duration {
        match load {
            // Uniform, since a logarithm may round differently from one machine to the next.
            Load::Open(rate) => self.dice.up_to(Duration::from_secs_f64(2.0 / rate)),
            Load::Closed(_) => seconds(3600),
        }
    }

    fn arrive(&mut self, now: Time, is_persistent: bool) {
        self.timers.insert((now, self.all.len()));
        self.waiting += 1;
        self.all.push(Client {
            request: self.traffic.next(),
            arrived: now,
            is_persistent,
            served: None,
            is_waiting: true,
            send_at: now,
        });
    }

    fn send(&mut self, number: usize, cluster: &mut Cluster) {
        let client = &self.all[number];
        if !client.is_persistent && cluster.now - client.arrived >= GIVE_UP_AFTER {
            return self.leave(number);
        }
        let machine = self.dice.pick(&cluster.running());
        self.callers.insert(cluster.request(machine, client.request.clone()), number);
        self.send_again_at(number, cluster.now + RESEND_AFTER);
    }

    fn react(&mut self, notice: Notice, cluster: &Cluster) -> Verdict {
        let call = match notice {
            Notice::Ended(call) => call,
            Notice::Exited(machine, stop) => {
                return Err(Promise::Recovers.broken(format!("m{machine} exits: {stop:?}")));
            }
            _ => return Ok(()),
        };
        let Some(number) = self.callers.remove(&call).filter(|&it| self.all[it].is_waiting) else {
            return Ok(());
        };
        match cluster.history.calls[call].answer() {
            Some(Answer::Final(_) | Answer::Snapshot { .. }) => {
                self.all[number].served = Some(cluster.now);
                self.leave(number);
            }
            Some(Answer::Overloaded) if !self.all[number].is_persistent => self.leave(number),
            _ => {
                let pause = BACKOFF / 2 + self.dice.up_to(BACKOFF);
                self.send_again_at(number, cluster.now + pause);
            }
        }
        Ok(())
    }

    fn send_again_at(&mut self, number: usize, time: Time) {
        self.timers.remove(&(std::mem::replace(&mut self.all[number].send_at, time), number));
        self.timers.insert((time, number));
    }

    fn leave(&mut self, number: usize) {
        self.timers.remove(&(self.all[number].send_at, number));
        self.all[number].is_waiting = false;
        self.waiting -= 1;
    }
}
