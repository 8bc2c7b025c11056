//! Sorted sets: their table, and the commands that name members or take them from an end.

mod combining;
mod ranges;

use tallyport_model::{
    Blob,
    collections::{
        OrderedKind, SortedSet,
        sorted_set::{
            Cursor,
            End::{self, Highest, Lowest},
            Only, Score, SortedSetStep, Span,
        },
    },
    step::{Kind, MAX_COPY_FIELDS, Op, Output, Reason},
};

use self::{
    combining::{Purpose, combine},
    ranges::{By, list, remove_span, store_range},
};
use super::{
    command::{
        Command, Keys,
        Run::{Read, Write},
    },
    scans,
    sets::member,
};
use crate::{
    error::{Error, NOT_FLOAT, Result, SYNTAX},
    plan::{Compile, Plan},
    reply::{ReplyFormat, SetOp, SortedSetReply},
    resp::{Arguments, integer, is, natural},
};

const COMBINE: &str =
    "numkeys key... [WEIGHTS weight...] [AGGREGATE (SUM | MIN | MAX)] [WITHSCORES]";
const STORE: &str = "destination numkeys key... [WEIGHTS weight...] [AGGREGATE (SUM | MIN | MAX)]";
const ADD_OPTIONS: [&str; 6] = ["NX", "XX", "GT", "LT", "CH", "INCR"];

pub const fn reading(name: &'static str, arity: i64, compile: Compile) -> Command {
    Command::new(name, arity, Keys::First, Read(compile))
}

pub const fn writing(name: &'static str, arity: i64, compile: Compile) -> Command {
    Command::new(name, arity, Keys::First, Write(compile))
}

const fn combining(name: &'static str, compile: Compile) -> Command {
    Command::new(name, -3, Keys::Counted, Read(compile))
}

const fn storing(name: &'static str, compile: Compile) -> Command {
    Command::new(name, -4, Keys::FirstAndCounted, Write(compile))
}

pub const COMMANDS: &[Command] = &[
    writing("zadd", -4, zadd).doc(
        "key [NX | XX] [GT | LT] [CH] [INCR] (score member)...",
        "Gives members their scores, and counts the new ones.",
    ),
    writing("zincrby", 4, |words, plan| increment(&words[0], words.skip(1), Only::default(), plan))
        .doc("key increment member", "Adds to a member's score, and returns it."),
    writing("zrem", -3, zrem)
        .doc("key member...", "Removes members, and counts those that were there."),
    reading("zcard", 2, |words, plan| value(&words[0], SortedSetStep::Count(Span::ALL), plan))
        .doc("key", "Counts a sorted set's members."),
    reading("zscore", 3, |words, plan| scores(words, plan).map(|_| SortedSetReply::Score.into()))
        .doc("key member", "Returns a member's score."),
    reading("zmscore", -3, |words, plan| Ok(SortedSetReply::Scores(scores(words, plan)?).into()))
        .doc("key member...", "Returns the scores of several members."),
    reading("zrank", -3, |words, plan| rank("zrank", Lowest, words, plan))
        .doc("key member [WITHSCORE]", "Counts the members below one."),
    reading("zrevrank", -3, |words, plan| rank("zrevrank", Highest, words, plan))
        .doc("key member [WITHSCORE]", "Counts the members above one."),
    reading("zcount", 4, |words, plan| ranges::count(By::Score, words, plan))
        .doc("key min max", "Counts the members between two scores."),
    reading("zlexcount", 4, |words, plan| ranges::count(By::Name, words, plan))
        .doc("key min max", "Counts the members between two names."),
    reading("zrange", -4, |words, plan| list(None, words, plan)).doc(
        "key start stop [BYSCORE | BYLEX] [REV] [LIMIT offset count] [WITHSCORES]",
        "Returns the members between two ranks, scores or names.",
    ),
    reading("zrevrange", -4, |words, plan| list(Some((By::Rank, Highest)), words, plan))
        .doc("key start stop [WITHSCORES]", "The same as ZRANGE with REV."),
    reading("zrangebyscore", -4, |words, plan| list(Some((By::Score, Lowest)), words, plan))
        .doc("key min max [WITHSCORES] [LIMIT offset count]", "The same as ZRANGE with BYSCORE."),
    reading("zrevrangebyscore", -4, |words, plan| list(Some((By::Score, Highest)), words, plan))
        .doc(
            "key max min [WITHSCORES] [LIMIT offset count]",
            "The same as ZRANGE with BYSCORE and REV.",
        ),
    reading("zrangebylex", -4, |words, plan| list(Some((By::Name, Lowest)), words, plan))
        .doc("key min max [LIMIT offset count]", "The same as ZRANGE with BYLEX."),
    reading("zrevrangebylex", -4, |words, plan| list(Some((By::Name, Highest)), words, plan))
        .doc("key max min [LIMIT offset count]", "The same as ZRANGE with BYLEX and REV."),
    Command::new("zrangestore", -5, Keys::FirstTwo, Write(store_range)).doc(
        "destination source min max [BYSCORE | BYLEX] [REV] [LIMIT offset count]",
        "Stores what ZRANGE would return.",
    ),
    writing("zremrangebyrank", 4, |words, plan| remove_span(By::Rank, words, plan))
        .doc("key start stop", "Removes the members between two ranks."),
    writing("zremrangebyscore", 4, |words, plan| remove_span(By::Score, words, plan))
        .doc("key min max", "Removes the members between two scores."),
    writing("zremrangebylex", 4, |words, plan| remove_span(By::Name, words, plan))
        .doc("key min max", "Removes the members between two names."),
    writing("zpopmin", -2, |words, plan| pop(Lowest, words, plan))
        .doc("key [count]", "Removes and returns the members with the lowest scores."),
    writing("zpopmax", -2, |words, plan| pop(Highest, words, plan))
        .doc("key [count]", "Removes and returns the members with the highest scores."),
    Command::new("zmpop", -4, Keys::Counted, Write(zmpop))
        .doc("numkeys key... (MIN | MAX) [COUNT count]", "Pops from the first set that exists."),
    reading("zrandmember", -2, zrandmember)
        .doc("key [count [WITHSCORES]]", "Returns random members."),
    reading("zscan", -3, zscan)
        .doc(scans::SLICE_SYNTAX, "Returns some members with their scores, and where to go on."),
    combining("zunion", |words, plan| combine(SetOp::Union, Purpose::List, words, plan))
        .doc(COMBINE, "Returns what is in any of the sets."),
    combining("zinter", |words, plan| combine(SetOp::Inter, Purpose::List, words, plan))
        .doc(COMBINE, "Returns what is in all of the sets."),
    combining("zdiff", |words, plan| combine(SetOp::Diff, Purpose::List, words, plan))
        .doc("numkeys key... [WITHSCORES]", "Returns what is in the first set and no other."),
    combining("zintercard", |words, plan| combine(SetOp::Inter, Purpose::Count, words, plan))
        .doc("numkeys key... [LIMIT limit]", "Counts what is in all of the sets."),
    storing("zunionstore", |words, plan| combine(SetOp::Union, Purpose::Store, words, plan))
        .doc(STORE, "Stores what ZUNION would return."),
    storing("zinterstore", |words, plan| combine(SetOp::Inter, Purpose::Store, words, plan))
        .doc(STORE, "Stores what ZINTER would return."),
    storing("zdiffstore", |words, plan| combine(SetOp::Diff, Purpose::Store, words, plan))
        .doc("destination numkeys key...", "Stores what ZDIFF would return."),
];

fn ask(key: &[u8], step: SortedSetStep, plan: &mut Plan) -> Result {
    plan.ask(key, SortedSet::op(&step))
}

/// A command whose reply is its one step's output.
fn value(key: &[u8], step: SortedSetStep, plan: &mut Plan) -> Result<ReplyFormat> {
    ask(key, step, plan).map(|()| ReplyFormat::Value)
}

fn score(text: &[u8]) -> Result<Score> {
    Ok(Score::parse(text).ok_or(NOT_FLOAT)?)
}

/// How a list of members is written.
fn members_reply(with_scores: bool) -> ReplyFormat {
    if with_scores { SortedSetReply::Pairs } else { SortedSetReply::Members }.into()
}

/// Makes a key hold exactly these members, whatever it held.
fn replace(key: &[u8], members: Vec<(Score, Blob)>, plan: &mut Plan) -> Result<ReplyFormat> {
    let size = |(_, member): &(Score, Blob)| key.len() + member.len() + Score::BYTES;
    let count = members.len();
    if count > MAX_COPY_FIELDS {
        return Err(SortedSetReply::error(Reason::TooLarge));
    }
    plan.afford(2, members.iter().map(size).sum())?;
    plan.apply(key, Op::Delete { field: None })?;
    let step = SortedSetStep::Add { members, only: Only::default(), counts_changes: false };
    plan.apply(key, SortedSet::op(&step))?;
    Ok(ReplyFormat::Integer(count as i64))
}

fn zadd(arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    let (key, rest) = (&arguments[0], arguments.skip(1));
    let count = rest.iter().take_while(|word| ADD_OPTIONS.iter().any(|it| is(word, it))).count();
    let (options, rest) = (rest.first(count), rest.skip(count));
    let [nx, xx, gt, lt, ch, incr] = ADD_OPTIONS.map(|name| options.iter().any(|it| is(it, name)));
    let pairs = rest.pairs().filter(|_| !rest.is_empty()).ok_or(SYNTAX)?;
    if nx && xx {
        return Err("ERR XX and NX options at the same time are not compatible".into());
    }
    if gt && lt || nx && (gt || lt) {
        return Err("ERR GT, LT, and/or NX options at the same time are not compatible".into());
    }
    let only = Only { existing: (nx || xx).then_some(xx), greater: (gt || lt).then_some(gt) };
    match (incr, rest.len()) {
        (true, 2) => increment(key, rest, only, plan),
        (true, _) => Err("ERR INCR option supports a single increment-element pair".into()),
        (false, _) => {
            let members = pairs.map(|(text, name)| Ok((score(text)?, member(name)?)));
            let members = members.collect::<Result<_>>()?;
            value(key, SortedSetStep::Add { members, only, counts_changes: ch }, plan)
        }
    }
}

/// `words` are the amount and the member.
fn increment(key: &[u8], words: Arguments, only: Only, plan: &mut Plan) -> Result<ReplyFormat> {
    let (amount, member) = (score(&words[0])?, member(&words[1])?);
    ask(key, SortedSetStep::Increment { member, amount, only }, plan)?;
    Ok(SortedSetReply::Score.into())
}

fn zrem(arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    let members = arguments.skip(1).iter().map(member).collect::<Result<_>>()?;
    value(&arguments[0], SortedSetStep::Remove(members), plan)
}

/// Asks for the score of each member after the key, and counts them.
fn scores(arguments: Arguments, plan: &mut Plan) -> Result<usize> {
    plan.expect_copies(&arguments[0], arguments.len() - 1)?;
    for name in arguments.skip(1).iter() {
        ask(&arguments[0], SortedSetStep::Score(member(name)?), plan)?;
    }
    Ok(arguments.len() - 1)
}

fn rank(command: &str, from: End, arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    let step = SortedSetStep::Rank(from, member(&arguments[1])?);
    match arguments.len() {
        2 => value(&arguments[0], step, plan),
        3 if is(&arguments[2], "WITHSCORE") => {
            ask(&arguments[0], step, plan)?;
            scores(arguments.first(2), plan).map(|_| SortedSetReply::RankAndScore.into())
        }
        3 => Err(SYNTAX.into()),
        _ => Err(Error::arity(command)),
    }
}

fn pop(from: End, arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    let (count, reply) = match arguments.len() {
        1 => (1, SortedSetReply::FlatPairs),
        2 => (pop_count(&arguments[1])?, SortedSetReply::Pairs),
        _ => return Err(SYNTAX.into()),
    };
    ask(&arguments[0], SortedSetStep::Pop { from, count }, plan)?;
    Ok(reply.into())
}

pub fn pop_count(word: &[u8]) -> Result<u64> {
    Ok(natural(word).ok_or("ERR value is out of range, must be positive")?)
}

/// Pops one member from the first of the keys that exists.
pub fn pop_first(from: End, keys: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    let key = first_existing(keys, plan)?;
    ask(key, SortedSetStep::Pop { from, count: 1 }, plan)?;
    Ok(SortedSetReply::KeyAndPair(key.into()).into())
}

pub fn zmpop(arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    let (key, from, count) = multiple_pop(arguments, [("MIN", Lowest), ("MAX", Highest)], plan)?;
    ask(key, SortedSetStep::Pop { from, count }, plan)?;
    Ok(SortedSetReply::Popped(key.into()).into())
}

/// The key from which `ZMPOP` or `LMPOP` pops, which of these ends, and how many.
pub fn multiple_pop<'a, T>(
    arguments: Arguments<'a>,
    ends: [(&str, T); 2],
    plan: &mut Plan,
) -> Result<(&'a [u8], T, u64)> {
    let positive = |word| natural(word).filter(|&number| number > 0);
    let keys = positive(&arguments[0]).ok_or("ERR numkeys should be greater than 0")? as usize;
    let word = arguments.get(keys + 1).ok_or(SYNTAX)?;
    let (_, from) = ends.into_iter().find(|(name, _)| is(word, name)).ok_or(SYNTAX)?;
    let (keys, options) = (arguments.skip(1).first(keys), arguments.skip(keys + 2));
    let count = match options.len() {
        0 => 1,
        2 if is(&options[0], "COUNT") => {
            positive(&options[1]).ok_or("ERR count should be greater than 0")?
        }
        _ => return Err(SYNTAX.into()),
    };
    Ok((first_existing(keys, plan)?, from, count))
}

/// The first of the keys that exists, or else the last. So a lone key is not read first.
pub fn first_existing<'a>(keys: Arguments<'a>, plan: &mut Plan) -> Result<&'a [u8]> {
    let others = keys.first(keys.len() - 1);
    let reads = others.iter().map(|key| (key, Op::Exists { field: None }));
    let found = if others.is_empty() { Vec::new() } else { plan.consult(reads.collect())? };
    let missing = found.iter().take_while(|exists| **exists != Output::Integer(1)).count();
    Ok(keys.get(missing).expect("the last key is not among those"))
}

fn zrandmember(arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    let count = arguments.get(1).map(integer).transpose()?;
    if arguments.len() > 3 || arguments.get(2).is_some_and(|word| !is(word, "WITHSCORES")) {
        return Err(SYNTAX.into());
    }
    if count.is_some_and(|count| count < -i64::from(i32::MAX)) {
        return Err("ERR value is out of range".into());
    }
    let step = SortedSetStep::Sample { count: count.unwrap_or(1), seed: plan.seed()? };
    ask(&arguments[0], step, plan)?;
    Ok(if count.is_some() { members_reply(arguments.len() == 3) } else { ReplyFormat::FieldName })
}

fn zscan(arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    let (from, count, pattern) = scans::slice_options(arguments)?;
    ask(&arguments[0], SortedSetStep::PageEnd(Cursor { from, count }), plan)?;
    ask(&arguments[0], SortedSetStep::Page(Cursor { from, count }), plan)?;
    Ok(ReplyFormat::Page { kind: Kind::Hash, pattern })
}
