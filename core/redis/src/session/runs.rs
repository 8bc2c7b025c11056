//! A run of commands that came in one read, compiled with the checks that were made for its first.
//!
//! Each is one request, and either all are `ASYNC` or none is. They share their time of arrival, and none can
//! change the connection's user, modes or block. So whether they are stale, late or allowed to start is the
//! same for all. Anything else ends the run, errors included, and is left as it was for `dispatch`.

use tallyport_model::{Instant, activity, request::Request};

use super::{Session, dispatch::is_small, pipeline::Source};
use crate::{
    api::{CallId, Caller},
    client::Awaited,
    commands::{async_requests, snapshots, table::TABLE},
};

/// What the `ASYNC` commands of a run have in common.
#[derive(Clone, Copy)]
pub struct Run {
    /// Where their read ends in the connection's input.
    end: u64,
    /// When their time began to run, if that was before this turn.
    begun: Option<Instant>,
}

impl Session {
    /// Queues the commands that follow the last in its read, if that has left some in the pipeline.
    #[inline(never)]
    pub(super) fn queue_run(&mut self) {
        let client = &self.client;
        let is_special = client.awaited.is_some()
            || client.closing
            || client.block.is_in_use()
            || client.modes.are_in_use()
            || client.only_listens()
            || client.may_resend_tail()
            || self.blocked.is_some();
        if is_special || self.pipeline.is_empty() || !self.is_logged_in() {
            return;
        }
        let end = self.arrivals.end_of_read();
        while self.current.end < end && self.queue_next(end).is_some() {}
    }

    #[inline(always)]
    fn queue_next(&mut self, end_of_read: u64) -> Option<()> {
        if self.must_yield()
            || self.pipeline.is_full()
            || self.overload.refuses(self.pipeline.len())
        {
            return None;
        }
        let (client, (words, following)) = (&mut self.client, self.parser.peek_command()?);
        let (bytes, end) = (words.size().bytes, self.arrivals.received() - following as u64);
        if end > end_of_read || !is_small(words) {
            return None;
        }
        let (command, arguments) = (TABLE.resolve(words).ok()?, words.skip(1));
        snapshots::check_cursor(client, command.name, arguments).ok()?;
        let _activity = activity::enter_command(command.name, arguments.len());
        let (request, awaited) = async_requests::compile(client, command, arguments).ok()?;
        if matches!(&awaited, Awaited::Single(reply_format) if reply_format.can_probe()) {
            return None;
        }
        self.parser.consume();
        (self.run_bytes, self.command_count) = (self.run_bytes + bytes, self.command_count + 1);
        if let Awaited::Single(_) = awaited {
            self.overload.note_offered(false);
            self.arrivals.has_write_without_id |= matches!(request, Request::Write { .. });
        }
        self.current = Source { name: command.name, bytes, end, read_at: self.current.read_at };
        self.is_current_alone = false;
        self.pipeline.queue(request, awaited, self.current, client.is_unordered);
        Some(())
    }

    /// Begins a run of `ASYNC` commands, if the call that [`Session::poll`] has just returned may have one behind it. Nothing
    /// else may be done to the session while the run is in use.
    #[inline]
    pub fn begin_run(&self, id: CallId, now: Instant) -> Option<Run> {
        let read_at = self.client.read_at;
        let may_follow = matches!(id.0, Caller::Async(_))
            && !(self.client.modes.are_in_use() || self.client.closing)
            // mutant: stale_run
            && !self.arrivals.is_stale(read_at);
        let begun = Some(self.arrivals.begun(read_at)).filter(|&begun| begun < now);
        may_follow.then(|| Run { end: self.arrivals.end_of_read(), begun })
    }

    /// As [`Session::poll`], for the next command of a run.
    #[inline]
    pub fn continue_run(&mut self, run: Run) -> Option<(CallId, Request)> {
        let is_held_back = self.must_yield() || self.client.async_requests.holds_back(true);
        if is_held_back || self.current.end == run.end {
            return None;
        }
        let received = self.arrivals.received();
        let (words, following) = self.parser.peek_command()?;
        let (bytes, (number, words)) = (words.size().bytes, async_requests::split(words)?);
        let end = received - following as u64;
        // mutant: run_outlasts_its_read
        if end > run.end || !is_small(words) {
            return None;
        }
        let _activity = activity::enter_command("async", words.len());
        let (place, request) =
            async_requests::start(&TABLE, &mut self.client, number, words).ok()?;
        self.parser.consume();
        (self.run_bytes, self.command_count) = (self.run_bytes + bytes, self.command_count + 1);
        (self.current.end, self.needs_poll) = (end, following > 0);
        if let Request::Write { steps, idempotency_key: None } = &request {
            self.written.note_steps(steps);
        }
        let request = match run.begun {
            Some(begun) => {
                Request::Continuation { begun, is_pipelined: false, request: Box::new(request) }
            }
            None => request,
        };
        Some((CallId(Caller::Async(place)), request))
    }
}
