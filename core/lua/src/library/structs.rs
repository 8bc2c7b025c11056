//! `struct`: values to and from the layouts of C.

use super::{Arguments, Entry};
use crate::{
    number,
    value::Value,
    vm::{Result, Vm},
};

pub static LIBRARY: &[Entry] = &[native!("pack", pack), native!("unpack", unpack), native!("size", size)];

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Signed,
    Unsigned,
    Float,
    Padding,
    /// A string of the given size, where 0 means that of the value.
    Characters,
    /// A string that ends with a zero.
    Terminated,
}

/// The items of a format, read in order.
struct Layout<'f> {
    rest: &'f [u8],
    is_big_endian: bool,
    alignment: usize,
}

impl<'f> Layout<'f> {
    fn of(vm: &mut Vm<'f>, arguments: &Arguments<'f>) -> Result<Layout<'f>> {
        let rest = arguments.string(vm, 0)?;
        vm.charge(5 + 3 * rest.len())?;
        Ok(Layout { rest, is_big_endian: false, alignment: 1 })
    }

    fn number_or(&mut self, default: usize) -> usize {
        let length = self.rest.iter().take_while(|byte| byte.is_ascii_digit()).count();
        let digits = self.rest.split_off(..length).unwrap_or_default();
        number::parse_digits(digits, 10).map_or(default, |number| number as u32 as usize)
    }

    /// The next item's kind and size, and the offset at which it begins if the last one ended at `at`.
    fn next_item(&mut self, vm: &mut Vm, at: usize) -> Result<Option<(Kind, usize, usize)>> {
        while let Some(&letter) = self.rest.split_off_first() {
            let integer = if letter.is_ascii_lowercase() { Kind::Signed } else { Kind::Unsigned };
            let (kind, size) = match letter {
                b'b' | b'B' => (integer, 1),
                b'h' | b'H' => (integer, 2),
                b'l' | b'L' | b'T' => (integer, 8),
                b'i' | b'I' => match self.number_or(4) {
                    size @ 1..=8 => (integer, size),
                    size => return Err(vm.error(format!("integral size {size} is not from 1 to 8"))),
                },
                b'f' => (Kind::Float, 4),
                b'd' => (Kind::Float, 8),
                b'x' => (Kind::Padding, 1),
                b'c' => return Ok(Some((Kind::Characters, self.number_or(1), at))),
                b's' => return Ok(Some((Kind::Terminated, 0, at))),
                setting => {
                    self.configure(vm, setting)?;
                    continue;
                }
            };
            return Ok(Some((kind, size, at.next_multiple_of(size.min(self.alignment)))));
        }
        Ok(None)
    }

    fn configure(&mut self, vm: &mut Vm, setting: u8) -> Result {
        match setting {
            b' ' => {}
            b'<' | b'>' => self.is_big_endian = setting == b'>',
            b'!' => match self.number_or(8) {
                alignment if alignment.is_power_of_two() => self.alignment = alignment,
                other => return Err(vm.error(format!("alignment {other} is not a power of 2"))),
            },
            _ => return Err(vm.error(format!("invalid format option '{}'", char::from(setting)))),
        }
        Ok(())
    }

    /// Between the layout's order of bytes and little-endian order, either way.
    fn reorder(&self, bytes: &mut [u8]) {
        if self.is_big_endian {
            bytes.reverse();
        }
    }
}

fn pack<'a>(vm: &mut Vm<'a>, arguments: &Arguments<'a>) -> Result {
    let (mut layout, mut output, mut place) = (Layout::of(vm, arguments)?, Vec::new(), 0);
    while let Some((kind, size, at)) = layout.next_item(vm, output.len())? {
        output.resize(at, 0);
        place += usize::from(kind != Kind::Padding);
        match kind {
            Kind::Padding => output.push(0),
            Kind::Characters | Kind::Terminated => {
                let text = arguments.string(vm, place)?;
                let text = if size == 0 { Some(text) } else { text.get(..size) };
                let text = text.ok_or_else(|| arguments.bad(vm, place, "string too short"))?;
                vm.append(&mut output, text)?;
                output.extend((kind == Kind::Terminated).then_some(0));
            }
            _ => {
                let bits = match (kind, size, arguments.number(vm, place)?) {
                    (Kind::Float, 4, number) => (number as f32).to_bits().into(),
                    (Kind::Float, _, number) => number.to_bits(),
                    (.., number @ ..0.0) => number::truncate(number) as u64,
                    (.., number) => number as u64,
                };
                output.extend(&bits.to_le_bytes()[..size]);
                layout.reorder(&mut output[at..]);
            }
        }
    }
    vm.give_string(output)
}

fn unpack<'a>(vm: &mut Vm<'a>, arguments: &Arguments<'a>) -> Result {
    let (mut layout, data, base) = (Layout::of(vm, arguments)?, arguments.string(vm, 1)?, vm.stack.len());
    let Ok(mut end) = usize::try_from(arguments.integer_or(vm, 2, 1)? - 1) else {
        return Err(arguments.bad(vm, 2, "offset must be 1 or greater"));
    };
    while let Some((kind, size, at)) = layout.next_item(vm, end)? {
        let size = match (kind, size) {
            (Kind::Terminated, _) => {
                let length = memchr::memchr(0, data.get(at..).unwrap_or_default());
                vm.charge_scan(length.unwrap_or(data.len()))?;
                length.ok_or_else(|| vm.error("unfinished string in data"))?
            }
            (Kind::Characters, 0) => match (vm.stack.len() > base).then(|| vm.stack.pop()).flatten() {
                Some(Value::Number(size)) => size as u32 as usize,
                _ => return Err(vm.error("format 'c0' needs a previous size")),
            },
            _ => size,
        };
        let bytes = data.get(at..at + size).ok_or_else(|| arguments.bad(vm, 1, "data string too short"))?;
        end = at + size + usize::from(kind == Kind::Terminated);
        match kind {
            Kind::Padding => {}
            Kind::Characters | Kind::Terminated => vm.give(bytes)?,
            _ => {
                let mut word = [0; 8];
                word[..size].copy_from_slice(bytes);
                layout.reorder(&mut word[..size]);
                let (bits, spare) = (u64::from_le_bytes(word), 64 - 8 * size);
                vm.give(match (kind, size) {
                    (Kind::Float, 4) => f32::from_bits(bits as u32).into(),
                    (Kind::Float, _) => f64::from_bits(bits),
                    (Kind::Signed, _) => ((bits << spare) as i64 >> spare) as f64,
                    _ => bits as f64,
                })?;
            }
        }
    }
    vm.give(end + 1)
}

fn size<'a>(vm: &mut Vm<'a>, arguments: &Arguments<'a>) -> Result {
    let (mut layout, mut end) = (Layout::of(vm, arguments)?, 0);
    while let Some((_, size, at)) = layout.next_item(vm, end)? {
        if size == 0 {
            return Err(arguments.bad(vm, 0, "options 'c0' - 's' have undefined sizes"));
        }
        end = at + size;
    }
    vm.give(end)
}
