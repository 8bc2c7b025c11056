//! Takes the next command from the parser, and turns it into a reply, a call or a part of a `MULTI` block.

use tallyport_model::{
    activity,
    request::{Answer, Request},
    step::OutputsRef,
};

use super::{
    Session, blocked::Blocked, calls::must_be_fresh, pipeline::Source, pubsub::answer_listener,
};
use crate::{
    acl::{NOT_LOGGED_IN, rate::OVER_RATE},
    api::Response,
    client::{Awaited, Client, PubSubReply, multi::Block},
    commands::{
        async_requests,
        command::{Command, Run},
        connection::BEFORE_LOGIN,
        pubsub, snapshots,
        table::TABLE,
    },
    error::{Error, Limit, Result},
    limits::{BUFFER_BYTES, LARGE_COMMAND_BYTES, MAX_KEY_BYTES},
    plan::{Compile, Plan, publications::published_in},
    reply::outcome::OVERLOADED,
    resp::{Arguments, Frame, is},
};

/// The commands besides reads, writes and constants that may be compiled while earlier ones are
/// unanswered. None of them changes how an earlier command is checked, or how its reply is written.
const COMPILED_AHEAD: [&str; 7] = ["txn", "outcome", "peek", "multi", "txid", "exec", "discard"];

impl Session {
    /// Runs or queues the next command, unless it has not arrived or must wait for earlier ones.
    #[inline(never)]
    pub(super) fn run_next(&mut self) -> Option<()> {
        let (client, is_behind_others) = (&mut self.client, !self.pipeline.is_empty());
        let (frame, unsent) = (self.parser.peek()?, client.replies.unsent().len());
        let is_async = match frame {
            Frame::Command(words) => is(&words[0], "async"),
            Frame::Oversized { name, number: Some(_), limit: Limit::Memory } => is(name, "async"),
            _ => false,
        };
        if client.async_requests.holds_back(is_async) || !is_async && !self.held.is_empty() {
            return None;
        }
        let mut bytes = client.block.memory();
        client.origin = None;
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
                    client.replies.refusal(OVERLOADED);
                } else {
                    match command.and_then(|command| run(client, command, words).map(|()| command))
                    {
                        Ok(_) if client.block.open => {}
                        Ok(command) => self.blocked = Blocked::of(command, words.skip(1)),
                        Err(error) => refuse(client, &words[0], error),
                    }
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
        client.withhold_reply(unsent);
        self.parser.consume();
        self.command_count += 1;
        if matches!(client.awaited, Some(Awaited::PubSub(PubSubReply::Receivers(_)))) {
            self.gather_publications();
        }
        let end = self.arrivals.received() - self.parser.backlog() as u64;
        self.note_arrival(end);
        let client = &mut self.client;
        self.current = Source { name: client.command, bytes, end, read_at: client.read_at };
        self.is_current_alone = bytes >= LARGE_COMMAND_BYTES.get() || self.blocked.is_some();
        if client.modes.are_in_use() {
            client.modes.has_begun = true;
            // The pipeline would make such a command's further requests, or write its reply, unseen.
            let has_several_calls = matches!(client.awaited, Some(Awaited::ReadModifyWrite(_)));
            self.is_current_alone |=
                client.modes.muted_commands > 0 || has_several_calls && client.modes.tracks_next();
        }
        self.enqueue_current(unsent);
        Some(())
    }

    /// Finds when the next command was read, which ends at this offset.
    #[inline]
    pub(super) fn note_arrival(&mut self, end: u64) {
        let read_at = self.arrivals.read_at(end);
        self.arrivals.note_command(self.current.end, read_at);
        (self.client.read_at, self.current.read_at) = (read_at, read_at);
    }

    /// Puts the current command's reply, which begins at `unsent` in the output, or its request
    /// behind those in the pipeline. A call that is not queued waits until the pipeline is empty.
    pub(super) fn enqueue_current(&mut self, unsent: usize) {
        let (client, is_behind_others) = (&mut self.client, !self.pipeline.is_empty());
        if client.modes.has_begun {
            client.track_reads();
        }
        if matches!(client.awaited, Some(Awaited::Single(_) | Awaited::Exec(_))) {
            let is_refused = self.overload.refuses(self.pipeline.len());
            self.overload.note_offered(is_refused);
            if is_refused {
                (client.call, self.blocked) = (None, None);
                let awaited = client.awaited.take().expect("it was matched above");
                if let Err(error) = client.resume(awaited, Response::Answer(Answer::Overloaded)) {
                    client.replies.error(error);
                }
            }
        }
        if is_behind_others && self.output().len() > unsent {
            self.pipeline.take_back_reply(&mut self.client.replies, unsent);
        }
        self.arrivals.has_write_without_id |= self.client.call.as_ref().is_some_and(must_be_fresh);
        if !self.is_current_alone {
            self.pipeline.enqueue(&mut self.client, self.current);
        }
        if self.client.modes.has_begun && self.client.awaited.is_none() {
            let push = self.client.end_command();
            match self.pipeline.is_empty() {
                true => self.client.replies.append(&push),
                false => self.pipeline.enqueue_reply(&push),
            }
        }
    }
}

fn may_compile_ahead(command: &Command, words: Arguments) -> bool {
    let is_harmless = matches!(command.run, Run::Read(_) | Run::Write(_) | Run::Constant(_))
        || COMPILED_AHEAD.contains(&command.name)
        || command.name == "client" && is(&words[1], "CACHING");
    is_harmless && is_small(words)
}

/// Whether a command is small, and so are its steps, each of which may have a copy of its first key.
#[inline(always)]
pub(super) fn is_small(words: Arguments) -> bool {
    let bytes = words.size().bytes;
    let are_few = |key_bytes: usize| key_bytes.saturating_mul(words.len()) < BUFFER_BYTES;
    bytes < LARGE_COMMAND_BYTES.get()
        && (are_few(bytes) || are_few(words.get(1).map_or(0, <[u8]>::len)))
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
    if client.only_listens()
        && let Some(result) = answer_listener(client, command.name, arguments)
    {
        return result;
    }
    client.refuse_tail(command)?;
    snapshots::check_cursor(client, command.name, arguments)?;
    let uses_keys = matches!(command.run, Run::Read(_) | Run::Write(_)) || command.starts_with_id();
    if uses_keys && !client.block.open {
        client.access.charge(client.now)?;
    }
    let _activity = activity::enter_command(command.name, arguments.len());
    match (dispatch(client, command, arguments), command.run) {
        (Err(Error::Deferred), _) if let Some(namespace) = published_in(command.name) => {
            pubsub::publish_alone(client, namespace, arguments)
        }
        (
            Err(Error::Deferred),
            Run::Read(compile) | Run::Write(compile) | Run::Constant(compile),
        ) => {
            client.access.screen(command.keys.among(arguments))?;
            if matches!(command.run, Run::Write(_)) {
                client.require_no_snapshot()?;
            }
            client.start_read_modify_write(Block::of_one(compile, arguments))
        }
        (result, _) => result,
    }
}

fn dispatch(client: &mut Client, command: &Command, arguments: Arguments) -> Result {
    match command.run {
        Run::Control(handle) => handle(client, arguments)?,
        Run::Read(compile) | Run::Write(compile) | Run::Constant(compile) if client.block.open => {
            add_to_block(client, command, compile, arguments)?;
        }
        Run::Alone(_) if client.block.open => {
            let name = command.name.to_uppercase();
            return Err(format!("ERR {name} inside MULTI is not allowed").into());
        }
        Run::Alone(handle) => handle(client, arguments)?,
        Run::Constant(compile) => {
            let mut plan = Plan { position: 1, ..Plan::default() };
            compile(arguments, &mut plan)?.reply(OutputsRef::default(), &mut client.replies);
        }
        Run::Write(compile) => {
            let mut plan = Plan::within(client.room_for_steps, arguments);
            let reply_format = compile(arguments, &mut plan)?;
            let request = Request::Write { steps: plan.flat, idempotency_key: None };
            client.request(request, Awaited::Single(reply_format))?;
        }
        Run::Read(compile) => {
            let mut plan = Plan::within(client.room_for_steps, arguments);
            let reply_format = compile(arguments, &mut plan)?;
            let awaited = match reply_format.can_probe() {
                true => {
                    Awaited::WholeSets(reply_format, Box::new(Block::of_one(compile, arguments)))
                }
                false => Awaited::Single(reply_format),
            };
            client.request(Request::Read(plan.flat), awaited)?;
        }
    }
    Ok(())
}

#[inline(never)]
pub(super) fn add_to_block(
    client: &mut Client,
    command: &Command,
    compile: Compile,
    arguments: Arguments,
) -> Result {
    // A command that must ask something first is compiled only once its ID is at stake.
    if arguments.size().bytes > MAX_KEY_BYTES
        && command.keys.among(arguments).any(|key| key.len() > MAX_KEY_BYTES)
    {
        return Err(Limit::Key.into());
    }
    let block = &mut client.block;
    block.plan.room = client.room_for_steps.min(client.block_allowance);
    block.plan.origin = block.plan.used_origin().or(client.time);
    let queued = block.queue(command.name, compile, arguments, || command.normalize(arguments));
    if queued.as_ref().is_err_and(|error| *error == Limit::Memory.into()) {
        block.shed();
    }
    queued?;
    block.has_write |= matches!(command.run, Run::Write(_));
    if client.block_allowance.is_some_and(|most| block.memory() > most) {
        block.shed();
        return Err(Limit::Memory.into());
    }
    client.replies.append(b"+QUEUED\r\n");
    Ok(())
}

/// Answers a command with an error, and sees that no `EXEC` goes ahead without it.
#[cold]
pub(super) fn refuse(client: &mut Client, name: &[u8], error: Error) {
    if is(name, "watch") {
        client.block.watch_failed = true;
        let will_pass = error == Limit::Memory.into() || error == OVER_RATE.into();
        client.block.watch_was_invalid |= !will_pass;
    } else if client.block.open {
        client.block.spoiled = true;
    }
    client.replies.error(error);
    // A web page can make a browser post to a local port, with commands for a body.
    client.closing |= is(name, "post") || is(name, "host:");
}
