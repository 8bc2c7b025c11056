//! The data directory: whose it is, and who may open it.
//!
//! ```text
//! IDENTITY, IDENTITY.copy   the format and the node's name, twice; either one restores the other
//! IDENTITY.draft            the same, while the directory is being made and so holds nothing yet
//! WITNESS                   how far the log and the engine are known to have synced
//! UNUSED                    there until the first write: see `unused.rs`
//! DIVERGED                  there once a replica holds writes that its group has lost
//! quarantine/               earlier nodes' files: see `quarantine.rs`
//! LOCK  BALLAST  log/  engine/
//! ```
//!
//! The log and the engine hold the data. The loss of any one of the other files loses none of it.

use std::{
    fs::{self, File, TryLockError},
    hash::{BuildHasher, RandomState},
    io::{self, ErrorKind, Write},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use serde::{Deserialize, Serialize};
use tallyport_model::{NodeId, codec};
use xxhash_rust::xxh3::xxh3_64;

use crate::{OpenError, quarantine};

const FORMAT: u32 = 6;
const MAGIC: &[u8] = b"tallyport\n";

const IDENTITIES: [&str; 2] = ["IDENTITY", "IDENTITY.copy"];
const DRAFT: &str = "IDENTITY.draft";
pub(crate) const WITNESS: &str = "WITNESS";
const LOCK: &str = "LOCK";
pub(crate) const BALLAST: &str = "BALLAST";
pub(crate) const LOG: &str = "log";
pub(crate) const ENGINE: &str = "engine";
/// All that belongs to one node, but for its ballast.
pub(crate) const CONTENTS: [&str; 5] = [LOG, ENGINE, WITNESS, IDENTITIES[0], IDENTITIES[1]];

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Identity {
    node: NodeId,
    secret: [u8; 16],
}

/// What has been synced, kept outside the log and the engine so that neither can lose its end
/// unnoticed. It need not be synced itself: a witness that lags only proves less.
#[derive(Debug, Clone, Copy, Default, PartialEq)]
pub(crate) struct Witness {
    /// The number of a write to the log.
    pub sync_seq: u64,
    /// The number of one of the engine's tables.
    pub table: u64,
}

pub(crate) struct Directory {
    path: PathBuf,
    identity: Identity,
    witness_file: File,
    witness: Mutex<Witness>,
    /// A copy of the witness's mark, since its lock is held while a write hangs.
    sync_seq: AtomicU64,
    new: bool,
    _lock: File,
}

impl Directory {
    /// Locks the directory. An empty one is given a name, which lasts only after `finish_creating`.
    pub fn open(path: &Path) -> Result<Directory, OpenError> {
        create_durably(path)?;
        let lock = lock(path)?;
        quarantine::finish_moves(path)?;
        let (identity, new) = match read_identity(path)? {
            Some(identity) => (identity, false),
            None => (create(path)?, true),
        };
        for name in [LOG, ENGINE] {
            if !fs::exists(path.join(name))? {
                return Err(OpenError::Damaged(format!("{name} is missing")));
            }
        }
        if !new {
            write_identities(path, identity)?;
        }
        let witness = if_found(fs::read(path.join(WITNESS)))?.and_then(|it| Witness::decode(&it));
        if witness.is_none() {
            // A log that has lost its end now looks like an old one, and is found out as those are.
            write_durably(&path.join(WITNESS), &Witness::default().encode())?;
        }
        Ok(Directory {
            path: path.into(),
            identity,
            witness_file: File::options().write(true).open(path.join(WITNESS))?,
            sync_seq: witness.map_or(0, |witness| witness.sync_seq).into(),
            witness: Mutex::new(witness.unwrap_or_default()),
            new,
            _lock: lock,
        })
    }

    pub fn is_new(&self) -> bool {
        self.new
    }

    /// Makes a new directory's name last. Its log and its engine must exist by now.
    pub fn finish_creating(&self) -> io::Result<()> {
        sync_directory(&self.path.join(LOG))?;
        crate::fresh_marker::create_marker(&self.path)?;
        fs::rename(self.path.join(DRAFT), self.path.join(IDENTITIES[0]))?;
        write_identities(&self.path, self.identity)
    }

    pub fn node(&self) -> NodeId {
        self.identity.node
    }

    /// Random bytes that never leave this disk, so that no client's value contains them.
    pub fn secret(&self) -> [u8; 16] {
        self.identity.secret
    }

    pub fn witness(&self, update: impl FnOnce(&mut Witness)) -> io::Result<()> {
        let mut witness = self.witness.lock().expect("not poisoned");
        update(&mut witness);
        self.sync_seq.store(witness.sync_seq, Relaxed);
        self.witness_file.write_all_at(&witness.encode(), 0)
    }

    pub fn sync_witness(&self) -> io::Result<()> {
        self.witness_file.sync_data()
    }

    /// Never waits for the disk, so a worker may ask.
    pub fn sync_seq(&self) -> u64 {
        self.sync_seq.load(Relaxed)
    }

    pub fn witnessed(&self) -> Witness {
        *self.witness.lock().expect("not poisoned")
    }
}

impl Witness {
    fn encode(self) -> Vec<u8> {
        checksummed([self.sync_seq, self.table].map(u64::to_le_bytes).as_flattened())
    }

    fn decode(bytes: &[u8]) -> Option<Witness> {
        let ([sync_seq, table], []) = verified(bytes)?.as_chunks() else { return None };
        Some(Witness { sync_seq: u64::from_le_bytes(*sync_seq), table: u64::from_le_bytes(*table) })
    }
}

impl Identity {
    fn draw() -> Identity {
        let secret = u128::from(random()) << 64 | u128::from(random());
        Identity { node: NodeId::from_random(random()), secret: secret.to_le_bytes() }
    }

    /// Every format starts with the magic and its number, and ends with a checksum.
    fn encode(self) -> Vec<u8> {
        checksummed(&[MAGIC, &FORMAT.to_le_bytes(), &codec::encode(&self)].concat())
    }
}

/// The name of the node whose files these are, if that can still be read.
pub fn node_of(path: &Path) -> Option<NodeId> {
    Some(read_identity(path).ok()??.node)
}

/// The last write to the log that `WITNESS` knows of, which is zero if it cannot be read.
pub(crate) fn witnessed_mark(path: &Path) -> io::Result<u64> {
    let witness = if_found(fs::read(path.join(WITNESS)))?.and_then(|it| Witness::decode(&it));
    Ok(witness.map_or(0, |witness| witness.sync_seq))
}

/// Returns `None` if neither file passes its checksum.
fn read_identity(path: &Path) -> Result<Option<Identity>, OpenError> {
    for name in IDENTITIES {
        let bytes = if_found(fs::read(path.join(name)))?.unwrap_or_default();
        let parts = verified(&bytes).and_then(|it| it.strip_prefix(MAGIC)?.split_first_chunk());
        let Some((format, body)) = parts else { continue };
        return match u32::from_le_bytes(*format) {
            FORMAT => codec::decode(body).map(Some).map_err(OpenError::Foreign),
            found => Err(OpenError::Format { found, supported: FORMAT }),
        };
    }
    Ok(None)
}

/// Writes whichever of the two files does not hold `identity` already.
fn write_identities(path: &Path, identity: Identity) -> io::Result<()> {
    let bytes = identity.encode();
    for file in IDENTITIES.map(|name| path.join(name)) {
        if if_found(fs::read(&file))?.as_ref() != Some(&bytes) {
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
    let identity = Identity::draw();
    write_durably(&path.join(DRAFT), &identity.encode())?;
    sync_directory(path)?;
    if_found(fs::remove_file(path.join(WITNESS)))?;
    for half in [LOG, ENGINE].map(|name| path.join(name)) {
        if_found(fs::remove_dir_all(&half))?;
        create_durably(&half)?;
    }
    Ok(identity)
}

pub(crate) fn lock(path: &Path) -> Result<File, OpenError> {
    // The lock file is the first thing that we make, so without it or a name nothing here is ours.
    let is_ours = [LOCK, IDENTITIES[0], IDENTITIES[1]].map(|name| path.join(name).exists());
    if !is_ours.contains(&true) {
        let mut contents = CONTENTS.iter().chain(&[BALLAST]).map(|name| path.join(name));
        if let Some(entry) = contents.find(|entry| entry.exists()) {
            return Err(OpenError::NotOurs(entry));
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

pub(crate) fn random() -> u64 {
    // The standard library keys its hasher from the system's entropy.
    RandomState::new().hash_one(0)
}

pub(crate) fn checksummed(body: &[u8]) -> Vec<u8> {
    [body, &xxh3_64(body).to_le_bytes()].concat()
}

pub(crate) fn verified(bytes: &[u8]) -> Option<&[u8]> {
    let (body, checksum) = bytes.split_last_chunk()?;
    (xxh3_64(body) == u64::from_le_bytes(*checksum)).then_some(body)
}

pub(crate) fn if_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}

/// The entries of a directory whose names pass `is_wanted`, in order. A missing directory has none.
pub(crate) fn list(path: &Path, is_wanted: impl Fn(&str) -> bool) -> io::Result<Vec<PathBuf>> {
    let mut found = Vec::new();
    for entry in if_found(fs::read_dir(path))?.into_iter().flatten() {
        let entry = entry?;
        if entry.file_name().to_str().is_some_and(&is_wanted) {
            found.push(entry.path());
        }
    }
    found.sort();
    Ok(found)
}

pub(crate) fn write_durably(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut file = File::create(path)?;
    file.write_all(bytes)?;
    file.sync_all()
}

/// Makes a directory and any missing parents, so that a power cut cannot unmake them.
pub(crate) fn create_durably(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let Some(parent) = path.parent().filter(|_| !path.is_dir()) else { return Ok(()) };
    create_durably(parent)?;
    fs::create_dir_all(&path)?;
    sync_directory(parent)
}

pub(crate) fn sync_directory(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}
