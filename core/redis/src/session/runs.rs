//! A run of commands that came in one read, for which the connection's state is checked once.
//!
//! They are all `ASYNC`, or all single requests in order, or all parts of one block. They share their time of
//! arrival, and none can change the connection's user or modes. So whether they are stale, late or allowed to start
//! is the same for all. Anything else ends the run, and is left as it was for `dispatch`. A lone command is a run of one.

use tallyport_model::{Instant, request::Request};

use super::{
    Session,
    dispatch::{add_to_block, is_small, refuse},
    pipeline::Source,
};
use crate::{
    api::{CallId, Caller},
    client::Awaited,
    commands::{async_requests, blocking, command, snapshots, table::TABLE},
    limits::BUFFER_BYTES,
    plan::Plan,
};

/// What the `ASYNC` commands of a run have in common.
#[derive(Clone, Copy)]
pub struct Run {
    /// Where their read ends in the connection's input.
    end: u64,
    /// When their time began to run, if that was before this turn or they are of low priority.
    begun: Option<Instant>,
    /// How many may be unanswered.
    most: usize,
}

impl Session {
    /// Whether nothing that the connection has done or been refused bears on how its next commands are taken.
    #[inline]
    pub(super) fn may_take_run(&self) -> bool {
        let client = &self.client;
        let is_special = client.awaited.is_some()
            || client.modes.are_in_use()
            || client.modes.has_begun
            || client.access.has_rate
            || client.only_listens()
            || client.may_resend_tail()
            || self.blocked.is_some()
            || self.lookahead.is_some();
        !is_special && self.is_logged_in() && self.may_run()
    }

    /// Finds where the next command's read ends, if that command is whole and is `ASYNC` or not, as wanted.
    #[inline(always)]
    fn note_next_read(&mut self, is_async: bool) -> Option<u64> {
        let (words, following) = self.parser.peek_command()?;
        if async_requests::is_name(&words[0]) != is_async {
            return None;
        }
        self.note_arrival(self.arrivals.received() - following as u64);
        Some(self.arrivals.end_of_read())
    }

    /// Queues the commands of the next read, or adds them to the open block. A run must be allowed.
    #[inline(never)]
    pub(super) fn take_ordered_run(&mut self) {
        if self.client.async_requests.holds_back(false) || !self.held.is_empty() {
            return;
        }
        let Some(end) = self.note_next_read(false) else { return };
        if self.client.block.open {
            self.add_run_to_block(end);
        } else if !self.client.block.is_in_use() {
            let mut plan = Plan::default();
            (plan.room, plan.origin) = (self.client.room_for_steps, self.client.time);
            plan.may_date_reply = true;
            while self.queue_next(end, &mut plan).is_some() && self.may_go_on(end) {}
        }
    }

    /// The output does not grow in such a run, or only by less than the input.
    #[inline(always)]
    fn may_go_on(&self, end_of_read: u64) -> bool {
        self.current.end < end_of_read && self.run_bytes < BUFFER_BYTES && !self.pipeline.is_full()
    }

    #[inline(always)]
    fn queue_next(&mut self, end_of_read: u64, plan: &mut Plan) -> Option<()> {
        let (client, (words, following)) = (&mut self.client, self.parser.peek_command()?);
        let (bytes, end) = (words.size().bytes, self.arrivals.received() - following as u64);
        if end > end_of_read || !is_small(words) || self.overload.refuses(self.pipeline.len()) {
            return None;
        }
        let (command, arguments) = (TABLE.resolve(words).ok()?, words.skip(1));
        let source = Source { name: command.name, bytes, end, read_at: self.current.read_at };
        plan.clear();
        match command.run {
            command::Run::Read(compile) | command::Run::Write(compile) => {
                let is_write = matches!(command.run, command::Run::Write(_));
                if is_write && blocking::awaited_kind(command).is_some() {
                    return None;
                }
                snapshots::check_cursor(client, command.name, arguments).ok()?;
                plan.flat.reserve(Plan::first_capacity(arguments));
                let reply_format = compile(arguments, plan).ok()?;
                if reply_format.can_probe() {
                    return None;
                }
                self.overload.note_offered(false);
                self.arrivals.has_write_without_id |= is_write;
                let (steps, awaited) = (plan.flat.view(), Awaited::Single(reply_format));
                self.pipeline.queue_steps(steps, is_write, awaited, source, client.is_unordered);
            }
            _ if command.starts_with_id() => {
                plan.flat.reserve(Plan::first_capacity(arguments));
                let (request, awaited) =
                    async_requests::compile(client, command, arguments, plan).ok()?;
                self.pipeline.queue(request, awaited, source, client.is_unordered);
            }
            _ => return None,
        }
        self.pipeline.attach_origin(plan.used_origin());
        (client.command, self.current, self.is_current_alone) = (command.name, source, false);
        self.consume(bytes);
        Some(())
    }

    #[inline(never)]
    fn add_run_to_block(&mut self, end_of_read: u64) {
        let unsent = self.output().len();
        while self.add_next_to_block(end_of_read).is_some() && self.may_go_on(end_of_read) {}
        self.client.withhold_reply(unsent);
        if !self.pipeline.is_empty() && self.output().len() > unsent {
            self.pipeline.take_back_reply(&mut self.client.replies, unsent);
        }
        self.client.replies.drop_muted();
    }

    #[inline(always)]
    fn add_next_to_block(&mut self, end_of_read: u64) -> Option<()> {
        let (client, (words, following)) = (&mut self.client, self.parser.peek_command()?);
        let (bytes, end) = (words.size().bytes, self.arrivals.received() - following as u64);
        let (command, arguments) = (TABLE.resolve(words).ok()?, words.skip(1));
        let (command::Run::Read(compile) | command::Run::Write(compile)) = command.run else {
            return None;
        };
        if end > end_of_read || !is_small(words) {
            return None;
        }
        snapshots::check_cursor(client, command.name, arguments).ok()?;
        let added = add_to_block(client, command, compile, arguments);
        let added = added.map_err(|error| refuse(client, &words[0], error));
        (client.command, self.current.end) = (command.name, end);
        self.consume(bytes);
        added.ok()
    }

    #[inline(always)]
    fn consume(&mut self, bytes: usize) {
        self.parser.consume();
        (self.run_bytes, self.command_count) = (self.run_bytes + bytes, self.command_count + 1);
    }

    /// Starts the next command, if it can begin a run of `ASYNC` ones.
    #[inline(always)]
    pub(super) fn start_async(&mut self, now: Instant) -> Option<(CallId, Request)> {
        if !self.pipeline.is_empty() || !self.may_take_run() || self.client.block.is_in_use() {
            return None;
        }
        self.note_next_read(true)?;
        self.continue_run(self.run_of_last_read(now)?)
    }

    /// Begins a run of `ASYNC` commands, if the call that [`Session::poll`] has just returned may have one behind it. Nothing
    /// else may be done to the session while the run is in use.
    #[inline]
    pub fn begin_run(&self, id: CallId, now: Instant) -> Option<Run> {
        let may_follow = matches!(id.0, Caller::Async(_))
            && !(self.client.modes.are_in_use() || self.client.access.has_rate)
            && !(self.client.closing || self.is_output_full());
        self.run_of_last_read(now).filter(|_| may_follow)
    }

    #[inline(always)]
    fn run_of_last_read(&self, now: Instant) -> Option<Run> {
        let (read_at, requests) = (self.client.read_at, &self.client.async_requests);
        let begun = Some(self.arrivals.begun(read_at))
            .filter(|&begun| begun < now || self.client.is_low_priority());
        let run = Run { end: self.arrivals.end_of_read(), begun, most: requests.most() };
        // mutant: stale_run
        (requests.uncollected.is_none() && !self.arrivals.is_stale(read_at)).then_some(run)
    }

    /// As [`Session::poll`], for the next command of a run.
    #[inline(never)]
    pub fn continue_run(&mut self, run: Run) -> Option<(CallId, Request)> {
        let is_held_back =
            self.run_bytes >= BUFFER_BYTES || self.client.async_requests.len() >= run.most;
        if is_held_back || self.current.end == run.end {
            return None;
        }
        let received = self.arrivals.received();
        let (words, following) = self.parser.peek_command()?;
        let (bytes, (number, words)) = (words.size().bytes, async_requests::split_to_start(words)?);
        let end = received.wrapping_sub(following as u64);
        // mutant: run_outlasts_its_read
        if end > run.end || !is_small(words) {
            return None;
        }
        let (place, mut request) =
            async_requests::start(&TABLE, &mut self.client, number, words).ok()?;
        self.consume(bytes);
        (self.current.end, self.needs_poll) = (end, following > 0);
        if let Request::Write { steps, idempotency_key: None } = &request {
            self.written.note_steps(steps);
        }
        if let Some(begun) = run.begun {
            self.continue_since(begun, false, &mut request);
        }
        Some((CallId(Caller::Async(place)), request))
    }
}
