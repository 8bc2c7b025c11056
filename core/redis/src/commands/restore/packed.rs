//! The ways in which Redis packs things into one string: intsets, ziplists, listpacks and LZF.

use crate::error::Result;

pub const BAD_FORMAT: &str = "ERR Bad data format";
/// A ziplist or a listpack ends with this byte.
const END: u8 = 0xff;

/// Gives each item to a function, with integers in decimal.
pub type Unpack = fn(Input, &mut Push) -> Result;
type Push<'a> = dyn FnMut(&[u8]) -> Result + 'a;

/// The bytes that have yet to be read.
pub struct Input<'a>(pub &'a [u8]);

impl<'a> Input<'a> {
    pub fn take(&mut self, count: usize) -> Result<&'a [u8]> {
        Ok(self.0.split_off(..count).ok_or(BAD_FORMAT)?)
    }

    pub fn array<const N: usize>(&mut self) -> Result<[u8; N]> {
        Ok(self.take(N)?.try_into().expect("so many were taken"))
    }

    pub fn byte(&mut self) -> Result<u8> {
        self.array().map(|[byte]| byte)
    }

    /// A little-endian integer of one to eight bytes.
    pub fn signed(&mut self, width: usize) -> Result<i64> {
        let mut bytes = [0; 8];
        bytes[8 - width..].copy_from_slice(self.take(width)?);
        Ok(i64::from_le_bytes(bytes) >> (64 - 8 * width))
    }
}

fn require(holds: bool) -> Result {
    if holds { Ok(()) } else { Err(BAD_FORMAT.into()) }
}

fn push_integer(integer: i64, push: &mut Push) -> Result {
    push(itoa::Buffer::new().format(integer).as_bytes())
}

pub fn intset(mut input: Input, push: &mut Push) -> Result {
    let (width, count) = (input.signed(4)?, input.signed(4)?);
    require(matches!(width, 2 | 4 | 8) && width * count == input.0.len() as i64)?;
    (0..count).try_for_each(|_| push_integer(input.signed(width as usize)?, push))
}

/// Reads a size, `unused` more bytes of header, a count, the entries and their end.
fn entries(mut input: Input, unused: usize, mut entry: impl FnMut(&mut Input) -> Result) -> Result {
    require(input.0.len() as i64 == input.signed(4)?)?;
    input.take(unused)?;
    let (claimed, mut count) = (u16::from_le_bytes(input.array()?), 0);
    while !input.0.starts_with(&[END]) {
        entry(&mut input)?;
        count += 1;
    }
    // The greatest count stands for any.
    require(input.0.len() == 1 && (claimed == u16::MAX || usize::from(claimed) == count))
}

pub fn ziplist(input: Input, push: &mut Push) -> Result {
    entries(input, 4, |input| {
        // An entry begins with the length of the one before.
        if input.byte()? == 0xfe {
            input.take(4)?;
        }
        let length = match input.byte()? {
            first @ ..0x40 => first.into(),
            first @ 0x40..0x80 => u16::from_be_bytes([first & 0x3f, input.byte()?]).into(),
            0x80 => u32::from_be_bytes(input.array()?) as usize,
            0xfe => return push_integer(input.signed(1)?, push),
            0xc0 => return push_integer(input.signed(2)?, push),
            0xf0 => return push_integer(input.signed(3)?, push),
            0xd0 => return push_integer(input.signed(4)?, push),
            0xe0 => return push_integer(input.signed(8)?, push),
            first @ 0xf1..=0xfd => return push_integer((first - 0xf1).into(), push),
            _ => return Err(BAD_FORMAT.into()),
        };
        push(input.take(length)?)
    })
}

pub fn listpack(input: Input, push: &mut Push) -> Result {
    entries(input, 0, |input| {
        let before = input.0.len();
        match input.byte()? {
            first @ ..0x80 => push_integer(first.into(), push),
            first @ 0x80..0xc0 => push(input.take((first & 0x3f).into())?),
            first @ 0xc0..0xe0 => {
                push_integer((i16::from_be_bytes([first, input.byte()?]) << 3 >> 3).into(), push)
            }
            first @ 0xe0..0xf0 => {
                let length = u16::from_be_bytes([first & 0x0f, input.byte()?]);
                push(input.take(length.into())?)
            }
            0xf0 => {
                let length = u32::from_le_bytes(input.array()?);
                push(input.take(length as usize)?)
            }
            first @ 0xf1..=0xf4 => {
                push_integer(input.signed([2, 3, 4, 8][usize::from(first - 0xf1)])?, push)
            }
            _ => Err(BAD_FORMAT.into()),
        }?;
        // An entry ends with its own length, at seven bits to a byte. Just below a power of 128, some
        // releases begin that with a needless zero.
        let bytes = (before - input.0.len()).ilog2() as usize / 7 + 1;
        input.take(bytes + usize::from(input.0.starts_with(&[0]))).map(drop)
    })
}

/// Undoes LZF, which mixes runs of literal bytes with copies of earlier output.
pub fn inflate(mut input: Input, length: usize) -> Result<Vec<u8>> {
    let mut output = Vec::new();
    while let Ok(first) = input.byte() {
        let (code, low) = (usize::from(first >> 5), usize::from(first & 0x1f));
        if code == 0 {
            output.extend_from_slice(input.take(low + 1)?);
        } else {
            let more = if code == 7 { input.byte()?.into() } else { 0 };
            let distance = (low << 8 | usize::from(input.byte()?)) + 1;
            let from = output.len().checked_sub(distance).ok_or(BAD_FORMAT)?;
            let end = output.len() + code + more + 2;
            // A copy may overlap what it writes, and then repeats.
            while output.len() < end {
                output.extend_from_within(from..output.len().min(from + end - output.len()));
            }
        }
        require(output.len() <= length)?;
    }
    require(output.len() == length).map(|()| output)
}
