//! Drives a disk one request at a time.

use std::{
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use bytes::Bytes;
use crossbeam_channel::{Receiver, unbounded};
use tallyport_model::{
    Endpoint, GroupId, NodeId, ReplicaId,
    disk::*,
    rows::{Change, Changes, Query, Row},
};
use tallyport_storage::{Config, Disk, OpenError};
use tempfile::TempDir;

/// Only a hang takes this long.
const TIMEOUT: Duration = Duration::from_secs(120);
/// Enough for the engine to have two writers.
const WORKERS: u16 = 5;
pub const LOG_BUDGET: u64 = 2 << 20;

pub struct Harness {
    pub disk: Disk,
    pub recovered: Recovered,
    /// Events that arrived while another was awaited.
    pub unasked: Vec<DiskEvent>,
    events: Receiver<(usize, DiskEvent)>,
    dir: PathBuf,
}

pub fn scratch() -> TempDir {
    tempfile::tempdir().unwrap()
}

pub fn config(dir: &Path) -> Config {
    Config { log_budget: LOG_BUDGET, reserve: Some(1 << 20), ..Config::new(dir, 32 << 20, WORKERS) }
}

pub fn replica() -> ReplicaId {
    ReplicaId::new(NodeId(7), 1)
}

pub fn record(term: u64) -> ReplicaRecord {
    let (terms, initial_voters) = Default::default();
    ReplicaRecord {
        replica: replica(),
        term,
        vote: None,
        commit: 0,
        terms,
        initial_voters,
        verification: Default::default(),
    }
}

pub fn applied(index: u64) -> Applied {
    let position = Position { term: 1, index };
    Applied { replica: replica(), position, membership: Membership::default() }
}

pub fn entry(term: u64, index: u64, size: usize) -> Entry {
    let body = format!("<{term}.{index}>").bytes().cycle().take(size).collect();
    Entry { position: Position { term, index }, kind: EntryKind::Rows, body }
}

pub fn row(name: &[u8], value: &[u8]) -> Row {
    Row { name: name.into(), value: value.into() }
}

pub fn body<'a>(changes: impl IntoIterator<Item = Change<'a>>) -> Bytes {
    let mut body = Changes::default();
    changes.into_iter().for_each(|change| body.push(change));
    body.take()
}

impl Harness {
    pub fn open(dir: &Path) -> Harness {
        Harness::try_open(&config(dir)).unwrap()
    }

    pub fn try_open(config: &Config) -> Result<Harness, OpenError> {
        let (sender, events) = unbounded();
        let (disk, recovered) = Disk::open(config, move |worker, events| {
            events.into_iter().for_each(|event| drop(sender.send((worker, event))));
        })?;
        Ok(Harness { disk, recovered, unasked: Vec::new(), events, dir: config.dir.clone() })
    }

    /// What a kill would leave now.
    pub fn crash_image(&self) -> TempDir {
        loop {
            // A flush or a purge may be under way. A copy is true only if nothing moved.
            let (image, before) = (scratch(), listing(&self.dir));
            if copy(&self.dir, image.path()).is_ok() && listing(&self.dir) == before {
                return image;
            }
        }
    }

    /// Lets the disk finish all that is queued, and returns the events that have not been taken.
    pub fn close(self) -> Vec<DiskEvent> {
        drop(self.disk);
        self.events.try_iter().map(|(_, event)| event).collect()
    }

    pub fn tell(&self, group: u16, work: DiskOp) {
        self.disk.submit([DiskRequest::Replica {
            group: GroupId(group),
            replica: replica(),
            work,
        }]);
    }

    pub fn next_event(&self) -> DiskEvent {
        let (worker, event) = self.events.recv_timeout(TIMEOUT).expect("an event");
        if let DiskEvent::Replica { group, .. } = event {
            assert_eq!(worker, usize::from(Endpoint::Group(group).worker(WORKERS)));
        }
        event
    }

    /// Returns the answer, or the damage that was met instead.
    pub fn try_ask(&mut self, group: u16, work: DiskOp) -> Result<DiskCompletion, String> {
        self.tell(group, work);
        loop {
            match self.next_event() {
                DiskEvent::Replica { done, .. }
                    if !matches!(
                        done,
                        DiskCompletion::Flushed { .. } | DiskCompletion::Trim { .. }
                    ) =>
                {
                    return Ok(done);
                }
                DiskEvent::Damaged { detail, .. } => return Err(detail),
                other => self.unasked.push(other),
            }
        }
    }

    pub fn ask(&mut self, group: u16, work: DiskOp) -> DiskCompletion {
        self.try_ask(group, work).unwrap()
    }

    /// Returns the write's mark.
    pub fn append(&mut self, group: u16, discard: Discard, entries: Vec<Entry>) -> u64 {
        let append =
            Append { write: 1, discard, record: Some(record(1).into()), commit: 0, entries };
        let DiskCompletion::Appended { sync_seq, .. } = self.ask(group, DiskOp::Append(append))
        else {
            panic!()
        };
        sync_seq
    }

    pub fn fetch(&mut self, group: u16, first: u64, last: u64) -> Vec<Entry> {
        let work = DiskOp::Fetch { fetch: 0, first, last, max_bytes: usize::MAX };
        let DiskCompletion::Fetched { entries, .. } = self.ask(group, work) else { panic!() };
        entries
    }

    pub fn checkpoint(&mut self, group: u16, index: u64, bodies: Vec<Bytes>) {
        let done = self.ask(group, DiskOp::Checkpoint { bodies, applied: applied(index) });
        assert!(matches!(done, DiskCompletion::Stored { index: stored } if stored == index));
    }

    /// Also checks that an inline answer, whether the cache is cold or warm, is the same.
    pub fn load(&mut self, group: u16, query: Query) -> Vec<Row> {
        let cold = self.disk.try_load(GroupId(group), &query);
        let work = DiskOp::Load { load: 0, query: query.clone() };
        let DiskCompletion::Loaded { rows, .. } = self.ask(group, work) else { panic!() };
        for inline in cold.into_iter().chain(self.disk.try_load(GroupId(group), &query)) {
            assert_eq!(inline, rows, "{query:?}");
        }
        rows
    }

    pub fn all_rows(&mut self, group: u16) -> Vec<Row> {
        self.load(group, Query::Prefix("".into()))
    }
}

/// The files in `dir` with this extension, in order.
pub fn files(dir: &Path, extension: &str) -> Vec<PathBuf> {
    let paths = listing(dir).into_iter().map(|(path, _)| path);
    paths.filter(|path| path.extension().is_some_and(|found| found == extension)).collect()
}

/// Adds the next file of the log, as a crash leaves it before its header has been written.
pub fn begin_log_file(dir: &Path, contents: &[u8]) {
    let newest = files(dir, "raftlog").pop().unwrap();
    let number: u64 = newest.file_stem().unwrap().to_str().unwrap().parse().unwrap();
    fs::write(newest.with_file_name(format!("{:016}.raftlog", number + 1)), contents).unwrap();
}

pub fn listing(dir: &Path) -> Vec<(PathBuf, u64)> {
    let mut found = Vec::new();
    for entry in fs::read_dir(dir).unwrap().flatten() {
        match entry.metadata() {
            Ok(file) if file.is_dir() => found.extend(listing(&entry.path())),
            Ok(file) => found.push((entry.path(), file.len())),
            Err(_) => {}
        }
    }
    found.sort();
    found
}

pub fn copy(from: &Path, to: &Path) -> std::io::Result<()> {
    for (path, _) in listing(from) {
        let target = to.join(path.strip_prefix(from).unwrap());
        fs::create_dir_all(target.parent().unwrap())?;
        fs::copy(path, target)?;
    }
    Ok(())
}
