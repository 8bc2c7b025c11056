//! Reading and writing a backup's files.
//!
//! A whole file begins with a checksum that is seeded with its name and the backup's ID. So one
//! that is changed, renamed or from another backup is noticed.

use std::{fmt, ops::Range};

use anyhow::{Context, Result};
use serde::{Serialize, de::DeserializeOwned};
use tallyport_model::codec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub use crate::limits::files::FILE_BYTES;

/// Where files are kept. One name is never given two different contents. A read returns `None` if there is no such file.
pub trait Files: fmt::Display + Sync {
    /// Writes a whole file.
    fn write(&self, name: &str, contents: &[u8]) -> Result<()>;

    /// Reads a file that was written whole.
    fn read(&self, name: &str) -> Result<Option<Vec<u8>>>;

    /// Writes a file whose parts can each be read alone, and returns where they lie.
    fn write_parts(&self, name: &str, parts: &[Vec<u8>]) -> Result<Vec<Range<u64>>> {
        self.write(name, &parts.concat()).map(|()| places_of(parts))
    }

    /// Reads neighbouring parts of a file, in their order.
    fn read_parts(&self, name: &str, places: &[Range<u64>]) -> Result<Option<Vec<Vec<u8>>>> {
        let part = |all: &[u8], it: &Range<u64>| {
            all.get(it.start as usize..it.end as usize).unwrap_or_default().to_vec()
        };
        Ok(self.read(name)?.map(|all| places.iter().map(|it| part(&all, it)).collect()))
    }
}

/// Where these lie, if one follows another.
pub fn places_of(parts: &[Vec<u8>]) -> Vec<Range<u64>> {
    let place = |end: &mut u64, part: &Vec<u8>| {
        *end += part.len() as u64;
        Some(*end - part.len() as u64..*end)
    };
    parts.iter().scan(0, place).collect()
}

/// A file that the manifest names is not there.
#[derive(Debug, thiserror::Error)]
#[error("{0} is missing")]
pub struct Missing(String);

/// The files of one backup.
#[derive(Clone, Copy)]
pub struct Shelf<'a> {
    /// Where they are kept.
    pub files: &'a dyn Files,
    /// The backup's ID.
    pub id: u64,
}

/// The contents of a file that has passed its checksum.
pub struct Checked(Vec<u8>);

impl Checked {
    /// How many bytes come before the body.
    pub const HEADER: usize = size_of::<u64>();

    /// What follows the checksum.
    pub fn body(&self) -> &[u8] {
        &self.0[Self::HEADER..]
    }

    /// Decodes what follows so many bytes of the body, and counts its bytes too.
    pub fn take<T: DeserializeOwned>(&self, taken: &mut usize) -> Option<T> {
        let mut rest = &self.body()[*taken..];
        let value = codec::take(&mut rest).ok();
        *taken = self.body().len() - rest.len();
        value
    }

    /// The size of the whole file.
    pub fn size(&self) -> usize {
        self.0.len()
    }
}

impl Shelf<'_> {
    /// What a file of this name holds, if this is its body.
    pub fn contents(self, name: &str, body: &[u8]) -> Vec<u8> {
        [&self.checksum(name, body).to_le_bytes(), body].concat()
    }

    /// Returns the file's size.
    pub fn write_body(self, name: &str, body: &[u8]) -> Result<u64> {
        let contents = self.contents(name, body);
        self.files.write(name, &contents).map(|()| contents.len() as u64)
    }

    /// Returns the file's size.
    pub fn write(self, name: &str, value: &impl Serialize) -> Result<u64> {
        self.write_body(name, &codec::encode(value))
    }

    /// Reads a file, and checks every byte of it.
    pub fn check(self, name: &str) -> Result<Checked> {
        let contents = self.files.read(name)?.ok_or_else(|| self.missing(name))?;
        // mutant: backup_file_checked
        let is_whole = contents
            .split_first_chunk()
            .is_some_and(|(stored, body)| u64::from_le_bytes(*stored) == self.checksum(name, body));
        is_whole.then_some(Checked(contents)).with_context(|| self.damaged(name))
    }

    /// Reads a file, and returns it with its size.
    pub fn read<T: DeserializeOwned>(self, name: &str) -> Result<(T, usize)> {
        let file = self.check(name)?;
        Ok((codec::decode(file.body()).ok().with_context(|| self.damaged(name))?, file.size()))
    }

    pub(crate) fn checksum(self, name: &str, body: &[u8]) -> u64 {
        xxh3_64_with_seed(body, xxh3_64_with_seed(name.as_bytes(), self.id))
    }

    pub(crate) fn missing(self, name: &str) -> Missing {
        Missing(format!("{}/{name}", self.files))
    }

    pub(crate) fn damaged(self, name: &str) -> String {
        format!("{}/{name} is damaged or cut short", self.files)
    }
}
