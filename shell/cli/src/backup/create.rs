//! `tallyport backup`: the threads, timeouts and messages around a [run of a backup](tallyport_backup::take).

mod stop;

use std::{
    collections::BTreeMap,
    path::PathBuf,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc::{self, RecvTimeoutError},
    },
    thread::{self, sleep},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytesize::ByteSize;
use tallyport_backup::{
    files::Shelf,
    finish_now,
    format::Manifest,
    take::{self, Overtaken},
};
use tallyport_client::Members;
use tallyport_model::{
    backup::Lease,
    control::{ControlRequest, ControlResponse},
    placement::{Condition, Overview},
};

use super::{
    ClusterArgs,
    cluster::Cluster,
    crew::{Crew, random},
    encryption::KeyFile,
    errands::Witness,
    format_time,
    jobs::{Semaphore, Stage},
    manifest::{self, MANIFEST, PARTIAL},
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
const PINS_PER_JOB: usize = 8;
/// A round that asks every shard for little has a thread for so many shards, and at least one for each job.
const SHARDS_PER_THREAD: usize = 16;
const MOST_ROUND_THREADS: usize = 255;
/// How often it looks whether a base is due, and how long it waits after one has failed.
const BASE_INTERVAL: Duration = Duration::from_millis(250);
const BASE_PAUSE: Duration = Duration::from_secs(60);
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
    key_file: KeyFile,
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
    run: take::Backup,
    cluster: Cluster,
    store: Arc<Store>,
    /// How many shards to copy at once.
    jobs: usize,
    /// When the manifest was last written, while pages are being copied.
    saved_at: Mutex<Instant>,
    /// The users and settings that were last written, and the name of their file.
    settings: Mutex<Option<(Settings, String)>>,
    /// Whether it has made the checkpoint that a signal asked for.
    has_last_checkpoint: AtomicBool,
}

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
    if let Some(warning) = backup.run.manifest().warning() {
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
        let store = args.key_file.unlock_or_create(store)?;
        let (existing, mut stored) = find_backup_to_resume(&store, args.follow)?.unzip();
        store.check_conditions()?;
        let is_new = starts_over || !existing.as_ref().is_some_and(Manifest::has_begun);
        let members = args.cluster.host.follow()?;
        let (overview, down) = find_down_shards(&members, is_new)?;
        ensure!(
            existing.as_ref().is_none_or(|it| it.cluster == overview.status.cluster),
            "{store} is not empty, and holds a backup of another cluster; give --to a new one"
        );
        let cluster = Cluster::new(members, &overview.status, patience).near_leaders(&overview);
        let cluster = cluster.with_errands(&store, Witness::New, args.cluster.own_backup_jobs())?;
        let jobs = match cluster.has_errands() {
            true => args.cluster.jobs(),
            false => args.cluster.own_backup_jobs(),
        };
        let (writer, id) = (random() as u32, existing.as_ref().map_or_else(random, |it| it.id));
        let manifest = existing.filter(|_| !is_new).unwrap_or_else(|| {
            Manifest::new(id, overview.status.cluster.clone(), overview.slots.clone(), &down)
        });
        let missing = manifest.missing_shards();
        ensure!(
            missing.is_empty() || !args.follow,
            "a continuous backup needs every shard, and this one would lack {}",
            crate::shards::list(&missing)
        );

        let read =
            |name: &String| Shelf { files: &store, id }.read(name).map(|it| (it.0, name.clone()));
        let settings = Mutex::new(manifest.settings.as_ref().map(read).transpose()?);
        let store = Arc::new(store);
        let keeper = Arc::clone(&store);
        let save = Box::new(move |next: &Manifest| {
            stored =
                Some(keeper.replace(MANIFEST, stored.as_ref(), writer, &manifest::encode(next))?);
            Ok(())
        });
        let backup = Backup {
            run: take::Backup::new(manifest, writer, LEASE_SECONDS, save),
            jobs: cluster.threads(jobs.into()),
            cluster,
            store,
            saved_at: Mutex::new(Instant::now()),
            settings,
            has_last_checkpoint: AtomicBool::new(false),
        };
        let stage = backup.stage("copied");
        if is_new {
            finish_now(backup.run.begin(&backup.crew(&stage)))?;
        } else {
            finish_now(backup.run.read_clocks(&backup.crew(&stage)))?;
            println!("... resuming the backup in {}", backup.store);
        }
        if let Some(warning) = backup.run.manifest().warning() {
            backup.store.write(PARTIAL, format!("{warning}\n").as_bytes())?;
        }
        Ok(backup)
    }

    /// Copies the pages, and makes a checkpoint. With an `interval`, it goes on making them.
    fn run(&self, interval: Option<Duration>) -> Result<()> {
        self.run.will_grow.store(interval.is_some(), Relaxed);
        if let Err(error) = self.copy_all_pages().and_then(|()| self.make_checkpoint()) {
            if !error.is::<Outage>() {
                self.run.save(|_| ()).ok();
            }
            let advice = "run the same command to resume it";
            return Err(if error.is::<Stopped>() { anyhow!("{error}; {advice}") } else { error });
        }
        println!("backed up {} to {}", self.describe(), self.store);
        match interval {
            Some(interval) => thread::scope(|scope| {
                let stage = Arc::new(Stage::silent(self.jobs));
                let bases = Arc::clone(&stage);
                scope.spawn(move || self.make_bases(&bases));
                let result = self.follow(interval);
                stage.cancel();
                result
            }),
            None => self.end_with(|_| Lease {
                backup: self.run.id,
                restorable_to: self.run.restorable_to(),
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
        self.for_each_shard(&self.stage("copied"), tell).map(drop)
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
            self.run.will_grow.store(!is_last, Relaxed);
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
        self.end_with(|shard| self.run.lease(shard))
    }

    /// Copies the users and settings, and every shard's changes up to now.
    fn make_checkpoint(&self) -> Result<()> {
        let (settings, stage) = (self.copy_settings()?, self.stage("copied changes of"));
        finish_now(self.run.make_checkpoint(&self.crew(&stage), Some(settings)))
    }

    /// Writes the users and settings if they have changed, and returns the name of their file.
    fn copy_settings(&self) -> Result<String> {
        let written = &mut *self.settings.lock().expect("no holder panics");
        let mut settings = Settings::of(&self.cluster, self.run.shards()[0])?;
        if let Some((earlier, name)) = written {
            settings = settings.after(earlier);
            if settings == *earlier {
                return Ok(name.clone());
            }
        }
        let name = format!("settings-{:016x}", random());
        Shelf { files: &*self.store, id: self.run.id }.write(&name, &settings)?;
        *written = Some((settings, name.clone()));
        Ok(name)
    }

    /// Makes each base that is due, until the stage is cancelled. No checkpoint waits for one, and the
    /// backup is whole without them.
    fn make_bases(&self, stage: &Stage) {
        let mut pause = BASE_INTERVAL;
        while stage.goes_on_after(pause) {
            pause = BASE_INTERVAL;
            let is_due = self.run.manifest().needs_base();
            if is_due
                && let Err(error) = finish_now(self.run.make_base(&self.crew(stage)))
                && stage.goes_on_after(BASE_INTERVAL)
            {
                eprintln!(
                    "... no new base could be made, so a restore would take longer: {error:#}"
                );
                pause = BASE_PAUSE;
            }
        }
    }

    /// A checkpoint covers only the time that clocks were last seen to show. Renewing the leases has
    /// them read, so that the next one covers this moment.
    fn await_clocks(&self) -> Result<()> {
        finish_now(self.run.read_clocks(&self.crew(&self.stage("copied changes of"))))?;
        sleep(CLOCK_ROUND_TRIP);
        Ok(())
    }

    fn describe(&self) -> String {
        let manifest = self.run.manifest();
        let [_, latest] = manifest.checkpoints.expect("one has been made");
        let partial = if self.run.excluded.shards.is_empty() { "" } else { " (PARTIAL)" };
        let (bytes, shards) =
            (ByteSize(manifest.bytes()), manifest.seals.len() - self.run.excluded.shards.len());
        format!("{bytes} of {shards} shards{partial} as of {}", format_time(latest.time))
    }

    fn copy_all_pages(&self) -> Result<()> {
        let stage = Stage::new(
            "copied",
            (self.jobs * PINS_PER_JOB).min(self.jobs.max(MOST_ROUND_THREADS)),
            None,
        );
        let jobs = Semaphore::new(self.jobs);
        let copy = |shard| {
            let Some(request) = self.run.page_request(shard) else { return Ok(()) };
            self.cluster.notify(shard, request);
            jobs.with_permit(|| self.copy_pages(shard, &stage))
        };
        self.for_each_shard(&stage, copy).map(drop)
    }

    /// Copies the rest of one shard's pages.
    fn copy_pages(&self, shard: usize, stage: &Stage) -> Result<()> {
        let waits_for_ever = self.cluster.patience.waits_for_ever;
        while self.run.page_request(shard).is_some() {
            let ask = || finish_now(self.run.copy_pages(&self.crew(stage), shard));
            await_pages(shard, ask, || stage.progressed_at(), waits_for_ever, Instant::now)?;
            let mut saved_at = self.saved_at.lock().expect("no holder panics");
            if saved_at.elapsed() >= SAVE_INTERVAL {
                *saved_at = Instant::now();
                drop(saved_at);
                self.run.save(|_| ())?;
            }
        }
        Ok(())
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
            known.extend(self.run.shards().into_iter().map(|shard| (shard, shard)));
            let shards: Vec<_> = known.clone().into_iter().collect();
            renewed = shards.len();
            let batches = shards.chunks(shards.len().div_ceil(RENEWAL_BATCHES));
            let known = &Mutex::new(&mut known);
            let renew = |(shard, ancestor)| {
                let response =
                    self.cluster.notify(shard, ControlRequest::Lease(self.run.lease(ancestor)));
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

    fn crew<'a>(&'a self, stage: &'a Stage) -> Crew<'a> {
        Crew { files: &*self.store, cluster: Some(&self.cluster), stage }
    }

    /// That of a round, which asks every shard for little.
    fn stage(&self, verb: &'static str) -> Stage {
        let threads = self.run.manifest().seals.len() / SHARDS_PER_THREAD;
        Stage::new(verb, self.jobs.max(threads.min(MOST_ROUND_THREADS)), None)
    }

    fn for_each_shard<T: Send>(
        &self,
        stage: &Stage,
        job: impl Fn(usize) -> Result<T> + Sync,
    ) -> Result<Vec<T>> {
        let shards = self.run.shards();
        stage.run(shards.len(), "shards", |place| job(shards[place]))
    }
}

/// Asks until a shard gives some pages. `paged_at` is when any job last got one.
fn await_pages(
    shard: usize,
    mut ask: impl FnMut() -> Result<bool>,
    paged_at: impl Fn() -> Instant,
    waits_for_ever: bool,
    now: impl Fn() -> Instant,
) -> Result<()> {
    let mut deadline = now() + TIMEOUT;
    while !ask()? {
        // A pin may lapse again and again while its job waits behind the pages of the others.
        deadline = deadline.max(paged_at() + TIMEOUT);
        if deadline <= now() {
            let complaint = format!("shard {shard} could make no snapshot for a minute");
            ensure!(waits_for_ever, "{complaint}; run the same command to resume");
            eprintln!("... {complaint}; still trying");
            deadline = now() + TIMEOUT;
        }
        sleep(POLL_INTERVAL);
    }
    Ok(())
}

/// Returns `None` if the store is empty. A finished backup is resumed only by `--follow`.
fn find_backup_to_resume(store: &Store, follow: bool) -> Result<Option<(Manifest, Version)>> {
    let not_empty = || format!("{store} is not empty; give --to a new one");
    let Some(stored) = store.read_version(MANIFEST)? else {
        ensure!(store.prepare()?, not_empty());
        return Ok(None);
    };
    let format = manifest::version_of(&stored.contents).with_context(not_empty)?;
    // mutant: earlier_backup_is_left_alone
    ensure!(
        format >= manifest::VERSION,
        "{store} holds a backup of format {format}, which its own release could not restore if \
         this one continued it; keep it as the way back, and give --to a new one"
    );
    let manifest = manifest::decode(&stored.contents).with_context(not_empty)?;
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

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    /// A shard gives nothing every 25 seconds, and pages only after five minutes. Returns how
    /// the wait for those ended, and after how many seconds.
    fn wait(follows: bool, others_get_pages: bool) -> (Result<()>, u64) {
        let (began, seconds) = (Instant::now(), Cell::new(0));
        let now = || began + Duration::from_secs(seconds.get());
        let ask = || {
            seconds.set(seconds.get() + 25);
            Ok(seconds.get() >= 300)
        };
        let paged_at = || if others_get_pages { now() } else { began };
        (await_pages(7, ask, paged_at, follows, now), seconds.get())
    }

    #[test]
    fn a_backup_that_gets_no_snapshot_for_a_minute_fails_and_says_so() {
        let (result, seconds) = wait(false, false);
        let error = result.unwrap_err().to_string();
        assert!(error.starts_with("shard 7 could make no snapshot for a minute"), "{error}");
        assert_eq!(seconds, 75);
    }

    #[test]
    fn it_goes_on_if_it_is_continuous_or_its_other_jobs_get_pages() {
        assert!(matches!(wait(true, false), (Ok(()), 300)));
        assert!(matches!(wait(false, true), (Ok(()), 300)));
    }
}
