//! Delivers the disk's events to their workers in batches, and remembers the error that stopped the disk.

use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use tallyport_model::{Endpoint, GroupId, disk::DiskEvent};

use crate::{Config, error::DiskError};

type Deliver = Box<dyn Fn(usize, Vec<DiskEvent>) + Send + Sync>;

pub(crate) struct Notifier {
    deliver: Deliver,
    workers: u16,
    stopped: OnceLock<DiskError>,
    damage_count: Arc<AtomicU64>,
}

impl Notifier {
    pub fn new(config: &Config, deliver: Deliver) -> Notifier {
        assert!(config.workers > 0);
        Notifier {
            deliver,
            workers: config.workers,
            stopped: OnceLock::new(),
            damage_count: config.damage_count.clone(),
        }
    }

    pub fn notify(&self, events: impl IntoIterator<Item = DiskEvent>) {
        let mut batches = vec![Vec::new(); self.workers.into()];
        for event in events {
            if matches!(event, DiskEvent::Damaged { .. }) {
                self.damage_count.fetch_add(1, Relaxed);
            }
            let endpoint = match event {
                DiskEvent::Replica { group, .. }
                | DiskEvent::Damaged { group: Some(group), .. } => Endpoint::Group(group),
                DiskEvent::NodeSaved { .. } | DiskEvent::Reads { .. } => Endpoint::Agent,
                DiskEvent::Space { .. }
                | DiskEvent::Reserve { .. }
                | DiskEvent::NearlyFull { .. }
                | DiskEvent::Reclaiming { .. }
                | DiskEvent::Backlog { .. }
                | DiskEvent::Debt(_)
                | DiskEvent::Damaged { group: None, .. }
                | DiskEvent::Failed { .. } => {
                    batches.iter_mut().for_each(|batch| batch.push(event.clone()));
                    continue;
                }
            };
            batches[usize::from(endpoint.worker(self.workers))].push(event);
        }
        for (worker, batch) in batches.into_iter().enumerate() {
            if !batch.is_empty() {
                (self.deliver)(worker, batch);
            }
        }
    }

    /// Stops the whole disk for as long as it stays open. Only the first error is reported, since
    /// the later ones may be its consequences.
    pub fn stop(&self, error: DiskError) {
        let detail = error.to_string();
        let event = match error {
            DiskError::Damaged(_) | DiskError::Confined(_) => {
                DiskEvent::Damaged { group: None, detail }
            }
            DiskError::Undecodable(_) | DiskError::Failed(_) => DiskEvent::Failed { detail },
        };
        if self.stopped.set(error).is_ok() {
            self.notify([event]);
        }
    }

    /// Fails once the disk has been stopped.
    pub fn check(&self) -> Result<(), DiskError> {
        self.stopped.get().cloned().map_or(Ok(()), Err)
    }
}

impl DiskError {
    /// The event for damage that only this group has met.
    pub fn into_event(self, group: GroupId) -> DiskEvent {
        DiskEvent::Damaged { group: Some(group), detail: self.to_string() }
    }
}
