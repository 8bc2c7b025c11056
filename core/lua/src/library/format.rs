//! `string.format`.

use super::Arguments;
use crate::{
    number,
    vm::{Result, Vm},
};

/// What comes between a `%` and its letter.
struct Style<'f> {
    flags: &'f [u8],
    width: usize,
    precision: Option<usize>,
}

impl<'f> Style<'f> {
    fn take(vm: &mut Vm, rest: &mut &'f [u8]) -> Result<Style<'f>> {
        let flags = take_while(rest, 6, |byte| b"-+ #0".contains(byte));
        if flags.len() > 5 {
            return Err(vm.error("invalid format (repeated flags)"));
        }
        let number = |rest: &mut &[u8]| {
            number::parse_digits(take_while(rest, 2, u8::is_ascii_digit), 10).unwrap_or(0.0) as usize
        };
        let width = number(rest);
        let has_precision = !take_while(rest, 1, |&byte| byte == b'.').is_empty();
        let precision = has_precision.then(|| number(rest));
        if rest.first().is_some_and(u8::is_ascii_digit) {
            return Err(vm.error("invalid format (width or precision too long)"));
        }
        Ok(Style { flags, width, precision })
    }

    fn has(&self, flag: u8) -> bool {
        self.flags.contains(&flag)
    }

    fn sign(&self, is_negative: bool) -> &'static str {
        match () {
            () if is_negative => "-",
            () if self.has(b'+') => "+",
            () if self.has(b' ') => " ",
            () => "",
        }
    }

    /// Zeros go between the prefix and the body, and spaces outside both.
    fn pad(&self, prefix: &str, body: &[u8], allows_zeros: bool, output: &mut Vec<u8>) {
        let missing = self.width.saturating_sub(prefix.len() + body.len());
        let [before, zeros, after] = match () {
            () if self.has(b'-') => [0, 0, missing],
            () if self.has(b'0') && allows_zeros => [0, missing, 0],
            () => [missing, 0, 0],
        };
        output.resize(output.len() + before, b' ');
        output.extend(prefix.as_bytes());
        output.resize(output.len() + zeros, b'0');
        output.extend(body);
        output.resize(output.len() + after, b' ');
    }

    fn integer(&self, letter: u8, number: f64, output: &mut Vec<u8>) {
        let signed = number::truncate(number);
        let unsigned = if number < 0.0 { signed as u64 } else { number as u64 };
        let marked = |mark| if self.has(b'#') && unsigned != 0 { mark } else { "" };
        let least = self.precision.unwrap_or(1);
        let (prefix, digits) = match letter {
            b'o' => (marked("0"), format!("{unsigned:0least$o}")),
            b'u' => ("", format!("{unsigned:0least$}")),
            b'x' => (marked("0x"), format!("{unsigned:0least$x}")),
            b'X' => (marked("0X"), format!("{unsigned:0least$X}")),
            _ => (self.sign(signed < 0), format!("{:0least$}", signed.unsigned_abs())),
        };
        let digits = if least == 0 && digits == "0" { "" } else { &digits };
        self.pad(prefix, digits.as_bytes(), self.precision.is_none(), output);
    }

    fn float(&self, letter: u8, number: f64, output: &mut Vec<u8>) {
        let write = match letter {
            b'f' => number::fixed,
            b'e' | b'E' => number::scientific,
            _ => number::general,
        };
        let mut body = write(number.abs(), self.precision.unwrap_or(6));
        if letter.is_ascii_uppercase() {
            body.make_ascii_uppercase();
        }
        self.pad(self.sign(number.is_sign_negative()), body.as_bytes(), number.is_finite(), output);
    }
}

fn take_while<'f>(rest: &mut &'f [u8], most: usize, test: impl Fn(&u8) -> bool) -> &'f [u8] {
    let length = rest.iter().take(most).take_while(|byte| test(byte)).count();
    rest.split_off(..length).unwrap_or_default()
}

fn quote(text: &[u8], output: &mut Vec<u8>) {
    output.push(b'"');
    for &byte in text {
        match byte {
            b'"' | b'\\' | b'\n' => output.extend([b'\\', byte]),
            b'\r' => output.extend(b"\\r"),
            0 => output.extend(b"\\000"),
            _ => output.push(byte),
        }
    }
    output.push(b'"');
}

pub fn format<'a>(vm: &mut Vm<'a>, arguments: &Arguments<'a>) -> Result {
    let (mut rest, mut output, mut place) = (arguments.string(vm, 0)?, Vec::new(), 0);
    vm.charge(8 + rest.len() / 2)?;
    while let Some(&byte) = rest.split_off_first() {
        if byte != b'%' || !take_while(&mut rest, 1, |&next| next == b'%').is_empty() {
            output.push(byte);
            continue;
        }
        place += 1;
        if place >= arguments.len() {
            return Err(arguments.bad(vm, place, "no value"));
        }
        let style = Style::take(vm, &mut rest)?;
        vm.charge(15 + style.width / 8 + style.precision.unwrap_or(0) / 2)?;
        match rest.split_off_first().copied().unwrap_or(0) {
            b'c' => style.pad("", &[arguments.integer(vm, place)? as u8], false, &mut output),
            letter @ (b'd' | b'i' | b'o' | b'u' | b'x' | b'X') => {
                style.integer(letter, arguments.number(vm, place)?, &mut output);
            }
            letter @ (b'e' | b'E' | b'f' | b'g' | b'G') => {
                let number = arguments.number(vm, place)?;
                vm.charge(number::work_to_write(number, style.precision.unwrap_or(6)))?;
                style.float(letter, number, &mut output);
            }
            b'q' => {
                let text = arguments.string(vm, place)?;
                vm.charge(text.len() / 2)?;
                quote(text, &mut output);
            }
            b's' => {
                let text = arguments.string(vm, place)?;
                let text = &text[..text.len().min(style.precision.unwrap_or(usize::MAX))];
                vm.allocate(text.len())?;
                style.pad("", text, false, &mut output);
            }
            other => return Err(vm.error(format!("invalid option '%{}' to 'format'", char::from(other)))),
        }
    }
    vm.give_string(output)
}
