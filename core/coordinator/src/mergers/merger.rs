//! One consumer's streams of records, one from each shard, and their merge into whole transactions.
//!
//! A shard's stream has all of its records up to some position. Pages go as far as the lowest of those,
//! the *horizon*, and what lies beyond it is kept. Only when the horizon has been reached are shards asked
//! for more, and only those that will soon run out. Each goes on from where its own stream ends, so
//! it does not matter who leads it by then.
//!
//! The streams together may hold a *window* of bytes. That starts at one page, and grows while the shards
//! have more to give and give it promptly. So a consumer that is behind costs a shard one request for
//! each window, and not for each page. At the full window, a stream that runs low is continued while the
//! pages go on, so the consumer seldom waits for a shard.

use std::{cmp::Reverse, collections::BinaryHeap, time::Duration};

use tallyport_model::{
    Blob, GroupId, Timestamp,
    codec::{self, Malformed},
    coverage,
    history::{
        self, Cursor, Epoch, FeedPage, Fingerprints, HistoryStatus, MAX_RUN_BYTES, Partition,
        Position, QueryResult, Run, Selection, ShardQuery, ShardReport, TimeBucket, Transaction,
    },
    protocol::RequestId,
};

use crate::{
    download::Queries,
    limits::merger::{ASKED_PAGE, GROWTH, LEAST_SHARE, LOW_DIVISOR, PAGE_BYTES, PROMPT_ROUND},
};

/// What each of so many shards may return to a new merger, whose pages are halved so many times.
pub fn first_share(shards: u16, halvings: u32) -> usize {
    ((PAGE_BYTES.get() >> halvings) / usize::from(shards)).max(LEAST_SHARE.get())
}

/// How long a round among so many shards may take, and still show that their links have room.
pub fn prompt_round(shards: u16) -> Duration {
    PROMPT_ROUND.0 + PROMPT_ROUND.1 * shards.into()
}

/// How a round went, and how large the window may become.
#[derive(Clone, Copy)]
pub struct Pace {
    /// Until nearly all of the shards had answered. The last few say nothing of the links.
    pub took: Duration,
    pub max_window: usize,
}

pub struct Merger {
    /// Where its last page ended.
    cursor: Cursor,
    partition: Partition,
    streams: Vec<Stream>,
    /// The next position of each stream that has records, and its place among them.
    fronts: BinaryHeap<Reverse<(Position, u16)>>,
    /// The parts of a transaction that was too large for a window.
    large: Vec<Transaction>,
    /// The bytes that the streams hold.
    held: usize,
    window: usize,
    /// Whether that has grown as far as it may.
    is_wide: bool,
    /// No stream ends before this.
    horizon: Position,
    /// All that the shards have said of their history, combined.
    status: Option<HistoryStatus>,
    /// It is `None` until every stream has begun.
    pasts: Option<Fingerprints>,
    /// How many bytes have come in this round, and whether any shard had more.
    round: (usize, bool),
}

#[derive(Default, Clone)]
struct Stream {
    /// A [`Run`]'s records, and how many of its bytes have been merged.
    records: Blob,
    merged: usize,
    /// The shard has no other record up to here.
    through: Position,
    /// See [`Run::next_bytes`].
    next_bytes: usize,
    /// How many bytes its last run had, and how many nanoseconds of commits that covered.
    last_run: (usize, u64),
    /// Those that cover the stream.
    epochs: Vec<Epoch>,
    /// Whether it has had a run, and whether it has been asked for one since its last.
    is_begun: bool,
    is_awaited: bool,
    /// The ID of a scan from `through` for which no request waits.
    asked_ahead: Option<RequestId>,
}

/// A shard's report does not follow from its earlier ones.
pub struct Diverged;

impl Merger {
    pub fn new(cursor: Cursor, partition: Partition, shards: u16) -> Merger {
        let stream = Stream { through: cursor.after, ..Stream::default() };
        Merger {
            cursor,
            partition,
            streams: vec![stream; shards.into()],
            fronts: BinaryHeap::new(),
            large: Vec::new(),
            held: 0,
            window: 0,
            is_wide: false,
            horizon: cursor.after,
            status: None,
            pasts: None,
            round: (0, false),
        }
    }

    pub fn is_at(&self, cursor: Cursor, partition: Partition) -> bool {
        // mutant: merger_has_one_part
        self.cursor == cursor && self.partition == partition
    }

    pub fn has_met(&self, other: &Merger) -> bool {
        self.is_at(other.cursor, other.partition)
    }

    pub fn shards(&self) -> u16 {
        self.streams.len() as u16
    }

    pub fn memory(&self) -> usize {
        self.held + size_of_val(&*self.streams)
    }

    pub fn window(&self) -> usize {
        self.window.max(self.first_window())
    }

    pub fn has_grown(&self) -> bool {
        self.window > self.first_window()
    }

    fn first_window(&self) -> usize {
        first_share(self.shards(), 0) * self.streams.len()
    }

    /// Its links have turned out to be slow.
    pub fn close_window(&mut self) {
        (self.window, self.is_wide) = (0, false);
    }

    /// Whether it can go on without asking any shard.
    pub fn has_page(&self) -> bool {
        self.horizon > self.cursor.after
    }

    /// Whether it holds records that no window allows for.
    pub fn is_overfull(&self) -> bool {
        !self.large.is_empty()
    }

    pub fn status(&self) -> Option<HistoryStatus> {
        self.status
    }

    pub fn pasts(&self) -> Option<&Fingerprints> {
        self.pasts.as_ref()
    }

    /// How many bytes each stream may be sent at once.
    fn shares(&self) -> impl Fn(&Stream) -> usize + use<> {
        let (window, shards, partition) = (self.window(), self.shards(), self.partition);
        let (has_grown, rates) =
            (self.has_grown(), self.streams.iter().map(|it| it.rate(partition)));
        let rates = rates.sum::<f64>().max(f64::MIN_POSITIVE);
        move |stream| {
            // Its link may be slower than the others'.
            if !has_grown || stream.is_awaited {
                return first_share(shards, 0);
            }
            // A busy shard would otherwise run out long before the rest.
            let earned = window as f64 * stream.rate(partition) / rates;
            let even = window / usize::from(shards);
            even.midpoint(earned as usize).clamp(LEAST_SHARE.get(), MAX_RUN_BYTES)
        }
    }

    /// Once its window is as wide as it may be, the scans for the streams that are running low and are known
    /// to have more. No request waits for them, and one that is lost is only missed when its stream is dry.
    pub fn scans_ahead(&mut self, request_id: RequestId) -> Queries {
        if !self.is_wide {
            return Queries::new();
        }
        let (share, selection) = (self.shares(), Selection::Ahead(self.partition));
        let scan = |(shard, stream): (u16, &mut Stream)| {
            let share = (stream.next_bytes > 0 && !stream.is_awaited).then(|| share(stream))?;
            if stream.next_bytes > share || stream.unmerged().len() > share / LOW_DIVISOR {
                return None;
            }
            (stream.is_awaited, stream.asked_ahead) = (true, Some(request_id));
            let (after, selection) = (stream.through, selection.clone());
            Some((GroupId(shard), ShardQuery::Scan { after, selection, max_bytes: share as u32 }))
        };
        (0..).zip(&mut self.streams).filter_map(scan).collect()
    }

    /// The scan that is to continue a shard's stream, if it was asked ahead under this ID.
    pub fn asked_ahead(&self, shard: GroupId, request_id: RequestId) -> Option<ShardQuery> {
        let stream = self.streams.get(usize::from(shard.0))?;
        let (after, selection) = (stream.through, Selection::Ahead(self.partition));
        (stream.asked_ahead == Some(request_id)).then_some(ShardQuery::Scan {
            after,
            selection,
            max_bytes: 0,
        })
    }

    /// The scans that it needs in order to go on, and whether it has cause to expect a large record.
    /// If `asks_all`, no shard that has room is spared.
    pub fn scans(&mut self, asks_all: bool) -> (Queries, bool) {
        let (after, partition, has_grown) = (self.cursor.after, self.partition, self.has_grown());
        let share = self.shares();
        let dry = || self.streams.iter().filter(|it| it.through <= after);
        // A large record may come in pieces, or twice, so nothing else is fetched beside it.
        let is_blocked = dry().any(|it| it.next_bytes > share(it));
        let is_doubtful = !has_grown || dry().any(|it| it.is_awaited);
        let span = dry().map(|it| it.last_run.1).min().unwrap_or_default();
        let soon = Timestamp(after.at.0.saturating_add(span / 2));

        let scan = |(shard, stream): (u16, &mut Stream)| {
            let room = share(stream).saturating_sub(stream.unmerged().len());
            let is_due = !is_blocked
                && stream.asked_ahead.is_none()
                && (asks_all || stream.through.at <= soon);
            let selection = match stream.through <= after {
                true => Selection::Partition(partition),
                false if is_due && room >= stream.next_bytes.max(share(stream) / 4) => {
                    coverage::reached("feed: a shard is asked ahead of its consumer");
                    Selection::Ahead(partition)
                }
                false => return None,
            };
            stream.is_awaited = true;
            let max_bytes = room as u32;
            Some((GroupId(shard), ShardQuery::Scan { after: stream.through, selection, max_bytes }))
        };
        ((0..).zip(&mut self.streams).filter_map(scan).collect(), is_blocked || is_doubtful)
    }

    /// Takes a shard's report as it comes, whether or not it was this merger that asked.
    pub fn receive(
        &mut self,
        shard: GroupId,
        query: &ShardQuery,
        report: ShardReport,
    ) -> Result<(), Diverged> {
        self.status = Some(self.status.map_or(report.status, |it| it.and(report.status)));
        let stream = &mut self.streams[usize::from(shard.0)];
        // mutant: stream_goes_on_from_its_end
        if !matches!(query, ShardQuery::Scan { after, .. } if *after == stream.through) {
            return Ok(());
        }
        let run = match report.result {
            QueryResult::Run(run) => run,
            QueryResult::Records { records, through }
            | QueryResult::Abridged { records, through, .. } => {
                self.large.extend(records.into_iter().map(|record| record.part));
                Run { through, ..Run::default() }
            }
            _ => return Ok(()),
        };
        stream.extend_epochs(report.epochs, self.cursor.after.at)?;
        self.round = (self.round.0 + run.records.len(), self.round.1 || run.next_bytes > 0);
        let was_empty = stream.unmerged().is_empty();
        self.held -= stream.records.len();
        stream.extend(run);
        self.held += stream.records.len();
        if was_empty && let Some(front) = stream.front().map_err(|_| Diverged)? {
            self.fronts.push(Reverse((front, shard.0)));
        }
        Ok(())
    }

    /// Lets its pages go as far as its streams now do.
    pub fn raise_horizon(&mut self) {
        // mutant: feed_lowest_shard
        self.horizon = self.streams.iter().map(|it| it.through).min().unwrap_or(self.horizon);
        let is_whole = self.streams.iter().all(|it| it.is_begun);
        self.pasts =
            is_whole.then(|| Fingerprints::new(self.streams.iter().map(|it| &it.epochs[..])));
    }

    /// Sizes its window, and returns how many bytes have come since the last round.
    pub fn end_round(&mut self, Pace { took, max_window }: Pace) -> usize {
        self.raise_horizon();
        let ((bytes, has_more), prompt) =
            (std::mem::take(&mut self.round), prompt_round(self.shards()));
        if took > 2 * prompt {
            self.window /= 2;
        } else if has_more && took <= prompt {
            self.window = self.window() * GROWTH;
        }
        let widest = max_window.min(MAX_RUN_BYTES * self.streams.len());
        self.window = self.window.min(widest);
        self.is_wide = self.has_grown() && self.window == widest;
        bytes
    }

    /// The length as text of what it has of the transaction at this position, if that comes next.
    pub fn text_bytes_at(&self, position: Position) -> usize {
        self.streams.iter().map(|it| history::text_bytes_at(it.unmerged(), position)).sum()
    }

    /// Merges the next page. It has a `head` if every shard has just been asked for its own.
    pub fn page(&mut self, head: Option<Timestamp>) -> Result<FeedPage, Malformed> {
        let mut room = PAGE_BYTES.get();
        if head.is_some() {
            room = (ASKED_PAGE.0 * self.streams.len()).clamp(room, ASKED_PAGE.1 * room);
        }
        let mut end = self.horizon;
        let mut parts = Vec::from_iter(self.large.extract_if(.., |it| it.position <= end));
        if let Some(last) = parts.iter().map(|it| it.position).max() {
            end = last;
        }
        while let Some(mut top) = self.fronts.peek_mut().filter(|it| it.0.0 <= end) {
            let stream = &mut self.streams[usize::from(top.0.1)];
            let (part, bytes) = stream.take()?;
            // A record names a key once, but a line of text does so for every field.
            room = room.saturating_sub(bytes.max(part.text_bytes() / 2));
            if room == 0 {
                coverage::reached("feed: a merger keeps records for the next page");
                end = part.position;
            }
            parts.push(part);
            match stream.front()? {
                Some(front) => top.0.0 = front,
                None => {
                    self.held -= std::mem::take(&mut stream.records).len();
                    stream.merged = 0;
                    std::collections::binary_heap::PeekMut::pop(top);
                }
            }
        }

        let mut transactions = history::merge(parts);
        if let Some(time) = self.cursor.not_before {
            transactions.drain(..transactions.iter().take_while(|it| it.time < time).count());
        }
        let not_before = self.cursor.not_before.filter(|_| transactions.is_empty());
        let pasts = self.pasts.clone().unwrap_or_default();
        self.cursor = Cursor { after: end, past: pasts.at(end.at), not_before, ..self.cursor };
        let head = head.map(|head| Position::end_of(head).max(end));
        Ok(FeedPage { transactions, next: self.cursor, head, pasts, shards: self.shards() })
    }
}

impl Stream {
    fn unmerged(&self) -> &[u8] {
        &self.records[self.merged..]
    }

    fn front(&self) -> Result<Option<Position>, Malformed> {
        let rest = self.unmerged();
        (!rest.is_empty()).then(|| codec::take(&mut Run::take_record(&mut { rest })?)).transpose()
    }

    /// Decodes the next record, and says how long it was.
    fn take(&mut self) -> Result<(Transaction, usize), Malformed> {
        let mut rest = self.unmerged();
        let mut record = Run::take_record(&mut rest)?;
        let (bytes, part) = (record.len(), codec::take(&mut record)?);
        self.merged = self.records.len() - rest.len();
        Ok((part, bytes))
    }

    /// Its bytes for each nanosecond, lately.
    fn rate(&self, partition: Partition) -> f64 {
        let least = TimeBucket(partition.count.into()).before().0;
        self.last_run.0 as f64 / self.last_run.1.max(least).max(1) as f64
    }

    fn extend(&mut self, Run { records, through, next_bytes }: Run) {
        let through = through.max(self.through);
        self.last_run = (records.len(), through.at.0 - self.through.at.0);
        self.records = match self.unmerged() {
            [] => records,
            rest => Blob::new(&[rest, &records].concat()),
        };
        (self.merged, self.through, self.next_bytes) = (0, through, next_bytes as usize);
        (self.is_begun, self.is_awaited) = (true, false);
        // mutant: late_run_is_ignored
        self.asked_ahead = None;
    }

    /// Takes the epochs from the stream's end on, and forgets those from before `first`.
    fn extend_epochs(&mut self, later: Vec<Epoch>, first: Timestamp) -> Result<(), Diverged> {
        let ended = self.epochs.partition_point(|it| it.through < self.through.at);
        // mutant: stream_has_one_past
        if self.epochs.get(ended).zip(later.first()).is_some_and(|(old, new)| old.id != new.id) {
            return Err(Diverged);
        }
        self.epochs.truncate(ended);
        self.epochs.retain(|it| it.through >= first);
        self.epochs.extend(later);
        Ok(())
    }
}
