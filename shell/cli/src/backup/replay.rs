//! Reading a backup as of one moment.
//!
//! Outcomes and pages pass through, and only the shards' net changes are held in memory. If those
//! grow too large, some shards are left for a later pass over the segments.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use anyhow::{Context, Result, ensure};
use tallyport_model::{
    Slot, Timestamp,
    backup::RollForward,
    control::Entry,
    history::{Position, Transaction},
    step::UnixMillis,
};

use super::{
    format::{self, CHANGES, Checkpoint, MANIFEST, Manifest, Pages, Segment},
    format_time,
    jobs::Stage,
    legacy::{self, LegacyBackup},
    store::Store,
};

/// How many segments are in memory at once.
const SEGMENTS_AT_ONCE: usize = 8;
/// A commit that is dated this long after the backup's latest checkpoint was dated by a wrong clock.
const MISDATED_MILLIS: UnixMillis = 600_000;
/// Believed dates are only this exact, so commits may be out of order by as much.
const DISORDER_MILLIS: UnixMillis = 150;

/// A finished backup.
pub struct Reader {
    pub store: Store,
    pub manifest: Manifest,
    /// The first and the latest checkpoint.
    pub checkpoints: [Checkpoint; 2],
    legacy: Option<LegacyBackup>,
    jobs: u8,
}

/// The state to restore, which is that after a prefix of the feed.
pub struct Moment {
    /// The last position that is restored.
    pub last: Position,
    /// The last transaction that is restored from the changes. Unlike `last`, it stays the same
    /// while the backup grows.
    pub last_change: Option<Position>,
    pub time: UnixMillis,
    pub retention_cutoff: UnixMillis,
    /// The segments that have changes up to there.
    segments: Vec<String>,
    bytes: u64,
}

/// Where entries go. A thread makes one, adds entries in any order, and flushes it.
pub trait Sink {
    fn add(&mut self, entry: Entry) -> Result<()>;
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
}

/// What choosing a moment needs to know of one segment.
struct SegmentSummary {
    first: Option<Position>,
    last: Option<Position>,
    /// The first of its transactions that committed after the time to restore.
    first_late: Option<Position>,
    /// The first whose date is known to be wrong, and so does not say whether it is late.
    first_misdated: Option<Position>,
    /// The last that is dated well before the time to restore.
    last_early: Option<Position>,
    retention_cutoff: UnixMillis,
    bytes: usize,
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

    /// Checks every byte, and finds the moment just before the first commit after `until`.
    pub fn verify(&self, until: Option<UnixMillis>) -> Result<Moment> {
        let [first, latest] = self.checkpoints;
        ensure!(
            until.is_none_or(|time| (first.time..=latest.time).contains(&time)),
            "it can be restored only to a time from {} to {}",
            format_time(first.time),
            format_time(latest.time)
        );
        let stage = Stage::new("checked", self.jobs, Some(self.manifest.bytes()));
        let shards = self.shards();
        stage
            .run(shards.len(), "shards", |it| self.read_pages(shards[it], &stage, |_, _| Ok(())))?;
        let names = self.manifest.changes.names(CHANGES);
        let summarize = |it: usize| self.summarize(&names[it], until, &stage);
        let summaries = stage.run(names.len(), "segments", summarize)?;

        let late = summaries.iter().filter_map(|it| Some((it.first_late?, it.retention_cutoff)));
        let (last, retention_cutoff) = late
            .min()
            .map_or((Position::end_of(latest.at), latest.retention_cutoff), |(late, cutoff)| {
                (late.previous(), cutoff.max(first.retention_cutoff))
            });
        // A node whose clock is ahead may have given a commit a time that is later than it should be.
        let newest_page = self.manifest.shards.iter().flatten().map(|it| it.copy.newest()).max();
        let last = last.max(Position::end_of(newest_page.unwrap_or_default()));
        if summaries.iter().any(|it| it.first_misdated.is_some_and(|first| first <= last)) {
            self.check_last_date(&names, last, until.unwrap_or(latest.time))?;
        }
        until.map_or(Ok(()), |until| self.check_order(&names, &summaries, last, until))?;
        let (mut segments, mut bytes) = (Vec::new(), self.manifest.bytes());
        let mut last_change = None;
        for (name, summary) in names.iter().zip(&summaries) {
            last_change = last_change.max(self.last_change_in(name, summary, last)?);
        }
        for (name, summary) in names.into_iter().zip(summaries) {
            match summary.first.is_some_and(|first| first <= last) {
                true => segments.push(name),
                false => bytes = bytes.saturating_sub(summary.bytes as u64),
            }
        }
        let time = until.unwrap_or(latest.time);
        Ok(Moment { last, last_change, time, retention_cutoff, segments, bytes })
    }

    /// A segment's last transaction that is not after this position.
    fn last_change_in(
        &self,
        name: &str,
        summary: &SegmentSummary,
        last: Position,
    ) -> Result<Option<Position>> {
        if summary.last <= Some(last) || summary.first > Some(last) {
            return Ok(summary.last.filter(|it| *it <= last));
        }
        let (segment, _): (Segment, _) = format::read_file(&self.store, self.manifest.id, name)?;
        let parts = segment.changes.iter().flat_map(|(_, parts)| parts);
        Ok(parts.map(|part| part.position).filter(|it| *it <= last).max())
    }

    fn summarize(
        &self,
        name: &str,
        until: Option<UnixMillis>,
        stage: &Stage,
    ) -> Result<SegmentSummary> {
        let (Segment { retention_cutoff, changes }, bytes) = self.read_segment(name, stage)?;
        let parts = || changes.iter().flat_map(|(_, parts)| parts);
        let late = parts().filter(|part| until.is_some_and(|until| part.time > until));
        let first_where = |is_misdated| {
            let chosen = late.clone().filter(|part| self.is_misdated(part.time) == is_misdated);
            chosen.map(|part| part.position).min()
        };
        let (first_late, first_misdated) = (first_where(false), first_where(true));
        let early = parts().filter(|part| until.is_some_and(|until| is_early(part.time, until)));
        let last_early = early.map(|part| part.position).max();
        let first = parts().map(|part| part.position).min();
        let last = parts().map(|part| part.position).max();
        Ok(SegmentSummary {
            first,
            last,
            first_late,
            first_misdated,
            last_early,
            retention_cutoff,
            bytes,
        })
    }

    fn is_misdated(&self, time: UnixMillis) -> bool {
        time > self.checkpoints[1].time.saturating_add(MISDATED_MILLIS)
    }

    /// A misdated commit is known to be early enough only if a rightly dated one follows it in time.
    fn check_last_date(&self, names: &[String], last: Position, until: UnixMillis) -> Result<()> {
        let stage = Stage::new("searched", self.jobs, None);
        let last_part = |it: usize| {
            let (segment, _) = self.read_segment(&names[it], &stage)?;
            let parts = segment.changes.iter().flat_map(|(_, parts)| parts);
            Ok(parts.map(|it| (it.position, it.time)).filter(|it| it.0 <= last).max())
        };
        let found = stage.run(names.len(), "segments", last_part)?.into_iter().flatten().max();
        let time = found.map_or(0, |(_, time)| time);
        ensure!(
            !self.is_misdated(time),
            "a wrong clock has dated the commits near that time, or their leader had stalled, so it \
             is not known which of them came before it; choose another time{}",
            self.suggest_times(names, last, until)?
        );
        Ok(())
    }

    /// No prefix of the feed is right if a commit after `last` came well before `until`. That happens
    /// when the hybrid clocks on one side of a cut have leapt, and those on the other have not.
    fn check_order(
        &self,
        names: &[String],
        summaries: &[SegmentSummary],
        last: Position,
        until: UnixMillis,
    ) -> Result<()> {
        let stage = Stage::new("searched", self.jobs, None);
        let mut hidden = BTreeSet::new();
        for (name, _) in names.iter().zip(summaries).filter(|(_, it)| it.last_early > Some(last)) {
            let (segment, _) = self.read_segment(name, &stage)?;
            let parts = segment.changes.iter().flat_map(|(_, parts)| parts);
            let early = parts.filter(|it| it.position > last && is_early(it.time, until));
            hidden.extend(early.map(|it| it.position));
        }
        // A participant's part is early by design. Its anchor's may be in any segment.
        for (name, summary) in names.iter().zip(summaries) {
            let span = summary.first.zip(summary.last);
            if span.is_some_and(|(first, last)| hidden.range(first..=last).next().is_some()) {
                let (segment, _) = self.read_segment(name, &stage)?;
                for part in segment.changes.iter().flat_map(|(_, parts)| parts) {
                    if part.time >= until - DISORDER_MILLIS && !self.is_misdated(part.time) {
                        hidden.remove(&part.position);
                    }
                }
            }
        }
        ensure!(
            hidden.is_empty(),
            "some commits from before that time are ordered after later ones, as when a clock leaps \
             during a partition, so they would be left out; choose another time{}",
            self.suggest_times(names, last, until)?
        );
        Ok(())
    }

    /// Names the nearest times before and after `until` at which a restore ends with a believed date.
    fn suggest_times(&self, names: &[String], last: Position, until: UnixMillis) -> Result<String> {
        const SEARCHED_PARTS: usize = 200_000;
        let stage = Stage::new("searched", self.jobs, None);
        let (mut before, mut after) = (BTreeSet::new(), BTreeSet::new());
        for name in names {
            let (segment, _) = self.read_segment(name, &stage)?;
            for part in segment.changes.iter().flat_map(|(_, parts)| parts) {
                let side = if part.position <= last { &mut before } else { &mut after };
                side.insert((part.position, part.time));
                (before.len() > SEARCHED_PARTS).then(|| before.pop_first());
                (after.len() > SEARCHED_PARTS).then(|| after.pop_last());
            }
        }
        let parts: Vec<_> = before.into_iter().chain(after).collect();
        let [first, latest] = self.checkpoints;
        let (mut reached, mut is_believed) = (first.time, true);
        let (mut earlier, mut later) = (None, None);
        let (mut commits, mut limit) = (Vec::new(), UnixMillis::MAX);
        for commit in parts.chunk_by(|one, next| one.0 == next.0).rev() {
            let dates = || commit.iter().map(|&(_, time)| time);
            let date = dates().filter(|&it| !self.is_misdated(it)).max().unwrap_or(0);
            if date > 0 {
                limit = limit.min(date + DISORDER_MILLIS);
            }
            commits.push((date, limit.min(date - 1), dates().any(|it| self.is_misdated(it))));
        }
        for (date, end, is_misdated) in commits.into_iter().rev() {
            // A restore to any time from `reached` to `end` ends just before this commit, and hides none.
            if is_believed && end >= reached {
                earlier = (end < until).then_some(end).or(earlier);
                later = later.or((reached > until).then_some(reached));
            }
            (reached, is_believed) = (reached.max(date), !is_misdated);
        }
        later = later.or((is_believed && reached > until).then_some(reached));
        let times = earlier.into_iter().chain(later.filter(|&it| it <= latest.time));
        let times: Vec<_> = times.map(format_time).collect();
        Ok(if times.is_empty() {
            String::new()
        } else {
            format!(", such as {}", times.join(" or "))
        })
    }

    /// Gives every entry of that moment to a sink, some outcomes perhaps twice. About `memory` bytes
    /// of changes are held at most, or those of one shard.
    pub fn replay<S: Sink>(
        &self,
        moment: &Moment,
        memory: u64,
        verb: &'static str,
        new_sink: impl Fn() -> S + Sync,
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
                self.replay_pages(*shard, replay, &totals, &stage, new_sink())
            })?;
            stage = Stage::new(verb, self.jobs, None);
        }
        Ok(totals)
    }

    fn begin(&self, shard: usize) -> Mutex<ShardReplay> {
        let files = self.manifest.shards[shard].as_ref().expect("the shard is not left out");
        let roll_forward = RollForward::new(files.copy.copied_at.clone());
        Mutex::new(ShardReplay { roll_forward, outcomes: 0 })
    }

    fn replay_segments<S: Sink>(
        &self,
        names: &[String],
        last: Position,
        pass: &BTreeMap<usize, Mutex<ShardReplay>>,
        stage: &Stage,
        new_sink: impl Fn() -> S + Sync,
    ) -> Result<()> {
        let segments =
            stage.run(names.len(), "segments", |it| self.read_segment(&names[it], stage))?;
        let mut by_shard: BTreeMap<usize, Vec<Transaction>> = BTreeMap::new();
        let changes = segments.into_iter().flat_map(|(segment, _)| segment.changes);
        for (shard, parts) in changes.filter(|(shard, _)| pass.contains_key(shard)) {
            by_shard.entry(shard).or_default().extend(parts);
        }
        let (count, by_shard) = (by_shard.len(), Mutex::new(by_shard));
        let replay_one = |_| {
            let next = by_shard.lock().expect("no holder panics").pop_first();
            let (shard, parts) = next.expect("there is one for each job");
            let (mut replay, mut sink) =
                (pass[&shard].lock().expect("no holder panics"), new_sink());
            for part in parts.into_iter().filter(|part| part.position <= last) {
                if let Some(outcome) = replay.roll_forward.add_change(part) {
                    replay.outcomes += 1;
                    sink.add(outcome)?;
                }
            }
            sink.flush()
        };
        stage.run(count, "shards", replay_one).map(drop)
    }

    fn replay_pages(
        &self,
        shard: usize,
        ShardReplay { roll_forward, outcomes }: &mut ShardReplay,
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
                sink.add(entry)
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

    fn read_segment(&self, name: &str, stage: &Stage) -> Result<(Segment, usize)> {
        let segment = format::read_file(&self.store, self.manifest.id, name);
        segment.inspect(|(_, size)| stage.add_bytes(*size))
    }

    /// The shards that are not left out.
    fn shards(&self) -> Vec<usize> {
        let shards = &self.manifest.shards;
        (0..shards.len()).filter(|&shard| shards[shard].is_some()).collect()
    }
}

/// Whether a part is dated well before `until`. One that is dated zero has no date.
fn is_early(time: UnixMillis, until: UnixMillis) -> bool {
    time > 0 && time < until - DISORDER_MILLIS
}

fn bytes_held(pass: &BTreeMap<usize, Mutex<ShardReplay>>) -> u64 {
    let bytes = |it: &Mutex<ShardReplay>| it.lock().expect("no holder panics").roll_forward.bytes();
    pass.values().map(bytes).sum::<usize>() as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    const YEAR: UnixMillis = 365 * 86_400_000;

    /// How many of the commits with these dates are restored, from a backup that covers 0 to 1,000.
    fn restored(dates: &[UnixMillis], until: UnixMillis) -> Result<u64> {
        restored_from(&[&(1..).zip(dates.iter().copied()).collect::<Vec<_>>()], until)
    }

    /// The same for segments of parts, each with its timestamp and its date.
    fn restored_from(segments: &[&[(u64, UnixMillis)]], until: UnixMillis) -> Result<u64> {
        let directory = tempfile::tempdir()?;
        let store = Store::open(directory.path().into())?;
        let part = |&(at, time)| {
            let position = Position::end_of(Timestamp(at));
            Transaction { position, time, receipt: None, keys: Vec::new() }
        };
        let last = segments.concat().iter().map(|&(at, _)| at).max().unwrap_or(0);
        let checkpoints = [(0, 0), (last, 1000)].map(|(at, time)| Checkpoint {
            at: Timestamp(at),
            time,
            retention_cutoff: 0,
        });
        let mut manifest = Manifest {
            id: 1,
            cluster: None,
            shards: Vec::new(),
            changes: Default::default(),
            checkpoints: Some(checkpoints),
            seals: Vec::new(),
        };
        for (shard, parts) in segments.iter().enumerate() {
            let changes = vec![(shard, parts.iter().map(part).collect())];
            let name = manifest.changes.push(CHANGES, 0);
            let segment = Segment { retention_cutoff: 0, changes };
            store.write(&name, &format::encode_file(1, &name, &segment))?;
        }
        let reader = Reader { store, manifest, checkpoints, legacy: None, jobs: 1 };
        Ok(reader.verify(Some(until))?.last.at.0)
    }

    #[test]
    fn a_misdated_commit_does_not_end_a_restore_early() {
        let dates = [100, YEAR, 300, 400];
        assert!(restored(&dates, 350).unwrap() >= 3);
        assert_eq!(restored(&dates, 500).unwrap(), 4);
        assert!(restored(&dates, 200).is_err());
        assert!(restored(&dates, 50).is_ok());
    }

    #[test]
    fn a_refusal_names_the_nearest_times_that_are_accepted() {
        let dates = [100, 200, YEAR, 300, YEAR, 400, YEAR, 500, 450, 600];
        let refusal = restored(&dates, 350).unwrap_err().to_string();
        let times = format!("such as {} or {}", format_time(199), format_time(500));
        assert!(refusal.ends_with(&times), "{refusal}");
        // Each ends just before the commit with this number.
        assert_eq!([199, 500].map(|it| restored(&dates, it).unwrap()), [2, 10]);
        assert!((200..500).step_by(33).all(|it| restored(&dates, it).is_err()));
    }

    #[test]
    fn a_time_is_refused_if_an_earlier_commit_is_ordered_after_a_later_one() {
        // The first shard's clock leapt during a cut, so its commit at 200 follows the other's at 700.
        let segments: [&[_]; 2] = [&[(1, 100), (3, 200), (4, 900)], &[(2, 700)]];
        let refusal = restored_from(&segments, 500).unwrap_err().to_string();
        let times = format!("such as {} or {}", format_time(350), format_time(700));
        assert!(refusal.ends_with(&times), "{refusal}");
        assert!([351, 699].iter().all(|&it| restored_from(&segments, it).is_err()));
        // Each ends just before the commit with this timestamp.
        assert_eq!([150, 350, 700].map(|it| restored_from(&segments, it).unwrap()), [2, 2, 4]);
    }

    #[test]
    fn the_early_date_of_a_participant_refuses_no_time() {
        // The last has no anchor, as in a partial backup.
        let participants = [(2, 100), (3, 0), (4, 0)];
        let anchors = [(1, 700), (2, 710), (3, 720)];
        for until in (0..=1000).step_by(50) {
            restored_from(&[&participants, &anchors], until).unwrap();
            restored_from(&[&anchors, &participants], until).unwrap();
        }
    }
}
