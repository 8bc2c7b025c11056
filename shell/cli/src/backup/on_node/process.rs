//! The process in which a node's jobs run, one after another. It is their [site](Site).

use std::{
    ffi::OsStr,
    fmt, fs,
    ops::Range,
    os::{
        fd::AsFd,
        unix::{ffi::OsStrExt, net::UnixStream},
    },
    path::Path,
    process::ExitCode,
    thread::{self, sleep},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use rustix::{
    event::{PollFd, PollFlags, poll},
    process::{Resource, Rlimit, setrlimit},
};
use tallyport_backup::{
    Done, Site,
    files::{FILE_BYTES, Files},
    finish_now,
};
use tallyport_model::{
    ClusterId, GroupId, codec,
    control::{ControlRequest, ControlResponse},
};

use super::wire::{self, Assignment, Reply, Said};
use crate::{
    allocator,
    backup::{
        crew::random,
        encryption::Key,
        errands::{Order, Place, is_probe},
        scratch::Scratch,
        store::Store,
    },
};

/// A job ends if a shard has not answered for so long. The command has more patience, and smaller requests.
const SHARD_TIMEOUT: Duration = Duration::from_secs(20);
const RESEND_PAUSE: Duration = Duration::from_millis(50);
/// A job sorts changes in this fraction of its memory. The rest is for the files that it reads and writes.
const SORTING_DIVISOR: usize = 4;
/// So many buckets' connections are kept.
const OPEN_STORES: usize = 4;
/// A probe asks the bucket again, unless it has shown the witness this recently.
const WITNESS_LIFETIME: Duration = Duration::from_secs(10);

/// If the program has been started as that process, runs it.
pub fn job_process() -> Option<ExitCode> {
    std::env::args_os().next().filter(|name| name == wire::PROGRAM)?;
    leave_node_behind();
    let Err(error) = serve();
    eprintln!("{error:#}");
    Some(ExitCode::FAILURE)
}

#[expect(unsafe_code, reason = "nothing owns an inherited descriptor")]
fn leave_node_behind() {
    // It holds a backup's key, and a forged file could have it dump its core again and again.
    _ = setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) });
    #[cfg(target_os = "linux")]
    {
        _ = rustix::thread::set_name(c"tallyport-job");
    }
    // The node's libraries let their files be inherited, which would keep locks and deleted logs.
    let folder = if cfg!(target_os = "linux") { "/proc/self/fd" } else { "/dev/fd" };
    let open = fs::read_dir(folder).into_iter().flatten().flatten();
    let open: Vec<i32> = open.filter_map(|it| it.file_name().to_str()?.parse().ok()).collect();
    for descriptor in open.into_iter().filter(|&it| it > libc::STDERR_FILENO) {
        // SAFETY: this process has opened nothing yet, and has no other thread.
        unsafe { libc::close(descriptor) };
    }
    thread::spawn(|| {
        // This waits for a hang-up, so the process ends with its node whatever it is doing.
        let stdin = std::io::stdin();
        while poll(&mut [PollFd::new(&stdin, PollFlags::empty())], None).is_err() {}
        std::process::exit(0);
    });
}

fn serve() -> Result<std::convert::Infallible> {
    let socket = UnixStream::from(std::io::stdin().as_fd().try_clone_to_owned()?);
    let mut stores = Stores::default();
    loop {
        let message = wire::receive(&socket, usize::MAX)?;
        let assignment: Assignment = codec::decode(&message)?;
        allocator::limit::set(assignment.memory);
        let result = run(&assignment, &socket, &mut stores);
        let result = result.map(|done| codec::encode(&done)).map_err(|error| format!("{error:#}"));
        wire::send(&socket, &Said::Ended(result.as_deref().map_err(|it| &it[..])))?;
    }
}

fn run(assignment: &Assignment, socket: &UnixStream, stores: &mut Stores) -> Result<Done> {
    let (mut place, cluster, job): Order =
        codec::decode(assignment.order).context("use the release that the node runs")?;
    let cluster = cluster.and_then(|id| u64::from_str_radix(&id, 16).ok());
    let cluster = ClusterId(cluster.context("it names no cluster")?);
    let key = place.key.take().map(|it| Key::parse(&it).context("its key is malformed"));
    let key = key.transpose()?;

    let (store, mut witnessed_at) = stores.take(&place)?;
    let site = OnNode { store: store.with_key(key), socket, cluster, assignment };
    if witnessed_at.is_none_or(|at| is_probe(&job) && at.elapsed() > WITNESS_LIFETIME) {
        site.find_witness(&place)?;
        witnessed_at = Some(Instant::now());
    }
    let done = finish_now(job.run(&site));
    stores.keep(place, site.store.with_key(None), witnessed_at);
    done
}

/// Stores without their keys, and when each has last shown its witness. The latest is last.
#[derive(Default)]
struct Stores(Vec<(Place, (Store, Option<Instant>))>);

impl Stores {
    fn take(&mut self, place: &Place) -> Result<(Store, Option<Instant>)> {
        match self.0.iter().position(|(known, _)| known == place) {
            Some(found) => Ok(self.0.remove(found).1),
            None => Ok((Store::open(place.url.clone().into())?, None)),
        }
    }

    fn keep(&mut self, place: Place, store: Store, witnessed_at: Option<Instant>) {
        if self.0.len() == OPEN_STORES {
            self.0.remove(0);
        }
        self.0.push((place, (store, witnessed_at)));
    }
}

struct OnNode<'a> {
    store: Store,
    socket: &'a UnixStream,
    cluster: ClusterId,
    assignment: &'a Assignment<'a>,
}

impl OnNode<'_> {
    fn find_witness(&self, place: &Place) -> Result<()> {
        let Some(name) = &place.witness else { return Ok(()) };
        // mutant: node_finds_witness
        ensure!(
            self.await_bucket(0, |store| store.has(name))?,
            "it finds another {self} than the command does; check its AWS_ENDPOINT"
        );
        Ok(())
    }

    /// Makes a request of the bucket, which the node times.
    fn await_bucket<T>(&self, bytes: usize, ask: impl FnOnce(&Store) -> Result<T>) -> Result<T> {
        wire::send(self.socket, &Said::AwaitsBucket(bytes))?;
        let answer = ask(&self.store)?;
        self.note_progress(0).map(|()| answer)
    }
}

impl fmt::Display for OnNode<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.store.fmt(formatter)
    }
}

impl Files for OnNode<'_> {
    fn write(&self, name: &str, contents: &[u8]) -> Result<()> {
        self.await_bucket(contents.len(), |store| store.write(name, contents))
    }

    fn read(&self, name: &str) -> Result<Option<Vec<u8>>> {
        self.await_bucket(FILE_BYTES.get(), |store| store.read(name))
    }

    fn write_parts(&self, name: &str, parts: &[Vec<u8>]) -> Result<Vec<Range<u64>>> {
        self.await_bucket(parts.iter().map(Vec::len).sum(), |store| store.write_parts(name, parts))
    }

    fn read_parts(&self, name: &str, places: &[Range<u64>]) -> Result<Option<Vec<Vec<u8>>>> {
        let bytes: u64 = places.iter().map(|it| it.end - it.start).sum();
        self.await_bucket(bytes as usize, |store| store.read_parts(name, places))
    }
}

impl Site for OnNode<'_> {
    fn files(&self) -> &dyn Files {
        self
    }

    fn scratch(&self, memory: usize) -> Box<dyn Files> {
        let directory = Path::new(OsStr::from_bytes(self.assignment.directory));
        Box::new(Scratch::new(directory.into(), memory))
    }

    fn sorting_memory(&self) -> usize {
        self.assignment.memory / SORTING_DIVISOR
    }

    fn random(&self) -> u64 {
        random()
    }

    fn note_progress(&self, bytes: usize) -> Result<()> {
        Ok(wire::send(self.socket, &Said::Progress(bytes))?)
    }

    async fn send(&self, shard: usize, request: &ControlRequest) -> Result<ControlResponse> {
        let order = codec::encode(&(Some(GroupId(shard as u16)), request));
        let deadline = Instant::now() + SHARD_TIMEOUT;
        loop {
            wire::send(self.socket, &Said::Asks(self.cluster, &order))?;
            match codec::decode::<Reply>(&wire::receive(self.socket, usize::MAX)?)? {
                Some(mut all) => return all.pop().context("it is in another cluster"),
                None if deadline < Instant::now() => bail!("shard {shard} does not answer it"),
                None => sleep(RESEND_PAUSE),
            }
        }
    }

    async fn send_paced(
        &self,
        shard: usize,
        mut request: impl FnMut(Option<u32>) -> ControlRequest,
    ) -> Result<ControlResponse> {
        self.send(shard, &request(None)).await
    }
}
