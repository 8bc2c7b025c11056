//! The commands that this load sends to sorted sets, and what they must reply. Scores are integers.

use std::collections::BTreeMap;

use fastrand::Rng;
use redis::Value;

use super::{
    model::{Bytes, Command, count, integer},
    writer::{FIELDS, command, fields, number},
};

const SCORES: i64 = 500;

pub fn insert(key: &str, count: usize, rng: &mut Rng) -> Command {
    let members = fields(count, rng).into_iter();
    command("ZADD", key, members.flat_map(|member| [number(rng.i64(0..SCORES)), member]))
}

pub fn increment(key: &str, rng: &mut Rng) -> Command {
    command("ZINCRBY", key, [number(rng.i64(-50..50)), fields(1, rng).remove(0)])
}

pub fn remove(key: &str, count: usize, rng: &mut Rng) -> Command {
    let first = rng.i64(0..SCORES);
    match rng.u8(..5) {
        0 => command("ZREM", key, fields(count, rng)),
        1 => command("ZREMRANGEBYRANK", key, [first, first + count as i64].map(number)),
        2 => command("ZREMRANGEBYSCORE", key, [first, first + count as i64 / 4].map(number)),
        3 => command("ZPOPMIN", key, [number(count as i64)]),
        _ => command("ZPOPMAX", key, [number(count as i64)]),
    }
}

/// Reads that need the counts in a set's tree to be right.
pub fn partial_reads(key: &str, rng: &mut Rng) -> [Command; 3] {
    let (rank, score) = (rng.i64(0..FIELDS as i64), rng.i64(0..SCORES));
    [
        command("ZREVRANK", key, fields(1, rng)),
        command("ZREVRANGE", key, [number(rank), number(rank + 9), "WITHSCORES".into()]),
        command("ZCOUNT", key, [score, score + 50].map(number)),
    ]
}

/// Reads of all of its order, and of every member's own row.
pub fn whole_reads(key: &str) -> [Command; 3] {
    [
        command("ZRANGE", key, [number(0), number(FIELDS as i64), "WITHSCORES".into()]),
        command("ZMSCORE", key, fields(FIELDS, &mut Rng::with_seed(0))),
        command("PEXPIRETIME", key, []),
    ]
}

/// Runs a command on members with their scores.
pub fn run(scores: &mut BTreeMap<Bytes, Bytes>, name: &str, rest: &[Bytes]) -> Value {
    let before = scores.len();
    match name {
        "ZADD" => scores.extend(rest.chunks(2).map(|pair| (pair[1].clone(), pair[0].clone()))),
        "ZREM" => rest.iter().for_each(|member| _ = scores.remove(member)),
        "ZINCRBY" => {
            let sum = number(scores.get(&rest[1]).map_or(0, |it| integer(it)) + integer(&rest[0]));
            scores.insert(rest[1].clone(), sum.clone());
            return Value::BulkString(sum);
        }
        "ZMSCORE" => {
            let score = |member| scores.get(member).cloned().map_or(Value::Nil, Value::BulkString);
            return Value::Array(rest.iter().map(score).collect());
        }
        _ => return run_in_order(scores, name, rest),
    }
    count(scores.len().abs_diff(before))
}

fn run_in_order(scores: &mut BTreeMap<Bytes, Bytes>, name: &str, rest: &[Bytes]) -> Value {
    let mut all = Vec::from_iter(scores.iter().map(|(member, it)| (integer(it), member.clone())));
    all.sort_unstable();
    if name.starts_with("ZREV") || name == "ZPOPMAX" {
        all.reverse();
    }
    if name == "ZREVRANK" {
        return all.iter().position(|(_, member)| *member == rest[0]).map_or(Value::Nil, count);
    }
    let wanted = match rest {
        [popped] => 0..=integer(popped) - 1,
        _ => integer(&rest[0])..=integer(&rest[1]),
    };
    let is_by_score = matches!(name, "ZCOUNT" | "ZREMRANGEBYSCORE");
    let is_wanted = |score, rank| wanted.contains(if is_by_score { &score } else { &rank });
    let chosen =
        Vec::from_iter(all.into_iter().zip(0..).filter(|(it, rank)| is_wanted(it.0, *rank)));
    if name.starts_with("ZREM") || name.starts_with("ZPOP") {
        chosen.iter().for_each(|((_, member), _)| _ = scores.remove(member));
    }
    if name.starts_with("ZREM") || name == "ZCOUNT" {
        return count(chosen.len());
    }
    let words = chosen.into_iter().flat_map(|((score, member), _)| [member, number(score)]);
    Value::Array(words.map(Value::BulkString).collect())
}
