//! `math.random`. Luau's own takes only 32 bits of a seed or of a bound.
//!
//! For any that fit in those, this gives the same numbers as Luau's, since a script may rely on a seed.

use std::cell::RefCell;

use mlua::{Error, Lua, Result, Table};
use oorandom::Rand32;

use super::Arguments;

/// Which of PCG's sequences Luau uses.
const STREAM: u64 = 52;

thread_local! {
    static GENERATOR: RefCell<Rand32> = RefCell::new(Rand32::new_inc(0, STREAM));
}

pub fn library(lua: &Lua) -> Result<Table> {
    Ok(functions!(of_numbers, lua, "random" => random, "randomseed" => randomseed))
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
    GENERATOR.with_borrow_mut(|generator| {
        (0..words).map(|word| u128::from(generator.rand_u32()) << (32 * word)).sum()
    })
}

fn random(_: &Lua, arguments: &Arguments) -> Result<f64> {
    let (low, high) = match arguments.values.len() {
        0 => return Ok((draw(2) as f64 / 2f64.powi(64)).min(1f64.next_down())),
        1 => (1, arguments.integer(0)?),
        2 => (arguments.integer(0)?, arguments.integer(1)?),
        _ => return Err(Error::runtime("wrong number of arguments")),
    };
    if low > high {
        return Err(arguments.bad(arguments.values.len() - 1, "interval is empty"));
    }
    let choices = (high - low + 1) as u128;
    let words = if choices <= 1 << 32 { 1 } else { 2 };
    Ok((low + ((choices * draw(words)) >> (32 * words)) as i64) as f64)
}
