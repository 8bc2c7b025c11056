//! The bytes of a file of rows.
//!
//! ```text
//! file    MAGIC  frame(where it resumes)  frame(rows)...  frame()  frame(where the next resumes)
//! frame   length  body  checksum
//! rows    for each: how much of the name before it shares, the rest of its name, and its value
//! ```
//!
//! Each checksum covers the one before, so a frame that is lost, repeated or another file's is noticed.

use std::io::{self, Read, Write};

use tallyport_model::{Blob, codec, rows::MAX_ENTRY_BYTES};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const MAGIC: &[u8; 16] = b"tallyport rows 1";
/// A frame ends with the row that brings its whole names and its values to this size.
const PIECE_BYTES: usize = 1 << 20;
/// What each row counts for besides, since a reader keeps its place.
const ROW_BYTES: usize = 8;
/// No row is larger than a log entry.
const MOST_BYTES: usize = PIECE_BYTES + MAX_ENTRY_BYTES;

pub struct Writer<W> {
    file: W,
    checksum: u64,
    /// The bytes of rows in earlier frames.
    written: u64,
    body: Vec<u8>,
    /// What the body's rows come to when they are read, and the last one's name.
    expanded: usize,
    last: Vec<u8>,
}

impl<W: Write> Writer<W> {
    pub fn new(mut file: W, resumes: &Option<Blob>) -> io::Result<Writer<W>> {
        file.write_all(MAGIC)?;
        let (body, last) = (codec::encode(resumes), Vec::new());
        let mut writer = Writer { file, checksum: 0, written: 0, body, expanded: 0, last };
        writer.end_frame()?;
        Ok(Writer { written: 0, ..writer })
    }

    /// The bytes that its rows take so far.
    pub fn size(&self) -> u64 {
        self.written + self.body.len() as u64
    }

    /// The names must rise.
    pub fn push(&mut self, name: &[u8], value: &[u8]) -> io::Result<()> {
        let shared = name.iter().zip(&self.last).take_while(|(a, b)| a == b).count();
        codec::encode_into(&shared, &mut self.body);
        codec::put_bytes(&name[shared..], &mut self.body);
        codec::put_bytes(value, &mut self.body);
        self.last.truncate(shared);
        self.last.extend_from_slice(&name[shared..]);
        self.expanded += ROW_BYTES + name.len() + value.len();
        if self.expanded >= PIECE_BYTES { self.end_frame() } else { Ok(()) }
    }

    pub fn finish(mut self, next: &Option<Blob>) -> io::Result<W> {
        if !self.body.is_empty() {
            self.end_frame()?;
        }
        self.end_frame()?;
        codec::encode_into(next, &mut self.body);
        self.end_frame().map(|()| self.file)
    }

    fn end_frame(&mut self) -> io::Result<()> {
        self.checksum = xxh3_64_with_seed(&self.body, self.checksum);
        self.written += self.body.len() as u64;
        self.file.write_all(&(self.body.len() as u32).to_le_bytes())?;
        self.body.extend(self.checksum.to_le_bytes());
        self.file.write_all(&self.body)?;
        self.body.clear();
        self.last.clear();
        self.expanded = 0;
        Ok(())
    }
}

/// One frame's rows.
#[derive(Default)]
pub struct Piece {
    /// Each row's whole name and its value.
    bytes: Vec<u8>,
    lengths: Vec<[u32; 2]>,
    /// The last name that has been read into it, from any frame.
    last: Option<Vec<u8>>,
}

impl Piece {
    pub fn rows(&self) -> impl Iterator<Item = (&[u8], &[u8])> + Clone {
        let mut rest = &self.bytes[..];
        self.lengths.iter().map(move |lengths| {
            let mut take =
                |length: u32| rest.split_off(..length as usize).expect("it was put there");
            (take(lengths[0]), take(lengths[1]))
        })
    }

    /// Fails if a row is malformed, or does not come after all that it has held.
    fn fill(&mut self, mut body: &[u8]) -> Option<()> {
        self.bytes.clear();
        self.lengths.clear();
        while !body.is_empty() && self.bytes.len() + ROW_BYTES * self.lengths.len() < PIECE_BYTES {
            let shared: usize = codec::take(&mut body).ok()?;
            let (rest, value) = (codec::take_bytes(&mut body)?, codec::take_bytes(&mut body)?);
            let is_first = self.last.is_none();
            let name = self.last.get_or_insert_default();
            // mutant: imported_rows_rise
            (is_first && shared == 0 || rest > name.get(shared..)?).then_some(())?;
            name.truncate(shared);
            name.extend_from_slice(rest);
            self.bytes.extend_from_slice(name);
            self.bytes.extend_from_slice(value);
            self.lengths.push([name.len() as u32, value.len() as u32]);
        }
        body.is_empty().then_some(())
    }
}

pub struct Reader<R> {
    file: R,
    checksum: u64,
    body: Vec<u8>,
    /// Where the file resumes its range, unless it is the first.
    pub resumes: Option<Blob>,
    /// The same for the next file, once all rows have been read.
    pub next: Option<Blob>,
}

impl<R: Read> Reader<R> {
    pub fn open(mut file: R) -> io::Result<Reader<R>> {
        if take(&mut file)? != *MAGIC {
            return Err(invalid("it is not a file of rows that this release can read"));
        }
        let mut reader = Reader { file, checksum: 0, body: Vec::new(), resumes: None, next: None };
        reader.resumes = reader.name()?;
        Ok(reader)
    }

    /// Puts the next rows in `piece`, and returns whether there were any.
    pub fn read(&mut self, piece: &mut Piece) -> io::Result<bool> {
        self.frame()?;
        if self.body.is_empty() {
            self.next = self.name()?;
            return Ok(false);
        }
        piece.fill(&self.body).ok_or_else(|| invalid("its rows are malformed or out of order"))?;
        Ok(true)
    }

    fn name(&mut self) -> io::Result<Option<Blob>> {
        self.frame()?;
        codec::decode(&self.body).map_err(|_| invalid("it has a malformed name"))
    }

    fn frame(&mut self) -> io::Result<()> {
        let length = u32::from_le_bytes(take(&mut self.file)?) as usize;
        self.body.clear();
        (&mut self.file).take(length.min(MOST_BYTES) as u64).read_to_end(&mut self.body)?;
        self.checksum = xxh3_64_with_seed(&self.body, self.checksum);
        // mutant: row_file_checked
        if u64::from_le_bytes(take(&mut self.file)?) != self.checksum {
            return Err(invalid("it is damaged"));
        }
        Ok(())
    }
}

fn take<const N: usize>(file: &mut impl Read) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    file.read_exact(&mut bytes).map(|()| bytes).map_err(|error| match error.kind() {
        io::ErrorKind::UnexpectedEof => invalid("it is cut short or damaged"),
        _ => error,
    })
}

fn invalid(problem: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, problem)
}
