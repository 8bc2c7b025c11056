//! Notices a device that has stopped answering reads, on a node that may have no load to time.
//!
//! One thread reads a small file past the page cache, and another counts the seconds without an answer.
//! The probe waits for nothing but the device, so an engine that is only busy is never taken to hang.

use std::{fs::File, io, os::unix::fs::FileExt, path::Path, thread, time::Duration};

use crossbeam_channel::{Receiver, RecvTimeoutError, Sender, bounded};
use tallyport_model::health::Slowness;

use crate::{layout::IDENTITIES, limits::read_probe::INTERVAL};

/// Starts the thread that reads, which reads again whenever its answer has been taken. Nothing joins it,
/// since a read may never return.
pub(crate) fn start(dir: &Path) -> io::Result<Receiver<()>> {
    let (path, (answer, answers)) = (dir.join(IDENTITIES[0]), bounded(0));
    thread::Builder::new().name("disk-probe".into()).spawn(move || {
        loop {
            // An error is an answer too.
            let _ = read_uncached(&path);
            if answer.send(()).is_err() {
                return;
            }
        }
    })?;
    Ok(answers)
}

/// Reports each change. It counts intervals, so a pause of the whole process counts as only one.
pub(crate) fn watch(answers: &Receiver<()>, stop: &Receiver<()>, report: impl Fn(bool)) {
    let (mut waited, mut hung) = (Duration::ZERO, false);
    while stop.recv_timeout(INTERVAL) == Err(RecvTimeoutError::Timeout) {
        waited = if answers.try_recv().is_ok() { Duration::ZERO } else { waited + INTERVAL };
        let hang = waited >= Slowness::HUNG_AFTER;
        if std::mem::replace(&mut hung, hang) != hang {
            report(hang);
        }
    }
}

/// Watches a data directory's device until it is dropped, whether or not a disk is open there.
pub struct ReadProbe {
    _stop: Sender<()>,
}

impl ReadProbe {
    /// `report` is told whenever reads have begun to hang, or have ceased to.
    pub fn start(dir: &Path, report: impl Fn(bool) + Send + 'static) -> io::Result<ReadProbe> {
        let (answers, (_stop, stop)) = (start(dir)?, bounded(0));
        let thread = thread::Builder::new().name("disk-watcher".into());
        thread.spawn(move || watch(&answers, &stop, report)).map(|_| ReadProbe { _stop })
    }
}

fn read_uncached(path: &Path) -> io::Result<usize> {
    let file = File::open(path)?;
    #[cfg(target_os = "linux")]
    rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
    file.read_at(&mut [0], 0)
}
