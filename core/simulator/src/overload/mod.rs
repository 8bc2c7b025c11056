//! A liveness check: goodput must hold while a cluster is offered too much, and latency must
//! recover afterwards. Goodput is the requests a second that get a final answer while their clients
//! still want one.
//!
//! A closed loop, which cannot overload anything, first measures the cluster's capacity for the
//! seed's traffic. Open-loop clients then surge past it, or go on at 70% of it through a stall.
//! The tuning is a real server's. Only the cores are slower, so that a few thousand requests a
//! second are too many. Every answer is checked, as in any other run.

mod clients;
mod traffic;

use std::{fmt, ops::Range, time::Duration};

use tallyport_model::{GroupId, event::Event};
use tallyport_node::Tuning;

use self::{
    clients::{Clients, Load},
    traffic::{Pattern, Traffic},
};
use crate::{
    check,
    dice::{Dice, Time, millis, seconds},
    disk::{Disk, Habits},
    promise::{Verdict, Violation, ensure},
    run::Run,
    setup::Setup,
    trace::{Trace, say},
};

/// Capacity is the best goodput of closed loops with these numbers of clients.
const CLOSED_LOOPS: [usize; 2] = [64, 512];
/// Each is warmed up, and then measured, for this many requests a client.
const ROUNDS: usize = 3;
const CLOSED_LOOP_LIMIT: Duration = seconds(120);
const SURGE_LENGTH: Duration = seconds(5);
const STALL_LENGTH: Duration = seconds(2);
/// The shares of capacity that are offered around a surge, and throughout a stall.
const CALM_LOAD: f64 = 0.5;
const STALL_LOAD: f64 = 0.7;

const NARRATE_EVERY: Duration = millis(500);

const GOODPUT_MIN: f64 = 0.8;
const RECOVERY_AFTER_SURGE: Duration = seconds(2);
const RECOVERY_AFTER_STALL: Duration = seconds(5);
/// Once it has recovered, a cluster serves this share of requests within this time.
const PROMPT_SHARE_MIN: f64 = 0.99;
const PROMPT: Duration = millis(100);

#[derive(Debug, Clone, Copy)]
enum Trouble {
    /// This many times the capacity is offered.
    Surge(f64),
    /// The machine that leads most shards is paused.
    Pause,
    /// It is killed, and started again once the run has been judged.
    Death,
}

/// What an overload run measured, as far as it got.
#[derive(Debug, Clone, Default, PartialEq)]
pub struct Figures {
    scenario: String,
    /// Requests a second.
    capacity: f64,
    /// Goodput during a surge, as a share of capacity.
    goodput: Option<f64>,
    /// The share of requests that were served promptly once the time to recover was up.
    prompt: Option<f64>,
}

pub struct OverloadRun {
    pub run: Run,
    pub figures: Figures,
    clients: Clients,
    trouble: Trouble,
}

impl OverloadRun {
    /// Any 24 consecutive seeds have every pairing of a pattern with a trouble.
    pub fn new(seed: u64, slowdown: u32, trace: Trace) -> OverloadRun {
        let troubles = [Trouble::Surge(5.0), Trouble::Surge(2.0), Trouble::Pause, Trouble::Death];
        let pattern = Pattern::ALL[seed as usize % Pattern::ALL.len()];
        let trouble = troubles[seed as usize / Pattern::ALL.len() % troubles.len()];
        let mut dice = Dice::new(seed);
        let mut setup = Setup::draw(&mut dice.fork());
        (setup.nodes, setup.shards, setup.workers) = (dice.pick(&[3, 3, 4]), 6, [1, 1]);
        (setup.memory, setup.tuning) = (256 << 20, Tuning::default());
        (setup.slowdown, setup.wake_up) = (slowdown, Duration::from_micros(100));
        let scenario = format!("{pattern:?}, {trouble:?}, {} nodes", setup.nodes);
        trace.say(Time::default(), format_args!("== seed {seed}: {scenario}"));

        let mut run = Run::with_setup(dice.fork(), setup, trace);
        run.cluster.max_packets = u64::MAX;
        run.cluster.history.steps_per_call = Some(100);
        for machine in &mut run.cluster.machines {
            machine.disk = Disk::new(dice.fork(), Habits::HEALTHY);
        }
        let clients = Clients::new(Traffic::new(pattern, dice.fork()), dice);
        OverloadRun { run, figures: Figures { scenario, ..Figures::default() }, clients, trouble }
    }

    pub fn play(&mut self) -> Verdict {
        self.run.form()?;
        self.run.recover()?;
        self.run.commit_on_every_shard()?;
        self.measure_capacity()?;
        match self.trouble {
            Trouble::Surge(factor) => self.surge(factor)?,
            Trouble::Pause | Trouble::Death => self.stall()?,
        }
        self.offer(Load::Closed(0), seconds(3))?;
        let mut events = self.run.cluster.events.iter();
        let evicted = events.find(|(.., event)| matches!(event, Event::NodeSlow { .. }));
        ensure!(evicted.is_none(), SlowNodeEvicted, "a node was merely busy: {evicted:?}");
        let unserved = self.clients.all.iter().filter(|it| it.is_persistent && it.served.is_none());
        let unserved = unserved.count();
        ensure!(unserved == 0, Recovers, "{unserved} clients resent and were never served");

        self.run.cluster.in_service().into_iter().for_each(|it| self.run.cluster.start(it));
        self.run.recover()?;
        self.run.await_tidiness()?;
        check::check(&self.run.cluster.history)
    }

    /// Cheap requests finish first, so a closed loop shows the rate of the whole mix only once each
    /// of its clients has been served several times.
    fn measure_capacity(&mut self) -> Verdict {
        for clients in CLOSED_LOOPS {
            self.serve_in_closed_loop(clients)?;
            let measured = self.serve_in_closed_loop(clients)?;
            self.figures.capacity = self.figures.capacity.max(self.goodput(measured));
        }
        let limit = self.run.cluster.now + CLOSED_LOOP_LIMIT;
        while self.clients.waiting > 0 {
            ensure!(self.run.cluster.now < limit, Goodput, "a closed loop does not drain");
            self.offer(Load::Closed(0), NARRATE_EVERY)?;
        }
        self.offer(Load::Closed(0), seconds(1)).map(drop)
    }

    fn serve_in_closed_loop(&mut self, clients: usize) -> Result<Range<Time>, Violation> {
        let (began, goal) = (self.run.cluster.now, self.clients.all.len() + ROUNDS * clients);
        while self.clients.all.len() < goal {
            let is_in_time = self.run.cluster.now < began + CLOSED_LOOP_LIMIT;
            ensure!(is_in_time, Goodput, "a closed loop of {clients} clients is hardly served");
            self.offer(Load::Closed(clients), NARRATE_EVERY)?;
        }
        Ok(began..self.run.cluster.now)
    }

    fn surge(&mut self, factor: f64) -> Verdict {
        self.offer(self.share(CALM_LOAD), seconds(1))?;
        let surge = self.offer(self.share(factor), SURGE_LENGTH)?;
        let goodput = *self.figures.goodput.insert(self.goodput(surge) / self.figures.capacity);
        let recovery = self.await_recovery(CALM_LOAD, RECOVERY_AFTER_SURGE);
        let holds = goodput >= GOODPUT_MIN;
        ensure!(holds, Goodput, "goodput fell to {:.0}%", goodput * 100.0);
        recovery
    }

    fn stall(&mut self) -> Verdict {
        self.offer(self.share(STALL_LOAD), seconds(1))?;
        let cluster = &mut self.run.cluster;
        let leaders = cluster.leaders();
        let led =
            |machine: &usize| leaders.range(..GroupId::MAP).filter(|it| it.1.0 == *machine).count();
        let victim = cluster.running().into_iter().max_by_key(led).expect("machines are running");
        say!(cluster, "== {:?} of m{victim}", self.trouble);
        if let (Trouble::Pause, Some(process)) =
            (self.trouble, &mut cluster.machines[victim].process)
        {
            process.pause(cluster.now + STALL_LENGTH);
            self.offer(self.share(STALL_LOAD), STALL_LENGTH)?;
            return self.await_recovery(STALL_LOAD, RECOVERY_AFTER_STALL);
        }
        // What is left of the cluster has less capacity, and 70% of that is offered.
        let nodes = cluster.setup.nodes as f64;
        cluster.crash(victim);
        self.await_recovery(STALL_LOAD * (nodes - 1.0) / nodes, RECOVERY_AFTER_STALL)
    }

    /// Offers a share of capacity for as long as recovery may take, and judges the second after.
    fn await_recovery(&mut self, share: f64, limit: Duration) -> Verdict {
        self.offer(self.share(share), limit)?;
        let judged = self.offer(self.share(share), seconds(1))?;
        self.offer(self.share(share), PROMPT)?;
        let clients = self.clients.all.iter().filter(|client| judged.contains(&client.arrived));
        let waits: Vec<_> = clients.map(|it| it.served.map(|served| served - it.arrived)).collect();
        let prompt = waits.iter().flatten().filter(|&&wait| wait <= PROMPT).count();
        let prompt = *self.figures.prompt.insert(prompt as f64 / waits.len() as f64);
        let (has_recovered, percent) = (prompt >= PROMPT_SHARE_MIN, prompt * 100.0);
        ensure!(has_recovered, Recovers, "after {limit:?}, {percent:.0}% are prompt");
        Ok(())
    }

    fn share(&self, of_capacity: f64) -> Load {
        Load::Open(self.figures.capacity * of_capacity)
    }

    /// Returns the time for which it was offered.
    fn offer(&mut self, load: Load, length: Duration) -> Result<Range<Time>, Violation> {
        let whole = self.run.cluster.now..self.run.cluster.now + length;
        while self.run.cluster.now < whole.end {
            let cluster = &mut self.run.cluster;
            let span = cluster.now..whole.end.min(cluster.now + NARRATE_EVERY);
            self.clients.offer(load, span.end - span.start, cluster)?;
            let (turn, machine) = std::mem::take(&mut cluster.longest_turn);
            say!(
                self.run.cluster,
                "== {load:.0?}: {}; the longest turn took {turn:.1?}, on m{machine}",
                self.clients.describe(&span)
            );
        }
        Ok(whole)
    }

    fn goodput(&self, span: Range<Time>) -> f64 {
        let served = self.clients.all.iter().filter_map(|client| client.served);
        served.filter(|at| span.contains(at)).count() as f64 / (span.end - span.start).as_secs_f64()
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}: capacity {:.0}/s", self.scenario, self.capacity)?;
        let shares = [("goodput", self.goodput), ("prompt afterwards", self.prompt)];
        let mut shares = shares.iter().filter_map(|(name, share)| Some((name, (*share)? * 100.0)));
        shares.try_for_each(|(name, percent)| write!(f, ", {name} {percent:.0}%"))
    }
}
