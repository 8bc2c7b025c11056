//! How a node limits the writes that are so large that one alone makes a turn long.
//!
//! Such a *giant* takes a quarter of a second of processor time in one turn. If every worker ran one
//! and cores were scarce, each of those turns would last for over a second, and a request that met a
//! few of them would be answered late. So a node runs one giant at a time. A turn that is longer than
//! a giant needs shows that processor time is short, and the node then takes no other for a while.
//!
//! A node's workers share this state. Only a giant ever touches it.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use tallyport_model::{Instant, protocol::RequestId};

use crate::limits::giant_gate::{MAX_PAUSE, PAUSE_FACTOR, USUAL_TURN};

/// Lets one giant at a time into the workers that have a clone of it.
#[derive(Clone, Default)]
pub struct GiantGate {
    gate: Arc<Mutex<Gate>>,
    /// The shards' own shared memory, as for the writes that are giants only in what they log.
    pub(crate) room: tallyport_shard::SharedRoom,
}

#[derive(Default)]
struct Gate {
    /// The last giant that was let in. Its other parts are let in too, even during its own pause,
    /// since it can commit only with all of them.
    last: Option<RequestId>,
    /// How many workers have yet to run their parts.
    workers: usize,
    paused_until: Instant,
}

/// One worker's use of its node's gate.
#[derive(Default)]
pub(crate) struct GiantPass {
    pub gate: GiantGate,
    is_inside: bool,
}

impl GiantPass {
    /// Whether the worker may take this giant.
    pub fn enter(&mut self, id: RequestId, now: Instant) -> bool {
        let mut gate = self.gate.gate.lock().expect("a panic ends the process");
        let is_open = gate.last == Some(id) || gate.workers == 0 && now >= gate.paused_until;
        if is_open {
            gate.last = Some(id);
            gate.workers += usize::from(!std::mem::replace(&mut self.is_inside, true));
        }
        is_open
    }

    /// `is_loading` says whether the worker's giant has yet to run.
    #[inline]
    pub fn end_turn(&mut self, length: Duration, ended: Instant, is_loading: bool) {
        if self.is_inside {
            let mut gate = self.gate.gate.lock().expect("a panic ends the process");
            let pause = MAX_PAUSE.min(length.saturating_sub(USUAL_TURN) * PAUSE_FACTOR);
            gate.paused_until = gate.paused_until.max(ended + pause);
            gate.workers -= usize::from(!is_loading);
            self.is_inside = is_loading;
        }
    }
}
