//! Checks of every command's declaration against its fingerprint and against the reference.

use tallyport_model::request::{Answer, Request};

use super::{
    command::{Keys, Run},
    table::TABLE,
};
use crate::{Call, Response, Session};

/// The fingerprint of a block that has an ID and this one command. Its `WATCH` is refused, so
/// the block goes straight to the ID's outcome, whatever the command would have asked first.
fn fingerprint(command: &str) -> u64 {
    let mut session = Session::new(1);
    let block = format!("WATCH k\r\nMULTI\r\nTXID id\r\n{command}\r\nEXEC\r\n");
    session.receive(block.as_bytes(), Default::default());
    let (watch, _) = session.poll(Default::default()).unwrap();
    session.respond(watch, Response::Answer(Answer::Overloaded));
    match session.poll(Default::default()) {
        Some((_, Call::Request(Request::Abort { idempotency_key, .. }))) => {
            idempotency_key.fingerprint
        }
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
    "SCAN 0 MATCH type COUNT 5 TYPE HASH PART 0 1",
    "SCAN 0 TYPE SET MATCH set",
    "SCAN 0 TYPE STRING",
    "FUNCTION FLUSH ASYNC",
    "FUNCTION FLUSH SYNC",
    "EXPIRE nx 5 NX",
];

const ON_SORTED_SETS: [&str; 22] = [
    "ZADD nx NX CH 1 ch 2 xx",
    "ZADD xx INCR XX GT 1 lt",
    "ZADD lt LT 1 incr",
    "ZRANK withscore withscore WITHSCORE",
    "ZREVRANK withscore withscore WITHSCORE",
    "ZRANGE rev 2 1 BYSCORE REV LIMIT 0 1 WITHSCORES",
    "ZRANGE bylex - + BYLEX",
    "ZRANGESTORE rev limit 2 1 BYSCORE REV LIMIT 0 1",
    "ZRANGESTORE rev bylex - + BYLEX",
    "ZREVRANGE withscores 0 1 WITHSCORES",
    "ZRANGEBYSCORE limit 0 1 WITHSCORES LIMIT 0 1",
    "ZREVRANGEBYSCORE limit 1 0 LIMIT 0 1 WITHSCORES",
    "ZRANGEBYLEX limit - + LIMIT 0 1",
    "ZREVRANGEBYLEX limit + - LIMIT 0 1",
    "ZMPOP 2 min count MIN COUNT 2",
    "ZMPOP 1 max MAX",
    "ZRANDMEMBER withscores 2 WITHSCORES",
    "ZSCAN match 0 MATCH count COUNT 5",
    "ZUNION 1 withscores WITHSCORES",
    "ZINTER 1 withscores WITHSCORES",
    "ZDIFF 1 withscores WITHSCORES",
    "ZINTERCARD 1 limit LIMIT 3",
];

const ON_LISTS_OR_BLOCKING: [&str; 11] = [
    "LMPOP 2 left count LEFT COUNT 2",
    "LMPOP 1 right RIGHT",
    "LMOVE left right LEFT RIGHT",
    "LPOS rank count RANK 1 COUNT 2 MAXLEN 3",
    "LINSERT after BEFORE before after",
    "LINSERT before AFTER after before",
    "BLMPOP 0 2 left count LEFT COUNT 2",
    "BLMPOP 0 1 right RIGHT",
    "BLMOVE left right RIGHT LEFT 0",
    "BZMPOP 0 2 min count MIN COUNT 2",
    "BZMPOP 0 1 max MAX",
];

fn examples_with_keywords() -> Vec<String> {
    let mut examples = Vec::from(WITH_KEYWORDS.map(String::from));
    for name in ["EXPIRE", "PEXPIRE", "EXPIREAT", "PEXPIREAT"] {
        examples.extend(["NX", "XX GT", "LT"].map(|options| format!("{name} gt 5 {options}")));
    }
    examples.extend(["SCRIPT LOAD a()", "SCRIPT EXISTS load"].map(String::from));
    let payload = r#""\x00\x00\x09\x00\x8d\x69\x0d\x8c\x5b\xf9\xc1\x6b""#;
    let restore = |options| format!("RESTORE replace 0 {payload} {options}");
    examples.extend(["REPLACE ABSTTL IDLETIME 5", "FREQ 5"].map(restore));
    for name in ["FLUSHALL", "FLUSHDB", "SCRIPT FLUSH"] {
        examples.extend(["ASYNC", "SYNC"].map(|mode| format!("{name} {mode}")));
    }
    examples.extend(ON_SORTED_SETS.into_iter().chain(ON_LISTS_OR_BLOCKING).map(String::from));
    for name in ["ZUNION", "ZINTER", "ZUNIONSTORE weights", "ZINTERSTORE sum"] {
        let with = |how| format!("{name} 2 min aggregate WEIGHTS 1 2 AGGREGATE {how}");
        examples.extend(["SUM", "MIN", "MAX"].map(with));
    }
    examples
}

#[test]
fn a_fingerprint_ignores_the_case_of_keywords_and_of_nothing_else() {
    for example in examples_with_keywords() {
        let original = fingerprint(&example);
        assert_eq!(fingerprint(&example.to_lowercase()), original, "{example}");
        let words: Vec<_> = example.split(' ').map(String::from).collect();
        for operand in (0..words.len()).filter(|&at| words[at].starts_with(char::is_lowercase)) {
            let mut changed = words.clone();
            changed[operand].make_ascii_uppercase();
            assert_ne!(fingerprint(&changed.join(" ")), original, "{changed:?}");
        }
    }
}

#[test]
fn every_keyword_that_a_block_can_hold_has_an_example() {
    let examples = examples_with_keywords();
    for (_, command) in TABLE.all().filter(|(_, it)| !matches!(it.run, Run::Alone(_))) {
        let name = format!("{} ", command.name.to_uppercase());
        let own = examples.iter().filter(|example| example.starts_with(&name));
        let used: Vec<_> = own.flat_map(|example| example.split(' ')).collect();
        for word in command.syntax.split(|letter: char| !letter.is_ascii_alphabetic()) {
            assert!(!word.starts_with(char::is_uppercase) || used.contains(&word), "{name}{word}");
        }
    }
}

#[test]
fn the_reference_lists_every_command_as_it_is_declared() {
    let reference = include_str!("../../../../docs/reference/commands.md").replace("\\|", "|");
    for (_, command) in TABLE.all().filter(|(_, command)| command.keys != Keys::Clauses) {
        let usage = format!("{} {}", command.name.to_uppercase(), command.syntax);
        assert!(reference.contains(&format!("`{}`", usage.trim())), "{usage} is missing");
    }
}
