//! Some of Luau's functions, made to take their arguments as Redis does.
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
    let math: Table = lua.globals().get("math")?;
    let wrappers: [(_, ffi::lua_CFunction); _] = [(c"log", log), (c"ldexp", ldexp)];
    for (name, call) in wrappers {
        math.raw_set(name, wrap(lua, name, math.get(name)?, call)?)?;
    }
    Ok(())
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
