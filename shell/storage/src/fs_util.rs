//! File operations that survive a power cut, and the checksum that small files end with.
//!
//! An error from these functions names its file, and keeps its [`ErrorKind`].

use std::{
    fs::{self, File},
    hash::{BuildHasher, RandomState},
    io::{self, ErrorKind, Write},
    path::{Path, PathBuf},
};

use xxhash_rust::xxh3::xxh3_64;

/// How much [`checksummed`] adds.
pub(crate) const CHECKSUM_BYTES: usize = size_of::<u64>();

/// Adds a file's name to an error, as in `result.map_err(at(path))`.
pub(crate) fn at(path: &Path) -> impl Fn(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}

/// Reads a whole file, or returns `None` if it does not exist.
pub(crate) fn read_if_found(path: &Path) -> io::Result<Option<Vec<u8>>> {
    if_found(fs::read(path)).map_err(at(path))
}

pub(crate) fn random() -> u64 {
    // The standard library keys its hasher from the system's entropy.
    RandomState::new().hash_one(0)
}

pub(crate) fn checksummed(body: &[u8]) -> Vec<u8> {
    [body, &xxh3_64(body).to_le_bytes()].concat()
}

/// Returns what was given to [`checksummed`], or `None` if the checksum fails.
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

/// Lists the entries of a directory whose names pass `is_wanted`, in order. A missing directory has none.
pub(crate) fn list(path: &Path, is_wanted: impl Fn(&str) -> bool) -> io::Result<Vec<PathBuf>> {
    let mut found = Vec::new();
    for entry in if_found(fs::read_dir(path)).map_err(at(path))?.into_iter().flatten() {
        let entry = entry?;
        if entry.file_name().to_str().is_some_and(&is_wanted) {
            found.push(entry.path());
        }
    }
    found.sort();
    Ok(found)
}

/// Replaces a file's contents and syncs them. The caller syncs the directory of a new file.
pub(crate) fn write_durably(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut file = File::create(path).map_err(at(path))?;
    file.write_all(bytes).and_then(|()| file.sync_all()).map_err(at(path))
}

/// Like [`write_durably`], but keeps the file's blocks, and any old bytes after the new, so that another
/// program cannot take them on a full disk. A crash may leave a mix of old and new bytes, so they must be
/// [`checksummed`].
pub(crate) fn overwrite_durably(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let overwrite = || {
        let mut file = File::options().write(true).create(true).truncate(false).open(path)?;
        file.write_all(bytes)?;
        file.sync_all()
    };
    overwrite().map_err(at(path))
}

/// Makes a file if there is none, and pads it to at least `length` bytes. The padding is not zeros,
/// which a copy or the file system might store as a hole.
pub(crate) fn lengthen_durably(path: &Path, length: u64) -> io::Result<()> {
    let found = if_found(fs::metadata(path)).map_err(at(path))?.map_or(0, |file| file.len());
    if found >= length {
        return Ok(());
    }
    let mut file = File::options().append(true).create(true).open(path).map_err(at(path))?;
    path.parent().map_or(Ok(()), sync_directory)?;
    let padding = vec![u8::MAX; (length - found) as usize];
    file.write_all(&padding).and_then(|()| file.sync_all()).map_err(at(path))
}

/// Makes a directory and any missing parents, so that a power cut cannot unmake them.
pub(crate) fn create_durably(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let Some(parent) = path.parent().filter(|_| !path.is_dir()) else { return Ok(()) };
    create_durably(parent)?;
    fs::create_dir_all(&path).map_err(at(&path))?;
    sync_directory(parent)
}

/// Shuts other users out of a directory that someone else made, and so out of any older files in it.
/// Only its owner may do so, and a volume that is lent to the node through its group stays as it is.
/// So does a directory with the sticky bit, such as `/tmp`, which other programs need.
pub(crate) fn make_private(path: &Path) {
    use std::os::unix::fs::PermissionsExt;
    let Ok(mode) = fs::metadata(path).map(|found| found.permissions().mode()) else { return };
    if mode & 0o077 != 0 && mode & 0o1000 == 0 {
        _ = fs::set_permissions(path, fs::Permissions::from_mode(mode & !0o077));
    }
}

pub(crate) fn sync_directory(path: &Path) -> io::Result<()> {
    File::open(path).and_then(|directory| directory.sync_all()).map_err(at(path))
}
