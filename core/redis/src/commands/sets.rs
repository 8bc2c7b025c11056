//! Sets. Those that combine sets read them all from one snapshot.

mod member_lookup;

use tallyport_model::{
    Blob,
    step::{Kind, Op, Output, ReadOp, WriteOp},
};

use super::{
    command::{
        Command, Keys,
        Run::{Read, Write},
        counted,
    },
    scans,
};
use crate::{
    error::{Limit, Result, SYNTAX},
    limits::MAX_KEY_BYTES,
    plan::Plan,
    reply::{self, ReplyFormat, SetOp},
    resp::{Arguments, integer, is, natural},
};

const STORE: &str = "destination key...";

pub const COMMANDS: &[Command] = &[
    Command::new(
        "sadd",
        -3,
        Keys::First,
        Write(|words, plan| each(insert, words, plan).map(ReplyFormat::Total)),
    )
    .doc("key member...", "Adds members, and counts the new ones."),
    Command::new(
        "srem",
        -3,
        Keys::First,
        Write(|words, plan| each(remove, words, plan).map(ReplyFormat::Total)),
    )
    .doc("key member...", "Removes members, and counts those that were there."),
    Command::new(
        "sismember",
        3,
        Keys::First,
        Read(|words, plan| each(test, words, plan).map(ReplyFormat::Total)),
    )
    .doc("key member", "Says whether a set has a member."),
    Command::new(
        "smismember",
        -3,
        Keys::First,
        Read(|words, plan| each(test, words, plan).map(ReplyFormat::Values)),
    )
    .doc("key member...", "Says which of several members a set has."),
    Command::new("scard", 2, Keys::First, Read(scard)).doc("key", "Counts a set's members."),
    Command::new("smembers", 2, Keys::First, Read(|key, plan| combine(SetOp::Union, key, plan)))
        .doc("key", "Returns a set's members."),
    Command::new("srandmember", -2, Keys::First, Read(srandmember))
        .doc("key [count]", "Returns random members."),
    Command::new("spop", -2, Keys::First, Write(spop))
        .doc("key [count]", "Removes and returns random members."),
    Command::new("smove", 4, Keys::FirstTwo, Write(smove))
        .doc("source destination member", "Moves a member from one set to another."),
    Command::new(
        "sscan",
        -3,
        Keys::First,
        Read(|words, plan| scans::slice(Kind::Set, words, plan)),
    )
    .doc(scans::SLICE_SYNTAX, "Returns some of a set's members, and where to go on."),
    Command::new("sunion", -2, Keys::All, Read(|keys, plan| combine(SetOp::Union, keys, plan)))
        .doc("key...", "Returns what is in any of the sets."),
    Command::new("sinter", -2, Keys::All, Read(|keys, plan| combine(SetOp::Inter, keys, plan)))
        .doc("key...", "Returns what is in all of the sets."),
    Command::new("sdiff", -2, Keys::All, Read(|keys, plan| combine(SetOp::Diff, keys, plan)))
        .doc("key...", "Returns what is in the first set and no other."),
    Command::new("sintercard", -3, Keys::Counted, Read(sintercard))
        .doc("numkeys key... [LIMIT limit]", "Counts what is in all of the sets."),
    Command::new("sunionstore", -3, Keys::All, Write(|keys, plan| store(SetOp::Union, keys, plan)))
        .doc(STORE, "Stores what SUNION would return."),
    Command::new("sinterstore", -3, Keys::All, Write(|keys, plan| store(SetOp::Inter, keys, plan)))
        .doc(STORE, "Stores what SINTER would return."),
    Command::new("sdiffstore", -3, Keys::All, Write(|keys, plan| store(SetOp::Diff, keys, plan)))
        .doc(STORE, "Stores what SDIFF would return."),
];

pub fn insert(member: Blob) -> Op {
    Op::WriteOp { field: None, edit: Box::new(WriteOp::Insert(member)) }
}

pub fn remove(member: Blob) -> Op {
    Op::WriteOp { field: None, edit: Box::new(WriteOp::Remove(member)) }
}

fn test(member: Blob) -> Op {
    Op::ReadOp(ReadOp::IsMember(member))
}

pub fn member(bytes: &[u8]) -> Result<Blob> {
    if bytes.len() > MAX_KEY_BYTES { Err(Limit::Member.into()) } else { Ok(bytes.into()) }
}

/// Asks the same of each member after the key, and counts them.
fn each(op: fn(Blob) -> Op, arguments: Arguments, plan: &mut Plan) -> Result<usize> {
    let members = arguments.skip(1);
    plan.expect_copies(&arguments[0], members.len())?;
    members.iter().try_for_each(|bytes| plan.ask(&arguments[0], op(member(bytes)?)))?;
    Ok(members.len())
}

fn scard(arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    plan.ask(&arguments[0], Op::ReadOp(ReadOp::Cardinality))?;
    Ok(ReplyFormat::Value)
}

fn srandmember(arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    if arguments.len() > 2 {
        return Err(SYNTAX.into());
    }
    sample(Kind::Set, arguments, plan)
}

/// From a key and perhaps a count, for a set or a hash.
pub fn sample(kind: Kind, arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    let count = arguments.get(1).map(integer).transpose()?;
    if count.is_some_and(|count| count < -i64::from(i32::MAX)) {
        return Err("ERR value is out of range".into());
    }
    let look = ReadOp::Sample { kind, count: count.unwrap_or(1), seed: plan.seed()? };
    plan.ask(&arguments[0], Op::ReadOp(look))?;
    Ok(if count.is_some() { ReplyFormat::FieldNames } else { ReplyFormat::FieldName })
}

fn spop(arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    let (count, reply_format) = match arguments.len() {
        1 => (1, ReplyFormat::FieldName),
        2 => {
            let count =
                natural(&arguments[1]).ok_or("ERR value is out of range, must be positive")?;
            (count, ReplyFormat::Combined(SetOp::Union, 1))
        }
        _ => return Err(SYNTAX.into()),
    };
    if plan.draws_first() {
        let mut popped = draw_and_remove(&arguments[0], count, plan)?;
        return Ok(match arguments.len() {
            1 => popped.pop().map_or(ReplyFormat::Nil, ReplyFormat::Echo),
            _ => ReplyFormat::Members(popped),
        });
    }
    let edit = Box::new(WriteOp::Draw { count, seed: plan.seed()? });
    plan.ask(&arguments[0], Op::WriteOp { field: None, edit })?;
    Ok(reply_format)
}

/// Pops by steps that name their members, and so do the same in a trial read as in the transaction.
fn draw_and_remove(key: &[u8], count: u64, plan: &mut Plan) -> Result<Vec<Blob>> {
    let count = count.try_into().unwrap_or(i64::MAX);
    let draw = ReadOp::Sample { kind: Kind::Set, count, seed: plan.seed()? };
    let found = plan.consult(vec![(key, Op::ReadOp(draw))])?;
    let members: Vec<_> = reply::pairs(&found[0]).map(|(name, _)| Blob::new(name)).collect();
    plan.afford(members.len(), members.iter().map(|member| key.len() + member.len()).sum())?;
    members.iter().try_for_each(|member| plan.apply(key, remove(member.clone())))?;
    Ok(members)
}

fn smove(arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    let (source, destination, member) = (&arguments[0], &arguments[1], member(&arguments[2])?);
    let exists = Op::Exists { field: None };
    let found = plan.consult(vec![(source, exists), (source, test(member.clone()))])?;
    let [exists, is_member] = [0, 1].map(|place| found[place] == Output::Integer(1));
    let mut moves = is_member && source != destination;
    // If a block's later commands saw half of a move that fails, one of them could be blamed.
    if moves && plan.is_in_block() {
        let size = plan.consult(vec![(destination, Op::ReadOp(ReadOp::Cardinality))])?;
        moves = reply::failure(&size).is_none();
    }
    if moves {
        plan.apply(source, remove(member.clone()))?;
        plan.apply(destination, insert(member))?;
    } else if exists {
        // Nothing moves, but a destination of the wrong type is still an error.
        plan.apply(destination, Op::ReadOp(ReadOp::Cardinality))?;
    }
    Ok(ReplyFormat::Integer(is_member.into()))
}

fn combine(operation: SetOp, keys: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    // A session sends this on a read-modify-write only after the sets have turned out to be large.
    if plan.read_phase.is_some()
        && let Some(members) = member_lookup::combine(operation, keys, plan)?
    {
        return Ok(ReplyFormat::Members(members));
    }
    keys.iter().try_for_each(|key| plan.ask(key, Op::ReadOp(ReadOp::Members)))?;
    Ok(ReplyFormat::Combined(operation, keys.len()))
}

fn sintercard(arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    let ((keys, options), mut limit) = (counted(arguments)?, 0);
    for (option, value) in options.pairs().ok_or(SYNTAX)? {
        if !is(option, "LIMIT") {
            return Err(SYNTAX.into());
        }
        limit = natural(value).ok_or("ERR LIMIT can't be negative")?;
    }
    let limit = if limit == 0 { u64::MAX } else { limit };
    Ok(match combine(SetOp::Inter, keys, plan)? {
        ReplyFormat::Members(members) => {
            ReplyFormat::Integer(limit.min(members.len() as u64) as i64)
        }
        _ => ReplyFormat::Shared { sets: keys.len(), limit },
    })
}

fn store(operation: SetOp, arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    let (destination, sources) = (&arguments[0], arguments.skip(1));
    let sets =
        plan.consult(sources.iter().map(|key| (key, Op::ReadOp(ReadOp::Members))).collect())?;
    if reply::failure(&sets).is_some() {
        // The request will fail. Writes would be seen by a block's later commands, and get them blamed.
        return Ok(ReplyFormat::Integer(0));
    }
    let members = operation.of(&sets);
    let bytes = members.iter().map(|member| destination.len() + member.len()).sum();
    plan.afford(members.len(), bytes)?;
    plan.apply(destination, Op::Delete { field: None })?;
    members.iter().try_for_each(|&member| plan.apply(destination, insert(member.into())))?;
    Ok(ReplyFormat::Integer(members.len() as i64))
}
