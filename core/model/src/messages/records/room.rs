//! Appending a record whose size is known, with one check of the buffer's capacity.

use std::mem::MaybeUninit;

use super::field::Field;

/// Where a field's bytes go.
pub trait Sink {
    /// Takes the next bytes.
    fn put(&mut self, bytes: &[u8]);
}

/// Counts bytes. They all lie in memory at once, so their sum cannot wrap.
struct Counter(usize);

impl Sink for Counter {
    #[inline(always)]
    fn put(&mut self, bytes: &[u8]) {
        self.0 = self.0.wrapping_add(bytes.len());
    }
}

/// How many bytes a field writes.
#[inline(always)]
pub(super) fn size_of_field<'a>(field: &impl Field<'a>) -> usize {
    let mut counter = Counter(0);
    field.put(&mut counter);
    counter.0
}

/// Writes into room that has been counted. Only [`append_field`] makes one.
struct Cursor(*mut u8);

impl Sink for Cursor {
    #[inline(always)]
    #[allow(unsafe_code, reason = "a check for each field took more than writing it")]
    fn put(&mut self, bytes: &[u8]) {
        // SAFETY: see `append_field`. The bytes are borrowed apart from the buffer, so the two do not overlap.
        unsafe {
            self.0.copy_from_nonoverlapping(bytes.as_ptr(), bytes.len());
            self.0 = self.0.add(bytes.len());
        }
    }
}

/// Appends a field, after the head that `head` makes of its size.
#[inline(always)]
#[allow(unsafe_code, reason = "a `Vec` checks its capacity and stores its length for each field")]
pub(super) fn append_field<'a, const HEAD: usize>(
    out: &mut Vec<u8>,
    head: impl FnOnce(usize) -> [u8; HEAD],
    field: &impl Field<'a>,
) {
    let size = size_of_field(field);
    assert!(u32::try_from(size).is_ok(), "no message comes near 4 GiB");
    let head = head(size);
    out.reserve(HEAD + size);
    let mut cursor = Cursor(out.spare_capacity_mut().as_mut_ptr().cast());
    let end = cursor.0.wrapping_add(HEAD + size);
    cursor.put(&head);
    field.put(&mut cursor);
    debug_assert_eq!(cursor.0, end);
    // SAFETY: only this module's parent can name `Field`, and each `put` there is a pure function of a
    // value that is not changed meanwhile. So it has written just the bytes that it was counted for, and
    // there was room for those.
    unsafe { out.set_len(out.len().wrapping_add(HEAD + size)) };
}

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

impl Sink for Room<'_> {
    #[inline(always)]
    fn put(&mut self, bytes: &[u8]) {
        Room::put(self, bytes);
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
