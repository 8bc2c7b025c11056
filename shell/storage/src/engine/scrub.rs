//! Reads every row once in each period, so that damage to data which nobody reads is found while the
//! other replicas are still sound.
//!
//! RocksDB checks each block and each large value that it reads. A replica whose rows fail is reported
//! as it is after any read, and the cluster rebuilds it. The pace follows from the engine's size, and the
//! place is kept in the file `SCRUB`, so that restarts do not keep a pass from ending.
//! Each pass ends by [opening the files afresh](super::reopen).
//! See journal/decisions/scrub.md.

use std::{
    fs,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Instant,
};

use crossbeam_channel::{Receiver, RecvTimeoutError};
use rocksdb::{Range, ReadOptions};
use serde::{Deserialize, Serialize};
use tallyport_model::{GroupId, codec};

use super::{
    Engine,
    keys::{self, Family},
    leaves,
};
use crate::{
    Config,
    error::DiskError,
    fs_util::{checksummed, verified},
    layout::SCRUB,
    limits::{
        engine_scrub::{LEAST_VOTERS_TO_REBUILD, PIECE_BYTES, REST, SAVE_INTERVAL, TICK},
        options::COMPRESSED_BLOB_BYTES,
    },
    notifier::Notifier,
};

/// What the scrub has done since the disk was opened.
#[derive(Default)]
pub(crate) struct Counters {
    pub bytes: AtomicU64,
    pub passes: AtomicU64,
}

/// The next row to read.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Place {
    group: u16,
    /// An index into [`Family::ALL`].
    family: u8,
    name: Vec<u8>,
}

#[cfg(test)]
tallyport_golden::stored_types!(Place);

struct Scrubber<'a> {
    engine: &'a Engine,
    notifier: &'a Notifier,
    config: &'a Config,
    place: Place,
    /// The name of the last table that this pass has opened afresh.
    reopened: String,
    has_unreadable_rows: bool,
}

/// What one iterator has read.
#[derive(Default)]
struct Piece {
    /// The size of the rows' whole names and values.
    bytes: usize,
    /// About the least that they take in the files. To count more would make a pass outlast its period.
    stored: usize,
    /// The name of the next row, if there is one.
    next: Option<Vec<u8>>,
}

/// Runs until `stop`'s sender is dropped. The period is not zero.
pub(crate) fn run(engine: &Engine, config: &Config, notifier: &Notifier, stop: &Receiver<()>) {
    let sleep = |time| stop.recv_timeout(time) == Err(RecvTimeoutError::Timeout);
    // The file is only a bookmark. If it cannot be read or written, some rows are read again.
    let file = config.dir.join(SCRUB);
    let saved = fs::read(&file).ok().and_then(|bytes| codec::decode(verified(&bytes)?).ok());
    let mut saved: Place = saved.unwrap_or_default();
    let mut scrubber = Scrubber {
        engine,
        notifier,
        config,
        place: saved.clone(),
        reopened: String::new(),
        has_unreadable_rows: false,
    };
    let mut save = |place: &Place| {
        if std::mem::replace(&mut saved, place.clone()) != *place {
            _ = fs::write(&file, checksummed(&codec::encode(place)));
        }
    };
    let (mut allowance, mut last_tick, mut last_save) = (0.0, Instant::now(), Instant::now());
    while sleep(TICK.saturating_sub(last_tick.elapsed())) {
        last_tick = Instant::now();
        // A debt is carried over, and what was not used is not.
        let size = engine.size() + engine.unflushed();
        let earned = size as f64 * TICK.div_duration_f64(config.scrub_period);
        allowance = earned.min(allowance + earned);
        while allowance > 0.0 && last_tick.elapsed() < TICK {
            let began = Instant::now();
            let Some(bytes) = scrubber.step() else { break };
            allowance -= bytes as f64;
            if !sleep(REST * began.elapsed()) {
                break;
            }
        }
        if last_save.elapsed() >= SAVE_INTERVAL {
            save(&scrubber.place);
            last_save = Instant::now();
        }
    }
    save(&scrubber.place);
}

impl Scrubber<'_> {
    /// Reads one piece and returns about what it takes in the files, unless the pass has ended.
    fn step(&mut self) -> Option<usize> {
        let counters = &self.engine.scrubbed;
        let groups = self.engine.groups();
        let Some(group) = groups.into_iter().find(|group| group.0 >= self.place.group) else {
            return self.end_pass();
        };
        if group.0 != self.place.group {
            self.place = Place { group: group.0, ..Place::default() };
        }
        let Some(&family) = Family::ALL.get(usize::from(self.place.family)) else {
            let Some(next) = group.0.checked_add(1) else { return self.end_pass() };
            self.place = Place { group: next, ..Place::default() };
            return Some(0);
        };
        let Piece { bytes, stored, next } = self.read(group, family).unwrap_or_else(|error| {
            self.has_unreadable_rows = true;
            self.report(Some(group), error);
            Piece::default()
        });
        self.place.family += u8::from(next.is_none());
        self.place.name = next.unwrap_or_default();
        counters.bytes.fetch_add(bytes as u64, Relaxed);
        Some(stored)
    }

    fn end_pass(&mut self) -> Option<usize> {
        // Opening a table reads a row, whose damage must not be reported again as the whole disk's.
        if !std::mem::take(&mut self.has_unreadable_rows) {
            match self.engine.reopen(self.config, &std::mem::take(&mut self.reopened)) {
                Ok(Some(last)) => {
                    self.reopened = last;
                    return Some(0);
                }
                Ok(None) => {}
                Err(error) => self.report(None, error),
            }
        }
        self.engine.scrubbed.passes.fetch_add(1, Relaxed);
        self.place = Place::default();
        None
    }

    fn read(&self, group: GroupId, family: Family) -> Result<Piece, DiskError> {
        let mut options = ReadOptions::default();
        // mutant: scrub_checks
        options.set_verify_checksums(true);
        options.fill_cache(false);
        options.set_total_order_seek(true);
        options.set_iterate_upper_bound(keys::after_rows(group, &[]));
        let mut cursor = self.engine.db.raw_iterator_cf_opt(self.engine.family(family), options);
        let first = keys::row(group, &self.place.name);
        cursor.seek(&first);
        let (mut piece, mut last, mut large) = (Piece::default(), first.to_vec(), 0);
        let mut read_again = 0;
        let most_stored = match family.is_sealed() {
            true => self.engine.stored_chunk_size(family) as usize,
            false => usize::MAX,
        };
        while let Some((key, value)) = cursor.item() {
            if piece.bytes.max(piece.stored).max(read_again) >= PIECE_BYTES {
                piece.next = Some(key[keys::ROW_HEADER..].into());
                break;
            }
            // A table stores only what a name does not share with the one before.
            let shared = key.iter().zip(&last).take_while(|(a, b)| a == b).count();
            piece.bytes += match family {
                Family::Leaves => leaves::size_as_rows(key, value)?,
                Family::Bounds => 0,
                _ => key.len() + value.len(),
            };
            // mutant: scrub_finds_empty_leaves
            if family == Family::Bounds {
                read_again += self.engine.report_if_empty(key)?;
            }
            piece.stored += key.len() - shared + value.len().min(most_stored);
            if value.len() as u64 >= COMPRESSED_BLOB_BYTES {
                large += value.len();
            }
            key.clone_into(&mut last);
            cursor.next();
        }
        cursor.status()?;
        if family == Family::Receipts {
            // Only the tables can say how well these rows were compressed. Large values lie beside them.
            let range = [Range::new(&first, &last)];
            let sizes = self.engine.db.get_approximate_sizes_cf(self.engine.family(family), &range);
            piece.stored = piece.stored.min(sizes[0] as usize + large);
        }
        Ok(piece)
    }

    /// Reports an error in one group's rows, or else in files that every group needs.
    ///
    /// No request needs them yet, so nothing is stopped unless that leads to a repair. Any error but
    /// damage may pass, and may strike every node at once.
    fn report(&self, group: Option<GroupId>, error: DiskError) {
        let groups: Vec<_> = match group {
            Some(group) => vec![group],
            None => self.engine.groups().into_iter().collect(),
        };
        // A group's latest members may not have left the stage yet. If a compaction has met the damage
        // first, the engine takes no write, and on an idle node nothing else would say so.
        if let Err(error) = groups.iter().try_for_each(|&group| self.engine.spill_if_sound(group)) {
            return self.notifier.stop(error);
        }
        // A replica that has applied nothing has nothing to lose.
        let applied = groups.iter().filter_map(|&group| self.engine.applied(group).transpose());
        let voters = applied.map(|it| it.map_or(0, |it| it.membership.voters.len())).min();
        if !matches!(error, DiskError::Damaged(_)) || voters < Some(LEAST_VOTERS_TO_REBUILD) {
            self.config.damage_count.fetch_add(1, Relaxed);
            tracing::error!(
                "the scrub cannot read some rows or files of {groups:?}, and nothing will repair \
                 them; see \"A failing or damaged disk\" in the runbook: {error}"
            );
        } else if let Some(group) = group {
            self.notifier.notify([error.into_event(group)]);
        } else {
            self.notifier.stop(error);
        }
    }
}
