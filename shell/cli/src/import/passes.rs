//! Passes over many keys, on several threads, with their progress.

use std::{
    collections::{HashMap, HashSet},
    iter,
    sync::{
        Mutex,
        atomic::{AtomicUsize, Ordering::Relaxed},
        mpsc,
    },
    thread,
    time::Duration,
};

use anyhow::Result;
use tallyport_model::Slot;
use tallyport_redis::limits::MAX_KEY_BYTES;

use super::{
    bookmark::Bookmark,
    changes::Tracker,
    contents::{Key, Kind, Obstacle, Side, command, count_of, parse, quoted},
    large::Large,
    replicas::Replicas,
    small::{self, Verdict},
    source::{Reader, Source},
    target::Target,
};
use crate::progress::Progress;

const SCAN_COUNT: usize = 1000;
/// So many keys are sorted by slot before they are divided, so that a block touches few shards.
const SORTED_KEYS: usize = 32_000;
const BATCH_KEYS: usize = 500;
const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy)]
pub enum Keys<'a> {
    /// All that Redis has.
    All,
    /// Those that both sides have.
    InBoth,
    These(&'a HashSet<Key>),
}

/// How the keys of a pass stand when it ends.
#[derive(Default)]
pub struct Comparison {
    pub equal: usize,
    pub differing: Vec<Key>,
}

/// Some keys of one master.
struct Batch {
    master: usize,
    keys: Vec<Key>,
}

/// One thread's connections.
struct Worker<'a> {
    readers: Vec<Reader<'a>>,
    target: Target,
}

pub struct Passes<'a> {
    source: &'a Source,
    workers: Vec<Worker<'a>>,
    /// For listing the cluster's keys.
    lister: Target,
    pub bookmark: Bookmark,
    /// The keys that Redis has now, and that the cluster cannot hold.
    left_out: HashSet<Key>,
    progress: Progress,
}

impl<'a> Passes<'a> {
    pub fn new(source: &'a Source, jobs: u8, target: impl Fn() -> Target) -> Passes<'a> {
        let workers =
            (0..jobs).map(|_| Worker { readers: source.readers(), target: target() }).collect();
        Passes {
            source,
            workers,
            lister: target(),
            bookmark: Bookmark::new(target()),
            left_out: HashSet::new(),
            progress: Progress::new(),
        }
    }

    pub fn say(&self, line: &str) {
        self.progress.suspend(|| println!("{line}"));
    }

    pub fn warn(&self, line: &str) {
        self.progress.suspend(|| eprintln!("{line}"));
    }

    pub fn await_replicas(&mut self, replicas: &Replicas) -> Result<Vec<String>> {
        replicas.confirm(|replica| {
            self.progress.show(format!("waiting to hear from the replica at {replica}"));
        })
    }

    pub fn has_left_keys_out(&self) -> bool {
        !self.left_out.is_empty()
    }

    pub fn copy(&mut self, keys: Keys) -> Result<()> {
        // A key that is left out must keep neither an old value nor its first pages.
        for key in self.run(keys, true, |_| true)?.differing {
            if self.left_out.contains(&key) && key.len() <= MAX_KEY_BYTES {
                self.lister.delete(&key);
                self.lister.commit_if_full()?;
            }
        }
        self.lister.commit()?;
        match keys {
            Keys::These(keys) if keys.is_empty() => Ok(()),
            _ => self.bookmark.advance(),
        }
    }

    pub fn compare(&mut self, keys: Keys) -> Result<Comparison> {
        self.run(keys, false, |_| true)
    }

    /// Like [`Passes::compare`], but passes over the large keys that must be copied again anyway.
    pub fn verify(&mut self, keys: Keys, tracker: &Tracker) -> Result<Comparison> {
        self.run(keys, false, |key| !tracker.has_changed(key))
    }

    /// Counts the keys that only the cluster has, and deletes them if told to.
    pub fn find_extra_keys(&mut self, deletes: bool) -> Result<()> {
        let count = self.pass_over_extra_keys(deletes)?;
        if count == 0 {
            return Ok(());
        }
        if deletes {
            // No round verifies these deletions, so a second pass does.
            self.bookmark.advance()?;
            self.pass_over_extra_keys(deletes)?;
        }
        let verb = if deletes { "deleted" } else { "kept" };
        self.say(&format!("{verb} {} of the cluster that Redis does not have", count_of(count)));
        Ok(())
    }

    fn pass_over_extra_keys(&mut self, deletes: bool) -> Result<usize> {
        let job = |Worker { readers, target }: &mut Worker, Batch { master, keys }| {
            let (_, mut extra) = divide(&mut readers[master], target, keys)?;
            extra.retain(|key| deletes || !target.imported.contains(key));
            for key in extra.iter().filter(|_| deletes) {
                target.delete(key);
                target.commit_if_full()?;
            }
            target.commit().map(|()| extra.len())
        };
        let mut count = 0;
        in_parallel(
            &mut self.workers,
            batches(self.source, scan(&mut self.lister)),
            job,
            |found| {
                count += found.unwrap_or(0);
                self.progress.show(format!("found {} that Redis lacks", count_of(count)));
            },
        )?;
        Ok(count)
    }

    fn run(
        &mut self,
        keys: Keys,
        mends: bool,
        wants_large: impl Fn(&[u8]) -> bool,
    ) -> Result<Comparison> {
        let Passes { source, workers, lister, left_out, progress, .. } = self;
        let mut readers = source.readers();
        let (pages, scope): (Box<dyn Iterator<Item = _> + Send>, _) = match keys {
            Keys::All => (
                Box::new(readers.iter_mut().flat_map(scan)),
                format!("of {}", count_of(source.count_keys()?)),
            ),
            Keys::InBoth => (Box::new(scan(lister)), "of the cluster's keys".into()),
            Keys::These(keys) if keys.is_empty() => {
                progress.show("caught up".into());
                return Ok(Comparison::default());
            }
            Keys::These(keys) => {
                let page = keys.iter().cloned().collect();
                (
                    Box::new(iter::once(Ok(page))),
                    format!("of {} that changed", count_of(keys.len())),
                )
            }
        };
        if mends && matches!(keys, Keys::All) {
            left_out.clear();
        }

        let verb = if mends { "copied" } else { "verified" };
        let mut tally =
            Tally { mends, left_out, comparison: Comparison::default(), large: HashMap::new() };
        let job = |Worker { readers, target }: &mut Worker, Batch { master, keys: mut names }| {
            let reader = &mut readers[master];
            if matches!(keys, Keys::InBoth) {
                (names, _) = divide(reader, target, names)?;
            }
            let pass = if mends { small::copy } else { small::compare };
            let verdicts = pass(reader, target, &names)?.into_iter();
            Ok(verdicts.map(|(key, verdict)| (key.to_vec(), verdict)).collect::<Vec<_>>())
        };
        in_parallel(workers, batches(source, pages), job, |verdicts| {
            verdicts.into_iter().flatten().for_each(|verdict| tally.add(verdict, progress));
            progress.show(format!("{verb} {} {scope}", tally.comparison.equal));
        })?;

        let mut large = std::mem::take(&mut tally.large);
        large.retain(|key, _| wants_large(key));
        let (mut done, total, items_read) = (0, large.len(), &AtomicUsize::new(0));
        let job = |Worker { readers, target }: &mut Worker, (key, kind): (Key, _)| {
            let source = &mut readers[source.owner(Slot::of(&key))];
            let verdict = Large { source, target, key: &key, kind, mends, items_read }.run()?;
            Ok((key, verdict))
        };
        in_parallel(workers, large.into_iter().map(Ok), job, |verdict| {
            if let Some(verdict) = verdict {
                tally.add(verdict, progress);
                done += 1;
            }
            let items = items_read.load(Relaxed);
            progress.show(format!(
                "{verb} {done} of {total} large keys, and read {items} of their items"
            ));
        })?;
        Ok(tally.comparison)
    }
}

/// The verdicts of one pass.
struct Tally<'a> {
    mends: bool,
    left_out: &'a mut HashSet<Key>,
    comparison: Comparison,
    /// A scan may repeat a key, and two threads must never push to one list.
    large: HashMap<Key, Kind>,
}

impl Tally<'_> {
    fn add(&mut self, (key, verdict): (Key, Verdict), progress: &Progress) {
        match verdict {
            Verdict::Large(kind) => _ = self.large.insert(key, kind),
            Verdict::Done(exists) => {
                self.comparison.equal += usize::from(exists);
                self.left_out.remove(&key);
            }
            Verdict::Failed(Obstacle::Unsupported(why)) if self.mends => {
                if self.left_out.insert(key.clone()) {
                    progress.suspend(|| eprintln!("not copied: {}: {why}", quoted(&key)));
                }
                self.comparison.differing.push(key);
            }
            _ if self.left_out.contains(&key) => {}
            _ => self.comparison.differing.push(key),
        }
    }
}

/// Returns the keys that Redis has, and those that it lacks. The former count as imported from now on,
/// since an earlier run may have copied one that Redis deletes before this run reaches it.
fn divide(reader: &mut Reader, target: &Target, keys: Vec<Key>) -> Result<(Vec<Key>, Vec<Key>)> {
    let replies = reader.read_each(keys.iter().map(|key| command(("EXISTS", key))))?;
    let (mut present, mut absent) = (Vec::new(), Vec::new());
    for (key, reply) in keys.into_iter().zip(replies) {
        if parse(reply)? { present.push(key) } else { absent.push(key) }
    }
    present.iter().for_each(|key| target.imported.add(key));
    Ok((present, absent))
}

/// All of one side's keys, about [`SORTED_KEYS`] at a time.
fn scan(side: &mut impl Side) -> impl Iterator<Item = Result<Vec<Key>>> {
    let mut cursor = Some(0);
    iter::from_fn(move || {
        let mut keys = Vec::new();
        while let Some(from) = cursor.take_if(|_| keys.len() < SORTED_KEYS) {
            match side.read::<(u64, Vec<Key>)>(command(("SCAN", from, "COUNT", SCAN_COUNT))) {
                Ok((next, page)) => {
                    cursor = (next != 0).then_some(next);
                    keys.extend(page);
                }
                Err(error) => return Some(Err(error)),
            }
        }
        (!keys.is_empty()).then_some(Ok(keys))
    })
}

fn batches(
    source: &Source,
    pages: impl Iterator<Item = Result<Vec<Key>>>,
) -> impl Iterator<Item = Result<Batch>> {
    pages.flat_map(|page| {
        let mut keys: Vec<_> = match page {
            Ok(keys) => keys.into_iter().map(|key| (Slot::of(&key), key)).collect(),
            Err(error) => return vec![Err(error)],
        };
        keys.sort_unstable();
        keys.dedup();
        let by_master =
            keys.chunk_by_mut(|one, other| source.owner(one.0) == source.owner(other.0));
        let batch = |keys: &mut [(Slot, Key)]| {
            let master = source.owner(keys[0].0);
            Ok(Batch {
                master,
                keys: keys.iter_mut().map(|(_, key)| std::mem::take(key)).collect(),
            })
        };
        by_master.flat_map(|keys| keys.chunks_mut(BATCH_KEYS)).map(batch).collect()
    })
}

/// Does each job on some worker's thread, and starts none after one has failed. `collect` runs on this
/// thread, with each result, and with `None` whenever there has been none for a moment.
fn in_parallel<'a, J, R: Send>(
    workers: &mut [Worker<'a>],
    jobs: impl Iterator<Item = Result<J>> + Send,
    work: impl Fn(&mut Worker<'a>, J) -> Result<R> + Sync,
    mut collect: impl FnMut(Option<R>),
) -> Result<()> {
    let jobs = Mutex::new(jobs.fuse());
    let (next, work) = (|| jobs.lock().expect("no holder panics").next(), &work);
    thread::scope(|scope| {
        let (sender, receiver) = mpsc::sync_channel(workers.len());
        for (sender, worker) in iter::repeat_n(sender, workers.len()).zip(workers) {
            scope.spawn(move || {
                while next()
                    .is_some_and(|job| sender.send(job.and_then(|job| work(worker, job))).is_ok())
                {
                }
            });
        }
        loop {
            match receiver.recv_timeout(PROGRESS_INTERVAL) {
                Ok(result) => collect(Some(result?)),
                Err(mpsc::RecvTimeoutError::Timeout) => collect(None),
                Err(mpsc::RecvTimeoutError::Disconnected) => return Ok(()),
            }
        }
    })
}
