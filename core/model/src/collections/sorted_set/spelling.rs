//! Printing a score in little time, whatever its value.
//!
//! One request may list a million scores. The standard library takes a microsecond for 17 digits of an
//! ordinary fraction, and several for some others, while the worker's other requests wait.

use num_bigint::BigUint;

use crate::Blob;

/// Redis prints so many significant digits, which is enough to tell any two scores apart.
const DIGITS: i32 = 17;
/// The least number that has so many.
const LEAST: u64 = 10u64.pow(DIGITS as u32 - 1);

/// A number as C's `%.17g` prints it.
pub fn spell(number: f64) -> Blob {
    let whole = number as i64;
    if whole as f64 == number && number.abs() < 1e17 {
        return whole.into();
    }
    if !number.is_finite() {
        return number.to_string().as_str().into();
    }
    let (digits, exponent) = round(number.abs());
    let is_plain = (-4..DIGITS).contains(&exponent);
    let shift = if is_plain { exponent } else { 0 };
    let mut text = Vec::with_capacity(32);
    text.extend((number < 0.0).then_some(b'-'));
    let point = text.len() + 1 + shift.max(0) as usize;
    text.resize(text.len() + (-shift).max(0) as usize, b'0');
    text.extend_from_slice(&Blob::from(digits as i64));
    text.insert(point, b'.');
    let last = text[point + 1..].iter().rposition(|&digit| digit != b'0');
    text.truncate(last.map_or(point, |last| point + last + 2));
    if !is_plain {
        text.extend_from_slice(format!("e{exponent:+03}").as_bytes());
    }
    Blob::new(&text)
}

/// A positive number's significant digits, with a tie rounded to even, and the power of ten of the first.
fn round(number: f64) -> (u64, i32) {
    let mut exponent = number.log10().floor() as i32;
    loop {
        let (halves, is_exact) = halves(number, DIGITS - 1 - exponent);
        let rounds_up = halves % 2 == 1 && (!is_exact || halves % 4 == 3);
        match halves / 2 {
            ..LEAST => exponent -= 1,
            digits if digits >= 10 * LEAST => exponent += 1,
            digits if rounds_up && digits + 1 == 10 * LEAST => return (LEAST, exponent + 1),
            digits => return (digits + u64::from(rounds_up), exponent),
        }
    }
}

/// How many whole halves there are in the number times this power of ten, and whether nothing is left.
fn halves(number: f64, power: i32) -> (u64, bool) {
    let (biased, fraction) = ((number.to_bits() >> 52) as i32, number.to_bits() % (1 << 52));
    let significand = fraction | u64::from(biased > 0) << 52;
    let twos = biased.max(1) - 1075 + power + 1;
    let (up, down) = (twos.max(0) as u32, (-twos).max(0) as u32);
    if let fives @ 0..=32 = power {
        let product = (u128::from(significand) * 5u128.pow(fives as u32)) << up;
        return ((product >> down) as u64, product.trailing_zeros() >= down);
    }
    // With so many fives, or so few, the number is never halfway between two spellings.
    let (scaled, fives) =
        (BigUint::from(significand) << up, BigUint::from(5u8).pow(power.unsigned_abs()));
    let product = if power < 0 { scaled / fives } else { scaled * fives };
    (u64::try_from(product >> down).expect("the power is nearly right"), false)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn by_the_standard_library(number: f64) -> String {
        let trim = |decimal: &str| decimal.trim_end_matches('0').trim_end_matches('.').to_string();
        let scientific = format!("{number:.16e}");
        let (significand, exponent) = scientific.split_once('e').unwrap();
        match exponent.parse::<i32>().unwrap() {
            exponent @ -4..17 => trim(&format!("{number:.*}", (16 - exponent).max(1) as usize)),
            exponent => format!("{}e{exponent:+03}", trim(significand)),
        }
    }

    #[test]
    fn every_kind_of_number_is_spelled_as_the_standard_library_spells_it() {
        let mut random = fastrand::Rng::with_seed(1);
        let tens = (-323..309).map(|power| format!("1e{power}").parse::<f64>().unwrap());
        let mut numbers: Vec<_> =
            tens.chain((-1074..1024).map(|it| f64::from(it).exp2())).collect();
        for _ in 0..100_000 {
            // The second kind is often halfway between two spellings.
            numbers.push(f64::from_bits(random.u64(..)));
            numbers.push(
                (random.u64(..) >> random.u8(11..64)) as f64 / (1u64 << random.u8(..40)) as f64,
            );
        }
        let numbers = numbers.into_iter().flat_map(|it| [it.next_down(), it, -it.next_up()]);
        for number in numbers.filter(|it| it.is_finite() && *it != 0.0) {
            assert_eq!(spell(number), by_the_standard_library(number).as_str().into());
        }
    }
}
