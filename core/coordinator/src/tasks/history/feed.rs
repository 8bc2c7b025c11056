//! One page of the feed: asking the shards that its merger needs, and judging its cursor.

use std::{collections::BTreeSet, time::Duration};

use tallyport_model::{
    Clock, ClusterId, GroupId, Timestamp,
    control::ControlRequest,
    coverage,
    history::{
        Cursor, Fingerprints, HistoryAnswer, HistoryStatus, Partition, Position, QueryResult,
        ShardQuery, ShardReport, Start,
    },
    protocol::ToShard,
};

use super::{HistoryTask, Next, Round};
use crate::{
    context::TaskContext,
    download::Queries,
    limits::history_feed::WINDOW_BYTES_PER_NODE,
    mergers::{Merger, Pace, first_share, prompt_round},
};

/// A consumer's request, once its start has been made a cursor.
#[derive(Clone, Copy)]
pub struct Reader {
    pub cursor: Cursor,
    pub partition: Partition,
    pub start: Start,
}

impl Reader {
    fn wants_head(&self) -> bool {
        !matches!(self.start, Start::Onward(_))
    }
}

impl HistoryTask {
    /// Answers from what the reader's merger holds, or else asks for what that lacks.
    pub(super) fn take_turn(
        &mut self,
        reader: Reader,
        context: &mut TaskContext,
        clock: &mut Clock,
    ) -> Next {
        let (shards, now) = (self.slots.shard_count(), clock.now());
        let mut merger = context.mergers.take(reader.cursor, reader.partition, shards);
        if context.download.is_slow() {
            merger.close_window();
        }
        if !merger.has_page() {
            merger.raise_horizon();
        }
        let is_ready = merger.has_page() && !reader.wants_head();
        if is_ready && context.mergers.served_at != Some(now) {
            coverage::reached("feed: a page needs no shard");
            return self.serve(reader, merger, None, context, clock);
        }
        let (mut queries, expects_large) =
            if merger.has_page() { Default::default() } else { merger.scans(reader.wants_head()) };
        // Any shard may have the head. A page that is ready waits for one shard, so that a worker does
        // other work between two pages.
        let any = GroupId((reader.cursor.after.at.0 % u64::from(shards)) as u16);
        for shard in self.slots.shards().filter(|&it| reader.wants_head() || is_ready && it == any)
        {
            queries.entry(shard).or_insert(ShardQuery::Status);
        }
        context.mergers.keep(merger, context.tuning.feed_bytes, now);
        self.round = Round::Scan(reader, expects_large);
        Next::Ask(queries)
    }

    /// Moves an ordinary run from a shard's report to its merger. It is then kept even if this request
    /// waits in vain for some other shard.
    pub fn keep_run(
        &self,
        (shard, query): (GroupId, &ShardQuery),
        report: &mut ShardReport,
        context: &mut TaskContext,
    ) {
        let (shards, mergers) = (self.slots.shard_count(), &mut context.mergers);
        if let (Round::Scan(reader, _), QueryResult::Run(_)) = (&self.round, &report.result)
            && let Some(merger) = mergers.find(reader.cursor, reader.partition, shards)
        {
            let rest = ShardReport { result: QueryResult::None, epochs: Vec::new(), ..*report };
            if merger.receive(shard, query, std::mem::replace(report, rest)).is_err() {
                mergers.take(reader.cursor, reader.partition, shards);
            }
        }
    }

    pub(super) fn end_scan(
        &mut self,
        reader: Reader,
        (asked, reports): (&Queries, Vec<ShardReport>),
        took: Duration,
        context: &mut TaskContext,
        clock: &mut Clock,
    ) -> Next {
        let shards = self.slots.shard_count();
        let head = reports.iter().map(|it| it.head).max().filter(|_| reader.wants_head());
        let mut merger = context.mergers.take(reader.cursor, reader.partition, shards);
        let mut reports = asked.iter().zip(reports);
        if reports.any(|((&shard, query), report)| merger.receive(shard, query, report).is_err()) {
            return self.take_turn(reader, context, clock);
        }
        let leaders = BTreeSet::from_iter(self.slots.shards().map(|it| context.routes.leader(it)));
        let room = context.mergers.share_of(context.tuning.feed_bytes);
        let bytes = merger
            .end_round(Pace { took, max_window: room.min(WINDOW_BYTES_PER_NODE * leaders.len()) });
        let page_bytes = first_share(shards, context.download.halvings()) * usize::from(shards);
        if took <= prompt_round(shards) && bytes >= page_bytes / 4 {
            context.download.note_prompt_page();
        }
        self.serve(reader, merger, head, context, clock)
    }

    /// Makes a page, unless the reader's cursor is no good. Only then is the merger kept.
    fn serve(
        &mut self,
        Reader { cursor, partition, start }: Reader,
        mut merger: Merger,
        head: Option<Timestamp>,
        context: &mut TaskContext,
        clock: &mut Clock,
    ) -> Next {
        if merger.status().is_some_and(|it| it.retain_seconds == 0) {
            return Next::Answer(HistoryAnswer::Off);
        }
        let Some((status, pasts)) = merger.status().zip(merger.pasts()) else {
            coverage::reached("feed: a merger begins again");
            return self.take_turn(Reader { cursor, partition, start }, context, clock);
        };
        if status.is_interrupted {
            return Next::Answer(HistoryAnswer::Interrupted);
        } else if is_foreign(cursor, context.routes.cluster(), status, pasts) {
            return Next::Answer(HistoryAnswer::Foreign);
        } else if !may_be_whole(cursor, status) {
            return match start.cursor() {
                Some(_) => Next::Answer(HistoryAnswer::TooOld),
                // The oldest records were deleted between the rounds.
                None => Next::Ask(self.seek(start, partition)),
            };
        }
        let Ok(page) = merger.page(head) else { return Next::Fail };
        if page.transactions.first().is_some_and(|it| it.position.at <= status.complete_after) {
            return Next::Answer(HistoryAnswer::TooOld);
        }
        let now = clock.now();
        context.mergers.served_at = Some(now);
        if !merger.is_overfull() {
            let request_id = context.new_request_id(clock);
            for (shard, scan) in merger.scans_ahead(request_id) {
                let control = Box::new(ControlRequest::History(scan));
                context.send(shard, ToShard::Control { request_id, control }, now);
            }
            context.mergers.keep(merger, context.tuning.feed_bytes, now);
        }
        Next::Answer(HistoryAnswer::Changes(page))
    }
}

/// The cursor for a start, unless history does not go back that far.
pub fn first_cursor(
    start: Start,
    cluster: ClusterId,
    status: HistoryStatus,
    results: impl Iterator<Item = QueryResult>,
) -> Option<Cursor> {
    let (at, not_before) = match start {
        Start::After(cursor) | Start::Onward(cursor) => return Some(cursor),
        Start::Oldest => (status.complete_after, None),
        Start::Now => (status.clock, None),
        Start::Since(time) if time < status.complete_since => return None,
        Start::Since(time) => {
            let start = |it| if let QueryResult::Start(at) = it { at } else { Timestamp(0) };
            (results.map(start).min()?, Some(time))
        }
    };
    // mutant: start_passes_gap
    Some(Cursor { after: Position::end_of(at), cluster, past: 0, not_before })
}

/// Whether a cursor comes from another cluster or another past, or is ahead of every clock.
fn is_foreign(
    cursor: Cursor,
    cluster: ClusterId,
    status: HistoryStatus,
    pasts: &Fingerprints,
) -> bool {
    let after = cursor.after;
    let has_other_past = after >= Position::end_of(status.complete_after)
        // mutant: cursor_checks_past
        && ![0, Cursor::UNCHECKED_PAST].contains(&cursor.past)
        && cursor.past != pasts.at(after.at);
    // It comes from a key's history, and nothing says that the rest of its past is still here.
    let is_unproved =
        cursor.past == 0 && after != Position::end_of(after.at) && after.at > status.complete_after;
    cursor.cluster != cluster || after.at > status.clock || has_other_past || is_unproved
}

/// Whether history has all that is to follow a cursor. A start by time may lie before the position
/// from which history is whole, since the shards do not begin or delete theirs at one moment. It is
/// never moved up to there. It passes over what is too early, and fails if it meets anything else.
fn may_be_whole(cursor: Cursor, status: HistoryStatus) -> bool {
    cursor.after >= Position::end_of(status.complete_after)
        || cursor.not_before.is_some_and(|time| time >= status.complete_since)
}
