//! The open data directory, with the identity of the node that owns it.
//!
//! The identity is stored twice, so that either copy restores the other. A new directory's identity
//! stays a draft until its log and engine exist, so a crash during creation is never taken for damage.
//! [`layout`](crate::layout) lists the files.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use serde::{Deserialize, Serialize};
use tallyport_model::{NodeId, codec};

use crate::{
    OpenError, fresh_marker,
    fs_util::{
        at, checksummed, create_durably, if_found, make_private, random, read_if_found,
        sync_directory, verified, write_durably,
    },
    layout::{CONTENTS, DRAFT, ENGINE, IDENTITIES, LOG, WATERMARKS, lock},
    quarantine,
    watermarks::Watermarks,
};

/// A build refuses a directory with a higher number, and [migrates](crate::migration) one with a lower.
pub(crate) const FORMAT: u32 = 13;
const MAGIC: &[u8] = b"tallyport\n";

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Identity {
    node: NodeId,
    secret: [u8; 16],
}

#[cfg(test)]
tallyport_golden::stored_types!(Identity);

pub(crate) struct Directory {
    path: PathBuf,
    identity: Identity,
    format: u32,
    watermarks_file: File,
    watermarks: Mutex<Watermarks>,
    /// A copy of the log's watermark, since the lock above is held while a write hangs.
    sync_seq: AtomicU64,
    new: bool,
    _lock: File,
}

impl Directory {
    /// Locks the directory. An empty one is given an identity, which `finish_creating` makes permanent.
    /// One in a format that is not known is left as it is.
    pub fn open(path: &Path, is_known: impl Fn(u32) -> bool) -> Result<Directory, OpenError> {
        create_durably(path)?;
        let lock = lock(path)?;
        make_private(path);
        quarantine::finish_moves(path)?;
        let (identity, format, new) = match read_identity(path)? {
            Some((found, _)) if found > FORMAT => return Err(OpenError::Newer { found }),
            Some((found, _)) if !is_known(found) => return Err(OpenError::Older { found }),
            Some((found, body)) => {
                (codec::decode(&body).map_err(OpenError::Foreign)?, found, false)
            }
            None => (create(path)?, FORMAT, true),
        };
        for name in [LOG, ENGINE] {
            if !fs::exists(path.join(name))? {
                return Err(OpenError::Damaged(format!("{name} is missing")));
            }
        }
        if !new {
            write_identities(path, identity, format)?;
        }
        let watermarks = Watermarks::read(path)?;
        if watermarks.is_none() {
            // A log that has lost its end now looks like an old one, and is detected as those are.
            write_durably(&path.join(WATERMARKS), &Watermarks::default().encode())?;
        }
        Ok(Directory {
            path: path.into(),
            identity,
            format,
            watermarks_file: File::options()
                .write(true)
                .open(path.join(WATERMARKS))
                .map_err(at(path))?,
            sync_seq: watermarks.map_or(0, |watermarks| watermarks.sync_seq).into(),
            watermarks: Mutex::new(watermarks.unwrap_or_default()),
            new,
            _lock: lock,
        })
    }

    pub fn is_new(&self) -> bool {
        self.new
    }

    /// Makes a new directory's identity permanent. Its log and its engine must exist by now.
    pub fn finish_creating(&self) -> io::Result<()> {
        sync_directory(&self.path.join(LOG))?;
        fresh_marker::create_marker(&self.path)?;
        fs::rename(self.path.join(DRAFT), self.path.join(IDENTITIES[0]))?;
        write_identities(&self.path, self.identity, self.format)
    }

    pub fn format(&self) -> u32 {
        self.format
    }

    /// The first copy of the identity that can be read counts, so this takes effect at one moment.
    pub fn set_format(&mut self, format: u32) -> io::Result<()> {
        self.format = format;
        write_identities(&self.path, self.identity, format)
    }

    pub fn node(&self) -> NodeId {
        self.identity.node
    }

    /// Random bytes that never leave this disk, so that no client's value contains them.
    pub fn secret(&self) -> [u8; 16] {
        self.identity.secret
    }

    pub fn update_watermarks(&self, update: impl FnOnce(&mut Watermarks)) -> io::Result<()> {
        let mut watermarks = self.watermarks.lock().expect("not poisoned");
        update(&mut watermarks);
        self.sync_seq.store(watermarks.sync_seq, Relaxed);
        self.watermarks_file.write_all_at(&watermarks.encode(), 0)
    }

    pub fn sync_watermarks(&self) -> io::Result<()> {
        self.watermarks_file.sync_data()
    }

    /// Returns the log's watermark. It never waits for the disk, so a worker may call it.
    pub fn sync_seq(&self) -> u64 {
        self.sync_seq.load(Relaxed)
    }

    pub fn watermarks(&self) -> Watermarks {
        *self.watermarks.lock().expect("not poisoned")
    }
}

impl Identity {
    fn generate() -> Identity {
        let secret = u128::from(random()) << 64 | u128::from(random());
        Identity { node: NodeId::from_random(random()), secret: secret.to_le_bytes() }
    }

    /// Every format starts with the magic and its number, and ends with a checksum.
    fn encode(self, format: u32) -> Vec<u8> {
        checksummed(&[MAGIC, &format.to_le_bytes(), &codec::encode(&self)].concat())
    }
}

/// The name of the node whose files these are, if that can still be read.
pub fn node_of(path: &Path) -> Option<NodeId> {
    let (_, body) = read_identity(path).ok()??;
    Some(codec::decode::<Identity>(&body).ok()?.node)
}

/// Whether an earlier release wrote this directory, and could still open it.
pub fn awaits_migration(path: &Path) -> io::Result<bool> {
    Ok(read_identity(path)?.is_some_and(|(format, _)| format < FORMAT))
}

/// Returns the format and the encoded identity, or `None` if neither file passes its checksum.
fn read_identity(path: &Path) -> io::Result<Option<(u32, Vec<u8>)>> {
    for name in IDENTITIES {
        let bytes = read_if_found(&path.join(name))?.unwrap_or_default();
        let parts = verified(&bytes).and_then(|it| it.strip_prefix(MAGIC)?.split_first_chunk());
        let Some((format, body)) = parts else { continue };
        return Ok(Some((u32::from_le_bytes(*format), body.into())));
    }
    Ok(None)
}

/// Writes whichever of the two files does not hold `identity` already.
fn write_identities(path: &Path, identity: Identity, format: u32) -> io::Result<()> {
    let bytes = identity.encode(format);
    for file in IDENTITIES.map(|name| path.join(name)) {
        if read_if_found(&file)?.as_ref() != Some(&bytes) {
            write_durably(&file, &bytes)?;
            sync_directory(path)?;
        }
    }
    Ok(())
}

/// Starts a new node in a directory that has no identity. Files that are there already are removed
/// only if the draft proves them to be what is left of an earlier try, which never served.
fn create(path: &Path) -> Result<Identity, OpenError> {
    let has_any = |names: &[&str]| -> io::Result<bool> {
        names.iter().try_fold(false, |any, name| Ok(any || fs::exists(path.join(name))?))
    };
    if has_any(&IDENTITIES)? || (has_any(&CONTENTS)? && !has_any(&[DRAFT])?) {
        return Err(OpenError::Damaged("neither IDENTITY nor IDENTITY.copy can be read".into()));
    }
    let identity = Identity::generate();
    write_durably(&path.join(DRAFT), &identity.encode(FORMAT))?;
    sync_directory(path)?;
    if_found(fs::remove_file(path.join(WATERMARKS)))?;
    for store in [LOG, ENGINE].map(|name| path.join(name)) {
        if_found(fs::remove_dir_all(&store))?;
        create_durably(&store)?;
    }
    Ok(identity)
}
