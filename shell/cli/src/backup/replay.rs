//! Reading a backup as of one moment.
//!
//! Outcomes and pages pass through, and only the shards' net changes are held in memory. If those
//! grow too large, some shards are left for a later pass over the segments.

use std::{
    collections::BTreeMap,
    ops::RangeFrom,
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use anyhow::{Context, Result, ensure};
use tallyport_model::{
    Slot, Timestamp,
    backup::{RollForward, standby::Mark},
    control::Entry,
    history::{Position, Transaction},
};

use super::{
    format::{self, Checkpoint, MANIFEST, Manifest, Pages, Segment},
    jobs::Stage,
    legacy::{self, LegacyBackup},
    moment::{Moment, cursor_after},
    settings::Settings,
    store::Store,
};

/// How many segments are in memory at once.
pub const SEGMENTS_AT_ONCE: usize = 8;

/// A finished backup.
pub struct Reader {
    pub store: Store,
    pub manifest: Manifest,
    /// The first and the latest checkpoint.
    pub checkpoints: [Checkpoint; 2],
    legacy: Option<LegacyBackup>,
    pub jobs: u8,
}

/// Where entries go. A thread makes one for a shard of the backup, adds some of its entries, and flushes it.
pub trait Sink {
    /// `place` counts that shard's entries from 0. A restore that goes on relies on their order being
    /// the same for the same moment, even in a later release.
    fn add(&mut self, place: u64, entry: Entry) -> Result<()>;
    fn flush(self) -> Result<()>;
}

/// What a backup holds at one moment.
pub struct Totals {
    pub keys_by_slot: Vec<AtomicU64>,
    pub outcomes: AtomicU64,
}

/// One shard, while its changes are being read.
struct ShardReplay {
    roll_forward: RollForward,
    outcomes: u64,
    places: RangeFrom<u64>,
}

impl Reader {
    pub fn open(store: Store, jobs: u8) -> Result<Reader> {
        let text = store.read(MANIFEST)?;
        let text = text.with_context(|| format!("it has no {MANIFEST}, so it is no backup"))?;
        let is_legacy = format::version_of(&text)? == legacy::VERSION;
        let directory = store.directory().filter(|_| is_legacy);
        let legacy = directory.map(|directory| LegacyBackup::open(directory, &text)).transpose()?;
        let manifest =
            legacy.as_ref().map_or_else(|| legacy::upgrade_manifest(&text), |it| it.manifest())?;
        let checkpoints = manifest.checkpoints.context("the backup is unfinished")?;
        Ok(Reader { store, manifest, checkpoints, legacy, jobs })
    }

    /// Reads the manifest again, since the backup may have grown.
    pub fn refresh(&mut self) -> Result<()> {
        let text = self.store.read(MANIFEST)?;
        let text = text.with_context(|| format!("{}/{MANIFEST} has gone", self.store))?;
        self.manifest = legacy::upgrade_manifest(&text)?;
        self.checkpoints = self.manifest.checkpoints.context("the backup is unfinished")?;
        self.check_followable()
    }

    pub fn check_followable(&self) -> Result<()> {
        ensure!(self.manifest.warning().is_none(), "a PARTIAL backup cannot be followed");
        let has_seals = self.manifest.seals.len() >= self.manifest.shards.len();
        ensure!(has_seals, "a backup of this old format cannot be followed; take a new one");
        Ok(())
    }

    /// The latest checkpoint.
    pub fn mark(&self) -> Mark {
        let ([_, Checkpoint { at, time, retention_cutoff }], changes) =
            (self.checkpoints, &self.manifest.changes);
        let (backup, segments) = (self.manifest.id, changes.count());
        let writer = changes.last_writer(segments).expect("there are so many");
        let (cluster, past) =
            (cursor_after(self, Position::end_of(at)).cluster.0, self.past_at(at));
        Mark { at, time, retention_cutoff, backup, segments, writer, cluster, past }
    }

    /// What tells the cluster's history up to this timestamp from one that older disks have had.
    pub fn past_at(&self, at: Timestamp) -> u64 {
        cursor_after(self, Position::end_of(at)).past
    }

    /// Whether that was one of this backup's checkpoints.
    pub fn has(&self, mark: Mark) -> bool {
        mark.backup == self.manifest.id
            && mark.at <= self.checkpoints[1].at
            && self.manifest.changes.last_writer(mark.segments) == Some(mark.writer)
    }

    /// Makes it the backup as it was at a checkpoint that it [has](Reader::has).
    pub fn rewind(&mut self, Mark { at, time, retention_cutoff, segments, .. }: Mark) {
        self.checkpoints[1] = Checkpoint { at, time, retention_cutoff };
        self.manifest.changes.truncate(segments);
    }

    /// Backups of earlier formats have none.
    pub fn settings(&self) -> Result<Option<Settings>> {
        let read = |name: &String| format::read_file(&self.store, self.manifest.id, name);
        Ok(self.manifest.settings.as_ref().map(read).transpose()?.map(|(settings, _)| settings))
    }

    /// Checks every byte of the shards' pages.
    pub fn check_pages(&self, stage: &Stage) -> Result<()> {
        let shards = self.shards();
        let check = |it: usize| self.read_pages(shards[it], stage, |_, _| Ok(()));
        stage.run(shards.len(), "shards", check).map(drop)
    }

    /// Gives every entry of that moment to a sink, some outcomes perhaps twice. About `memory` bytes
    /// of changes are held at most, or those of one shard.
    pub fn replay<S: Sink>(
        &self,
        moment: &Moment,
        memory: u64,
        verb: &'static str,
        new_sink: impl Fn(usize) -> S + Sync,
    ) -> Result<Totals> {
        let keys_by_slot = (0..Slot::COUNT).map(|_| AtomicU64::new(0)).collect();
        let totals = Totals { keys_by_slot, outcomes: AtomicU64::new(0) };
        let mut left = self.shards();
        let mut stage = Stage::new(verb, self.jobs, Some(moment.bytes));
        while !left.is_empty() {
            let mut pass: BTreeMap<_, _> = left.drain(..).map(|it| (it, self.begin(it))).collect();
            for names in moment.segments.chunks(SEGMENTS_AT_ONCE) {
                self.replay_segments(names, moment.last, &pass, &stage, &new_sink)?;
                while pass.len() > 1 && bytes_held(&pass) > memory {
                    left.extend(pass.pop_last().map(|(shard, _)| shard));
                }
            }
            let pass: Vec<_> = pass.into_iter().collect();
            stage.run(pass.len(), "shards", |place| {
                let (shard, replay) = &pass[place];
                let replay = &mut replay.lock().expect("no holder panics");
                self.replay_pages(*shard, replay, &totals, &stage, new_sink(*shard))
            })?;
            stage = Stage::new(verb, self.jobs, None);
        }
        Ok(totals)
    }

    fn begin(&self, shard: usize) -> Mutex<ShardReplay> {
        let files = self.manifest.shards[shard].as_ref().expect("the shard is not left out");
        let roll_forward = RollForward::new(files.copy.copied_at.clone());
        Mutex::new(ShardReplay { roll_forward, outcomes: 0, places: 0.. })
    }

    fn replay_segments<S: Sink>(
        &self,
        names: &[String],
        last: Position,
        pass: &BTreeMap<usize, Mutex<ShardReplay>>,
        stage: &Stage,
        new_sink: impl Fn(usize) -> S + Sync,
    ) -> Result<()> {
        let segments =
            stage.run(names.len(), "segments", |it| self.read_segment(&names[it], stage))?;
        let mut by_shard: BTreeMap<usize, Vec<Transaction>> = BTreeMap::new();
        let changes = segments.into_iter().flat_map(|(segment, _)| segment.changes);
        let changes = changes.map(|(shard, parts)| (self.manifest.copied_as(shard), parts));
        for (shard, parts) in changes.filter(|(shard, _)| pass.contains_key(shard)) {
            by_shard.entry(shard).or_default().extend(parts);
        }
        let (count, by_shard) = (by_shard.len(), Mutex::new(by_shard));
        let replay_one = |_| {
            let next = by_shard.lock().expect("no holder panics").pop_first();
            let (shard, parts) = next.expect("there is one for each job");
            let (mut replay, mut sink) =
                (pass[&shard].lock().expect("no holder panics"), new_sink(shard));
            for part in parts.into_iter().filter(|part| part.position <= last) {
                if let Some(outcome) = replay.roll_forward.add_change(part) {
                    replay.outcomes += 1;
                    sink.add(replay.places.next().expect("it has no end"), outcome)?;
                }
            }
            sink.flush()
        };
        stage.run(count, "shards", replay_one).map(drop)
    }

    fn replay_pages(
        &self,
        shard: usize,
        ShardReplay { roll_forward, outcomes, places }: &mut ShardReplay,
        totals: &Totals,
        stage: &Stage,
        mut sink: impl Sink,
    ) -> Result<()> {
        let mut output = |entries: Vec<Entry>| {
            entries.into_iter().try_for_each(|entry| {
                *outcomes += u64::from(entry.is_receipt());
                if entry.is_key() {
                    totals.keys_by_slot[usize::from(entry.slot().0)].fetch_add(1, Relaxed);
                }
                sink.add(places.next().expect("it has no end"), entry)
            })
        };
        let misfit = || format!("the changes of shard {shard} do not fit its pages");
        self.read_pages(shard, stage, |at, page| {
            output(roll_forward.add_page(at, page).with_context(misfit)?)
        })?;
        while let Some(entries) = roll_forward.finish().with_context(misfit)? {
            output(entries)?;
        }
        totals.outcomes.fetch_add(*outcomes, Relaxed);
        sink.flush()
    }

    fn read_pages(
        &self,
        shard: usize,
        stage: &Stage,
        mut take: impl FnMut(Timestamp, Vec<Entry>) -> Result<()>,
    ) -> Result<()> {
        if let Some(legacy) = &self.legacy {
            return legacy.read_pages(shard, |page, size| {
                stage.add_bytes(size);
                take(Timestamp(0), page)
            });
        }
        let files = self.manifest.shards[shard].iter();
        for name in files.flat_map(|files| files.pages.names(&format::shard_series(shard))) {
            let (pages, size): (Pages, _) =
                format::read_file(&self.store, self.manifest.id, &name)?;
            pages.into_iter().try_for_each(|(at, page)| take(at, page))?;
            stage.add_bytes(size);
        }
        Ok(())
    }

    pub fn read_segment(&self, name: &str, stage: &Stage) -> Result<(Segment, usize)> {
        let segment = format::read_file(&self.store, self.manifest.id, name);
        segment.inspect(|(_, size)| stage.add_bytes(*size))
    }

    /// The shards that are not left out.
    fn shards(&self) -> Vec<usize> {
        let shards = &self.manifest.shards;
        (0..shards.len()).filter(|&shard| shards[shard].is_some()).collect()
    }
}

fn bytes_held(pass: &BTreeMap<usize, Mutex<ShardReplay>>) -> u64 {
    let bytes = |it: &Mutex<ShardReplay>| it.lock().expect("no holder panics").roll_forward.bytes();
    pass.values().map(bytes).sum::<usize>() as u64
}
