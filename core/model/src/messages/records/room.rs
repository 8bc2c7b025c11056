//! Appending a record whose size is known, with one check of the buffer's capacity.

use std::mem::MaybeUninit;

/// What is left to be filled of the room that was made for a record.
pub struct Room<'a>(&'a mut [MaybeUninit<u8>]);

impl Room<'_> {
    /// Appends `size` bytes to `out`.
    ///
    /// # Panics
    /// Unless `fill` puts exactly so many.
    #[inline(always)]
    #[allow(
        unsafe_code,
        reason = "a `Vec` checks its capacity and stores its length for each field"
    )]
    pub(super) fn append(out: &mut Vec<u8>, size: usize, fill: impl FnOnce(&mut Room)) {
        out.reserve(size);
        let mut room = Room(&mut out.spare_capacity_mut()[..size]);
        fill(&mut room);
        assert!(room.0.is_empty(), "a record is shorter than it said");
        // SAFETY: the capacity is there. A `Room` is made only here, and only `put` shortens one, by
        // writing the bytes that it takes away. `fill` must work for any lifetime, so it cannot exchange
        // this one for another. As it is now empty, all `size` bytes have been written.
        unsafe { out.set_len(out.len() + size) };
    }

    /// Writes the next bytes.
    #[inline(always)]
    pub(super) fn put(&mut self, bytes: &[u8]) {
        let next = self.0.split_off_mut(..bytes.len()).expect("a record is longer than it said");
        next.write_copy_of_slice(bytes);
    }
}

#[cfg(test)]
mod tests {
    use std::panic::{AssertUnwindSafe, catch_unwind};

    use super::*;

    #[test]
    fn a_buffer_grows_only_by_a_record_of_the_size_that_was_said() {
        let mut out = b"old".to_vec();
        let appended = [3, 5, 4].map(|size| {
            let fill = |room: &mut Room| [b"ab", b"cd"].iter().for_each(|it| room.put(*it));
            catch_unwind(AssertUnwindSafe(|| Room::append(&mut out, size, fill))).is_ok()
        });
        assert_eq!((appended, &out[..]), ([false, false, true], &b"oldabcd"[..]));
    }
}
