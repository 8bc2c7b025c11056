//! What a simulated worker finds around it during one turn.

use std::{collections::VecDeque, time::Duration, vec::Drain};

use tallyport_model::{
    GroupId, Instant, Timestamp,
    frame::Frame,
    rows::{Query, Row},
    wall_time::Interval,
};
use tallyport_node::{Effect, Input, IntakeBudget, Surroundings, Worker};

use crate::{cost::TurnCost, disk::Disk, quota::Quota, rng::Time};

/// No time passes within it. Its length is worked out afterwards, and its effects then leave together.
pub struct SimulatedTurn<'a> {
    pub clocks: (Instant, Timestamp),
    /// A driver reads the time once, when it wakes, so some messages are newer than the time that
    /// comes with them.
    pub woke: Instant,
    pub cpu_time: &'a mut Duration,
    /// The thread's quota, if it has one, and the true time.
    pub quota: Option<(&'a mut Quota, Time)>,
    pub disk: &'a mut Disk,
    pub inbox: &'a mut Vec<Input>,
    pub requests: &'a mut VecDeque<Input>,
    pub intake: &'a mut IntakeBudget,
    pub cost: TurnCost,
    pub outcome: Outcome,
}

/// What is known once the turn has ended.
#[derive(Default)]
pub struct Outcome {
    pub effects: Vec<Effect>,
    pub length: Duration,
    /// The worker's bounds on the wall time, before it had taken any input.
    pub agreed_wall: Option<Interval>,
    /// Its clock at the turn's time, and its latest timestamp, before it was told when the turn ends.
    pub clock: Timestamp,
    pub latest_timestamp: Timestamp,
}

impl SimulatedTurn<'_> {
    fn note_agreed_wall(&mut self, worker: &Worker) {
        self.outcome.agreed_wall.get_or_insert_with(|| worker.agreed_wall(self.clocks.0));
    }
}

impl Surroundings for SimulatedTurn<'_> {
    fn clocks(&self) -> (Instant, Timestamp) {
        self.clocks
    }

    fn cpu_time(&self) -> Duration {
        *self.cpu_time
    }

    fn try_load(&mut self, group: GroupId, query: &Query) -> Option<Vec<Row>> {
        self.disk.try_load(group, query)
    }

    fn collect(&mut self, _: Instant) -> bool {
        !self.inbox.is_empty()
    }

    fn hand_over(&mut self, worker: &mut Worker, _: Instant) {
        self.note_agreed_wall(worker);
        for input in self.inbox.drain(..) {
            self.cost.charge(input, |input| worker.handle(self.woke, input));
        }
    }

    fn take_calls(&mut self, worker: &mut Worker, now: Instant) -> bool {
        self.note_agreed_wall(worker);
        self.cost.charge_counted_work();
        let waiting = self.requests.len();
        while let Some(request) = self.requests.pop_front_if(|_| !self.intake.is_spent()) {
            self.intake.spend(self.cost.charge(request, |request| worker.handle(now, request)));
        }
        self.requests.len() < waiting
    }

    fn send(&mut self, frame: Frame, _: Instant) {
        self.outcome.effects.push(Effect::Send(frame));
    }

    fn carry_out(&mut self, effects: Drain<Effect>, _: Instant) {
        self.outcome.effects.extend(effects);
    }

    fn flush(&mut self, worker: &mut Worker, now: Instant) -> Duration {
        let outcome = &mut self.outcome;
        (outcome.clock, outcome.latest_timestamp) = (worker.clock(now), worker.latest_timestamp());
        let work = self.cost.end(&outcome.effects);
        *self.cpu_time += work;
        outcome.length = self.quota.as_mut().map_or(work, |(it, began)| it.stretch(*began, work));
        self.intake.end_turn(outcome.length, Duration::ZERO);
        outcome.length
    }
}
