//! A group's rows as sorted files, which one node [exports](Disk::export) and any other [imports](Disk::import).
//!
//! The files name no group and owe nothing to RocksDB, so they can outlive both.
//! journal/decisions/row-files.md says why they are not RocksDB's own tables.

pub(crate) mod format;

use std::{
    fs::File,
    io::{self, BufReader},
    path::{Path, PathBuf},
};

use crossbeam_channel::bounded;
use rocksdb::Snapshot;
use tallyport_model::{
    Blob, GroupId, ReplicaId,
    disk::{Applied, Position},
};

use self::format::{Piece, Reader, Writer};
use crate::{
    Disk, Requester,
    engine::{Engine, Job},
    error::DiskError,
    fs_util::at,
};

/// One file of an export. The files of a range are asked for in turn, so that the caller sets the pace.
#[derive(Debug, Clone)]
pub struct Export {
    /// The number of an [open snapshot](tallyport_model::disk::DiskOp::OpenSnapshot).
    pub snapshot: u64,
    /// The first name of the range.
    pub from: Blob,
    /// The first name beyond it, unless it takes all later rows.
    pub until: Option<Blob>,
    /// What the export of the range's previous file returned, unless this is its first.
    pub resume: Option<Blob>,
    /// About how large the file may be. It has at least one row, if any is left.
    pub max_bytes: u64,
    /// Where to make it. Nothing may be there yet.
    pub path: PathBuf,
}

impl Disk {
    /// Writes and syncs one file of a snapshot's rows. Returns where the range's next file resumes, unless
    /// this was its last. It blocks, so no worker may call it.
    pub fn export(&self, group: GroupId, export: Export) -> io::Result<Option<Blob>> {
        let (answer, answered) = bounded(1);
        let requester = Requester { group, replica: ReplicaId(0) };
        self.give_engine(requester, Job::Export { export: export.into(), answer });
        let unanswered = || io::Error::other("the snapshot is not open, or the disk has stopped");
        answered.recv().map_err(|_| unanswered())?
    }

    /// Replaces a group's rows with those of these files, which are all of one range's or of several in
    /// order, and makes them durable as `applied`. After an error or a crash the group is as it was, or
    /// is an unfinished copy.
    ///
    /// It blocks, so no worker may call it. No other write of the group may be outstanding.
    pub fn import(&self, group: GroupId, files: &[PathBuf], applied: &Applied) -> io::Result<()> {
        let engine = &self.shared.engine;
        let written = |result: Result<(), DiskError>| {
            result.map_err(|error| {
                if !matches!(error, DiskError::Confined(_)) {
                    self.shared.fail(error.clone());
                }
                io::Error::other(error)
            })
        };
        let invalid = |problem| io::Error::new(io::ErrorKind::InvalidData, problem);
        if files.is_empty() {
            return Err(invalid("there is no file of rows to import"));
        }
        // mutant: import_is_unfinished
        let unfinished = Applied { position: Position::default(), ..applied.clone() };
        written(engine.clear(group, Some(&unfinished)))?;
        let (mut piece, mut resume) = (Piece::default(), None);
        for path in files {
            let file = File::open(path).and_then(|it| Reader::open(BufReader::new(it)));
            let mut file = file.map_err(at(path))?;
            // mutant: import_follows_on
            if file.resumes != resume {
                return Err(at(path)(invalid("it does not follow on from the file before")));
            }
            while file.read(&mut piece).map_err(at(path))? {
                let rows = piece.rows().map(|(name, value)| (name, Some(value)));
                written(engine.put_sorted(group, rows, None))?;
            }
            resume = file.next;
        }
        // mutant: import_is_complete
        if resume.is_some() {
            return Err(invalid("the last file of rows is missing"));
        }
        written(engine.put(group, &[], Some(applied)).and_then(|()| engine.flush()))
    }
}

/// Makes an export's file. The outer error is the engine's, and the inner one the file's.
pub(crate) fn write(
    engine: &Engine,
    view: &Snapshot,
    group: GroupId,
    export: &Export,
) -> Result<io::Result<Option<Blob>>, DiskError> {
    let path: &Path = &export.path;
    let mut file = match File::create_new(path).and_then(|it| Writer::new(it, &export.resume)) {
        Ok(file) => file,
        Err(error) => return Ok(Err(at(path)(error))),
    };
    let mut next = Ok(None);
    engine.visit_view(
        view,
        group,
        export.resume.as_ref().unwrap_or(&export.from),
        |name, value| {
            if export.until.as_deref().is_some_and(|until| until <= name) {
                return false;
            }
            next = match file.size() < export.max_bytes.max(1) {
                true => file.push(name, value).map(|()| None),
                false => Ok(Some(Blob::new(name))),
            };
            matches!(next, Ok(None))
        },
    )?;
    let finish = |next| file.finish(&next)?.sync_all().map(|()| next);
    Ok(next.and_then(finish).map_err(at(path)))
}
