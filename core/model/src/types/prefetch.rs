//! Asking the processor for memory that will soon be read.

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

/// The same for so many lines from `start`, which need not all belong to anything.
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
