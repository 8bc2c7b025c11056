//! Leases on the change log, by which [backups](tallyport_model::backup) outlast a change of leader.
//!
//! While a shard has a lease, it records its changes even if history is off, and deletes none that
//! the backup still needs. Leases are logged. Each leader counts them down by its own monotonic
//! clock and logs what is left, so they lapse however often the leader changes.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use tallyport_model::{
    Clock, GroupId, Instant, Slot, Timestamp,
    backup::{ExcludedShards, Lease, LeaseGrant},
    control::ControlResponse,
    coverage,
    protocol::Attempt,
    step::UnixMillis,
};

use super::History;
use crate::{
    context::{Caller, Context},
    limits::leases::{COUNT_INTERVAL, MAX_COUNT, MAX_LEASES},
    row_keys,
};

/// What a shard has promised to backups.
#[derive(Default, Serialize, Deserialize)]
pub struct Leases {
    /// The leases, by the IDs of their backups.
    held: BTreeMap<u64, HeldLease>,
    /// When to count them down again.
    #[serde(skip)]
    due: Instant,
    /// The intents for which a partial backup did not wait. Some may have ended since.
    passed_over: BTreeSet<Attempt>,
    /// See [`LeaseGrant::late_commit`].
    pub(super) late_commit: Timestamp,
}

#[derive(Serialize, Deserialize)]
struct HeldLease {
    keep_after: Timestamp,
    /// How long it has left.
    seconds: u32,
    /// From when this leader counts those seconds.
    #[serde(skip)]
    counted: Option<Instant>,
}

impl Leases {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.held.is_empty()
    }

    #[inline]
    pub fn deadline(&self) -> Option<Instant> {
        (!self.is_empty()).then_some(self.due)
    }

    pub fn backups(&self) -> impl Iterator<Item = u64> {
        self.held.keys().copied()
    }

    /// Whether a backup needs records at or below this timestamp.
    pub fn need(&self, at: Timestamp) -> bool {
        // mutant: backup_lease_keeps
        self.held.values().any(|held| held.keep_after < at)
    }
}

impl History {
    /// Grants, renews or ends a backup's lease. `retention_cutoff` is that of the shard's receipts.
    pub fn lease(
        &mut self,
        caller: Caller,
        lease: Lease,
        retention_cutoff: UnixMillis,
        children: Vec<(GroupId, Slot)>,
        clock: &mut Clock,
        ctx: &mut Context,
    ) {
        let Lease { backup, keep_after, epochs_from, seconds, restorable_to, .. } = lease;
        if seconds > 0 && !self.can_record(ctx.intents) {
            return;
        }
        let was_recording = self.is_recording();
        let leases = &mut self.settings.leases.held;
        let held = leases.remove(&backup);
        if seconds > 0 && leases.len() >= MAX_LEASES {
            return ctx.outbox.send(caller.reply(ControlResponse::Full));
        }
        if seconds > 0 {
            let keep_after = held.map_or(keep_after, |held| held.keep_after.max(keep_after));
            leases.insert(backup, HeldLease { keep_after, seconds, counted: Some(clock.now()) });
        }
        restorable_to.into_iter().for_each(|time| self.backups.note(backup, time, ctx.outbox));
        self.log_settings(was_recording, clock, ctx);
        self.seal_epoch(clock, ctx.outbox);
        let epochs = self.epochs.since(epochs_from).to_vec();
        let status = self.status(clock);
        let late_commit = self.settings.leases.late_commit;
        let (wall, latest_wall) = (clock.wall_reached(), clock.wall_limit());
        // The next grant can then vouch for this moment.
        ctx.outbox.send(crate::Effect::ReadClocks);
        let grant = LeaseGrant {
            status,
            wall,
            latest_wall,
            retention_cutoff,
            epochs,
            late_commit,
            children,
        };
        self.reply_once_confirmed(caller, ControlResponse::Leased(Box::new(grant)), clock, ctx);
    }

    /// Notes the intents for which a partial backup, up to this timestamp, does not wait.
    pub fn pass_over_intents(
        &mut self,
        excluded: &ExcludedShards,
        through: Timestamp,
        ctx: &mut Context,
    ) {
        let passed = ctx.intents.matching(|attempt, intent| {
            attempt.start_ts <= through && excluded.contains(intent.anchor)
        });
        let noted = &mut self.settings.leases.passed_over;
        noted.retain(|attempt| ctx.intents.contains(attempt));
        let count = noted.len();
        noted.extend(passed);
        if noted.len() > count {
            ctx.outbox.put(row_keys::HISTORY, &self.settings);
        }
    }

    /// Call this when an intent commits. Its commit may lie below what a partial backup has copied.
    #[inline]
    pub fn note_if_passed_over(&mut self, attempt: Attempt, clock: &mut Clock, ctx: &mut Context) {
        let leases = &mut self.settings.leases;
        if leases.passed_over.remove(&attempt) {
            leases.late_commit = clock.issue();
            ctx.txn_records.cover(clock.reading(), ctx.tuning, ctx.outbox);
            ctx.outbox.put(row_keys::HISTORY, &self.settings);
        }
    }

    /// Counts the leases down, and ends those that were not renewed in time.
    pub(super) fn expire_leases(&mut self, clock: &mut Clock, ctx: &mut Context) {
        let (Leases { held: leases, due, .. }, now) = (&mut self.settings.leases, clock.now());
        if now < *due {
            return;
        }
        *due = now + COUNT_INTERVAL;
        let (count, mut has_aged) = (leases.len(), false);
        leases.retain(|_, held| {
            let counted = held.counted.get_or_insert(now);
            let passed = (now - *counted).as_secs();
            *counted = *counted + Duration::from_secs(passed);
            held.seconds = held.seconds.saturating_sub(passed.min(MAX_COUNT.as_secs()) as u32);
            has_aged |= passed > 0;
            held.seconds > 0
        });
        if leases.len() < count {
            coverage::reached("backup: a lease lapses");
            self.log_settings(true, clock, ctx);
            // mutant: lease_age_logged
        } else if has_aged {
            ctx.outbox.put(row_keys::HISTORY, &self.settings);
        }
    }
}
