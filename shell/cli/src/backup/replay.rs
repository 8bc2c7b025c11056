//! Opening a finished backup, and [reading](tallyport_backup::replay) it in this process.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use tallyport_backup::{
    files::{Files, Shelf},
    format::{Checkpoint, Manifest},
    replay::Room,
};
use tallyport_model::{Timestamp, backup::standby::Mark, control::Entry, history::Position};

use super::{
    cluster::Cluster,
    crew::Crew,
    jobs::Stage,
    legacy::{self, LegacyBackup},
    manifest::{MANIFEST, version_of},
    moment::{Moment, cursor_after},
    settings::Settings,
    store::Store,
};

/// A finished backup.
pub struct Reader {
    pub store: Store,
    pub manifest: Manifest,
    /// The first and the latest checkpoint.
    pub checkpoints: [Checkpoint; 2],
    legacy: Option<LegacyBackup>,
    pub jobs: usize,
    /// The shards that will be read, unless all will. The others' own files are then not checked.
    pub only: Option<BTreeSet<usize>>,
}

/// Where entries go. A thread makes one for a shard of the backup, adds all of its entries, and flushes it.
pub trait Sink {
    /// `place` counts that shard's [entries](tallyport_backup::replay::Entries) from 0.
    fn add(&mut self, place: u64, entry: Entry) -> Result<()>;
    fn flush(self) -> Result<()>;
}

/// What a backup holds at one moment.
#[derive(Default)]
pub struct Totals {
    pub keys: u64,
    pub outcomes: u64,
}

impl Reader {
    pub fn open(store: Store, jobs: u8) -> Result<Reader> {
        let text = store.read(MANIFEST)?;
        let text = text.with_context(|| format!("it has no {MANIFEST}, so it is no backup"))?;
        let is_legacy = version_of(&text)? == legacy::VERSION;
        let directory = store.directory().filter(|_| is_legacy);
        let legacy = directory.map(|directory| LegacyBackup::open(directory, &text)).transpose()?;
        let (legacy, manifest) = legacy.unzip();
        let manifest = manifest.map_or_else(|| legacy::upgrade_manifest(&text), Ok)?;
        let checkpoints = manifest.checkpoints.context("the backup is unfinished")?;
        Ok(Reader { store, manifest, checkpoints, legacy, jobs: jobs.into(), only: None })
    }

    /// Whether this shard's pages or changes will be read.
    pub fn needs(&self, shard: usize) -> bool {
        self.only.as_ref().is_none_or(|it| it.contains(&self.manifest.copied_as(shard)))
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
        let read = |name: &String| self.shelf().read(name);
        Ok(self.manifest.settings.as_ref().map(read).transpose()?.map(|(settings, _)| settings))
    }

    /// A file whose name is random, so that no other backup has it. Some that are too old to have a key have none.
    pub fn own_file(&self) -> String {
        self.manifest.settings.clone().unwrap_or_else(|| MANIFEST.into())
    }

    pub fn shelf(&self) -> Shelf<'_> {
        let files = self.legacy.as_ref().map_or(&self.store as &dyn Files, |it| it);
        Shelf { files, id: self.manifest.id }
    }

    /// Runs jobs on its files, for one stage of a command.
    pub fn crew<'a>(&'a self, cluster: Option<&'a Cluster>, stage: &'a Stage) -> Crew<'a> {
        Crew { files: self.shelf().files, cluster, stage }
    }

    /// Gives every entry of the moment's sources to a sink. Changes take about `memory` bytes at most.
    pub fn replay<S: Sink>(
        &self,
        moment: &Moment,
        memory: u64,
        verb: &'static str,
        new_sink: impl Fn(usize) -> S + Sync,
    ) -> Result<Totals> {
        let (stage, memory) = (moment.stage(verb, self.jobs), moment.share_of(memory, self.jobs));
        let (crew, sources) = (self.crew(None, &stage), &moment.sources);
        let all = stage.run(sources.len(), "shards", |it| {
            let (room, mut sink) = (Room::new(&crew, memory), new_sink(sources[it].shard.into()));
            let (mut entries, mut totals) = (sources[it].read(&crew, &room)?, Totals::default());
            for place in 0.. {
                let Some(entry) = entries.take()? else { break };
                totals.keys += u64::from(entry.is_key());
                totals.outcomes += u64::from(entry.is_receipt());
                sink.add(place, entry)?;
            }
            sink.flush().map(|()| totals)
        })?;
        let sum = |of: fn(&Totals) -> u64| all.iter().map(of).sum();
        Ok(Totals { keys: sum(|it| it.keys), outcomes: sum(|it| it.outcomes) })
    }
}
