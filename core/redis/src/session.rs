//! One connection: bytes in, bytes out, and replies in the order of their commands.
//!
//! Commands that arrive together are compiled ahead into the [`Pipeline`], which decides which of
//! them may be in flight at once. A command that arrives by itself, or that the pipeline cannot take,
//! is one call with nothing else in flight. A client that wants its replies in any order says so with
//! [`ASYNC`](crate::commands::overlap).

use std::{net::SocketAddr, sync::Arc};

use tallyport_model::request::{Answer, Request};

use crate::{
    Call, LoadShedder, Policy, RequestSummary, Response,
    access::{Access, NOT_LOGGED_IN},
    block::Block,
    client::{Awaited, Client, Owner, Stub},
    commands::{self, Command, Run, connection::FOR_STRANGERS, overlap},
    errand::Errand,
    error::{Error, Limit, Result},
    inquiry::DEFERRED,
    limits::{
        LARGE_COMMAND_BYTES, MAX_READ_AHEAD_BYTES, MAX_RUN_BYTES, MAX_STALLED_INPUT_BYTES,
        MAX_STRANGER_BYTES, MAX_UNSENT_BYTES,
    },
    pipeline::{Pipeline, Source, has_succeeded},
    plan::Plan,
    resp::{Arguments, Frame, Parser, is},
};

/// The commands besides reads, writes and constants that may be compiled while earlier ones are
/// unanswered. None of them changes how an earlier command is checked, or how its reply is written.
const COMPILED_AHEAD: [&str; 7] = ["txn", "outcome", "peek", "multi", "txid", "exec", "discard"];

/// The server's side of one client connection.
///
/// ```
/// # use tallyport_model::{Timestamp, request::Answer, step::Output};
/// # use tallyport_redis::{Call, Response, Session};
/// let mut session = Session::new(1);
/// session.receive(b"GET wallet\r\n");
/// assert!(matches!(session.poll(), Some(Call::Request(_))));
///
/// let outputs = vec![Output::Text("70".into())];
/// session.respond(Response::Answer(Answer::Snapshot { at: Timestamp(1), outputs }));
/// assert_eq!(session.poll(), None);
/// assert_eq!(session.output(), b"$2\r\n70\r\n");
/// ```
pub struct Session {
    parser: Parser,
    client: Client,
    pipeline: Pipeline,
    /// How many bytes the client has sent.
    received: u64,
    /// The bytes of the commands that were run since the output was last written.
    run_bytes: usize,
}

impl Session {
    /// `id` is what `CLIENT ID` answers.
    pub fn new(id: u64) -> Session {
        let client = Client { id, ..Client::default() };
        Session {
            parser: Parser::default(),
            client,
            pipeline: Pipeline::default(),
            received: 0,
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

    /// Takes bytes from the client. Nothing runs until [`Session::poll`].
    pub fn receive(&mut self, bytes: &[u8]) {
        if !self.client.closing {
            self.received += bytes.len() as u64;
            self.parser.receive(bytes);
        }
    }

    /// Runs commands until one needs the node. Call it after each `receive`, `respond` and
    /// `written`. `None` means that the session awaits a response, input, or the next `written`.
    pub fn poll(&mut self) -> Option<Call> {
        while let Some(call) = self.next_call() {
            match self.client.vet(call) {
                Ok(call) => return Some(call),
                Err(error) => self.respond(Response::Refused(error.0.into_owned())),
            }
        }
        // The length that a command announces counts, so no memory is ever set aside for this one.
        self.client.closing |= !self.is_logged_in()
            && self.parser.is_starved()
            && self.parser.announced_bytes() > MAX_STRANGER_BYTES;
        None
    }

    /// Whether the connection acts as some user. Until it does, it is allowed very little memory.
    pub fn is_logged_in(&self) -> bool {
        self.client.access.user_name().is_some()
    }

    fn next_call(&mut self) -> Option<Call> {
        loop {
            while self.client.awaited.is_none() && self.may_run() && self.run_next().is_some() {}
            if self.pipeline.is_empty() {
                return self.client.call.take();
            }
            if self.is_output_full() || self.has_async() {
                return None;
            }
            if let Some((sequence, request)) = self.pipeline.start_with_id(&mut self.client) {
                self.client.overlap.uncollected = Some((Stub(Owner::Pipeline(sequence)), request));
                return None;
            }
            // Commands that were refused just now may have emptied it.
            if !self.pipeline.is_empty() {
                return self.pipeline.start_batch(&mut self.client).map(Call::Request);
            }
        }
    }

    /// Runs or queues the next command, unless it has not arrived or must wait for earlier ones.
    fn run_next(&mut self) -> Option<()> {
        let (client, is_behind_others) = (&mut self.client, !self.pipeline.is_empty());
        let (frame, unsent) = (self.parser.peek()?, client.replies.unsent().len());
        let is_async = matches!(frame, Frame::Command(words) if is(&words[0], "async"));
        if client.overlap.holds_back(is_async) {
            return None;
        }
        let mut bytes = client.block.memory();
        match frame {
            Frame::Command(words) => {
                let command = commands::resolve(words);
                if is_behind_others
                    && !command.as_ref().is_ok_and(|it| may_compile_ahead(it, words))
                {
                    return None;
                }
                self.run_bytes += words.size().bytes;
                bytes += words.size().bytes;
                if let Err(error) = command.and_then(|command| run(client, command, words)) {
                    refuse(client, &words[0], error);
                }
            }
            _ if is_behind_others => return None,
            Frame::Oversized { name, limit } => refuse(client, name, limit.into()),
            Frame::Broken(why) => {
                client.replies.error(format!("ERR Protocol error: {why}"));
                client.closing = true;
            }
        }
        self.parser.consume();
        if is_behind_others && client.replies.unsent().len() > unsent {
            self.pipeline.enqueue_reply(client.replies.take_back(unsent));
        }
        // A call that is not queued stays with the client until the pipeline is empty.
        let backlog = self.parser.backlog();
        if (is_behind_others || backlog > 0) && bytes < LARGE_COMMAND_BYTES {
            let source =
                Source { name: client.command, bytes, end: self.received - backlog as u64 };
            self.pipeline.enqueue(client, source);
        }
        Some(())
    }

    /// Answers the call that [`Session::poll`] last returned.
    pub fn respond(&mut self, response: Response) {
        if self.pipeline.batch_len() > 0 {
            return self.pipeline.finish_batch(&mut self.client, response);
        }
        let awaited = self.client.awaited.take().expect("a response follows a call");
        let shows_read_size = matches!(awaited, Awaited::Lone(_) | Awaited::WholeSets(..))
            && matches!(response, Response::Answer(Answer::Snapshot { .. }))
            && has_succeeded(&response);
        let unsent = self.output().len();
        if let Err(error) = self.client.resume(awaited, response) {
            self.client.replies.error(error);
        } else if shows_read_size {
            self.pipeline.adjust_width(false, 1, self.output().len() - unsent);
        }
    }

    /// Answers `OVERLOADED` to up to `most` of the next `ASYNC` commands, for as long as `refuses`
    /// says so, and returns how many. Calling it is optional, and only makes those answers cheaper.
    pub fn shed_async(&mut self, most: usize, refuses: &mut LoadShedder) -> usize {
        let client = &self.client;
        let is_busy = client.awaited.is_some() || self.has_async() || self.is_pipelining();
        if is_busy || client.closing || client.block.open || client.access.user_name().is_none() {
            return 0;
        }
        let mut refused = 0;
        while refused < most
            && !self.is_output_full()
            && let Some(Frame::Command(words)) = self.parser.peek()
            && is(&words[0], "async")
            && overlap::refuse_if_overloaded(&mut self.client, words.skip(1), refuses)
        {
            self.parser.consume();
            refused += 1;
        }
        refused
    }

    /// The request that [`Session::poll`] has stopped at, if it is one of those that may be in flight
    /// beside others: an `ASYNC` command, or a pipelined one with an ID. Poll again after taking it.
    pub fn take_async(&mut self) -> Option<(Stub, Request)> {
        self.client.overlap.uncollected.take()
    }

    pub fn has_async(&self) -> bool {
        self.client.overlap.uncollected.is_some()
    }

    pub fn respond_async(&mut self, stub: Stub, response: Response) {
        match stub.0 {
            Owner::Async(place) => overlap::finish(&mut self.client, place, response),
            Owner::Pipeline(sequence) => {
                self.pipeline.finish_with_id(&mut self.client, sequence, response);
            }
        }
    }

    /// Bytes for the client. Send them even while a call is in flight: a client that has seen
    /// `QUEUED` is less likely to resend its block.
    pub fn output(&self) -> &[u8] {
        self.client.replies.unsent()
    }

    /// The first `count` bytes of the output have been sent.
    pub fn written(&mut self, count: usize) {
        self.client.replies.mark_sent(count);
        self.run_bytes = 0;
    }

    /// Whether to read from the client. Ask again after each [`Session::poll`].
    pub fn wants_input(&self) -> bool {
        let room = match self.is_logged_in() {
            false => MAX_STRANGER_BYTES,
            true if self.is_output_full() => MAX_STALLED_INPUT_BYTES,
            true => MAX_READ_AHEAD_BYTES,
        };
        // A large command runs when the pipeline is empty, and until then it waits in the socket.
        let is_early = self.is_pipelining() && self.parser.large_command().is_some();
        let is_needed = self.parser.is_starved() && !is_early;
        !self.client.closing && (is_needed || self.parser.backlog() < room)
    }

    /// How many of the bytes received come after the command that was started last.
    pub fn unread_bytes(&self) -> usize {
        match self.is_pipelining() {
            true => (self.received - self.pipeline.last_started_end) as usize,
            false => self.parser.backlog(),
        }
    }

    /// Describes the request that this session has just made, for the slow log.
    pub fn summarize(&self, request: &Request, address: Option<SocketAddr>) -> RequestSummary {
        RequestSummary::new(&self.client, request, address)
    }

    /// If a large command is arriving: how many of its bytes are here, and at least how many are not.
    pub fn large_command(&self) -> Option<(usize, usize)> {
        self.parser.large_command().filter(|_| !self.is_pipelining() && self.is_logged_in())
    }

    /// The bytes of the large commands that have been run or queued since this was last asked.
    pub fn take_large_bytes(&mut self) -> usize {
        self.parser.take_large_bytes()
    }

    /// Answers the arriving large command `OVERLOADED` without keeping it, and says whether it could.
    /// In a block that error would read as a final abort, and for `ASYNC` it would lack its number.
    pub fn shed_large_command(&mut self) -> bool {
        let can = !self.client.block.open && !self.is_waiting() && !is(self.parser.name(), "async");
        if can {
            self.parser.refuse(Limit::Memory);
        }
        can
    }

    /// Whether any command has been run or queued, and has yet to be answered.
    pub fn is_waiting(&self) -> bool {
        self.client.awaited.is_some() || self.client.overlap.len() > 0 || self.is_pipelining()
    }

    /// Whether there may be further requests to take even though a call is in flight.
    pub fn is_pipelining(&self) -> bool {
        !self.pipeline.is_empty()
    }

    /// Whether the command at the head of the pipeline was in the last call too, and so has used up
    /// some of the time in which its reply is due.
    pub fn is_retrying(&self) -> bool {
        self.pipeline.is_retrying()
    }

    /// Whether the read in flight will be tried in another way if it is too large, and so had better
    /// fail than be large. Merged commands are tried singly, and an intersection by looking members up.
    pub fn has_fallback(&self) -> bool {
        match self.pipeline.batch_len() {
            0 => matches!(self.client.awaited, Some(Awaited::WholeSets(..))),
            commands => commands > 1,
        }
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
        let errand = match &self.client.awaited {
            Some(Awaited::Errand(errand)) => errand.memory(),
            _ => 0,
        };
        let Client { replies, block, overlap, .. } = &self.client;
        let commands = self.pipeline.memory() + block.memory() + overlap.memory() + errand;
        self.parser.memory() + replies.memory() + commands
    }

    fn may_run(&self) -> bool {
        let must_yield = self.is_output_full() || self.run_bytes >= MAX_RUN_BYTES;
        !(self.client.closing || must_yield || self.pipeline.is_full())
    }

    fn is_output_full(&self) -> bool {
        let limit = if self.is_logged_in() { MAX_UNSENT_BYTES } else { MAX_STRANGER_BYTES };
        self.output().len() >= limit
    }
}

fn may_compile_ahead(command: &Command, words: Arguments) -> bool {
    let is_harmless = matches!(command.run, Run::Read(_) | Run::Write(_) | Run::Constant(_))
        || COMPILED_AHEAD.contains(&command.name);
    is_harmless && words.size().bytes < LARGE_COMMAND_BYTES
}

/// Writes the command's reply, or leaves its call with the client, or adds it to the open block.
fn run(client: &mut Client, command: &Command, words: Arguments) -> Result {
    if client.access.user_name().is_none() && !FOR_STRANGERS.contains(&command.name) {
        return Err(NOT_LOGGED_IN.into());
    }
    client.command = command.name;
    let arguments = words.skip(1);
    dispatch(client, command, arguments).or_else(|error| match command.run {
        Run::Read(compile) | Run::Write(compile) | Run::Constant(compile) if error == DEFERRED => {
            Errand::start(Block::of_one(compile, arguments), client)
        }
        _ => Err(error),
    })
}

fn dispatch(client: &mut Client, command: &Command, arguments: Arguments) -> Result {
    let mut plan = Plan { position: 1, ..Plan::default() };
    match command.run {
        Run::Control(handle) => handle(client, arguments)?,
        Run::Read(compile) | Run::Write(compile) | Run::Constant(compile) if client.block.open => {
            client.block.queue(command, compile, arguments)?;
            client.replies.status("QUEUED");
        }
        Run::Alone(_) if client.block.open => {
            let name = command.name.to_uppercase();
            return Err(format!("ERR {name} inside MULTI is not allowed").into());
        }
        Run::Alone(handle) => handle(client, arguments)?,
        Run::Constant(compile) => compile(arguments, &mut plan)?.reply(&[], &mut client.replies),
        Run::Write(compile) => {
            let shape = compile(arguments, &mut plan)?;
            let request = Request::Write { steps: plan.steps, label: None };
            client.request(request, Awaited::Lone(shape))?;
        }
        Run::Read(compile) => {
            let shape = compile(arguments, &mut plan)?;
            let awaited = match shape.can_probe() {
                true => Awaited::WholeSets(shape, Box::new(Block::of_one(compile, arguments))),
                false => Awaited::Lone(shape),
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
    use crate::limits::MAX_MERGED_STEPS;

    /// How many reads go in each of a long pipeline's first two requests.
    fn widths(value_bytes: usize) -> [usize; 2] {
        let mut session = Session::new(1);
        session.receive("GET k\r\n".repeat(1000).as_bytes());
        [(); 2].map(|()| {
            let Some(Call::Request(Request::Read(steps))) = session.poll() else { panic!() };
            let value = tallyport_model::step::Output::Text("v".repeat(value_bytes)[..].into());
            let (at, outputs) = (Default::default(), vec![value; steps.len()]);
            session.respond(Response::Answer(Answer::Snapshot { at, outputs }));
            session.written(session.output().len());
            steps.len()
        })
    }

    #[test]
    fn a_refusal_is_not_taken_for_a_small_reply() {
        let mut session = Session::new(1);
        session.receive("GET k\r\n".repeat(100).as_bytes());
        for _ in 0..2 {
            let Some(Call::Request(Request::Read(steps))) = session.poll() else { panic!() };
            assert_eq!(steps.len(), 1);
            session.respond(Response::Answer(Answer::Overloaded));
        }
    }

    /// How many of a long run of `ASYNC` reads are in flight, once the first hundreds are answered.
    fn overlapping(value_bytes: usize) -> usize {
        let (mut session, mut stubs) = (Session::new(1), Vec::new());
        session.receive("ASYNC 1 GET k\r\n".repeat(crate::limits::MAX_ASYNC + 1000).as_bytes());
        for _ in 0..300 {
            while let (None, Some((stub, _))) = (session.poll(), session.take_async()) {
                stubs.push(stub);
            }
            let value = tallyport_model::step::Output::Text("v".repeat(value_bytes)[..].into());
            let answer = Answer::Snapshot { at: Default::default(), outputs: vec![value] };
            session.respond_async(stubs.pop().unwrap(), Response::Answer(answer));
            session.written(session.output().len());
        }
        stubs.len() + 1
    }

    #[test]
    fn a_long_backlog_with_short_replies_is_run_a_part_at_a_time() {
        let mut session = Session::new(1);
        session.receive(format!("CONFIG GET {}\r\n", "z".repeat(4087)).repeat(640).as_bytes());
        for _ in 0..10 {
            assert_eq!((session.poll(), session.poll()), (None, None));
            assert_eq!(session.output(), "*0\r\n".repeat(64).as_bytes());
            session.written(session.output().len());
        }
    }

    #[test]
    fn only_small_reads_overlap_widely() {
        assert_eq!((overlapping(10), overlapping(100 << 10)), (crate::limits::MAX_ASYNC, 41));
    }

    #[test]
    fn only_small_reads_are_merged_widely() {
        assert_eq!(widths(10), [1, MAX_MERGED_STEPS]);
        assert_eq!(widths(1 << 20), [1, 1]);
    }
}
