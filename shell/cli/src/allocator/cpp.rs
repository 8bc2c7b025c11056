//! Gives jemalloc to the C++ of RocksDB and Luau, by replacing that language's `new` and `delete`.
//!
//! The C library's allocator takes a lock for all but small blocks. A worker that reads a table would wait
//! there for a compaction, which has a low priority and may have lost its core.
//!
//! The forms for over-aligned types are left to the C++ library, which pairs them only with each other.
//! RocksDB must not be built to ask the C library for a block's size.
#![expect(unsafe_code, reason = "C++ finds these by the names that its compiler gives them")]

use std::{
    alloc::{GlobalAlloc, Layout, handle_alloc_error},
    ffi::c_void,
};

use super::ALLOCATOR;

/// What `new` promises for any size.
const ALIGNMENT: usize = 16;

#[inline(always)]
fn allocate(size: usize) -> *mut u8 {
    let Ok(layout) = Layout::from_size_align(size.max(ALIGNMENT), ALIGNMENT) else {
        std::process::abort()
    };
    // SAFETY: the size is not zero.
    let block = unsafe { ALLOCATOR.alloc(layout) };
    if block.is_null() { handle_alloc_error(layout) } else { block }
}

macro_rules! operators {
    ($($new:literal ($($of_new:ty)?), $delete:literal ($($of_delete:ty)?);)*) => {$(
        const _: () = {
            #[unsafe(export_name = $new)]
            extern "C" fn new(size: usize, $(_: $of_new)?) -> *mut u8 {
                allocate(size)
            }

            #[unsafe(export_name = $delete)]
            unsafe extern "C" fn delete(block: *mut c_void, $(_: $of_delete)?) {
                // SAFETY: C++ passes null, or a live block that came from a `new` of this module.
                unsafe { tikv_jemalloc_sys::free(block) }
            }
        };
    )*};
}

// For one object and for an array, each without and with `std::nothrow`.
operators! {
    "_Znwm"(), "_ZdlPv"();
    "_Znam"(), "_ZdaPv"();
    "_ZnwmRKSt9nothrow_t"(*const c_void), "_ZdlPvRKSt9nothrow_t"(*const c_void);
    "_ZnamRKSt9nothrow_t"(*const c_void), "_ZdaPvRKSt9nothrow_t"(*const c_void);
}

/// `delete` of one object, with its size.
#[unsafe(export_name = "_ZdlPvm")]
unsafe extern "C" fn delete_sized(block: *mut c_void, _: usize) {
    // SAFETY: as for any other `delete`.
    unsafe { tikv_jemalloc_sys::free(block) }
}

/// `delete` of an array, with its size.
#[unsafe(export_name = "_ZdaPvm")]
unsafe extern "C" fn delete_sized_array(block: *mut c_void, _: usize) {
    // SAFETY: as for any other `delete`.
    unsafe { tikv_jemalloc_sys::free(block) }
}

#[cfg(test)]
mod tests {
    use std::ffi::{CStr, c_void};

    /// The C++ library allocates strings that RocksDB frees, so it must find the same operators.
    #[test]
    fn the_shared_libraries_find_these_operators_too() {
        let find = |name: &CStr| {
            // SAFETY: the name is a C string.
            let found = unsafe { libc::dlsym(libc::RTLD_DEFAULT, name.as_ptr()) };
            assert!(!found.is_null(), "{name:?}");
            found
        };
        assert_eq!(find(c"_ZdlPvm"), super::delete_sized as *mut c_void);
        for (name, size) in [(c"_Znwm", 0), (c"_Znam", 24), (c"_Znwm", 1 << 20)] {
            // SAFETY: that is the operator's type, and the block is jemalloc's and is freed once.
            unsafe {
                let new: extern "C" fn(usize) -> *mut c_void = std::mem::transmute(find(name));
                let block = new(size);
                assert!(block.addr().is_multiple_of(super::ALIGNMENT));
                assert!(tikv_jemalloc_sys::malloc_usable_size(block) >= size.max(1));
                super::delete_sized(block, size);
            }
        }
    }
}
