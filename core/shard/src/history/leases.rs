//! Leases on the change log, by which [backups](tallyport_model::backup) outlast a change of leader.
//!
//! While a shard has a lease, it records its changes even if history is off, and deletes none that
//! the backup still needs. Leases are logged. Each leader times them by its own monotonic clock.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};
use tallyport_model::{
    Clock, Instant, Timestamp,
    backup::{Lease, LeaseGrant},
    control::ControlResponse,
    coverage,
};

use crate::{Leader, context::Caller};

/// Further backups are refused.
const MAX_LEASES: usize = 64;

/// What a shard has promised to backups.
#[derive(Default, Serialize, Deserialize)]
pub struct Leases {
    /// The leases, by the IDs of their backups.
    held: BTreeMap<u64, HeldLease>,
}

#[derive(Serialize, Deserialize)]
struct HeldLease {
    keep_after: Timestamp,
    seconds: u32,
    /// When this leader last heard of it, or first looked at it.
    #[serde(skip)]
    renewed: Option<Instant>,
}

impl Leases {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.held.is_empty()
    }

    /// Whether a backup needs records at or below this timestamp.
    pub fn need(&self, at: Timestamp) -> bool {
        self.held.values().any(|held| held.keep_after < at)
    }
}

impl Leader {
    /// Grants, renews or ends a backup's lease.
    pub(crate) fn lease_history(&mut self, caller: Caller, lease: Lease, clock: &mut Clock) {
        let Lease { backup, keep_after, epochs_from, seconds } = lease;
        if seconds > 0 && !self.can_record() {
            return;
        }
        let was_recording = self.history.is_recording();
        let leases = &mut self.history.settings.leases.held;
        let held = leases.remove(&backup);
        if seconds > 0 && leases.len() >= MAX_LEASES {
            return self.outbox.send(caller.reply(ControlResponse::Full));
        }
        if seconds > 0 {
            let keep_after = held.map_or(keep_after, |held| held.keep_after.max(keep_after));
            leases.insert(backup, HeldLease { keep_after, seconds, renewed: Some(clock.now()) });
        }
        self.log_history_settings(was_recording, clock);
        self.seal_epoch(clock);
        let epochs = self.history.epochs.since(epochs_from).to_vec();
        let (status, retention_cutoff) =
            (self.history.status(clock), self.receipt_gc.retention_cutoff());
        let (wall, latest_wall) = (clock.wall_reached(), clock.wall());
        let grant = LeaseGrant { status, wall, latest_wall, retention_cutoff, epochs };
        self.reply_once_confirmed(caller, ControlResponse::Leased(Box::new(grant)), clock);
    }

    /// Ends the leases that were not renewed in time.
    pub(super) fn expire_history_leases(&mut self, clock: &mut Clock) {
        let leases = &mut self.history.settings.leases.held;
        let (count, now) = (leases.len(), clock.now());
        leases.retain(|_, held| {
            now < *held.renewed.get_or_insert(now) + Duration::from_secs(held.seconds.into())
        });
        if leases.len() < count {
            coverage::reached("backup: a lease lapses");
            self.log_history_settings(true, clock);
        }
    }
}
