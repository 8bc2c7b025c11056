//! Measures how far compaction is behind, so that jobs of low priority can give way to it, and makes
//! compaction give way to the log while it is not behind. See journal/decisions/load-writes.md.
//!
//! A compaction of level 0 rewrites all of that level and of the next, and keeps both until it ends. So
//! the further those two have outgrown their sizes, the more space it needs and the longer it takes.
#![expect(unsafe_code, reason = "only C++ can give RocksDB another file system")]

use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, RecvTimeoutError};
use tallyport_model::{Debt, disk::DiskEvent};

use super::{BOTTOM_LEVEL, Engine, keys::Family, options::base_level_bytes};
use crate::{
    Config, Shared,
    limits::{
        config::MIB,
        debt::{
            BUSY_INTERVAL, FADING, IDLE_INTERVAL, LONGEST_PAUSE, PATIENCE, SLOW_SYNC,
            UPPER_LEVELS_DIVISOR,
        },
        options::LEVEL_ZERO_TRIGGER,
    },
};

unsafe extern "C" {
    // SAFETY: each only uses an atomic number.
    safe fn tallyport_written_bytes() -> u64;
    safe fn tallyport_pace_compactions(micros_per_mib: u32);
}

/// The families that a load can fill faster than they are compacted.
const FAMILIES: [Family; 4] = [Family::Heads, Family::Contents, Family::Leaves, Family::Receipts];

/// A family's levels.
#[derive(Default)]
struct Levels {
    files_in_first: u64,
    bytes: [u64; BOTTOM_LEVEL as usize + 1],
}

impl Levels {
    /// Reads RocksDB's table, each row of which has a level, its files and its mebibytes.
    fn parse(table: &str) -> Levels {
        let mut levels = Levels::default();
        for row in table.lines() {
            let numbers: Vec<u64> = row.split_whitespace().flat_map(str::parse).collect();
            if let [level, files, mib] = numbers[..]
                && let Some(bytes) = levels.bytes.get_mut(level as usize)
            {
                *bytes = mib * MIB;
                levels.files_in_first += if level == 0 { files } else { 0 };
            }
        }
        levels
    }

    /// How much awaits compaction beyond what sets one off, in multiples of that. `base` is the size at
    /// which level 0 is compacted, and the most that the next level is meant to have.
    fn excess(&self, base: u64) -> f32 {
        let [first, middle @ .., last] = &self.bytes;
        let next = middle.iter().copied().find(|&bytes| bytes > 0).unwrap_or(0);
        let allowed = base + last / UPPER_LEVELS_DIVISOR;
        let overflow = middle.iter().sum::<u64>().saturating_sub(allowed);
        // mutant: debt_below_level_zero
        let bytes = first + overflow.max(next.saturating_sub(base));
        let by_files = self.files_in_first as f32 / LEVEL_ZERO_TRIGGER as f32;
        ((bytes as f32 / base as f32).max(by_files) - 1.0).max(0.0)
    }
}

impl Engine {
    /// A disk that has little room is in debt sooner, since what is owed takes room while it is paid.
    fn debt(&self, config: &Config) -> Debt {
        let of_family = |family| {
            let table = self.db.property_value_cf(self.family(family), c"rocksdb.levelstats");
            let base = base_level_bytes(family, config);
            let scarcity = (2.0 * base as f32 / self.space.room() as f32).clamp(1.0, 3.0);
            scarcity * Levels::parse(&table.ok().flatten().unwrap_or_default()).excess(base)
        };
        Debt::of(FAMILIES.into_iter().map(of_family).fold(0.0, f32::max))
    }
}

/// How long a compaction pauses after each mebibyte, while the log's syncs take so long.
fn pause(sync: Duration, debt: Debt) -> Duration {
    let pause = sync.saturating_sub(SLOW_SYNC).min(LONGEST_PAUSE);
    pause.mul_f32((1.0 - 2.0 * debt.ratio()).max(0.0))
}

/// Runs until `stop`'s sender is dropped.
pub(crate) fn run(shared: &Shared, stop: &Receiver<()>) {
    let Shared { engine, config, log, notifier, space, .. } = shared;
    let (mut told, mut interval, mut delay) = (Debt::NONE, IDLE_INTERVAL, Duration::ZERO);
    // What had been written when the engine last had no debt or made headway, and when that was.
    let mut headway = (0, Instant::now());
    while stop.recv_timeout(interval) == Err(RecvTimeoutError::Timeout) {
        let (debt, written) = (engine.debt(config), tallyport_written_bytes());
        if debt == Debt::NONE || written - headway.0 >= config.write_buffer as u64 {
            headway = (written, Instant::now());
        }
        let to_tell = if headway.1.elapsed() < PATIENCE { debt } else { Debt::NONE };
        if std::mem::replace(&mut told, to_tell) != to_tell {
            notifier.notify([DiskEvent::Debt(to_tell)]);
        }
        // A write may take many intervals, so the last delay fades and does not just end.
        let latest = log.sync_delays.take_mean();
        delay = latest.unwrap_or_default().max(delay.min(4 * LONGEST_PAUSE).mul_f32(FADING));
        let pause = if space.is_full() { Duration::ZERO } else { pause(delay, debt) };
        tallyport_pace_compactions(pause.as_micros() as u32);
        let is_busy = latest.is_some() || debt > Debt::NONE || delay > SLOW_SYNC;
        interval = if is_busy { BUSY_INTERVAL } else { IDLE_INTERVAL };
    }
    tallyport_pace_compactions(0);
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Disk;

    #[test]
    fn only_what_is_beyond_the_levels_usual_sizes_is_debt() {
        let debt = |files_in_first, bytes| Debt::of(Levels { files_in_first, bytes }.excess(100)).0;
        assert_eq!(debt(7, [99, 0, 0, 0, 100, 1000, 10_000]), 0);
        assert_eq!(debt(6, [150, 0, 0, 0, 0, 50, 500]), 50);
        assert_eq!(debt(12, [10, 0, 0, 0, 0, 50, 500]), 50);
        assert_eq!(debt(2, [25, 0, 0, 0, 0, 200, 5000]), 25);
        assert_eq!(debt(0, [0, 0, 0, 0, 100, 2700, 10_000]), 100);
    }

    #[test]
    fn compaction_gives_way_to_slow_syncs_unless_it_is_behind() {
        let pause = |sync, debt| pause(Duration::from_millis(sync), Debt(debt)).as_secs_f32();
        let millis = [pause(2, 0), pause(14, 0), pause(14, 25), pause(14, 50), pause(900, 0)];
        assert_eq!(millis.map(|it| (1000.0 * it).round()), [0.0, 10.0, 5.0, 0.0, 60.0]);
    }

    #[test]
    fn the_workers_hear_of_a_debt_and_of_its_end() {
        let (dir, (sender, events)) =
            (tempfile::tempdir().unwrap(), crossbeam_channel::unbounded());
        let config = Config { reserve: Some(0), ..Config::new(dir.path(), 64 << 20, 1) };
        let deliver =
            move |_, batch: Vec<_>| batch.into_iter().for_each(|it| drop(sender.send(it)));
        let (disk, _) = Disk::open(&config, deliver).unwrap();
        let (db, heads) = (&disk.shared.engine.db, disk.shared.engine.family(Family::Heads));
        let await_debt = |wanted| {
            let next = || events.recv_timeout(Duration::from_secs(60)).unwrap();
            while !matches!(next(), DiskEvent::Debt(debt) if debt == wanted) {}
        };
        #[expect(clippy::disallowed_methods, reason = "no write fails here")]
        db.set_options_cf(heads, &[("disable_auto_compactions", "true")]).unwrap();
        for _ in 0..2 * LEVEL_ZERO_TRIGGER {
            db.put_cf(heads, "key", "value").unwrap();
            db.flush_cf(heads).unwrap();
        }
        await_debt(Debt::MOST);
        let before = tallyport_written_bytes();
        db.compact_range_cf(heads, None::<&[u8]>, None::<&[u8]>);
        await_debt(Debt::NONE);
        assert!(tallyport_written_bytes() > before);
    }
}
