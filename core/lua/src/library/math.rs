//! `math`.

use std::f64::consts::PI;

use super::{Arguments, Entry};
use crate::{
    value::Value,
    vm::{Result, Vm},
};

macro_rules! of_one {
    ($name:literal, $function:expr) => {
        native!($name, |vm, arguments| {
            vm.charge(2)?;
            arguments.number(vm, 0).and_then(|number| vm.give($function(number)))
        })
    };
}

pub static LIBRARY: &[Entry] = &[
    of_one!("floor", f64::floor),
    of_one!("ceil", f64::ceil),
    of_one!("abs", f64::abs),
    of_one!("sqrt", f64::sqrt),
    of_one!("exp", f64::exp),
    of_one!("log", f64::ln),
    of_one!("log10", f64::log10),
    of_one!("sin", f64::sin),
    of_one!("cos", f64::cos),
    of_one!("tan", f64::tan),
    of_one!("asin", f64::asin),
    of_one!("acos", f64::acos),
    of_one!("atan", f64::atan),
    of_one!("sinh", f64::sinh),
    of_one!("cosh", f64::cosh),
    of_one!("tanh", f64::tanh),
    of_one!("deg", |radians: f64| radians / (PI / 180.0)),
    of_one!("rad", f64::to_radians),
    native!("min", |vm, arguments| extreme(vm, arguments, f64::lt)),
    native!("max", |vm, arguments| extreme(vm, arguments, f64::gt)),
    native!("pow", |vm, arguments| of_two(vm, arguments, f64::powf)),
    native!("atan2", |vm, arguments| of_two(vm, arguments, f64::atan2)),
    native!("fmod", fmod),
    native!("mod", fmod),
    native!("ldexp", |vm, arguments| of_two(vm, arguments, |number, by| scale(number, by as i32))),
    native!("frexp", frexp),
    native!("modf", modf),
    native!("random", random),
    native!("randomseed", |vm, arguments| arguments.integer(vm, 0).map(|it| vm.random.seed(it as u64))),
    ("pi", Value::Number(PI)),
    ("huge", Value::Number(f64::INFINITY)),
];

fn of_two(vm: &mut Vm, arguments: &Arguments, function: fn(f64, f64) -> f64) -> Result {
    vm.charge(2)?;
    let result = function(arguments.number(vm, 0)?, arguments.number(vm, 1)?);
    vm.give(result)
}

/// It takes a step for each bit of the quotient.
fn fmod(vm: &mut Vm, arguments: &Arguments) -> Result {
    let (a, b) = (arguments.number(vm, 0)?, arguments.number(vm, 1)?);
    vm.charge(((a / b).abs().log2() as usize).min(2048))?;
    vm.give(a % b)
}

fn extreme(vm: &mut Vm, arguments: &Arguments, is_better: fn(&f64, &f64) -> bool) -> Result {
    let mut best = arguments.number(vm, 0)?;
    for place in 1..arguments.len() {
        let other = arguments.number(vm, place)?;
        best = if is_better(&other, &best) { other } else { best };
    }
    vm.give(best)
}

/// Multiplies by a power of two, in halves so that the power itself stays in range.
fn scale(number: f64, exponent: i32) -> f64 {
    let exponent = exponent.clamp(-2046, 2046);
    number * f64::from(exponent / 2).exp2() * f64::from(exponent - exponent / 2).exp2()
}

fn frexp(vm: &mut Vm, arguments: &Arguments) -> Result {
    let number = arguments.number(vm, 0)?;
    let exponent_of = |normal: f64| (normal.to_bits() >> 52 & 0x7ff) as i32 - 1022;
    let exponent = match number {
        _ if number.is_normal() => exponent_of(number),
        _ if number.is_subnormal() => exponent_of(scale(number, 64)) - 64,
        _ => 0,
    };
    vm.give(scale(number, -exponent)).and_then(|()| vm.give(f64::from(exponent)))
}

fn modf(vm: &mut Vm, arguments: &Arguments) -> Result {
    let number = arguments.number(vm, 0)?;
    let fraction = if number.is_infinite() { 0.0 } else { number.fract() };
    vm.give(number.trunc()).and_then(|()| vm.give(fraction.copysign(number)))
}

fn random(vm: &mut Vm, arguments: &Arguments) -> Result {
    let (least, most) = match arguments.len() {
        0 => {
            let fraction = vm.random.f64();
            return vm.give(fraction);
        }
        1 => (1, arguments.integer(vm, 0)?),
        2 => (arguments.integer(vm, 0)?, arguments.integer(vm, 1)?),
        _ => return Err(vm.error("wrong number of arguments")),
    };
    if least > most {
        return Err(arguments.bad(vm, arguments.len() - 1, "interval is empty"));
    }
    let drawn = vm.random.i64(least..=most);
    vm.give(drawn as f64)
}
