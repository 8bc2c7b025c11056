//! Some of Luau's functions, made to take their arguments as Redis does.
//!
//! A wrapper in the prelude would double the work of a loop that calls one.

#![expect(unsafe_code, reason = "a safe wrapper would make each call several times as costly")]

use std::ffi::c_int;

use mlua::{Lua, Result, Table, ffi};

use crate::{
    meter, number,
    stepping::{call_wrapped, wrap},
};

const WORK_PER_SPELLING: usize = 30;

/// Puts each in the place of Luau's own.
pub fn install(lua: &Lua) -> Result<()> {
    let wrappers: [(_, _, ffi::lua_CFunction); _] = [
        ("string", c"len", of_text),
        ("string", c"byte", of_text),
        ("string", c"gsub", gsub),
        ("math", c"log", log),
        ("math", c"ldexp", ldexp),
    ];
    for (library, name, call) in wrappers {
        let library: Table = lua.globals().get(library)?;
        library.raw_set(name, wrap(lua, name, library.get(name)?, call)?)?;
    }
    Ok(())
}

/// Writes a number as Redis does, if one is in this place. Luau writes a short integer alike.
///
/// # Safety
/// The state must be running, with room in its frame for one more value, and the place must be positive.
unsafe fn spell(state: *mut ffi::lua_State, place: c_int) {
    // SAFETY: The caller promises all but that the format has its number.
    unsafe {
        if ffi::lua_type(state, place) != ffi::LUA_TNUMBER {
            return;
        }
        let number = ffi::lua_tonumber(state, place);
        if number.fract() != 0.0 || number.abs() >= 1e14 {
            // A run that is out of work ends at its next interrupt.
            _ = meter::charge(WORK_PER_SPELLING);
            ffi::lua_pushfstring(state, c"%.14g".as_ptr(), number);
            ffi::lua_replace(state, place);
        }
    }
}

/// For a function whose first argument is a text.
unsafe extern "C-unwind" fn of_text(state: *mut ffi::lua_State) -> c_int {
    // SAFETY: A new frame has room, and this is a wrapper.
    unsafe {
        spell(state, 1);
        call_wrapped(state)
    }
}

/// The numbers that a table or a function of replacements gives are written as in Redis.
unsafe extern "C-unwind" fn gsub(state: *mut ffi::lua_State) -> c_int {
    // SAFETY: A new frame has room, the closure takes the value that was pushed, and this is a wrapper.
    unsafe {
        if matches!(ffi::lua_type(state, 3), ffi::LUA_TTABLE | ffi::LUA_TFUNCTION) {
            ffi::lua_pushvalue(state, 3);
            ffi::lua_pushcclosured(state, replacement, c"gsub".as_ptr(), 1);
            ffi::lua_replace(state, 3);
        }
        call_wrapped(state)
    }
}

/// Takes a match's captures, and asks the table or the function that is its upvalue.
unsafe extern "C-unwind" fn replacement(state: *mut ffi::lua_State) -> c_int {
    // SAFETY: A new frame has room, and each branch leaves just one value in it.
    unsafe {
        let with = ffi::lua_upvalueindex(1);
        if ffi::lua_type(state, with) == ffi::LUA_TTABLE {
            ffi::lua_settop(state, 1);
            ffi::lua_gettable(state, with);
        } else {
            ffi::lua_pushvalue(state, with);
            ffi::lua_insert(state, 1);
            ffi::lua_call(state, ffi::lua_gettop(state) - 1, 1);
        }
        spell(state, 1);
    }
    1
}

unsafe extern "C-unwind" fn log(state: *mut ffi::lua_State) -> c_int {
    let refusal = c"Redis ignores the base of math.log; divide by the logarithm of the base";
    // SAFETY: The refusal has no `%`, and this is a wrapper.
    unsafe {
        if ffi::lua_isnoneornil(state, 2) == 0 {
            ffi::luaL_error(state, refusal.as_ptr());
        }
        call_wrapped(state)
    }
}

/// Of an exponent that is too large for an `int`, Redis keeps the lowest bits.
unsafe extern "C-unwind" fn ldexp(state: *mut ffi::lua_State) -> c_int {
    // SAFETY: The second argument is there once it has been checked, the frame has room for one more value,
    // and this is a wrapper.
    unsafe {
        let exponent = number::truncate(ffi::luaL_checknumber(state, 2)) as i32;
        ffi::lua_pushnumber(state, exponent.into());
        ffi::lua_replace(state, 2);
        call_wrapped(state)
    }
}
