//! Queues of bytes that wait on the disk, for clients that do not read their replies.
//!
//! A [`Spool`] is used by a worker, and never waits. One thread writes and reads all of a node's spools,
//! in one file that has no name, so they take one descriptor and leave nothing behind after a crash.
//! What the disk does not take stays in memory, and that spool then takes no more.

use std::{
    collections::{BTreeSet, VecDeque},
    fs::File,
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
        mpsc::{Sender, channel},
    },
};

use tallyport_model::HashMap;
use xxhash_rust::xxh3::xxh3_64;

/// The unit in which the file is shared out.
const BLOCK_BYTES: usize = 16 << 10;
/// A spool takes no more when it holds this much.
const MAX_BYTES: usize = 1 << 30;

/// The handle of the thread, which ends when the last handle and the last spool are dropped.
#[derive(Clone)]
pub struct Spooler {
    jobs: Sender<Job>,
    totals: Arc<Totals>,
}

#[derive(Default)]
struct Totals {
    spools: AtomicU64,
    /// The memory of the jobs that the thread has yet to write.
    unwritten: AtomicUsize,
    /// How much of the disk the file takes, and how much it may.
    used: AtomicU64,
    allowed: AtomicU64,
}

/// Passes the thread's word to the worker that has the spool.
pub type OnProgress = Arc<dyn Fn(Progress) + Send + Sync>;

/// What the thread has done for a spool.
pub struct Progress {
    /// The number that the spool's user gave it.
    pub key: usize,
    spool: u64,
    done: Done,
    /// How many of its bytes the disk has not taken.
    kept: usize,
}

enum Done {
    Stored,
    Fetched(io::Result<Vec<u8>>),
}

enum Job {
    Open(u64, usize, OnProgress),
    Store(u64, Vec<u8>),
    /// Wants about so many bytes.
    Fetch(u64, usize),
    Close(u64),
}

impl Spooler {
    /// The file is made in `directory` when it is first needed.
    pub fn start(directory: &Path) -> io::Result<Spooler> {
        let ((jobs, queue), totals) = (channel(), Arc::<Totals>::default());
        let mut store = Store::new(directory, totals.clone());
        std::thread::Builder::new()
            .name("spooler".into())
            .spawn(move || queue.into_iter().for_each(|job| store.run(job)))?;
        Ok(Spooler { jobs, totals })
    }

    /// Says how much more the disk can take before it is near to being full. The spools leave half.
    pub fn set_room(&self, room: u64) {
        self.totals.allowed.store(room.midpoint(self.totals.used.load(Relaxed)), Relaxed);
    }

    /// The memory that is on its way to the disk.
    pub fn unwritten_bytes(&self) -> usize {
        self.totals.unwritten.load(Relaxed)
    }

    pub fn open(&self, key: usize, on_progress: OnProgress) -> Spool {
        let id = self.totals.spools.fetch_add(1, Relaxed);
        self.send(Job::Open(id, key, on_progress));
        let (head, taken, away, tail, storing, is_fetching, kept) = Default::default();
        Spool { spooler: self.clone(), id, head, taken, away, tail, storing, is_fetching, kept }
    }

    fn send(&self, job: Job) {
        self.jobs.send(job).expect("a panic stops the node");
    }
}

/// The queue is the rest of `head`, then the bytes that the thread has, and then `tail`.
pub struct Spool {
    spooler: Spooler,
    id: u64,
    head: Vec<u8>,
    taken: usize,
    away: usize,
    tail: Vec<u8>,
    /// How many of its jobs the thread has yet to write.
    storing: usize,
    is_fetching: bool,
    kept: usize,
}

impl Spool {
    pub fn is_empty(&self) -> bool {
        self.head.is_empty() && self.away == 0 && self.tail.is_empty()
    }

    /// Whether it can take no more until some has been taken out.
    pub fn is_full(&self) -> bool {
        self.kept > 0 || self.away >= MAX_BYTES
    }

    /// Whether it can take more just now.
    pub fn has_room(&self) -> bool {
        !self.is_full() && self.storing == 0
    }

    /// Whether [`Spool::front`] has bytes to give, or has yet to ask for them.
    pub fn is_readable(&self) -> bool {
        !self.is_empty() && !self.is_fetching
    }

    /// The memory that it holds, apart from what is on its way to the disk.
    pub fn memory(&self) -> usize {
        self.head.capacity() + self.tail.capacity() + self.kept
    }

    pub fn push(&mut self, mut bytes: Vec<u8>) {
        if !self.tail.is_empty() {
            self.tail.append(&mut bytes);
            bytes = std::mem::take(&mut self.tail);
        }
        if bytes.len() < BLOCK_BYTES {
            self.tail = bytes;
        } else {
            (self.away, self.storing) = (self.away + bytes.len(), self.storing + 1);
            self.spooler.totals.unwritten.fetch_add(bytes.capacity(), Relaxed);
            self.spooler.send(Job::Store(self.id, bytes));
        }
    }

    /// The next bytes. If they are on the disk, it gives none, and asks for about `most` of them.
    pub fn front(&mut self, most: usize) -> &[u8] {
        if self.head.is_empty() && self.away == 0 {
            self.head = std::mem::take(&mut self.tail);
        } else if self.head.is_empty() && !std::mem::replace(&mut self.is_fetching, true) {
            self.spooler.send(Job::Fetch(self.id, most));
        }
        &self.head[self.taken..]
    }

    /// Removes so many of the bytes that [`Spool::front`] gave.
    pub fn consume(&mut self, count: usize) {
        self.taken += count;
        if self.taken == self.head.len() {
            (self.head, self.taken) = (Vec::new(), 0);
        }
    }

    pub fn is_subject_of(&self, progress: &Progress) -> bool {
        self.id == progress.spool
    }

    /// An error means that the disk has lost some of the bytes.
    pub fn note_progress(&mut self, progress: Progress) -> io::Result<()> {
        self.kept = progress.kept;
        match progress.done {
            Done::Stored => self.storing -= 1,
            Done::Fetched(bytes) => {
                (self.head, self.is_fetching) = (bytes?, false);
                self.away -= self.head.len();
            }
        }
        Ok(())
    }
}

impl Drop for Spool {
    fn drop(&mut self) {
        _ = self.spooler.jobs.send(Job::Close(self.id));
    }
}

/// The thread's side of the spools.
struct Store {
    queues: HashMap<u64, Queue>,
    blocks: Blocks,
}

struct Queue {
    key: usize,
    on_progress: OnProgress,
    pieces: VecDeque<Piece>,
    kept: usize,
}

enum Piece {
    Written { block: u64, length: usize, checksum: u64 },
    Kept(Vec<u8>),
}

impl Store {
    fn new(directory: &Path, totals: Arc<Totals>) -> Store {
        let (file, count, free) = Default::default();
        let blocks = Blocks { directory: directory.into(), totals, file, count, free };
        Store { queues: HashMap::default(), blocks }
    }

    fn run(&mut self, job: Job) {
        let Store { queues, blocks } = self;
        let (spool, done) = match job {
            Job::Open(spool, key, on_progress) => {
                queues.insert(spool, Queue { key, on_progress, pieces: VecDeque::new(), kept: 0 });
                return;
            }
            Job::Close(spool) => {
                for piece in queues.remove(&spool).expect("it is open").pieces {
                    if let Piece::Written { block, .. } = piece {
                        blocks.free.insert(block);
                    }
                }
                return blocks.trim();
            }
            Job::Store(spool, bytes) => {
                let queue = queues.get_mut(&spool).expect("it is open");
                bytes.chunks(BLOCK_BYTES).for_each(|chunk| queue.push(chunk, blocks));
                blocks.totals.unwritten.fetch_sub(bytes.capacity(), Relaxed);
                (spool, Done::Stored)
            }
            Job::Fetch(spool, most) => (
                spool,
                Done::Fetched(queues.get_mut(&spool).expect("it is open").pop(most, blocks)),
            ),
        };
        blocks.trim();
        let Queue { key, on_progress, kept, .. } = &queues[&spool];
        on_progress(Progress { key: *key, spool, done, kept: *kept });
    }
}

impl Queue {
    fn push(&mut self, bytes: &[u8], blocks: &mut Blocks) {
        self.pieces.push_back(match blocks.write(bytes) {
            Ok(block) => Piece::Written { block, length: bytes.len(), checksum: xxh3_64(bytes) },
            Err(_) => {
                self.kept += bytes.len();
                Piece::Kept(bytes.to_vec())
            }
        });
    }

    fn pop(&mut self, most: usize, blocks: &mut Blocks) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::with_capacity(most.max(BLOCK_BYTES));
        while bytes.len() + BLOCK_BYTES <= bytes.capacity()
            && let Some(piece) = self.pieces.pop_front()
        {
            match piece {
                Piece::Kept(kept) => {
                    self.kept -= kept.len();
                    bytes.extend(kept);
                }
                Piece::Written { block, length, checksum } => {
                    let start = bytes.len();
                    bytes.resize(start + length, 0);
                    blocks.take(block, &mut bytes[start..])?;
                    if xxh3_64(&bytes[start..]) != checksum {
                        return Err(io::Error::other("the disk has changed the bytes"));
                    }
                }
            }
        }
        Ok(bytes)
    }
}

/// The file. Its first free block is used first, so that it can shrink.
struct Blocks {
    directory: PathBuf,
    totals: Arc<Totals>,
    file: Option<File>,
    count: u64,
    free: BTreeSet<u64>,
}

impl Blocks {
    fn write(&mut self, bytes: &[u8]) -> io::Result<u64> {
        let block = self.free.first().copied().unwrap_or(self.count);
        if offset_of(block + 1) > self.totals.allowed.load(Relaxed) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let file = match &self.file {
            Some(file) => file,
            None => self.file.insert(tempfile::tempfile_in(&self.directory)?),
        };
        file.write_all_at(bytes, offset_of(block))?;
        self.free.remove(&block);
        self.count = self.count.max(block + 1);
        Ok(block)
    }

    fn take(&mut self, block: u64, bytes: &mut [u8]) -> io::Result<()> {
        self.free.insert(block);
        self.file.as_ref().expect("the block was written").read_exact_at(bytes, offset_of(block))
    }

    /// Gives the free blocks at its end back to the disk.
    fn trim(&mut self) {
        let before = self.count;
        while self.free.last().is_some_and(|last| last + 1 == self.count) {
            self.count = self.free.pop_last().expect("there is one");
        }
        if let Some(file) = self.file.as_ref().filter(|_| self.count < before) {
            // A file that stays longer only takes more room.
            _ = file.set_len(offset_of(self.count));
        }
        self.totals.used.store(offset_of(self.count), Relaxed);
    }
}

fn offset_of(block: u64) -> u64 {
    block * BLOCK_BYTES as u64
}
