//! The data directory: whose it is, who may open it, and whether it is what was left here.
//!
//! ```text
//! IDENTITY   the format and the node's name; written last on creation, removed first on a wipe
//! WITNESS    a mark that the log is known to have synced, kept outside the log
//! SEAL       an empty file that nothing touches, whose inode and change time IDENTITY records
//! DAMAGED    if present, why this disk must not be used again
//! LOCK  BALLAST  log/  engine/
//! ```

use std::{
    fs::{self, File, TryLockError},
    hash::{BuildHasher, RandomState},
    io::{self, ErrorKind, Write},
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use serde::{Deserialize, Serialize};
use tallyport_model::{NodeId, codec};
use xxhash_rust::xxh3::xxh3_64;

use crate::OpenError;

const FORMAT: u32 = 3;
const MAGIC: &[u8] = b"tallyport\n";

const IDENTITY: &str = "IDENTITY";
const DRAFT: &str = "IDENTITY.draft";
const WITNESS: &str = "WITNESS";
const SEAL: &str = "SEAL";
const DAMAGED: &str = "DAMAGED";
const LOCK: &str = "LOCK";
pub(crate) const BALLAST: &str = "BALLAST";
pub(crate) const LOG: &str = "log";
pub(crate) const ENGINE: &str = "engine";
/// All that a wipe removes after `IDENTITY`.
const CONTENTS: [&str; 7] = [BALLAST, LOG, ENGINE, WITNESS, SEAL, DRAFT, DAMAGED];

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Identity {
    node: NodeId,
    secret: [u8; 16],
    /// `None` while the files are suspect.
    seal: Option<Seal>,
}

/// What no copy can reproduce.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Seal {
    inode: u64,
    changed: (i64, i64),
    witness_inode: u64,
}

pub(crate) struct Directory {
    path: PathBuf,
    identity: Mutex<Identity>,
    witness: File,
    witnessed: AtomicU64,
    new: bool,
    _lock: File,
}

impl Directory {
    /// Locks the directory. One without an identity is cleared and given a name, which lasts only
    /// once it has been vouched for.
    pub fn open(path: &Path) -> Result<Directory, OpenError> {
        create_durably(path)?;
        let lock = lock(path)?;
        let found = read_identity(path)?;
        let new = found.is_none();
        if new {
            clear(path)?;
            create_durably(&path.join(LOG))?;
            create_durably(&path.join(ENGINE))?;
            write_durably(&path.join(WITNESS), &checksummed(&0u64.to_le_bytes()))?;
        }
        if let Some(detail) = if_found(fs::read(path.join(DAMAGED)))? {
            return Err(OpenError::Damaged(String::from_utf8_lossy(&detail).into()));
        }
        for name in [LOG, ENGINE, WITNESS] {
            if !fs::exists(path.join(name))? {
                return Err(OpenError::Damaged(format!("{name} is missing")));
            }
        }
        let witnessed = verified(&fs::read(path.join(WITNESS))?)
            .and_then(|mark| mark.try_into().ok().map(u64::from_le_bytes))
            .ok_or_else(|| OpenError::Damaged(format!("{WITNESS} fails its checksum")))?;
        Ok(Directory {
            path: path.into(),
            identity: Mutex::new(found.unwrap_or_else(Identity::draw)),
            witness: File::options().write(true).open(path.join(WITNESS))?,
            witnessed: AtomicU64::new(witnessed),
            new,
            _lock: lock,
        })
    }

    pub fn is_new(&self) -> bool {
        self.new
    }

    pub fn node(&self) -> NodeId {
        self.identity().node
    }

    /// Random bytes that never leave this disk, so that no client's value contains them.
    pub fn secret(&self) -> [u8; 16] {
        self.identity().secret
    }

    /// Says whether the files look copied or restored, and remembers it if so.
    pub fn check_seal(&self) -> io::Result<bool> {
        // A restore that spares the unchanged seal must still put back the witness, and then its
        // old modification time is not its change time.
        let witness = self.witness.metadata()?;
        let backdated =
            (witness.mtime(), witness.mtime_nsec()) != (witness.ctime(), witness.ctime_nsec());
        let Some(sealed) = self.identity().seal else { return Ok(true) };
        let suspect = backdated || if_found(self.read_seal())? != Some(sealed);
        if suspect {
            self.record_seal(None)?;
        }
        Ok(suspect)
    }

    /// Seals the files as they are, unless they are sealed already.
    pub fn vouch(&self) -> io::Result<()> {
        if self.identity().seal.is_some() {
            return Ok(());
        }
        write_durably(&self.path.join(SEAL), &[])?;
        sync_directory(&self.path)?;
        self.record_seal(Some(self.read_seal()?))
    }

    /// Notes that the log has synced this mark. The note itself need not be synced: one that lags
    /// only proves less.
    pub fn witness(&self, mark: u64) -> io::Result<()> {
        self.witnessed.store(mark, Relaxed);
        self.witness.write_all_at(&checksummed(&mark.to_le_bytes()), 0)
    }

    pub fn sync_witness(&self) -> io::Result<()> {
        self.witness.sync_data()
    }

    pub fn witnessed(&self) -> u64 {
        self.witnessed.load(Relaxed)
    }

    fn identity(&self) -> Identity {
        *self.identity.lock().expect("not poisoned")
    }

    fn read_seal(&self) -> io::Result<Seal> {
        let seal = fs::metadata(self.path.join(SEAL))?;
        Ok(Seal {
            inode: seal.ino(),
            changed: (seal.ctime(), seal.ctime_nsec()),
            witness_inode: self.witness.metadata()?.ino(),
        })
    }

    fn record_seal(&self, seal: Option<Seal>) -> io::Result<()> {
        let mut identity = self.identity.lock().expect("not poisoned");
        let sealed = Identity { seal, ..*identity };
        let body = [MAGIC, &FORMAT.to_le_bytes(), &codec::encode(&sealed)].concat();
        write_durably(&self.path.join(DRAFT), &checksummed(&body))?;
        fs::rename(self.path.join(DRAFT), self.path.join(IDENTITY))?;
        sync_directory(&self.path)?;
        *identity = sealed;
        Ok(())
    }
}

impl Identity {
    fn draw() -> Identity {
        // The standard library keys its hasher from the system's entropy.
        let entropy = RandomState::new();
        let secret = u128::from(entropy.hash_one(1)) << 64 | u128::from(entropy.hash_one(2));
        let node = NodeId::from_random(entropy.hash_one(0));
        Identity { node, secret: secret.to_le_bytes(), seal: None }
    }
}

/// Forgets the node that lived in this directory, so that it next opens as a new one. A crash
/// leaves either the old node whole or no node.
pub fn wipe(path: &Path) -> Result<(), OpenError> {
    let _lock = lock(path)?;
    if_found(fs::remove_file(path.join(IDENTITY)))?;
    sync_directory(path)?;
    Ok(clear(path)?)
}

/// Makes every later `open` fail, as far as a failing disk lets us.
pub(crate) fn condemn(path: &Path, detail: &str) {
    let _ = write_durably(&path.join(DAMAGED), detail.as_bytes());
    let _ = sync_directory(path);
}

fn lock(path: &Path) -> Result<File, OpenError> {
    // The lock file is the first thing that we make, so without it nothing here is ours to clear.
    if !fs::exists(path.join(LOCK))? && !fs::exists(path.join(IDENTITY))? {
        for entry in fs::read_dir(path)? {
            let entry = entry?;
            if CONTENTS.iter().any(|name| entry.file_name() == *name) {
                return Err(OpenError::NotOurs(entry.path()));
            }
        }
    }
    let file = File::options().append(true).create(true).open(path.join(LOCK))?;
    match file.try_lock() {
        Ok(()) => sync_directory(path)?,
        Err(TryLockError::WouldBlock) => return Err(OpenError::Locked),
        Err(TryLockError::Error(error)) => return Err(error.into()),
    }
    Ok(file)
}

/// Every format starts with the magic and its number, and ends with a checksum.
fn read_identity(path: &Path) -> Result<Option<Identity>, OpenError> {
    let Some(bytes) = if_found(fs::read(path.join(IDENTITY)))? else { return Ok(None) };
    let damaged = || OpenError::Damaged(format!("{IDENTITY} fails its checksum"));
    let (format, body) = verified(&bytes)
        .and_then(|bytes| bytes.strip_prefix(MAGIC)?.split_first_chunk())
        .ok_or_else(damaged)?;
    match u32::from_le_bytes(*format) {
        FORMAT => codec::decode(body).map(Some).map_err(|_| OpenError::Foreign),
        found => Err(OpenError::Format { found, supported: FORMAT }),
    }
}

fn clear(path: &Path) -> io::Result<()> {
    for entry in CONTENTS.map(|name| path.join(name)) {
        if_found(if entry.is_dir() { fs::remove_dir_all(entry) } else { fs::remove_file(entry) })?;
    }
    sync_directory(path)
}

fn checksummed(body: &[u8]) -> Vec<u8> {
    [body, &xxh3_64(body).to_le_bytes()].concat()
}

fn verified(bytes: &[u8]) -> Option<&[u8]> {
    let (body, checksum) = bytes.split_last_chunk()?;
    (xxh3_64(body) == u64::from_le_bytes(*checksum)).then_some(body)
}

fn if_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}

fn write_durably(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut file = File::create(path)?;
    file.write_all(bytes)?;
    file.sync_all()
}

/// Makes a directory and any missing parents, so that a power cut cannot unmake them.
fn create_durably(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let Some(parent) = path.parent().filter(|_| !path.is_dir()) else { return Ok(()) };
    create_durably(parent)?;
    fs::create_dir_all(&path)?;
    sync_directory(parent)
}

pub(crate) fn sync_directory(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}
