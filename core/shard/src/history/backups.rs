//! How far the latest backups have got. This outlasts their leases, so that the age of a backup that
//! has stopped goes on rising instead of vanishing.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tallyport_model::{
    codec::{self, Malformed},
    step::UnixMillis,
};

use crate::{limits::backups::MAX_BACKUPS, outbox::Outbox, row_keys};

/// For each backup's ID, the time of its latest checkpoint.
#[derive(Default, Serialize, Deserialize)]
pub struct Backups(BTreeMap<u64, UnixMillis>);

#[cfg(test)]
tallyport_golden::stored_types!(Backups);

impl Backups {
    pub fn recover(&mut self, row: &[u8]) -> Result<(), Malformed> {
        codec::decode(row).map(|backups| *self = backups)
    }

    pub fn note(&mut self, backup: u64, time: UnixMillis, outbox: &mut Outbox) {
        if self.0.get(&backup).is_some_and(|known| *known >= time) {
            return;
        }
        self.0.insert(backup, time);
        let others = self.list().into_iter().filter(|(other, _)| *other != backup);
        let oldest = others.min_by_key(|(_, time)| *time).filter(|_| self.0.len() > MAX_BACKUPS);
        oldest.into_iter().for_each(|(other, _)| _ = self.0.remove(&other));
        outbox.put(row_keys::BACKUPS, self);
    }

    pub fn has(&self, backup: u64) -> bool {
        self.0.contains_key(&backup)
    }

    pub fn list(&self) -> Vec<(u64, UnixMillis)> {
        self.0.iter().map(|(&backup, &time)| (backup, time)).collect()
    }
}
