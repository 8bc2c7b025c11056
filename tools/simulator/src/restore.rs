//! The end of some runs: the cluster is backed up and destroyed, and a new one of another shape is
//! restored from the backup in a storm, while clients try to use it.
//!
//! The history goes on across the restore. So the usual checks ask that every key, expiry time and
//! outcome is what it was, and that no client sees a shard that is only partly filled.

use std::mem;

use tallyport_model::{
    Blob, GroupId,
    control::{ControlRequest, ControlResponse, Entry, Page, Pin, RestorePhase},
    coverage,
    request::{Answer, Request},
};

use crate::{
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
        let (pin, pages) = self.take_backup()?;
        self.replace_cluster(pin);
        self.form()?;
        self.recover()?;
        say!(self.cluster, "== restore");
        self.restore_stage(None, RestorePhase::Claim)?;
        self.begin_storm();
        self.fill(&pages)?;
        coverage::reached("a backup is restored");
        self.pass(self.storm_until - self.cluster.now)?;
        self.recover()
    }

    fn take_backup(&mut self) -> Result<(Pin, Vec<Page>), Violation> {
        let mut backup = None;
        self.eventually(|run| {
            backup = run.try_backup()?;
            Ok(backup.is_none().then(|| "no backup can be taken".into()))
        })?;
        Ok(backup.expect("there was no complaint"))
    }

    fn try_backup(&mut self) -> Result<Option<(Pin, Vec<Page>)>, Violation> {
        let machine = self.rng.pick(&self.cluster.running());
        let Some(Answer::Pinned(pin)) = self.call(machine, Request::Pin)? else { return Ok(None) };
        let mut pages = Vec::new();
        for shard in (0..self.cluster.setup.shards).map(GroupId).map(Some) {
            let mut next = Some(Blob::default());
            while let Some(bookmark) = next {
                let request =
                    Request::Control { shard, control: ControlRequest::Export(pin, bookmark) };
                let Some(Answer::Control(mut responses)) = self.call(machine, request)? else {
                    return Ok(None);
                };
                let Some(ControlResponse::Page(page)) = responses.pop() else { return Ok(None) };
                next = page.next.clone();
                pages.push(page);
            }
        }
        Ok(Some((pin, pages)))
    }

    /// Only the clients and their history outlive the old cluster.
    fn replace_cluster(&mut self, pin: Pin) {
        let trace = mem::replace(&mut self.cluster.trace, Trace::new(None));
        let new = Run::with_features(self.rng.bits(), Some(self.cluster.setup.features), trace);
        let Run { cluster: old, mut workload, .. } = mem::replace(self, new);
        let (mut history, setup) = (old.history, &self.cluster.setup);
        // The checker orders commits by timestamp, so the new clocks must start above the old.
        let lead = history.fastest_clock().0.saturating_sub(wall_time(old.now).0);
        self.skipped = seconds(1 + lead.div_ceil(1_000_000_000));
        self.cluster.now = old.now + self.skipped;
        history.continue_from_backup(pin.at, setup.shards, setup.skew);
        history.max_write_steps = history.max_write_steps.or(setup.max_write_steps());
        workload.shards = setup.shards;
        (self.cluster.history, self.workload) = (history, workload);
    }

    /// Does what `tallyport restore` does once it has claimed every shard.
    fn fill(&mut self, pages: &[Page]) -> Verdict {
        let shards = self.cluster.setup.shards;
        let home = |entry: &Entry| entry.slot().shard(shards);
        for run in pages.iter().flat_map(|page| page.entries.chunk_by(|a, b| home(a) == home(b))) {
            self.restore_stage(Some(home(&run[0])), RestorePhase::Fill(run.to_vec()))?;
        }
        let retention_cutoff =
            pages.iter().map(|page| page.retention_cutoff).max().unwrap_or_default();
        for shard in (0..shards).map(GroupId) {
            let entries = pages.iter().flat_map(|page| &page.entries);
            let keys = entries.filter(|entry| entry.is_key() && home(entry) == shard).count();
            self.restore_stage(
                Some(shard),
                RestorePhase::Finish { keys: keys as u64, retention_cutoff },
            )?;
        }
        Ok(())
    }

    fn restore_stage(&mut self, shard: Option<GroupId>, phase: RestorePhase) -> Verdict {
        let request =
            Request::Control { shard, control: ControlRequest::Restore(BACKUP_ID, phase) };
        self.eventually(|run| {
            if run.cluster.now > run.storm_until {
                run.cluster.network.storm = None;
            }
            let running = run.cluster.running();
            if running.is_empty() {
                return Ok(Some("no machine runs".into()));
            }
            let machine = run.rng.pick(&running);
            let answer = run.call(machine, request.clone())?;
            let is_done = |response: &ControlResponse| {
                matches!(response, ControlResponse::Done | ControlResponse::Restored)
            };
            let done = matches!(&answer, Some(Answer::Control(all)) if all.iter().all(is_done));
            Ok((!done).then(|| format!("restoring {shard:?} gets {answer:?}")))
        })
    }
}
