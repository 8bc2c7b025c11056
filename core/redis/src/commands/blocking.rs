//! The pops that wait for something to pop.
//!
//! Each compiles to the pop that does not wait, which is all that it does in a block or a script. By
//! itself, its [session](crate::session) tries it again whenever one of its keys has come to exist.

use std::time::Duration;

use tallyport_model::collections::{
    CollectionKind, List, OrderedKind, SortedSet,
    list::Side,
    sorted_set::{End, Score},
};

use super::{
    command::{Command, Keys, Run::Write, counted},
    lists, sorted_sets,
};
use crate::{
    error::Result,
    plan::Compile,
    resp::{Arguments, KeptArguments},
};

const KEYS: &str = "key... timeout";

const fn blocking(name: &'static str, arity: i64, keys: Keys, compile: Compile) -> Command {
    Command::new(name, arity, keys, Write(compile))
}

pub const ON_LISTS: &[Command] = &[
    blocking("blpop", -3, Keys::AllButLast, |words, plan| {
        lists::pop_first(Side::Left, before_timeout(words)?, plan)
    })
    .doc(KEYS, "Waits to pop from the left of any of the lists."),
    blocking("brpop", -3, Keys::AllButLast, |words, plan| {
        lists::pop_first(Side::Right, before_timeout(words)?, plan)
    })
    .doc(KEYS, "Waits to pop from the right of any of the lists."),
    blocking("blmpop", -5, Keys::CountedBySecond, |words, plan| {
        lists::lmpop(after_timeout(words)?, plan)
    })
    .doc("timeout numkeys key... (LEFT | RIGHT) [COUNT count]", "Waits to do what LMPOP does."),
    blocking("blmove", 6, Keys::FirstTwo, |words, plan| lists::lmove(before_timeout(words)?, plan))
        .doc(
            "source destination (LEFT | RIGHT) (LEFT | RIGHT) timeout",
            "Waits to do what LMOVE does.",
        ),
    blocking("brpoplpush", 4, Keys::FirstTwo, |words, plan| {
        lists::rpoplpush(before_timeout(words)?, plan)
    })
    .doc("source destination timeout", "Waits to do what RPOPLPUSH does."),
];

pub const ON_SORTED_SETS: &[Command] = &[
    blocking("bzpopmin", -3, Keys::AllButLast, |words, plan| {
        sorted_sets::pop_first(End::Lowest, before_timeout(words)?, plan)
    })
    .doc(KEYS, "Waits to pop the lowest member of any of the sets."),
    blocking("bzpopmax", -3, Keys::AllButLast, |words, plan| {
        sorted_sets::pop_first(End::Highest, before_timeout(words)?, plan)
    })
    .doc(KEYS, "Waits to pop the highest member of any of the sets."),
    blocking("bzmpop", -5, Keys::CountedBySecond, |words, plan| {
        sorted_sets::zmpop(after_timeout(words)?, plan)
    })
    .doc("timeout numkeys key... (MIN | MAX) [COUNT count]", "Waits to do what ZMPOP does."),
];

/// The kind of collection for which a command waits, if it is one of these.
#[inline]
pub fn awaited_kind(command: &Command) -> Option<CollectionKind> {
    let is_among = |commands: &[Command]| commands.iter().any(|it| it.name == command.name);
    match command.name.starts_with('b') {
        true if is_among(ON_LISTS) => Some(List::KIND),
        true if is_among(ON_SORTED_SETS) => Some(SortedSet::KIND),
        _ => None,
    }
}

/// The keys for which such a command waits, and for how long.
pub fn keys_and_timeout<'a>(
    command: &Command,
    arguments: Arguments<'a>,
) -> Result<(Arguments<'a>, Duration)> {
    let last = arguments.len() - 1;
    Ok(match command.keys {
        Keys::CountedBySecond => (counted(arguments.skip(1))?.0, timeout(&arguments[0])?),
        Keys::AllButLast => (arguments.first(last), timeout(&arguments[last])?),
        _ => (arguments.first(1), timeout(&arguments[last])?),
    })
}

/// The same command's arguments if it waited only for one of those keys.
pub fn narrowed_to(index: usize, command: &Command, arguments: Arguments) -> KeptArguments {
    let words: Vec<&[u8]> = match command.keys {
        Keys::CountedBySecond => {
            let (keys, rest) = counted(arguments.skip(1)).expect("it has compiled");
            let head = [arguments.get(0), Some(&b"1"[..]), keys.get(index)];
            head.into_iter().flatten().chain(rest.iter()).collect()
        }
        Keys::AllButLast => vec![&arguments[index], &arguments[arguments.len() - 1]],
        _ => return arguments.keep(),
    };
    let spans = words.iter().scan(0, |end, word| {
        let start = std::mem::replace(end, *end + word.len());
        Some(start..*end)
    });
    Arguments::new(&words.concat(), &Vec::from_iter(spans)).keep()
}

fn timeout(text: &[u8]) -> Result<Duration> {
    match Score::parse(text).ok_or("ERR timeout is not a float or out of range")?.number() {
        ..0.0 => Err("ERR timeout is negative".into()),
        0.0 => Ok(Duration::MAX),
        seconds if seconds * 1000.0 < i64::MAX as f64 => Ok(Duration::from_secs_f64(seconds)),
        _ => Err("ERR timeout is out of range".into()),
    }
}

fn before_timeout(arguments: Arguments) -> Result<Arguments> {
    timeout(&arguments[arguments.len() - 1]).map(|_| arguments.first(arguments.len() - 1))
}

fn after_timeout(arguments: Arguments) -> Result<Arguments> {
    timeout(&arguments[0]).map(|_| arguments.skip(1))
}
