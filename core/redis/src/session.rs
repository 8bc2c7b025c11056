//! One connection: bytes in, bytes out, and replies in the order of their commands.
//!
//! Commands are compiled ahead into the [`Pipeline`], which decides which of them may be in flight
//! at once. A command that the pipeline cannot take runs with nothing else in flight. A client that
//! wants its replies in any order says so with [`ASYNC`](crate::commands::async_requests).

mod arrivals;
mod overload;
mod pipeline;
mod resume;

use std::{net::SocketAddr, sync::Arc};

use tallyport_model::{
    Instant, activity,
    request::{Answer, Request},
};

use crate::{
    acl::{Access, NOT_LOGGED_IN, Policy},
    api::{Call, CallId, Caller, LoadShedder, Moment, RequestSummary, Response},
    client::{Awaited, Client, multi::Block, read_modify_write::ReadModifyWrite},
    commands::{
        async_requests,
        command::{Command, Run},
        connection::BEFORE_LOGIN,
        table::TABLE,
    },
    error::{Error, Limit, Result},
    limits::{
        BUFFER_BYTES, BULK_LOAD_DEPTH, LARGE_COMMAND_BYTES, MAX_STALLED_INPUT_BYTES,
        MAX_UNAUTHENTICATED_BYTES,
    },
    plan::Plan,
    reply::outcome::OVERLOADED,
    resp::{Arguments, Frame, Parser, is},
    session::{
        arrivals::Arrivals,
        overload::Overload,
        pipeline::{Pipeline, Source, has_succeeded},
    },
};

/// The commands besides reads, writes and constants that may be compiled while earlier ones are
/// unanswered. None of them changes how an earlier command is checked, or how its reply is written.
const COMPILED_AHEAD: [&str; 7] = ["txn", "outcome", "peek", "multi", "txid", "exec", "discard"];

/// The server's side of one client connection. Bytes and the time go in; calls and bytes come out.
/// Any number of calls may be in flight, and they may be answered in any order.
///
/// ```
/// # use tallyport_model::{Instant, Timestamp, request::Answer, step::Output};
/// # use tallyport_redis::{Call, Response, Session};
/// let mut session = Session::new(1);
/// session.receive(b"GET wallet\r\n", Instant(0));
/// let Some((id, Call::Request(_))) = session.poll(Instant(0)) else { panic!() };
///
/// let outputs = vec![Output::String("70".into())];
/// session.respond(id, Response::Answer(Answer::Snapshot { at: Timestamp(1), outputs }));
/// assert_eq!(session.poll(Instant(0)), None);
/// assert_eq!(session.output(), b"$2\r\n70\r\n");
/// ```
pub struct Session {
    parser: Parser,
    /// The bytes of input that held no command. They get no reply, so nothing else limits them.
    skipped_before_login: usize,
    client: Client,
    pipeline: Pipeline,
    /// The command that was compiled last.
    current: Source,
    /// Whether it is known that this command cannot be queued, and runs when the pipeline is empty.
    is_current_alone: bool,
    /// Whether the node has told the time since a queued command last had a chance to start.
    is_time_fresh: bool,
    arrivals: Arrivals,
    overload: Overload,
    /// Whether something has happened since a poll last found nothing to do.
    needs_poll: bool,
    /// Whether the oldest command has been served since the last poll.
    has_served: bool,
    /// How many commands the pipeline had served at the last poll.
    served_at_poll: u64,
    /// Whether a write has left the output full since the last poll.
    is_client_stalled: bool,
    /// The bytes of the commands that were run since the output was last written.
    run_bytes: usize,
}

impl Session {
    /// `id` is what `CLIENT ID` answers.
    pub fn new(id: u64) -> Session {
        let client = Client { id, ..Client::default() };
        Session {
            parser: Parser::default(),
            skipped_before_login: 0,
            client,
            pipeline: Pipeline::default(),
            current: Source::default(),
            is_current_alone: false,
            is_time_fresh: false,
            arrivals: Arrivals::default(),
            overload: Overload::default(),
            has_served: false,
            served_at_poll: 0,
            needs_poll: false,
            is_client_stalled: false,
            run_bytes: 0,
        }
    }

    /// Subjects a new session to a policy. Without one, anyone may do anything.
    pub fn under(mut self, policy: Arc<Policy>) -> Session {
        self.client.access = Access::new(policy);
        self
    }

    /// Applies from the next call. The session ends if its user could no longer log in as it did.
    pub fn change_policy(&mut self, policy: Arc<Policy>) {
        self.client.closing |= self.client.access.renew(policy).is_err();
    }

    /// Limits the memory for commands that are compiled ahead. One command always fits.
    pub fn limit_pipeline(&mut self, bytes: usize) {
        self.pipeline.allowance = Some(bytes);
    }

    /// Takes the bytes that were read from the client just now. Nothing runs until [`Session::poll`].
    pub fn receive(&mut self, bytes: &[u8], now: Instant) {
        if self.client.closing || bytes.is_empty() {
            return;
        }
        if self.parser.is_starved() {
            self.arrivals.forget_reads();
        }
        self.arrivals.note_read(bytes.len(), now);
        self.overload.note_read(bytes, !self.pipeline.is_empty(), now);
        self.parser.receive(bytes);
        self.needs_poll = true;
    }

    /// Runs commands until one needs the node. After each `receive`, `respond` and `written`, call it
    /// until it returns nothing. The session has no timers, so it need not be called otherwise.
    pub fn poll(&mut self, now: Instant) -> Option<(CallId, Call)> {
        self.note_progress(now);
        while let Some((id, call)) = self.next_call(now) {
            // An `ASYNC` command was authorized as it was compiled, and the pipeline acts for no user.
            let is_authorized = matches!(id, Caller::Async(_) | Caller::Clock);
            match if is_authorized { Ok(call) } else { self.client.authorize(call) } {
                Ok(Call::Request(_)) if self.has_waited_too_long(id, now) => {
                    self.respond(CallId(id), Response::Answer(Answer::Overloaded));
                }
                Ok(Call::Request(request)) => {
                    // With no input left, a lone request is all that there is to do.
                    self.needs_poll = self.is_pipelining()
                        || self.parser.backlog() > 0
                        || self.client.call.is_some();
                    return Some((CallId(id), Call::Request(self.qualify(id, request, now))));
                }
                Ok(call) => return Some((CallId(id), call)),
                Err(error) => {
                    self.respond(CallId(id), Response::Refused(error.into_text().into_owned()))
                }
            }
        }
        self.needs_poll = false;
        self.limit_unauthenticated_input();
        None
    }

    fn limit_unauthenticated_input(&mut self) {
        let skipped = self.parser.take_skipped_bytes();
        if self.is_logged_in() {
            return;
        }
        self.skipped_before_login += skipped;
        // The length that a command announces counts, so no memory is ever set aside for this one.
        let announced = if self.parser.is_starved() { self.parser.announced_bytes() } else { 0 };
        self.client.closing |= announced.max(self.skipped_before_login) > MAX_UNAUTHENTICATED_BYTES;
    }

    /// Whether the connection acts as some user. Until it does, it is allowed very little memory.
    pub fn is_logged_in(&self) -> bool {
        self.client.access.user_name().is_some()
    }

    /// Whether [`Session::poll`] may have something to do.
    pub fn needs_poll(&self) -> bool {
        self.needs_poll
    }

    fn has_waited_too_long(&self, caller: Caller, now: Instant) -> bool {
        matches!(caller, Caller::Batch | Caller::Queued(_))
            && self.arrivals.begun(self.client.read_at) + self.overload.longest_wait() <= now
    }

    fn is_bulk_load(&self) -> bool {
        self.pipeline.len() > BULK_LOAD_DEPTH && !self.overload.is_shared()
    }

    fn note_progress(&mut self, now: Instant) {
        self.overload.advance(self.pipeline.served, self.parser.backlog() >= BUFFER_BYTES, now);
        let served = self.pipeline.served
            - std::mem::replace(&mut self.served_at_poll, self.pipeline.served);
        if std::mem::take(&mut self.has_served) {
            // A busy node answers hundreds of a bulk load's commands between two polls.
            let count = if self.is_bulk_load() { served.max(1) as usize } else { 1 };
            self.arrivals.note_served(count, self.parser.backlog() > 2 * BUFFER_BYTES, now);
        }
        if self.is_client_stalled {
            self.arrivals.restart(now);
            self.overload.excuse();
            self.is_time_fresh = false;
            self.is_client_stalled = self.is_output_full();
        }
    }

    fn next_call(&mut self, now: Instant) -> Option<(Caller, Call)> {
        // It is spent however this ends, since the next poll may be much later.
        let is_time_fresh = std::mem::take(&mut self.is_time_fresh);
        while self.client.awaited.is_none() && self.may_run() && self.run_next().is_some() {}
        if let Some((place, request)) = self.client.async_requests.uncollected.take() {
            return Some((Caller::Async(place), Call::Request(request)));
        }
        // A command that needs only the time is told it early, so that its keys can be known.
        let asks_time = matches!(self.client.call, Some(Call::Moment)) && !self.is_current_alone;
        if self.pipeline.is_empty() || asks_time {
            let call = self.client.call.take()?;
            (self.client.command, self.client.read_at) = (self.current.name, self.current.read_at);
            return Some((Caller::Current, call));
        }
        if self.is_output_full() {
            return None;
        }
        if !is_time_fresh && self.pipeline.needs_time(now) {
            return Some((Caller::Clock, Call::Moment));
        }
        if let Some((sequence, request)) = self.pipeline.start_single(&mut self.client) {
            return Some((Caller::Queued(sequence), Call::Request(request)));
        }
        Some((Caller::Batch, Call::Request(self.pipeline.start_batch(&mut self.client)?)))
    }

    /// Tells the node how long a request's command has waited already, and whether it is a read that
    /// had better fail than be large: merged commands can go singly, and an intersection can look
    /// members up.
    fn qualify(&self, caller: Caller, request: Request, now: Instant) -> Request {
        let has_fallback = match caller {
            Caller::Batch => self.pipeline.batch_len() > 1,
            Caller::Current => matches!(self.client.awaited, Some(Awaited::WholeSets(..))),
            Caller::Queued(_) | Caller::Async(_) | Caller::Clock => false,
        };
        let begun = self.arrivals.begun(self.client.read_at);
        let request = match request {
            Request::Read(steps) if has_fallback => Request::MergedRead(steps),
            request => request,
        };
        let is_pipelined = matches!(caller, Caller::Queued(_) | Caller::Batch)
            && !self.client.is_unordered
            && self.is_pipelining();
        if begun < now || self.is_bulk_load() && is_pipelined && matches!(caller, Caller::Queued(_))
        {
            Request::Continuation { begun, is_pipelined, request: Box::new(request) }
        } else {
            request
        }
    }

    /// Runs or queues the next command, unless it has not arrived or must wait for earlier ones.
    fn run_next(&mut self) -> Option<()> {
        let (client, is_behind_others) = (&mut self.client, !self.pipeline.is_empty());
        let (frame, unsent) = (self.parser.peek()?, client.replies.unsent().len());
        let is_async = match frame {
            Frame::Command(words) => is(&words[0], "async"),
            Frame::Oversized { name, number: Some(_), limit: Limit::Memory } => is(name, "async"),
            _ => false,
        };
        if client.async_requests.holds_back(is_async) {
            return None;
        }
        let mut bytes = client.block.memory();
        match frame {
            Frame::Command(words) => {
                let command = TABLE.resolve(words);
                if is_behind_others
                    && !command.as_ref().is_ok_and(|it| may_compile_ahead(it, words))
                {
                    return None;
                }
                self.run_bytes += words.size().bytes;
                bytes += words.size().bytes;
                if self.overload.refuses(self.pipeline.len())
                    && !client.block.open
                    && command.as_ref().is_ok_and(|it| is_one_request(it))
                {
                    // This is only a cheaper way to the refusal in `enqueue_current`.
                    self.overload.note_offered(true);
                    client.replies.fixed_error(OVERLOADED);
                } else if let Err(error) = command.and_then(|command| run(client, command, words)) {
                    refuse(client, &words[0], error);
                }
            }
            _ if is_behind_others => return None,
            Frame::Oversized { number: Some(number), limit, .. }
                if is_async && !client.block.open =>
            {
                async_requests::refuse(client, number, limit.into());
            }
            Frame::Oversized { limit: Limit::Memory, .. } if client.block.open => {
                client.block.lacked_memory = true;
                client.replies.error(Error::from(Limit::Memory));
            }
            Frame::Oversized { name, limit, .. } => refuse(client, name, limit.into()),
            Frame::Broken(why) => {
                client.replies.error(format!("ERR Protocol error: {why}"));
                client.closing = true;
            }
        }
        self.parser.consume();
        let end = self.arrivals.received() - self.parser.backlog() as u64;
        client.read_at = self.arrivals.read_at(end);
        self.current = Source { name: client.command, bytes, end, read_at: client.read_at };
        self.is_current_alone = bytes >= LARGE_COMMAND_BYTES.get();
        self.enqueue_current(unsent);
        Some(())
    }

    /// Puts the current command's reply, which begins at `unsent` in the output, or its request
    /// behind those in the pipeline. A call that is not queued waits until the pipeline is empty.
    fn enqueue_current(&mut self, unsent: usize) {
        let (client, is_behind_others) = (&mut self.client, !self.pipeline.is_empty());
        if matches!(client.awaited, Some(Awaited::Single(_) | Awaited::Exec(_))) {
            let is_refused = self.overload.refuses(self.pipeline.len());
            self.overload.note_offered(is_refused);
            if is_refused {
                client.call = None;
                let awaited = client.awaited.take().expect("it was matched above");
                if let Err(error) = client.resume(awaited, Response::Answer(Answer::Overloaded)) {
                    client.replies.error(error);
                }
            }
        }
        if is_behind_others && self.output().len() > unsent {
            self.pipeline.enqueue_reply(&self.client.replies.take_back(unsent));
        }
        if !self.is_current_alone {
            self.pipeline.enqueue(&mut self.client, self.current);
        }
    }

    /// Answers a call that [`Session::poll`] has returned.
    pub fn respond(&mut self, id: CallId, response: Response) {
        use Answer::{Overloaded, Unavailable, Unknown};
        let has_failed = matches!(response, Response::Answer(Overloaded | Unavailable | Unknown));
        if let Response::Answer(Unavailable | Unknown) = response {
            self.overload.excuse();
        }
        let (unsent, client) = (self.client.replies.unsent().len(), &mut self.client);
        if let Response::Moment(moment) = response {
            (self.pipeline.moment, self.is_time_fresh) = (Some(moment), true);
        }
        match id.0 {
            Caller::Clock => {}
            Caller::Current => self.finish_current(response),
            Caller::Batch => self.pipeline.finish_batch(client, response),
            Caller::Queued(sequence) => self.pipeline.finish_single(client, sequence, response),
            Caller::Async(place) => async_requests::finish(client, place, response),
        }
        if has_failed {
            self.arrivals.note_failure();
        }
        self.has_served = !has_failed && (self.has_served || self.output().len() > unsent);
        self.needs_poll = true;
    }

    fn finish_current(&mut self, response: Response) {
        let awaited = self.client.awaited.take().expect("a response follows a call");
        let awaited = match (awaited, &response) {
            (Awaited::ReadModifyWrite(read_modify_write), &Response::Moment(moment))
                if !self.is_current_alone =>
            {
                let Some(read_modify_write) =
                    self.enqueue_read_modify_write(read_modify_write, moment)
                else {
                    return;
                };
                Awaited::ReadModifyWrite(read_modify_write)
            }
            (awaited, _) => awaited,
        };
        let shows_read_size = matches!(awaited, Awaited::Single(_) | Awaited::WholeSets(..))
            && matches!(response, Response::Answer(Answer::Snapshot { .. }))
            && has_succeeded(&response);
        let unsent = self.output().len();
        if let Err(error) = self.client.resume(awaited, response) {
            self.client.replies.error(error);
        } else if shows_read_size {
            self.pipeline.adjust_width(false, 1, self.output().len() - unsent);
        }
        self.enqueue_current(unsent);
    }

    /// Queues a command that needed only the time. Any other runs alone, and is given back if it
    /// may do so now. If it may not, it asks the time again when the pipeline is empty.
    fn enqueue_read_modify_write(
        &mut self,
        mut read_modify_write: Box<ReadModifyWrite>,
        moment: Moment,
    ) -> Option<Box<ReadModifyWrite>> {
        let client = &mut self.client;
        if let Some((request, ending)) = read_modify_write.compile_at(moment) {
            (client.call, client.awaited) = (Some(Call::Request(request)), Some(ending.into()));
            self.pipeline.enqueue(client, self.current);
            self.pipeline.attach_read_modify_write(read_modify_write);
            return None;
        }
        self.is_current_alone = true;
        if self.pipeline.is_empty() {
            return Some(read_modify_write);
        }
        (client.call, client.awaited) =
            (Some(Call::Moment), Some(Awaited::ReadModifyWrite(read_modify_write)));
        None
    }

    /// Answers `OVERLOADED` to up to `most` of the next `ASYNC` commands, for as long as `refuses`
    /// says so, and returns how many. Calling it is optional, and only makes those answers cheaper.
    pub fn shed_async(&mut self, most: usize, refuses: &mut LoadShedder) -> usize {
        let client = &self.client;
        let is_busy = client.awaited.is_some() || !self.pipeline.is_empty();
        if is_busy || client.closing || client.block.open || client.access.user_name().is_none() {
            return 0;
        }
        let mut refused = 0;
        while refused < most
            && !self.is_output_full()
            && let Some(Frame::Command(words)) = self.parser.peek()
            && is(&words[0], "async")
            && async_requests::refuse_if_overloaded(
                &TABLE,
                &mut self.client,
                words.skip(1),
                refuses,
            )
        {
            self.parser.consume();
            refused += 1;
        }
        refused
    }

    /// Bytes for the client. Send them even while a call is in flight: a client that has seen
    /// `QUEUED` is less likely to resend its block.
    pub fn output(&self) -> &[u8] {
        self.client.replies.unsent()
    }

    /// The first `count` bytes of the output have been sent.
    pub fn written(&mut self, count: usize) {
        self.needs_poll |= self.must_yield();
        self.client.replies.mark_sent(count);
        self.run_bytes = 0;
        self.is_client_stalled |= self.is_output_full();
        self.needs_poll &= !self.is_output_full() || self.client.call.is_some();
    }

    /// Whether to read from the client. Ask again after each [`Session::poll`].
    pub fn wants_input(&self) -> bool {
        let room = match self.is_logged_in() {
            false => MAX_UNAUTHENTICATED_BYTES,
            true if self.is_output_full() => MAX_STALLED_INPUT_BYTES,
            true => BUFFER_BYTES,
        };
        // A large command runs when the pipeline is empty, and until then it waits in the socket.
        let is_early = !self.pipeline.is_empty() && self.parser.large_command().is_some();
        let is_needed = self.parser.is_starved() && !is_early;
        !self.client.closing && (is_needed || self.parser.backlog() < room)
    }

    /// When the node read the command whose call [`Session::poll`] has just returned.
    pub fn read_at(&self) -> Instant {
        self.client.read_at
    }

    /// The commands that are served by the call that [`Session::poll`] has just returned, each as the
    /// offset in the input at which it ends. For a block, that is its `EXEC`.
    pub fn commands_of(&self, id: CallId) -> Vec<u64> {
        match id.0 {
            Caller::Current | Caller::Async(_) => vec![self.current.end],
            Caller::Clock => Vec::new(),
            Caller::Queued(sequence) => vec![self.pipeline.source(sequence).end],
            Caller::Batch => self.pipeline.batch_sources().map(|source| source.end).collect(),
        }
    }

    /// Describes the request that this session has just made, for the slow log.
    pub fn summarize(&self, request: &Request, address: Option<SocketAddr>) -> RequestSummary {
        RequestSummary::new(&self.client, request, address)
    }

    /// If a large command is arriving: how many of its bytes are here, and at least how many are not.
    pub fn large_command(&self) -> Option<(usize, usize)> {
        self.parser.large_command().filter(|_| self.pipeline.is_empty() && self.is_logged_in())
    }

    /// The bytes of the large commands that have been run or queued since this was last asked.
    pub fn take_large_bytes(&mut self) -> usize {
        self.parser.take_large_bytes()
    }

    /// Answers the arriving large command `OVERLOADED` without keeping it, and says whether it could.
    /// It cannot while the reply would have to wait for those of earlier commands.
    pub fn shed_large_command(&mut self) -> bool {
        let can = !self.is_waiting()
            || self.client.async_requests.len() > 0 && is(self.parser.name(), "async");
        if can {
            self.parser.refuse(Limit::Memory);
            self.needs_poll = true;
        }
        can
    }

    /// Whether the open block has lost a command to [`Session::shed_large_command`].
    pub fn is_block_refused(&self) -> bool {
        self.client.block.lacked_memory
    }

    /// Whether any command has been run or queued, and has yet to be answered.
    pub fn is_waiting(&self) -> bool {
        self.client.awaited.is_some()
            || self.client.async_requests.len() > 0
            || !self.pipeline.is_empty()
    }

    /// Whether it holds more than one command, and so uses the memory for compiling ahead.
    pub fn is_pipelining(&self) -> bool {
        self.pipeline.len() > 1
    }

    /// Whether the last reply has been sent, and the connection should be closed.
    pub fn is_finished(&self) -> bool {
        self.client.closing && !self.is_waiting() && self.output().is_empty()
    }

    /// Ends the session. The node must make the request, if there is one, and drop its answer.
    pub fn close(self) -> Option<Request> {
        match self.client.call {
            Some(Call::Request(unpin @ Request::Unpin(_))) => Some(unpin),
            _ => self.client.pin.map(Request::Unpin),
        }
    }

    /// The memory held for input, output and the next `EXEC`.
    pub fn buffered_bytes(&self) -> usize {
        let read_modify_write = match &self.client.awaited {
            Some(Awaited::ReadModifyWrite(read_modify_write)) => read_modify_write.memory(),
            _ => 0,
        };
        let Client { replies, block, async_requests, .. } = &self.client;
        let commands =
            self.pipeline.memory() + block.memory() + async_requests.memory() + read_modify_write;
        self.parser.memory() + self.arrivals.memory() + replies.memory() + commands
    }

    fn may_run(&self) -> bool {
        !(self.client.closing || self.must_yield() || self.pipeline.is_full())
    }

    fn must_yield(&self) -> bool {
        self.is_output_full() || self.run_bytes >= BUFFER_BYTES
    }

    fn is_output_full(&self) -> bool {
        let limit = if self.is_logged_in() { BUFFER_BYTES } else { MAX_UNAUTHENTICATED_BYTES };
        self.output().len() >= limit
    }
}

fn may_compile_ahead(command: &Command, words: Arguments) -> bool {
    let is_harmless = matches!(command.run, Run::Read(_) | Run::Write(_) | Run::Constant(_))
        || COMPILED_AHEAD.contains(&command.name);
    is_harmless && words.size().bytes < LARGE_COMMAND_BYTES.get()
}

fn is_one_request(command: &Command) -> bool {
    matches!(command.run, Run::Read(_) | Run::Write(_)) || command.name == "txn"
}

/// Writes the command's reply, or leaves its call with the client, or adds it to the open block.
fn run(client: &mut Client, command: &Command, words: Arguments) -> Result {
    if client.access.user_name().is_none() && !BEFORE_LOGIN.contains(&command.name) {
        return Err(NOT_LOGGED_IN.into());
    }
    client.command = command.name;
    let arguments = words.skip(1);
    let _activity = activity::enter_command(command.name, arguments.len());
    match (dispatch(client, command, arguments), command.run) {
        (
            Err(Error::Deferred),
            Run::Read(compile) | Run::Write(compile) | Run::Constant(compile),
        ) => client.start_read_modify_write(Block::of_one(compile, arguments)),
        (result, _) => result,
    }
}

fn dispatch(client: &mut Client, command: &Command, arguments: Arguments) -> Result {
    let mut plan = Plan { position: 1, ..Plan::default() };
    match command.run {
        Run::Control(handle) => handle(client, arguments)?,
        Run::Read(compile) | Run::Write(compile) | Run::Constant(compile) if client.block.open => {
            client
                .block
                .queue(command.name, compile, arguments, || command.normalize(arguments))?;
            client.replies.status("QUEUED");
        }
        Run::Alone(_) if client.block.open => {
            let name = command.name.to_uppercase();
            return Err(format!("ERR {name} inside MULTI is not allowed").into());
        }
        Run::Alone(handle) => handle(client, arguments)?,
        Run::Constant(compile) => compile(arguments, &mut plan)?.reply(&[], &mut client.replies),
        Run::Write(compile) => {
            let reply_format = compile(arguments, &mut plan)?;
            let request = Request::Write { steps: plan.steps, idempotency_key: None };
            client.request(request, Awaited::Single(reply_format))?;
        }
        Run::Read(compile) => {
            let reply_format = compile(arguments, &mut plan)?;
            let awaited = match reply_format.can_probe() {
                true => {
                    Awaited::WholeSets(reply_format, Box::new(Block::of_one(compile, arguments)))
                }
                false => Awaited::Single(reply_format),
            };
            client.request(Request::Read(plan.steps), awaited)?;
        }
    }
    Ok(())
}

/// Answers a command with an error, and sees that no `EXEC` goes ahead without it.
fn refuse(client: &mut Client, name: &[u8], error: Error) {
    client.replies.error(error);
    if is(name, "watch") {
        client.block.watch_failed = true;
    } else if client.block.open {
        client.block.spoiled = true;
    }
    // A web page can make a browser post to a local port, with commands for a body.
    client.closing |= is(name, "post") || is(name, "host:");
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::limits::PIPELINE_WIDTH;

    const NOW: Instant = Instant(0);

    /// How many reads go in each of a long pipeline's first two requests.
    fn widths(value_bytes: usize) -> [usize; 2] {
        let mut session = Session::new(1);
        session.receive("GET k\r\n".repeat(2000).as_bytes(), NOW);
        [(); 2].map(|()| {
            let Some((id, Call::Request(Request::Read(steps) | Request::MergedRead(steps)))) =
                session.poll(NOW)
            else {
                panic!()
            };
            let value = tallyport_model::step::Output::String("v".repeat(value_bytes)[..].into());
            let (at, outputs) = (Default::default(), vec![value; steps.len()]);
            session.respond(id, Response::Answer(Answer::Snapshot { at, outputs }));
            session.written(session.output().len());
            steps.len()
        })
    }

    #[test]
    fn a_refusal_is_not_taken_for_a_small_reply() {
        let mut session = Session::new(1);
        session.receive("GET k\r\n".repeat(100).as_bytes(), NOW);
        for _ in 0..2 {
            let Some((id, Call::Request(Request::Read(steps) | Request::MergedRead(steps)))) =
                session.poll(NOW)
            else {
                panic!()
            };
            assert_eq!(steps.len(), 1);
            session.respond(id, Response::Answer(Answer::Overloaded));
        }
    }

    /// How many of a long run of `ASYNC` reads are in flight, once the first hundreds are answered.
    fn overlapping(value_bytes: usize) -> usize {
        let (mut session, mut ids) = (Session::new(1), Vec::new());
        session
            .receive("ASYNC 1 GET k\r\n".repeat(crate::limits::MAX_ASYNC + 1000).as_bytes(), NOW);
        for _ in 0..300 {
            while let Some((id, _)) = session.poll(NOW) {
                ids.push(id);
            }
            let value = tallyport_model::step::Output::String("v".repeat(value_bytes)[..].into());
            let answer = Answer::Snapshot { at: Default::default(), outputs: vec![value] };
            session.respond(ids.pop().unwrap(), Response::Answer(answer));
            session.written(session.output().len());
        }
        ids.len() + 1
    }

    #[test]
    fn a_long_backlog_with_short_replies_is_run_a_part_at_a_time() {
        let mut session = Session::new(1);
        session.receive(format!("CONFIG GET {}\r\n", "z".repeat(4087)).repeat(640).as_bytes(), NOW);
        for _ in 0..40 {
            assert_eq!((session.poll(NOW), session.poll(NOW)), (None, None));
            assert_eq!(session.output(), "*0\r\n".repeat(16).as_bytes());
            session.written(session.output().len());
        }
    }

    /// Offers `offered(ms)` reads in each millisecond for three seconds, as a socket would pass them on,
    /// to a node that serves 10 in each. Returns how many were refused and how many were unanswered.
    fn offer(offered: impl Fn(u64) -> usize) -> (usize, usize) {
        let (mut session, mut started) = (Session::new(1), std::collections::VecDeque::new());
        let (mut socket, mut replies, mut sent) = (b"CLIENT UNORDERED ON\r\n".to_vec(), vec![], 1);
        for ms in 0..3000 {
            let now = NOW + std::time::Duration::from_millis(ms);
            socket.extend("GET k\r\n".repeat(offered(ms)).bytes());
            sent += offered(ms);
            if session.wants_input() {
                let read: Vec<u8> = socket.drain(..socket.len().min(BUFFER_BYTES)).collect();
                session.receive(&read, now);
            }
            for id in started.drain(..started.len().min(10)) {
                let outputs = vec![tallyport_model::step::Output::String("v".into())];
                let answer = Answer::Snapshot { at: Default::default(), outputs };
                session.respond(id, Response::Answer(answer));
            }
            started.extend(std::iter::from_fn(|| Some(session.poll(now)?.0)));
            replies.extend_from_slice(session.output());
            session.written(session.output().len());
        }
        let count =
            |first| replies.split(|&it| it == b'\n').filter(|it| it.starts_with(first)).count();
        (count(b"-"), sent - count(b"-") - count(b"+") - count(b"$") - count(b":"))
    }

    #[test]
    fn a_shared_connection_past_capacity_keeps_its_goodput_and_a_short_backlog() {
        let (refused, unanswered) = offer(|_| 20);
        assert!((28_000..31_000).contains(&refused), "{refused} were refused");
        assert!(unanswered < 3000, "{unanswered} are unanswered");
    }

    #[test]
    fn a_bulk_load_and_a_burst_on_a_shared_connection_are_not_refused() {
        assert_eq!(offer(|ms| if ms == 0 { 100_000 } else { 0 }).0, 0);
        assert_eq!(offer(|ms| if ms == 500 { 5000 } else { 5 }).0, 0);
    }

    #[test]
    fn refusals_end_with_the_overload() {
        let surge = |ms| if ms < 1000 { 20 } else { 0 };
        let (alone, _) = offer(surge);
        let (refused, unanswered) = offer(|ms| surge(ms).max(8));
        assert!(refused < alone + 1000 && unanswered < 100, "{alone}, {refused}, {unanswered}");
    }

    #[test]
    fn only_small_reads_overlap_widely() {
        assert_eq!((overlapping(10), overlapping(100 << 10)), (crate::limits::MAX_ASYNC, 41));
    }

    #[test]
    fn only_small_reads_are_merged_widely() {
        assert_eq!(widths(10), [1, PIPELINE_WIDTH.get()]);
        assert_eq!(widths(1 << 20), [1, 1]);
    }
}
