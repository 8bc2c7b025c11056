//! Clients that do not wait for each other, and that resend after a second of silence.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use tallyport_model::{
    GroupId, SlotMap,
    request::{Answer, Outcome, Request},
};

use super::traffic::Traffic;
use crate::{
    cluster::{Cluster, Notice},
    promise::{Promise, Verdict},
    rng::{SeededRng, Time, millis, seconds},
};

const RESEND_AFTER: Duration = seconds(1);
const GIVE_UP_AFTER: Duration = seconds(3);
const PLAYERS_GIVE_UP_AFTER: Duration = seconds(4);
const PLAYERS_FIRST_BACKOFF: Duration = millis(5);
const BACKOFF: Duration = millis(100);
/// In a surge, one client in this many resends until it is served. The others leave when they are
/// refused.
const PERSISTENT_ODDS: usize = 200;

/// How the requests of the run's pattern arrive.
#[derive(Debug, Clone, Copy)]
pub enum Load {
    /// So many a second, at random times, whatever the cluster is doing. Few of them resend.
    Open(f64),
    /// The same, but each is resent until it is served, so a stall leaves a backlog.
    Resent(f64),
    /// So many at once. Each is resent until it is served, and then followed by another.
    Closed(usize),
    /// So many a second, from [players](Kind::Player).
    #[cfg_attr(not(test), expect(dead_code, reason = "no seed draws it"))]
    Routed(f64),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    /// It leaves when it is refused, or after three seconds.
    Impatient,
    /// It resends until it is served.
    Persistent,
    /// It does the same, and needs none of the pattern's keys.
    Bystander,
    /// It goes to the leader of its last key, resends a refusal within milliseconds and then ever more
    /// slowly, and leaves after four seconds.
    Player,
}

/// One request, however many copies of it are sent.
pub struct Client {
    /// The request is kept for as long as the client waits.
    request: Option<Request>,
    pub kind: Kind,
    pub arrived: Time,
    /// When it got a final answer.
    pub served: Option<Time>,
    has_committed: bool,
    copies: u32,
    /// When it next sends a copy, unless it is answered first.
    send_at: Time,
}

impl Client {
    pub fn latency(&self) -> Option<Duration> {
        Some(self.served? - self.arrived)
    }
}

pub struct Clients {
    /// In the order of their arrival.
    pub all: Vec<Client>,
    /// How many clients of the pattern have arrived, and how many of them are waiting.
    pub arrivals: usize,
    pub waiting: usize,
    /// Bystanders a second.
    pub bystander_rate: f64,
    /// If it is not zero, the bystanders are a job of low priority, with so many requests always under way.
    pub job_callers: usize,
    bystanders_waiting: usize,
    /// A machine that clients no longer call, although it runs.
    pub avoided: Option<usize>,
    /// Whether players go to any machine, for want of the map.
    pub are_routes_unknown: bool,
    /// Who led each shard when players last asked.
    routes: Option<(SlotMap, BTreeMap<GroupId, usize>)>,
    traffic: Traffic,
    rng: SeededRng,
    /// Which client made each call that is unanswered.
    callers: BTreeMap<usize, usize>,
    /// The `send_at` of each client that is waiting.
    timers: BTreeSet<(Time, usize)>,
}

impl Clients {
    pub fn new(traffic: Traffic, rng: SeededRng) -> Clients {
        let (all, callers, timers) = Default::default();
        let (arrivals, waiting, bystander_rate, avoided) = Default::default();
        let (job_callers, bystanders_waiting) = (0, 0);
        Clients {
            all,
            arrivals,
            waiting,
            bystander_rate,
            job_callers,
            bystanders_waiting,
            avoided,
            are_routes_unknown: false,
            routes: None,
            traffic,
            rng,
            callers,
            timers,
        }
    }

    /// Runs the cluster for this long under this load.
    pub fn offer(&mut self, load: Load, length: Duration, cluster: &mut Cluster) -> Verdict {
        let end = cluster.now + length;
        let mut machines = cluster.running();
        machines.retain(|&machine| Some(machine) != self.avoided);
        let rate = match load {
            Load::Open(rate) | Load::Resent(rate) | Load::Routed(rate) => rate,
            Load::Closed(_) => 0.0,
        };
        if matches!(load, Load::Routed(_)) && !self.are_routes_unknown {
            let slots = cluster.map.as_ref().expect("it has formed").slots_with(u16::MAX);
            let leaders = cluster.leaders().into_iter().map(|(shard, it)| (shard, it.0));
            self.routes = Some((slots, leaders.collect()));
        }
        let mut next_arrival = self.after_gap(cluster.now, rate);
        let mut next_bystander = self.after_gap(cluster.now, self.bystander_rate);
        while cluster.now < end {
            while next_arrival <= cluster.now {
                let kind = match load {
                    Load::Routed(_) => Kind::Player,
                    Load::Open(_) if self.rng.below(PERSISTENT_ODDS) > 0 => Kind::Impatient,
                    _ => Kind::Persistent,
                };
                self.arrive(cluster.now, kind);
                next_arrival = self.after_gap(next_arrival, rate);
            }
            while next_bystander <= cluster.now {
                self.arrive(cluster.now, Kind::Bystander);
                next_bystander = self.after_gap(next_bystander, self.bystander_rate);
            }
            while matches!(load, Load::Closed(most) if self.waiting < most) {
                self.arrive(cluster.now, Kind::Persistent);
            }
            while self.bystanders_waiting < self.job_callers {
                self.arrive(cluster.now, Kind::Bystander);
            }
            while let Some(&(due, client)) = self.timers.first().filter(|it| it.0 <= cluster.now) {
                self.timers.remove(&(due, client));
                self.send(client, &machines, cluster);
            }
            let next_timer = self.timers.first().map_or(Time::NEVER, |&(due, _)| due);
            cluster.step(end.min(next_arrival).min(next_bystander).min(next_timer))?;
            while let Some(notice) = cluster.notices.pop_front() {
                self.react(notice, cluster)?;
            }
        }
        Ok(())
    }

    pub fn arrived_in(&self, span: &Range<Time>) -> &[Client] {
        let first_from = |time| self.all.partition_point(|client| client.arrived < time);
        &self.all[first_from(span.start)..first_from(span.end)]
    }

    /// The latencies of the pattern's clients who were served within this time, shortest first.
    pub fn latencies_of_served(&self, span: &Range<Time>) -> Vec<Duration> {
        let of_pattern = self.all.iter().filter(|client| client.kind != Kind::Bystander);
        let served = of_pattern.filter(|client| client.served.is_some_and(|at| span.contains(&at)));
        let mut latencies: Vec<_> = served.filter_map(Client::latency).collect();
        latencies.sort_unstable();
        latencies
    }

    /// How many of the pattern's clients were served in each second of this time.
    pub fn goodput(&self, span: &Range<Time>) -> f64 {
        self.latencies_of_served(span).len() as f64 / (span.end - span.start).as_secs_f64()
    }

    /// How many of them were told of a commit in each second. The losers of a race are not.
    pub fn commit_rate(&self, span: &Range<Time>) -> f64 {
        let winners = self.all.iter().filter(|it| it.kind != Kind::Bystander && it.has_committed);
        let commits = winners.filter(|it| it.served.is_some_and(|at| span.contains(&at))).count();
        commits as f64 / (span.end - span.start).as_secs_f64()
    }

    pub fn describe(&self, span: &Range<Time>) -> String {
        let (rate, latencies) = (self.goodput(span), self.latencies_of_served(span));
        let [p50, p99] = [50, 99].map(|percent| percentile(&latencies, percent));
        let rates = format!("goodput {rate:.0}/s, commits {:.0}/s", self.commit_rate(span));
        format!("{rates}, p50 {p50:.0?}, p99 {p99:.0?}, {} waiting", self.waiting)
    }

    /// The gap is uniform, since a logarithm may round differently from one machine to the next.
    fn after_gap(&mut self, time: Time, rate: f64) -> Time {
        if rate == 0.0 {
            return Time::NEVER;
        }
        time + self.rng.up_to(Duration::from_secs_f64(2.0 / rate))
    }

    fn arrive(&mut self, now: Time, kind: Kind) {
        let request = if kind == Kind::Bystander {
            self.bystanders_waiting += 1;
            self.traffic.next_of_bystander()
        } else {
            (self.arrivals, self.waiting) = (self.arrivals + 1, self.waiting + 1);
            self.traffic.next()
        };
        self.timers.insert((now, self.all.len()));
        let request = Some(request);
        let (served, has_committed) = (None, false);
        let (arrived, send_at) = (now, now);
        self.all.push(Client { request, kind, arrived, served, has_committed, copies: 0, send_at });
    }

    fn send(&mut self, number: usize, machines: &[usize], cluster: &mut Cluster) {
        let client = &mut self.all[number];
        let waited = cluster.now - client.arrived;
        if client.kind == Kind::Impatient && waited >= GIVE_UP_AFTER
            || client.kind == Kind::Player && waited >= PLAYERS_GIVE_UP_AFTER
        {
            return self.leave(number);
        }
        client.copies += 1;
        let request = client.request.clone().expect("only a client that waits has a timer");
        cluster.is_low_priority = self.job_callers > 0 && client.kind == Kind::Bystander;
        let leader = match (&self.routes, &request) {
            (Some((slots, leaders)), Request::Read(steps) | Request::Write { steps, .. }) => {
                steps.iter().last().and_then(|step| leaders.get(&slots.owner(step.slot())).copied())
            }
            _ => None,
        };
        let machine =
            leader.filter(|it| machines.contains(it)).unwrap_or_else(|| self.rng.pick(machines));
        self.callers.insert(cluster.request(machine, request), number);
        cluster.is_low_priority = false;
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
        let caller = self.callers.remove(&call);
        let Some(number) = caller.filter(|&it| self.all[it].request.is_some()) else {
            return Ok(());
        };
        match cluster.history.calls[call].answer() {
            Some(answer @ (Answer::Final(_) | Answer::Snapshot { .. })) => {
                self.all[number].has_committed =
                    matches!(answer, Answer::Final(Outcome::Committed { .. }));
                self.all[number].served = Some(cluster.now);
                self.leave(number);
            }
            Some(Answer::Overloaded) if self.all[number].kind == Kind::Impatient => {
                self.leave(number)
            }
            _ => {
                let pause = match self.all[number] {
                    Client { kind: Kind::Player, copies, .. } => {
                        let half = PLAYERS_FIRST_BACKOFF * (1 << (copies - 1).min(6)) / 2;
                        half + self.rng.up_to(half)
                    }
                    _ => BACKOFF / 2 + self.rng.up_to(BACKOFF),
                };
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
        let client = &mut self.all[number];
        self.timers.remove(&(client.send_at, number));
        client.request = None;
        self.waiting -= usize::from(client.kind != Kind::Bystander);
        self.bystanders_waiting -= usize::from(client.kind == Kind::Bystander);
    }
}

/// Of latencies that are sorted.
pub fn percentile(latencies: &[Duration], percent: usize) -> Duration {
    latencies.get(latencies.len() * percent / 100).copied().unwrap_or_default()
}

/// The share of these clients who were served within this time of arriving.
pub fn share_served_within<'a>(clients: impl Iterator<Item = &'a Client>, limit: Duration) -> f64 {
    let (mut prompt, mut all) = (0, 0);
    for client in clients {
        prompt += u32::from(client.latency().is_some_and(|latency| latency <= limit));
        all += 1;
    }
    f64::from(prompt) / f64::from(all)
}
