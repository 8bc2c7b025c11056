//! When a connection to the cluster-mode port is answered `MOVED`.
//!
//! Any node serves any key, so a stale map costs only a hop and earns no `MOVED`. Its only purpose is
//! to send a client away from a node that is cut off. It is decided before the command is compiled,
//! so it has no effect.
//!
//! A client sends a redirected command again, after the commands that it had sent behind it, and
//! some clients send its whole pipeline again. TCP may cut a pipeline anywhere and delay any part, so
//! every other command of the connection may belong to that pipeline. Hence nothing runs behind a
//! `MOVED`, which never follows a write without an ID or one that follows a read, and a read that
//! follows any write is not redirected. What is on its way behind it is refused, and only then is the
//! connection closed. A client would take a command that got no reply for lost, and might send that
//! again first.
//!
//! A command that has failed runs afresh if it is sent again, whatever it is. So a write that may have
//! taken effect behind one counts as a write that follows a read.
//!
//! Only a read or a command with an ID is redirected, and only if it arrived by itself and depends on
//! no block, `WATCH` or snapshot.

use std::time::Duration;

use tallyport_model::{
    Instant, Slot, Threshold, coverage,
    placement::Redirect,
    request::{Answer, Request},
};

use super::{Session, calls::must_be_fresh};
use crate::{
    api::{Call, Response},
    commands::{
        cluster::host_and_port,
        command::{Keys, Run},
        table::TABLE,
    },
    resp::Frame,
};

/// The node is asked about at most one of a connection's commands in this time.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(10);
/// `MOVED` goes to this many-th sample in a row that finds the node cut off. If every node seems so,
/// a client is therefore not sent round in circles.
const THRESHOLD: Threshold = Threshold::new(8, 1);

/// A connection is closed this long after its `MOVED` has been sent.
const LINGER: Duration = Duration::from_secs(2);
/// No more of the time between two polls counts towards that, since the node may have stood still.
const MAX_LINGER_STEP: Duration = Duration::from_millis(250);

/// The kinds of write, in order of the harm that a redirect beside them can do.
#[derive(Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Writes {
    #[default]
    Nothing,
    /// A read before it, if sent again, would see it.
    WithId,
    /// It has an ID, and there is such a read, or it may have overtaken a command that failed.
    BehindRead,
    /// It could also be repeated.
    WithoutId,
}

impl Writes {
    fn of(request: &Request) -> Writes {
        match request {
            Request::Write { idempotency_key: None, .. } => Writes::WithoutId,
            Request::Write { .. } | Request::Abort { .. } | Request::Outcome { .. } => {
                Writes::WithId
            }
            _ => Writes::Nothing,
        }
    }
}

#[derive(Default)]
pub struct Redirects {
    /// Whether the last read began at the start of a command, and has yet to be looked at.
    pub is_read_fresh: bool,
    /// The worst that the connection has started.
    started: Writes,
    /// Whether it has sent a read that must not see its later writes.
    has_ordered_read: bool,
    /// Whether an ordered command has got an error that is not final.
    has_failed: bool,
    /// The slot that the node has been asked about. No command runs until it answers.
    pub asked: Option<Slot>,
    next_sample: Instant,
    /// How many samples in a row have found the node cut off.
    cut_off: usize,
    /// Set once it has been answered `MOVED`.
    linger: Option<Linger>,
}

/// How near a redirected connection is to its end.
struct Linger {
    /// The `MOVED` is in the output once the pipeline has answered so many commands.
    behind: u64,
    /// From then on, how much is still to be sent of what the output held.
    unsent: Option<usize>,
    /// How long it has lingered, when that was last counted, and whether any reply has been sent since.
    time: Duration,
    counted_at: Instant,
    has_sent: bool,
}

impl Session {
    /// Whether it has answered `MOVED`. It then ends at some later poll, so poll it every 250 ms.
    pub fn is_redirected(&self) -> bool {
        self.redirects.linger.is_some()
    }

    /// Ends a redirected session once whatever was behind its `MOVED` has had time to be refused.
    pub(super) fn linger(&mut self, now: Instant) {
        let is_all_sent = self.output().is_empty();
        let Some(linger) = &mut self.redirects.linger else { return };
        let step = now - std::mem::replace(&mut linger.counted_at, now);
        // A client that has stopped reading may have yet to see the `MOVED`.
        let is_reading = std::mem::take(&mut linger.has_sent) || is_all_sent;
        if is_reading && linger.unsent == Some(0) {
            linger.time += MAX_LINGER_STEP.min(step);
        }
        // A client would send the rest of an open block again, and that would run by itself.
        self.client.closing |= linger.time >= LINGER && !self.has_open_block();
    }

    /// Follows a `MOVED` out. The output still holds the bytes that have just been sent.
    pub(super) fn note_sent(&mut self, count: usize) {
        let Some(linger) = &mut self.redirects.linger else { return };
        let replies = &self.client.replies;
        if self.pipeline.answered() >= linger.behind && replies.stream_bytes() == 0 {
            let output = replies.unsent().len();
            linger.unsent = Some(linger.unsent.unwrap_or(output).saturating_sub(count));
            linger.has_sent |= count > 0;
        }
    }

    /// Returns the next command's slot, if the node should be asked whether it is cut off from it.
    pub(super) fn sample_route(&mut self, now: Instant) -> Option<Slot> {
        if !std::mem::take(&mut self.redirects.is_read_fresh) || now < self.redirects.next_sample {
            return None;
        }
        self.redirects.asked = Some(self.redirectable()?.0);
        self.redirects.next_sample = now + SAMPLE_INTERVAL;
        self.redirects.asked
    }

    /// Takes the node's answer, and refuses the command if it is time to. Otherwise it runs as usual.
    pub(super) fn finish_sample(&mut self, response: Response) {
        let slot = self.redirects.asked.take().expect("a response follows a call");
        let Response::Redirect(Some(Redirect { address })) = response else {
            self.redirects.cut_off = 0;
            return;
        };
        self.redirects.cut_off += 1;
        // More input may have arrived since the node was asked.
        let Some((_, allowed)) = self.redirectable() else { return };
        if self.has_write_behind_read()
            || self.pipeline.unstarted().any(|request| Writes::of(request) > allowed)
            || self.redirects.cut_off < THRESHOLD.get()
        {
            return;
        }
        self.redirects.linger = Some(Linger {
            behind: self.pipeline.answered() + self.pipeline.len() as u64,
            unsent: None,
            time: Duration::ZERO,
            counted_at: self.redirects.next_sample,
            has_sent: false,
        });
        coverage::reached("a command is answered MOVED");
        self.parser.consume();
        let (unsent, (host, port)) = (self.output().len(), host_and_port(&address));
        self.client.replies.error(format!("MOVED {} {host}:{port}", slot.0));
        if !self.pipeline.is_empty() {
            self.pipeline.enqueue_reply(&self.client.replies.take_back(unsent));
        }
    }

    /// Notes the errors that have been written. Call it before `CLIENT UNORDERED` can next change.
    pub(super) fn note_failures(&mut self) {
        let has_failure = std::mem::take(&mut self.client.replies.has_failure);
        self.redirects.has_failed |= has_failure && !self.client.is_unordered;
    }

    /// Whether a write follows an ordered read or a failure, counting those that are unanswered.
    fn has_write_behind_read(&self) -> bool {
        let mut has_read = self.redirects.has_ordered_read;
        self.redirects.started == Writes::BehindRead
            || self.redirects.may_overtake() && !self.pipeline.is_empty()
            || self.pipeline.unstarted().any(|request| {
                let is_read = Writes::of(request) == Writes::Nothing;
                has_read |= is_read && !self.client.is_unordered;
                has_read && !is_read
            })
    }

    /// The next command's slot if it may be redirected, and the worst writes that are safe before it.
    fn redirectable(&mut self) -> Option<(Slot, Writes)> {
        let client = &self.client;
        let is_bound_to_connection = client.block.is_in_use() || client.pin.is_some();
        let is_blocked =
            client.awaited.is_some() || client.async_requests.len() > 0 || self.is_redirected();
        if is_bound_to_connection || is_blocked || !self.is_logged_in() || !self.may_run() {
            return None;
        }
        let Some(Frame::Command(words)) = self.parser.peek() else { return None };
        let command = TABLE.resolve(words).ok()?;
        let is_read =
            matches!(command.run, Run::Read(_)) && matches!(command.keys, Keys::First | Keys::All);
        let allowed =
            if is_read && !client.is_unordered { Writes::Nothing } else { Writes::BehindRead };
        let is_movable = is_read && !client.is_read_only || command.starts_with_id();
        let is_safe = self.redirects.started <= allowed;
        let slot = (is_movable && is_safe).then(|| Slot::of(&words[1]))?;
        self.parser.holds_one_small_command().then_some((slot, allowed))
    }
}

impl Redirects {
    /// Notes a call that is about to start, or is refused. A client may send either again.
    pub fn note_call(&mut self, call: &Call, is_unordered: bool) {
        let writes = match call {
            _ if must_be_fresh(call) => Writes::WithoutId,
            Call::Request(request) => Writes::of(request),
            _ => return,
        };
        self.started = self.started.max(match writes {
            Writes::WithId if self.has_ordered_read => Writes::BehindRead,
            writes => writes,
        });
        self.has_ordered_read |= writes == Writes::Nothing && !is_unordered;
    }

    /// Notes a response. Any answer but a refusal may be that of a write which has taken effect.
    pub fn note_response(&mut self, response: &Response) {
        use Answer::{Outages, Overloaded, Unavailable};
        if matches!(response, Response::Answer(it) if !matches!(it, Unavailable | Overloaded | Outages(_)))
            && self.may_overtake()
        {
            self.started = Writes::BehindRead;
        }
    }

    pub fn note_write_without_id(&mut self) {
        self.started = Writes::WithoutId;
    }

    /// Whether a write that takes effect from now on may be behind a command that has failed.
    fn may_overtake(&self) -> bool {
        self.has_failed && self.started == Writes::WithId
    }
}
