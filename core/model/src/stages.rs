//! Where a request's time went, for `SLOWLOG`.

use std::time::Duration;

use crate::Instant;

/// What a request can be waiting for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Stage {
    /// Earlier commands on its connection.
    Pipeline,
    /// Its turn in an admission queue.
    Admission,
    /// A shard to find its leader, or the leader to be heard from.
    Leader,
    /// Its participants to log their intents.
    Prepare,
    /// Another transaction to release a key.
    Lock,
    /// Its anchor to log the decision.
    Decide,
    /// A shard to answer a read.
    Read,
    /// An abort to be stored under its ID, or the ID's outcome to be looked up.
    Outcome,
    /// The end of a pause between two attempts.
    Backoff,
}

impl Stage {
    pub const ALL: [Stage; 9] = [
        Stage::Pipeline,
        Stage::Admission,
        Stage::Leader,
        Stage::Prepare,
        Stage::Lock,
        Stage::Decide,
        Stage::Read,
        Stage::Outcome,
        Stage::Backoff,
    ];

    pub fn name(self) -> &'static str {
        match self {
            Stage::Pipeline => "pipeline",
            Stage::Admission => "admission",
            Stage::Leader => "leader",
            Stage::Prepare => "prepare",
            Stage::Lock => "lock",
            Stage::Decide => "decide",
            Stage::Read => "read",
            Stage::Outcome => "outcome",
            Stage::Backoff => "backoff",
        }
    }
}

/// A request's time in each stage, summed over its attempts.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct StageTimes {
    micros: [u32; Stage::ALL.len()],
    /// Attempts after the first.
    pub retries: u16,
}

impl StageTimes {
    pub fn get(&self, stage: Stage) -> Duration {
        Duration::from_micros(self.micros[stage as usize].into())
    }

    pub fn add(&mut self, stage: Stage, time: Duration) {
        let micros = u32::try_from(time.as_micros()).unwrap_or(u32::MAX);
        self.micros[stage as usize] = self.micros[stage as usize].saturating_add(micros);
    }
}

/// Follows one request from stage to stage.
#[derive(Debug, Clone, Copy)]
pub struct StageTimer {
    times: StageTimes,
    stage: Stage,
    since: Instant,
}

impl StageTimer {
    pub fn start(stage: Stage, now: Instant) -> StageTimer {
        StageTimer { times: StageTimes::default(), stage, since: now }
    }

    pub fn enter(&mut self, stage: Stage, now: Instant) {
        if stage != self.stage {
            *self = StageTimer { times: self.times_until(now), stage, since: now };
        }
    }

    pub fn set_retries(&mut self, retries: u16) {
        self.times.retries = retries;
    }

    pub fn times_until(&self, now: Instant) -> StageTimes {
        let mut times = self.times;
        times.add(self.stage, now - self.since);
        times
    }
}
