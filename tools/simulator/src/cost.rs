//! How long a worker's turn takes. Its effects leave when it ends, and inputs wait until then.
//!
//! The prices are round figures, chosen so that a trade costs about what it does on a real node.
//! What matters is that a turn which does more takes longer.

use std::time::Duration;

use tallyport_model::cpu_cost::CpuCost;
use tallyport_node::{Effect, Input};

/// Nanoseconds on a real core.
const CLIENT_MESSAGE: u64 = 1000;
const PEER_MESSAGE: u64 = 3000;
const DISK_REQUEST: u64 = 3000;
const ANYTHING_ELSE: u64 = 1000;

/// Adds up the cost of one turn.
pub struct TurnCost {
    total: Duration,
    slowdown: u32,
}

impl TurnCost {
    /// Begins a turn on a core that is `slowdown` times slower than a real one.
    pub fn begin(slowdown: u32) -> TurnCost {
        // What was counted outside a turn, by the checker for example, is nobody's cost.
        price_of_counted_work();
        TurnCost { total: Duration::ZERO, slowdown }
    }

    /// Has an input handled, and returns how long that took.
    pub fn charge(&mut self, input: Input, handle: impl FnOnce(Input)) -> Duration {
        let price = price_of_input(&input);
        handle(input);
        self.add(price)
    }

    /// Adds what the core has done since the last input.
    pub fn charge_counted_work(&mut self) {
        self.add(0);
    }

    /// The length of the whole turn.
    pub fn end(&mut self, effects: &[Effect]) -> Duration {
        self.add(effects.iter().map(price_of_effect).sum());
        self.total
    }

    fn add(&mut self, price: u64) -> Duration {
        let time = Duration::from_nanos(price + price_of_counted_work()) * self.slowdown;
        self.total += time;
        time
    }
}

/// Of what the core has counted since this was last called.
fn price_of_counted_work() -> u64 {
    CpuCost::ALL.into_iter().map(|work| work.take() * price_of(work)).sum()
}

fn price_of(work: CpuCost) -> u64 {
    match work {
        CpuCost::Step => 1500,
        CpuCost::ShardAttempt => 2000,
        CpuCost::CoordinatorPoll => 300,
        CpuCost::EntryVisited => 5,
    }
}

fn price_of_input(input: &Input) -> u64 {
    match input {
        Input::Request(..) => CLIENT_MESSAGE,
        Input::Frame(frame) => PEER_MESSAGE * frame.record_count() as u64,
        _ => ANYTHING_ELSE,
    }
}

fn price_of_effect(effect: &Effect) -> u64 {
    match effect {
        Effect::Answer(..) => CLIENT_MESSAGE,
        Effect::Send(frame) | Effect::SendToAddress(_, frame) | Effect::Delivered(frame) => {
            PEER_MESSAGE * frame.record_count() as u64
        }
        Effect::Joined(_) => 0,
        Effect::Disk(_) => DISK_REQUEST,
        _ => ANYTHING_ELSE,
    }
}
