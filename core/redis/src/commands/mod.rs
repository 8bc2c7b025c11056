//! The command table. Each command is declared once, beside its code, in its family's file;
//! dispatch, arity checks and everything that `COMMAND` says come from that declaration.

mod acl;
pub mod connection;
mod expiry;
mod hashes;
mod introspection;
mod keys;
pub mod overlap;
mod scans;
pub mod server;
mod sets;
pub mod snapshots;
mod strings;
mod syntax;
mod transactions;
mod txn;

use std::sync::LazyLock;

use tallyport_model::HashMap;

use crate::{
    client::Client,
    error::{Error, Result},
    plan::Compile,
    resp::Arguments,
};

/// Each under the name of its group in Redis's documents.
const FAMILIES: &[(&str, &[Command])] = &[
    ("transactions", transactions::COMMANDS),
    ("string", strings::COMMANDS),
    ("hash", hashes::COMMANDS),
    ("set", sets::COMMANDS),
    ("generic", keys::COMMANDS),
    ("generic", expiry::COMMANDS),
    ("generic", scans::COMMANDS),
    ("connection", connection::COMMANDS),
    ("server", server::COMMANDS),
    ("server", snapshots::COMMANDS),
    ("server", acl::COMMANDS),
];

pub struct Command {
    pub name: &'static str,
    /// How many words it has, its name included. A negative number means at least that many.
    arity: i64,
    keys: Keys,
    pub run: Run,
    /// Its arguments, in the notation of [`syntax`].
    syntax: &'static str,
    summary: &'static str,
}

/// Writes one reply, makes one call, or fails having done neither.
type Handle = fn(&mut Client, Arguments) -> Result;

/// The first three mean the same inside and outside `MULTI`.
#[derive(Clone, Copy)]
pub enum Run {
    /// No step that writes, and at least one unless it asks something first.
    Read(Compile),
    Write(Compile),
    /// No steps.
    Constant(Compile),
    /// Cannot be part of a block.
    Alone(Handle),
    /// Runs at once, even inside a block.
    Control(Handle),
}

/// Which of a command's arguments are keys.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Keys {
    None,
    First,
    Second,
    FirstTwo,
    All,
    EveryOther,
    /// As many as the first argument says.
    Counted,
    /// Those that `TXN`'s clauses name.
    Clauses,
}

impl Command {
    const fn new(name: &'static str, arity: i64, keys: Keys, run: Run) -> Command {
        Command { name, arity, keys, run, syntax: "", summary: "" }
    }

    const fn doc(self, syntax: &'static str, summary: &'static str) -> Command {
        Command { syntax, summary, ..self }
    }
}

/// Every command, with its group.
fn all() -> impl Iterator<Item = (&'static str, &'static Command)> {
    FAMILIES.iter().flat_map(|(group, commands)| commands.iter().map(|command| (*group, command)))
}

fn find(name: &[u8]) -> Option<(&'static str, &'static Command)> {
    static INDEX: LazyLock<HashMap<u128, (&str, &Command)>> = LazyLock::new(|| {
        let packed = |command: &Command| pack(command.name.as_bytes()).expect("names are short");
        all().map(|(group, command)| (packed(command), (group, command))).collect()
    });
    INDEX.get(&pack(name)?).copied()
}

/// A name of up to 15 letters, in lower case, as one number. The leading 1 marks where it starts.
fn pack(name: &[u8]) -> Option<u128> {
    let mut letters = name.iter().map(|letter| u128::from(letter.to_ascii_lowercase()));
    letters.try_fold(1u128, |packed, letter| (packed >> 120 == 0).then_some(packed << 8 | letter))
}

/// The command that these words name, if there are the right number of them.
pub fn resolve(words: Arguments) -> Result<&'static Command> {
    let (_, command) = find(&words[0]).ok_or_else(|| Error::unknown_command(&words[0]))?;
    let count = words.len() as i64;
    let fits = if command.arity < 0 { count >= -command.arity } else { count == command.arity };
    if fits { Ok(command) } else { Err(Error::arity(command.name)) }
}

/// A subcommand's name in lower case, and its arguments.
fn subcommand(arguments: Arguments) -> (Vec<u8>, Arguments) {
    (arguments[0].to_ascii_lowercase(), arguments.skip(1))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_reference_lists_every_command_as_it_is_declared() {
        let reference = include_str!("../../../../docs/commands.md").replace("\\|", "|");
        for (_, command) in all().filter(|(_, command)| command.keys != Keys::Clauses) {
            let usage = format!("{} {}", command.name.to_uppercase(), command.syntax);
            assert!(reference.contains(&format!("`{}`", usage.trim())), "{usage} is missing");
        }
    }
}
