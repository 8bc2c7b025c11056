//! A node's hold on a [process](super::process) that does its jobs.

use std::{
    io::{self, ErrorKind, Read},
    os::{
        fd::OwnedFd,
        unix::{ffi::OsStrExt, net::UnixStream, process::CommandExt},
    },
    path::{Path, PathBuf},
    process::{self, Command, ExitStatus, Stdio},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, ensure};
use bytesize::ByteSize;
use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    process::{Pid, WaitOptions, waitpid},
};
use tallyport_model::{
    codec,
    control::decode_order,
    request::{Answer, Request},
};
use tallyport_server::{CountedProcess, Errand};

use super::wire::{self, Assignment, Reply, Said};
use crate::allocator;

/// How often the node looks whether a silent job is still wanted.
const TICK: Timespec = Timespec { tv_sec: 0, tv_nsec: 200_000_000 };
/// The time that the rest of a message may take, once it has begun.
const MESSAGE_TIMEOUT: Duration = Duration::from_secs(30);
/// A checkpoint may be waiting for a brief job, so that gives the bucket only this long for a request,
/// and the time that its bytes take at this rate. A long job gives it several times as much.
const BUCKET_TIMEOUT: Duration = Duration::from_secs(5);
const LEAST_BYTES_PER_SECOND: usize = 256 << 10;
const LONG_JOBS_PATIENCE: u32 = 6;
/// A process that waits for nothing, and says nothing for this long, has been paused or is stuck. A long job
/// has several times as much.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a killed process has to give its memory back, before another may start.
const EXIT_TIMEOUT: Duration = Duration::from_secs(1);
/// The node holds a message several times over, so one may take only this fraction of the job's memory.
const MESSAGE_DIVISOR: usize = 4;
/// So many characters of a complaint are passed on.
const COMPLAINT_LENGTH: usize = 1000;
/// With one arena, any thread of the process reuses the pages that another has freed.
const ALLOCATOR_OPTIONS: (&str, &str) =
    ("_RJEM_MALLOC_CONF", "narenas:1,oversize_threshold:0,thp:never");

/// The process is killed when this is dropped.
pub struct Child {
    process: process::Child,
    socket: UnixStream,
    _counted: CountedProcess,
}

impl Child {
    pub fn start() -> Result<Child> {
        // This is the running program even after an upgrade has replaced its file.
        let program = match cfg!(target_os = "linux") {
            true => PathBuf::from("/proc/self/exe"),
            false => std::env::current_exe()?,
        };
        let (socket, other_end) = UnixStream::pair()?;
        socket.set_read_timeout(Some(MESSAGE_TIMEOUT))?;
        socket.set_write_timeout(Some(MESSAGE_TIMEOUT))?;
        let mut command = Command::new(program);
        command.arg0(wire::PROGRAM).envs([ALLOCATOR_OPTIONS]).env_remove("RUST_BACKTRACE");
        command.stdin(OwnedFd::from(other_end)).stdout(Stdio::null()).stderr(Stdio::piped());
        let process = command.spawn()?;
        Ok(Child { _counted: CountedProcess::new(process.id()), process, socket })
    }

    /// Returns nothing if the process lingers, as under a debugger or on a hung disk. Its job must not wait for that.
    fn kill(&mut self) -> Option<io::Result<ExitStatus>> {
        _ = self.process.kill();
        let deadline = Instant::now() + EXIT_TIMEOUT;
        loop {
            let status = self.process.try_wait().transpose();
            if status.is_some() || Instant::now() >= deadline {
                return status;
            }
            thread::sleep(Duration::from_millis(1));
        }
    }

    pub fn has_ended(&mut self) -> bool {
        !matches!(self.process.try_wait(), Ok(None))
    }

    /// Returns the job's result or its complaint. After an error, the process is of no more use.
    pub fn run(
        &mut self,
        (order, directory): (&[u8], &Path),
        errand: &Errand,
    ) -> Result<Result<Vec<u8>, String>> {
        let (memory, directory) = (errand.memory, directory.as_os_str().as_bytes());
        let assignment = Assignment { memory, directory, order };
        let sent = wire::send(&self.socket, &assignment).map_err(Into::into);
        sent.and_then(|()| self.attend(errand)).map_err(|error| {
            let kind = error.downcast_ref::<io::Error>().map(|it| it.kind());
            use ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
            match kind {
                Some(BrokenPipe | ConnectionReset | UnexpectedEof) => self.explain_end(memory),
                _ => error,
            }
        })
    }

    fn attend(&self, errand: &Errand) -> Result<Result<Vec<u8>, String>> {
        const SILENT: (Duration, &str) = (SILENCE_TIMEOUT, "its process does not answer");
        let times = if errand.is_long { LONG_JOBS_PATIENCE } else { 1 };
        let mut wait = SILENT;
        loop {
            let (time, complaint) = std::mem::replace(&mut wait, SILENT);
            let at = Instant::now() + time * times;
            while !self.has_spoken() {
                ensure!(errand.note_progress(0), GivenUp);
                // mutant: job_gives_silent_bucket_up
                ensure!(Instant::now() < at, complaint);
            }
            let message = wire::receive(&self.socket, errand.memory / MESSAGE_DIVISOR)?;
            let mut progress = 0;
            match codec::decode(&message)? {
                Said::Progress(bytes) => progress = bytes,
                Said::AwaitsBucket(bytes) => {
                    let seconds = bytes.min(errand.memory) / LEAST_BYTES_PER_SECOND;
                    let time = BUCKET_TIMEOUT + Duration::from_secs(seconds as u64);
                    wait = (time, "its bucket does not answer");
                }
                Said::Asks(cluster, order) => {
                    let (shard, control) = decode_order(order)?;
                    let request = Request::Control { shard, control };
                    let reply: Reply =
                        match errand.ask(Request::ForCluster(cluster, request.into())) {
                            Some(Answer::Control(responses)) => Some(responses),
                            _ => None,
                        };
                    wire::send(&self.socket, &reply)?;
                }
                Said::Ended(result) => return Ok(result.map(Vec::from).map_err(shorten)),
            }
            ensure!(errand.note_progress(progress), GivenUp);
        }
    }

    fn has_spoken(&self) -> bool {
        poll(&mut [PollFd::new(&self.socket, PollFlags::IN)], Some(&TICK)).is_ok_and(|it| it > 0)
    }

    /// Says why the process has closed its socket.
    fn explain_end(&mut self, memory: usize) -> anyhow::Error {
        let Some(status) = self.kill() else { return anyhow!("its process does not end") };
        let status = status.context("its process is lost");
        let mut words = Vec::new();
        if let Some(stderr) = self.process.stderr.take() {
            _ = stderr.take(COMPLAINT_LENGTH as u64).read_to_end(&mut words);
        }
        let words = String::from_utf8_lossy(&words);
        match status {
            Ok(status) if status.code() == Some(allocator::limit::EXIT_CODE) => {
                anyhow!("it needs over the {} that --memory leaves a job", ByteSize(memory as u64))
            }
            Ok(status) => anyhow!("its process ended with {status}: {}", words.trim()),
            Err(error) => error,
        }
    }
}

impl Drop for Child {
    fn drop(&mut self) {
        if self.kill().is_none() {
            let pid = Pid::from_child(&self.process);
            thread::spawn(move || waitpid(Some(pid), WaitOptions::empty()));
        }
    }
}

/// Nobody asks after the job any more.
#[derive(Debug, thiserror::Error)]
#[error("it has been given up")]
pub struct GivenUp;

/// A complaint may quote a name of any length.
pub fn shorten(complaint: &str) -> String {
    complaint.chars().take(COMPLAINT_LENGTH).collect()
}
