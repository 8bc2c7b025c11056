//! `ASYNC n command`: many requests in flight on one connection, each answered when it is ready.
//!
//! In an ordinary pipeline, one slow command holds back the replies
//! behind it, and commands that share a key run one at a time. Each `ASYNC` command instead gets
//! one reply, `[n, reply]`, and is ordered against the others only as if it had a connection of its
//! own. Any other command waits until they have all been answered.

use std::mem::{ManuallyDrop, take};

use tallyport_model::request::Request;

use super::{
    command::{Command, CommandTable, Keys, Run},
    txn_clauses,
};
use crate::{
    api::Call,
    client::{Awaited, Client, Number},
    error::{Error, Result},
    plan::Plan,
    reply::outcome::OVERLOADED,
    resp::{Arguments, integer, is},
};

const UNFIT: &str = "ERR this command cannot be ASYNC";

impl Number {
    #[inline(always)]
    fn of(text: &[u8]) -> Option<Number> {
        match tallyport_model::short_digits(text) {
            Some(word) => Some(Number::Digits { word, count: text.len() as u8 }),
            None => tallyport_model::integer(text).map(Number::Any),
        }
    }
}

impl From<i64> for Number {
    fn from(number: i64) -> Number {
        Number::Any(number)
    }
}

pub fn begin(table: &CommandTable, client: &mut Client, arguments: Arguments) -> Result {
    let number = integer(&arguments[0])?;
    let charged = client.access.charge(client.now);
    match charged.and_then(|()| start(table, client, number.into(), arguments.skip(1))) {
        Ok((place, request)) => {
            if client.modes.are_in_use() {
                client.defer_modes(place, &request);
            }
            client.async_requests.uncollected = Some((place, request));
        }
        Err(Error::Deferred) => refuse(client, number, UNFIT.into()),
        Err(error) => refuse(client, number, error),
    }
    Ok(())
}

/// Answers the `ASYNC` command that has this number with an error.
pub fn refuse(client: &mut Client, number: i64, error: Error) {
    head_reply(client, number.into());
    client.replies.error(error);
}

/// Answers it `OVERLOADED`.
pub fn refuse_as_overloaded(client: &mut Client, number: i64) {
    head_reply(client, number.into());
    client.replies.refusal(OVERLOADED);
    client.replies.drop_muted();
}

/// If these words are `ASYNC`, a number and a command that has arguments, returns the last two.
#[inline(always)]
pub fn split(words: Arguments) -> Option<(i64, Arguments)> {
    let (number, words) = split_off_number(words)?;
    Some((tallyport_model::integer(number)?, words))
}

/// The same for a command that is about to start.
#[inline(always)]
pub fn split_to_start(words: Arguments) -> Option<(Number, Arguments)> {
    let (number, words) = split_off_number(words)?;
    Some((Number::of(number)?, words))
}

#[inline(always)]
fn split_off_number(mut words: Arguments<'_>) -> Option<(&[u8], Arguments<'_>)> {
    if words.len() <= 3 || !is_name(words.take_first()?) {
        return None;
    }
    Some((words.take_first()?, words))
}

/// Whether a word is `ASYNC`.
#[inline(always)]
pub fn is_name(word: &[u8]) -> bool {
    word == b"ASYNC" || is(word, "async")
}

/// Whether the node would refuse a command, which is found without the cost of compiling it.
pub fn would_be_refused(
    table: &CommandTable,
    words: Arguments,
    refuses: impl FnOnce(&[&[u8]], bool) -> bool,
) -> bool {
    let (Ok(command), arguments) = (table.resolve(words), words.skip(1)) else { return false };
    let is_read = matches!(command.run, Run::Read(_));
    if command.keys == Keys::First {
        return refuses(&[&arguments[0]], is_read);
    }
    let mut keys = Vec::with_capacity(8);
    match command.keys {
        Keys::All => keys.extend(arguments.iter()),
        Keys::EveryOther => keys.extend(arguments.iter().step_by(2)),
        Keys::Clauses if txn_clauses::find_keys(arguments, &mut keys).is_some() => {}
        _ => return false,
    }
    refuses(&keys, is_read)
}

/// Has `reply` answer the command that has this place.
#[inline(always)]
pub fn finish(
    client: &mut Client,
    place: usize,
    reply: impl FnOnce(&mut Client, Awaited) -> Result,
) {
    let (number, awaited) = client.async_requests.unanswered.remove(place);
    let unsent = client.replies.unsent().len();
    head_reply(client, number);
    let before = client.replies.unsent().len();
    match reply(client, awaited) {
        Ok(()) => client.async_requests.note_reply(client.replies.unsent().len() - before),
        Err(error) => client.replies.error(error),
    }
    client.end_async_command(place, unsent);
}

/// Compiles and authorizes a command, and gives it a place among the unanswered. If it fails, it has
/// changed nothing.
#[inline(always)]
pub fn start(
    table: &CommandTable,
    client: &mut Client,
    number: Number,
    words: Arguments,
) -> Result<(usize, Request)> {
    let (command, arguments) = (table.resolve(words)?, words.skip(1));
    // Dropping a plan takes a call, which a bare one is spared.
    let mut plan = ManuallyDrop::new(Plan::within(client.room_for_steps, arguments));
    let compiled = compile(client, command, arguments, &mut plan);
    if !plan.is_bare() {
        drop(take(&mut *plan));
    }
    let (mut request, awaited) = compiled?;
    if !client.needs_no_authorizing(&request) {
        let Call::Request(allowed) = client.authorize(Call::Request(request))? else {
            unreachable!("a request stays one")
        };
        request = allowed;
    }
    Ok((client.async_requests.unanswered.insert((number, awaited)), request))
}

/// The one request of a command that needs no other call. It leaves the connection as it was.
#[inline(always)]
pub fn compile(
    client: &mut Client,
    command: &Command,
    arguments: Arguments,
    plan: &mut Plan,
) -> Result<(Request, Awaited)> {
    client.command = command.name;
    Ok(match command.run {
        Run::Read(compile) => {
            let reply_format = compile(arguments, plan)?;
            (Request::Read(take(&mut plan.flat)), Awaited::Single(reply_format))
        }
        Run::Write(compile) if super::blocking::awaited_kind(command).is_none() => {
            let reply_format = compile(arguments, plan)?;
            let request = Request::Write { steps: take(&mut plan.flat), idempotency_key: None };
            (request, Awaited::Single(reply_format))
        }
        _ if command.keys == Keys::Clauses => {
            let idempotency_key = Some(txn_clauses::compile_at_once(arguments, plan)?);
            (Request::Write { steps: take(&mut plan.flat), idempotency_key }, Awaited::Outcome)
        }
        // Of the commands that cannot be part of a block, only these leave the connection as it was.
        Run::Alone(handle) if command.starts_with_id() => {
            handle(client, arguments)?;
            match client.call.take().zip(client.awaited.take()) {
                Some((Call::Request(request), awaited)) => (request, awaited),
                _ => return Err(UNFIT.into()),
            }
        }
        _ => return Err(UNFIT.into()),
    })
}

#[inline(always)]
fn head_reply(client: &mut Client, number: Number) {
    match number {
        Number::Digits { word, count } => client.replies.pair_with_digits(word, count),
        Number::Any(number) => {
            client.replies.array(2);
            client.replies.integer(number);
        }
    }
}
