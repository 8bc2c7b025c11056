//! The command table. Each command is declared once, beside its code, in its family's file;
//! dispatch, arity checks and everything that `COMMAND` says come from that declaration.

mod acl;
pub mod async_requests;
pub mod connection;
mod expiry;
mod hashes;
mod introspection;
mod keys;
mod scans;
pub mod server;
mod sets;
pub mod slowlog;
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
    ("server", slowlog::COMMANDS),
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

    /// The arguments of a command that has compiled, with each keyword spelt as in the usage line.
    /// A key, value or pattern is left alone, even if it looks like a keyword.
    pub fn normalize<'a>(&self, arguments: Arguments<'a>) -> impl Iterator<Item = &'a [u8]> {
        let usage = self.syntax;
        let mut operands_left = match self.keys {
            Keys::Counted => sets::counted(arguments).map_or(0, |(keys, _)| 1 + keys.len()),
            _ => syntax::operands_before_keywords(usage),
        };
        arguments.iter().map(move |argument| {
            if operands_left > 0 {
                operands_left -= 1;
                return argument;
            }
            let Some((keyword, operands)) = syntax::keyword(usage, argument) else {
                return argument;
            };
            operands_left = operands;
            keyword.as_bytes()
        })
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
    use tallyport_model::request::Request;

    use super::*;
    use crate::{Call, Session};

    /// The fingerprint of a block that has an ID and this one command. Its `WATCH` is refused, so
    /// the block goes straight to the ID's outcome, whatever the command would have asked first.
    fn fingerprint(command: &str) -> u64 {
        let mut session = Session::new(1);
        let block = format!("WATCH\r\nMULTI\r\nTXID id\r\n{command}\r\nEXEC\r\n");
        session.receive(block.as_bytes(), Default::default());
        match session.poll(Default::default()) {
            Some((_, Call::Request(Request::Abort { label, .. }))) => label.fingerprint,
            other => panic!("{command} led to {other:?}"),
        }
    }

    /// Between them these use every keyword that a block can hold. Their operands are in lower case,
    /// and most are named like keywords.
    const WITH_KEYWORDS: [&str; 24] = [
        "SET nx get NX GET EX 5",
        "SET xx px XX PX 5",
        "SET ex ex EXAT 5",
        "SET ex ex PXAT 5",
        "SET keepttl keepttl KEEPTTL",
        "GETEX ex EX 5",
        "GETEX px PX 5",
        "GETEX ex EXAT 5",
        "GETEX ex PXAT 5",
        "GETEX persist PERSIST",
        "LCS len idx LEN",
        "LCS len idx IDX MINMATCHLEN 2 WITHMATCHLEN",
        "HRANDFIELD withvalues 2 WITHVALUES",
        "HSCAN match 0 MATCH count COUNT 5",
        "SSCAN count 0 COUNT 5 MATCH match",
        "SINTERCARD 2 limit limit LIMIT 3",
        "COPY db replace DB 0 REPLACE",
        "MEMORY USAGE samples SAMPLES 3",
        "SCAN 0 MATCH type COUNT 5 TYPE HASH",
        "SCAN 0 TYPE SET MATCH set",
        "SCAN 0 TYPE STRING",
        "FUNCTION FLUSH ASYNC",
        "FUNCTION FLUSH SYNC",
        "EXPIRE nx 5 NX",
    ];

    fn examples_with_keywords() -> Vec<String> {
        let mut examples = Vec::from(WITH_KEYWORDS.map(String::from));
        for name in ["EXPIRE", "PEXPIRE", "EXPIREAT", "PEXPIREAT"] {
            examples.extend(["NX", "XX GT", "LT"].map(|options| format!("{name} gt 5 {options}")));
        }
        for name in ["FLUSHALL", "FLUSHDB"] {
            examples.extend(["ASYNC", "SYNC"].map(|mode| format!("{name} {mode}")));
        }
        examples
    }

    #[test]
    fn a_fingerprint_ignores_the_case_of_keywords_and_of_nothing_else() {
        for example in examples_with_keywords() {
            let original = fingerprint(&example);
            assert_eq!(fingerprint(&example.to_lowercase()), original, "{example}");
            let words: Vec<_> = example.split(' ').map(String::from).collect();
            for operand in (0..words.len()).filter(|&at| words[at].starts_with(char::is_lowercase))
            {
                let mut changed = words.clone();
                changed[operand].make_ascii_uppercase();
                assert_ne!(fingerprint(&changed.join(" ")), original, "{changed:?}");
            }
        }
    }

    #[test]
    fn every_keyword_that_a_block_can_hold_has_an_example() {
        let examples = examples_with_keywords();
        for (_, command) in all().filter(|(_, it)| !matches!(it.run, Run::Alone(_))) {
            let name = format!("{} ", command.name.to_uppercase());
            let own = examples.iter().filter(|example| example.starts_with(&name));
            let used: Vec<_> = own.flat_map(|example| example.split(' ')).collect();
            for word in command.syntax.split(|letter: char| !letter.is_ascii_alphabetic()) {
                assert!(
                    !word.starts_with(char::is_uppercase) || used.contains(&word),
                    "{name}{word}"
                );
            }
        }
    }

    #[test]
    fn the_reference_lists_every_command_as_it_is_declared() {
        let reference = include_str!("../../../docs/commands.md").replace("\\|", "|");
        for (_, command) in all().filter(|(_, command)| command.keys != Keys::Clauses) {
            let usage = format!("{} {}", command.name.to_uppercase(), command.syntax);
            assert!(reference.contains(&format!("`{}`", usage.trim())), "{usage} is missing");
        }
    }
}
