//! How long a worker's turn takes. Its effects leave when it ends, and inputs wait until then.
//!
//! The prices are round figures, chosen so that a trade costs about what it does on a real node.
//! What matters is that a turn which does more takes longer.

use std::time::Duration;

use tallyport_model::work::Work;
use tallyport_node::{Effect, Input};

/// Nanoseconds on a real core.
const CLIENT_MESSAGE: u64 = 1000;
const PEER_MESSAGE: u64 = 3000;
const DISK_REQUEST: u64 = 3000;
const ANYTHING_ELSE: u64 = 1000;

/// Adds up the cost of one turn.
pub struct TurnCost(u64);

impl TurnCost {
    pub fn begin(inputs: &[Input]) -> TurnCost {
        // What was counted outside a turn, by the checker for example, is nobody's cost.
        Work::ALL.into_iter().for_each(|work| _ = work.take());
        TurnCost(inputs.iter().map(price_of_input).sum())
    }

    /// The turn's length on a core that is `slowdown` times slower than a real one.
    pub fn end(self, effects: &[Effect], slowdown: u32) -> Duration {
        let counted: u64 = Work::ALL.into_iter().map(|work| work.take() * price_of(work)).sum();
        let emitted: u64 = effects.iter().map(price_of_effect).sum();
        Duration::from_nanos(self.0 + counted + emitted) * slowdown
    }
}

fn price_of(work: Work) -> u64 {
    match work {
        Work::Step => 1500,
        Work::ShardAttempt => 2000,
        Work::CoordinatorPoll => 300,
        Work::EntryVisited => 5,
    }
}

fn price_of_input(input: &Input) -> u64 {
    match input {
        Input::Request(..) => CLIENT_MESSAGE,
        Input::Envelope(_) => PEER_MESSAGE,
        _ => ANYTHING_ELSE,
    }
}

fn price_of_effect(effect: &Effect) -> u64 {
    match effect {
        Effect::Answer(..) => CLIENT_MESSAGE,
        Effect::Send(_) | Effect::SendToAddress(..) | Effect::Delivered(_) => PEER_MESSAGE,
        Effect::Disk(_) => DISK_REQUEST,
        _ => ANYTHING_ELSE,
    }
}
