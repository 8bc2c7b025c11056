//! Numbers to and from text, as C does it, and paid for.

use mlua::Result;
use tallyport_model::collections::sorted_set::Score;

use crate::meter;

/// What `strtod` makes of all of this text, apart from spaces around it.
pub fn parse(text: &[u8]) -> Result<Option<f64>> {
    // Many digits may need arithmetic on long numbers.
    meter::charge(if text.len() > 19 { 500 + text.len() } else { 5 })?;
    Ok(match text.trim_ascii() {
        [b'0', b'x' | b'X', digits @ ..] if let Some(whole) = parse_digits(digits, 16) => {
            Some(whole)
        }
        hex @ ([b'0', b'x' | b'X', ..] | [b'+' | b'-', b'0', b'x' | b'X', ..]) => {
            meter::charge(20)?;
            Score::parse_bound(hex).map(Score::number)
        }
        decimal => str::from_utf8(decimal).ok().and_then(|it| it.parse().ok()),
    })
}

/// One or more digits in this base.
pub fn parse_digits(digits: &[u8], base: u32) -> Option<f64> {
    let add = |sum: f64, digit: &u8| {
        Some(sum * f64::from(base) + f64::from(char::from(*digit).to_digit(base)?))
    };
    digits.iter().try_fold(0.0, add).filter(|_| !digits.is_empty())
}

/// `%.*g`, with at least 14 digits.
pub fn spell(number: f64, digits: i32) -> Result<String> {
    fn trimmed(text: &str) -> &str {
        if text.contains('.') { text.trim_end_matches('0').trim_end_matches('.') } else { text }
    }
    if (number as i64 as f64).to_bits() == number.to_bits() && number.abs() < 1e14 {
        return meter::charge(5).map(|()| itoa::Buffer::new().format(number as i64).into());
    }
    // The exact digits of a very large or small number take long.
    meter::charge(80 + (number.abs().log2().abs() as usize).min(1024))?;
    let scientific = format!("{number:.*e}", digits as usize - 1);
    let Some((mantissa, exponent)) = scientific.split_once('e') else {
        let sign = if number.is_nan() && number.is_sign_negative() { "-" } else { "" };
        return Ok(format!("{sign}{}", scientific.to_ascii_lowercase()));
    };
    Ok(match exponent.parse::<i32>().expect("an exponent is an integer") {
        exponent if (-4..digits).contains(&exponent) => {
            trimmed(&format!("{number:.*}", (digits - 1 - exponent) as usize)).into()
        }
        exponent => format!("{}e{exponent:+03}", trimmed(mantissa)),
    })
}

/// A cast to a 64-bit integer as x86 does it, which is what Redis's users have seen.
pub fn truncate(number: f64) -> i64 {
    if number.abs() < i64::MAX as f64 { number as i64 } else { i64::MIN }
}

/// It is small enough that a few can be added without overflow.
pub fn to_integer(number: f64) -> i64 {
    truncate(number).clamp(-1 << 53, 1 << 53)
}
