//! The testbed that each scenario is given: a cluster of real processes, the load on it, the
//! recorder of its history, and the verdict so far.

use std::{
    sync::Arc,
    thread::{self, sleep},
    time::Duration,
};

use anyhow::{Result, bail};
use fastrand::Rng;
use rustix::process::Signal;

use crate::{
    actor::{Actor, Recorder},
    check::{self, Promise, Verdict},
    economy::{LANES, account},
    harness::Cluster,
    history::{Action, Answer, Form, History, Moment, Transfer},
    load::{self, GUILDS, Load, Pace},
};

/// A shard that has a majority commits again within this, whatever just happened.
pub const SERVE_WITHIN: Duration = Duration::from_secs(10);
/// A dead coordinator's transactions are settled within this.
pub const SETTLE_WITHIN: Duration = Duration::from_secs(5);
/// Far longer than any repair should take, even on a busy machine.
const TIMEOUT: Duration = Duration::from_secs(90);
const POLL: Duration = Duration::from_millis(20);

pub struct Testbed {
    /// Before the cluster, so that it stops first.
    pub load: Option<Load>,
    pub cluster: Cluster,
    pub recorder: Arc<Recorder>,
    pub verdict: Verdict,
    pub rng: Rng,
    pub pace: Pace,
    /// How many times a scenario that draws its faults goes through them all.
    pub rounds: u32,
    next_guild: u32,
}

/// A `TXN` among a guild's accounts in these lanes. Its ID lives in the first.
pub fn payment(guild: u32, lanes: &[u32]) -> Action {
    let accounts = lanes.iter().map(|&lane| account(guild, lane)).collect();
    Action::Transfer(Transfer { accounts, amount: 1, witness: None, form: Form::Txn })
}

pub fn look(guild: u32, lanes: &[u32]) -> Action {
    Action::Look(lanes.iter().map(|&lane| account(guild, lane)).collect())
}

pub fn all_lanes() -> Vec<u32> {
    (0..LANES).collect()
}

impl Testbed {
    pub fn new(cluster: Cluster, pace: Pace, rounds: u32, seed: u64) -> Testbed {
        let (recorder, rng) = (cluster.recorder.clone(), Rng::with_seed(seed));
        Testbed {
            load: None,
            cluster,
            recorder,
            verdict: Verdict::default(),
            rng,
            pace,
            rounds,
            next_guild: GUILDS,
        }
    }

    pub fn now(&self) -> Moment {
        self.recorder.now()
    }

    /// Adds a line to the timeline, and returns its moment.
    pub fn note(&self, what: impl AsRef<str>) -> Moment {
        let now = self.now();
        println!("  {:7.3}  {}", now.as_secs_f64(), what.as_ref());
        now
    }

    pub fn start_load(&mut self) {
        self.load = Some(Load::mixed(&self.recorder, self.pace, self.rng.u64(..)));
        sleep(Duration::from_secs(2));
    }

    /// The first of this many guilds that nobody else uses.
    pub fn fresh_guilds(&mut self, count: usize) -> u32 {
        self.next_guild += count as u32;
        self.next_guild - count as u32
    }

    pub fn actor(&self, host: usize) -> Actor {
        Actor::new(&self.recorder, host)
    }

    /// Polls until `found` finds something. If it never does, the promise is broken.
    pub fn wait_for<T>(
        &mut self,
        promise: Promise,
        what: &str,
        mut found: impl FnMut(&Testbed) -> Option<T>,
    ) -> Result<T> {
        let deadline = self.now() + TIMEOUT;
        let mut result = found(self);
        while result.is_none() && self.now() < deadline {
            sleep(POLL);
            result = found(self);
        }
        self.verdict.expect(promise, result.is_some(), || format!("waited in vain for {what}"));
        let Some(result) = result else {
            let status = self.cluster.status(self.cluster.up()[0]);
            bail!("gave up waiting for {what}: {status:?}");
        };
        Ok(result)
    }

    /// The node that leads each lane.
    pub fn leaders(&mut self) -> Result<Vec<usize>> {
        self.wait_for(Promise::Recovers, "a leader for every shard", |testbed| {
            let lanes = all_lanes();
            // A node knows the leaders that it has lately heard from.
            testbed.actor(testbed.cluster.up()[0]).once(look(0, &lanes));
            lanes.into_iter().map(|lane| testbed.cluster.locate(lane).ok()?.0).collect()
        })
    }

    /// Waits until every node that is up is a member, and every replica has caught up.
    pub fn await_health(&mut self) -> Result<()> {
        let began = self.now();
        self.wait_for(Promise::Recovers, "a healthy cluster", |Testbed { cluster, .. }| {
            let status = cluster.status(cluster.up()[0])?;
            let holds_replicas = |node| {
                let id = cluster.fact(node, "node_id").unwrap_or_default();
                status.nodes.iter().any(|it| it.id == id && it.up && it.replicas > 0)
            };
            let whole = status.healthy && status.shards.moving == 0;
            (whole && cluster.up().into_iter().all(holds_replicas)).then_some(())
        })?;
        self.cluster.end_absences();
        self.note(format!("healthy after {:.2?}", self.now() - began));
        Ok(())
    }

    /// Each of these lanes must commit a write that was sent, from now on, to one of these hosts.
    pub fn expect_service(&mut self, lanes: &[u32], hosts: &[usize], since: Moment) {
        let (guild, recorder) = (self.fresh_guilds(1), &self.recorder);
        let deadline = recorder.now() + SERVE_WITHIN;
        let first_commit = |lane: u32| {
            for &host in
                hosts.iter().cycle().skip(lane as usize).take_while(|_| recorder.now() < deadline)
            {
                let only = Actor::new(recorder, host).once(payment(guild, &[lane]));
                if let Answer::Values(_) = only.answer {
                    return Some(only.ended - since);
                }
                sleep(POLL);
            }
            None
        };
        let waits: Vec<_> = thread::scope(|scope| {
            let probes: Vec<_> =
                lanes.iter().map(|&lane| scope.spawn(move || first_commit(lane))).collect();
            probes.into_iter().map(|probe| probe.join().expect("a probe panicked")).collect()
        });
        for (lane, wait) in lanes.iter().zip(&waits) {
            self.verdict.expect(Promise::MajorityServes, wait.is_some(), || {
                format!("shard {lane} committed nothing for {SERVE_WITHIN:?} after {since:.3?}")
            });
        }
        let served: Vec<_> = waits.into_iter().flatten().collect();
        let slowest = served.iter().max().copied().unwrap_or_default();
        self.note(format!(
            "{} of {} shards commit, the last after {slowest:.2?}",
            served.len(),
            lanes.len()
        ));
    }

    pub fn await_settlement(&mut self) -> Result<()> {
        self.wait_for(
            Promise::SettledInTime,
            "every intent to be settled",
            |Testbed { cluster, .. }| {
                // A shard without a leader has nobody to count its intents. The map has one too.
                let all_led = cluster.total("leaders").ok()? == u64::from(LANES) + 1;
                (all_led && cluster.total("open_intents").ok()? == 0).then_some(())
            },
        )
    }

    pub fn expect_no_accidents(&mut self) {
        for accident in self.cluster.accidents() {
            self.verdict
                .expect(Promise::NoPanic, accident.is_none(), || accident.unwrap_or_default());
        }
    }

    /// Stops the load and crashes every node, so that the audit sees only what the disks hold.
    pub fn conclude(&mut self) -> Result<History> {
        self.load = None;
        self.await_health()?;
        self.await_settlement()?;
        self.expect_no_accidents();
        self.note("kill -9 every node, restart them, and audit");
        let all = self.cluster.up();
        self.cluster.stop(&all, Signal::KILL)?;
        all.into_iter().try_for_each(|node| self.cluster.start(node))?;
        self.await_health()?;
        let absences = Some(self.cluster.absences.clone());
        let history = History { absences, ..load::audit(&self.recorder)? };
        check::check(&history, &mut self.verdict);
        Ok(history)
    }
}
