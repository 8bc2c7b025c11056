//! Adds up the CPU time that runs take beyond what their work accounts for, their *overrun*.
//!
//! The [meter](crate::meter) bounds one run. But a block, a pipeline or a crowd brings thousands of runs
//! to one turn, and everything else that spaces them goes by their work.

use std::{cell::Cell, time::Duration};

/// A request begins no further run after this.
const MAX_PER_REQUEST: Duration = Duration::from_millis(20);
/// Nor does a turn. It is more, so that a request which has a turn to itself is served or refused in it.
const MAX_PER_TURN: Duration = Duration::from_millis(60);

thread_local! {
    /// A thread that has no turns has no limit.
    static LEFT_IN_TURN: Cell<Duration> = const { Cell::new(Duration::MAX) };
    /// The work that the latest run left, and the overrun of its request. A run that is given just that
    /// work is of the same request.
    static REQUEST: Cell<(u64, Duration)> = const { Cell::new((0, Duration::ZERO)) };
}

pub fn begin_turn() {
    LEFT_IN_TURN.set(MAX_PER_TURN);
    REQUEST.take();
}

/// Whether this [turn](crate::begin_turn) may begin another run.
pub fn has_time_to_run() -> bool {
    !LEFT_IN_TURN.get().is_zero()
}

/// Whether the request that has so much work left has used up its time.
pub fn is_request_late(work: u64) -> bool {
    of_request(work) > MAX_PER_REQUEST
}

/// Takes time from the turn, without holding it against any request.
pub fn charge_turn(time: Duration) {
    LEFT_IN_TURN.set(LEFT_IN_TURN.get().saturating_sub(time));
}

pub fn note(work_given: u64, work_left: u64, overrun: Duration) {
    charge_turn(overrun);
    REQUEST.set((work_left, of_request(work_given) + overrun));
}

fn of_request(work: u64) -> Duration {
    let (left, overrun) = REQUEST.get();
    if work == left && work > 0 { overrun } else { Duration::ZERO }
}
