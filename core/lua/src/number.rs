//! Numbers to and from text, as C does it.

/// What `strtod` makes of all of this text, apart from spaces around it.
pub fn parse(text: &[u8]) -> Option<f64> {
    let text = str::from_utf8(text).ok()?.trim_matches(|it| matches!(it, ' ' | '\t'..='\r'));
    let unsigned = text.strip_prefix(['-', '+']).unwrap_or(text);
    let Some(hex) = unsigned.strip_prefix("0x").or_else(|| unsigned.strip_prefix("0X")) else {
        return text.parse().ok();
    };
    let size = parse_digits(hex.as_bytes(), 16)?;
    Some(if text.starts_with('-') { -size } else { size })
}

/// One or more digits in a base of at most 36.
pub fn parse_digits(digits: &[u8], base: u32) -> Option<f64> {
    let add = |sum: f64, digit: &u8| {
        Some(sum * f64::from(base) + f64::from(char::from(*digit).to_digit(base)?))
    };
    digits.iter().try_fold(0.0, add).filter(|_| !digits.is_empty())
}

/// The work of writing a number with so many digits. Exact digits of a very large or small one take long.
pub fn work_to_write(number: f64, digits: usize) -> usize {
    let exponent = (number.to_bits() >> 52 & 0x7ff) as usize;
    let size = if number == 0.0 { 0 } else { exponent.abs_diff(1023) };
    50 + (digits + size / 3) * (1 + size / 64) * if digits > 17 { 4 } else { 1 }
}

fn special(number: f64) -> Option<String> {
    let sign = if number.is_sign_negative() { "-" } else { "" };
    (!number.is_finite()).then(|| format!("{sign}{}", if number.is_nan() { "nan" } else { "inf" }))
}

/// `%.*f`.
pub fn fixed(number: f64, decimals: usize) -> String {
    special(number).unwrap_or_else(|| format!("{number:.decimals$}"))
}

fn mantissa_and_exponent(number: f64, decimals: usize) -> (String, i32) {
    let mut text = format!("{number:.decimals$e}");
    let place = text.rfind('e').expect("a finite number has an exponent");
    let exponent = text[place + 1..].parse().expect("an exponent is an integer");
    text.truncate(place);
    (text, exponent)
}

/// `%.*e`.
pub fn scientific(number: f64, decimals: usize) -> String {
    special(number).unwrap_or_else(|| {
        let (mantissa, exponent) = mantissa_and_exponent(number, decimals);
        format!("{mantissa}e{exponent:+03}")
    })
}

/// `%.*g`.
pub fn general(number: f64, digits: usize) -> String {
    fn trimmed(text: &str) -> &str {
        if text.contains('.') { text.trim_end_matches('0').trim_end_matches('.') } else { text }
    }
    special(number).unwrap_or_else(|| {
        let digits = digits.max(1) as i32;
        match mantissa_and_exponent(number, digits as usize - 1) {
            (_, exponent) if (-4..digits).contains(&exponent) => {
                trimmed(&fixed(number, (digits - 1 - exponent) as usize)).to_owned()
            }
            (mantissa, exponent) => format!("{}e{exponent:+03}", trimmed(&mantissa)),
        }
    })
}

/// A cast to a 64-bit integer as x86 does it, which is what Redis's users have seen.
#[inline]
pub fn truncate(number: f64) -> i64 {
    if number.abs() < i64::MAX as f64 { number as i64 } else { i64::MIN }
}
