//! What a node's disk costs in CPU, with rows shaped like those of the `peak` and `swap` workloads.
//!
//!     cargo run --release -p tallyport-storage --example row_cost -- peak|swap|log [COUNT] [MEMORY_MIB]

use std::{env, thread, time::Duration};

use crossbeam_channel::{Receiver, unbounded};
use fastrand::Rng;
use rustix::time::{ClockId, clock_gettime};
use tallyport_model::{
    Blob, GroupId, NodeId, ReplicaId,
    disk::*,
    rows::{Change, Changes, Query},
};
use tallyport_storage::{Config, Disk};

const GROUPS: u32 = 8;
const PLAYERS: u32 = 200_000;
const ITEMS: u32 = 40;
/// A fifth of a second at 40,000 transactions a second.
const TRADES_PER_CHECKPOINT: u32 = 8000;
const REPLICA: ReplicaId = ReplicaId(NodeId(1).0 << 16);

struct Bench {
    disk: Disk,
    events: Receiver<DiskEvent>,
    random: Rng,
    pending: Vec<Changes>,
    /// The serial numbers of each player's items.
    items: Vec<Vec<u32>>,
    index: u64,
}

fn main() {
    let mode = env::args().nth(1).unwrap_or_default();
    let number =
        |at, default| env::args().nth(at).map_or(default, |n| n.parse().expect("a number"));
    let (count, memory): (u32, u32) = (number(2, 2_000_000), number(3, 1024));
    let dir = tempfile::tempdir().unwrap();
    let (sender, events) = unbounded();
    let deliver = move |_, batch: Vec<_>| batch.into_iter().for_each(|e| drop(sender.send(e)));
    let config = Config::new(dir.path(), (memory as usize) << 20, 4);
    let (disk, _) = Disk::open(&config, deliver).unwrap();
    let pending = (0..GROUPS).map(|_| Changes::default()).collect();
    let mut bench =
        Bench { disk, events, random: Rng::with_seed(1), pending, items: Vec::new(), index: 0 };
    match mode.as_str() {
        "log" => bench.appends(count),
        mode => bench.trades(mode == "swap", count),
    }
}

impl Bench {
    fn appends(&mut self, count: u32) {
        let (terms, initial_voters) = Default::default();
        let record = ReplicaRecord {
            replica: REPLICA,
            term: 1,
            vote: None,
            commit: 0,
            terms,
            initial_voters,
            verification: Default::default(),
        };
        let body = bytes::Bytes::from(self.noise(1000));
        let (cpu, start) = (background_cpu(), seconds(ClockId::Monotonic));
        for index in 1..=u64::from(count) {
            let position = Position { term: 1, index };
            let entries = vec![Entry { position, kind: EntryKind::Rows, body: body.clone() }];
            let record = Some(record.clone());
            let append = Append {
                write: index,
                discard: Discard::Nothing,
                record: record.map(Box::new),
                commit: 0,
                entries,
            };
            self.disk
                .submit((0..GROUPS).map(|group| request(group, DiskOp::Append(append.clone()))));
            self.wait(GROUPS);
        }
        let each = |seconds: f64| seconds * 1e6 / f64::from(count);
        let (cpu, wall) = (each(background_cpu() - cpu), each(seconds(ClockId::Monotonic) - start));
        println!("a sync of {GROUPS} entries of 1 KB: {cpu:.0} µs of CPU, {wall:.0} µs in all");
    }

    fn trades(&mut self, swap: bool, count: u32) {
        self.populate(swap);
        let (start, mut reads) = (self.settle(), [Reads::default(); 3]);
        for trade in 1..=count {
            self.trade(swap, trade);
            if trade % TRADES_PER_CHECKPOINT == 0 {
                self.checkpoint();
                self.read(swap, &mut reads);
            }
        }
        let cpu = (self.settle() - start) * 1e6 / f64::from(count);
        print!("write {cpu:.1} µs a trade");
        for (name, reads) in ["no receipt", "wallet", "inventory"].into_iter().zip(reads) {
            let inline = 100.0 * reads.hits / reads.count;
            print!("; {name} {:.2} µs, {inline:.0}% inline", reads.seconds * 1e6 / reads.count);
        }
        let usage = self.disk.usage();
        println!(
            "; {} MiB disk, {} MiB memory",
            usage.engine_bytes >> 20,
            usage.memory_bytes >> 20
        );
    }

    fn populate(&mut self, swap: bool) {
        for player in 0..PLAYERS {
            self.put(player, &key(player, "wallet"), 14);
            self.put(player, &key(player, "inventory"), if swap { 2048 } else { 12 });
            let items = if swap { 0..0 } else { player * ITEMS..(player + 1) * ITEMS };
            items.clone().for_each(|item| self.put(player, &field(player, item), 48));
            self.items.push(items.collect());
            if player % 2000 == 1999 {
                self.checkpoint();
            }
        }
    }

    fn trade(&mut self, swap: bool, number: u32) {
        let (buyer, seller) = (self.player(), self.player());
        for player in [buyer, seller] {
            self.put(player, &key(player, "wallet"), 14);
            self.put(player, &key(player, "inventory"), if swap { 2048 } else { 12 });
        }
        let stock = &mut self.items[seller as usize];
        if let Some(item) = self.random.choice(0..stock.len()).map(|at| stock.swap_remove(at)) {
            let row = &field(seller, item);
            self.pending[(seller % GROUPS) as usize].push(Change::Delete { row });
            self.put(buyer, &field(buyer, item), 48);
            self.items[buyer as usize].push(item);
        }
        let receipt = self.receipt();
        self.put(buyer, &receipt, 40);
        // A ledger page records some ten trades, and is collected after five seconds.
        if number.is_multiple_of(10) {
            let page = |number: u32| [&[0, 2], &number.to_be_bytes()[..]].concat();
            self.put(number / 10, &page(number), 800);
            let old = number.saturating_sub(200_000);
            self.pending[(old / 10 % GROUPS) as usize].push(Change::Delete { row: &page(old) });
        }
    }

    /// Times the inline attempts. What they miss is loaded, so that the cache warms as in service.
    fn read(&mut self, swap: bool, reads: &mut [Reads; 3]) {
        for (kind, reads) in reads.iter_mut().enumerate() {
            let mut queries: Vec<_> = (0..400).map(|_| self.query(swap, kind)).collect();
            let (count, start) = (queries.len(), seconds(ClockId::ThreadCPUTime));
            queries.retain(|(group, query)| self.disk.try_load(*group, query).is_none());
            reads.seconds += seconds(ClockId::ThreadCPUTime) - start;
            reads.count += count as f64;
            reads.hits += (count - queries.len()) as f64;
            let misses = queries.len() as u32;
            let load =
                |(GroupId(group), query)| request(group.into(), DiskOp::Load { load: 0, query });
            self.disk.submit(queries.into_iter().map(load));
            self.wait(misses);
        }
    }

    fn query(&mut self, swap: bool, kind: usize) -> (GroupId, Query) {
        let player = self.player();
        let query = match kind {
            0 => Query::Row(Blob::new(&self.receipt())),
            1 => Query::Row(Blob::new(&key(player, "wallet"))),
            _ if swap => Query::Row(Blob::new(&key(player, "inventory"))),
            _ => Query::Prefix(Blob::new(&[key(player, "inventory"), vec![0]].concat())),
        };
        (GroupId((player % GROUPS) as u16), query)
    }

    /// Zipf 0.6.
    fn player(&mut self) -> u32 {
        (self.random.f64().powf(2.5) * f64::from(PLAYERS)) as u32
    }

    fn receipt(&mut self) -> Vec<u8> {
        // Those of IDs without a time, which cost more. See `receipt_cost` for both kinds.
        [&[2], &name(0, self.random.u16(..1 << 14), &self.noise(36))[..]].concat()
    }

    fn noise(&mut self, size: usize) -> Vec<u8> {
        let mut bytes = vec![0; size];
        self.random.fill(&mut bytes);
        bytes
    }

    fn put(&mut self, player: u32, row: &[u8], size: usize) {
        let value = &self.noise(size);
        self.pending[(player % GROUPS) as usize].push(Change::Put { row, value });
    }

    fn checkpoint(&mut self) {
        self.index += 1;
        for (group, changes) in (0..).zip(&mut self.pending) {
            let position = Position { term: 1, index: self.index };
            let applied = Applied { replica: REPLICA, position, membership: Membership::default() };
            let work = DiskOp::Checkpoint { bodies: vec![changes.take()], applied };
            self.disk.submit([request(group, work)]);
        }
        self.wait(GROUPS);
    }

    fn wait(&self, answers: u32) {
        let asked = |event: &DiskEvent| match event {
            DiskEvent::Replica { done, .. } => {
                !matches!(done, DiskCompletion::Flushed { .. } | DiskCompletion::Trim { .. })
            }
            other => panic!("{other:?}"),
        };
        self.events.iter().filter(asked).take(answers as usize).for_each(drop);
    }

    /// Waits for compaction to go quiet, and returns the CPU that writing has taken so far.
    fn settle(&self) -> f64 {
        loop {
            let before = background_cpu();
            thread::sleep(Duration::from_millis(500));
            if background_cpu() - before < 0.01 {
                return before - readers_cpu();
            }
        }
    }
}

#[derive(Clone, Copy, Default)]
struct Reads {
    seconds: f64,
    count: f64,
    hits: f64,
}

fn request(group: u32, work: DiskOp) -> DiskRequest {
    DiskRequest::Replica { group: GroupId(group as u16), replica: REPLICA, work }
}

fn name(space: u8, slot: u16, key: &[u8]) -> Vec<u8> {
    [&[space], &slot.to_be_bytes()[..], &[0, 0], &(key.len() as u16).to_be_bytes(), key].concat()
}

fn key(player: u32, what: &str) -> Vec<u8> {
    name(
        1,
        (player.wrapping_mul(0x9e37_79b9) >> 18) as u16,
        format!("{{{player}}}:{what}").as_bytes(),
    )
}

fn field(player: u32, item: u32) -> Vec<u8> {
    [key(player, "inventory"), format!("\0item:{item}").into()].concat()
}

fn seconds(clock: ClockId) -> f64 {
    let time = clock_gettime(clock);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

/// The CPU time of every thread but this one.
fn background_cpu() -> f64 {
    seconds(ClockId::ProcessCPUTime) - seconds(ClockId::ThreadCPUTime)
}

/// The CPU time of the reader threads, where the system tells it.
fn readers_cpu() -> f64 {
    let nanoseconds = |task: std::fs::DirEntry| -> Option<f64> {
        let read = |name| std::fs::read_to_string(task.path().join(name)).ok();
        read("comm").filter(|name| name.trim() == "disk-reader")?;
        read("schedstat")?.split(' ').next()?.parse().ok()
    };
    let tasks = std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    tasks.filter_map(nanoseconds).sum::<f64>() / 1e9
}
