//! Turns a command's usage line into the tree that `COMMAND DOCS` returns and `redis-cli` hints
//! from, and says which of a command's arguments are keywords.
//!
//! `KEYWORD` and `name` are words, `(a b)` groups, `a | b` chooses, `[a]` is optional and `a...`
//! repeats.

use crate::resp::{Replies, is};

struct Argument {
    name: &'static str,
    /// One of Redis's names for a type of argument.
    kind: &'static str,
    flags: Vec<&'static str>,
    parts: Vec<Argument>,
}

/// Writes the `arguments` entry of a command's documentation.
pub fn describe(mut syntax: &'static str, replies: &mut Replies) {
    write_all(&sequence(&mut syntax), replies);
    assert!(syntax.is_empty(), "a usage line has a stray {syntax}");
}

/// How many arguments come before the first that can be a keyword.
pub const fn operands_before_keywords(syntax: &str) -> usize {
    let (mut rest, mut count, mut is_in_word) = (syntax.as_bytes(), 0, false);
    while let [letter, after @ ..] = rest {
        if letter.is_ascii_uppercase() {
            return count;
        }
        count += (letter.is_ascii_alphabetic() && !is_in_word) as usize;
        (rest, is_in_word) = (after, letter.is_ascii_alphabetic());
    }
    usize::MAX
}

/// The keyword that `argument` spells in any case, and how many operands follow that keyword.
pub fn keyword(syntax: &'static str, argument: &[u8]) -> Option<(&'static str, usize)> {
    let is_keyword = |word: &&str| word.starts_with(char::is_uppercase);
    let mut words = words(syntax);
    let keyword = words.find(|word| is_keyword(word) && is(argument, word))?;
    Some((keyword, words.take_while(|word| !is_keyword(word)).count()))
}

fn words(syntax: &str) -> impl Iterator<Item = &str> {
    syntax.split(|letter: char| !letter.is_ascii_alphabetic()).filter(|word| !word.is_empty())
}

fn sequence(rest: &mut &'static str) -> Vec<Argument> {
    let mut arguments = Vec::new();
    while let Some(mut argument) = single(rest) {
        if eat(rest, "...") {
            argument.flags.push("multiple");
        }
        arguments.push(argument);
    }
    arguments
}

fn single(rest: &mut &'static str) -> Option<Argument> {
    if eat(rest, "(") {
        return Some(choice(rest, ")"));
    }
    if eat(rest, "[") {
        let mut argument = choice(rest, "]");
        argument.flags.push("optional");
        return Some(argument);
    }
    let end = rest.find(|letter: char| !letter.is_ascii_alphabetic()).unwrap_or(rest.len());
    let name;
    (name, *rest) = rest.split_at(end);
    let kind = match name {
        "" => return None,
        "key" | "source" | "destination" => "key",
        "seconds" | "milliseconds" | "offset" | "count" | "cursor" | "numkeys" | "limit" => {
            "integer"
        }
        "n" | "index" | "start" | "end" | "protover" => "integer",
        _ if name.starts_with(char::is_uppercase) => "pure-token",
        _ => "string",
    };
    Some(Argument { name, kind, flags: Vec::new(), parts: Vec::new() })
}

fn choice(rest: &mut &'static str, closing: &str) -> Argument {
    let mut choices = vec![group("block", sequence(rest))];
    while eat(rest, "|") {
        choices.push(group("block", sequence(rest)));
    }
    assert!(eat(rest, closing), "a usage line lacks a {closing}");
    group("oneof", choices)
}

fn group(kind: &'static str, mut parts: Vec<Argument>) -> Argument {
    match parts.len() {
        1 => parts.remove(0),
        _ => Argument { name: parts[0].name, kind, flags: Vec::new(), parts },
    }
}

/// Skips spaces, and then `symbol` if it is there.
fn eat(rest: &mut &'static str, symbol: &str) -> bool {
    *rest = rest.trim_start();
    rest.strip_prefix(symbol).map(|after| *rest = after).is_some()
}

fn write_all(arguments: &[Argument], replies: &mut Replies) {
    replies.bulk("arguments");
    replies.array(arguments.len());
    for argument in arguments {
        let (is_token, has_parts) = (argument.kind == "pure-token", !argument.parts.is_empty());
        replies.map(3 + usize::from(is_token || has_parts));
        replies.entry("name", argument.name.to_lowercase());
        replies.entry("type", argument.kind);
        replies.bulk("flags");
        replies.statuses(&argument.flags);
        if is_token {
            replies.entry("token", argument.name);
        } else if has_parts {
            write_all(&argument.parts, replies);
        }
    }
}
