//! A liveness check: goodput must hold while a cluster is offered too much, those who need none of
//! the hot keys must still be served, and latency must recover afterwards. Goodput is the requests a
//! second that get a final answer while their clients still want one.
//!
//! A closed loop, which cannot overload anything, first measures the cluster's capacity for the
//! seed's traffic, which must reach that pattern's floor. Open-loop clients then surge past it, or
//! go on at 70% of it through a stall. The tuning is a real server's. Only the cores are slower, so
//! that a few thousand requests a second are too many. Every answer is checked, as in any other run.
//!
//! A run that is too slow in any way breaks [`Promise::Goodput`]. That is reported only once the run
//! has gone on to its end and has kept every other promise.

mod clients;
#[cfg(test)]
mod congestion;
#[cfg(test)]
mod node_loss;
#[cfg(test)]
mod one_queue;
mod scenario;
#[cfg(test)]
mod stolen_cores;
mod traffic;
mod usage;
#[cfg(test)]
mod weak_nodes;

use std::{fmt, ops::Range, time::Duration};

use tallyport_model::{GroupId, event::Event, request::Answer};
use tallyport_node::Tuning;

pub use self::scenario::{Scenario, USUAL_SLOWDOWN};
use self::{
    clients::{Clients, Kind, Load, percentile, share_served_within},
    scenario::Disturbance,
    traffic::{Pattern, Traffic},
    usage::Usage,
};
use crate::{
    check,
    disk::{Disk, DiskProfile},
    network::Impairment,
    promise::{Promise, Verdict, Violation, ensure},
    rng::{SeededRng, Time, millis, seconds},
    run::Run,
    setup::Setup,
    trace::{Trace, say},
};

/// Capacity is the best goodput of closed loops with these numbers of clients. The last is tried
/// only if the second served several times as many as the first, and so may still have been too few.
const CLOSED_LOOPS: [usize; 3] = [64, 512, 2048];
/// Each is warmed up, and then measured, for this many requests a client.
const ROUNDS: usize = 3;
const CLOSED_LOOP_LIMIT: Duration = seconds(120);
const PAUSE_LENGTH: Duration = seconds(2);
const DELAY: Duration = millis(100);
/// Clients go on calling a delayed machine for this long, and then leave it.
const LEAVE_DELAYED_AFTER: Duration = seconds(2);
/// The shares of capacity that are offered around a surge, and throughout a stall.
const CALM_LOAD: f64 = 0.5;
const STALL_LOAD: f64 = 0.7;
/// Bystanders a second, on the usual cores.
const BYSTANDER_RATE: f64 = 150.0;
/// A steady load is judged for this long, after a second of it.
const STEADY_LENGTH: Duration = seconds(3);

const NARRATE_EVERY: Duration = millis(500);

/// A surge is judged in windows of this length. Each must keep this share of the best rate, which is
/// the closed loop's or the best window's.
const WINDOW: Duration = seconds(10);
const GOODPUT_MIN: f64 = 0.8;
/// The second half of a surge must keep this share of the goodput of the first.
const SECOND_HALF_MIN: f64 = 0.95;
/// During a surge this share of bystanders is served within this time, resends included.
const BYSTANDER_SHARE_MIN: f64 = 0.95;
const TOLERABLE: Duration = millis(250);
const RECOVERY_AFTER_SURGE: Duration = seconds(2);
const RECOVERY_AFTER_STALL: Duration = seconds(5);
/// Once it has recovered, a cluster serves this share of requests within this time. It serves half of
/// what it admits during a surge as quickly.
const PROMPT_SHARE_MIN: f64 = 0.99;
const PROMPT: Duration = millis(100);

/// What an overload run measured, as far as it got.
#[derive(Debug, Clone, Default, PartialEq)]
pub struct Figures {
    /// Requests a second.
    pub capacity: Option<f64>,
    /// The goodput of a surge's worst window, as a share of the best rate.
    pub goodput: Option<f64>,
    /// The goodput of its second half, as a share of that of its first.
    second_half: Option<f64>,
    /// The commits a second from the start of a surge until the time to recover from it was up.
    pub commits: Option<f64>,
    /// The share of bystanders who were served in a tolerable time during it.
    bystanders: Option<f64>,
    /// Of the requests that were served during a surge or a steady load.
    pub median: Option<Duration>,
    p99: Option<Duration>,
    /// The share of requests that were served promptly just before the trouble. It is not judged.
    prompt_before: Option<f64>,
    /// The share of requests that were served promptly once the time to recover was up.
    pub prompt: Option<f64>,
    /// How many clients were waiting as the time to recover began, and once it was up.
    pub backlog: Option<(usize, usize)>,
}

pub struct OverloadRun {
    pub run: Run,
    pub figures: Figures,
    clients: Clients,
    scenario: Scenario,
}

impl OverloadRun {
    pub fn new(scenario: Scenario, seed: u64, trace: Trace) -> OverloadRun {
        let mut rng = SeededRng::new(seed);
        let mut setup = Setup::draw(&mut rng.fork());
        (setup.nodes, setup.shards) = (scenario.nodes, scenario.shards);
        (setup.workers, setup.slowdown) = ([scenario.workers; 2], scenario.slowdown);
        (setup.memory, setup.tuning) = (256 << 20, Tuning::default());
        setup.wake_up = Duration::from_micros(100);
        trace.say(Time::default(), format_args!("== seed {seed}: {scenario}"));

        let mut run = Run::with_setup(rng.fork(), setup, trace);
        run.cluster.max_packets = u64::MAX;
        run.cluster.network.latency = scenario.latency;
        run.cluster.history.steps_per_call = Some(100.max(2 * u32::from(scenario.shards)));
        for machine in &mut run.cluster.machines {
            machine.disk = Disk::new(rng.fork(), DiskProfile::HEALTHY);
        }
        let mut clients = Clients::new(Traffic::new(scenario.pattern, rng.fork()), rng);
        if scenario.pattern != Pattern::Cold {
            clients.bystander_rate = scenario.scale(BYSTANDER_RATE);
        }
        OverloadRun { run, figures: Figures::default(), clients, scenario }
    }

    pub fn execute(&mut self) -> Verdict {
        self.run.form()?;
        self.run.recover()?;
        self.run.commit_on_every_shard()?;
        let first_call = self.run.cluster.history.calls.len();
        let goodput = defer_shortfall(match self.scenario.disturbance {
            Disturbance::Steady(rate) => self.hold_steady(rate),
            Disturbance::Surge(factor, length) => self.surge(factor, length),
            Disturbance::Pause | Disturbance::Death | Disturbance::Delay => self.stall(),
        })?;
        self.clients.bystander_rate = 0.0;
        self.offer(Load::Closed(0), seconds(3))?;
        self.judge_answers(first_call)?;
        let backlog = self.judge_backlog();

        self.run.cluster.network.impairments.clear();
        self.run.cluster.in_service().into_iter().for_each(|it| self.run.cluster.start(it));
        self.run.recover()?;
        self.run.await_cleanup()?;
        check::check(&self.run.cluster.history)?;
        // A test that expects a shortfall must still hear of a caller that has starved.
        backlog.and(goodput)
    }

    /// Load alone evicts no node, and leaves no outcome in doubt.
    fn judge_answers(&self, first_call: usize) -> Verdict {
        let (cluster, disturbance) = (&self.run.cluster, self.scenario.disturbance);
        let mut events = cluster.events.iter().filter(|it| Some(it.1) != self.clients.avoided);
        let evicted = events.find(|(.., event)| matches!(event, Event::NodeSlow { .. }));
        ensure!(evicted.is_none(), SlowNodeEvicted, "a node was merely busy: {evicted:?}");
        if let Disturbance::Surge(..) | Disturbance::Steady(_) = disturbance {
            let calls = &cluster.history.calls[first_call..];
            let unknown = calls.iter().filter(|it| it.answer() == Some(&Answer::Unknown)).count();
            ensure!(unknown == 0, Answered, "with no fault, {unknown} requests got UNKNOWN");
        }
        Ok(())
    }

    /// Nobody who resends is starved.
    fn judge_backlog(&self) -> Verdict {
        let resenders = self.clients.all.iter().filter(|it| it.kind != Kind::Impatient);
        let unserved = resenders.filter(|it| it.served.is_none()).count();
        ensure!(unserved == 0, Goodput, "{unserved} clients resent and were never served");
        Ok(())
    }

    /// Cheap requests finish first, so a closed loop shows the rate of the whole mix only once each
    /// of its clients has been served several times.
    fn measure_capacity(&mut self) -> Result<f64, Violation> {
        let mut capacity: f64 = 0.0;
        for clients in CLOSED_LOOPS {
            self.serve_in_closed_loop(clients)?;
            let measured = self.serve_in_closed_loop(clients)?;
            let goodput = self.clients.goodput(&measured);
            let is_growing = goodput > 4.0 * capacity;
            capacity = capacity.max(goodput);
            if !is_growing {
                break;
            }
        }
        self.figures.capacity = Some(capacity);
        let floor = self.scenario.scale(self.scenario.pattern.floor(self.scenario.latency));
        let reaches_floor = capacity >= floor;
        ensure!(reaches_floor, Goodput, "capacity is below the floor of {floor:.0}/s");
        let limit = self.run.cluster.now + CLOSED_LOOP_LIMIT;
        while self.clients.waiting > 0 {
            ensure!(self.run.cluster.now < limit, Goodput, "a closed loop does not drain");
            self.offer(Load::Closed(0), NARRATE_EVERY)?;
        }
        self.offer(Load::Closed(0), seconds(1))?;
        Ok(self.scenario.fixed_load.unwrap_or(capacity))
    }

    fn serve_in_closed_loop(&mut self, clients: usize) -> Result<Range<Time>, Violation> {
        let (began, goal) = (self.run.cluster.now, self.clients.arrivals + ROUNDS * clients);
        while self.clients.arrivals < goal {
            let is_in_time = self.run.cluster.now < began + CLOSED_LOOP_LIMIT;
            ensure!(is_in_time, Goodput, "a closed loop of {clients} clients is hardly served");
            self.offer(Load::Closed(clients), NARRATE_EVERY)?;
        }
        Ok(began..self.run.cluster.now)
    }

    fn hold_steady(&mut self, rate: f64) -> Verdict {
        self.offer(Load::Resent(rate), seconds(1))?;
        let judged = self.offer(Load::Resent(rate), STEADY_LENGTH)?;
        self.offer(Load::Resent(rate), TOLERABLE)?;
        self.note_latencies(&judged);
        let share = share_served_within(self.clients.arrived_in(&judged).iter(), TOLERABLE);
        let (holds, percent) = (share >= PROMPT_SHARE_MIN, share * 100.0);
        ensure!(holds, Goodput, "{percent:.1}% are served within {TOLERABLE:?}");
        Ok(())
    }

    fn surge(&mut self, factor: f64, length: Duration) -> Verdict {
        let capacity = self.measure_capacity()?;
        let calm = Load::Open(capacity * CALM_LOAD);
        self.offer_before_trouble(calm)?;
        let surge = self.offer(Load::Open(capacity * factor), length)?;
        // Everything is measured before anything is judged, so that a failed seed shows all figures.
        let recovery = defer_shortfall(self.await_recovery(calm, RECOVERY_AFTER_SURGE))?;
        self.figures.commits = Some(self.clients.commit_rate(&(surge.start..self.run.cluster.now)));
        let goodput = self.judge_goodput(&surge, capacity);
        let bystanders = self.judge_bystanders(&surge);
        let median = self.note_latencies(&surge);
        goodput.and(bystanders).and(recovery)?;
        ensure!(median <= PROMPT, Goodput, "the median of what is admitted is {median:.0?}");
        Ok(())
    }

    fn judge_goodput(&mut self, surge: &Range<Time>, capacity: f64) -> Verdict {
        let starts = std::iter::successors(Some(surge.start), |&start| Some(start + WINDOW));
        let windows = starts.take_while(|&start| start < surge.end);
        let windows = windows.map(|start| start..surge.end.min(start + WINDOW));
        let rates: Vec<_> = windows.map(|window| self.clients.goodput(&window)).collect();
        let best = rates.iter().copied().fold(capacity, f64::max);
        let worst = *self.figures.goodput.insert(rates.iter().copied().fold(best, f64::min) / best);
        if rates.len() > 1 {
            let (first, second) = rates.split_at(rates.len() / 2);
            let mean = |rates: &[f64]| rates.iter().sum::<f64>() / rates.len() as f64;
            self.figures.second_half = Some(mean(second) / mean(first));
        }
        let holds = worst >= GOODPUT_MIN;
        ensure!(holds, Goodput, "goodput fell to {:.0}%", worst * 100.0);
        let lasts = self.figures.second_half.is_none_or(|share| share >= SECOND_HALF_MIN);
        ensure!(lasts, Goodput, "goodput declines as the surge goes on: {rates:.0?}");
        Ok(())
    }

    fn judge_bystanders(&mut self, surge: &Range<Time>) -> Verdict {
        if self.clients.bystander_rate == 0.0 {
            return Ok(());
        }
        let bystanders =
            self.clients.arrived_in(surge).iter().filter(|it| it.kind == Kind::Bystander);
        let share = *self.figures.bystanders.insert(share_served_within(bystanders, TOLERABLE));
        let (holds, percent) = (share >= BYSTANDER_SHARE_MIN, share * 100.0);
        ensure!(holds, Goodput, "{percent:.0}% of bystanders are served within {TOLERABLE:?}");
        Ok(())
    }

    /// Returns the median.
    fn note_latencies(&mut self, span: &Range<Time>) -> Duration {
        let latencies = self.clients.latencies_of_served(span);
        self.figures.p99 = Some(percentile(&latencies, 99));
        *self.figures.median.insert(percentile(&latencies, 50))
    }

    fn stall(&mut self) -> Verdict {
        let rate = self.measure_capacity()? * STALL_LOAD;
        self.offer_before_trouble(Load::Resent(rate))?;
        let cluster = &mut self.run.cluster;
        let leaders = cluster.leaders();
        let led =
            |machine: &usize| leaders.range(..GroupId::MAP).filter(|it| it.1.0 == *machine).count();
        let victim = cluster.running().into_iter().max_by_key(led).expect("machines are running");
        say!(cluster, "== {:?} of m{victim}", self.scenario.disturbance);
        // What is left of the cluster has less capacity, and 70% of that is offered.
        let nodes = cluster.setup.nodes as f64;
        let reduced = Load::Resent(rate * (nodes - 1.0) / nodes);
        match (self.scenario.disturbance, &mut cluster.machines[victim].process) {
            (Disturbance::Pause, Some(process)) => {
                process.pause(cluster.now + PAUSE_LENGTH);
                self.offer(Load::Resent(rate), PAUSE_LENGTH)?;
                self.await_recovery(Load::Resent(rate), RECOVERY_AFTER_STALL)
            }
            (Disturbance::Delay, _) => {
                let links = (0..cluster.machines.len()).map(|other| (victim, other));
                cluster.network.impairments.extend(links.map(|it| (it, Impairment::Delay(DELAY))));
                self.offer(reduced, LEAVE_DELAYED_AFTER)?;
                self.clients.avoided = Some(victim);
                self.await_recovery(reduced, RECOVERY_AFTER_STALL - LEAVE_DELAYED_AFTER)
            }
            _ => {
                cluster.crash(victim);
                self.await_recovery(reduced, RECOVERY_AFTER_STALL)
            }
        }
    }

    /// A seed that is not prompt even now fails for its protocol's latency, and not for its recovery.
    fn offer_before_trouble(&mut self, load: Load) -> Verdict {
        let calm = self.offer(load, seconds(1))?;
        let settled = calm.start + NARRATE_EVERY..calm.start + (seconds(1) - PROMPT);
        let clients =
            self.clients.arrived_in(&settled).iter().filter(|it| it.kind != Kind::Bystander);
        self.figures.prompt_before = Some(share_served_within(clients, PROMPT));
        Ok(())
    }

    /// Offers a load for as long as recovery may take, and judges the second after.
    fn await_recovery(&mut self, load: Load, limit: Duration) -> Verdict {
        let backlog = self.clients.waiting;
        self.offer(load, limit)?;
        self.figures.backlog = Some((backlog, self.clients.waiting));
        let judged = self.offer(load, seconds(1))?;
        self.offer(load, PROMPT)?;
        let clients =
            self.clients.arrived_in(&judged).iter().filter(|it| it.kind != Kind::Bystander);
        let prompt = *self.figures.prompt.insert(share_served_within(clients, PROMPT));
        let (has_recovered, percent) = (prompt >= PROMPT_SHARE_MIN, prompt * 100.0);
        ensure!(has_recovered, Goodput, "after {limit:?}, {percent:.0}% are prompt");
        Ok(())
    }

    /// Returns the time for which it was offered.
    fn offer(&mut self, load: Load, length: Duration) -> Result<Range<Time>, Violation> {
        let whole = self.run.cluster.now..self.run.cluster.now + length;
        while self.run.cluster.now < whole.end {
            let cluster = &mut self.run.cluster;
            let span = cluster.now..whole.end.min(cluster.now + NARRATE_EVERY);
            let before = Usage::of(cluster);
            self.clients.offer(load, span.end - span.start, cluster)?;
            let usage = Usage::of(cluster).describe_since(&before, span.end - span.start);
            let (turn, machine) = std::mem::take(&mut cluster.longest_turn);
            say!(
                self.run.cluster,
                "== {load:.0?}: {}; {usage}; the longest turn took {turn:.1?}, on m{machine}",
                self.clients.describe(&span)
            );
        }
        Ok(whole)
    }
}

/// Fails for any broken promise but goodput, whose verdict it returns to be judged later.
fn defer_shortfall(verdict: Verdict) -> Result<Verdict, Violation> {
    match verdict {
        Err(violation) if violation.promise != Promise::Goodput => Err(violation),
        goodput => Ok(goodput),
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let percent = |share: Option<f64>| share.map(|share| format!("{:.0}%", share * 100.0));
        let time = |time: Option<Duration>| time.map(|time| format!("{time:.0?}"));
        let figures = [
            ("capacity", self.capacity.map(|rate| format!("{rate:.0}/s"))),
            ("goodput", percent(self.goodput)),
            ("second half", percent(self.second_half)),
            ("commits", self.commits.map(|rate| format!("{rate:.0}/s"))),
            ("bystanders", percent(self.bystanders)),
            ("median", time(self.median)),
            ("p99", time(self.p99)),
            ("prompt before", percent(self.prompt_before)),
            ("prompt afterwards", percent(self.prompt)),
            ("backlog", self.backlog.map(|(before, after)| format!("from {before} to {after}"))),
        ];
        let known = figures.into_iter().filter_map(|(name, it)| Some(format!("{name} {}", it?)));
        write!(f, "{}", known.collect::<Vec<_>>().join(", "))
    }
}

#[cfg(test)]
mod tests {
    use tallyport_model::{
        Timestamp,
        request::{Outcome, Request},
    };

    use super::*;
    use crate::steps::add;

    /// The promise that is broken by a run whose nodes are too far apart to serve in time.
    fn broken_promise(has_false_answer: bool) -> Option<Promise> {
        let disturbance = Disturbance::Steady(100.0);
        let scenario =
            Scenario { disturbance, latency: millis(40), ..Scenario::of_seed(0, USUAL_SLOWDOWN) };
        let mut overload = OverloadRun::new(scenario, 0, Trace::new(None));
        if has_false_answer {
            let (history, now) = (&mut overload.run.cluster.history, Time::default());
            let steps = vec![add(&"lost".into(), None, 1)];
            let write = Request::Write { steps: steps.into(), idempotency_key: None };
            let call = history.send(write, now, Timestamp(0));
            let (outputs, memo) = Default::default();
            let outcome = Outcome::Committed { outputs, memo };
            history.hear(call, Answer::Final(outcome), now);
        }
        overload.execute().err().map(|violation| violation.promise)
    }

    #[test]
    fn a_shortfall_of_goodput_hides_no_false_answer() {
        assert_eq!(broken_promise(false), Some(Promise::Goodput));
        assert_eq!(broken_promise(true), Some(Promise::Durable));
    }
}
