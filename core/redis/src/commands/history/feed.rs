//! `CHANGES`, with its filter and its wait.
//!
//! Both belong to the session, which asks for pages as a client would. The cursor is still all of a
//! consumer's state, so no election, move or split can make one that waits miss a transaction.

use std::time::Duration;

use tallyport_model::{
    Instant,
    history::{
        Cursor, FeedPage, HistoryAnswer, HistoryRequest, Partition, Position, Start, Transaction,
    },
    request::{Answer, Request},
    step::UnixMillis,
};

use super::BAD_CURSOR;
use crate::{
    api::Call,
    client::{Awaited, Client},
    error::{Result, SYNTAX},
    glob::Pattern,
    limits::MAX_FEED_PATTERNS,
    resp::{Arguments, integer},
    session::blocked::UNBLOCKED,
};

/// The pause between two looks is this fraction of the wait so far, up to the longest.
const PAUSE_DIVISOR: u32 = 8;
const LONGEST_PAUSE: Duration = Duration::from_millis(50);
/// It is at least this long for each consumer that waits on the node, since a look asks every shard.
const PAUSE_PER_CONSUMER: Duration = Duration::from_millis(5);
/// With more shards than this, that grows in proportion.
const FEW_SHARDS: u32 = 100;

/// A `CHANGES` that is unanswered.
pub struct Consumer {
    partition: Partition,
    patterns: Vec<Pattern>,
    pattern_bytes: usize,
    /// Set while it may ask for another page.
    timeout: Option<Duration>,
    /// The latest page, if one has come with nothing to show.
    empty_page: Option<FeedPage>,
    /// It does not pause until it has come this far.
    goal: Option<Position>,
    /// Whether its reply is to have a head.
    wants_head: bool,
    since: Option<Instant>,
    state: State,
    is_unblocked_with_error: bool,
}

#[derive(Clone, Copy)]
enum State {
    Looking,
    Behind,
    CaughtUp,
    Asleep { until: Instant },
}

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
    fn request(&self, start: Start) -> Request {
        Request::History(Box::new(HistoryRequest::Changes(start, self.partition)))
    }

    fn wants(&self, transaction: &Transaction) -> bool {
        let matches =
            |it: &Pattern| transaction.keys.iter().any(|changed| it.matches(&changed.key));
        transaction.is_visible() && (self.patterns.is_empty() || self.patterns.iter().any(matches))
    }

    pub fn memory(&self) -> usize {
        size_of::<Consumer>() + self.pattern_bytes
    }

    pub fn has_found_nothing(&self) -> bool {
        self.empty_page.is_some()
    }

    /// Makes its next answer its last, and says whether it would have waited.
    pub fn unblock(&mut self, with_error: bool) -> bool {
        self.is_unblocked_with_error |= with_error && self.timeout.is_some();
        self.timeout.take().is_some()
    }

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

    /// Asks for the next page if that is due, and otherwise returns when it will be. `consumers` are
    /// waiting on this node.
    pub fn review(
        &mut self,
        call: &mut Option<Call>,
        consumers: usize,
        now: Instant,
    ) -> Option<Instant> {
        let &FeedPage { next: cursor, shards, .. } = self.empty_page.as_ref()?;
        let least = PAUSE_PER_CONSUMER * u32::from(shards).max(FEW_SHARDS) / FEW_SHARDS;
        let waited = now - *self.since.get_or_insert(now);
        self.timeout.take_if(|timeout| *timeout <= waited);
        let left = self.timeout.map_or(Duration::ZERO, |timeout| timeout - waited);
        let pause = (waited / PAUSE_DIVISOR).min(LONGEST_PAUSE);
        let until = match self.state {
            State::Looking => return None,
            State::Behind => now,
            State::CaughtUp => now + pause.max(least * consumers as u32).min(left),
            State::Asleep { until } => until,
        };
        if now < until && !left.is_zero() {
            self.state = State::Asleep { until };
            return Some(until);
        }
        self.state = State::Looking;
        let start = if self.goal.is_some() { Start::Onward } else { Start::After };
        *call = Some(Call::Request(self.request(start(cursor))));
        None
    }
}
