//! Gets events to the workers that they are for, one call for each worker and batch.

use std::{
    path::PathBuf,
    sync::atomic::{AtomicBool, Ordering::SeqCst},
};

use tallyport_model::{GroupId, Place, disk::DiskEvent};

use crate::{Config, directory, error::Damage};

type Deliver = Box<dyn Fn(usize, Vec<DiskEvent>) + Send + Sync>;

pub(crate) struct Notifier {
    deliver: Deliver,
    workers: u16,
    dir: PathBuf,
    condemned: AtomicBool,
}

impl Notifier {
    pub fn new(config: &Config, deliver: Deliver) -> Notifier {
        assert!(config.workers > 0);
        let (workers, dir) = (config.workers, config.dir.clone());
        Notifier { deliver, workers, dir, condemned: AtomicBool::new(false) }
    }

    pub fn notify(&self, events: impl IntoIterator<Item = DiskEvent>) {
        let mut batches = vec![Vec::new(); self.workers.into()];
        for event in events {
            let place = match event {
                DiskEvent::Replica { group, .. }
                | DiskEvent::Damaged { group: Some(group), .. } => Place::Group(group),
                DiskEvent::NodeSaved { .. } => Place::Agent,
                DiskEvent::Space { .. }
                | DiskEvent::Reserve { .. }
                | DiskEvent::Damaged { group: None, .. } => {
                    batches.iter_mut().for_each(|batch| batch.push(event.clone()));
                    continue;
                }
            };
            batches[usize::from(place.worker(self.workers))].push(event);
        }
        for (worker, batch) in batches.into_iter().enumerate() {
            if !batch.is_empty() {
                (self.deliver)(worker, batch);
            }
        }
    }

    /// Puts the whole disk in doubt, now and at any later start: after a failed sync the page
    /// cache shows data that the device may not have.
    pub fn condemn(&self, Damage(detail): Damage) {
        if !self.condemned.swap(true, SeqCst) {
            directory::condemn(&self.dir, &detail);
            self.notify([DiskEvent::Damaged { group: None, detail }]);
        }
    }

    pub fn is_condemned(&self) -> bool {
        self.condemned.load(SeqCst)
    }
}

impl Damage {
    /// The event for damage that only this group has met.
    pub fn to(self, group: GroupId) -> DiskEvent {
        DiskEvent::Damaged { group: Some(group), detail: self.0 }
    }
}
