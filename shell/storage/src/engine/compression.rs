//! Compresses the blocks of the tables that hold outcomes and history.
//!
//! This happens below the rows, so no name, value or order depends on it. RocksDB keeps blocks whole in
//! its cache, so a worker never decompresses one. A block is stored compressed only once it has been
//! decompressed again and found the same. journal/decisions/compression.md has the measurements.
//!
//! ```text
//! length     of the block
//! count      of the UUIDs' ends that were taken out of it
//! ends       see `uuids`
//! sequences  all that was left; see `repeats`
//! ```
//!
//! Tables keep this format for ever. Another would need a compression type of its own in `plugin.cc`.

mod repeats;
mod uuids;

use std::{cell::Cell, ptr, slice};

use librocksdb_sys::rocksdb_options_t;
use rocksdb::{AsRawPtr, Options};

/// A larger block is stored as it is.
const MAX_BLOCK_BYTES: usize = u16::MAX as usize;

thread_local! {
    static EXPANSION: Cell<usize> = const { Cell::new(0) };
}

/// How much larger than in their files the blocks were that this thread has read since it last asked.
pub fn take_expansion() -> usize {
    EXPANSION.take()
}

pub fn compress(block: &[u8]) -> Option<Vec<u8>> {
    if block.len() > MAX_BLOCK_BYTES {
        return None;
    }
    let mut output = Vec::with_capacity(block.len());
    put_number(block.len(), &mut output);
    let header = output.len();
    let rest = uuids::take_out(block, &mut output);
    repeats::shrink(&rest, &mut output);
    (decompress(&output[header..], block.len())? == block).then_some(output)
}

/// Takes what follows a block's length.
pub fn decompress(mut input: &[u8], length: usize) -> Option<Vec<u8>> {
    let ends = uuids::Ends::parse(&mut input).filter(|_| length <= MAX_BLOCK_BYTES)?;
    ends.put_back(&repeats::expand(input, length.checked_sub(ends.text_bytes())?)?)
}

/// Numbers are LEB128 varints, as RocksDB's own are.
#[inline]
fn put_number(mut number: usize, output: &mut Vec<u8>) {
    while number >= 0x80 {
        output.push(number as u8 | 0x80);
        number >>= 7;
    }
    output.push(number as u8);
}

/// No number within a block takes more than three bytes.
#[inline]
fn take_number(input: &mut &[u8]) -> Option<usize> {
    let mut number = 0;
    for shift in [0, 7, 14] {
        let byte = *input.split_off_first()?;
        number |= usize::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(number);
        }
    }
    None
}

/// Has a column family compress the tables that it writes, and lets it read those.
#[expect(unsafe_code, reason = "only C++ can give RocksDB a kind of compression")]
pub fn enable(options: &mut Options) {
    type Convert = unsafe extern "C" fn(*const u8, usize, *mut u8, usize) -> usize;

    unsafe extern "C" {
        fn tallyport_set_compression(options: *mut rocksdb_options_t, to: Convert, from: Convert);
    }

    /// RocksDB lends `length` bytes at `input` and `room` bytes at `output` for the whole call.
    unsafe extern "C" fn convert<const IS_READ: bool>(
        input: *const u8,
        length: usize,
        output: *mut u8,
        room: usize,
    ) -> usize {
        // SAFETY: see above. The pointer of a RocksDB slice is never null.
        let input = unsafe { slice::from_raw_parts(input, length) };
        let result = if IS_READ {
            EXPANSION.set(EXPANSION.get().saturating_add(room.saturating_sub(length)));
            decompress(input, room)
        } else {
            compress(input)
        };
        let Some(result) = result.filter(|it| it.len() <= room) else { return 0 };
        // SAFETY: it fits, and it is an allocation of our own.
        unsafe { ptr::copy_nonoverlapping(result.as_ptr(), output, result.len()) };
        result.len()
    }

    // SAFETY: the options are borrowed exclusively, and the functions do what `plugin.cc` asks of them.
    unsafe { tallyport_set_compression(options.as_raw_ptr(), convert::<false>, convert::<true>) }
}
