//! `math.random`. Luau's own takes only 32 bits of a seed or of a bound.
//!
//! For any that fit in those, this gives the same numbers as Luau's, since a script may rely on a seed.

use std::{cell::RefCell, ffi::c_int};

use mlua::{Function, Lua, Result, Table, ffi};
use oorandom::Rand32;

use super::{Arguments, chance};
use crate::number;

/// Which of PCG's sequences Luau uses.
const STREAM: u64 = 52;

thread_local! {
    static GENERATOR: RefCell<Rand32> = RefCell::new(Rand32::new_inc(0, STREAM));
}

#[expect(unsafe_code, reason = "a safe function would make each roll several times as costly")]
pub fn library(lua: &Lua) -> Result<Table> {
    let library = functions!(of_numbers, lua, "randomseed" => randomseed);
    // SAFETY: It keeps to Luau's rules for a function in C.
    library.raw_set("random", unsafe {
        lua.exec_raw::<Function>((), |state| {
            ffi::lua_pushcfunctiond(state, random, c"random".as_ptr())
        })
    }?)?;
    Ok(library)
}

pub fn seed(seed: u64) {
    GENERATOR.set(Rand32::new_inc(seed, STREAM));
}

/// A fraction is dropped, as in Redis.
fn randomseed(_: &Lua, arguments: &Arguments) -> Result<()> {
    let number = arguments.number(0)?;
    seed(if number.abs() < i64::MAX as f64 { number as i64 as u64 } else { number.to_bits() });
    Ok(())
}

/// So many words of 32 random bits, the lowest first.
fn draw(words: u32) -> u128 {
    chance::note();
    GENERATOR.with_borrow_mut(|generator| {
        (0..words).map(|word| u128::from(generator.rand_u32()) << (32 * word)).sum()
    })
}

fn between(low: i64, high: i64) -> i64 {
    let choices = (high - low + 1) as u128;
    let words = if choices <= 1 << 32 { 1 } else { 2 };
    low + ((choices * draw(words)) >> (32 * words)) as i64
}

#[expect(unsafe_code, reason = "a safe function would make each roll several times as costly")]
unsafe extern "C-unwind" fn random(state: *mut ffi::lua_State) -> c_int {
    // SAFETY: Every index is within the frame, which has room for a result, and each `%d` has its number.
    unsafe {
        let bound = |place| number::to_integer(ffi::luaL_checknumber(state, place));
        let count = ffi::lua_gettop(state);
        let bounds = match count {
            0 => None,
            1 => Some((1, bound(1))),
            2 => Some((bound(1), bound(2))),
            _ => ffi::luaL_error(state, c"wrong number of arguments".as_ptr()),
        };
        let number = match bounds {
            None => (draw(2) as f64 / 2f64.powi(64)).min(1f64.next_down()),
            Some((low, high)) if low <= high => between(low, high) as f64,
            _ => ffi::luaL_error(
                state,
                c"bad argument #%d to 'random' (interval is empty)".as_ptr(),
                count,
            ),
        };
        ffi::lua_pushnumber(state, number);
    }
    1
}
