//! Asking the processor for memory that will soon be read.

use std::mem::MaybeUninit;

const CACHE_LINE: usize = 64;
/// The processor follows a longer read by itself.
const MAX_BYTES: usize = 4 << 10;

/// Starts to bring `value` into the processor's cache. Unlike a load, this does not wait for it.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    // The count of lines does not depend on the address, so for most types it is a constant.
    let bytes = size_of_val(value).min(MAX_BYTES);
    let (lines, fetch) = (bytes.div_ceil(CACHE_LINE), |line: usize| {
        prefetch_line(start.wrapping_add(line.wrapping_mul(CACHE_LINE)))
    });
    (0..lines / 8).for_each(|eight| (0..8).for_each(|line| fetch(eight << 3 | line)));
    (lines & !7..lines).for_each(fetch);
    prefetch_line(start.wrapping_add(bytes.saturating_sub(1)));
}

/// Starts to take the first `bytes` of a buffer's spare room for writing. A store that misses the cache holds
/// up the next atomic operation, and the next load that spans several stores.
#[inline]
pub fn prefetch_room(room: &[MaybeUninit<u8>], bytes: usize) {
    let (start, bytes) = (room.as_ptr().cast::<u8>(), bytes.min(room.len()).min(MAX_BYTES));
    (0..bytes).step_by(CACHE_LINE).for_each(|at| claim_line(start.wrapping_add(at)));
}

/// The same for whatever lies just after `last`, which is where a list that ends with it will grow.
#[inline]
pub fn prefetch_next<T>(last: &T) {
    let next = std::ptr::from_ref(last).wrapping_add(1).cast::<u8>();
    claim_line(next);
    claim_line(next.wrapping_add(size_of::<T>().saturating_sub(1)));
}

/// The same as [`prefetch`] for so many lines from `start`, which need not all belong to anything.
#[inline(always)]
pub(crate) fn prefetch_lines<const LINES: usize>(start: *const u8) {
    (0..LINES).for_each(|line| prefetch_line(start.wrapping_add(line * CACHE_LINE)));
}

#[inline(always)]
#[allow(unsafe_code, unused_variables, reason = "stable Rust has no portable prefetch")]
fn prefetch_line(address: *const u8) {
    // SAFETY: every x86-64 has this instruction, which changes nothing and accepts any address.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(address.cast());
    }
    // SAFETY: the same holds for this one.
    #[cfg(target_arch = "aarch64")]
    unsafe {
        std::arch::asm!("prfm pldl1keep, [{}]", in(reg) address, options(readonly, nostack, preserves_flags));
    }
}

/// This also takes the line from any other core that has it.
#[inline(always)]
#[allow(unsafe_code, unused_variables, reason = "stable Rust has no portable prefetch")]
fn claim_line(address: *const u8) {
    // SAFETY: it changes nothing and accepts any address. An x86-64 that predates it ignores it.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::asm!("prefetchw [{}]", in(reg) address, options(readonly, nostack, preserves_flags));
    }
    // SAFETY: the same holds for this one.
    #[cfg(target_arch = "aarch64")]
    unsafe {
        std::arch::asm!("prfm pstl1keep, [{}]", in(reg) address, options(readonly, nostack, preserves_flags));
    }
}
