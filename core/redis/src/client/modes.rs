//! What `CLIENT REPLY SKIP` and `CLIENT TRACKING` leave to be done when a later command ends.
//!
//! No node knows of every write, so none could tell a client when a key that it has cached changes. Instead
//! each key is invalidated straight after the reply that shows it, as Redis does when its own table is full.

use std::collections::BTreeMap;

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
    /// By the places of the `ASYNC` commands that began in one of these modes.
    deferred: BTreeMap<usize, Deferred>,
}

/// What is left to be done when an `ASYNC` command is answered.
struct Deferred {
    is_skipped: bool,
    push: Vec<u8>,
}

impl Modes {
    pub fn tracks_next(&self) -> bool {
        self.tracking.is_some_and(|it| it != Tracking::OptIn || self.has_opted_in)
    }

    fn track(&mut self, request: &Request) {
        let request = if let Request::Publishing(_, inner) = request { inner } else { request };
        if self.tracks_next()
            && let Request::Read(steps) | Request::Write { steps, .. } = request
        {
            self.read_keys
                .extend(steps.iter().filter(|step| !step.writes()).map(|step| step.key().into()));
            self.read_keys.sort_unstable();
            self.read_keys.dedup();
        }
    }

    #[inline]
    pub fn are_in_use(&self) -> bool {
        self.muted_commands > 0 || self.tracking.is_some()
    }
}

impl Client {
    /// Notes what the current command's uncollected call reads.
    pub fn track_reads(&mut self) {
        if let Some(Call::Request(request)) = &self.call {
            self.modes.track(request);
        }
    }

    /// An `ASYNC` command ends at once, but what the modes do to its reply must wait for that.
    pub fn defer_modes(&mut self, place: usize, request: &Request) {
        self.modes.track(request);
        let (is_skipped, push) = (self.modes.muted_commands == 1, self.take_invalidation());
        self.modes.deferred.insert(place, Deferred { is_skipped, push });
    }

    /// That command's reply has just been written, after so many bytes.
    #[inline]
    pub fn end_async_command(&mut self, place: usize, unsent: usize) {
        if !self.modes.deferred.is_empty() {
            self.end_deferred(place, unsent);
        }
    }

    #[cold]
    fn end_deferred(&mut self, place: usize, unsent: usize) {
        let Some(Deferred { is_skipped, push }) = self.modes.deferred.remove(&place) else {
            return;
        };
        if is_skipped {
            self.replies.take_back(unsent);
        }
        self.replies.append(&push);
    }

    /// Takes note that the current command is answered or queued, and returns what must follow its reply.
    pub fn end_command(&mut self) -> Vec<u8> {
        let modes = &mut self.modes;
        if modes.muted_commands == 1 {
            self.replies.unmute();
        }
        (modes.muted_commands, modes.has_begun) = (modes.muted_commands.saturating_sub(1), false);
        self.take_invalidation()
    }

    fn take_invalidation(&mut self) -> Vec<u8> {
        let (modes, mut push) = (&mut self.modes, Replies::default());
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
