//! `ASYNC n command`: many requests in flight on one connection, each answered when it is ready.
//!
//! In an ordinary pipeline, one slow command holds back the replies
//! behind it, and commands that share a key run one at a time. Each `ASYNC` command instead gets
//! one reply, `[n, reply]`, and is ordered against the others only as if it had a connection of its
//! own. Any other command waits until they have all been answered.

use tallyport_model::request::Request;

use super::{
    command::{CommandTable, Keys, Run},
    txn_clauses,
};
use crate::{
    api::{Call, Response},
    client::{Awaited, Client},
    error::{Error, Result},
    plan::Plan,
    reply::outcome::OVERLOADED,
    resp::{Arguments, integer, is},
};

/// Of the commands that cannot be part of a block, those that leave the connection as it was.
const SELF_CONTAINED: [&str; 3] = ["txn", "outcome", "peek"];
const UNFIT: &str = "ERR this command cannot be ASYNC";

pub fn begin(table: &CommandTable, client: &mut Client, arguments: Arguments) -> Result {
    let number = integer(&arguments[0])?;
    match compile(table, client, arguments.skip(1)) {
        Ok((request, awaited)) => {
            let place = client.async_requests.unanswered.insert((number, awaited));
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
    head_reply(client, number);
    client.replies.error(error);
}

/// Answers it `OVERLOADED`.
pub fn refuse_as_overloaded(client: &mut Client, number: i64) {
    head_reply(client, number);
    client.replies.fixed_error(OVERLOADED);
    client.replies.drop_muted();
}

/// If these words are `ASYNC`, a number and a command that has arguments, returns the last two.
pub fn split(words: Arguments) -> Option<(i64, Arguments)> {
    let is_async = words.len() > 3 && is(&words[0], "async");
    Some((is_async.then(|| integer(&words[1]))?.ok()?, words.skip(2)))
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

pub fn finish(client: &mut Client, place: usize, response: Response) {
    let (number, awaited) = client.async_requests.unanswered.remove(place);
    let unsent = client.replies.unsent().len();
    head_reply(client, number);
    let before = client.replies.unsent().len();
    match client.resume(awaited, response) {
        Ok(()) => client.async_requests.note_reply(client.replies.unsent().len() - before),
        Err(error) => client.replies.error(error),
    }
    client.end_async_command(place, unsent);
}

fn compile(
    table: &CommandTable,
    client: &mut Client,
    words: Arguments,
) -> Result<(Request, Awaited)> {
    let (command, arguments) = (table.resolve(words)?, words.skip(1));
    client.command = command.name;
    let (call, awaited) = match command.run {
        Run::Read(compile) => {
            let mut plan = Plan::of_one(arguments);
            let reply_format = compile(arguments, &mut plan)?;
            (Call::Request(Request::Read(plan.flat)), Awaited::Single(reply_format))
        }
        Run::Write(compile) if super::blocking::awaited_kind(command).is_none() => {
            let mut plan = Plan::of_one(arguments);
            let reply_format = compile(arguments, &mut plan)?;
            (
                Call::Request(Request::Write { steps: plan.flat, idempotency_key: None }),
                Awaited::Single(reply_format),
            )
        }
        Run::Alone(handle) if SELF_CONTAINED.contains(&command.name) => {
            handle(client, arguments)?;
            client.call.take().zip(client.awaited.take()).expect("it makes a call or fails")
        }
        _ => return Err(UNFIT.into()),
    };
    let Call::Request(request) = client.authorize(call)? else {
        return Err(UNFIT.into());
    };
    Ok((request, awaited))
}

fn head_reply(client: &mut Client, number: i64) {
    client.replies.array(2);
    client.replies.integer(number);
}
