//! Appends to a file in whole blocks, past the page cache.

use std::{
    fs::File,
    io,
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::Path,
};
const BLOCK: usize = 4096;
pub(super) struct Blocks {
    file: File,
    memory: Vec<u8>,
    tail: Vec<u8>,
    end: u64,
}
impl Blocks {
    pub fn open(path: &Path) -> io::Result<Blocks> {
        let file = File::options()
            .read(true)
            .write(true)
            .custom_flags(rustix::fs::OFlags::DIRECT.bits() as i32)
            .open(path)?;
        Ok(Blocks { file, memory: vec![], tail: vec![], end: 0 })
    }
    pub fn write(&mut self, bytes: &[u8], offset: u64, ahead: usize) -> io::Result<u64> {
        let kept = offset as usize % BLOCK;
        let start = offset - kept as u64;
        let used = kept + bytes.len();
        let size = (used + ahead).next_multiple_of(BLOCK);
        if self.memory.len() < size + BLOCK {
            self.memory.resize(size + BLOCK, 0);
        }
        let skip = self.memory.as_ptr().align_offset(BLOCK);
        let blocks = &mut self.memory[skip..][..size];
        if offset == self.end {
            blocks[..kept].copy_from_slice(&self.tail);
        } else if kept > 0 {
            self.file.read_at(&mut blocks[..BLOCK], start)?;
        }
        blocks[kept..used].copy_from_slice(bytes);
        blocks[used..].fill(0);
        self.file.write_all_at(blocks, start)?;
        self.tail.clear();
        self.tail.extend_from_slice(&blocks[used - used % BLOCK..used]);
        self.end = offset + bytes.len() as u64;
        Ok(start + size as u64)
    }
}
