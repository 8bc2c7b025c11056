//! Detects that the directory's files were copied or restored, and so may be old.
//!
//! The seal is one small file that records its own inode and birth time, and the witness's. No copy
//! can reproduce those, while `chown`, `chmod` and `mv` leave them alone. A restore that overwrites
//! files in place keeps them too, so the seal takes a new name from time to time: such a restore
//! brings back an earlier name, as a new file. Without exactly one true seal the files are suspect.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Mutex,
};

use tallyport_model::codec;

use crate::directory::{WITNESS, if_found, list, random, sync_directory, write_durably};

const PREFIX: &str = "SEAL.";

pub(crate) struct Seal {
    dir: PathBuf,
    /// `None` while the files are suspect.
    file: Mutex<Option<PathBuf>>,
}

impl Seal {
    /// Removes any seal that is not true, so that the files stay suspect however often they open.
    pub fn open(dir: &Path) -> io::Result<Seal> {
        let seal = Seal { dir: dir.into(), file: Mutex::new(None) };
        match &list(dir, |name| name.starts_with(PREFIX))?[..] {
            [only] if if_found(fingerprint(dir, only))? == Some(fs::read(only)?) => {
                *seal.file.lock().expect("not poisoned") = Some(only.clone());
                seal.rename()?;
            }
            _ => seal.remove()?,
        }
        Ok(seal)
    }

    pub fn is_intact(&self) -> bool {
        self.file.lock().expect("not poisoned").is_some()
    }

    /// Seals the files as they are, unless they are sealed already.
    pub fn create(&self) -> io::Result<()> {
        let mut file = self.file.lock().expect("not poisoned");
        if file.is_none() {
            let path = self.new_name();
            File::create(&path)?;
            write_durably(&path, &fingerprint(&self.dir, &path)?)?;
            sync_directory(&self.dir)?;
            *file = Some(path);
        }
        Ok(())
    }

    /// Makes every copy that has been taken so far recognisable if it is put back.
    pub fn rename(&self) -> io::Result<()> {
        if let Some(path) = &mut *self.file.lock().expect("not poisoned") {
            let renamed = self.new_name();
            fs::rename(&path, &renamed)?;
            *path = renamed;
        }
        Ok(())
    }

    /// Makes the files suspect.
    pub fn remove(&self) -> io::Result<()> {
        let mut file = self.file.lock().expect("not poisoned");
        *file = None;
        // A crash after the first of two seals had gone could leave the true one, so each is spoilt.
        let seals = list(&self.dir, |name| name.starts_with(PREFIX))?;
        seals.iter().try_for_each(|seal| write_durably(seal, &[]))?;
        seals.iter().try_for_each(fs::remove_file)
    }

    fn new_name(&self) -> PathBuf {
        self.dir.join(format!("{PREFIX}{:016x}", random()))
    }
}

/// A file system may give a deleted file's inode to the next, but not its birth time.
fn fingerprint(dir: &Path, seal: &Path) -> io::Result<Vec<u8>> {
    let files = [fs::metadata(seal)?, fs::metadata(dir.join(WITNESS))?];
    Ok(codec::encode(&files.map(|file| (file.ino(), file.created().ok()))))
}
