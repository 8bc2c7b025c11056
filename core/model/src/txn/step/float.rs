//! The arithmetic of `INCRBYFLOAT` and `HINCRBYFLOAT`.
//!
//! Redis on x86 adds in a `long double`, which has 64 bits of precision, and prints 17 decimals. That
//! is done here in software, so that an intent gives the same sum on any leader's processor.

use num_bigint::{BigInt, BigUint};
use rustc_apfloat::{Float as _, Round, Status, ieee::X87DoubleExtended};

use super::Reason;
use crate::Blob;

/// Redis takes no longer text for a number.
const MAX_LENGTH: usize = (5 << 10) - 1;
const DECIMALS: usize = 17;
const ROUNDING: Round = Round::NearestTiesToEven;
/// The exponent of the lowest bit of the least number, with its sign reversed.
const LEAST_EXPONENT: u32 = 16_445;

/// A number, which may be infinite.
#[derive(Clone, Copy)]
pub struct Float(X87DoubleExtended);

impl Float {
    /// The number that these bytes spell, in decimal or hexadecimal, unless it is out of range.
    pub fn parse(text: &[u8]) -> Option<Float> {
        let text = str::from_utf8(text).ok().filter(|text| text.len() <= MAX_LENGTH)?;
        let unsigned = text.strip_prefix(['+', '-']).unwrap_or(text).to_ascii_lowercase();
        let magnitude = match &*unsigned {
            "inf" | "infinity" => X87DoubleExtended::INFINITY,
            hex if hex.starts_with("0x") => hexadecimal(hex).filter(|it| it.is_finite())?,
            digits => decimal(digits).filter(|it| it.is_finite())?,
        };
        Some(Float(if text.starts_with('-') { -magnitude } else { magnitude }))
    }

    /// Whether it was spelled `inf` or `infinity`.
    pub fn is_infinite(self) -> bool {
        self.0.is_infinite()
    }

    /// A finite number, rounded to [`DECIMALS`] places and without zeros at the end of those.
    fn print(self) -> String {
        let bits = self.0.to_bits();
        let (significand, exponent) = (bits as u64, (bits >> 64) as u32 & 0x7fff);
        let scaled = BigUint::from(u128::from(significand) * 10u128.pow(DECIMALS as u32));
        let units = match exponent.saturating_sub(1).overflowing_sub(LEAST_EXPONENT) {
            (up, false) => scaled << up,
            (down, true) => shift_to_nearest_even(scaled, down.wrapping_neg().into()),
        };
        let sign = if self.0.is_negative() && units.bits() > 0 { "-" } else { "" };
        let digits = format!("{units:0width$}", width = DECIMALS + 1);
        let (whole, fraction) = digits.split_at(digits.len() - DECIMALS);
        format!("{sign}{whole}.{}", fraction.trim_end_matches('0')).trim_end_matches('.').into()
    }
}

fn hexadecimal(text: &str) -> Option<X87DoubleExtended> {
    let exponent = if text.contains('p') { "" } else { "p0" };
    let parsed = X87DoubleExtended::from_str_r(&[text, exponent].concat(), ROUNDING).ok()?;
    (parsed.status == Status::OK || !parsed.value.is_zero()).then_some(parsed.value)
}

/// The library's own parser takes half a millisecond for `1e4931`, while a worker's other requests wait.
fn decimal(text: &str) -> Option<X87DoubleExtended> {
    // A `double` is spelled in the same ways.
    text.parse::<f64>().ok().filter(|_| !text.starts_with(['+', '-', 'n']))?;
    let (digits, exponent) = text.split_once('e').unwrap_or((text, "0"));
    let (whole, fraction) = digits.split_once('.').unwrap_or((digits, ""));
    let number: BigUint = [whole, fraction].concat().parse().ok()?;
    if number.bits() == 0 {
        return Some(X87DoubleExtended::ZERO);
    }
    let exponent = i32::from(exponent.parse::<i16>().ok()?) - fraction.len() as i32;
    if exponent.unsigned_abs() as usize > 2 * MAX_LENGTH {
        return None;
    }
    let power = BigUint::from(5u8).pow(exponent.unsigned_abs());
    let (above, below) = if exponent < 0 { (number, power) } else { (number * power, 1u8.into()) };
    // The quotient has about 100 bits, and its last one says whether anything was left over.
    let shift = 100 + below.bits() as i32 - above.bits() as i32;
    let (above, below) = (above << shift.max(0), below << (-shift).max(0));
    let quotient = &above / &below;
    let bits = u128::try_from(&quotient).ok()? | u128::from(quotient * below != above);
    let rounded = X87DoubleExtended::from_u128_r(bits, ROUNDING).value;
    Some(rounded.scalbn(exponent - shift)).filter(|it| !it.is_zero())
}

fn shift_to_nearest_even(number: BigUint, bits: u64) -> BigUint {
    let is_tie = number.trailing_zeros() == Some(bits - 1);
    let rounds_up = number.bit(bits - 1) && (!is_tie || number.bit(bits));
    (number >> bits) + u8::from(rounds_up)
}

/// The sum of two numbers. If both are plain integers it is exact, even where Redis would round it.
pub fn add(value: &[u8], amount: &[u8]) -> Result<Blob, Reason> {
    let term = |text| Float::parse(text).ok_or(Reason::NotFloat);
    let sum = (term(value)?.0 + term(amount)?.0).value;
    if !sum.is_finite() {
        return Err(Reason::Overflow);
    }
    let text = match (BigInt::parse_bytes(value, 10), BigInt::parse_bytes(amount, 10)) {
        (Some(value), Some(amount)) => (value + amount).to_string(),
        _ => Float(sum).print(),
    };
    Ok(text.as_str().into())
}

/// What a [`WriteOp::AddFloat`](super::WriteOp::AddFloat) told its client, and so must store. The
/// sum has no more decimals than its terms.
pub fn add_double(value: &[u8], amount: f64) -> Result<Blob, Reason> {
    let value: Option<f64> = str::from_utf8(value).ok().and_then(|text| text.parse().ok());
    let value = value.ok_or(Reason::NotFloat)?;
    let decimals = |term: f64| term.to_string().split_once('.').map_or(0, |(_, rest)| rest.len());
    let decimals = decimals(value).max(decimals(amount)).min(DECIMALS);
    let sum: f64 = format!("{:.decimals$}", value + amount).parse().expect("a printed number");
    // Adding zero turns -0 into 0.
    sum.is_finite().then(|| (sum + 0.0).to_string().as_str().into()).ok_or(Reason::Overflow)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sum(value: &str, amount: &str) -> Result<String, Reason> {
        add(value.as_bytes(), amount.as_bytes()).map(|it| String::from_utf8_lossy(&it).into())
    }

    #[test]
    fn whole_numbers_are_added_exactly() {
        for (value, amount, expected) in [
            ("9007199254740993", "1", "9007199254740994"),
            ("123456789012345678", "0", "123456789012345678"),
            ("123456789012345678", "0.0", "123456789012345678"),
            ("9223372036854775807", "-1e0", "9223372036854775806"),
            ("-9223372036854775807", "0.5", "-9223372036854775806.5"),
            ("123456789012345678901234567891", "+1", "123456789012345678901234567892"),
        ] {
            assert_eq!(sum(value, amount).as_deref(), Ok(expected));
        }
    }

    /// These are the answers of Redis 7.0.15 on x86-64.
    #[test]
    fn other_numbers_are_added_as_redis_adds_them() {
        for (value, amount, expected) in [
            ("0.1", "0.2", "0.3"),
            ("10.50", "0.1", "10.6"),
            ("5.0e3", "2.0E2", "5200"),
            ("1000.1", "0", "1000.09999999999999998"),
            ("0", "-1e-18", "0"),
            ("0", "0x1p-18", "0.00000381469726562"),
            ("0", "0x3p-18", "0.00001144409179688"),
            ("0x10", ".5", "16.5"),
            ("1.", "-1", "0"),
            ("0", "1e30", "1000000000000000000024696061952"),
        ] {
            assert_eq!(sum(value, amount).as_deref(), Ok(expected));
        }
        for bad in ["", " 1", "1 ", "1e", ".", "nan", "1_0", "0x", "--1", "1e5000", "1e-5000"] {
            assert_eq!(sum(bad, "1"), Err(Reason::NotFloat), "{bad:?}");
        }
        for (value, amount) in [("1", "inf"), ("-Infinity", "INF"), ("1e4932", "1e4932")] {
            assert_eq!(sum(value, amount), Err(Reason::Overflow));
        }
    }
}
