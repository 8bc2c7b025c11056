//! `struct`: values to and from the layouts of C.

use mlua::{Error, Lua, LuaString, MultiValue, Result, Table, Value};

use super::{Arguments, WORK_PER_VALUE};
use crate::{meter, number};

pub fn library(lua: &Lua) -> Result<Table> {
    Ok(functions!(lua, "pack" => pack, "unpack" => unpack, "size" => size))
}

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
    fn of(rest: &'f [u8]) -> Result<Layout<'f>> {
        meter::charge(WORK_PER_VALUE * rest.len())?;
        Ok(Layout { rest, is_big_endian: false, alignment: 1 })
    }

    fn number_or(&mut self, default: usize) -> usize {
        let length = self.rest.iter().take_while(|byte| byte.is_ascii_digit()).count();
        let digits = self.rest.split_off(..length).unwrap_or_default();
        number::parse_digits(digits, 10).map_or(default, |number| number as u32 as usize)
    }

    /// The next item's kind and size, and the offset at which it begins if the last one ended at `at`.
    fn next_item(&mut self, at: usize) -> Result<Option<(Kind, usize, usize)>> {
        while let Some(&letter) = self.rest.split_off_first() {
            let integer = if letter.is_ascii_lowercase() { Kind::Signed } else { Kind::Unsigned };
            let (kind, size) = match letter {
                b'b' | b'B' => (integer, 1),
                b'h' | b'H' => (integer, 2),
                b'l' | b'L' | b'T' => (integer, 8),
                b'i' | b'I' => match self.number_or(4) {
                    size @ 1..=8 => (integer, size),
                    size => {
                        return Err(Error::runtime(format!(
                            "integral size {size} is not from 1 to 8"
                        )));
                    }
                },
                b'f' => (Kind::Float, 4),
                b'd' => (Kind::Float, 8),
                b'x' => (Kind::Padding, 1),
                b'c' => return Ok(Some((Kind::Characters, self.number_or(1), at))),
                b's' => return Ok(Some((Kind::Terminated, 0, at))),
                setting => {
                    self.configure(setting)?;
                    continue;
                }
            };
            return Ok(Some((kind, size, at.next_multiple_of(size.min(self.alignment)))));
        }
        Ok(None)
    }

    fn configure(&mut self, setting: u8) -> Result<()> {
        match setting {
            b' ' => {}
            b'<' | b'>' => self.is_big_endian = setting == b'>',
            b'!' => match self.number_or(8) {
                alignment if alignment.is_power_of_two() => self.alignment = alignment,
                other => {
                    return Err(Error::runtime(format!("alignment {other} is not a power of 2")));
                }
            },
            _ => {
                return Err(Error::runtime(format!(
                    "invalid format option '{}'",
                    char::from(setting)
                )));
            }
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

fn pack(lua: &Lua, arguments: &Arguments) -> Result<LuaString> {
    let format = arguments.string(lua, 0)?.as_bytes();
    let (mut layout, mut output, mut place) = (Layout::of(&format)?, Vec::new(), 0);
    while let Some((kind, size, at)) = layout.next_item(output.len())? {
        output.resize(at, 0);
        place += usize::from(kind != Kind::Padding);
        match kind {
            Kind::Padding => output.push(0),
            Kind::Characters | Kind::Terminated => {
                let text = arguments.string(lua, place)?.as_bytes();
                let text = if size == 0 { Some(&*text) } else { text.get(..size) };
                let text = text.ok_or_else(|| arguments.bad(place, "string too short"))?;
                meter::append(&mut output, text)?;
                output.extend((kind == Kind::Terminated).then_some(0));
            }
            _ => {
                let bits = match (kind, size, arguments.number(place)?) {
                    (Kind::Float, 4, number) => (number as f32).to_bits().into(),
                    (Kind::Float, _, number) => number.to_bits(),
                    (.., number @ 0.0..) => (number as u128).try_into().unwrap_or(0),
                    (.., number) => number::truncate(number) as u64,
                };
                output.extend(&bits.to_le_bytes()[..size]);
                layout.reorder(&mut output[at..]);
            }
        }
    }
    super::new_string(lua, &output)
}

fn unpack(lua: &Lua, arguments: &Arguments) -> Result<MultiValue> {
    let (format, data) =
        (arguments.string(lua, 0)?.as_bytes(), arguments.string(lua, 1)?.as_bytes());
    let (mut layout, mut values) = (Layout::of(&format)?, MultiValue::new());
    let Ok(mut end) = usize::try_from(arguments.integer_or(2, 1)? - 1) else {
        return Err(arguments.bad(2, "offset must be 1 or greater"));
    };
    while let Some((kind, size, at)) = layout.next_item(end)? {
        let size = match (kind, size) {
            (Kind::Terminated, _) => {
                let length = memchr::memchr(0, data.get(at..).unwrap_or_default());
                meter::charge(length.unwrap_or(data.len()) / 32)?;
                length.ok_or_else(|| Error::runtime("unfinished string in data"))?
            }
            (Kind::Characters, 0) => match values.pop_back() {
                Some(Value::Number(size)) => size as u32 as usize,
                Some(Value::String(text)) if let Some(size) = number::parse(&text.as_bytes())? => {
                    size as u32 as usize
                }
                _ => return Err(Error::runtime("format 'c0' needs a previous size")),
            },
            _ => size,
        };
        let bytes =
            data.get(at..at + size).ok_or_else(|| arguments.bad(1, "data string too short"))?;
        end = at + size + usize::from(kind == Kind::Terminated);
        match kind {
            Kind::Padding => {}
            Kind::Characters | Kind::Terminated => {
                values.push_back(Value::String(lua.create_string(bytes)?))
            }
            _ => {
                let mut word = [0; 8];
                word[..size].copy_from_slice(bytes);
                layout.reorder(&mut word[..size]);
                let (bits, spare) = (u64::from_le_bytes(word), 64 - 8 * size);
                values.push_back(Value::Number(match (kind, size) {
                    (Kind::Float, 4) => f32::from_bits(bits as u32).into(),
                    (Kind::Float, _) => f64::from_bits(bits),
                    (Kind::Signed, _) => ((bits << spare) as i64 >> spare) as f64,
                    _ => bits as f64,
                }));
            }
        }
    }
    values.push_back(Value::Number((end + 1) as f64));
    Ok(values)
}

fn size(lua: &Lua, arguments: &Arguments) -> Result<usize> {
    let format = arguments.string(lua, 0)?.as_bytes();
    let (mut layout, mut end) = (Layout::of(&format)?, 0);
    while let Some((_, size, at)) = layout.next_item(end)? {
        if size == 0 {
            return Err(arguments.bad(0, "options 'c0' - 's' have undefined sizes"));
        }
        end = at + size;
    }
    Ok(end)
}
