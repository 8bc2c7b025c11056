//! Checking a backup, and choosing the prefix of its feed that is restored.
//!
//! [`Timeline`] has the rules for a time. A backup's changes do not fit in memory, so it is shown only
//! the commits that can decide the matter. What the segments say of each piece shows where those are.

use std::{
    cell::Cell,
    collections::{BTreeMap, BTreeSet},
    sync::Mutex,
};

use anyhow::{Result, anyhow, ensure};
use tallyport_backup::{
    Host, Job, Verify,
    bases::{self, Base},
    catalog::Catalog,
    changes::{Piece, Span, Summary},
    finish_now,
    format::{BASES, shard_series},
    replay::Source,
};
use tallyport_model::{
    ClusterId,
    backup::{Dated, Timeline, UNKNOWN_TIME},
    history::{Cursor, Position, Transaction},
    step::UnixMillis,
};

use super::{cluster::Cluster, crew::Crew, format_time, jobs::Stage, replay::Reader};

/// A commit that is dated this long after the backup's latest checkpoint was dated by a wrong clock.
const MISDATED_MILLIS: UnixMillis = 600_000;
/// A refusal looks at so many parts on each side of the end, for times and cursors to name.
const SEARCHED_PARTS: usize = 200_000;
/// One job checks so many files.
const FILES_PER_JOB: usize = 16;
/// The names of so many are listed at a time.
const FILES_AT_ONCE: usize = 1 << 18;
/// However little memory is allowed, each job sorts changes in so much.
const LEAST_MEMORY: u64 = 256 << 10;

/// Where a restore is asked to end.
#[derive(Debug, Clone, Copy)]
pub enum Until {
    /// With the last transaction that the feed dates no later than this.
    Time(UnixMillis),
    /// With the transaction that has this cursor.
    Cursor(Cursor),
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
    /// If an end was asked for, the lines that name the transactions on both sides of it.
    pub edges: Option<String>,
    /// Where each shard's entries are.
    pub sources: Vec<Source>,
}

impl Moment {
    /// The stage of a command that reads the sources.
    pub fn stage(&self, verb: &'static str, jobs: usize) -> Stage {
        Stage::new(verb, jobs, Some(self.sources.iter().map(Source::bytes).sum()))
    }

    /// What each of so many jobs may take of this memory.
    pub fn share_of(&self, memory: u64, jobs: usize) -> usize {
        (memory / self.sources.len().clamp(1, jobs) as u64).max(LEAST_MEMORY) as usize
    }
}

/// A backup whose files have all been checked.
struct Search<'a> {
    reader: &'a Reader,
    crew: Crew<'a>,
    catalog: Catalog<'a>,
    /// That of each segment.
    summaries: Vec<Summary>,
    /// The pages were copied by this position, so no restore can end before it.
    floor: Position,
    /// For each shard, its first part that is surely after the time to restore.
    first_late: BTreeMap<usize, Dated>,
}

/// Checks every byte of a backup, and finds the moment to restore.
pub fn choose(reader: &Reader, until: Option<Until>) -> Result<Moment> {
    choose_with(reader, None, until)
}

/// As [`choose`], with the help of a cluster's nodes if they may read the backup.
pub fn choose_with(
    reader: &Reader,
    cluster: Option<&Cluster>,
    until: Option<Until>,
) -> Result<Moment> {
    let [first, latest] = reader.checkpoints;
    let newest_page = reader.manifest.shards.iter().flatten().map(|it| it.copy.newest()).max();
    let floor = Position::end_of(newest_page.unwrap_or_default());
    let ceiling = Position::end_of(latest.at).max(floor);
    let (time, cursor) = match until {
        Some(Until::Time(time)) => (Some(time), None),
        Some(Until::Cursor(cursor)) => (None, Some(position_of(reader, cursor, floor, ceiling)?)),
        None => (None, None),
    };
    // A backup's period is empty until a checkpoint has passed the latest time that its first may have.
    ensure!(
        time.is_none() || first.time <= latest.time,
        "it covers no period, since its leaders could not tell the time of its snapshot exactly; \
         leave out --until to restore that snapshot, or give a cursor"
    );
    ensure!(
        time.is_none_or(|time| (first.time..=latest.time).contains(&time)),
        "it can be restored only to a time from {} to {}",
        format_time(first.time),
        format_time(latest.time)
    );

    let threads = cluster.map_or(reader.jobs, |it| it.threads(reader.jobs));
    let stage = Stage::new("checked", threads, Some(reader.manifest.bytes()));
    let search = Search::run(reader, reader.crew(cluster, &stage), floor, time)?;
    let late = search.first_late.values().map(|it| it.position.previous()).min();
    let last = late.or(cursor).unwrap_or(ceiling);
    let (last_change, _) = search.around(last, |it| it.span, |_| true)?;
    if let Some(time) = time {
        search.check_dates(last, last_change, time)?;
    }
    let edges = until.map(|_| search.edges(last)).transpose()?;
    let kept_time = edges.as_ref().map(|(_, time)| time.unwrap_or(first.time));

    // Only the pages can lack outcomes, and any later cutoff may be from after the chosen end.
    let retention_cutoff = if until.is_some() { first } else { latest }.retention_cutoff;
    let is_needed = |it: &Summary| it.span.is_some_and(|(first, _)| first <= last);
    let end = search.summaries.iter().rposition(is_needed).map_or(0, |it| it as u64 + 1);
    let quiet = Stage::silent(threads);
    Ok(Moment {
        last,
        last_change,
        time: time.or(kept_time).unwrap_or(latest.time),
        retention_cutoff,
        edges: edges.map(|(lines, _)| lines),
        sources: finish_now(bases::sources(
            &reader.crew(None, &quiet),
            &search.catalog,
            last,
            end,
        ))?,
    })
}

/// The position of a cursor, if it is one of this backup's.
fn position_of(
    reader: &Reader,
    cursor: Cursor,
    floor: Position,
    ceiling: Position,
) -> Result<Position> {
    let own = cursor_after(reader, cursor.after);
    ensure!(cursor.cluster == own.cluster, "that cursor is from the feed of another cluster");
    ensure!(
        cursor.not_before.is_none(),
        "give the cursor of a transaction, from its line in the feed"
    );
    ensure!(
        (floor..=ceiling).contains(&cursor.after),
        "it can be restored only to a cursor from {} to {}",
        cursor_after(reader, floor).to_text(),
        cursor_after(reader, ceiling).to_text()
    );
    ensure!(
        cursor.past == own.past || cursor.past == 0 || own.past == 0,
        "that cursor and this backup are from either side of a return to older disks"
    );
    Ok(cursor.after)
}

/// The same cursor as the feed gives, unless the backup is partial or of an older format.
pub fn cursor_after(reader: &Reader, position: Position) -> Cursor {
    let manifest = &reader.manifest;
    let cluster = manifest.cluster.as_ref().and_then(|id| u64::from_str_radix(id, 16).ok());
    manifest.pasts.cursor_after(ClusterId(cluster.unwrap_or(0)), position)
}

/// No date after this is believed.
fn horizon(reader: &Reader) -> UnixMillis {
    reader.checkpoints[1].time.saturating_add(MISDATED_MILLIS)
}

/// Checks every byte of the pages and the bases.
fn check_files(reader: &Reader, crew: &Crew) -> Result<()> {
    let (manifest, shelf) = (&reader.manifest, reader.shelf());
    // A forged count may stand for billions of names.
    let verify = |names: &mut dyn Iterator<Item = String>| loop {
        let names: Vec<_> = names.take(FILES_AT_ONCE).collect();
        let batches: Vec<_> = names.chunks(FILES_PER_JOB).collect();
        let job = |it: usize| Verify { files: batches[it].into(), ..Verify::default() };
        crew.stage.run(batches.len(), "jobs", |it| {
            finish_now(crew.run(it, Job::Verify(shelf.id, job(it))))
        })?;
        if names.len() < FILES_AT_ONCE {
            return anyhow::Ok(());
        }
    };
    let pages =
        manifest.shards.iter().enumerate().filter_map(|(shard, it)| Some((shard, it.as_ref()?)));
    let pages = pages.filter(|(shard, _)| reader.needs(*shard));
    verify(&mut pages.flat_map(|(shard, files)| files.pages.each_name(shard_series(shard), 0)))?;
    for names in manifest.layout.bases.names(BASES).chunks(FILES_PER_JOB) {
        let bases = crew.stage.run(names.len(), "bases", |it| shelf.read::<Base>(&names[it]))?;
        let layers = bases.iter().flat_map(|(base, _)| base.written_for(|it| reader.needs(it)));
        verify(&mut layers.flat_map(|it| it.names()))?;
    }
    Ok(())
}

impl<'a> Search<'a> {
    fn run(
        reader: &'a Reader,
        crew: Crew<'a>,
        floor: Position,
        until: Option<UnixMillis>,
    ) -> Result<Search<'a>> {
        reader.settings()?;
        check_files(reader, &crew)?;
        let (manifest, catalog) = (&reader.manifest, Catalog::new(&reader.manifest));
        let first_late = Mutex::<BTreeMap<usize, Dated>>::default();
        let first_late_of = |piece: &Piece, until| {
            let (shard, known) =
                (piece.shard.into(), || first_late.lock().expect("no holder panics"));
            let Piece { summary, extent, .. } = piece;
            let is_later = |it: &Dated| summary.span.is_some_and(|(first, _)| first > it.position);
            if summary.passes(floor)
                && summary.may_be_after(until)
                && !known().get(&shard).is_some_and(is_later)
            {
                let parts = reader.shelf().read_changes(extent)?;
                let parts = parts.iter().map(|part| Dated::of(shard, part, horizon(reader)));
                if let Some(part) =
                    parts.filter(|it| it.position > floor && it.is_after(until)).min()
                {
                    known().entry(shard).and_modify(|it| *it = part.min(*it)).or_insert(part);
                }
            }
            anyhow::Ok(())
        };
        let summarize = |number: usize| {
            let pieces = catalog.segment(&crew, number as u64)?;
            if number as u64 >= manifest.layout.old_segments {
                let needed = pieces.iter().filter(|it| reader.needs(it.shard.into()));
                let pieces = needed.map(|it| it.extent.clone()).collect();
                let job = Job::Verify(manifest.id, Verify { pieces, ..Verify::default() });
                finish_now(crew.run(number, job))?;
            }
            if let Some(until) = until {
                pieces.iter().try_for_each(|piece| first_late_of(piece, until))?;
            }
            Ok(pieces.iter().map(|it| it.summary).fold(Summary::default(), Summary::and))
        };
        let summaries = crew.stage.run(manifest.changes.count() as usize, "segments", summarize)?;
        let first_late = first_late.into_inner().expect("no holder panics");
        Ok(Search { reader, crew, catalog, summaries, floor, first_late })
    }

    /// Reads the chosen pieces of the chosen segments again.
    fn visit(
        &self,
        is_chosen: impl Fn(&Summary) -> bool,
        mut take: impl FnMut(Dated, &Transaction),
    ) -> Result<()> {
        for (number, _) in (0..).zip(&self.summaries).filter(|(_, it)| is_chosen(it)) {
            let mut pieces = self.catalog.segment(&self.crew, number)?;
            pieces.retain(|it| is_chosen(&it.summary));
            let (shelf, horizon) = (self.reader.shelf(), horizon(self.reader));
            for pieces in pieces.chunks(self.reader.jobs) {
                let read = |it: usize| shelf.read_changes(&pieces[it].extent);
                for (piece, parts) in
                    pieces.iter().zip(self.crew.stage.run(pieces.len(), "pieces", read)?)
                {
                    parts
                        .iter()
                        .for_each(|it| take(Dated::of(piece.shard.into(), it, horizon), it));
                }
            }
        }
        Ok(())
    }

    /// Of the parts that count, the last position up to `last` and the first after it.
    fn around(
        &self,
        last: Position,
        span: impl Fn(&Summary) -> Span,
        counts: impl Fn(&Transaction) -> bool,
    ) -> Result<(Option<Position>, Option<Position>)> {
        let (before, after) = (Cell::new(None), Cell::new(None));
        let note = |position: Position| match position <= last {
            true => before.set(before.get().max(Some(position))),
            false => after.set(Some(after.get().unwrap_or(position).min(position))),
        };
        let is_cut = |it: &Summary| {
            span(it).into_iter().flat_map(<[_; 2]>::from).for_each(note);
            span(it).is_some_and(|(from, to)| from <= last && last < to)
        };
        self.visit(is_cut, |_, part| _ = counts(part).then(|| note(part.position)))?;
        Ok((before.get(), after.get()))
    }

    /// Reads every part of these commits.
    fn visit_commits(
        &self,
        commits: &BTreeSet<Position>,
        mut take: impl FnMut(Dated, &Transaction),
    ) -> Result<()> {
        let has_any = |it: &Summary| {
            it.span.is_some_and(|(from, to)| commits.range(from..=to).next().is_some())
        };
        self.visit(has_any, |date, part| {
            _ = commits.contains(&part.position).then(|| take(date, part))
        })
    }

    /// Refuses a time if ending at `last` may keep a commit from after it, or leave out one from before.
    fn check_dates(
        &self,
        last: Position,
        last_change: Option<Position>,
        until: UnixMillis,
    ) -> Result<()> {
        let mut commits: BTreeSet<_> =
            last_change.filter(|it| *it > self.floor).into_iter().collect();
        self.visit(
            |it| it.passes(last) && it.may_be_suspect(until, horizon(self.reader)),
            |part, _| {
                let late = self.first_late.get(&part.shard);
                let is_cleared =
                    !part.is_sound && late.is_some_and(|it| it.position <= part.position);
                if part.position > last && part.is_suspect(until) && !is_cleared {
                    commits.insert(part.position);
                }
            },
        )?;
        let mut parts: Vec<_> = self.first_late.values().copied().collect();
        self.visit_commits(&commits, |part, _| parts.push(part))?;
        match Timeline::new(parts.clone()).first_left_out(until) {
            Ok(_) => Ok(()),
            Err(_) => Err(self.refusal(parts, last, until)?),
        }
    }

    /// Names the cursors on both sides of the doubt that these parts raise, and the nearest safe times.
    fn refusal(
        &self,
        mut parts: Vec<Dated>,
        last: Position,
        until: UnixMillis,
    ) -> Result<anyhow::Error> {
        let (mut before, mut after) = (BTreeSet::new(), BTreeSet::new());
        self.visit(
            |it| it.passes(self.floor),
            |part, _| {
                let side = if part.position <= last { &mut before } else { &mut after };
                side.extend(Some(part).filter(|it| it.position > self.floor));
                (before.len() > SEARCHED_PARTS).then(|| before.pop_first());
                (after.len() > SEARCHED_PARTS).then(|| after.pop_last());
            },
        )?;
        let doubt = Timeline::new(parts.clone()).first_left_out(until).err();
        parts.extend(before.into_iter().chain(after));
        let timeline = Timeline::new(parts);
        let doubt = timeline.first_left_out(until).err().or(doubt).expect("the time was refused");

        let ([first, latest], accepted) = (self.reader.checkpoints, timeline.accepted_times());
        let earlier =
            accepted.iter().map(|it| *it.end()).rfind(|it| (first.time..until).contains(it));
        let later =
            accepted.iter().map(|it| *it.start()).find(|it| (until + 1..=latest.time).contains(it));
        let times: Vec<_> = earlier.into_iter().chain(later).map(format_time).collect();
        let times = match times.is_empty() {
            true => String::new(),
            false => format!(", or choose another time, such as {}", times.join(" or ")),
        };
        let cursor = |position| cursor_after(self.reader, position).to_text();
        Ok(anyhow!(
            "a wrong clock or a stalled leader has dated some commits, so it is not known which came \
             before that time; give --until {} to leave them all out, or --until {} to keep them all \
             with whatever lies between{times}",
            cursor(doubt.last_sure.unwrap_or(self.floor)),
            cursor(doubt.last_possible)
        ))
    }

    /// Names the last transaction that is kept and the first that is left out. Also returns the time
    /// of the former, if that is known.
    fn edges(&self, last: Position) -> Result<(String, Option<UnixMillis>)> {
        let (kept, left_out) = self.around(last, |it| it.visible, Transaction::is_visible)?;
        let kept = kept.filter(|it| *it > self.floor);
        let mut found = BTreeMap::<Position, (UnixMillis, Option<String>)>::new();
        self.visit_commits(&kept.into_iter().chain(left_out).collect(), |date, part| {
            let (time, id) = found.entry(part.position).or_default();
            *time = date.time.max(*time);
            if let Some((name, _)) = &part.receipt {
                *id = Some(String::from_utf8_lossy(name).escape_debug().to_string());
            }
        })?;
        let time_of = |position| Some(found[&position].0).filter(|it| *it != UNKNOWN_TIME);
        let cursor = |position| cursor_after(self.reader, position).to_text();
        let describe = |position| {
            let id = found[&position].1.as_deref().unwrap_or("(no ID)");
            let time = time_of(position).map_or("an unknown time".into(), format_time);
            format!("{id} at {time}, cursor {}", cursor(position))
        };
        let snapshot = || format!("the last in the snapshot, cursor {}", cursor(self.floor));
        let lines = format!(
            "last transaction kept: {}\nfirst transaction left out: {}",
            kept.map_or_else(snapshot, describe),
            left_out.map_or_else(|| "none that the backup has".into(), describe)
        );
        Ok((lines, kept.and_then(time_of)))
    }
}

#[cfg(test)]
mod tests;
