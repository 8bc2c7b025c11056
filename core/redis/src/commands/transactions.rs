//! Transactions: Redis's `MULTI` and `WATCH`, and Tallyport's own `TXN`, `TXID` and their kin.

use std::mem;

use tallyport_model::request::Request;

use super::{
    command::{
        Command, Keys,
        Run::{Alone, Control},
    },
    keys,
    txn_clauses::{self, Compiled},
};
use crate::{
    client::{Awaited, Client, multi::Block},
    error::{Limit, NO_AGREED_TIME, Result, TOO_MUCH_SOURCE},
    plan::{Compile, Plan, transaction_id},
    reply::ReplyFormat,
    resp::Arguments,
};

pub const COMMANDS: &[Command] = &[
    Command::new("txn", -4, Keys::Clauses, Alone(run_txn)).doc(
        txn_clauses::SYNTAX,
        "Runs guards, writes and reads atomically, and at most once for an ID.",
    ),
    Command::new("outcome", 2, Keys::None, Alone(ask_outcome))
        .doc("id", "Returns an ID's final reply, fencing the ID if it has none."),
    Command::new("peek", 2, Keys::None, Alone(peek))
        .doc("id", "Returns an ID's final reply, or nil if it has none yet. Changes nothing."),
];

/// The commands that make a `MULTI` block.
pub const BLOCK_COMMANDS: &[Command] = &[
    Command::new("multi", 1, Keys::None, Control(multi)).doc("", "Starts a block of commands."),
    Command::new("txid", 2, Keys::None, Control(txid))
        .doc("id", "Gives a block an ID, so that it takes effect at most once."),
    Command::new("exec", 1, Keys::None, Control(exec)).doc("", "Runs all of a block or none."),
    Command::new("discard", 1, Keys::None, Control(discard))
        .doc("", "Drops a block and its watches."),
    Command::new("watch", -2, Keys::All, Alone(watch))
        .doc("key...", "Makes the next EXEC depend on these keys staying unwritten."),
    UNWATCH,
];

const UNWATCH: Command =
    Command::new("unwatch", 1, Keys::None, Control(unwatch)).doc("", "Drops all watches.");

fn run_txn(client: &mut Client, arguments: Arguments) -> Result {
    let mut plan = Plan::of_one(arguments);
    let Compiled { idempotency_key, needs_time, has_script, has_too_much_source } =
        txn_clauses::compile(arguments, &mut plan)?;
    if needs_time || has_script {
        // A node of version 1 may have committed it, so it is refused after a look at its ID.
        let compile: Compile = if has_too_much_source {
            |_, plan| plan.moment().and(Err(TOO_MUCH_SOURCE.into()))
        } else {
            |words, plan| txn_clauses::compile(words, plan).map(|_| ReplyFormat::Ok)
        };
        let mut block = Block::of_one(compile, arguments);
        (block.txn, block.has_script) = (Some(Box::new(idempotency_key)), has_script);
        return client.start_read_modify_write(block);
    }
    let steps = plan.flat;
    client
        .request(Request::Write { steps, idempotency_key: Some(idempotency_key) }, Awaited::Outcome)
}

fn ask_outcome(client: &mut Client, arguments: Arguments) -> Result {
    client.request(Request::Outcome { id: transaction_id(&arguments[0])? }, Awaited::Outcome)
}

fn peek(client: &mut Client, arguments: Arguments) -> Result {
    client.request(Request::Peek { id: transaction_id(&arguments[0])? }, Awaited::Outcome)
}

fn multi(client: &mut Client, _: Arguments) -> Result {
    client.has_opened_block = true;
    if mem::replace(&mut client.block.open, true) {
        // Not returned as a failure because, as in Redis, it does not spoil the block.
        client.replies.error("ERR MULTI calls can not be nested");
        return Ok(());
    }
    client.ok()
}

fn txid(client: &mut Client, arguments: Arguments) -> Result {
    client.block.identify(transaction_id(&arguments[0])?)?;
    client.replies.status("QUEUED");
    Ok(())
}

fn exec(client: &mut Client, _: Arguments) -> Result {
    if !client.block.open {
        return Err("ERR EXEC without MULTI".into());
    }
    let mut block = mem::take(&mut client.block);
    if block.lacked_memory {
        return Err(Limit::Memory.into());
    }
    if block.is_invalid() {
        return Err("EXECABORT Transaction discarded because of previous errors.".into());
    }
    client.access.charge(client.now)?;
    if block.has_write {
        client.require_no_snapshot()?;
    }
    // The block may have been open for long, and nobody could say how much of a lifetime that has used.
    if block.plan.has_lifetime && !block.watch_failed {
        block.plan.move_origin(client.time.ok_or(NO_AGREED_TIME)?);
    }
    if !block.deferred.is_empty() && !block.watch_failed {
        return client.start_read_modify_write(block);
    }
    client.origin = block.plan.used_origin();
    let (steps, reply_formats) =
        (mem::take(&mut block.plan.flat), mem::take(&mut block.reply_formats));
    client.exec(block.conclude(steps, reply_formats))
}

fn discard(client: &mut Client, _: Arguments) -> Result {
    if !client.block.open {
        return Err("ERR DISCARD without MULTI".into());
    }
    client.block = Block::default();
    client.ok()
}

/// Reads the keys, for the sake of a timestamp that is above every commit acknowledged on them.
fn watch(client: &mut Client, arguments: Arguments) -> Result {
    client.access.charge(client.now)?;
    client.block.admit(arguments)?;
    let mut plan = Plan::default();
    keys::exists(arguments, &mut plan)?;
    let keys = plan.flat.iter().map(|step| step.key().into()).collect();
    client.request(Request::Read(plan.flat), Awaited::Watch(keys))
}

fn unwatch(client: &mut Client, arguments: Arguments) -> Result {
    if client.block.open {
        // By the time that it would run, the watches have done their work.
        client.block.queue(
            UNWATCH.name,
            |_, _| Ok(ReplyFormat::Ok),
            arguments,
            || UNWATCH.normalize(arguments),
        )?;
        client.replies.status("QUEUED");
        return Ok(());
    }
    client.block = Block::default();
    client.ok()
}
