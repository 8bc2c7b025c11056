//! Unions, intersections and differences of sorted sets and sets, all read from one snapshot.
//!
//! Every member of an intersection is in its smallest set, and every member of a difference in its first.
//! If that *base* is far smaller than another set, its members are looked up there. So a player's friends
//! can be ranked on a leaderboard that is too large to read.

use tallyport_model::{
    Blob,
    collections::{
        OrderedKind, SortedSet,
        sorted_set::{Score, SortedSetStep},
    },
    step::{Op, Output, ReadOp},
};

use super::replace;
use crate::{
    error::{Result, SYNTAX},
    limits::{
        MAX_REQUEST_BYTES,
        combining::{LARGE_BYTES, LARGE_RATIO, MAX_TRIES},
    },
    plan::Plan,
    reply::{self, Aggregate, Combination, ReplyFormat, SetOp, Shape, SortedSetReply},
    resp::{Arguments, integer, natural},
};

/// What is done with the result.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    List,
    Count,
    Store,
}

type Reads<'a> = Vec<(&'a [u8], Op)>;

pub fn combine(
    operation: SetOp,
    purpose: Purpose,
    arguments: Arguments,
    plan: &mut Plan,
) -> Result<ReplyFormat> {
    let words = arguments.skip(usize::from(purpose == Purpose::Store));
    let (keys, combination, shape) = parse(operation, purpose, words)?;
    if purpose == Purpose::Store {
        let sets = read_sets(operation, keys, plan, Plan::consult)?;
        if reply::failure(&sets).is_some() {
            // The request will fail, and a block's later commands must not see it half done.
            return Ok(ReplyFormat::Integer(0));
        }
        let members = combination.of(&sets).into_iter().map(|(score, name)| (score, name.into()));
        return replace(&arguments[0], members.collect(), plan);
    }
    // A session sends this on a read-modify-write only after the sets have turned out to be large.
    let known = match plan.read_phase.is_some() && !plan.is_in_block() {
        true => Some(read_sets(operation, keys, plan, |plan, reads| plan.read(reads))?),
        false => {
            reads(keys, |_| None).into_iter().try_for_each(|(key, op)| plan.ask(key, op))?;
            None
        }
    };
    Ok(SortedSetReply::Combined { combination, shape, known }.into())
}

fn parse(
    operation: SetOp,
    purpose: Purpose,
    words: Arguments,
) -> Result<(Arguments, Combination, Shape)> {
    let count = integer(&words[0])?;
    if count < 1 {
        let suffix = match purpose {
            Purpose::List => "",
            Purpose::Count => "card",
            Purpose::Store => "store",
        };
        let command = format!("z{operation:?}{suffix}").to_lowercase();
        return Err(format!("ERR at least 1 input key is needed for '{command}' command").into());
    }
    let count = Some(count as usize).filter(|&count| count < words.len()).ok_or(SYNTAX)?;
    let (keys, mut options) = (words.skip(1).first(count), words.skip(1 + count).iter());
    let weights = vec![Score::ONE; count];
    let mut combination = Combination { operation, weights, aggregate: Aggregate::Sum };
    let mut shape = if purpose == Purpose::Count { Shape::Count(u64::MAX) } else { Shape::Members };
    let is_weighted = operation != SetOp::Diff && purpose != Purpose::Count;
    while let Some(option) = options.next() {
        match &option.to_ascii_lowercase()[..] {
            b"weights" if is_weighted && options.len() >= count => {
                let weights: Option<_> = options.by_ref().take(count).map(Score::parse).collect();
                combination.weights = weights.ok_or("ERR weight value is not a float")?;
            }
            b"aggregate" if is_weighted => {
                combination.aggregate = match &options.next().ok_or(SYNTAX)?.to_ascii_lowercase()[..]
                {
                    b"sum" => Aggregate::Sum,
                    b"min" => Aggregate::Min,
                    b"max" => Aggregate::Max,
                    _ => return Err(SYNTAX.into()),
                };
            }
            b"withscores" if purpose == Purpose::List => shape = Shape::Pairs,
            b"limit" if purpose == Purpose::Count => {
                let limit = natural(options.next().ok_or(SYNTAX)?);
                let limit = limit.ok_or("ERR LIMIT can't be negative")?;
                shape = Shape::Count(if limit == 0 { u64::MAX } else { limit });
            }
            _ => return Err(SYNTAX.into()),
        }
    }
    Ok((keys, combination, shape))
}

/// The reads of each set's size and members. `among` may narrow the set that is at some place.
fn reads(keys: Arguments, among: impl Fn(usize) -> Option<Vec<Blob>>) -> Reads {
    let of_set = |(place, key)| {
        [SortedSetStep::OperandSize, SortedSetStep::Operand { among: among(place) }]
            .map(|step| (key, SortedSet::op(&step)))
    };
    keys.iter().enumerate().flat_map(of_set).collect()
}

/// Each set, or as much of it as can matter, from one call of `fetch`. Earlier reads only advise it.
fn read_sets(
    operation: SetOp,
    keys: Arguments,
    plan: &mut Plan,
    fetch: fn(&mut Plan, Reads) -> Result<Vec<Output>>,
) -> Result<Vec<Output>> {
    if operation != SetOp::Union && keys.len() > 1 {
        let weights = plan.read(keys.iter().map(|key| (key, Op::ReadOp(ReadOp::Weight))))?;
        let weight = |place: &usize| reply::integer(&weights[*place]);
        let smallest = (0..keys.len()).min_by_key(weight).filter(|_| operation == SetOp::Inter);
        let base = smallest.unwrap_or(0);
        let is_large = |place: &usize| weight(place) > LARGE_BYTES.max(LARGE_RATIO * weight(&base));
        let large_sets = (0..keys.len()).filter(is_large).count();
        let mut asked = Vec::new();
        for _ in (0..MAX_TRIES).filter(|_| large_sets > 0) {
            let sets = fetch(plan, reads(keys, |place| is_large(&place).then(|| asked.clone())))?;
            let base = &sets[2 * base + 1];
            let members = || reply::pairs(base).map(|(member, _)| Blob::new(member));
            if members().all(|member| asked.binary_search(&member).is_ok()) {
                return Ok(sets);
            }
            if base.size() * large_sets > MAX_REQUEST_BYTES / 8 {
                break;
            }
            asked = members().collect();
            asked.sort_unstable();
        }
    }
    fetch(plan, reads(keys, |_| None))
}
