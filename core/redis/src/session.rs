//! One connection: bytes in, bytes out, and at most one call in flight.
//!
//! Commands take effect in the order sent, because each call is answered before the next is made.
//! The one shortcut keeps that order: reads that follow each other in the buffer share a snapshot.
//! A client that wants no order says so with [`ASYNC`](crate::commands::overlap).

use std::{net::SocketAddr, sync::Arc};

use tallyport_model::{
    probe,
    request::{Answer, Request},
    step::{Output, Reason},
};

use crate::{
    Call, LoadShedder, Policy, RequestSummary, Response,
    access::{Access, NOT_LOGGED_IN},
    block::Block,
    client::{Awaited, Client, Stub},
    commands::{self, Command, Run, connection::FOR_STRANGERS, overlap},
    errand::Errand,
    error::{Error, Limit, Result},
    inquiry::DEFERRED,
    limits::{
        MAX_MERGED_STEPS, MAX_READ_AHEAD_BYTES, MAX_RUN_BYTES, MAX_STALLED_INPUT_BYTES,
        MAX_STRANGER_BYTES, MAX_UNSENT_BYTES,
    },
    plan::Plan,
    resp::{Arguments, Frame, Parser, is},
};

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
    /// How many reads must go alone, because they were refused together.
    solitary_reads: usize,
    /// Whether the first of those has yet to be answered.
    retrying: bool,
    /// How many reads may go together: as many as would fill the output, judging by the last.
    /// The first goes alone, since nothing is known of its size.
    merge_width: usize,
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
            solitary_reads: 0,
            retrying: false,
            merge_width: 1,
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

    /// Takes bytes from the client. Nothing runs until [`Session::poll`].
    pub fn receive(&mut self, bytes: &[u8]) {
        if !self.client.closing {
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
        self.client.closing |= self.client.access.user_name().is_none()
            && self.parser.is_starved()
            && self.parser.backlog() > MAX_STRANGER_BYTES;
        None
    }

    fn next_call(&mut self) -> Option<Call> {
        while self.client.awaited.is_none() && !self.client.closing && !self.must_yield() {
            let frame = self.parser.peek()?;
            let is_async = matches!(frame, Frame::Command(words) if is(&words[0], "async"));
            if self.client.overlap.holds_back(is_async) {
                return None;
            }
            let read = match frame {
                Frame::Command(words) => {
                    self.run_bytes += words.size().bytes;
                    run(&mut self.client, words).unwrap_or_else(|error| {
                        refuse(&mut self.client, &words[0], error);
                        None
                    })
                }
                Frame::Oversized { name, limit } => {
                    refuse(&mut self.client, name, limit.into());
                    None
                }
                Frame::Broken(why) => {
                    self.client.replies.error(format!("ERR Protocol error: {why}"));
                    self.client.closing = true;
                    None
                }
            };
            match read {
                Some(plan) => return Some(self.merge_reads(plan)),
                None => self.parser.consume(),
            }
        }
        self.client.call.take()
    }

    /// Answers the call that [`Session::poll`] last returned.
    pub fn respond(&mut self, response: Response) {
        let awaited = self.client.awaited.take().expect("a response follows a call");
        let commands = self.client.reads.len().max(1);
        // An error is short however large the values are.
        let shows_size = !self.client.reads.is_empty()
            && matches!(response, Response::Answer(Answer::Snapshot { .. }))
            && !may_succeed_singly(&response);
        let unsent = self.output().len();
        self.retrying = commands > 1 && may_succeed_singly(&response);
        if self.retrying {
            probe::reached("merged reads are retried singly");
            self.solitary_reads = commands;
            self.parser.rewind();
        } else if self.can_probe() && is_too_large(&response) {
            self.client.defers_next_read = true;
            self.parser.rewind();
        } else if let Err(error) = self.client.resume(awaited, response) {
            (0..commands).for_each(|_| self.client.replies.error(error.clone()));
        }
        if shows_size
            && let Some(fit) =
                (MAX_UNSENT_BYTES * commands).checked_div(self.output().len() - unsent)
        {
            self.merge_width = fit;
        }
        self.client.reads.clear();
        self.parser.unmark();
    }

    /// Answers `OVERLOADED` to up to `most` of the next `ASYNC` commands, for as long as `refuses`
    /// says so, and returns how many. Calling it is optional, and only makes those answers cheaper.
    pub fn shed_async(&mut self, most: usize, refuses: &mut LoadShedder) -> usize {
        let client = &self.client;
        let is_busy = client.awaited.is_some() || client.overlap.uncollected.is_some();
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

    /// The `ASYNC` request that [`Session::poll`] has stopped at. Poll again after taking it.
    pub fn take_async(&mut self) -> Option<(Stub, Request)> {
        self.client.overlap.uncollected.take()
    }

    pub fn has_async(&self) -> bool {
        self.client.overlap.uncollected.is_some()
    }

    pub fn respond_async(&mut self, stub: Stub, response: Response) {
        overlap::finish(&mut self.client, stub, response);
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
        let room =
            if self.is_output_full() { MAX_STALLED_INPUT_BYTES } else { MAX_READ_AHEAD_BYTES };
        !self.client.closing && (self.parser.is_starved() || self.parser.backlog() < room)
    }

    /// How many of the bytes received come after the command that was run last.
    pub fn unread_bytes(&self) -> usize {
        self.parser.unconsumed()
    }

    /// Describes the request that this session has just made, for the slow log.
    pub fn summarize(&self, request: &Request, address: Option<SocketAddr>) -> RequestSummary {
        RequestSummary::new(&self.client, request, address)
    }

    /// If a large command is arriving: how many of its bytes are here, and at least how many are not.
    pub fn large_command(&self) -> Option<(usize, usize)> {
        self.parser.large_command()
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

    /// Whether a call or an `ASYNC` request is in flight.
    pub fn is_waiting(&self) -> bool {
        self.client.awaited.is_some() || self.client.overlap.len() > 0
    }

    /// Whether the command at the head of the pipeline was in the last call too, and so has used up
    /// some of the time in which its reply is due.
    pub fn is_retrying(&self) -> bool {
        self.retrying
    }

    /// Whether the read in flight will be tried in another way if it is too large, and so had better
    /// fail than be large. Merged commands are tried singly, and an intersection by looking members up.
    pub fn has_fallback(&self) -> bool {
        self.client.reads.len() > 1 || self.can_probe()
    }

    fn can_probe(&self) -> bool {
        matches!(&self.client.reads[..], [only] if only.can_probe())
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
        self.parser.memory() + replies.memory() + block.memory() + overlap.memory() + errand
    }

    fn must_yield(&self) -> bool {
        self.is_output_full() || self.run_bytes >= MAX_RUN_BYTES
    }

    fn is_output_full(&self) -> bool {
        self.output().len() >= MAX_UNSENT_BYTES
    }

    /// Sends the current command, a read, together with the reads right behind it. Their bytes are
    /// kept, so that retrying them costs nothing until it is needed.
    fn merge_reads(&mut self, mut plan: Plan) -> Call {
        self.parser.mark();
        self.parser.consume();
        while self.solitary_reads == 0
            && self.client.reads.len() < self.merge_width
            && plan.steps.len() < MAX_MERGED_STEPS
            && let Some(Frame::Command(words)) = self.parser.peek()
            && let Ok(Run::Read(compile)) = commands::resolve(words).map(|command| command.run)
        {
            let merged = plan.steps.len();
            let Ok(shape) = compile(words.skip(1), &mut plan) else {
                // It is refused, or sent on an errand, when its turn comes.
                plan.steps.truncate(merged);
                break;
            };
            self.client.reads.push(shape);
            self.parser.consume();
        }
        self.solitary_reads = self.solitary_reads.saturating_sub(1);
        self.client.awaited = Some(Awaited::Reads);
        Call::Request(Request::Read(plan.steps))
    }
}

/// Whether some of the reads in a merged request may have failed only for the company they kept.
/// An overloaded one is not tried again: it may have used up the time that its reply is due in.
fn may_succeed_singly(response: &Response) -> bool {
    is_too_large(response)
        || matches!(response, Response::Refused(_) | Response::Answer(Answer::Unavailable))
}

fn is_too_large(response: &Response) -> bool {
    let Response::Answer(Answer::Snapshot { outputs, .. }) = response else { return false };
    outputs.contains(&Output::Failed(Reason::TooLarge))
}

/// Runs or queues one command. For a read it returns the plan instead, which others may join.
fn run(client: &mut Client, words: Arguments) -> Result<Option<Plan>> {
    let command = commands::resolve(words)?;
    if client.access.user_name().is_none() && !FOR_STRANGERS.contains(&command.name) {
        return Err(NOT_LOGGED_IN.into());
    }
    client.command = command.name;
    let arguments = words.skip(1);
    dispatch(client, command, arguments).or_else(|error| match command.run {
        Run::Read(compile) | Run::Write(compile) | Run::Constant(compile) if error == DEFERRED => {
            let mut lone = Block::default();
            lone.defer(compile, arguments);
            Errand::start(lone, client).map(|()| None)
        }
        _ => Err(error),
    })
}

fn dispatch(client: &mut Client, command: &Command, arguments: Arguments) -> Result<Option<Plan>> {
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
        Run::Read(_) if std::mem::take(&mut client.defers_next_read) => return Err(DEFERRED),
        Run::Read(compile) => {
            client.reads.push(compile(arguments, &mut plan)?);
            return Ok(Some(plan));
        }
    }
    Ok(None)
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
