//! Queues of bytes that wait on the disk, for clients that do not read their replies.
//!
//! A worker never waits for one. It sends [`Job`]s to whatever keeps the bytes, which does them in order
//! and answers with [`Progress`]. What the disk does not take stays in memory, and that spool then takes no more.

use std::{
    collections::VecDeque,
    io,
    ops::{Deref, DerefMut},
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
        mpsc::{Receiver, Sender, channel},
    },
};

use tallyport_model::{HashMap, Threshold};

/// The unit in which the disk is shared out.
pub const BLOCK_BYTES: usize = 16 << 10;
/// Bytes go to the disk once a spool has gathered so many.
const GATHERED_BYTES: Threshold = Threshold::new(BLOCK_BYTES, 60);
/// A spool takes no more when it holds this much.
const MAX_BYTES: usize = 1 << 30;

/// Names a spool, and the connection that has it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct SpoolId {
    /// The worker that is to get its [`Progress`].
    pub worker: u16,
    pub(crate) key: usize,
    serial: u64,
}

/// What a spool asks of the disk.
pub enum Job {
    /// Append these bytes, and answer [`Done::Stored`].
    Store(SpoolId, Unwritten),
    /// Take about so many bytes from the front, and answer [`Done::Fetched`].
    Fetch(SpoolId, usize),
    /// Forget all of its bytes.
    Close(SpoolId),
}

/// The answer to a [`Job`].
pub struct Progress {
    /// Whose job it was.
    pub spool: SpoolId,
    /// What came of it.
    pub done: Done,
    /// How many of the spool's bytes are being kept in memory, since the disk has not taken them.
    pub kept: usize,
}

/// What came of a [`Job`].
pub enum Done {
    /// The bytes are on the disk, or else are being kept. Then their job comes back, so that they go on
    /// counting until their spool can count them.
    Stored(Option<Unwritten>),
    /// The next bytes, unless the disk has lost them.
    Fetched(io::Result<Vec<u8>>),
}

/// Bytes on their way to the disk, which count towards the clients' memory until they are dropped.
pub struct Unwritten {
    bytes: Vec<u8>,
    counted: usize,
    totals: Arc<Totals>,
}

impl Deref for Unwritten {
    type Target = Vec<u8>;

    fn deref(&self) -> &Vec<u8> {
        &self.bytes
    }
}

impl DerefMut for Unwritten {
    fn deref_mut(&mut self) -> &mut Vec<u8> {
        &mut self.bytes
    }
}

impl Drop for Unwritten {
    fn drop(&mut self) {
        self.totals.unwritten.fetch_sub(self.counted, Relaxed);
    }
}

/// Where all of a node's spools send their jobs.
#[derive(Clone)]
pub(crate) struct Spooler {
    jobs: Sender<Job>,
    totals: Arc<Totals>,
}

#[derive(Default)]
struct Totals {
    spools: AtomicU64,
    unwritten: AtomicUsize,
}

impl Spooler {
    pub fn new() -> (Spooler, Receiver<Job>) {
        let (jobs, queue) = channel();
        (Spooler { jobs, totals: Arc::default() }, queue)
    }

    /// The memory that is on its way to the disk.
    pub fn unwritten_bytes(&self) -> usize {
        self.totals.unwritten.load(Relaxed)
    }

    pub fn open(&self, worker: u16, key: usize) -> Spool {
        let id = SpoolId { worker, key, serial: self.totals.spools.fetch_add(1, Relaxed) };
        let (head, taken, away, tail, storing, is_fetching, kept) = Default::default();
        Spool { spooler: self.clone(), id, head, taken, away, tail, storing, is_fetching, kept }
    }

    fn send(&self, job: Job) {
        // Nothing takes the jobs only when the node is stopping.
        _ = self.jobs.send(job);
    }
}

/// The queue is the rest of `head`, then the bytes that have been sent away, and then `tail`.
pub(crate) struct Spool {
    spooler: Spooler,
    id: SpoolId,
    head: Vec<u8>,
    taken: usize,
    away: usize,
    tail: Vec<u8>,
    /// How many of its jobs have yet to be stored.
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
        if bytes.len() < GATHERED_BYTES.get() {
            self.tail = bytes;
        } else {
            (self.away, self.storing) = (self.away + bytes.len(), self.storing + 1);
            let (counted, totals) = (bytes.capacity(), self.spooler.totals.clone());
            totals.unwritten.fetch_add(counted, Relaxed);
            self.spooler.send(Job::Store(self.id, Unwritten { bytes, counted, totals }));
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
            Done::Stored(_) => self.storing -= 1,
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
        self.spooler.send(Job::Close(self.id));
    }
}

/// Does the jobs in memory, for the simulator and for tests.
pub struct MemoryDisk {
    /// How many bytes it pretends that its disk has room for.
    pub room: usize,
    jobs: Receiver<Job>,
    /// Each spool's pieces, and whether the disk took each.
    spools: HashMap<SpoolId, VecDeque<(Vec<u8>, bool)>>,
}

impl MemoryDisk {
    /// Makes a disk that has room for anything.
    pub fn new(jobs: Receiver<Job>) -> MemoryDisk {
        MemoryDisk { room: usize::MAX, jobs, spools: HashMap::default() }
    }

    /// Does jobs until one has an answer, or there are no more.
    pub fn work(&mut self) -> Option<Progress> {
        let (spool, done) = loop {
            match self.jobs.try_recv().ok()? {
                Job::Store(spool, bytes) => {
                    for piece in bytes.chunks(BLOCK_BYTES) {
                        let is_written = piece.len() <= self.room;
                        self.room -= if is_written { piece.len() } else { 0 };
                        self.spools.entry(spool).or_default().push_back((piece.into(), is_written));
                    }
                    break (spool, Done::Stored(None));
                }
                Job::Fetch(spool, _) => {
                    let bytes = self.pop(spool).ok_or(io::ErrorKind::NotFound.into());
                    break (spool, Done::Fetched(bytes));
                }
                Job::Close(spool) => {
                    while self.pop(spool).is_some() {}
                    self.spools.remove(&spool);
                }
            }
        };
        let kept = self.spools[&spool].iter().filter(|piece| !piece.1).map(|it| it.0.len()).sum();
        Some(Progress { spool, done, kept })
    }

    fn pop(&mut self, spool: SpoolId) -> Option<Vec<u8>> {
        let (bytes, is_written) = self.spools.get_mut(&spool)?.pop_front()?;
        self.room += if is_written { bytes.len() } else { 0 };
        Some(bytes)
    }
}
