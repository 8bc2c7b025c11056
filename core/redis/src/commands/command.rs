//! How a command is declared, and how a declaration is found by its name.

use super::syntax;
use crate::{
    client::Client,
    error::{Error, Result},
    limits::command::PLACES,
    plan::Compile,
    resp::{Arguments, natural},
};

/// One command's declaration.
pub struct Command {
    pub name: &'static str,
    /// How many words it has, its name included. A negative number means at least that many.
    pub arity: i64,
    pub keys: Keys,
    pub run: Run,
    /// Its arguments, in the notation of [`syntax`].
    pub syntax: &'static str,
    pub summary: &'static str,
    /// See [`syntax::operands_before_keywords`].
    leading_operands: usize,
}

/// Writes one reply, makes one call, or fails having done neither.
pub type Handle = fn(&mut Client, Arguments) -> Result;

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
pub enum Keys {
    None,
    First,
    Second,
    FirstTwo,
    All,
    AllButLast,
    EveryOther,
    /// As many as the first argument says.
    Counted,
    /// The first argument, and as many after the second as that says.
    FirstAndCounted,
    /// As `Counted`, but after one other argument.
    CountedBySecond,
    /// As many after the second argument as that says.
    OfScript,
    /// Those that `TXN`'s clauses name.
    Clauses,
}

impl Keys {
    /// The keys that have fixed places among a command's arguments.
    pub fn among<'a>(self, arguments: Arguments<'a>) -> impl Iterator<Item = &'a [u8]> {
        let (first, count, step) = match self {
            Keys::None | Keys::Counted | Keys::CountedBySecond | Keys::Clauses => (0, 0, 1),
            Keys::First | Keys::FirstAndCounted => (0, 1, 1),
            Keys::OfScript => (2, natural(&arguments[1]).unwrap_or(0) as usize, 1),
            Keys::Second => (1, 1, 1),
            Keys::FirstTwo => (0, 2, 1),
            Keys::AllButLast => (0, arguments.len() - 1, 1),
            Keys::All => (0, usize::MAX, 1),
            Keys::EveryOther => (0, usize::MAX, 2),
        };
        arguments.iter().skip(first).step_by(step).take(count)
    }
}

impl Command {
    pub const fn new(name: &'static str, arity: i64, keys: Keys, run: Run) -> Command {
        Command { name, arity, keys, run, syntax: "", summary: "", leading_operands: usize::MAX }
    }

    pub const fn doc(self, syntax: &'static str, summary: &'static str) -> Command {
        Command {
            syntax,
            summary,
            leading_operands: syntax::operands_before_keywords(syntax),
            ..self
        }
    }

    /// Whether it is a whole request whose first argument is an ID, by which clients route it.
    #[inline]
    pub fn starts_with_id(&self) -> bool {
        matches!(self.name, "txn" | "outcome" | "peek")
    }

    /// Its keys as the cluster-mode port reports them. An ID stands for all of a transaction's keys,
    /// so that a client lets the transaction cross slots.
    pub fn routing_keys(&self) -> Keys {
        let is_routed = matches!(self.name, "txid" | "spublish" | "ssubscribe" | "sunsubscribe");
        if self.starts_with_id() || is_routed { Keys::First } else { self.keys }
    }

    /// The arguments of a command that has compiled, with each keyword spelt as in the usage line.
    /// A key, value or pattern is left alone, even if it looks like a keyword.
    pub fn normalize<'a>(&self, arguments: Arguments<'a>) -> impl Iterator<Item = &'a [u8]> {
        let usage = self.syntax;
        // Such a command's keywords take no operand, and end where the repeated ones begin.
        let ends_in_operands = usage.ends_with(")...");
        let mut operands_left = match self.keys {
            Keys::Counted => counted(arguments).map_or(0, |(keys, _)| 1 + keys.len()),
            Keys::FirstAndCounted | Keys::CountedBySecond => {
                counted(arguments.skip(1)).map_or(0, |(keys, _)| 2 + keys.len())
            }
            _ => self.leading_operands,
        };
        arguments.iter().map(move |argument| {
            if operands_left > 0 {
                operands_left -= 1;
                return argument;
            }
            let Some((keyword, operands)) = syntax::keyword(usage, argument) else {
                operands_left = if ends_in_operands { usize::MAX } else { 0 };
                return argument;
            };
            operands_left = if ends_in_operands { 0 } else { operands };
            keyword.as_bytes()
        })
    }
}

/// Commands under the name of their group in Redis's documents.
pub type Family = (&'static str, &'static [Command]);

/// Finds commands by name, in any case.
pub struct CommandTable {
    families: &'static [Family],
    /// Each command lies at or soon after the [place](place_of) of its packed name.
    by_name: [(u128, Option<&'static Command>); PLACES],
}

#[inline(always)]
fn place_of(packed: u128) -> usize {
    let folded = packed as u64 ^ (packed >> 64) as u64;
    (folded.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - PLACES.ilog2())) as usize
}

impl CommandTable {
    pub fn new(families: &'static [Family]) -> CommandTable {
        let mut table = CommandTable { families, by_name: [(0, None); PLACES] };
        for command in families.iter().flat_map(|(_, commands)| *commands) {
            let packed = pack(command.name.as_bytes()).expect("names are short");
            table.by_name[table.search(packed)] = (packed, Some(command));
        }
        table
    }

    /// The place that has this name, or else the vacant one where it belongs.
    #[inline(always)]
    fn search(&self, packed: u128) -> usize {
        let mut place = place_of(packed);
        while self.by_name[place].0 != packed && self.by_name[place].1.is_some() {
            place = (place + 1) % PLACES;
        }
        place
    }

    /// Every command, with its group.
    pub fn all(&self) -> impl Iterator<Item = (&'static str, &'static Command)> {
        self.families
            .iter()
            .flat_map(|(group, commands)| commands.iter().map(|command| (*group, command)))
    }

    pub fn find(&self, name: &[u8]) -> Option<(&'static str, &'static Command)> {
        let found = self.look_up(name)?;
        self.all().find(|(_, command)| command.name == found.name)
    }

    #[inline(never)]
    fn look_up(&self, name: &[u8]) -> Option<&'static Command> {
        self.by_name[self.search(pack(name)?)].1
    }

    /// The command that these words name, if there are the right number of them.
    #[inline(always)]
    pub fn resolve(&self, words: Arguments) -> Result<&'static Command> {
        let (command, count) = (self.look_up(&words[0]), words.len() as i64);
        match command {
            Some(it) if count == it.arity || it.arity < 0 && count >= it.arity.wrapping_neg() => {
                Ok(it)
            }
            Some(command) => Err(Error::arity(command.name)),
            None => Err(Error::unknown_command(&words[0])),
        }
    }
}

/// A name of up to 16 letters, in lower case, as one number.
#[inline(always)]
fn pack(name: &[u8]) -> Option<u128> {
    const EACH: u64 = u64::MAX / 255;
    let half = |bytes: Option<&[u8; 4]>| bytes.map_or(0, |it| u64::from(u32::from_le_bytes(*it)));
    // With its length, a short name is known by its two ends, which may overlap.
    let ends = match *name {
        [first, second, third] => u64::from(u32::from_le_bytes([first, second, third, 0])),
        _ if (4..=8).contains(&name.len()) => {
            half(name.first_chunk()) | half(name.last_chunk()) << 32
        }
        _ => return pack_long(name),
    };
    // Adding carries into a byte's top bit from `A` on, and in the second sum from beyond `Z`.
    let low = ends & (0x7f * EACH);
    let capitals = (low + 0x3f * EACH) & !(low + 0x25 * EACH) & !ends & (0x80 * EACH);
    Some(u128::from(ends | capitals >> 2) | (name.len() as u128) << 64)
}

#[inline(never)]
fn pack_long(name: &[u8]) -> Option<u128> {
    let letters = name.iter().map(|letter| u128::from(letter.to_ascii_lowercase()));
    // A lower first byte would leave no trace in the number, or could pass for a short name's length.
    (name.len() <= 16 && name.first().is_some_and(|&first| first > 8))
        .then(|| letters.fold(0, |packed, letter| packed << 8 | letter))
}

/// A subcommand's name in lower case, and its arguments.
pub fn subcommand(arguments: Arguments) -> (Vec<u8>, Arguments) {
    (arguments[0].to_ascii_lowercase(), arguments.skip(1))
}

/// The keys after `numkeys`, and what follows them.
pub fn counted(arguments: Arguments) -> Result<(Arguments, Arguments)> {
    let count = natural(&arguments[0]).filter(|&count| count > 0);
    let count = count.ok_or("ERR numkeys should be greater than 0")? as usize;
    if count >= arguments.len() {
        return Err("ERR Number of keys can't be greater than number of args".into());
    }
    Ok((arguments.skip(1).first(count), arguments.skip(1 + count)))
}

#[test]
fn names_are_packed_alike_only_if_they_differ_in_nothing_but_case() {
    for name in ["get", "mget", "hgetall", "eval_ro", "smembers", "hincrbyfloat"].map(str::as_bytes)
    {
        for (place, byte) in (0..name.len()).flat_map(|at| (0..=255).map(move |byte| (at, byte))) {
            let mut other = name.to_vec();
            other[place] = byte;
            assert_eq!(pack(&other) == pack(name), other.eq_ignore_ascii_case(name), "{other:?}");
            other.push(byte);
            assert_ne!(pack(&other), pack(name), "{other:?}");
        }
    }
}
