//! Requests about history, each as a few rounds of a [broadcast](super::broadcast).
//!
//! | request | rounds |
//! |---|---|
//! | `Configure` | Learn every clock, change the setting, and raise every clock above its start. |
//! | `Changes` | Find the start, unless a cursor gives it. Then scan the shards that its [merger](crate::mergers) needs, if any. |
//! | `Key` | Walk the key's records. Then follow their peers to the rest of each transaction, and ask every shard for its epochs. |

mod feed;
mod lineage;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tallyport_model::{
    Clock, ClusterId, GroupId, Slot, SlotMap, Timestamp,
    control::ControlResponse,
    coverage,
    history::{
        self, ChangeRecord, Fingerprints, HistoryAnswer, HistoryRequest, HistoryStatus, KeyCursor,
        KeyQuery, Partition, Position, QueryResult, Selection, ShardQuery, ShardReport, Start,
        Transaction,
    },
};

use self::feed::Reader;
use crate::{
    context::TaskContext,
    download::Queries,
    limits::history::{KEY_BYTES, KEY_SHARDS, LEAST_SHARD_BYTES},
    mergers::first_share,
};

/// What a task does after a round.
pub enum Next {
    Ask(Queries),
    Answer(HistoryAnswer),
    /// A shard has sent what cannot be read.
    Fail,
}

pub struct HistoryTask {
    pub request: HistoryRequest,
    slots: SlotMap,
    round: Round,
    /// Whether it may have changed a shard's settings.
    pub may_have_effect: bool,
    /// Whether this round repeats the last, with room for old values.
    is_repeat: bool,
}

/// The round that is in flight.
enum Round {
    /// The clocks, before this retention period is set.
    Clocks(u32),
    Configure,
    Status,
    Seek(Start, Partition),
    /// A page of the feed waits for its permit, and no shard has been asked.
    Turn(Reader),
    /// With whether its merger has cause to expect a large record.
    Scan(Reader, bool),
    /// This shard walks its records of the key, after those that have held the key since.
    Walk(KeyQuery, GroupId, lineage::Walks),
    Gather(Box<Gather>),
    /// A page of a key's history is ready, but for the fingerprints in its cursors.
    Epochs(Vec<Transaction>, Option<KeyCursor>, ClusterId),
}

/// The transactions on one page of a key's history, while their records are being collected.
struct Gather {
    /// Newest first. Each has the position of its transaction.
    cursors: Vec<KeyCursor>,
    /// Where the next page begins, unless this is the last.
    next: Option<KeyCursor>,
    /// The shards that are known to have records of each transaction, and whether they were asked.
    sources: BTreeMap<(GroupId, Position), bool>,
    parts: Vec<Transaction>,
}

impl HistoryTask {
    pub fn start(request: HistoryRequest, slots: &SlotMap) -> (HistoryTask, Queries) {
        let mut task = HistoryTask {
            request: request.clone(),
            slots: slots.clone(),
            round: Round::Status,
            may_have_effect: false,
            is_repeat: false,
        };
        let queries = match request {
            HistoryRequest::Configure(it) => task.ask_all(Round::Clocks(it), ShardQuery::Status),
            HistoryRequest::Status => task.ask_all(Round::Status, ShardQuery::Status),
            HistoryRequest::Changes(start, partition) => task.seek(start, partition),
            HistoryRequest::Key(query) => {
                let shard = slots.owner_of_key(&query.key);
                task.round = Round::Walk(query.clone(), shard, Default::default());
                Queries::from([(shard, ShardQuery::Key(query))])
            }
        };
        (task, queries)
    }

    /// Whether this round is for a page of records. The walk along a key's chain is not, since it
    /// returns only positions, and others must not queue behind its wait for the key's intents.
    pub fn reads_records(&self) -> bool {
        matches!(self.round, Round::Seek(..) | Round::Scan(..) | Round::Gather(_))
    }

    /// Whether this round is for a page of the feed, which waits for no intent.
    pub fn scans_feed(&self) -> bool {
        matches!(self.round, Round::Scan(..))
    }

    /// Whether this round may bring a large record. The feed has one only at the very next position,
    /// and the page before it ends within a timestamp.
    pub fn may_be_large(&self) -> bool {
        match self.round {
            Round::Scan(Reader { cursor, .. }, is_expected) => {
                is_expected && cursor.after != Position::end_of(cursor.after.at)
            }
            Round::Gather(_) => true,
            _ => false,
        }
    }

    /// Whether it needs its permit before it knows whom to ask.
    pub fn awaits_turn(&self) -> bool {
        matches!(self.round, Round::Turn(_))
    }

    /// If this round begins a page of the feed, and pages are halved so many times, makes it that small.
    pub fn size_page(&self, queries: &mut Queries, halvings: u32) {
        let share = first_share(self.slots.shard_count(), halvings) as u32;
        let is_sized = halvings > 0 && self.scans_feed() && !self.is_repeat;
        for query in queries.values_mut().filter(|_| is_sized) {
            if let ShardQuery::Scan { max_bytes, .. } = query {
                *max_bytes = share.min(*max_bytes);
            }
        }
    }

    /// The memory of the records that it has kept from earlier rounds.
    pub fn memory(&self) -> usize {
        match &self.round {
            Round::Gather(gather) => gather.parts.iter().map(Transaction::memory).sum(),
            Round::Epochs(transactions, ..) => transactions.iter().map(Transaction::memory).sum(),
            _ => 0,
        }
    }

    /// What can be answered without this round. A key's history needs only the shards that hold it.
    pub fn fallback(&self) -> Option<HistoryAnswer> {
        let Round::Epochs(transactions, next, cluster) = &self.round else { return None };
        let cursors = (*cluster, Fingerprints::default());
        Some(HistoryAnswer::Key(transactions.clone(), next.clone(), cursors))
    }

    /// Takes the reports of all the shards that were `asked`, in a round that `took` so long.
    pub fn advance(
        &mut self,
        asked: &Queries,
        responses: impl Iterator<Item = ControlResponse>,
        took: Duration,
        context: &mut TaskContext,
        clock: &mut Clock,
    ) -> Next {
        let report = |response| match response {
            ControlResponse::History(report) => *report,
            _ => ShardReport {
                status: HistoryStatus::default(),
                result: QueryResult::None,
                head: Timestamp(0),
                epochs: Vec::new(),
            },
        };
        let reports: Vec<_> = responses.map(report).collect();
        let again = self.ask_for_old_values(asked, &reports, context);
        self.is_repeat = again.is_some();
        if let Some(again) = again {
            return Next::Ask(again);
        }
        let status =
            reports.iter().map(|it| it.status).reduce(HistoryStatus::and).unwrap_or_default();
        // The ID of the next round then raises every shard's clock to the highest.
        clock.observe(status.clock);
        match self.round {
            Round::Turn(reader) => return self.take_turn(reader, context, clock),
            Round::Scan(reader, _) => {
                return self.end_scan(reader, (asked, reports), took, context, clock);
            }
            _ => {}
        }
        let cluster = context.routes.cluster();
        let pasts = Fingerprints::new(reports.iter().map(|it| &it.epochs[..]));
        let mut results = reports.into_iter().map(|report| report.result);
        match std::mem::replace(&mut self.round, Round::Status) {
            Round::Clocks(seconds) => {
                self.may_have_effect = true;
                Next::Ask(self.ask_all(Round::Configure, ShardQuery::Configure(seconds)))
            }
            Round::Configure => Next::Ask(self.ask_all(Round::Status, ShardQuery::Status)),
            Round::Status => Next::Answer(HistoryAnswer::Status(status)),
            Round::Epochs(transactions, next, _) => {
                Next::Answer(HistoryAnswer::Key(transactions, next, (cluster, pasts)))
            }
            _ if status.retain_seconds == 0 => Next::Answer(HistoryAnswer::Off),
            Round::Seek(..) if status.is_interrupted => Next::Answer(HistoryAnswer::Interrupted),
            Round::Seek(start, partition) => {
                match feed::first_cursor(start, cluster, status, results) {
                    Some(cursor) => {
                        self.take_turn(Reader { cursor, partition, start }, context, clock)
                    }
                    None => Next::Answer(HistoryAnswer::TooOld),
                }
            }
            Round::Turn(_) | Round::Scan(..) => unreachable!("these have been dealt with"),
            Round::Walk(query, shard, mut walks) => {
                let earlier = walks.add(&query, results.next().unwrap_or(QueryResult::None));
                if let Some((earlier, split)) = earlier.zip(self.slots.origin(shard)) {
                    self.round = Round::Walk(query, split.parent, walks);
                    return Next::Ask(Queries::from([(split.parent, ShardQuery::Key(earlier))]));
                }
                let gather = Gather::new(&query, walks, &self.slots);
                self.gather(Box::new(gather), cluster)
            }
            Round::Gather(mut gather) => {
                gather.receive(results, status.kept_after, &self.slots);
                self.gather(gather, cluster)
            }
        }
    }

    /// Repeats a round in which shards left out old values, if there is room for all of those.
    /// Otherwise a transaction goes without them, since no consumer could get past it.
    fn ask_for_old_values(
        &self,
        asked: &Queries,
        reports: &[ShardReport],
        context: &mut TaskContext,
    ) -> Option<Queries> {
        // A shard abridges only what it has at the very next position.
        let position = reports.iter().find_map(|report| match &report.result {
            QueryResult::Abridged { records, .. } => Some(records.first()?.part.position),
            _ => None,
        })?;
        let room = context.tuning.max_reply_bytes;
        let held = |gather: &Gather| gather.parts.iter().map(Transaction::text_bytes).sum();
        let (mut needed, room) = match &self.round {
            // The page is halved instead.
            Round::Gather(gather) if gather.cursors.len() > 1 => (held(gather), room / 8),
            Round::Gather(gather) => (held(gather), room),
            Round::Scan(it, _) => {
                let merger =
                    context.mergers.find(it.cursor, it.partition, self.slots.shard_count());
                (merger.map_or(0, |it| it.text_bytes_at(position)), room)
            }
            _ => (0, room),
        };
        let mut again = asked.clone();
        for (query, report) in again.values_mut().zip(reports) {
            needed += match (&report.result, query) {
                (
                    QueryResult::Abridged { max_bytes: whole, text_bytes, .. },
                    ShardQuery::Scan { max_bytes, .. },
                ) => {
                    *max_bytes = *whole;
                    *text_bytes as usize
                }
                (QueryResult::Records { records, .. }, _) => {
                    records.iter().map(|it| it.part.text_bytes()).sum()
                }
                (QueryResult::Run(run), _) => history::text_bytes_at(&run.records, position),
                _ => 0,
            };
        }
        coverage::reached("history: a shard leaves out old values");
        (needed <= room).then_some(again)
    }

    fn ask_all(&mut self, round: Round, query: ShardQuery) -> Queries {
        self.round = round;
        self.slots.shards().map(|shard| (shard, query.clone())).collect()
    }

    fn seek(&mut self, start: Start, partition: Partition) -> Queries {
        let query = match start {
            Start::After(cursor) | Start::Onward(cursor) => {
                self.round = Round::Turn(Reader { cursor, partition, start });
                return Queries::new();
            }
            Start::Since(time) => ShardQuery::Seek(time),
            Start::Oldest | Start::Now => ShardQuery::Status,
        };
        self.ask_all(Round::Seek(start, partition), query)
    }

    fn gather(&mut self, gather: Box<Gather>, cluster: ClusterId) -> Next {
        let queries = gather.queries();
        if queries.is_empty() {
            let (transactions, next) = gather.finish();
            let Some((newest, oldest)) = transactions.first().zip(transactions.last()) else {
                let cursors = (cluster, Fingerprints::default());
                return Next::Answer(HistoryAnswer::Key(transactions, next, cursors));
            };
            let query = ShardQuery::Epochs(oldest.position.at, newest.position.at);
            return Next::Ask(self.ask_all(Round::Epochs(transactions, next, cluster), query));
        }
        self.round = Round::Gather(gather);
        Next::Ask(queries)
    }
}

/// The memory of the records in a shard's response.
pub fn memory_of(response: &ControlResponse) -> usize {
    let ControlResponse::History(report) = response else { return 0 };
    match &report.result {
        QueryResult::Run(run) => run.records.len(),
        QueryResult::Records { records, .. } | QueryResult::Abridged { records, .. } => {
            records.iter().map(|record| record.part.memory()).sum()
        }
        _ => 0,
    }
}

fn records_of(result: QueryResult) -> (Vec<ChangeRecord>, Position) {
    match result {
        QueryResult::Records { records, through }
        | QueryResult::Abridged { records, through, .. } => (records, through),
        _ => Default::default(),
    }
}

impl Gather {
    fn new(query: &KeyQuery, walks: lineage::Walks, slots: &SlotMap) -> Gather {
        let (found, resume) = walks.finish(query.count.into());
        let mut sources = BTreeMap::new();
        for (cursor, peers) in &found {
            let named = peers.iter().copied().chain([Slot::of(&query.key)]);
            // A record stays with the shard that made it, which may since have split.
            let shards = named.flat_map(|slot| slots.lineage(slots.owner(slot)));
            sources.extend(shards.map(|shard| ((shard, cursor.before), false)));
        }
        let cursors: Vec<_> = found.into_iter().map(|(cursor, _)| cursor).collect();
        let next =
            cursors.last().filter(|_| cursors.len() >= query.count.into()).cloned().or(resume);
        Gather { cursors, next, sources, parts: Vec::new() }
    }

    /// Asks each shard for the records that it has not been asked for yet.
    fn queries(&self) -> Queries {
        let mut wanted: BTreeMap<GroupId, Vec<Position>> = BTreeMap::new();
        for (&(shard, position), _) in self.sources.iter().filter(|(_, was_asked)| !**was_asked) {
            wanted.entry(shard).or_default().push(position);
        }
        let share = (KEY_BYTES.get() * KEY_SHARDS / wanted.len().max(KEY_SHARDS))
            .max(LEAST_SHARD_BYTES.get());
        let scan = |positions: Vec<Position>| ShardQuery::Scan {
            after: positions[0].previous(),
            selection: Selection::Only(positions),
            max_bytes: share as u32,
        };
        wanted.into_iter().map(|(shard, positions)| (shard, scan(positions))).collect()
    }

    fn receive(
        &mut self,
        results: impl Iterator<Item = QueryResult>,
        kept_after: Timestamp,
        slots: &SlotMap,
    ) {
        let (mut peers, mut is_cut_short) = (BTreeSet::new(), false);
        for (shard, result) in self.queries().into_keys().zip(results) {
            // A transaction loses its old values only if they do not fit on a page of its own.
            let (records, through) = match result {
                QueryResult::Abridged { .. } if self.cursors.len() > 1 => Default::default(),
                result => records_of(result),
            };
            let own = self.sources.iter_mut().filter(|((source, _), _)| *source == shard);
            for ((_, position), was_asked) in own.filter(|(_, was_asked)| !**was_asked) {
                *was_asked = *position <= through;
                is_cut_short |= !*was_asked;
            }
            for ChangeRecord { part, peers: named, .. } in records {
                let shards = named.into_iter().flat_map(|slot| slots.lineage(slots.owner(slot)));
                peers.extend(shards.map(|shard| (shard, part.position)));
                self.parts.push(part);
            }
        }
        peers.into_iter().for_each(|source| _ = self.sources.entry(source).or_insert(false));

        // History ends at the first transaction of which some shard may no longer have its part.
        let whole = self.cursors.iter().take_while(|it| it.before.at > kept_after).count();
        if whole < self.cursors.len() {
            self.keep_newest(whole, false);
        } else if is_cut_short && whole > 1 {
            coverage::reached("history: a page of a key's history is halved");
            self.keep_newest(whole / 2, true);
        }
    }

    fn keep_newest(&mut self, count: usize, has_more: bool) {
        let dropped = self.cursors[count].before;
        self.cursors.truncate(count);
        self.next = self.cursors.last().filter(|_| has_more).cloned();
        self.sources.retain(|(_, position), _| *position > dropped);
        self.parts.retain(|part| part.position > dropped);
    }

    fn finish(self) -> (Vec<Transaction>, Option<KeyCursor>) {
        let mut transactions = history::merge(self.parts);
        transactions.reverse();
        (transactions, self.next)
    }
}
