//! Taking a backup: lease every shard's change log, copy the pages, and then copy the changes up to a
//! checkpoint, once or again and again.
//!
//! All of a backup's state is in its manifest, so the same command resumes one that was stopped.

mod checkpoint;
mod stop;

use std::{
    collections::BTreeMap,
    hash::{BuildHasher, RandomState},
    path::PathBuf,
    sync::{
        Mutex, MutexGuard,
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc::{self, RecvTimeoutError},
    },
    thread::{self, sleep},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytesize::ByteSize;
use serde::Serialize;
use tallyport_client::Members;
use tallyport_model::{
    Blob, GroupId, Timestamp,
    backup::{ExcludedShards, Export, Lease, LeaseGrant, LogGap, PageFetch, ShardCopy},
    codec,
    control::{ControlRequest, ControlResponse, Page},
    history::Position,
    placement::{Condition, Overview},
    step::UnixMillis,
};

use super::{
    ClusterArgs,
    cluster::Cluster,
    format::{self, FILE_BYTES, MANIFEST, Manifest, PARTIAL, Pages, Segment, Series, ShardFiles},
    format_time,
    jobs::{Semaphore, Stage},
    legacy,
    patience::{Patience, Stopped, TIMEOUT},
    settings::Settings,
    store::{Outage, Store, Version},
};
use crate::{
    admin::{Admin, POLL_INTERVAL},
    progress::Progress,
    values,
};

/// A shard that has had no leader for this long is not merely holding an election.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(5);
/// How long the shards keep their changes for a backup that has stopped, if history is off.
const LEASE_SECONDS: u32 = 300;
const RENEWAL_INTERVAL: Duration = Duration::from_secs(20);
/// Renewing them takes at most this many round trips, or among thousands of shards some could lapse.
const RENEWAL_BATCHES: usize = 64;
/// How often the manifest is written while pages are being copied.
const SAVE_INTERVAL: Duration = Duration::from_secs(5);
/// A shard takes tenths of a second to make its pin, so each job asks so many shards ahead.
const PINS_PER_JOB: u8 = 8;
/// A round that asks every shard for little has a thread for so many shards, and at least one for each job.
const SHARDS_PER_THREAD: usize = 16;
/// Nodes can read each other's clocks in this time.
const CLOCK_ROUND_TRIP: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
pub struct BackupArgs {
    /// A directory or s3://BUCKET/PREFIX that is empty, or that holds a backup to resume
    #[arg(long, value_name = "DIR", value_parser = values::directory())]
    to: PathBuf,
    /// After the snapshot, go on copying changes until stopped, for `restore --until`
    #[arg(long)]
    follow: bool,
    /// How often --follow makes a checkpoint, such as 500ms or 1m
    #[arg(long, value_name = "PERIOD", default_value = "1s", value_parser = values::duration)]
    interval: Duration,
    /// Exit with 0, and not 3, if shards are down and the backup has only the others
    #[arg(long, conflicts_with = "follow")]
    allow_partial: bool,
    #[command(flatten)]
    cluster: ClusterArgs,
}

/// The backup was written and can be restored, but a script must not take it for a complete one.
#[derive(Debug, thiserror::Error)]
#[error("the backup is PARTIAL; take another when every shard serves, and keep the older ones")]
pub struct Partial;

impl Partial {
    pub const EXIT_CODE: u8 = 3;
}

/// One run of the command.
struct Backup {
    cluster: Cluster,
    store: Store,
    jobs: u8,
    id: u64,
    writer: u32,

    excluded: ExcludedShards,
    /// The manifest, and when it was last written. Its checkpoints are always durable.
    manifest: Mutex<(Manifest, Instant)>,
    /// The manifest's file. It has its own lock, so that leases are renewed while the storage is slow.
    stored: Mutex<Option<Version>>,
    /// The users and settings that were last written, and the name of their file.
    settings: Mutex<Option<(Settings, String)>>,
    /// When any job last got a page.
    paged_at: Mutex<Instant>,
    /// Whether it has made the checkpoint that a signal asked for.
    has_last_checkpoint: AtomicBool,
}

/// A shard has split before its pages were copied. That happens only while the backup has no lease on
/// it: just as it begins, or after it has been stopped for minutes.
#[derive(Debug, thiserror::Error)]
#[error("a shard has split before it was copied")]
struct Overtaken;

pub fn backup(args: BackupArgs) -> Result<()> {
    let mut result = try_backup(&args, false);
    while result.as_ref().is_err_and(|error| error.is::<Overtaken>()) {
        println!("... {Overtaken}, so the snapshot begins again");
        sleep(POLL_INTERVAL);
        result = try_backup(&args, true);
    }
    result
}

fn try_backup(args: &BackupArgs, starts_over: bool) -> Result<()> {
    let backup = Backup::open(args, starts_over)?;
    let mut signals = stop::catch_first_signal()?;
    let (signals_handle, (running, ended)) = (signals.handle(), mpsc::channel::<()>());
    let (busy, idle) = mpsc::channel::<()>();
    let result = thread::scope(|scope| {
        let backup = &backup;
        scope.spawn(move || signals.forever().next().map(|_| backup.stop(args.follow, idle)));
        let renewals = scope.spawn(move || backup.renew_leases(ended));
        let result = backup.run(args.follow.then_some(args.interval));
        drop(running);
        renewals.join().expect("it does not panic");
        signals_handle.close();
        drop(busy);
        result
    });
    result.with_context(|| format!("the backup to {} cannot go on", backup.store))?;
    if let Some(warning) = backup.manifest().0.warning() {
        println!("{warning}");
        ensure!(args.allow_partial, Partial);
    }
    Ok(())
}

impl Backup {
    /// Begins a new backup, or finds the one to resume.
    fn open(args: &BackupArgs, starts_over: bool) -> Result<Backup> {
        let patience = Patience::new(args.follow);
        let store = Store::open(args.to.clone())?.with_patience(patience.clone());
        let (existing, stored) = find_backup_to_resume(&store, args.follow)?.unzip();
        store.check_conditions()?;
        let is_new = starts_over || !existing.as_ref().is_some_and(Manifest::has_begun);
        let members = args.cluster.host.follow()?;
        let (overview, down) = find_down_shards(&members, is_new)?;
        ensure!(
            existing.as_ref().is_none_or(|it| it.cluster == overview.status.cluster),
            "{store} is not empty, and holds a backup of another cluster; give --to a new one"
        );
        let cluster = Cluster::new(members, &overview.status, patience);
        let (writer, id) = (random() as u32, existing.as_ref().map_or_else(random, |it| it.id));
        let manifest = existing.filter(|_| !is_new).unwrap_or_else(|| {
            let files = ShardFiles { copy: ShardCopy::default(), pages: Series::default() };
            let shards =
                (0..overview.shards.len()).map(|it| (!down.contains(&it)).then(|| files.clone()));
            let (cluster, changes) = (overview.status.cluster.clone(), Series::default());
            let (shards, (checkpoints, seals, pasts, splits, settings)) =
                (shards.collect(), Default::default());
            let mut manifest = Manifest {
                id,
                cluster,
                shards,
                changes,
                checkpoints,
                seals,
                pasts,
                splits,
                settings,
            };
            manifest.set_slots(overview.slots.clone());
            manifest
        });
        let missing = manifest.missing_shards();
        ensure!(
            missing.is_empty() || !args.follow,
            "a continuous backup needs every shard, and this one would lack {}",
            crate::shards::list(&missing)
        );

        let read =
            |name: &String| format::read_file(&store, id, name).map(|it| (it.0, name.clone()));
        let settings = Mutex::new(manifest.settings.as_ref().map(read).transpose()?);
        let backup = Backup {
            settings,
            cluster,
            store,
            jobs: args.cluster.jobs,
            id: manifest.id,
            writer,

            excluded: ExcludedShards::new(
                missing.into_iter().map(GroupId).collect(),
                &manifest.slots(),
            ),
            manifest: Mutex::new((manifest, Instant::now())),
            stored: Mutex::new(stored),
            paged_at: Mutex::new(Instant::now()),
            has_last_checkpoint: AtomicBool::new(false),
        };
        if is_new {
            backup.begin()?
        } else {
            backup.resume()?
        }
        if let Some(warning) = backup.manifest().0.warning() {
            backup.store.write(PARTIAL, format!("{warning}\n").as_bytes())?;
        }
        Ok(backup)
    }

    fn begin(&self) -> Result<()> {
        // The ID is stored first, so that however many tries fail, they hold one lease between them.
        self.save(|_| ())?;
        let grants = self.for_each_shard(&self.stage(), |shard| self.take_lease(shard))?;
        self.save(|manifest| {
            for (files, grant) in manifest.shards.iter_mut().flatten().zip(&grants) {
                files.copy = ShardCopy::new(grant.clone());
            }
        })
    }

    fn resume(&self) -> Result<()> {
        self.read_clocks(&self.stage())?;
        println!("... resuming the backup in {}", self.store);
        Ok(())
    }

    /// Copies the pages, and makes a checkpoint. With an `interval`, it goes on making them.
    fn run(&self, interval: Option<Duration>) -> Result<()> {
        if let Err(error) = self.copy_all_pages().and_then(|()| self.make_checkpoint()) {
            if !error.is::<Outage>() {
                self.save(|_| ()).ok();
            }
            let advice = "run the same command to resume it";
            return Err(if error.is::<Stopped>() { anyhow!("{error}; {advice}") } else { error });
        }
        println!("backed up {} to {}", self.describe(), self.store);
        match interval {
            Some(interval) => self.follow(interval),
            None => self.end_with(|_| Lease {
                backup: self.id,
                restorable_to: self.restorable_to(),
                ..Lease::default()
            }),
        }
    }

    /// Tells each shard of the last checkpoint, as far as the shards answer.
    fn end_with(&self, lease: impl Fn(usize) -> Lease + Sync) -> Result<()> {
        let tell = |shard| {
            self.cluster.notify(shard, ControlRequest::Lease(lease(shard)));
            Ok(())
        };
        self.for_each_shard(&self.stage(), tell).map(drop)
    }

    /// Makes checkpoints until one has been begun after a signal. It fails if there is no time for that one.
    fn follow(&self, interval: Duration) -> Result<()> {
        let is_stopping = || self.cluster.patience.is_stopping();
        let (mut progress, mut began, mut is_last) = (Progress::new(), Instant::now(), false);
        while !is_last {
            while began.elapsed() < interval && !is_stopping() {
                sleep(POLL_INTERVAL.min(interval.saturating_sub(began.elapsed())));
            }
            (began, is_last) = (Instant::now(), is_stopping());
            let clocks_read = if is_last { self.await_clocks() } else { Ok(()) };
            match clocks_read.and_then(|()| self.make_checkpoint()) {
                Err(error) if error.is::<Stopped>() => bail!(self.describe_cut_short()),
                result => result?,
            }
            progress.show(format!("following, with {}", self.describe()));
        }
        drop(progress);
        println!("stopped, with {}", self.describe());
        self.has_last_checkpoint.store(true, Relaxed);
        self.end_with(|shard| self.lease(shard))
    }

    /// A checkpoint covers only the time that clocks were last seen to show. Renewing the leases has
    /// them read, so that the next one covers this moment.
    fn await_clocks(&self) -> Result<()> {
        self.read_clocks(&Stage::new("copied changes of", self.round_threads(), None))?;
        sleep(CLOCK_ROUND_TRIP);
        Ok(())
    }

    fn describe(&self) -> String {
        let manifest = &self.manifest().0;
        let [_, latest] = manifest.checkpoints.expect("one has been made");
        let partial = if self.excluded.shards.is_empty() { "" } else { " (PARTIAL)" };
        let (bytes, shards) =
            (ByteSize(manifest.bytes()), manifest.seals.len() - self.excluded.shards.len());
        format!("{bytes} of {shards} shards{partial} as of {}", format_time(latest.time))
    }

    fn copy_all_pages(&self) -> Result<()> {
        let stage = Stage::new("copied", self.jobs.saturating_mul(PINS_PER_JOB), None);
        let jobs = Semaphore::new(self.jobs);
        let copy = |shard| {
            let Some(bookmark) = self.progress_of(shard).0.copy.bookmark() else { return Ok(()) };
            self.cluster.notify(shard, self.export_request(bookmark));
            jobs.with_permit(|| self.copy_pages(shard, &stage))
        };
        self.for_each_shard(&stage, copy).map(drop)
    }

    /// Copies the rest of one shard's pages.
    fn copy_pages(&self, shard: usize, stage: &Stage) -> Result<()> {
        let (mut files, _) = self.progress_of(shard);
        let (mut pages, mut bytes) = (Pages::new(), 0);
        while let Some(bookmark) = files.copy.bookmark() {
            let page = self.export(shard, bookmark)?;
            ensure!(page.at >= files.copy.start, explain(shard, LogGap::Rebuilt));
            self.manifest().0.seals[shard].add(page.seal);
            files.copy.add_page(&page);
            let size = codec::encoded_size(&page.entries);
            stage.add_bytes(size);
            bytes += size;
            pages.push((page.at, page.entries));
            if bytes >= FILE_BYTES || page.next.is_none() {
                let name = files.pages.push(&format::shard_series(shard), self.writer);
                files.pages.bytes += self.write_file(&name, &pages)?;
                (pages, bytes) = (Pages::new(), 0);
                self.record_pages(shard, files.clone())?;
            }
        }
        Ok(())
    }

    fn export_request(&self, bookmark: Blob) -> ControlRequest {
        ControlRequest::Export(Export {
            backup: self.id,
            bookmark,
            excluded: self.excluded.clone(),
        })
    }

    fn export(&self, shard: usize, bookmark: Blob) -> Result<Page> {
        let mut fetch = PageFetch::new(self.export_request(bookmark));
        let on_piece = || *self.paged_at.lock().expect("no holder panics") = Instant::now();
        let ask = || self.cluster.fetch(shard, &mut fetch, on_piece);
        await_page(shard, ask, &self.paged_at, self.cluster.patience.waits_for_ever, Instant::now)
    }

    fn record_pages(&self, shard: usize, files: ShardFiles) -> Result<()> {
        let is_due = {
            let (manifest, written) = &mut *self.manifest();
            manifest.shards[shard] = Some(files);
            let is_due = written.elapsed() >= SAVE_INTERVAL;
            if is_due {
                *written = Instant::now();
            }
            is_due
        };
        if is_due { self.save(|_| ()) } else { Ok(()) }
    }

    /// Returns the file's size.
    fn write_file(&self, name: &str, value: &impl Serialize) -> Result<u64> {
        let contents = format::encode_file(self.id, name, value);
        self.store.write(name, &contents).map(|()| contents.len() as u64)
    }

    /// Writes the manifest with a change, which takes effect here only once it is durable.
    fn save(&self, change: impl Fn(&mut Manifest)) -> Result<()> {
        let mut stored = self.stored.lock().expect("no holder panics");
        let mut next = self.manifest().0.clone();
        change(&mut next);
        let contents = next.encode();
        *stored = Some(self.store.replace(MANIFEST, stored.as_ref(), self.writer, &contents)?);
        change(&mut self.manifest().0);
        Ok(())
    }

    /// Takes or renews a lease, and checks that the shard still continues what has been copied.
    fn take_lease(&self, shard: usize) -> Result<LeaseGrant> {
        let grant = match self.cluster.send(shard, ControlRequest::Lease(self.lease(shard)))? {
            ControlResponse::Leased(grant) => *grant,
            ControlResponse::Full => bail!("too many backups have begun in the last few minutes"),
            other => return Err(unexpected(shard, other)),
        };
        let (ShardFiles { copy, .. }, after) = self.progress_of(shard);
        self.note_splits(shard, &grant)?;
        if copy != ShardCopy::default() {
            copy.check(grant.status, Position::end_of(after)).map_err(|gap| explain(shard, gap))?;
            ensure!(
                self.excluded.shards.is_empty() || !copy.may_lack_commit(&grant),
                "a shard that it leaves out has come back, and has settled transactions that it \
                 lacks; give --to a new one, which can then be complete"
            );
        }
        let is_same_past = self.manifest().0.seals[shard].confirm(&grant.epochs);
        ensure!(is_same_past, explain(shard, LogGap::Rebuilt));
        Ok(grant)
    }

    /// Follows the shards that have been split from this one too, from the latest checkpoint on.
    fn note_splits(&self, shard: usize, grant: &LeaseGrant) -> Result<()> {
        let manifest = &mut self.manifest().0;
        if !grant.children.is_empty() && !grant.is_within(&manifest.slots()) {
            ensure!(manifest.checkpoints.is_some(), Overtaken);
            manifest.set_slots(grant.extend(GroupId(shard as u16), manifest.slots()));
        }
        Ok(())
    }

    /// The shards that are not left out, in order.
    fn shards(&self) -> Vec<usize> {
        let manifest = &self.manifest().0;
        (0..manifest.seals.len())
            .filter(|&it| manifest.shards[manifest.copied_as(it)].is_some())
            .collect()
    }

    /// Keeps every lease alive while pages are copied, and while one shard holds a checkpoint up.
    ///
    /// A shard that is split off inherits a lease, which may lapse before a checkpoint learns of it. So
    /// this keeps its own list of shards, each with the shard of the manifest whose terms it has.
    fn renew_leases(&self, ended: mpsc::Receiver<()>) {
        let is_running_after = |pause| ended.recv_timeout(pause) == Err(RecvTimeoutError::Timeout);
        let (mut known, mut renewed) = (BTreeMap::new(), 0);
        while is_running_after(if known.len() > renewed {
            Duration::ZERO
        } else {
            RENEWAL_INTERVAL
        }) {
            known.extend(self.shards().into_iter().map(|shard| (shard, shard)));
            let shards: Vec<_> = known.clone().into_iter().collect();
            renewed = shards.len();
            let batches = shards.chunks(shards.len().div_ceil(RENEWAL_BATCHES));
            let known = &Mutex::new(&mut known);
            let renew = |(shard, ancestor)| {
                let response =
                    self.cluster.notify(shard, ControlRequest::Lease(self.lease(ancestor)));
                if let Some(ControlResponse::Leased(grant)) = response {
                    let children =
                        grant.children.iter().map(|(it, _)| (usize::from(it.0), ancestor));
                    known.lock().expect("no holder panics").extend(children);
                }
            };
            for batch in batches.take_while(|_| is_running_after(Duration::ZERO)) {
                thread::scope(|scope| {
                    batch.iter().for_each(|&it| _ = scope.spawn(move || renew(it)))
                });
            }
        }
    }

    fn lease(&self, shard: usize) -> Lease {
        let (_, keep_after) = self.progress_of(shard);
        let epochs_from = self.manifest().0.seals[shard].earliest().min(keep_after);
        let restorable_to = self.restorable_to();
        let (seconds, begins) = (LEASE_SECONDS, !self.manifest().0.has_begun());
        Lease { backup: self.id, keep_after, epochs_from, seconds, restorable_to, begins }
    }

    /// What the shards report as the backup's age. A partial backup must not silence an alert.
    fn restorable_to(&self) -> Option<UnixMillis> {
        let checkpoints = self.manifest().0.checkpoints;
        checkpoints.filter(|_| self.excluded.shards.is_empty()).map(|[_, latest]| latest.time)
    }

    /// A shard's pages so far, and the timestamp after which the backup lacks its changes.
    fn progress_of(&self, shard: usize) -> (ShardFiles, Timestamp) {
        let manifest = &self.manifest().0;
        let ancestor = manifest.copied_as(shard);
        let mut files = manifest.shards[ancestor].clone().expect("the shard is not left out");
        if shard != ancestor {
            files.copy = files.copy.for_child();
        }
        let after = manifest.checkpoints.map_or(files.copy.start, |[_, latest]| latest.at);
        (files, after)
    }

    fn manifest(&self) -> MutexGuard<'_, (Manifest, Instant)> {
        self.manifest.lock().expect("no holder panics")
    }

    fn stage(&self) -> Stage {
        Stage::new("copied", self.round_threads(), None)
    }

    fn round_threads(&self) -> u8 {
        let threads = self.manifest().0.seals.len() / SHARDS_PER_THREAD;
        self.jobs.max(threads.try_into().unwrap_or(u8::MAX))
    }

    fn for_each_shard<T: Send>(
        &self,
        stage: &Stage,
        job: impl Fn(usize) -> Result<T> + Sync,
    ) -> Result<Vec<T>> {
        let shards = self.shards();
        stage.run(shards.len(), "shards", |place| job(shards[place]))
    }
}

/// The changes that have yet to be written, and the segments that have been.
#[derive(Default)]
struct OpenSegment {
    segment: Segment,
    bytes: usize,
    series: Series,
}

/// Asks until a shard gives a page. `paged_at` is when any job last got one.
fn await_page(
    shard: usize,
    mut ask: impl FnMut() -> Result<ControlResponse>,
    paged_at: &Mutex<Instant>,
    waits_for_ever: bool,
    now: impl Fn() -> Instant,
) -> Result<Page> {
    let mut deadline = now() + TIMEOUT;
    let paged_at = || paged_at.lock().expect("no holder panics");
    loop {
        // A pin may lapse again and again while its job waits behind the pages of the others.
        deadline = deadline.max(*paged_at() + TIMEOUT);
        if deadline <= now() {
            let complaint = format!("shard {shard} could make no snapshot for a minute");
            ensure!(waits_for_ever, "{complaint}; run the same command to resume");
            eprintln!("... {complaint}; still trying");
            deadline = now() + TIMEOUT;
        }
        match ask()? {
            ControlResponse::Page(page) => {
                *paged_at() = now();
                return Ok(page);
            }
            ControlResponse::Done => {}
            ControlResponse::Lost | ControlResponse::Full => sleep(POLL_INTERVAL),
            ControlResponse::Occupied => bail!("the cluster is being restored"),
            other => return Err(unexpected(shard, other)),
        }
    }
}

/// Returns `None` if the store is empty. A finished backup is resumed only by `--follow`.
fn find_backup_to_resume(store: &Store, follow: bool) -> Result<Option<(Manifest, Version)>> {
    let not_empty = || format!("{store} is not empty; give --to a new one");
    let Some(stored) = store.read_version(MANIFEST)? else {
        ensure!(store.prepare()?, not_empty());
        return Ok(None);
    };
    let manifest = legacy::upgrade_manifest(&stored.contents).with_context(not_empty)?;
    // A backup of format 2 has no seals, so nothing could show that the cluster still continues it.
    ensure!(manifest.seals.len() >= manifest.shards.len(), not_empty());
    ensure!(follow || manifest.checkpoints.is_none(), not_empty());
    Ok(Some((manifest, stored)))
}

/// Returns the cluster's state and, for a new backup, the shards that stay without a leader.
fn find_down_shards(members: &Members, is_new: bool) -> Result<(Overview, Vec<usize>)> {
    let (mut admin, began) = (Admin::among(members), Instant::now());
    loop {
        let overview = admin.overview()?;
        let Overview { status, shards, .. } = &overview;
        let is_down = |shard: &usize| is_new && shards[*shard].condition == Condition::Unavailable;
        let down: Vec<usize> = (0..shards.len()).filter(is_down).collect();
        if down.is_empty() && !shards.is_empty() || began.elapsed() >= ELECTION_TIMEOUT {
            ensure!(down.len() < shards.len(), "no shard can be backed up: {}", status.verdict);
            return Ok((overview, down));
        }
        sleep(POLL_INTERVAL);
    }
}

fn explain(shard: usize, gap: LogGap) -> anyhow::Error {
    let cause = match gap {
        LogGap::Truncated => "no longer has the changes that the backup lacks",
        LogGap::Rebuilt => "was recovered or put back to older disks, and may have lost changes",
    };
    anyhow!("shard {shard} {cause}; keep this backup if it was finished, and give --to a new one")
}

fn unexpected(shard: usize, response: ControlResponse) -> anyhow::Error {
    anyhow!("shard {shard} answered {response:?}; use the release that the node runs")
}

fn random() -> u64 {
    RandomState::new().hash_one(())
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    /// A shard gives this response every 25 seconds, and a page only after five minutes. Returns how
    /// the wait for that page ended, and after how many seconds.
    fn wait(response: ControlResponse, follows: bool, others_get_pages: bool) -> (Result<()>, u64) {
        let (began, seconds) = (Instant::now(), Cell::new(0));
        let now = || began + Duration::from_secs(seconds.get());
        let paged_at = Mutex::new(began);
        let ask = || {
            seconds.set(seconds.get() + 25);
            if others_get_pages {
                *paged_at.lock().unwrap() = now();
            }
            let (at, entries, next, seal, retention_cutoff) = Default::default();
            let page = ControlResponse::Page(Page { at, entries, next, seal, retention_cutoff });
            Ok(if seconds.get() < 300 { response.clone() } else { page })
        };
        (await_page(7, ask, &paged_at, follows, now).map(drop), seconds.get())
    }

    #[test]
    fn a_backup_that_gets_no_snapshot_for_a_minute_fails_and_says_so() {
        for response in [ControlResponse::Done, ControlResponse::Lost, ControlResponse::Full] {
            let (result, seconds) = wait(response, false, false);
            let error = result.unwrap_err().to_string();
            assert!(error.starts_with("shard 7 could make no snapshot for a minute"), "{error}");
            assert_eq!(seconds, 75);
        }
    }

    #[test]
    fn it_goes_on_if_it_is_continuous_or_its_other_jobs_get_pages() {
        assert!(matches!(wait(ControlResponse::Done, true, false), (Ok(()), 300)));
        assert!(matches!(wait(ControlResponse::Done, false, true), (Ok(()), 300)));
    }
}
