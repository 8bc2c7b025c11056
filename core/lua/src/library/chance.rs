//! Notes whether a run rests on anything that differs between two runs with the same input.
//!
//! That is a random number, or an address. A script sees one in the text of a table or a function, and in the
//! order of a table that has such a key.

#![expect(unsafe_code, reason = "a safe wrapper would make each call several times as costly")]

use std::{cell::Cell, ffi::c_int};

use mlua::{Function, Lua, Result, Table, ffi};

use crate::{
    stepping::{call_wrapped, wrap},
    tokens,
};

/// Looking at keys is charged no work, so a run that starts through more is taken to have met an address.
const MAX_KEYS_LOOKED_AT: usize = 50_000;

thread_local! {
    static HAS_PLAYED_A_PART: Cell<bool> = const { Cell::new(false) };
    static KEYS_LEFT: Cell<usize> = const { Cell::new(0) };
}

/// A run begins.
pub fn start() {
    HAS_PLAYED_A_PART.set(false);
    KEYS_LEFT.set(MAX_KEYS_LOOKED_AT);
}

pub fn note() {
    HAS_PLAYED_A_PART.set(true);
}

/// Whether this thread's latest run, which was of this source, might have gone otherwise with the same
/// input and the same replies.
pub fn rests_on_chance(source: &[u8]) -> bool {
    HAS_PLAYED_A_PART.get() || may_loop_unseen(source)
}

/// Luau's `for key in table do` calls no function.
fn may_loop_unseen(source: &[u8]) -> bool {
    let tokens = tokens::tokenize(source).unwrap_or_default();
    tokens.split(|(_, token)| *token == b"in").skip(1).any(|rest| {
        let mut head = rest.iter().take_while(|(_, token)| *token != b"do");
        !head.any(|(_, token)| matches!(*token, b"ipairs" | b"pairs" | b"next" | b"gmatch"))
    })
}

/// Watches the functions of Luau's through which an address can show.
pub fn install(lua: &Lua) -> Result<()> {
    let globals = lua.globals();
    let wrappers: [(Table, _, ffi::lua_CFunction); _] = [
        (globals.clone(), c"tostring", to_text),
        (globals.get("string")?, c"format", to_text),
        (globals.clone(), c"next", go_through),
        (globals.get("table")?, c"foreach", go_through),
    ];
    for (library, name, call) in wrappers {
        library.raw_set(name, wrap(lua, name, library.get(name)?, call)?)?;
    }
    let pairs_and_next: (Function, Function) = (globals.get("pairs")?, globals.get("next")?);
    // SAFETY: Both are on the stack, and `pairs` has one upvalue, which is the function that it returns.
    unsafe { lua.exec_raw(pairs_and_next, |state| _ = ffi::lua_setupvalue(state, -2, 1)) }
}

fn has_address(kind: c_int) -> bool {
    matches!(kind, ffi::LUA_TTABLE | ffi::LUA_TFUNCTION | ffi::LUA_TUSERDATA)
}

unsafe extern "C-unwind" fn to_text(state: *mut ffi::lua_State) -> c_int {
    // SAFETY: Every index is within the frame, and this is a wrapper.
    unsafe {
        if (1..=ffi::lua_gettop(state)).any(|place| has_address(ffi::lua_type(state, place))) {
            note();
        }
        call_wrapped(state)
    }
}

/// A key with an address can move any other, so all are looked at as a pass begins.
unsafe extern "C-unwind" fn go_through(state: *mut ffi::lua_State) -> c_int {
    // SAFETY: A new frame has room for a key and a value, which are popped again, and this is a wrapper.
    unsafe {
        let is_beginning =
            matches!(ffi::lua_type(state, 2), ffi::LUA_TNONE | ffi::LUA_TNIL | ffi::LUA_TFUNCTION);
        let mut place = if is_beginning && ffi::lua_istable(state, 1) != 0 { 0 } else { -1 };
        while place >= 0 && !HAS_PLAYED_A_PART.get() {
            place = ffi::lua_rawiter(state, 1, place);
            if place >= 0 {
                let left = KEYS_LEFT.replace(KEYS_LEFT.get().saturating_sub(1));
                if left == 0 || has_address(ffi::lua_type(state, -2)) {
                    note();
                }
                ffi::lua_pop(state, 2);
            }
        }
        call_wrapped(state)
    }
}
