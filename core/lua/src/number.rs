//! Numbers to and from text, as C does it, and paid for.

mod coercion;

use std::io::Write;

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

/// A sign, `0.000`, and 17 digits, or those with a point and an exponent.
const MAX_TEXT_BYTES: usize = 24;

/// `%.*g`, with 14 to 17 digits.
pub fn spell(number: f64, digits: i32) -> Result<Text> {
    // The exact digits of a very large or small number take long.
    meter::charge(if is_short_integer(number) { 5 } else { 80 + exponent(number) })?;
    Ok(Text::of(number, digits))
}

fn is_short_integer(number: f64) -> bool {
    (number as i64 as f64).to_bits() == number.to_bits() && number.abs() < 1e14
}

/// The size of a number's binary exponent, or zero if it has no digits to work out.
fn exponent(number: f64) -> usize {
    if number.is_finite() && number != 0.0 { number.abs().log2().abs() as usize } else { 0 }
}

/// A number that has been spelt.
#[derive(Default)]
pub struct Text {
    bytes: [u8; MAX_TEXT_BYTES],
    length: usize,
}

impl Text {
    fn of(number: f64, digits: i32) -> Text {
        if is_short_integer(number) {
            return Text::join(&[itoa::Buffer::new().format(number as i64).as_bytes()]);
        }
        let sign: &[u8] = if number.is_sign_negative() { b"-" } else { b"" };
        if !number.is_finite() {
            return Text::join(&[sign, if number.is_nan() { b"nan" } else { b"inf" }]);
        }
        let (figures, exponent) = round(number.abs(), digits as usize);
        let figures = &figures[..digits as usize];
        let used = figures.iter().rposition(|&it| it != b'0').map_or(1, |last| last + 1);
        let with_point_after = |whole: usize, tail: &[u8]| {
            let (point, fraction): (&[u8], &[u8]) =
                if used > whole { (b".", &figures[whole..used]) } else { (b"", b"") };
            Text::join(&[sign, &figures[..whole], point, fraction, tail])
        };
        match exponent {
            -4..0 => Text::join(&[sign, &b"0.000"[..(1 - exponent) as usize], &figures[..used]]),
            0.. if exponent < digits => with_point_after(exponent as usize + 1, b""),
            _ => with_point_after(1, format!("e{exponent:+03}").as_bytes()),
        }
    }

    fn join(parts: &[&[u8]]) -> Text {
        let mut text = Text::default();
        for part in parts {
            text.bytes[text.length..][..part.len()].copy_from_slice(part);
            text.length += part.len();
        }
        text
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes[..self.length]
    }
}

/// So many digits of a finite number that is not negative, and the power of ten of the first.
fn round(number: f64, digits: usize) -> ([u8; MAX_TEXT_BYTES], i32) {
    let mut text = [b' '; MAX_TEXT_BYTES];
    write!(&mut text[..], "{number:.*e}", digits - 1).expect("17 digits and an exponent fit");
    let exponent =
        str::from_utf8(text[digits + 2..].trim_ascii()).ok().and_then(|it| it.parse().ok());
    text.copy_within(2.., 1);
    (text, exponent.expect("an exponent is an integer"))
}

/// A cast to a 64-bit integer as x86 does it, which is what Redis's users have seen.
pub fn truncate(number: f64) -> i64 {
    if number.abs() < i64::MAX as f64 { number as i64 } else { i64::MIN }
}

/// It is small enough that a few can be added without overflow.
pub fn to_integer(number: f64) -> i64 {
    truncate(number).clamp(-1 << 53, 1 << 53)
}
