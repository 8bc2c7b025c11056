//! The end of some runs: the cluster is backed up and destroyed, and a new one of another shape is
//! restored from the backup in a storm, while clients try to use it.
//!
//! The history goes on across the restore. So the usual checks ask that every key, expiry time and
//! outcome is what it was, and that no client sees a shard that is only partly filled.

use std::mem;

use tallyport_backup::{
    Done, Host, Job,
    fill::{Fill, Filled},
};
use tallyport_model::{
    GroupId, Timestamp,
    control::{ControlRequest, ControlResponse, RestorePhase},
    coverage,
    request::{Answer, Request},
};

use crate::{
    backup::{
        RestoredState,
        host::{SimulatedHost, Task, broken},
    },
    cluster::Cluster,
    promise::{Verdict, Violation},
    rng::{seconds, wall_time},
    run::Run,
    trace::{Trace, say},
};

pub const BACKUP_ID: u64 = 7;

impl Run {
    /// The history so far must have been checked, and no call may be open.
    pub fn restore_into_a_new_cluster(&mut self) -> Verdict {
        say!(self.cluster, "== backup");
        let mut backup = self.new_backup();
        let [.., latest] = self.finish_backup(&mut backup)?;
        self.replace_cluster(latest.at);
        self.form()?;
        self.recover()?;
        say!(self.cluster, "== restore");
        self.restore_stage(None, RestorePhase::Claim)?;
        self.begin_storm();
        self.fill(&backup.host, latest)?;
        coverage::reached("a backup is restored");
        self.pass(self.storm_until - self.cluster.now)?;
        self.recover()
    }

    /// Only the clients and their history outlive the old cluster.
    pub fn replace_cluster(&mut self, at: Timestamp) {
        let trace = mem::replace(&mut self.cluster.trace, Trace::new(None));
        let new = Run::with_features(self.rng.bits(), Some(self.cluster.setup.features), trace);
        let Run { cluster: old, mut workload, .. } = mem::replace(self, new);
        let (mut history, setup) = (old.history, &self.cluster.setup);
        // The checker orders commits by timestamp, so the new clocks must start above the old.
        let lead = history.fastest_clock().0.saturating_sub(wall_time(old.now).0);
        self.skipped = seconds(1 + lead.div_ceil(1_000_000_000));
        self.cluster.now = old.now + self.skipped;
        history.continue_from_backup(at, setup.shards, setup.skew);
        history.max_write_steps = history.max_write_steps.or(setup.max_write_steps());
        workload.shards = setup.shards;
        (self.cluster.history, self.workload) = (history, workload);
    }

    /// Runs the jobs of `tallyport restore`, once it has claimed every shard. It may be killed once.
    pub fn fill(&mut self, host: &SimulatedHost, state: RestoredState) -> Verdict {
        let slots = self.cluster.slots();
        let restore = async || {
            let fill = async |it: usize| {
                let (source, slots) = (state.sources[it].clone(), slots.clone());
                let fill = Fill { restore: BACKUP_ID, slots, source, memory: host.memory() };
                host.run(0, Job::Fill(fill)).await
            };
            let mut filled = Filled::default();
            for done in host.each(state.sources.len(), fill).await? {
                let Done::Filled(more) = done else { return Err(done.unexpected()) };
                filled.add(more);
            }
            if filled.skipped > 0 {
                coverage::reached("a restore sends only what the shards lack");
            }
            let finish =
                async |it| filled.finish(host, (BACKUP_ID, it), state.retention_cutoff).await;
            host.each(slots.shard_count().into(), finish).await
        };
        let mut requests = self.rng.pick(&[3, 10, 30, usize::MAX]);
        self.drive(host, Task::new(restore()), |_, _, _| {
            requests -= 1;
            Ok(requests > 0)
        })?;
        if requests == 0 {
            self.drive(host, Task::new(restore()), |_, _, _| Ok(true))?;
        }
        Ok(())
    }

    /// Sends a task's requests in any order. The task is killed at the first that `allow` does not.
    pub fn drive<T>(
        &mut self,
        host: &SimulatedHost,
        mut task: Task<T>,
        mut allow: impl FnMut(&mut Run, GroupId, &RestorePhase) -> Result<bool, Violation>,
    ) -> Verdict {
        host.repeat_jobs(true);
        while task.poll().transpose().map_err(broken)?.is_none() {
            let mut exchanges = host.exchanges();
            let chosen = self.rng.bits() as usize % exchanges.len();
            let exchange = exchanges.values_mut().nth(chosen).expect("there are so many");
            let ControlRequest::Restore(_, phase) = exchange.request.clone() else {
                unreachable!("a restore sends nothing else")
            };
            let shard = GroupId(exchange.shard as u16);
            if !allow(self, shard, &phase)? {
                break;
            }
            // The operator frees some space.
            let accept = |it: &ControlResponse| (*it != ControlResponse::Full).then(|| it.clone());
            (exchange.response, exchange.is_over) =
                (self.repeat_phase(Some(shard), phase, accept)?.pop(), true);
        }
        host.forget_requests();
        Ok(())
    }

    pub fn restore_stage(&mut self, shard: Option<GroupId>, phase: RestorePhase) -> Verdict {
        let is_done = |response: &ControlResponse| {
            matches!(response, ControlResponse::Done | ControlResponse::Restored).then_some(())
        };
        self.repeat_phase(shard, phase, is_done).map(drop)
    }

    /// Sends a phase until `accept` makes something of every response, and returns that.
    pub fn repeat_phase<T>(
        &mut self,
        shard: Option<GroupId>,
        phase: RestorePhase,
        accept: impl Fn(&ControlResponse) -> Option<T>,
    ) -> Result<Vec<T>, Violation> {
        let mut accepted = None;
        let request =
            Request::Control { shard, control: ControlRequest::Restore(BACKUP_ID, phase) };
        self.eventually(|run| {
            let Cluster { now, network, .. } = &mut run.cluster;
            // A congested link must not keep the storm's pace for what it has queued.
            if *now > run.storm_until && network.storm.take().is_some() {
                network.empty_queues();
            }
            let running = run.cluster.running();
            if running.is_empty() {
                return Ok(Some("no machine runs".into()));
            }
            let machine = run.rng.pick(&running);
            let answer = run.call(machine, request.clone())?;
            if let Some(Answer::Control(all)) = &answer {
                accepted = all.iter().map(&accept).collect();
            }
            Ok(accepted.is_none().then(|| format!("restoring {shard:?} gets {answer:?}")))
        })?;
        Ok(accepted.expect("there was no complaint"))
    }
}
