//! Lists.

use tallyport_model::{
    Blob,
    collections::{
        List, OrderedKind,
        list::{
            ListStep, Search,
            Side::{self, Left, Right},
        },
    },
    step::Output,
};

use super::{
    command::{Command, Keys, Run::Write},
    sorted_sets::{first_existing, multiple_pop, pop_count, reading, writing},
};
use crate::{
    error::{Error, Result, SYNTAX},
    plan::Plan,
    reply::{self, ListReply, ReplyFormat},
    resp::{Arguments, integer, is, natural},
};

const SIDES: [(&str, Side); 2] = [("LEFT", Left), ("RIGHT", Right)];

pub const COMMANDS: &[Command] = &[
    writing("lpush", -3, |words, plan| push(Left, true, words, plan))
        .doc("key element...", "Adds elements on the left, and returns the length."),
    writing("rpush", -3, |words, plan| push(Right, true, words, plan))
        .doc("key element...", "Adds elements on the right, and returns the length."),
    writing("lpushx", -3, |words, plan| push(Left, false, words, plan))
        .doc("key element...", "The same as LPUSH, if the list exists."),
    writing("rpushx", -3, |words, plan| push(Right, false, words, plan))
        .doc("key element...", "The same as RPUSH, if the list exists."),
    writing("lpop", -2, |words, plan| pop("lpop", Left, words, plan))
        .doc("key [count]", "Removes and returns elements from the left."),
    writing("rpop", -2, |words, plan| pop("rpop", Right, words, plan))
        .doc("key [count]", "Removes and returns elements from the right."),
    Command::new("lmpop", -4, Keys::Counted, Write(lmpop)).doc(
        "numkeys key... (LEFT | RIGHT) [COUNT count]",
        "Pops from the first list that exists.",
    ),
    Command::new("lmove", 5, Keys::FirstTwo, Write(lmove)).doc(
        "source destination (LEFT | RIGHT) (LEFT | RIGHT)",
        "Moves an element from an end of one list to an end of another.",
    ),
    Command::new("rpoplpush", 3, Keys::FirstTwo, Write(rpoplpush))
        .doc("source destination", "The same as LMOVE with RIGHT and LEFT."),
    reading("llen", 2, |words, plan| ask(&words[0], ListStep::Length, ListReply::Value, plan))
        .doc("key", "Returns a list's length."),
    reading("lindex", 3, |words, plan| {
        ask(&words[0], ListStep::Get(integer(&words[1])?), ListReply::Value, plan)
    })
    .doc("key index", "Returns one element."),
    reading("lrange", 4, |words, plan| on_range(ListStep::Slice, ListReply::Elements, words, plan))
        .doc("key start stop", "Returns the elements between two indexes."),
    reading("lpos", -3, lpos).doc(
        "key element [RANK n] [COUNT count] [MAXLEN limit]",
        "Returns the indexes at which an element occurs.",
    ),
    writing("lset", 4, |words, plan| {
        ask(&words[0], ListStep::Set(integer(&words[1])?, words[2].into()), ListReply::Ok, plan)
    })
    .doc("key index element", "Replaces one element."),
    writing("linsert", 5, linsert).doc(
        "key (BEFORE pivot element | AFTER pivot element)",
        "Puts an element beside another, and returns the length.",
    ),
    writing("lrem", 4, lrem).doc("key count element", "Removes elements that equal one."),
    writing("ltrim", 4, |words, plan| on_range(ListStep::Trim, ListReply::Ok, words, plan))
        .doc("key start stop", "Keeps only the elements between two indexes."),
];

fn ask(key: &[u8], step: ListStep, reply: ListReply, plan: &mut Plan) -> Result<ReplyFormat> {
    plan.ask(key, List::op(&step))?;
    Ok(ReplyFormat::List(reply))
}

fn side(word: &[u8], names: [(&str, Side); 2]) -> Result<Side> {
    Ok(names.into_iter().find(|(name, _)| is(word, name)).ok_or(SYNTAX)?.1)
}

fn push(side: Side, creates: bool, arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    let elements = arguments.skip(1).iter().map(Blob::new).collect();
    ask(&arguments[0], ListStep::Push { side, elements, creates }, ListReply::Value, plan)
}

fn pop(command: &str, side: Side, arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    let (count, reply) = match arguments.len() {
        1 => (1, ListReply::Element),
        2 => (pop_count(&arguments[1])?, ListReply::Elements),
        _ => return Err(Error::arity(command)),
    };
    ask(&arguments[0], ListStep::Pop(side, count), reply, plan)
}

/// Pops one element from the first of the keys that exists.
pub fn pop_first(side: Side, keys: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    let key = first_existing(keys, plan)?;
    ask(key, ListStep::Pop(side, 1), ListReply::KeyAndElement(key.into()), plan)
}

pub fn lmpop(arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    let (key, side, count) = multiple_pop(arguments, SIDES, plan)?;
    ask(key, ListStep::Pop(side, count), ListReply::KeyAndElements(key.into()), plan)
}

pub fn lmove(arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    transfer(side(&arguments[2], SIDES)?, side(&arguments[3], SIDES)?, arguments, plan)
}

pub fn rpoplpush(arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    transfer(Right, Left, arguments, plan)
}

fn transfer(from: Side, to: Side, keys: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    let (source, destination) = (&keys[0], &keys[1]);
    if source == destination {
        return ask(source, ListStep::Rotate(from, to), ListReply::Value, plan);
    }
    let outermost = ListStep::Get(if from == Left { 0 } else { -1 });
    let Some(Output::String(element)) = plan.consult(vec![(source, List::op(&outermost))])?.pop()
    else {
        return Ok(ReplyFormat::Nil);
    };
    // If a block's later commands saw half of a move that fails, one of them could be blamed.
    if plan.is_in_block() {
        let length = plan.consult(vec![(destination, List::op(&ListStep::Length))])?;
        if reply::failure(&length).is_some() {
            return Ok(ReplyFormat::Nil);
        }
    }
    let push = ListStep::Push { side: to, elements: vec![element.clone()], creates: true };
    plan.afford(2, element.len())?;
    plan.apply(destination, List::op(&push))?;
    plan.apply(source, List::op(&ListStep::Pop(from, 1)))?;
    Ok(ReplyFormat::Echo(element))
}

fn on_range(
    step: fn(i64, i64) -> ListStep,
    reply: ListReply,
    arguments: Arguments,
    plan: &mut Plan,
) -> Result<ReplyFormat> {
    ask(&arguments[0], step(integer(&arguments[1])?, integer(&arguments[2])?), reply, plan)
}

fn linsert(arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    let side = side(&arguments[1], [("BEFORE", Left), ("AFTER", Right)])?;
    let step = ListStep::Insert { side, pivot: arguments[2].into(), element: arguments[3].into() };
    ask(&arguments[0], step, ListReply::Value, plan)
}

/// In these commands, a negative number starts from the right.
fn start_of(number: i64) -> Side {
    if number < 0 { Right } else { Left }
}

/// And a limit of 0 is none.
fn or_all(limit: u64) -> u64 {
    if limit == 0 { u64::MAX } else { limit }
}

fn lrem(arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    let (count, element) = (integer(&arguments[1])?, arguments[2].into());
    let (from, limit) = (start_of(count), or_all(count.unsigned_abs()));
    let search = Search { element, from, skipped: 0, limit, reach: u64::MAX };
    ask(&arguments[0], ListStep::Remove(search), ListReply::Value, plan)
}

fn lpos(arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    let (mut rank, mut count, mut reach) = (1, None, 0);
    for (option, value) in arguments.skip(2).pairs().ok_or(SYNTAX)? {
        match &option.to_ascii_lowercase()[..] {
            b"rank" => rank = integer(value)?,
            b"count" => count = Some(natural(value).ok_or("ERR COUNT can't be negative")?),
            b"maxlen" => reach = natural(value).ok_or("ERR MAXLEN can't be negative")?,
            _ => return Err(SYNTAX.into()),
        }
        if rank == 0 {
            return Err("ERR RANK can't be zero: use 1 to start from the first match, 2 from the \
                        second ... or use negative to start from the end of the list"
                .into());
        }
    }
    let search = Search {
        element: arguments[1].into(),
        from: start_of(rank),
        skipped: rank.unsigned_abs() - 1,
        limit: count.map_or(1, or_all),
        reach: or_all(reach),
    };
    let reply = if count.is_some() { ListReply::Indexes } else { ListReply::Index };
    ask(&arguments[0], ListStep::Find(search), reply, plan)
}
