//! `CHANGES`, with its filter and its wait.
//!
//! Both belong to the session, which asks for pages as a client would. The cursor is still all of a
//! consumer's state, so no election, move or split can make one that waits miss a transaction.

use std::time::Duration;

use tallyport_model::{
    history::{Cursor, HistoryAnswer, Partition, Start},
    request::Answer,
    step::UnixMillis,
};

use super::BAD_CURSOR;
use crate::{
    client::{
        Awaited, Client,
        consumer::{Consumer, State},
    },
    error::{Result, SYNTAX, UNBLOCKED},
    glob::Pattern,
    limits::MAX_FEED_PATTERNS,
    resp::{Arguments, integer},
};

pub fn changes(client: &mut Client, arguments: Arguments) -> Result {
    let (mut start, mut partition, mut patterns, mut timeout) =
        (None, Partition::WHOLE, Vec::new(), None);
    let (mut words, mut wants_head) = (arguments.iter(), true);
    while let Some(option) = words.next() {
        let mut operand = || words.next().ok_or(SYNTAX);
        match (&option.to_ascii_lowercase()[..], start) {
            (b"after", None) => {
                start = Some(Start::After(Cursor::parse(operand()?).ok_or(BAD_CURSOR)?));
            }
            (b"since", None) => start = Some(Start::Since(parse_time(operand()?)?)),
            (b"now", None) => start = Some(Start::Now),
            (b"part", _) => partition = parse_partition(operand()?, operand()?)?,
            (b"match", _) if patterns.len() == MAX_FEED_PATTERNS => {
                return Err(
                    format!("ERR too many patterns: the limit is {MAX_FEED_PATTERNS}").into()
                );
            }
            (b"match", _) => patterns.push(operand()?),
            (b"block", _) => timeout = Some(parse_timeout(operand()?)?),
            (b"nohead", _) => wants_head = false,
            _ => return Err(SYNTAX.into()),
        }
    }
    let consumer = Consumer {
        partition,
        pattern_bytes: patterns.iter().copied().map(Pattern::memory_for).sum(),
        patterns: patterns.into_iter().map(Pattern::new).collect::<Result<_>>()?,
        timeout,
        empty_page: None,
        goal: None,
        wants_head,
        since: None,
        state: State::Looking,
        is_unblocked_with_error: false,
    };
    let start = match start {
        Some(Start::After(cursor)) if !wants_head => Start::Onward(cursor),
        start => start.unwrap_or(Start::Oldest),
    };
    client.request(consumer.request(start), Awaited::Changes(Box::new(consumer)))
}

fn parse_timeout(text: &[u8]) -> Result<Duration> {
    match integer(text).map_err(|_| "ERR timeout is not an integer or out of range")? {
        ..0 => Err("ERR timeout is negative".into()),
        0 => Ok(Duration::MAX),
        millis => Ok(Duration::from_millis(millis as u64)),
    }
}

fn parse_time(text: &[u8]) -> Result<UnixMillis> {
    let time = str::from_utf8(text).ok().and_then(|text| text.parse::<jiff::Timestamp>().ok());
    let time = time.map(jiff::Timestamp::as_millisecond).or_else(|| integer(text).ok());
    Ok(time.ok_or("ERR invalid time: write it as 2027-01-01T10:00:00Z, or in Unix milliseconds")?)
}

pub fn parse_partition(index: &[u8], count: &[u8]) -> Result<Partition> {
    match (integer(index)?.try_into(), integer(count)?.try_into()) {
        (Ok(index), Ok(count @ 1..)) if index <= count => Ok(Partition { index, count }),
        _ => Err("ERR invalid part: number the N parts from 0 to N-1, or from 1 to N".into()),
    }
}

impl Consumer {
    /// Replies, or leaves the client waiting.
    pub fn resume(mut self: Box<Self>, client: &mut Client, mut answer: Answer) -> Result {
        if self.is_unblocked_with_error {
            return Err(UNBLOCKED.into());
        }
        if let Answer::History(found) = &mut answer
            && let HistoryAnswer::Changes(page) = &mut **found
        {
            page.transactions.retain(|it| self.wants(it));
            // Under steady writes the feed never reaches the head of the same page.
            let head = self.goal.or(page.head);
            page.head = head.map(|it| it.max(page.next.after)).filter(|_| self.wants_head);
            if page.transactions.is_empty() && self.timeout.is_some() {
                let goal = head.filter(|&it| page.next.after < it);
                let has_moved =
                    self.empty_page.as_ref().is_none_or(|it| it.next.after < page.next.after);
                let is_behind = goal.is_some() || head.is_none();
                self.state = if is_behind && has_moved { State::Behind } else { State::CaughtUp };
                (self.goal, self.empty_page) = (goal, Some(page.clone()));
                client.awaited = Some(Awaited::Changes(self));
                return Ok(());
            }
        } else if matches!(answer, Answer::Overloaded | Answer::Unavailable | Answer::Unknown)
            && let Some(page) = self.empty_page
        {
            // A client that began with `NOW` has no other cursor from which to try again.
            answer = Answer::History(Box::new(HistoryAnswer::Changes(page)));
        }
        super::reply(client, None, answer)
    }
}
