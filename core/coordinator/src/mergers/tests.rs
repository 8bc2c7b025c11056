//! Mergers against shards that are only lists of records.

use std::time::Duration;

use tallyport_model::{
    Blob, ClusterId, Timestamp, codec,
    history::{
        Epoch, HistoryStatus, KeyChanges, Position, QueryResult, Run, ShardQuery, ShardReport,
        Transaction,
    },
};

use super::*;
use crate::download::Queries;

const PACE: Pace = Pace { took: Duration::ZERO, max_window: 8 << 20 };
const WHOLE: Partition = Partition::WHOLE;

struct Shards {
    records: Vec<Vec<(Position, Vec<u8>)>>,
    epoch: u64,
    scans: usize,
    records_sent: usize,
}

fn position(number: usize) -> Position {
    Position { at: Timestamp(10_000 * number as u64), tag: 1 }
}

fn start() -> Cursor {
    Cursor::new(ClusterId(1), Position::end_of(Timestamp(0)))
}

impl Shards {
    /// Every transaction writes to the first shard, and to two others.
    fn new(shards: usize, transactions: usize) -> Shards {
        let mut records = vec![Vec::new(); shards];
        for number in 1..=transactions {
            for shard in [0, 1 + number % (shards - 1), 1 + (number + 1) % (shards - 1)] {
                let key = Blob::new(&[shard as u8; 100]);
                let keys = vec![KeyChanges { key, changes: Vec::new(), expiry: None, previous: 0 }];
                let part = Transaction { position: position(number), time: 0, receipt: None, keys };
                records[shard].push((part.position, codec::encode(&part)));
            }
        }
        Shards { records, epoch: 7, scans: 0, records_sent: 0 }
    }

    fn answer(&mut self, asked: &Queries) -> Vec<ShardReport> {
        let head = position(1 << 30);
        let report = |(shard, query): (&GroupId, &ShardQuery)| {
            let &ShardQuery::Scan { after, max_bytes, .. } = query else { panic!("{query:?}") };
            let all = &self.records[usize::from(shard.0)];
            let (mut records, mut run) = (Vec::new(), Run { through: head, ..Run::default() });
            for (position, record) in &all[all.partition_point(|it| it.0 <= after)..] {
                if records.len() + record.len() > max_bytes as usize {
                    (run.through, run.next_bytes) = (position.previous(), record.len() as u32);
                    break;
                }
                codec::put_bytes(record, &mut records);
                self.records_sent += 1;
            }
            self.scans += 1;
            ShardReport {
                status: HistoryStatus::default(),
                result: QueryResult::Run(Run { records: Blob::new(&records), ..run }),
                head: head.at,
                epochs: vec![Epoch { id: self.epoch, through: head.at, seals: 1 }],
            }
        };
        asked.iter().map(report).collect()
    }

    fn fill(&mut self, merger: &mut Merger) -> Result<(), merger::Diverged> {
        let (asked, _) = merger.scans(false);
        self.deliver(&asked, merger)
    }

    fn deliver(&mut self, asked: &Queries, merger: &mut Merger) -> Result<(), merger::Diverged> {
        for ((&shard, query), report) in asked.iter().zip(self.answer(asked)) {
            merger.receive(shard, query, report)?;
        }
        merger.end_round(PACE);
        Ok(())
    }

    /// Checks that the merger gives so many whole transactions in order, and returns how many pages it took.
    fn read(&mut self, merger: &mut Merger, transactions: usize) -> usize {
        let (mut shown, mut pages) = (0, 0);
        while shown < transactions {
            assert!(merger.has_page() || self.fill(merger).is_ok());
            assert!(merger.memory() < 2 * PACE.max_window);
            for transaction in merger.page(None).unwrap().transactions {
                shown += 1;
                assert_eq!((transaction.position, transaction.keys.len()), (position(shown), 3));
            }
            pages += 1;
        }
        pages
    }
}

#[test]
fn each_record_is_sent_once_and_most_pages_need_few_shards_though_one_is_far_busier() {
    let mut shards = Shards::new(500, 200_000);
    let pages = shards.read(&mut Merger::new(start(), WHOLE, 500), 200_000);
    assert_eq!(shards.records_sent, 3 * 200_000);
    assert!(shards.scans < pages * 500 / 10, "{} scans for {pages} pages", shards.scans);
}

/// Reads 200,000 transactions, while each scan ahead is answered so many pages later. Returns how many
/// rounds it had to wait for.
fn rounds_with_delay(pages: usize) -> usize {
    let (mut shards, mut mergers) = (Shards::new(50, 200_000), Mergers::default());
    let (mut cursor, mut shown, mut rounds, mut late) = (start(), 0, 0, Vec::new());
    while shown < 200_000 {
        let mut merger = mergers.take(cursor, WHOLE, 50);
        merger.raise_horizon();
        if !merger.has_page() {
            assert!(shards.fill(&mut merger).is_ok());
            rounds += 1;
        }
        let page = merger.page(None).unwrap();
        for transaction in page.transactions {
            shown += 1;
            assert_eq!((transaction.position, transaction.keys.len()), (position(shown), 3));
        }
        let id = RequestId { issued_at: Timestamp(late.len() as u64), incarnation: 1 };
        late.push((id, merger.scans_ahead(id)));
        assert!(merger.memory() < PACE.max_window * 3 / 2);
        mergers.keep(merger, usize::MAX, Instant(0));
        if let Some((id, asked)) = late.iter().nth_back(pages) {
            for (&shard, report) in asked.keys().zip(shards.answer(asked)) {
                mergers.receive_ahead(shard, *id, ControlResponse::History(report.into()));
            }
        }
        cursor = page.next;
    }
    rounds
}

#[test]
fn streams_go_on_between_pages_and_a_run_that_comes_too_late_repeats_nothing() {
    assert!(rounds_with_delay(0) < 10);
    assert!(rounds_with_delay(5) > 10);
}

#[test]
fn reports_that_come_twice_repeat_nothing() {
    let (mut shards, mut merger) = (Shards::new(4, 5000), Merger::new(start(), WHOLE, 4));
    let (asked, _) = merger.scans(false);
    (0..2).for_each(|_| assert!(shards.deliver(&asked, &mut merger).is_ok()));
    shards.read(&mut merger, 5000);
}

#[test]
fn a_stream_does_not_go_on_in_another_past() {
    let (mut shards, mut merger) = (Shards::new(4, 5000), Merger::new(start(), WHOLE, 4));
    assert!(shards.fill(&mut merger).is_ok());
    while merger.has_page() {
        merger.page(None).unwrap();
    }
    shards.epoch += 1;
    assert!(shards.fill(&mut merger).is_err());
}

#[test]
fn a_merger_serves_only_its_own_part_and_only_while_no_shard_splits() {
    let has_page = |partition, shards| {
        let (mut mergers, mut merger) = (Mergers::default(), Merger::new(start(), WHOLE, 4));
        assert!(Shards::new(4, 10).fill(&mut merger).is_ok());
        mergers.keep(merger, 1 << 20, Instant(0));
        mergers.take(start(), partition, shards).has_page()
    };
    let half = Partition { index: 0, count: 2 };
    assert_eq!([has_page(WHOLE, 4), has_page(half, 4), has_page(WHOLE, 5)], [true, false, false]);
}

#[test]
fn mergers_stay_within_their_room_and_go_when_their_consumers_do() {
    let mut mergers = Mergers::default();
    for count in 1..50 {
        let mut merger = Merger::new(start(), Partition { index: 0, count }, 4);
        assert!(Shards::new(4, 5000).fill(&mut merger).is_ok());
        mergers.keep(merger, 1 << 20, Instant(0));
        assert!((1..=1 << 20).contains(&mergers.memory()));
    }
    mergers.expire(mergers.deadline().unwrap());
    assert_eq!((mergers.memory(), mergers.deadline()), (0, None));
}

#[test]
fn when_two_mergers_meet_the_one_that_has_asked_gets_the_answers() {
    let (mut shards, mut mergers) = (Shards::new(5, 10), Mergers::default());
    for _ in 0..2 {
        mergers.keep(Merger::new(start(), WHOLE, 5), usize::MAX, Instant::default());
    }
    let mut asker = mergers.take(start(), WHOLE, 5);
    assert!(shards.fill(&mut asker).is_ok() && asker.has_page());
    mergers.keep(asker, usize::MAX, Instant::default());
    assert!(mergers.find(start(), WHOLE, 5).is_some_and(|it| it.has_page()));
    assert!(mergers.take(start(), WHOLE, 5).has_page());
}
