//! What `CLIENT REPLY SKIP` and `CLIENT TRACKING` leave to be done when a later command ends.
//!
//! No node knows of every write, so none could tell a client when a key that it has cached changes. Instead
//! each key is invalidated straight after the reply that shows it, as Redis does when its own table is full.

use tallyport_model::{Blob, request::Request};

use super::Client;
use crate::{
    api::Call,
    resp::{Protocol, Replies},
};

#[derive(Clone, Copy, PartialEq)]
pub enum Tracking {
    Always,
    OptIn,
    /// A needless invalidation is harmless, so this is treated as `Always` is.
    OptOut,
}

#[derive(Default)]
pub struct Modes {
    /// Replies are muted until so many more commands have ended.
    pub muted_commands: u8,
    pub tracking: Option<Tracking>,
    /// Whether `CLIENT CACHING` has been sent since the last tracked read.
    pub has_opted_in: bool,
    /// Whether a command has begun in one of these modes, and has yet to be seen to end.
    pub has_begun: bool,
    read_keys: Vec<Blob>,
}

impl Modes {
    pub fn tracks_next(&self) -> bool {
        self.tracking.is_some_and(|it| it != Tracking::OptIn || self.has_opted_in)
    }

    #[inline]
    pub fn are_in_use(&self) -> bool {
        self.muted_commands > 0 || self.tracking.is_some()
    }
}

impl Client {
    /// Notes what the current command's uncollected call reads.
    pub fn track_reads(&mut self) {
        let (modes, Some(Call::Request(request))) = (&mut self.modes, &self.call) else { return };
        let request = if let Request::Publishing(_, inner) = request { inner } else { request };
        if modes.tracks_next()
            && let Request::Read(steps) | Request::Write { steps, .. } = request
        {
            modes
                .read_keys
                .extend(steps.iter().filter(|step| !step.op.writes()).map(|step| step.key.clone()));
            modes.read_keys.sort_unstable();
            modes.read_keys.dedup();
        }
    }

    /// Takes note that the current command is answered or queued, and returns what must follow its reply.
    pub fn end_command(&mut self) -> Vec<u8> {
        let (modes, mut push) = (&mut self.modes, Replies::default());
        if modes.muted_commands == 1 {
            self.replies.unmute();
        }
        (modes.muted_commands, modes.has_begun) = (modes.muted_commands.saturating_sub(1), false);
        let keys = std::mem::take(&mut modes.read_keys);
        if !keys.is_empty() && self.replies.protocol == Protocol::Resp3 {
            (modes.has_opted_in, push.protocol) = (false, Protocol::Resp3);
            push.push(2);
            push.bulk("invalidate");
            push.array(keys.len());
            keys.iter().for_each(|key| push.bulk(&**key));
        }
        push.take_unsent()
    }
}
