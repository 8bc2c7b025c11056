//! The thread that keeps the clients' [spools](tallyport_connections::spool) on the disk.
//!
//! They share one file that has no name, so they take one descriptor and leave nothing behind after a crash.
//! What that file does not take [in time](writer) stays in memory, as if the disk were full.
//! One job can hold twice the clients' share of memory, so none is ever copied whole.

mod writer;

use std::{
    collections::{BTreeSet, VecDeque},
    fs::File,
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
        mpsc::Receiver,
    },
};

use tallyport_connections::spool::{BLOCK_BYTES, Done, Job, Progress, SpoolId};
use tallyport_model::HashMap;
use xxhash_rust::xxh3::xxh3_64;

use self::writer::Writer;

/// How much of the disk the file takes, and how much it may.
#[derive(Default)]
pub struct SpoolSpace {
    used: AtomicU64,
    allowed: AtomicU64,
}

impl SpoolSpace {
    /// Says how much more the disk can take before it is near to being full. The spools leave half.
    pub fn set_room(&self, room: u64) {
        self.allowed.store(room.midpoint(self.used.load(Relaxed)), Relaxed);
    }
}

/// Starts the thread, which ends with its jobs. It makes the file in `directory` when that is first needed.
pub fn start(
    directory: &Path,
    jobs: Receiver<Job>,
    deliver: impl Fn(Progress) + Send + 'static,
) -> io::Result<Arc<SpoolSpace>> {
    let space = Arc::<SpoolSpace>::default();
    let mut store = Store::new(directory, space.clone())?;
    std::thread::Builder::new()
        .name("spooler".into())
        .spawn(move || jobs.into_iter().filter_map(|job| store.run(job)).for_each(deliver))?;
    Ok(space)
}

struct Store {
    queues: HashMap<SpoolId, Queue>,
    blocks: Blocks,
}

#[derive(Default)]
struct Queue {
    pieces: VecDeque<Piece>,
    kept: usize,
}

enum Piece {
    Written { block: u64, length: usize, checksum: u64 },
    Kept { bytes: Vec<u8>, taken: usize },
}

impl Store {
    fn new(directory: &Path, space: Arc<SpoolSpace>) -> io::Result<Store> {
        let (file, count, free) = Default::default();
        let (directory, writer) = (directory.into(), Writer::start(writer::PATIENCE)?);
        let blocks = Blocks { directory, space, writer, file, count, free };
        Ok(Store { queues: HashMap::default(), blocks })
    }

    fn run(&mut self, job: Job) -> Option<Progress> {
        let Store { queues, blocks } = self;
        let (spool, done) = match job {
            Job::Close(spool) => {
                for piece in queues.remove(&spool)?.pieces {
                    if let Piece::Written { block, .. } = piece {
                        blocks.free.insert(block);
                    }
                }
                blocks.trim();
                return None;
            }
            Job::Store(spool, mut bytes) => {
                queues.entry(spool).or_default().push(std::mem::take(&mut bytes), blocks);
                (spool, Done::Stored((queues[&spool].kept > 0).then_some(bytes)))
            }
            Job::Fetch(spool, most) => {
                (spool, Done::Fetched(queues.entry(spool).or_default().pop(most, blocks)))
            }
        };
        blocks.trim();
        Some(Progress { spool, done, kept: queues[&spool].kept })
    }
}

impl Queue {
    fn push(&mut self, bytes: Vec<u8>, blocks: &mut Blocks) {
        let count = bytes.len().div_ceil(BLOCK_BYTES);
        let loan = Loan(Arc::new(Mutex::new(bytes)));
        let written = blocks.write(loan.clone(), count).unwrap_or_default();
        let mut bytes = loan.take_back();
        for (&block, bytes) in written.iter().zip(bytes.chunks(BLOCK_BYTES)) {
            let (length, checksum) = (bytes.len(), xxh3_64(bytes));
            self.pieces.push_back(Piece::Written { block, length, checksum });
        }
        if written.len() < count {
            bytes.drain(..written.len() * BLOCK_BYTES);
            bytes.shrink_to_fit();
            self.kept += bytes.len();
            self.pieces.push_back(Piece::Kept { bytes, taken: 0 });
        }
    }

    fn pop(&mut self, most: usize, blocks: &mut Blocks) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::with_capacity(most.max(BLOCK_BYTES));
        while bytes.len() + BLOCK_BYTES <= bytes.capacity()
            && let Some(piece) = self.pieces.pop_front()
        {
            match piece {
                Piece::Kept { bytes: kept, taken } => {
                    let end = kept.len().min(taken + BLOCK_BYTES);
                    bytes.extend(&kept[taken..end]);
                    if end < kept.len() {
                        self.pieces.push_front(Piece::Kept { bytes: kept, taken: end });
                    } else {
                        self.kept -= kept.len();
                    }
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

/// Bytes that the writer copies a block at a time, so that they can be taken back while a write hangs.
#[derive(Clone)]
struct Loan(Arc<Mutex<Vec<u8>>>);

impl Loan {
    fn block(&self, number: usize) -> Option<Vec<u8>> {
        self.0.lock().ok()?.chunks(BLOCK_BYTES).nth(number).map(Vec::from)
    }

    fn take_back(self) -> Vec<u8> {
        std::mem::take(&mut self.0.lock().expect("copying a block does not panic"))
    }
}

/// The file. Its first free block is used first, so that it can shrink.
struct Blocks {
    directory: PathBuf,
    space: Arc<SpoolSpace>,
    writer: Writer,
    file: Option<Arc<File>>,
    count: u64,
    free: BTreeSet<u64>,
}

impl Blocks {
    /// Writes as many of these `count` blocks as there is room for, and returns their places.
    fn write(&mut self, bytes: Loan, count: usize) -> io::Result<Vec<u64>> {
        let allowed = self.space.allowed.load(Relaxed);
        let places = self.free.iter().copied().chain(self.count..);
        let places = places.take_while(|block| offset_of(block + 1) <= allowed);
        let places: Vec<_> = places.take(count).collect();
        if places.is_empty() {
            return Ok(Vec::new());
        }
        let file = self.file()?;
        let written: Vec<u64> = self.writer.run(move || {
            let write = |(number, block)| {
                file.write_all_at(&bytes.block(number)?, offset_of(block)).is_ok().then_some(block)
            };
            places.into_iter().enumerate().map_while(write).collect()
        })?;
        for block in &written {
            self.free.remove(block);
            self.count = self.count.max(block + 1);
        }
        Ok(written)
    }

    fn file(&mut self) -> io::Result<Arc<File>> {
        if let Some(file) = &self.file {
            return Ok(file.clone());
        }
        let directory = self.directory.clone();
        let file = self.writer.run(|| tempfile::tempfile_in(directory))??;
        Ok(self.file.insert(Arc::new(file)).clone())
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
        if let Some(file) = self.file.clone().filter(|_| self.count < before) {
            // A file that stays longer only takes more room.
            let length = offset_of(self.count);
            _ = self.writer.run(move || file.set_len(length));
        }
        self.space.used.store(offset_of(self.count), Relaxed);
    }
}

fn offset_of(block: u64) -> u64 {
    block * BLOCK_BYTES as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    fn blocks(room: u64) -> Blocks {
        let store = Store::new(&std::env::temp_dir(), Arc::default()).unwrap();
        store.blocks.space.set_room(room);
        store.blocks
    }

    #[test]
    fn queues_give_their_bytes_back_in_order_whether_or_not_the_disk_took_them() {
        let (mut blocks, mut queues) =
            (blocks(offset_of(20)), [Queue::default(), Queue::default()]);
        let piece =
            |queue: usize, number: usize| vec![(2 * number + queue) as u8; BLOCK_BYTES - number];
        for (number, queue) in (0..8).flat_map(|number| [(number, 0), (number, 1)]) {
            queues[queue].push(piece(queue, number), &mut blocks);
        }
        assert!(blocks.count == 10 && queues.iter().all(|queue| queue.kept > 0));
        for (place, queue) in queues.iter_mut().enumerate() {
            let bytes = (0..8).flat_map(|_| queue.pop(2 * BLOCK_BYTES, &mut blocks).unwrap());
            assert!(bytes.eq((0..8).flat_map(|number| piece(place, number))));
            assert_eq!(queue.kept, 0);
        }
        blocks.trim();
        assert_eq!(blocks.file.unwrap().metadata().unwrap().len(), 0);
    }

    #[test]
    fn a_job_that_the_disk_does_not_take_is_not_copied_and_counts_until_it_is_freed() {
        let (mut blocks, mut queue) = (blocks(0), Queue::default());
        let job = vec![7; 2 * BLOCK_BYTES];
        let place = job.as_ptr();
        queue.push(job, &mut blocks);
        assert!(matches!(&queue.pieces[0], Piece::Kept { bytes, .. } if bytes.as_ptr() == place));
        for kept in [2 * BLOCK_BYTES, 0] {
            assert_eq!(queue.pop(BLOCK_BYTES, &mut blocks).unwrap(), [7; BLOCK_BYTES]);
            assert_eq!(queue.kept, kept);
        }
    }

    #[test]
    fn only_the_rest_is_kept_of_a_job_that_the_disk_takes_in_part() {
        let (mut blocks, mut queue) = (blocks(offset_of(4)), Queue::default());
        let job: Vec<u8> = (0..251).cycle().take(4 * BLOCK_BYTES + 1).collect();
        queue.push(job.clone(), &mut blocks);
        assert_eq!(queue.kept, 2 * BLOCK_BYTES + 1);
        assert_eq!(queue.pop(5 * BLOCK_BYTES, &mut blocks).unwrap(), job);
    }

    #[test]
    fn bytes_that_the_disk_has_changed_are_not_given_back() {
        let (mut blocks, mut queue) = (blocks(1 << 20), Queue::default());
        queue.push(b"INCRBY wallet 100".into(), &mut blocks);
        blocks.file.as_ref().unwrap().write_all_at(b"9", 14).unwrap();
        assert!(queue.pop(BLOCK_BYTES, &mut blocks).is_err());
    }
}
