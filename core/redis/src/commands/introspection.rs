//! `COMMAND`: the table, as Redis 7 would describe it.

use tallyport_model::HashSet;

use super::{
    command::{Command, CommandTable, Keys, Run, counted, subcommand},
    syntax, txn_clauses,
};
use crate::{
    client::Client,
    error::{Error, Result},
    plan::Plan,
    resp::{Arguments, Replies},
};

/// Which of a command's arguments this port reports as keys.
type KeysOf = fn(&Command) -> Keys;

pub fn command(table: &CommandTable, client: &mut Client, arguments: Arguments) -> Result {
    let replies = &mut client.replies;
    let keys_of: KeysOf = if client.is_cluster_mode { Command::routing_keys } else { |it| it.keys };
    if arguments.is_empty() {
        info(table, arguments, keys_of, replies);
        return Ok(());
    }
    let (verb, rest) = subcommand(arguments);
    match (&verb[..], rest.len()) {
        (b"count", 0) => replies.integer(table.all().count() as i64),
        (b"list", 0) => {
            replies.array(table.all().count());
            table.all().for_each(|(_, command)| replies.bulk(command.name));
        }
        (b"info", _) => info(table, rest, keys_of, replies),
        (b"docs", _) => docs(table, rest, replies),
        (b"getkeys", 1..) => getkeys(table, rest, keys_of, replies)?,
        (b"count" | b"list" | b"getkeys", _) => {
            return Err(Error::arity(&format!("command|{}", verb.escape_ascii())));
        }
        _ => return Err(Error::unknown_subcommand("COMMAND", &arguments[0])),
    }
    Ok(())
}

fn info(table: &CommandTable, names: Arguments, keys_of: KeysOf, replies: &mut Replies) {
    let commands: Vec<_> = match names.len() {
        0 => table.all().map(Some).collect(),
        _ => names.iter().map(|name| table.find(name)).collect(),
    };
    replies.array(commands.len());
    for found in commands {
        match found {
            Some((_, command)) => describe(command, keys_of(command), replies),
            None => replies.nil(),
        }
    }
}

fn describe(command: &Command, keys: Keys, replies: &mut Replies) {
    replies.array(10);
    replies.bulk(command.name);
    replies.integer(command.arity);
    replies.statuses(match command.run {
        _ if keys == Keys::Clauses => &["write", "movablekeys", "no_multi"],
        _ if command.keys == Keys::Clauses => &["write", "no_multi"],
        Run::Write(_)
            if matches!(keys, Keys::Counted | Keys::FirstAndCounted | Keys::CountedBySecond) =>
        {
            &["write", "movablekeys"]
        }
        _ if keys == Keys::Counted => &["readonly", "movablekeys"],
        Run::Read(_) if keys == Keys::OfScript => &["readonly", "noscript", "movablekeys"],
        _ if keys == Keys::OfScript => &["noscript", "movablekeys"],
        _ if command.name.ends_with("publish") => &["pubsub", "fast"],
        _ if command.name.ends_with("subscribe") => &["pubsub", "noscript", "no_multi"],
        Run::Read(_) => &["readonly"],
        Run::Write(_) => &["write"],
        Run::Alone(_) => &["no_multi"],
        Run::Constant(_) | Run::Control(_) => &["fast"],
    });
    let first_last_and_step = match keys {
        Keys::None | Keys::OfScript | Keys::Clauses | Keys::Counted | Keys::CountedBySecond => {
            [0, 0, 0]
        }
        Keys::AllButLast => [1, -2, 1],
        Keys::Second => [2, 2, 1],
        Keys::FirstTwo => [1, 2, 1],
        Keys::First | Keys::FirstAndCounted => [1, 1, 1],
        Keys::All => [1, -1, 1],
        Keys::EveryOther => [1, -1, 2],
    };
    first_last_and_step.into_iter().for_each(|number| replies.integer(number));
    // It has no ACL categories, tips, key specifications or separately described subcommands.
    (0..4).for_each(|_| replies.array(0));
}

fn docs(table: &CommandTable, names: Arguments, replies: &mut Replies) {
    let wanted: HashSet<_> =
        names.iter().filter_map(|name| table.find(name)).map(|(_, found)| found.name).collect();
    let is_wanted = |name| names.is_empty() || wanted.contains(name);
    let commands: Vec<_> = table.all().filter(|(_, command)| is_wanted(command.name)).collect();
    replies.map(commands.len());
    for (group, command) in commands {
        replies.bulk(command.name);
        replies.map(4);
        replies.entry("summary", command.summary);
        replies.entry("since", "0.1.0");
        replies.entry("group", group);
        syntax::describe(command.syntax, replies);
    }
}

fn getkeys(
    table: &CommandTable,
    words: Arguments,
    keys_of: KeysOf,
    replies: &mut Replies,
) -> Result {
    table.find(&words[0]).ok_or("ERR Invalid command specified")?;
    let command = table
        .resolve(words)
        .map_err(|_| "ERR Invalid number of arguments specified for command")?;
    let arguments = words.skip(1);
    let mut plan = Plan::default();
    let keys: Vec<&[u8]> = match keys_of(command) {
        Keys::None => return Err("ERR The command has no key arguments".into()),
        Keys::First => vec![&arguments[0]],
        Keys::Second => arguments.get(1).into_iter().collect(),
        Keys::FirstTwo => arguments.first(2).iter().collect(),
        Keys::Counted => counted(arguments)?.0.iter().collect(),
        Keys::FirstAndCounted => {
            arguments.first(1).iter().chain(counted(arguments.skip(1))?.0.iter()).collect()
        }
        Keys::OfScript => super::scripts::split_keys(arguments)?.0.iter().collect(),
        Keys::CountedBySecond => counted(arguments.skip(1))?.0.iter().collect(),
        Keys::AllButLast => Keys::AllButLast.among(arguments).collect(),
        Keys::All => arguments.iter().collect(),
        Keys::EveryOther => arguments.iter().step_by(2).collect(),
        Keys::Clauses => {
            txn_clauses::compile(arguments, &mut plan)?;
            plan.flat.iter().map(|step| step.key()).collect()
        }
    };
    replies.array(keys.len());
    keys.iter().for_each(|key| replies.bulk(key));
    Ok(())
}
