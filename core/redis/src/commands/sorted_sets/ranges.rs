//! The commands on the members between two ranks, two scores or two names.

use tallyport_model::collections::{
    OrderedKind, SortedSet,
    sorted_set::{Cut, End, Score, SortedSetStep, Span},
};

use super::{ask, members_reply, replace, value};
use crate::{
    error::{Result, SYNTAX},
    limits::MAX_KEY_BYTES,
    plan::Plan,
    reply::{self, ReplyFormat, SortedSetReply},
    resp::{Arguments, integer},
};

/// What the two ends of a range are.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum By {
    Rank,
    Score,
    Name,
}

impl By {
    fn span(self, low: &[u8], high: &[u8]) -> Result<Span> {
        let (cuts, error) = match self {
            By::Rank => return Ok(Span::Ranks(integer(low)?, integer(high)?)),
            By::Score => (
                score_cut(low, End::Lowest).zip(score_cut(high, End::Highest)),
                "ERR min or max is not a float",
            ),
            By::Name => (
                name_cut(low, End::Lowest).zip(name_cut(high, End::Highest)),
                "ERR min or max not valid string range item",
            ),
        };
        Ok(cuts.map(|(low, high)| Span::Between(low, high)).ok_or(error)?)
    }
}

fn score_cut(text: &[u8], end: End) -> Option<Cut> {
    let excluded = text.strip_prefix(b"(");
    let score = Score::parse_bound(excluded.unwrap_or(text))?;
    let is_above = excluded.is_some() == (end == End::Lowest);
    Some(if is_above { Cut::AboveScore(score) } else { Cut::BelowScore(score) })
}

fn name_cut(text: &[u8], end: End) -> Option<Cut> {
    match text {
        b"-" => Some(Cut::At(End::Lowest)),
        b"+" => Some(Cut::At(End::Highest)),
        [bracket @ (b'(' | b'['), name @ ..] => {
            // No member is long enough for more bytes to matter.
            let name = name[..name.len().min(MAX_KEY_BYTES + 1)].into();
            let is_above = (*bracket == b'(') == (end == End::Lowest);
            Some(if is_above { Cut::AboveName(name) } else { Cut::BelowName(name) })
        }
        _ => None,
    }
}

/// The step for two ends and the options after them, and whether scores were asked for. The older
/// commands have a `fixed` kind of range and direction.
fn parse(
    fixed: Option<(By, End)>,
    is_stored: bool,
    words: Arguments,
) -> Result<(SortedSetStep, bool)> {
    let (mut by, mut from) = fixed.unzip();
    let (mut options, mut with_scores, mut offset, mut limit) = (words.skip(2), false, 0, -1);
    while let Some(option) = options.get(0) {
        options = options.skip(1);
        match &option.to_ascii_lowercase()[..] {
            b"withscores" if !is_stored => with_scores = true,
            b"limit" if options.len() >= 2 => {
                (offset, limit) = (integer(&options[0])?, integer(&options[1])?);
                options = options.skip(2);
            }
            b"rev" if from.is_none() => from = Some(End::Highest),
            b"byscore" if by.is_none() => by = Some(By::Score),
            b"bylex" if by.is_none() => by = Some(By::Name),
            _ => return Err(SYNTAX.into()),
        }
    }
    let (by, from) = (by.unwrap_or(By::Rank), from.unwrap_or(End::Lowest));
    if by == By::Rank && limit != -1 {
        let fault = "LIMIT is only supported in combination with either BYSCORE or BYLEX";
        return Err(format!("{SYNTAX}, {fault}").into());
    }
    if by == By::Name && with_scores {
        return Err(format!("{SYNTAX}, WITHSCORES not supported in combination with BYLEX").into());
    }
    let (span, offset) = match (by, from) {
        (By::Rank, _) => (by.span(&words[0], &words[1])?, 0),
        (_, End::Lowest) => (by.span(&words[0], &words[1])?, offset),
        (_, End::Highest) => (by.span(&words[1], &words[0])?, offset),
    };
    // A negative offset passes over every member, and a negative limit is none.
    let [offset, limit] = [offset, limit].map(|number| number.try_into().unwrap_or(u64::MAX));
    let step =
        SortedSetStep::List { span, from, offset, limit, with_scores: with_scores || is_stored };
    Ok((step, with_scores))
}

pub fn list(
    fixed: Option<(By, End)>,
    arguments: Arguments,
    plan: &mut Plan,
) -> Result<ReplyFormat> {
    let (step, with_scores) = parse(fixed, false, arguments.skip(1))?;
    ask(&arguments[0], step, plan)?;
    Ok(members_reply(with_scores))
}

pub fn store_range(arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    let (step, _) = parse(None, true, arguments.skip(2))?;
    let found = plan.consult(vec![(&arguments[1], SortedSet::op(&step))])?;
    if reply::failure(&found).is_some() {
        // The request will fail, and a block's later commands must not see it half done.
        return Ok(ReplyFormat::Integer(0));
    }
    let members = reply::scored(&found[0]).map(|(member, score)| (score, member.into()));
    replace(&arguments[0], members.collect(), plan)
}

pub fn count(by: By, arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    value(&arguments[0], SortedSetStep::Count(by.span(&arguments[1], &arguments[2])?), plan)
}

pub fn remove_span(by: By, arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    ask(&arguments[0], SortedSetStep::RemoveSpan(by.span(&arguments[1], &arguments[2])?), plan)?;
    Ok(SortedSetReply::Count.into())
}
