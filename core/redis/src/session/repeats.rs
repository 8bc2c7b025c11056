//! Whether the node may end a connection whose client is still sending.
//!
//! Some clients read no reply until they have sent a whole pipeline, and send all of it again if their
//! connection ends. Nothing in the size or pace of the input shows where such a pipeline began. So the
//! answer depends only on which library the client is, and on what its connection has ever written.

use tallyport_model::{
    request::Request,
    step::{OpRef, Steps},
};

use super::Session;
use crate::api::Call;

/// These libraries read replies while they send, and never resend a command that has had one.
const RESEND_ONLY_UNANSWERED: [&str; 3] = ["Lettuce", "ioredis", "node-redis"];
/// These share one connection among their callers, and read replies while they send. So does redis-rs, but
/// its cluster client resends a whole pipeline.
const MULTIPLEX: [&str; 2] = ["rueidis", "SE.Redis"];

/// The writes without IDs that a connection has begun.
#[derive(Clone, Copy, PartialEq)]
pub enum Written {
    Nothing,
    /// Each only set keys or fields to given values, and would set them to the same again.
    Values,
    Anything,
}

impl Written {
    pub fn note(&mut self, write: &Call) {
        match write {
            Call::Request(Request::Write { steps, .. }) => self.note_steps(steps),
            _ => *self = Written::Anything,
        }
    }

    pub fn note_steps(&mut self, steps: &Steps) {
        let sets_values = *self != Written::Anything
            && steps.iter().all(|step| matches!(step.op(), OpRef::Set { .. }));
        *self = if sets_values { Written::Values } else { Written::Anything };
    }
}

impl Session {
    /// Whether it may be ended in what could be the middle of a pipeline, once all that was read is answered.
    pub fn may_be_cut_short(&self) -> bool {
        self.written == Written::Nothing || self.resends_only_unanswered()
    }

    /// Whether its client could send any part again, and make no write twice. A block's tail would lack its ID.
    pub fn repeats_no_write(&self) -> bool {
        self.written == Written::Nothing && !self.client.has_opened_block
    }

    /// Whether it names no library, and would at worst set the same values again.
    pub fn repeats_only_values(&self) -> bool {
        self.written == Written::Values && self.client.library_name.is_empty()
    }

    /// Whether its library is known to share a connection among many callers.
    pub fn may_multiplex(&self) -> bool {
        self.has_library_among(&MULTIPLEX)
    }

    /// Whether its library is known to resend, at most, the commands that have had no reply.
    pub fn resends_only_unanswered(&self) -> bool {
        self.has_library_among(&RESEND_ONLY_UNANSWERED)
    }

    fn has_library_among(&self, names: &[&str]) -> bool {
        names.iter().any(|it| self.client.library_name.starts_with(it.as_bytes()))
    }
}
