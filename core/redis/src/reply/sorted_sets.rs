//! The replies of the commands on sorted sets, and the arithmetic of those that combine several.

use serde::{Deserialize, Serialize};
use tallyport_model::{
    Blob, HashMap,
    collections::{
        MAX_REMOVED,
        sorted_set::{MAX_LISTED, Score},
    },
    step::{MAX_COPY_FIELDS, Output, Reason},
};

use super::{ReplyFormat, SetOp, integer, list, pairs};
use crate::{
    error::Error,
    resp::{Protocol, Replies},
};

/// Receipts name these by number, so new ones go at the end.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum SortedSetReply {
    /// A score, or nil.
    Score,
    /// An array of this many.
    Scores(usize),
    /// Both, or nil.
    RankAndScore,
    /// How many members there were.
    Count,
    /// Members without their scores.
    Members,
    /// Members with their scores. RESP3 has an array for each.
    Pairs,
    /// The same in one array, whatever the protocol.
    FlatPairs,
    /// This key and an array for each member, or nil if there is none.
    Popped(Blob),
    Combined {
        combination: Combination,
        shape: Shape,
        /// The outputs, if they were read before the steps ran.
        known: Option<Vec<Output>>,
    },
    /// This key, one member and its score, or nil.
    KeyAndPair(Blob),
}

/// What is said of a combination's members.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Shape {
    Members,
    Pairs,
    /// How many there are, up to this limit.
    Count(u64),
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Combination {
    pub operation: SetOp,
    /// One for each set.
    pub weights: Vec<Score>,
    pub aggregate: Aggregate,
}

/// How the scores that a member has in several sets become one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Aggregate {
    Sum,
    Min,
    Max,
}

impl Combination {
    /// The members of the result, in order. Each set has two outputs: its size, and its members.
    pub fn of<'a>(&self, outputs: &'a [Output]) -> Vec<(Score, &'a [u8])> {
        let mut sets: Vec<_> = outputs.as_chunks().0.iter().zip(&self.weights).collect();
        if self.operation != SetOp::Diff {
            // Redis takes the smallest set first, which decides how sums are rounded.
            sets.sort_by_key(|([size, _], _)| integer(size));
        }
        let or_zero = |number: f64| Score::new(number).unwrap_or(Score::ZERO);
        let mut found = HashMap::<&[u8], (Score, usize)>::default();
        for (number, ([_, members], weight)) in sets.iter().enumerate() {
            for (member, score) in scored(members) {
                let weighted = score.number() * weight.number();
                if let Some((total, count)) = found.get_mut(member) {
                    // An intersection alone lets a product that is no number into the aggregate.
                    let is_union = self.operation == SetOp::Union;
                    let weighted = if is_union { or_zero(weighted).number() } else { weighted };
                    *total = or_zero(match self.aggregate {
                        Aggregate::Sum => total.number() + weighted,
                        Aggregate::Min => total.number().min(weighted),
                        Aggregate::Max => total.number().max(weighted),
                    });
                    *count += 1;
                } else if number == 0 || self.operation == SetOp::Union {
                    found.insert(member, (or_zero(weighted), 1));
                }
            }
        }
        found.retain(|_, (_, count)| match self.operation {
            SetOp::Union => true,
            SetOp::Inter => *count == sets.len(),
            SetOp::Diff => *count == 1,
        });
        let mut members = Vec::from_iter(found.into_iter().map(|(name, (score, _))| (score, name)));
        members.sort_unstable();
        members
    }
}

impl From<SortedSetReply> for ReplyFormat {
    fn from(reply: SortedSetReply) -> ReplyFormat {
        ReplyFormat::SortedSet(Box::new(reply))
    }
}

impl SortedSetReply {
    /// See [`ReplyFormat::can_probe`].
    pub fn can_probe(&self) -> bool {
        matches!(self, SortedSetReply::Combined { combination, .. }
            if combination.operation != SetOp::Union && combination.weights.len() > 1)
    }

    pub fn width(&self) -> usize {
        match self {
            SortedSetReply::Scores(count) => *count,
            SortedSetReply::RankAndScore => 2,
            SortedSetReply::Combined { known: Some(_), .. } => 0,
            SortedSetReply::Combined { combination, .. } => 2 * combination.weights.len(),
            _ => 1,
        }
    }

    pub fn reply(&self, outputs: &[Output], replies: &mut Replies) {
        let is_nested = replies.protocol == Protocol::Resp3;
        let listed = || pairs(&outputs[0]).collect::<Vec<_>>();
        match self {
            SortedSetReply::Score => score(&outputs[0], replies),
            SortedSetReply::Scores(count) => {
                replies.array(*count);
                outputs.iter().for_each(|output| score(output, replies));
            }
            SortedSetReply::RankAndScore if outputs[0] == Output::Nil => replies.nil_array(),
            SortedSetReply::RankAndScore => {
                replies.array(2);
                replies.integer(integer(&outputs[0]));
                score(&outputs[1], replies);
            }
            SortedSetReply::Count => replies.integer(integer(&outputs[0])),
            SortedSetReply::Members => list(pairs(&outputs[0]).map(|(name, _)| name), replies),
            SortedSetReply::Pairs => write_pairs(listed().into_iter(), is_nested, replies),
            SortedSetReply::FlatPairs => write_pairs(listed().into_iter(), false, replies),
            SortedSetReply::Popped(_) if pairs(&outputs[0]).next().is_none() => replies.nil_array(),
            SortedSetReply::KeyAndPair(key) => {
                let Some((member, score)) = pairs(&outputs[0]).next() else {
                    return replies.nil_array();
                };
                replies.array(3);
                replies.entry(&**key, member);
                replies.double(score);
            }
            SortedSetReply::Popped(key) => {
                replies.array(2);
                replies.bulk(&**key);
                write_pairs(listed().into_iter(), true, replies);
            }
            SortedSetReply::Combined { combination, shape, known } => {
                let members = combination.of(known.as_deref().unwrap_or(outputs)).into_iter();
                match shape {
                    Shape::Members => list(members.map(|(_, name)| name), replies),
                    Shape::Pairs => {
                        write_pairs(members.map(|(it, name)| (name, it.text())), is_nested, replies)
                    }
                    Shape::Count(limit) => {
                        replies.integer((members.len() as u64).min(*limit) as i64)
                    }
                }
            }
        }
    }

    pub fn error(reason: Reason) -> Error {
        let general = ReplyFormat::Ok.error(reason);
        match reason {
            Reason::Overflow => "ERR resulting score is not a number (NaN)".into(),
            Reason::TooLarge => format!(
                "{}; or a command on a sorted set reads over {MAX_LISTED} members, stores over \
                 {MAX_COPY_FIELDS}, pops over {MAX_REMOVED}, or both removes and leaves more than that",
                general.into_text()
            )
            .into(),
            _ => general,
        }
    }
}

/// The members in an output, with their scores.
pub fn scored(output: &Output) -> impl Iterator<Item = (&[u8], Score)> {
    pairs(output).map(|(member, text)| (member, Score::parse(text).unwrap_or(Score::ZERO)))
}

fn score(output: &Output, replies: &mut Replies) {
    match output {
        Output::String(text) => replies.double(text),
        _ => replies.nil(),
    }
}

fn write_pairs<'a>(
    pairs: impl ExactSizeIterator<Item = (&'a [u8], impl std::ops::Deref<Target = [u8]>)>,
    is_nested: bool,
    replies: &mut Replies,
) {
    replies.array(if is_nested { pairs.len() } else { 2 * pairs.len() });
    for (member, score) in pairs {
        if is_nested {
            replies.array(2);
        }
        replies.bulk(member);
        replies.double(&score);
    }
}
