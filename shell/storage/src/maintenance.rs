//! The maintenance thread does the slow work that neither writer may wait for. It flushes the engine,
//! truncates the log, watches free space and stores what an idle node has heard.
//!
//! A log entry may be discarded only once the engine has flushed its effects, so this thread flushes
//! before it asks replicas to trim their logs.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::atomic::Ordering::Relaxed,
    time::Instant,
};

use crossbeam_channel::{Receiver, RecvTimeoutError};
use tallyport_model::{
    GroupId, ReplicaId,
    disk::{Applied, DiskCompletion, DiskEvent, LogPressure},
};

use crate::{
    Requester, Shared,
    error::DiskError,
    limits::maintenance::{CHECK_INTERVAL, MAX_TRIM_SPREAD, MIN_LOG_BYTES_FOR_BALLAST},
    log::bound,
    set_aside,
    watermarks::Watermarks,
};

pub(crate) enum MaintenanceTask {
    /// Flush, and report that the snapshot which ends at this index is installed.
    Install(Requester, u64),
    /// A trim period has ended. Ask these replicas to discard through these indexes.
    Trim(Vec<(Requester, u64)>),
}

struct Maintenance<'a> {
    shared: &'a Shared,
    /// What each group has been told is flushed.
    flushed: BTreeMap<GroupId, (ReplicaId, u64)>,
    /// The engine's files when that was last brought up to date.
    engine_version: u64,
    synced_watermarks: Watermarks,
    /// Requests to discard, and when each is to go.
    trims: VecDeque<(Instant, DiskEvent)>,
    last_trim: Instant,
    /// Whether the log has been purged since the replicas had time to answer the last requests.
    is_purged: bool,
}

pub(crate) fn run(shared: &Shared, maintenance_tasks: &Receiver<MaintenanceTask>) {
    let mut maintenance = Maintenance {
        shared,
        flushed: BTreeMap::new(),
        engine_version: 0,
        synced_watermarks: Watermarks::default(),
        trims: VecDeque::new(),
        last_trim: Instant::now(),
        is_purged: true,
    };
    if let Err(error) = maintenance.work(maintenance_tasks) {
        shared.fail(error);
    }
}

impl Maintenance<'_> {
    fn work(&mut self, maintenance_tasks: &Receiver<MaintenanceTask>) -> Result<(), DiskError> {
        let mut next_check = Instant::now() + CHECK_INTERVAL;
        loop {
            let next_trim = self.trims.front().map_or(next_check, |(due, _)| *due);
            match maintenance_tasks.recv_deadline(next_check.min(next_trim)) {
                Ok(first) => {
                    self.perform([first].into_iter().chain(maintenance_tasks.try_iter()))?
                }
                Err(RecvTimeoutError::Timeout) => {}
                // Both writers have finished. A flush now spares the next start a replay.
                Err(RecvTimeoutError::Disconnected) => {
                    crate::sync_clock::store_last_hearsay(self.shared);
                    return self.flush();
                }
            }
            let now = Instant::now();
            let due = std::iter::from_fn(|| self.trims.pop_front_if(|(due, _)| *due <= now));
            self.shared.notifier.notify(due.map(|(_, trim)| trim));
            if now >= next_check {
                self.check()?;
                next_check = Instant::now() + CHECK_INTERVAL;
            }
        }
    }

    /// Does all that has queued up with one flush for the snapshots, and one trim. The newest trim asks for all
    /// that the others do, and purges that come before the replicas have answered make raft-engine copy the log.
    fn perform(&mut self, tasks: impl Iterator<Item = MaintenanceTask>) -> Result<(), DiskError> {
        let (mut installed, mut newest_trim, mut periods) = (Vec::new(), None, 0);
        for task in tasks {
            match task {
                MaintenanceTask::Install(requester, index) => {
                    installed.push(requester.answer(DiskCompletion::Installed { index }));
                }
                MaintenanceTask::Trim(requests) => {
                    (newest_trim, periods) = (Some(requests), periods + 1)
                }
            }
        }
        if !installed.is_empty() {
            self.flush()?;
            self.shared.notifier.notify(installed);
        }
        if let Some(requests) = newest_trim {
            self.trim(requests)?;
            self.shared.log.backlog.remove_periods(periods, &self.shared.notifier);
        }
        Ok(())
    }

    fn check(&mut self) -> Result<(), DiskError> {
        let Shared { space, directory, log, engine, .. } = self.shared;
        space.set_engine_needs(engine.space_needed()?);
        space.check();
        crate::sync_clock::reserve_hearsay(&self.shared.config.dir, space);
        crate::sync_clock::store_hearsay(self.shared);
        if log.size() > MIN_LOG_BYTES_FOR_BALLAST {
            space.grow_ballast(log.size());
        }
        if let Ok(files) = set_aside::list(&self.shared.config.dir) {
            self.shared.set_aside_files.store(files.len(), Relaxed);
            self.shared.holds_lost_writes.store(set_aside::is_any_diverged(&files), Relaxed);
        }
        // A burst may end with the log over its budget, and no next trim period to purge it.
        if self.last_trim.elapsed() > MAX_TRIM_SPREAD + CHECK_INTERVAL
            && log.size() > self.shared.config.log_budget
            && !std::mem::replace(&mut self.is_purged, true)
        {
            log.purge()?;
        }
        let watermarks = directory.watermarks();
        if std::mem::replace(&mut self.synced_watermarks, watermarks) != watermarks {
            let failed = |error| DiskError::Failed(format!("a sync of WITNESS failed: {error}"));
            directory.sync_watermarks().map_err(failed)?;
        }
        self.report_flushes()
    }

    fn trim(&mut self, requests: Vec<(Requester, u64)>) -> Result<(), DiskError> {
        // The requests take half a period, so that all are answered before the next purge.
        let span = MAX_TRIM_SPREAD.min(self.last_trim.elapsed() / 2);
        self.shared.notifier.notify(self.trims.drain(..).map(|(_, trim)| trim));
        self.shared.space.set_engine_needs(self.shared.engine.space_needed()?);
        self.shared.space.check();
        // This frees what was discarded after the last time of asking.
        self.shared.log.purge()?;
        self.report_flushes()?;
        let is_flushed = |&(requester, through): &(Requester, u64)| {
            let flushed = self.flushed.get(&requester.group);
            flushed
                .is_some_and(|&(replica, index)| replica == requester.replica && index >= through)
        };
        if !requests.iter().all(is_flushed) {
            self.flush()?;
            self.report_flushes()?;
        }
        (self.last_trim, self.is_purged) = (Instant::now(), false);
        let gap = span / requests.len().max(1) as u32;
        let pressure = self.log_pressure();
        for (turn, (requester, through)) in (0..).zip(requests) {
            let trim = requester.answer(DiskCompletion::Trim { through, pressure });
            self.trims.push_back((self.last_trim + gap * turn, trim));
        }
        Ok(())
    }

    /// Says how far the log has outgrown its budget by keeping entries for lagging followers.
    fn log_pressure(&self) -> LogPressure {
        let Shared { config, log, engine, space, .. } = self.shared;
        bound::pressure(log.size(), config.log_budget, engine.size(), space.room())
    }

    fn flush(&self) -> Result<(), DiskError> {
        self.shared.engine.flush()?;
        self.record_newest_table()
    }

    fn record_newest_table(&self) -> Result<(), DiskError> {
        let table = self.shared.engine.newest_table()?;
        // If this fails, the watermark merely lags.
        let _ = self.shared.directory.update_watermarks(|watermarks| watermarks.table = table);
        Ok(())
    }

    fn report_flushes(&mut self) -> Result<(), DiskError> {
        let version = self.shared.engine.version();
        if std::mem::replace(&mut self.engine_version, version) == version {
            return Ok(());
        }
        self.record_newest_table()?;
        let mut events = Vec::new();
        let told = std::mem::take(&mut self.flushed);
        for (group, Applied { replica, position, .. }) in self.shared.engine.flushed()? {
            let index = position.index;
            self.flushed.insert(group, (replica, index));
            if index > 0 && told.get(&group) != Some(&(replica, index)) {
                events.push(Requester { group, replica }.answer(DiskCompletion::Flushed { index }));
            }
        }
        self.shared.notifier.notify(events);
        Ok(())
    }
}
