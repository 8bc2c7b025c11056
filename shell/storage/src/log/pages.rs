//! Writes a file of the log in whole pages, and past the kernel's cache where that is allowed.
//!
//! Each write is synced at once and is hardly ever read, so to cache it only costs time, and memory
//! that the engine's tables could use. journal/decisions/direct-log.md has the measurements.
//!
//! Whole pages matter without that too. To change part of a page that it has not cached, the kernel first
//! reads it, and the log would then queue for the device behind every cache miss.

use std::{
    fs::File,
    io::{self, ErrorKind},
    os::unix::fs::FileExt,
    path::Path,
};

use crate::limits::log_pages::MOST_DIRECT_BYTES;

pub(super) const PAGE_BYTES: usize = 4096;

#[derive(Default)]
pub(super) struct PageWriter {
    direct: Option<File>,
    /// Somewhere in it is a run of aligned pages.
    buffer: Vec<u8>,
    /// Where the last write ended, and what its last page holds before that.
    end: u64,
    last_page: Vec<u8>,
}

impl PageWriter {
    pub fn open(path: &Path) -> PageWriter {
        PageWriter { direct: open_direct(path), ..PageWriter::default() }
    }

    /// Writes `bytes` at `offset`, and after them at least so many `zeros`, up to the end of a page.
    /// Returns where those end. After an error it may be called again with the same arguments.
    pub fn write(
        &mut self,
        file: &File,
        offset: u64,
        bytes: &[u8],
        zeros: usize,
    ) -> io::Result<u64> {
        let kept = (offset % PAGE_BYTES as u64) as usize;
        let start = offset - kept as u64;
        // mutant: log_page_is_read
        if self.end != offset {
            let mut page = vec![0; kept];
            file.read_exact_at(&mut page, start)?;
            (self.end, self.last_page) = (offset, page);
        }
        let total = (kept + bytes.len() + zeros).next_multiple_of(PAGE_BYTES);
        let room = total.min(MOST_DIRECT_BYTES);
        self.buffer.resize(self.buffer.len().max(room + PAGE_BYTES), 0);
        let aligned = self.buffer.as_ptr().align_offset(PAGE_BYTES);
        let mut parts = [&self.last_page[..], bytes];
        for done in (0..total).step_by(MOST_DIRECT_BYTES) {
            let pages = &mut self.buffer[aligned..][..room.min(total - done)];
            fill(pages, &mut parts);
            let at = start + done as u64;
            let direct = self.direct.as_ref().filter(|_| total == room);
            match direct.map(|direct| direct.write_all_at(pages, at)) {
                // The device wants larger pages, or a full disk has taken part of one.
                Some(Err(error)) if error.kind() == ErrorKind::InvalidInput => {
                    self.direct = None;
                    file.write_all_at(pages, at)?;
                }
                Some(result) => result?,
                None => file.write_all_at(pages, at)?,
            }
        }
        self.end = offset + bytes.len() as u64;
        let in_last_page = (self.end % PAGE_BYTES as u64) as usize;
        // mutant: log_page_is_kept
        self.last_page.truncate(in_last_page.saturating_sub(bytes.len()));
        self.last_page.extend_from_slice(&bytes[bytes.len().saturating_sub(in_last_page)..]);
        Ok(start + total as u64)
    }
}

/// Fills `pages` with what it takes from the parts, and then with zeros.
fn fill(mut pages: &mut [u8], parts: &mut [&[u8]]) {
    for part in parts {
        let taken;
        (taken, *part) = part.split_at(part.len().min(pages.len()));
        pages.split_off_mut(..taken.len()).expect("it fits").copy_from_slice(taken);
    }
    pages.fill(0);
}

#[cfg(target_os = "linux")]
fn open_direct(path: &Path) -> Option<File> {
    use std::os::unix::fs::OpenOptionsExt;
    let direct = rustix::fs::OFlags::DIRECT.bits() as i32;
    File::options().write(true).custom_flags(direct).open(path).ok()
}

#[cfg(not(target_os = "linux"))]
fn open_direct(_: &Path) -> Option<File> {
    None
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    /// Reads come between the writes, so that a page which the cache wrongly kept would show.
    #[test]
    fn a_file_holds_all_that_was_written_however_it_is_divided_and_whoever_goes_on() {
        let (dir, mut random) = (tempfile::tempdir().unwrap(), fastrand::Rng::with_seed(1));
        let path = dir.path().join("file");
        let file = File::options().read(true).write(true).create_new(true).open(&path).unwrap();
        let (mut writer, mut expected) = (PageWriter::open(&path), Vec::new());
        for round in 0..300 {
            let length = match round % 50 {
                7 => PAGE_BYTES - expected.len() % PAGE_BYTES,
                20 => MOST_DIRECT_BYTES - 5000 + random.usize(..10_000),
                49 => 2 * MOST_DIRECT_BYTES + 1,
                _ => random.usize(..6000),
            };
            match random.u8(..20) {
                0 => writer = PageWriter::open(&path),
                1 => writer = PageWriter::default(),
                2 => expected.truncate(random.usize(..=expected.len().min(9000))),
                _ => {}
            }
            let (bytes, zeros) = (vec![random.u8(1..); length], random.usize(..2) * 5000);
            let end = writer.write(&file, expected.len() as u64, &bytes, zeros).unwrap() as usize;
            expected.extend(bytes);
            assert_eq!(end, (expected.len() + zeros).next_multiple_of(PAGE_BYTES));
            let found = fs::read(&path).unwrap();
            assert!(found.starts_with(&expected), "after write {round}");
            assert!(found[expected.len()..end].iter().all(|&byte| byte == 0));
        }
    }
}
