//! What the engine of one replica spends on a trade as trades pile up, with rows like those of `peak`.
//!
//!     cargo run --profile timing -p tallyport-storage --example engine_cost -- [WORD...]
//!
//! `history` adds the change log, and `untimed` gives the IDs no time. `trades=N`, `players=N`, `items=N`,
//! `groups=N` and `memory=MIB` set the size. `whole` logs each inventory as one row, and `leader` reads every group
//! in place of a third. The memory is the node's, and the engine is flushed as its log would ask.

use std::{collections::BTreeMap, env, fs, sync::mpsc, thread, time::Duration};

use bytes::Bytes;
use fastrand::Rng;
use tallyport_model::{
    Blob, GroupId, NodeId, ReplicaId,
    disk::*,
    rows::{Change, Changes, Query},
};
use tallyport_storage::{Config, Disk};

const TRADES_PER_MILLISECOND: u64 = 30;
const TRADES_PER_ENTRY: u64 = 16;
const TRADES_PER_CHECKPOINT: u64 = 200 * TRADES_PER_MILLISECOND;
/// An ID reaches its shard up to so many milliseconds after it was made.
const MOST_DELAY: u64 = 50;
const REPORTS: u64 = 4;
const REPLICA: ReplicaId = ReplicaId(NodeId(1).0 << 16);

#[derive(Default)]
struct Shard {
    entry: Changes,
    entries: Vec<Bytes>,
    /// The rows that the next entry deletes, and the page of history that this one ends with.
    intents: Vec<Vec<u8>>,
    page: Vec<u8>,
    /// How many transaction records it has had.
    records: u64,
}

struct Bench {
    disk: Disk,
    events: mpsc::Receiver<DiskEvent>,
    random: Rng,
    shards: Vec<Shard>,
    /// The serial numbers of each player's items.
    items: Vec<Vec<u64>>,
    has_history: bool,
    is_timed: bool,
    is_whole: bool,
    led_one_in: usize,
    logged: u64,
    trades: u64,
    index: u64,
    /// The bytes that may yet be logged before a flush, and how many that is after one.
    unlogged: u64,
    log_room: u64,
    /// How many new IDs were looked for, and how many of those had to read a file.
    lookups: [u64; 2],
}

fn main() {
    let has = |word: &str| env::args().any(|it| it == word);
    let number = |name: &str, default: u64| {
        let value = env::args().find_map(|it| it.strip_prefix(name)?.parse().ok());
        value.unwrap_or(default)
    };
    let dir = tempfile::tempdir().unwrap();
    let config = Config::new(dir.path(), (number("memory=", 2048) as usize * 3 / 8) << 20, 2);
    let (sender, events) = mpsc::channel();
    let deliver = move |_, batch: Vec<_>| batch.into_iter().for_each(|it| drop(sender.send(it)));
    let mut bench = Bench {
        disk: Disk::open(&config, deliver).unwrap().0,
        events,
        random: Rng::with_seed(1),
        shards: (0..number("groups=", 12)).map(|_| Shard::default()).collect(),
        items: Vec::new(),
        has_history: has("history"),
        is_timed: !has("untimed"),
        is_whole: has("whole"),
        led_one_in: if has("leader") { 1 } else { 3 },
        logged: 0,
        trades: 0,
        index: 0,
        unlogged: config.log_budget / 2,
        log_room: config.log_budget / 2,
        lookups: [0; 2],
    };
    bench.populate(number("players=", 100_000), number("items=", 40));
    let loaded = settle();
    let (written, stored) =
        (loaded.values().map(|it| it[1]).sum::<u64>(), bench.disk.usage().engine_bytes);
    println!(
        "the load logged {} MB, wrote {} and stored {}",
        bench.logged / 1_000_000,
        written / 1_000_000,
        stored / 1_000_000
    );
    bench.logged = 0;
    let trades = number("trades=", 6_000_000);
    let start = loaded;
    let mut last = start.clone();
    for _ in 0..REPORTS {
        (0..trades / REPORTS).for_each(|_| bench.trade());
        let now = settle();
        report(&format!("to {}", bench.trades), &last, &now, trades / REPORTS);
        last = now;
    }
    report("in all", &start, &last, trades);
    let ([lookups, reads], stored) = (bench.lookups, bench.disk.usage().engine_bytes >> 20);
    println!("{stored} MiB stored; {reads} of {lookups} new IDs read a file");
    println!("{} bytes logged a trade", bench.logged / trades);
    bench.flush();
    bench.read("a wallet", |player| Query::Row(Blob::new(&key(player, "wallet"))));
    let stem = |player| Blob::new(&[key(player, "inventory"), vec![0]].concat());
    bench.read("an inventory", |player| Query::Fields(stem(player)));
}

impl Bench {
    fn populate(&mut self, players: u64, items: u64) {
        for player in 0..players {
            self.put_heads(player);
            self.items.push((player * items..(player + 1) * items).collect());
            (player * items..(player + 1) * items).for_each(|item| self.give(player, item));
            self.put_whole(player);
            if (player + 1).is_multiple_of(80_000_u64.div_ceil(items)) {
                self.checkpoint();
            }
        }
        self.checkpoint();
        self.flush();
    }

    fn trade(&mut self) {
        self.trades += 1;
        let (buyer, seller, id) = (self.player(), self.player(), self.id());
        for participant in [seller, self.trades] {
            let row =
                [&[0, 1][..], &self.trades.to_be_bytes(), &participant.to_be_bytes()].concat();
            let (value, shard) = (&self.noise(140), self.shard(participant));
            shard.entry.push(Change::Create { row: &row, value });
            shard.intents.push(row);
        }
        [buyer, seller].into_iter().for_each(|player| self.put_heads(player));
        let stock = &mut self.items[seller as usize];
        if let Some(item) = self.random.choice(0..stock.len()).map(|at| stock.swap_remove(at)) {
            if !self.is_whole {
                self.shard(seller).entry.push(Change::Delete { row: &field(seller, item) });
            }
            self.give(buyer, item);
            self.items[buyer as usize].push(item);
            [buyer, seller].into_iter().for_each(|player| self.put_whole(player));
        }
        let value = &[&self.trades.to_be_bytes()[..], &self.noise(8), &[1, 0, 0, 0, 0]].concat();
        self.shard(buyer).entry.push(Change::Put { row: &id, value });
        self.record(buyer);
        for player in [buyer, seller].into_iter().filter(|_| self.has_history).collect::<Vec<_>>() {
            let parts = [key(player, "wallet"), key(player, "inventory"), self.noise(40)];
            let record = [&parts.concat()[..], &id[id.len() / 2..], value, &[0; 30]].concat();
            self.shard(player).page.extend(record);
        }
        if self.trades.is_multiple_of(TRADES_PER_ENTRY) {
            self.end_entries();
        }
        if self.trades.is_multiple_of(TRADES_PER_CHECKPOINT) {
            self.checkpoint();
            (0..self.groups())
                .step_by(self.led_one_in)
                .for_each(|group| self.look_for_new_id(group));
        }
    }

    /// A page of the record table takes four trades, and is dropped a second later.
    fn record(&mut self, player: u64) {
        let (groups, value, shard) = (self.groups(), &self.noise(160), self.shard(player));
        let page = |number: u64| [&[0, 2][..], &(number / 4).to_be_bytes()].concat();
        shard.records += 1;
        if shard.records.is_multiple_of(4) {
            shard.entry.push(Change::Create { row: &page(shard.records), value });
            let old = shard.records.saturating_sub(1000 * TRADES_PER_MILLISECOND / groups);
            shard.entry.push(Change::Delete { row: &page(old) });
        }
    }

    fn end_entries(&mut self) {
        let now = self.now();
        for shard in &mut self.shards {
            if !shard.page.is_empty() {
                let name = [now / 8, now, self.trades].map(u64::to_be_bytes);
                let row = &[&[4], name.as_flattened()].concat();
                shard.entry.push(Change::Put { row, value: &std::mem::take(&mut shard.page) });
            }
            shard.entries.extend((shard.entry.size() > 0).then(|| shard.entry.take()));
            shard.intents.drain(..).for_each(|row| shard.entry.push(Change::Delete { row: &row }));
        }
    }

    fn checkpoint(&mut self) {
        self.end_entries();
        self.index += 1;
        for group in 0..self.groups() {
            let bodies = std::mem::take(&mut self.shard(group).entries);
            let bytes = bodies.iter().map(Bytes::len).sum::<usize>();
            self.logged += bytes as u64;
            self.unlogged = self.unlogged.saturating_sub(bytes as u64);
            self.submit(group, DiskOp::Checkpoint { bodies, applied: self.applied() });
        }
        self.wait(self.groups());
        if self.unlogged == 0 {
            self.flush();
        }
    }

    fn flush(&mut self) {
        self.unlogged = self.log_room;
        self.submit(0, DiskOp::Install { chunks: 0, applied: self.applied() });
        self.wait(1);
    }

    /// Reports the time that a query takes, on this thread if it can be answered here.
    fn read(&mut self, label: &str, query: impl Fn(u64) -> Query) {
        let (before, mut handed_over) = (settle(), 0);
        let reads = 4_000_000
            / self.items.iter().map(Vec::len).sum::<usize>().div_ceil(self.items.len()) as u64;
        for _ in 0..reads {
            let player = self.player();
            let (group, query) = (player % self.groups(), query(player));
            if self.disk.try_load(GroupId(group as u16), &query).is_none() {
                self.submit(group, DiskOp::Load { load: 0, query });
                self.wait(1);
                handed_over += 1;
            }
        }
        let time = |spent: &Spent| spent.values().map(|it| it[0]).sum::<u64>();
        let each = (time(&spent()) - time(&before)) as f64 / reads as f64 / 1000.0;
        println!("{label}: {each:.1} µs, and {}% went to a reader", 100 * handed_over / reads);
    }

    fn look_for_new_id(&mut self, group: u64) {
        let query = Query::Row(Blob::new(&self.id()));
        self.lookups[0] += 1;
        if self.disk.try_load(GroupId(group as u16), &query).is_none() {
            self.lookups[1] += 1;
            self.submit(group, DiskOp::Load { load: 0, query });
            self.wait(1);
        }
    }

    fn put_heads(&mut self, player: u64) {
        for what in ["wallet", "inventory"] {
            let value = &[&self.trades.to_be_bytes()[..], &self.noise(5)].concat();
            self.shard(player).entry.push(Change::Put { row: &key(player, what), value });
        }
    }

    fn put_whole(&mut self, player: u64) {
        if self.is_whole {
            let value = &self.noise(41 * self.items[player as usize].len());
            let row = &[key(player, "inventory"), vec![0, 0]].concat();
            self.shard(player).entry.push(Change::Put { row, value });
        }
    }

    fn give(&mut self, player: u64, item: u64) {
        if self.is_whole {
            return;
        }
        let value = &self.noise(24);
        self.shard(player).entry.push(Change::Create { row: &field(player, item), value });
    }

    /// The name of a new receipt.
    fn id(&mut self) -> Vec<u8> {
        let time = self.now() - self.random.u64(..MOST_DELAY);
        let (player, uuid) = (self.player(), self.random.u128(..1 << 80));
        let id = format!("{{p{player}}}{time:012x}----{uuid:020x}");
        let place = [&self.noise(4)[..], &(id.len() as u16).to_be_bytes(), id.as_bytes()].concat();
        match self.is_timed {
            true => [&[2, 1], &time.to_be_bytes()[2..], &place].concat(),
            false => [&[2, 0], &place[..]].concat(),
        }
    }

    fn now(&self) -> u64 {
        1_700_000_000_000 + self.trades / TRADES_PER_MILLISECOND
    }

    /// Zipf 0.6.
    fn player(&mut self) -> u64 {
        (self.random.f64().powf(2.5) * self.items.len() as f64) as u64
    }

    fn shard(&mut self, player: u64) -> &mut Shard {
        let group = player % self.groups();
        &mut self.shards[group as usize]
    }

    fn groups(&self) -> u64 {
        self.shards.len() as u64
    }

    fn noise(&mut self, size: usize) -> Vec<u8> {
        let mut bytes = vec![0; size];
        self.random.fill(&mut bytes);
        bytes
    }

    fn applied(&self) -> Applied {
        let position = Position { term: 1, index: self.index };
        Applied { replica: REPLICA, position, membership: Membership::default() }
    }

    fn submit(&self, group: u64, work: DiskOp) {
        self.disk.submit([DiskRequest::Replica {
            group: GroupId(group as u16),
            replica: REPLICA,
            work,
        }]);
    }

    fn wait(&self, answers: u64) {
        let is_answer = |event: &DiskEvent| match event {
            DiskEvent::Replica { done, .. } => !matches!(done, DiskCompletion::Flushed { .. }),
            other => panic!("{other:?}"),
        };
        self.events.iter().filter(is_answer).take(answers as usize).for_each(drop);
    }
}

fn key(player: u64, what: &str) -> Vec<u8> {
    let key = format!("{what}:{{p{player}}}");
    let slot = (player as u32).wrapping_mul(0x9e37_79b9) >> 18;
    let cursor = slot << 18 | xxhash_rust::xxh3::xxh3_64(key.as_bytes()) as u32 >> 14;
    [&[1], &cursor.to_be_bytes()[..], &(key.len() as u16).to_be_bytes(), key.as_bytes()].concat()
}

fn field(player: u64, item: u64) -> Vec<u8> {
    let place = (item as u32).wrapping_mul(0x9e37_79b9).to_be_bytes();
    [&key(player, "inventory")[..], &[0], &place, format!("item:{item}").as_bytes()].concat()
}

/// For each name of a thread, the nanoseconds that they have run and the bytes that they have written.
type Spent = BTreeMap<String, [u64; 2]>;

fn spent() -> Spent {
    let mut spent = Spent::new();
    for task in fs::read_dir("/proc/self/task").unwrap().flatten() {
        let read = |name| fs::read_to_string(task.path().join(name)).unwrap();
        let word =
            |name, at| read(name).split_whitespace().nth(at).unwrap().parse::<u64>().unwrap();
        let name = read("comm").trim().to_owned();
        let sums = spent.entry(name).or_default();
        *sums = [sums[0] + word("schedstat", 0), sums[1] + word("io", 3)];
    }
    spent
}

/// Waits for compaction to go quiet.
fn settle() -> Spent {
    let time = |spent: &Spent| spent.values().map(|it| it[0]).sum::<u64>();
    loop {
        let before = spent();
        thread::sleep(Duration::from_millis(300));
        if time(&spent()) - time(&before) < 5_000_000 {
            return before;
        }
    }
}

fn report(label: &str, before: &Spent, after: &Spent, trades: u64) {
    let (mut line, mut all) = (String::new(), [0.0; 2]);
    let is_disks = |name: &str| name.starts_with("disk-") || name.starts_with("rocksdb");
    for (name, now) in after.iter().filter(|it| is_disks(it.0)) {
        let each = |at: usize| (now[at] - before[name][at]) as f64 / trades as f64;
        all = [all[0] + each(0), all[1] + each(1)];
        if each(0) >= 20.0 {
            line += &format!("; {name} {:.2}", each(0) / 1000.0);
        }
    }
    println!("{label}: {:.2} µs and {:.0} bytes a trade{line}", all[0] / 1000.0, all[1]);
}
