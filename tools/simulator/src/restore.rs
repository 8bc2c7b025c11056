//! The end of some runs: the cluster is backed up and destroyed, and a new one of another shape is
//! restored from the backup in a storm, while clients try to use it.
//!
//! The history goes on across the restore. So the usual checks ask that every key, expiry time and
//! outcome is what it was, and that no client sees a shard that is only partly filled.

use std::mem;

use tallyport_model::{
    GroupId, Timestamp, codec,
    control::{ControlRequest, ControlResponse, Entry, RestorePhase},
    coverage,
    request::{Answer, Request},
};

use crate::{
    backup::RestoredState,
    cluster::Cluster,
    promise::{Verdict, Violation},
    rng::{seconds, wall_time},
    run::Run,
    trace::{Trace, say},
};

const BACKUP_ID: u64 = 7;

impl Run {
    /// The history so far must have been checked, and no call may be open.
    pub fn restore_into_a_new_cluster(&mut self) -> Verdict {
        say!(self.cluster, "== backup");
        let backup = self.new_backup();
        let [.., latest] = self.finish_backup(backup)?;
        self.replace_cluster(latest.at);
        self.form()?;
        self.recover()?;
        say!(self.cluster, "== restore");
        self.restore_stage(None, RestorePhase::Claim)?;
        self.begin_storm();
        self.fill(latest)?;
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

    /// Does what `tallyport restore` does once it has claimed every shard.
    pub fn fill(
        &mut self,
        RestoredState { mut entries, retention_cutoff, .. }: RestoredState,
    ) -> Verdict {
        let shards = self.cluster.setup.shards;
        let home = |entry: &Entry| entry.slot().shard(shards);
        entries.sort_by_key(home);
        for run in entries.chunk_by(|a, b| home(a) == home(b)).flat_map(batches) {
            self.restore_stage(Some(home(&run[0])), RestorePhase::Fill(run.to_vec()))?;
        }
        for shard in (0..shards).map(GroupId) {
            let keys =
                entries.iter().filter(|entry| entry.is_key() && home(entry) == shard).count();
            self.restore_stage(
                Some(shard),
                RestorePhase::Finish { keys: keys as u64, retention_cutoff },
            )?;
        }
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

/// Divides entries into requests of a size that a shard accepts.
fn batches(entries: &[Entry]) -> impl Iterator<Item = &[Entry]> {
    let mut bytes = 0;
    entries.split_inclusive(move |entry| {
        bytes += codec::encoded_size(entry) + 1024;
        let is_full = bytes >= 256 << 10;
        bytes = if is_full { 0 } else { bytes };
        is_full
    })
}
