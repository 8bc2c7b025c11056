//! The slow work that neither writer may wait for: flushes, deleting log files, watching space.

use std::{
    collections::{BTreeMap, VecDeque},
    time::{Duration, Instant},
};

use crossbeam_channel::{Receiver, RecvTimeoutError};
use tallyport_model::{
    GroupId, ReplicaId,
    disk::{Applied, DiskCompletion, DiskEvent, LogPressure},
};

use crate::{Asker, Shared, directory::Witness, error::DiskError};

const ROUND: Duration = Duration::from_millis(500);
/// A discard makes the log's thread copy that group's whole index of entries. For all groups at once
/// that takes tens of milliseconds, so they are asked in turn, over at most this long.
const LONGEST_TRIMMING: Duration = Duration::from_secs(2);
/// A node whose log is smaller than this has had no real work, and keeps no ballast.
const IN_USE: u64 = 1 << 20;

pub(crate) enum MaintenanceTask {
    /// Flush, and say that the copy which ends at this index is installed.
    Install(Asker, u64),
    /// The log has grown by a stride. Ask these replicas to discard through these indexes.
    Trim(Vec<(Asker, u64)>),
}

struct Maintenance<'a> {
    shared: &'a Shared,
    /// What each group has been told is flushed.
    flushed: BTreeMap<GroupId, (ReplicaId, u64)>,
    /// The engine's files when that was last brought up to date.
    engine_version: u64,
    witness_synced: Witness,
    /// Requests to discard, and when each is to go.
    trims: VecDeque<(Instant, DiskEvent)>,
    last_stride: Instant,
    /// Whether the log has been purged since the replicas had time to answer the last requests.
    is_purged: bool,
}

pub(crate) fn run(shared: &Shared, maintenance_tasks: &Receiver<MaintenanceTask>) {
    let mut maintenance = Maintenance {
        shared,
        flushed: BTreeMap::new(),
        engine_version: 0,
        witness_synced: Witness::default(),
        trims: VecDeque::new(),
        last_stride: Instant::now(),
        is_purged: true,
    };
    if let Err(error) = maintenance.work(maintenance_tasks) {
        shared.fail(error);
    }
}

impl Maintenance<'_> {
    fn work(&mut self, maintenance_tasks: &Receiver<MaintenanceTask>) -> Result<(), DiskError> {
        let mut next_round = Instant::now() + ROUND;
        loop {
            let next_trim = self.trims.front().map_or(next_round, |(due, _)| *due);
            match maintenance_tasks.recv_deadline(next_round.min(next_trim)) {
                Ok(MaintenanceTask::Install(asker, index)) => {
                    self.flush()?;
                    self.shared
                        .notifier
                        .notify([asker.answer(DiskCompletion::Installed { index })]);
                }
                Ok(MaintenanceTask::Trim(wishes)) => self.trim(wishes)?,
                Err(RecvTimeoutError::Timeout) => {}
                // Both writers have finished. A flush now spares the next start a replay.
                Err(RecvTimeoutError::Disconnected) => return self.flush(),
            }
            let now = Instant::now();
            let due = std::iter::from_fn(|| self.trims.pop_front_if(|(due, _)| *due <= now));
            self.shared.notifier.notify(due.map(|(_, trim)| trim));
            if now >= next_round {
                self.round()?;
                next_round = Instant::now() + ROUND;
            }
        }
    }

    fn round(&mut self) -> Result<(), DiskError> {
        let Shared { space, directory, log, engine, .. } = self.shared;
        space.set_engine_needs(engine.space_needed());
        space.check();
        if log.size() > IN_USE {
            space.lay_ballast(log.size());
        }
        // A burst may end with the log over its budget, and no next stride to purge it.
        if self.last_stride.elapsed() > LONGEST_TRIMMING + ROUND
            && log.size() > self.shared.config.log_budget
            && !std::mem::replace(&mut self.is_purged, true)
        {
            log.purge()?;
        }
        let witnessed = directory.witnessed();
        if std::mem::replace(&mut self.witness_synced, witnessed) != witnessed {
            let failed = |error| DiskError::Failed(format!("a sync of WITNESS failed: {error}"));
            directory.sync_witness().map_err(failed)?;
        }
        self.report_flushes()
    }

    fn trim(&mut self, wishes: Vec<(Asker, u64)>) -> Result<(), DiskError> {
        // Half a stride, so that all have answered before the next purge.
        let span = LONGEST_TRIMMING.min(self.last_stride.elapsed() / 2);
        self.shared.notifier.notify(self.trims.drain(..).map(|(_, trim)| trim));
        self.shared.space.set_engine_needs(self.shared.engine.space_needed());
        self.shared.space.check();
        // This frees what was discarded after the last time of asking.
        self.shared.log.purge()?;
        self.report_flushes()?;
        let is_flushed = |&(asker, through): &(Asker, u64)| {
            let flushed = self.flushed.get(&asker.group);
            flushed.is_some_and(|&(replica, index)| replica == asker.replica && index >= through)
        };
        if !wishes.iter().all(is_flushed) {
            self.flush()?;
            self.report_flushes()?;
        }
        (self.last_stride, self.is_purged) = (Instant::now(), false);
        let gap = span / wishes.len().max(1) as u32;
        let pressure = self.log_pressure();
        for (turn, (asker, through)) in (0..).zip(wishes) {
            let trim = asker.answer(DiskCompletion::Trim { through, pressure });
            self.trims.push_back((self.last_stride + gap * turn, trim));
        }
        Ok(())
    }

    /// Judged by how far the log has outgrown its budget, for followers that are catching up.
    fn log_pressure(&self) -> LogPressure {
        let Shared { config, log, engine, space, .. } = self.shared;
        match log.size().saturating_sub(config.log_budget) {
            excess if excess > space.room() / 2 => LogPressure::Critical,
            excess if excess > engine.size() => LogPressure::High,
            _ => LogPressure::Low,
        }
    }

    fn flush(&self) -> Result<(), DiskError> {
        self.shared.engine.flush()?;
        self.witness_engine()
    }

    fn witness_engine(&self) -> Result<(), DiskError> {
        let table = self.shared.engine.newest_table()?;
        // Failing costs only evidence.
        let _ = self.shared.directory.witness(|witness| witness.table = table);
        Ok(())
    }

    fn report_flushes(&mut self) -> Result<(), DiskError> {
        let version = self.shared.engine.version();
        if std::mem::replace(&mut self.engine_version, version) == version {
            return Ok(());
        }
        self.witness_engine()?;
        let mut events = Vec::new();
        let told = std::mem::take(&mut self.flushed);
        for (group, Applied { replica, position, .. }) in self.shared.engine.flushed()? {
            let index = position.index;
            self.flushed.insert(group, (replica, index));
            if index > 0 && told.get(&group) != Some(&(replica, index)) {
                events.push(Asker { group, replica }.answer(DiskCompletion::Flushed { index }));
            }
        }
        self.shared.notifier.notify(events);
        Ok(())
    }
}
