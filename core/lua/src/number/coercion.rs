//! Makes Luau write a number as Redis does wherever it takes one for text, as with `..`.
//!
//! Luau has no hook for that, but every such place calls `luai_num2str`, which is alone in its object file. So
//! this crate defines that symbol, and the linker then has no use for Luau's. If a later Luau adds to that file,
//! linking fails. If it renames the function, `as_in_redis.txt` fails.

use std::ffi::c_char;

use super::{MAX_TEXT_BYTES, Text, is_short_integer};
use crate::meter;

/// Luau's own took no work, so this is no more than keeps a long run of them from holding the thread.
const WORK_PER_FRACTION: usize = 4;
/// Beyond this power of two, the exact digits can take long.
const MAX_CHEAP_EXPONENT: usize = 64;
/// `LUAI_MAXNUM2STR`.
const BUFFER_BYTES: usize = 48;
const _: () = assert!(MAX_TEXT_BYTES < BUFFER_BYTES);

/// `char* luai_num2str(char* buf, double n)`, which returns the end of what it has written.
///
/// # Safety
/// The buffer must have room for [`BUFFER_BYTES`].
#[expect(unsafe_code, reason = "it takes the place of a function in C++")]
#[unsafe(export_name = "_Z12luai_num2strPcd")]
unsafe extern "C" fn number_to_text(buffer: *mut c_char, number: f64) -> *mut c_char {
    let is_paid = is_short_integer(number) || {
        let exponent = super::exponent(number);
        meter::charge(WORK_PER_FRACTION + if exponent > MAX_CHEAP_EXPONENT { exponent } else { 0 })
            .is_ok()
    };
    // A run that is out of work ends at its next interrupt, and has no reply.
    let text = Text::of(if is_paid { number } else { 0.0 }, 14);
    let text = text.as_bytes();
    // SAFETY: The text is shorter than the buffer.
    unsafe {
        buffer.copy_from_nonoverlapping(text.as_ptr().cast(), text.len());
        buffer.add(text.len())
    }
}
