//! Where a request's time went, for `SLOWLOG`.

use std::time::Duration;

use crate::Instant;

/// What a request can be waiting for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum RequestStage {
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
    /// An outcome to be stored under its ID, or the ID's outcome to be looked up.
    Outcome,
    /// The end of a pause between two attempts.
    Backoff,
}

impl RequestStage {
    /// Every stage, in the order in which `SLOWLOG` lists them.
    pub const ALL: [RequestStage; 9] = [
        RequestStage::Pipeline,
        RequestStage::Admission,
        RequestStage::Leader,
        RequestStage::Prepare,
        RequestStage::Lock,
        RequestStage::Decide,
        RequestStage::Read,
        RequestStage::Outcome,
        RequestStage::Backoff,
    ];

    /// The name by which `SLOWLOG` calls this stage.
    pub fn name(self) -> &'static str {
        match self {
            RequestStage::Pipeline => "pipeline",
            RequestStage::Admission => "admission",
            RequestStage::Leader => "leader",
            RequestStage::Prepare => "prepare",
            RequestStage::Lock => "lock",
            RequestStage::Decide => "decide",
            RequestStage::Read => "read",
            RequestStage::Outcome => "outcome",
            RequestStage::Backoff => "backoff",
        }
    }
}

/// A request's time in each stage, summed over its attempts.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct StageTimes {
    micros: [u32; RequestStage::ALL.len()],
    /// Attempts after the first.
    pub retries: u16,
}

impl StageTimes {
    /// The total time spent in `stage`.
    pub fn get(&self, stage: RequestStage) -> Duration {
        Duration::from_micros(self.micros[stage as usize].into())
    }

    /// Adds to a stage's total, which saturates at about 71 minutes.
    pub fn add(&mut self, stage: RequestStage, time: Duration) {
        self.add_micros(stage, u32::try_from(time.as_micros()).unwrap_or(u32::MAX));
    }

    #[inline]
    fn add_micros(&mut self, stage: RequestStage, micros: u32) {
        self.micros[stage as usize] = self.micros[stage as usize].saturating_add(micros);
    }
}

/// Follows one request from stage to stage.
#[derive(Debug, Clone, Copy)]
pub struct StageTimer {
    times: StageTimes,
    stage: RequestStage,
    since: Instant,
}

impl StageTimer {
    /// Begins to time a request, which is now in `stage`.
    #[inline]
    pub fn start(stage: RequestStage, now: Instant) -> StageTimer {
        StageTimer { times: StageTimes::default(), stage, since: now }
    }

    /// Charges the time so far to the current stage, and moves to `stage`.
    #[inline]
    pub fn enter(&mut self, stage: RequestStage, now: Instant) {
        if stage != self.stage {
            let micros = u32::try_from(now.0.saturating_sub(self.since.0) / 1000);
            self.times.add_micros(self.stage, micros.unwrap_or(u32::MAX));
            (self.stage, self.since) = (stage, now);
        }
    }

    /// Records how many attempts have followed the first.
    #[inline]
    pub fn set_retries(&mut self, retries: u16) {
        self.times.retries = retries;
    }

    /// The totals, including the current stage up to `now`.
    pub fn times_until(&self, now: Instant) -> StageTimes {
        let mut times = self.times;
        times.add(self.stage, now - self.since);
        times
    }
}
