//! Refusing `ASYNC` commands before they are compiled, and slowing down those that are resent.
//!
//! Clients that resend every refusal could keep a node busy with refusing them. So a command is refused
//! at once only the first time. When it comes back it runs only if there is spare room, and otherwise its
//! refusal is *held*: the session keeps its number, and answers later. The more refusals a connection is
//! owed, the longer they are held, so they come back about as fast as its other commands are served.

use std::{collections::VecDeque, time::Duration};

use tallyport_model::{Instant, coverage};

use super::Session;
use crate::{
    api::LoadShedder,
    commands::{async_requests, table::TABLE},
    limits::{
        MAX_IN_FLIGHT_BYTES, REQUEST_TIME,
        shedding::{EARLINESS_DIVISOR, RATE_MEMORY, REFUSALS_PER_SERVED, RELEASED_TOGETHER},
    },
    resends::{Fingerprint, ResendDetector},
    resp::{Frame, is},
};

/// The refusals that are being held, in the order in which they are due.
#[derive(Default)]
pub struct HeldRefusals {
    queue: VecDeque<Held>,
    /// When each run of them is due, and how long it is.
    runs: VecDeque<(Instant, usize)>,
    /// How many `ASYNC` commands have been answered by the node since that time.
    pub served: u64,
    counted_from: Instant,
}

struct Held {
    number: i64,
    command: Fingerprint,
}

impl HeldRefusals {
    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn memory(&self) -> usize {
        self.queue.capacity() * size_of::<Held>()
            + self.runs.capacity() * size_of::<(Instant, usize)>()
    }

    /// Whether one more fits, if the queue may grow to so many bytes.
    fn make_room(&mut self, bytes: usize) -> bool {
        let (length, most) = (self.queue.len(), bytes / size_of::<Held>());
        if length == self.queue.capacity() {
            self.queue.reserve_exact(most.saturating_sub(length).min(length + 1));
        }
        length < most
    }

    fn push(&mut self, held: Held, read_at: Instant, now: Instant) {
        let hold = self.next_hold(now);
        self.queue.push_back(held);
        match self.runs.back_mut() {
            Some((due, length)) if read_at + hold <= *due + hold / EARLINESS_DIVISOR => {
                *length += 1
            }
            _ => self.runs.push_back((read_at + hold, 1)),
        }
    }

    /// Takes the next few that are due by `time` out of their run, and says how many they are.
    fn take_due(&mut self, time: Instant) -> Option<usize> {
        let (_, length) = self.runs.front_mut().filter(|run| run.0 <= time)?;
        let count = RELEASED_TOGETHER.min(*length);
        *length -= count;
        self.runs.pop_front_if(|run| run.1 == 0);
        Some(count)
    }

    /// For how long the next refusal should be held, from when its command was read.
    fn next_hold(&mut self, now: Instant) -> Duration {
        match now - self.counted_from {
            elapsed if elapsed < RATE_MEMORY => {}
            _ if self.is_empty() => (self.served, self.counted_from) = (0, now),
            elapsed => {
                (self.served, self.counted_from) =
                    (self.served / 2, self.counted_from + elapsed / 2)
            }
        }
        let released = (self.served + 1) as f32 * REFUSALS_PER_SERVED as f32;
        let nanos = (now.0 - self.counted_from.0) as f32 * (self.queue.len() + 1) as f32 / released;
        Duration::from_nanos(nanos as u64).min(REQUEST_TIME)
    }
}

impl Session {
    /// Refuses up to `most` of the next `ASYNC` commands, for as long as `refuses` says so, and returns
    /// how many. Calling it is optional, but whoever does must also call [`Session::release_refusals`].
    pub fn shed_async(
        &mut self,
        most: usize,
        refuses: &mut LoadShedder,
        resends: &mut ResendDetector,
        now: Instant,
    ) -> usize {
        let client = &self.client;
        let is_busy =
            client.awaited.is_some() || !self.pipeline.is_empty() || !self.refusals.is_empty();
        // Only the ordinary way to a refusal counts off a reply that is to be skipped.
        let is_busy = is_busy || client.modes.muted_commands > 0;
        if is_busy || client.closing || client.block.open || client.access.user_name().is_none() {
            return 0;
        }
        let bytes = self.pipeline.allowance.unwrap_or(usize::MAX).min(MAX_IN_FLIGHT_BYTES);
        let (mut refused, is_low_priority) = (0, client.is_low_priority());
        while refused < most
            && !self.is_output_full()
            && let Some(Frame::Command(words)) = self.parser.peek()
            && let Some((number, words)) = async_requests::split(words)
        {
            let command = Fingerprint::of(words);
            resends.prefetch(command);
            let mut is_resent = false;
            let judge = |keys: &[&[u8]], is_read| {
                is_resent = resends.is_resent(command, now);
                refuses(keys, is_read, is_resent || is_low_priority)
            };
            if !async_requests::would_be_refused(&TABLE, words, judge) {
                break;
            }
            self.parser.consume();
            refused += 1;
            if is_resent && self.held.make_room(bytes) {
                coverage::reached("connections: the refusal of a resent command is held");
                let end = self.arrivals.received() - self.parser.backlog() as u64;
                self.held.push(Held { number, command }, self.arrivals.read_at(end), now);
            } else {
                coverage::reached("connections: an ASYNC command is shed");
                async_requests::refuse_as_overloaded(&mut self.client, number);
                resends.note_refusal(command, now);
            }
        }
        refused
    }

    /// Writes the held refusals that are due, as far as the output has room. Returns when the next is.
    /// With none left, it does the same for a first write that is held.
    pub fn release_refusals(
        &mut self,
        resends: &mut ResendDetector,
        now: Instant,
    ) -> Option<Instant> {
        if self.held.is_empty() {
            return self.review_first_write(now);
        }
        let is_awaited = self.is_next_command_ordered();
        while !self.is_output_full()
            && let Some(count) =
                self.held.take_due(if is_awaited { Instant(u64::MAX) } else { now })
        {
            self.held.queue.range(..count).for_each(|held| resends.prefetch(held.command));
            for held in self.held.queue.drain(..count) {
                async_requests::refuse_as_overloaded(&mut self.client, held.number);
                resends.note_refusal(held.command, now);
            }
        }
        if self.held.is_empty() {
            (self.held.queue, self.held.runs) = Default::default();
            self.needs_poll = true;
        }
        self.held.runs.front().map(|&(due, _)| if is_awaited { now } else { due })
    }

    /// Whether it holds any refusals, and so uses the memory for compiling ahead.
    pub fn holds_refusals(&self) -> bool {
        !self.held.is_empty()
    }

    /// Whether a command has come that must wait until every `ASYNC` command is answered.
    fn is_next_command_ordered(&mut self) -> bool {
        self.parser
            .peek()
            .is_some_and(|it| !matches!(it, Frame::Command(words) if is(&words[0], "async")))
    }
}
