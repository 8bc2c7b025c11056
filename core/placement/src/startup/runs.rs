//! A node's side of having the shard map witness its runs. A *run* is one start of the node.
//!
//! From five nodes up, the map records a random ID for each node's latest run. A node that starts
//! writes a new ID beside the earlier ones on its disk, and then asks the planner to swap it in. If
//! the disk does not name the run that the map has, a later run began elsewhere or has been rolled
//! back, so the disk is old. Until the swap, the node's evidence does not count for any shard.
//!
//! The planner's side is [`run_records`](crate::planner).

use tallyport_model::{
    GroupId, Instant,
    disk::Recovered,
    placement::{Message, Role, RunRequest, ShardMap},
    transport,
};

use crate::{
    Effect, RunStatus,
    heartbeater::Heartbeater,
    limits::{
        layout::{REPLICAS, WITNESSED_FROM},
        startup_runs::{MAX_RETRY, MIN_RETRY},
    },
    local_map_store::{LocalMapStore, Record},
    outbox::Outbox,
};

/// Has the map record this process's run, if the cluster is large enough.
pub(crate) struct RunRecorder {
    run: u64,
    stage: Stage,
    /// Whether the shards' replicas wait for the record.
    is_awaited: bool,
    /// The evidence of the last run, if that sealed the disk.
    sealed_evidence: Option<u64>,
}

#[derive(Clone, Copy)]
enum Stage {
    /// The cluster is too small, or the node is in none.
    Unneeded,
    /// The planner is asked once the run's ID is durable.
    Asking {
        since: Instant,
        next: Instant,
    },
    /// By the map's group of this generation. A later one may have been founded anew, with no records.
    Recorded {
        generation: u16,
    },
    Refused,
}

impl RunRecorder {
    /// Must come before the first view is published, since replicas start with that.
    pub fn new(run: u64, record: &Record, disk: &Recovered, out: &mut Outbox) -> Self {
        let is_awaited = is_witnessed(record);
        if is_awaited {
            out.effects.push(Effect::Run(RunStatus::Unrecorded));
        }
        RunRecorder {
            run,
            stage: Stage::Unneeded,
            is_awaited,
            sealed_evidence: disk.sealed_run().map(|last| last.evidence),
        }
    }

    pub fn is_awaited(&self) -> bool {
        self.is_awaited
    }

    pub fn tick(
        &mut self,
        store: &mut LocalMapStore,
        heartbeater: &Heartbeater,
        now: Instant,
        out: &mut Outbox,
    ) {
        let Some(map) = store.record().map.clone() else { return };
        let is_witnessed = store.record().runs.is_witnessed;
        let patience = transport::patience(map.members.len());
        let retry = |since: Instant| ((now - since) / 8).clamp(MIN_RETRY, MAX_RETRY);
        match self.stage {
            Stage::Unneeded if is_witnessed || is_large(&map) => {
                store.edit_runs(|runs, _| runs.begin(self.run), now, out);
                self.stage = Stage::Asking { since: now, next: now };
            }
            // Its reports will find the planner. Until then, hundreds of nodes would only delay the election.
            Stage::Asking { since, next }
                if now >= next && !patience.is_zero() && !heartbeater.is_map_current() =>
            {
                self.stage = Stage::Asking { since, next: now + retry(since) };
            }
            Stage::Asking { since, next } if now >= next && self.is_durable(store) => {
                let history = &store.record().runs;
                let request = RunRequest {
                    cluster: map.cluster,
                    run: self.run,
                    earlier: history.latest.iter().copied().chain(history.recorded).collect(),
                    boot_sync_seq: heartbeater.boot_sync_seq,
                    sync_seq: heartbeater.sync_seq,
                };
                heartbeater.send_to_planner(&map, Message::RecordRun(request), out);
                let next = now + retry(since) + patience;
                self.stage = Stage::Asking { since, next };
            }
            Stage::Recorded { .. } if is_witnessed != is_large(&map) => {
                store.edit_runs(|runs, _| runs.is_witnessed = !is_witnessed, now, out);
            }
            Stage::Recorded { generation } if is_witnessed && generation != generation_of(&map) => {
                self.stage = Stage::Asking { since: now, next: now + MIN_RETRY };
            }
            _ => {}
        }
    }

    pub fn deadline(&self, store: &LocalMapStore) -> Option<Instant> {
        let Stage::Asking { next, .. } = self.stage else { return None };
        self.is_durable(store).then_some(next)
    }

    /// The map has committed `run` as this node's latest. If it had a record to go by, then no other
    /// start from this disk has been recorded or ever will be, so the disk's seal counts.
    pub fn recorded(
        &mut self,
        run: u64,
        has_predecessor: bool,
        store: &mut LocalMapStore,
        now: Instant,
        out: &mut Outbox,
    ) {
        let Some(map) = store.record().map.as_ref().filter(|_| self.is_asking_for(run)) else {
            return;
        };
        self.stage = Stage::Recorded { generation: generation_of(map) };
        if store.record().runs.recorded != Some(run) {
            store.edit_runs(|runs, _| runs.recorded = Some(run), now, out);
        }
        if std::mem::take(&mut self.is_awaited) {
            out.effects.push(Effect::Run(RunStatus::Recorded));
            // mutant: seal_without_record
            let sealed = self.sealed_evidence.filter(|_| has_predecessor);
            out.effects.extend(sealed.map(|evidence| Effect::Run(RunStatus::Sealed(evidence))));
        }
    }

    /// The map has refused `run`. Returns whether that is news of this process.
    pub fn refused(&mut self, run: u64) -> bool {
        let is_news = self.is_asking_for(run);
        if is_news {
            self.stage = Stage::Refused;
        }
        is_news
    }

    fn is_asking_for(&self, run: u64) -> bool {
        run == self.run && matches!(self.stage, Stage::Asking { .. })
    }

    /// If the map recorded a run that a crash then took off the disk, it would refuse that disk.
    fn is_durable(&self, store: &LocalMapStore) -> bool {
        // mutant: run_not_durable
        store.durable_run() == Some(self.run)
    }
}

/// Whether the next run from this record must wait to be recorded.
pub(crate) fn is_witnessed(record: &Record) -> bool {
    record.map.as_ref().is_some_and(|map| record.runs.is_witnessed || is_large(map))
}

/// A map that has yet to gain its further voters would be no more available than the shards.
fn is_large(map: &ShardMap) -> bool {
    let present = map.members.values().filter(|it| matches!(it.role, Role::Active | Role::Leaving));
    map.groups[&GroupId::MAP].target.len() > REPLICAS
        && present.take(WITNESSED_FROM).count() == WITNESSED_FROM
}

fn generation_of(map: &ShardMap) -> u16 {
    map.groups[&GroupId::MAP].generation
}
