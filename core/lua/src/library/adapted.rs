//! Luau's cheapest functions, made to take their arguments as Redis does.
//!
//! A wrapper in the prelude would double the work of a loop that calls one.

#![expect(unsafe_code, reason = "a safe wrapper would make each call several times as costly")]

use std::ffi::c_int;

use mlua::{Lua, Result, Table, ffi};

use crate::{
    number,
    stepping::{call_wrapped, wrap},
};

/// Puts each in the place of Luau's own.
pub fn install(lua: &Lua) -> Result<()> {
    let wrappers: [(_, _, ffi::lua_CFunction); _] = [
        ("string", c"len", of_text),
        ("string", c"byte", of_text),
        ("math", c"log", log),
        ("math", c"ldexp", ldexp),
    ];
    for (library, name, call) in wrappers {
        let library: Table = lua.globals().get(library)?;
        library.raw_set(name, wrap(lua, name, library.get(name)?, call)?)?;
    }
    Ok(())
}

/// A number that stands for the text is written with 14 digits.
unsafe extern "C-unwind" fn of_text(state: *mut ffi::lua_State) -> c_int {
    // SAFETY: The frame has room for one more value, the format has its number, and this is a wrapper.
    unsafe {
        if ffi::lua_type(state, 1) == ffi::LUA_TNUMBER {
            ffi::lua_pushfstring(state, c"%.14g".as_ptr(), ffi::lua_tonumber(state, 1));
            ffi::lua_replace(state, 1);
        }
        call_wrapped(state)
    }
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
