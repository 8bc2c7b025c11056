//! Checks that the log's files follow on from each other, before raft-engine replays them.
//!
//! A file that has lost whole writes at its end, or that comes from another copy of the directory,
//! fails no checksum. raft-engine would panic at the gap in the entries, or else keep entries that
//! a missing write had replaced. Nor does it check a file's name or header before it acts on them.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, Read},
    path::Path,
};

use super::{
    NODE, Trailer,
    scan::{Item, Write, signature},
};
use crate::{OpenError, fs_util};

/// A file's first write begins within this many bytes, after raft-engine's header.
const MAX_HEADER_BYTES: usize = 80;
/// That header is raft-engine's magic and its version, and then eight bytes of alignment.
const HEADER_START: &[u8] =
    b"RAFT-LOG-FILE-HEADER-9986AB3E47F320B394C8E84916EB0ED5\0\0\0\0\0\0\0\x02";
/// raft-engine cuts so many bytes off every name, to read a file's number.
// mutant: log_stray_name
pub(super) const NUMBER_BYTES: usize = 16;

/// How far the writes so far have got.
#[derive(Default)]
struct Ends {
    sync_seq: Option<u64>,
    /// The last index of each group that has entries.
    entries: BTreeMap<u64, u64>,
}

pub(super) fn check(path: &Path, secret: &[u8]) -> Result<(), OpenError> {
    // raft-engine panics at such a name too.
    for file in fs::read_dir(path).map_err(fs_util::at(path))? {
        let name = file?.file_name();
        if !name.to_str().is_some_and(|it| it.is_char_boundary(it.len().min(NUMBER_BYTES))) {
            let advice =
                format!("{name:?} is no file of the log; move it out of {}", path.display());
            return Err(io::Error::other(advice).into());
        }
    }
    for file in
        fs_util::list(path, |name| name.ends_with(".raftlog") || name.ends_with(".rewrite"))?
    {
        if has_alignment(&file).map_err(fs_util::at(&file))? {
            return Err(OpenError::Damaged(format!("{} has a bad header", file.display())));
        }
    }

    let files = fs_util::list(path, |name| name.ends_with(".raftlog"))?;
    let number = |file: &Path| file.file_stem()?.to_str()?.parse::<u64>().ok();
    let files: Vec<_> = files.iter().filter_map(|file| Some((number(file)?, file))).collect();
    // raft-engine ignores the files before a missing one.
    let replayed = files.chunk_by(|earlier, later| later.0.wrapping_sub(earlier.0) == 1).last();
    let mut ends = Ends::default();
    for &(number, file) in replayed.unwrap_or_default() {
        let bytes = fs::read(file).map_err(fs_util::at(file))?;
        let parse = |at: usize| Write::parse(bytes.get(at..)?, signature(&bytes, number));
        let Some(mut at) = (0..MAX_HEADER_BYTES).find(|&at| parse(at).is_some()) else { continue };
        while let Some(write) = parse(at) {
            if !ends.advance(&write, secret) {
                let detail = format!("{} does not follow on from the file before", file.display());
                return Err(OpenError::Damaged(detail));
            }
            at += write.length;
        }
    }
    Ok(())
}

/// No file is written with an alignment, and it has no checksum. raft-engine would allocate that many bytes.
fn has_alignment(file: &Path) -> io::Result<bool> {
    let mut header = Vec::new();
    File::open(file)?.take(HEADER_START.len() as u64 + 8).read_to_end(&mut header)?;
    // mutant: log_alignment
    Ok(header.strip_prefix(HEADER_START).is_some_and(|it| it.iter().any(|&byte| byte != 0)))
}

impl Ends {
    /// Returns whether the write follows on from those before it.
    fn advance(&mut self, write: &Write, secret: &[u8]) -> bool {
        let (mut follows, mut has_job) = (true, false);
        write.visit(|owner, item| match item {
            Item::Entry { index, .. } => {
                follows &= self.entries.insert(owner, index).is_none_or(|last| index <= last + 1);
            }
            Item::Compact { below } => {
                self.entries.retain(|&group, &mut last| group != owner || last >= below);
            }
            Item::Clean => {
                self.entries.remove(&owner);
                has_job = true;
            }
            // The trailer comes last. The write that is made at each start has no job, and repeats
            // the last number, as all the writes of a salvage do.
            Item::Put { key, value } if owner == NODE && key == secret => {
                let next = Trailer::decode(value).unwrap_or_default().sync_seq;
                let last = self.sync_seq.replace(next).unwrap_or(next);
                follows &= (last..=last + u64::from(has_job)).contains(&next);
            }
            Item::Put { .. } => has_job = true,
        });
        follows
    }
}
