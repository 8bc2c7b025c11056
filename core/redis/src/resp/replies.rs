//! Writes replies in the connection's version of RESP, and holds them until they are sent.

use tallyport_model::{codec, step::PairsRef};

use super::short_strings;
use crate::{
    error::Error,
    limits::{
        BUFFER_BYTES, IDLE_BUFFER_BYTES,
        replies::{SMALL_WRITES_TO_SHRINK, STREAM_BYTES},
    },
};

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Protocol {
    #[default]
    Resp2 = 2,
    Resp3 = 3,
}

#[derive(Default)]
pub struct Replies {
    pub protocol: Protocol,
    pub audit: crate::audit::AuditTrail,
    /// Whether the connection is in a snapshot, so that its scans' cursors are marked.
    pub marks_cursors: bool,
    /// How many `OVERLOADED` and `UNAVAILABLE` errors have been written since this was last taken.
    pub refusals: u32,
    buffer: Vec<u8>,
    sent: usize,
    /// How many times in a row it has been emptied without having needed much of its room.
    small_writes: u8,
    /// What must be sent before the buffer.
    stream: Option<Box<Stream>>,
    /// After `CLIENT REPLY OFF`, how many of the unsent bytes are from before that.
    audible: Option<usize>,
    /// The replies that wait for the end of a block, if they are to.
    withheld: Option<Vec<u8>>,
}

/// A part of a reply that is too long to be written at once.
pub trait Source: Send {
    /// Appends its next few bytes, unless it has ended.
    fn write_next(&mut self, output: &mut Vec<u8>) -> bool;
}

struct Stream {
    /// What has been written and may be sent. No further command runs until the source has ended.
    ready: Vec<u8>,
    source: Box<dyn Source>,
    source_bytes: usize,
}

impl Replies {
    /// What can be sent now. More may follow when it has been.
    #[inline(always)]
    pub fn unsent(&self) -> &[u8] {
        &self.stream.as_ref().map_or(&self.buffer, |stream| &stream.ready)[self.sent..]
    }

    /// Adds what a source of so many bytes will write, as fast as it is sent.
    pub fn stream(&mut self, source: Box<dyn Source>, source_bytes: usize) {
        assert!(self.stream.is_none(), "a command ran in the middle of a stream");
        if self.is_muted() {
            return;
        }
        let ready = std::mem::take(&mut self.buffer);
        self.stream = Some(Box::new(Stream { ready, source, source_bytes }));
        self.refill();
    }

    fn refill(&mut self) {
        let Some(stream) = &mut self.stream else { return };
        if stream.ready.len() - self.sent >= BUFFER_BYTES {
            return;
        }
        stream.ready.drain(..std::mem::take(&mut self.sent));
        while stream.ready.len() < STREAM_BYTES {
            if !stream.source.write_next(&mut stream.ready) {
                stream.ready.append(&mut self.buffer);
                self.buffer = std::mem::take(&mut stream.ready);
                self.stream = None;
                return;
            }
        }
    }

    /// The part of its memory that a stream holds.
    pub fn stream_bytes(&self) -> usize {
        self.stream.as_ref().map_or(0, |stream| stream.ready.capacity() + stream.source_bytes)
    }

    pub fn mark_sent(&mut self, count: usize) {
        assert!(count <= self.unsent().len(), "more was sent than was there");
        self.sent += count;
        self.audible = self.audible.map(|audible| audible.saturating_sub(count));
        if self.stream.is_some() {
            return self.refill();
        }
        if self.sent == self.buffer.len() {
            self.buffer.clear();
            let sent = std::mem::take(&mut self.sent);
            if self.buffer.capacity() > IDLE_BUFFER_BYTES {
                self.review_room(sent);
            }
        } else if self.sent >= self.unsent().len() {
            self.buffer.drain(..std::mem::take(&mut self.sent));
        }
    }

    /// A busy connection keeps the room that its replies often need, so that they are not moved as they grow.
    fn review_room(&mut self, sent: usize) {
        self.small_writes = if sent > IDLE_BUFFER_BYTES / 2 { 0 } else { self.small_writes + 1 };
        if self.small_writes == SMALL_WRITES_TO_SHRINK || self.buffer.capacity() > BUFFER_BYTES {
            self.buffer.shrink_to(IDLE_BUFFER_BYTES);
            self.small_writes = 0;
        }
    }

    /// Removes what can be sent now, without copying it.
    pub fn take_unsent(&mut self) -> Vec<u8> {
        let ready = self.stream.as_mut().map_or(&mut self.buffer, |stream| &mut stream.ready);
        let mut unsent = std::mem::take(ready);
        unsent.drain(..std::mem::take(&mut self.sent));
        self.audible = self.audible.map(|_| 0);
        self.refill();
        unsent
    }

    /// From now on, [`Replies::drop_muted`] takes back whatever is written.
    pub fn mute(&mut self) {
        self.audible = self.audible.or(Some(self.unsent().len()));
    }

    pub fn unmute(&mut self) {
        self.drop_muted();
        self.audible = None;
    }

    pub fn even_if_muted(&mut self, write: impl FnOnce(&mut Replies)) {
        self.drop_muted();
        write(self);
        self.audible = self.audible.map(|_| self.unsent().len());
    }

    /// How much has been written behind a stream.
    pub fn stream_backlog(&self) -> usize {
        if self.stream.is_some() { self.buffer.len() } else { 0 }
    }

    pub fn is_muted(&self) -> bool {
        self.audible.is_some()
    }

    #[inline]
    pub fn drop_muted(&mut self) {
        if let Some(audible) = self.audible {
            self.buffer.truncate(self.sent + audible);
        }
    }

    pub fn shrink(&mut self) {
        self.buffer.shrink_to_fit();
    }

    /// Removes what was written since so many bytes were unsent, to be appended later.
    pub fn take_back(&mut self, unsent: usize) -> Vec<u8> {
        self.buffer.drain(self.sent + unsent..).as_slice().to_vec()
    }

    /// The same, but it adds them to others.
    pub fn move_back(&mut self, unsent: usize, others: &mut Vec<u8>) {
        others.extend_from_slice(self.buffer.drain(self.sent + unsent..).as_slice());
    }

    /// The same, but it puts them before the others.
    #[inline(never)]
    pub fn move_before(&mut self, unsent: usize, others: &mut Vec<u8>) {
        *others = [self.buffer.drain(self.sent + unsent..).as_slice(), others].concat();
    }

    /// Drops what was written since so many bytes were unsent if that is a nil, and says whether it was.
    pub fn take_back_nil(&mut self, unsent: usize) -> bool {
        let is_nil = matches!(&self.unsent()[unsent..], b"*-1\r\n" | b"$-1\r\n" | b"_\r\n");
        if is_nil {
            self.take_back(unsent);
        }
        is_nil
    }

    pub fn begin_withholding(&mut self) {
        self.withheld.get_or_insert_default();
    }

    /// If replies are being withheld, adds what was written since so many bytes were unsent, and returns
    /// the size of them all.
    #[inline]
    pub fn withhold(&mut self, unsent: usize) -> Option<usize> {
        let withheld = self.withheld.as_mut()?;
        withheld.extend(self.buffer.drain(self.sent + unsent..));
        Some(withheld.len())
    }

    /// Writes the replies that were withheld. It must come before any later command's reply.
    pub fn end_withholding(&mut self) {
        self.buffer.extend(self.withheld.take().unwrap_or_default());
    }

    #[inline]
    pub fn append(&mut self, replies: &[u8]) {
        self.buffer.extend_from_slice(replies);
    }

    pub fn memory(&self) -> usize {
        let withheld = self.withheld.as_ref().map_or(0, Vec::capacity);
        self.buffer.capacity() + self.stream_bytes() + withheld
    }

    pub fn reserve(&mut self, bytes: usize) {
        self.buffer.reserve(bytes);
    }

    #[inline]
    pub fn ok(&mut self) {
        self.append(b"+OK\r\n");
    }

    #[inline]
    pub fn status(&mut self, status: &'static str) {
        self.line(b'+', status.as_bytes());
    }

    /// An `OVERLOADED` error, whose text is known to have no line break.
    pub fn refusal(&mut self, error: &'static str) {
        self.refusals = self.refusals.saturating_add(1);
        self.line(b'-', error.as_bytes());
    }

    #[cold]
    pub fn error(&mut self, error: impl Into<Error>) {
        let error = error.into();
        self.audit.note_error(&error);
        let text = error.into_text();
        let is_refusal = text.starts_with("OVERLOADED") || text.starts_with("UNAVAILABLE");
        self.refusals = self.refusals.saturating_add(is_refusal.into());
        // A line break would let the rest of the text pass for another reply.
        self.line(b'-', text.replace(['\r', '\n'], " ").as_bytes());
    }

    #[inline]
    pub fn integer(&mut self, integer: i64) {
        self.number(b':', integer as usize);
    }

    /// Begins an array of two, of which the first is the integer that has so many digits in this word.
    #[inline(always)]
    pub fn pair_with_digits(&mut self, word: u64, count: u8) {
        let (count, start) = (usize::from(count.min(8)), self.buffer.len());
        let mut head = *b"*2\r\n:...........";
        head[5..13].copy_from_slice(&word.to_le_bytes());
        self.buffer.extend_from_slice(&head);
        self.buffer.truncate(start.wrapping_add(count + 7));
        *self.buffer.last_chunk_mut().expect("it has just been written") = *b"\r\n";
    }

    pub fn bulk(&mut self, bytes: impl AsRef<[u8]>) {
        self.put_bulk(bytes.as_ref());
    }

    #[inline(never)]
    fn put_bulk(&mut self, bytes: &[u8]) {
        self.number(b'$', bytes.len());
        self.buffer.extend_from_slice(bytes);
        self.buffer.extend_from_slice(b"\r\n");
    }

    pub fn bulk_or_nil(&mut self, bytes: Option<impl AsRef<[u8]>>) {
        match bytes {
            Some(bytes) => self.bulk(bytes),
            None => self.nil(),
        }
    }

    /// A floating-point number that has been spelled out.
    pub fn double(&mut self, text: &[u8]) {
        // A restored receipt may hold any bytes, and a line break would pass for another reply.
        match self.protocol {
            Protocol::Resp3 if text.iter().all(u8::is_ascii_graphic) => self.line(b',', text),
            _ => self.bulk(text),
        }
    }

    /// Text for people, which `redis-cli` shows unquoted.
    pub fn verbatim(&mut self, text: &str) {
        match self.protocol {
            Protocol::Resp2 => self.bulk(text),
            Protocol::Resp3 => {
                self.number(b'=', "txt:".len() + text.len());
                self.buffer.extend_from_slice(format!("txt:{text}\r\n").as_bytes());
            }
        }
    }

    pub fn nil(&mut self) {
        self.nil_of(b'$');
    }

    pub fn nil_array(&mut self) {
        self.nil_of(b'*');
    }

    /// To be followed by `length` replies.
    #[inline]
    pub fn array(&mut self, length: usize) {
        self.number(b'*', length);
    }

    /// To be followed by twice `pairs` replies.
    pub fn map(&mut self, pairs: usize) {
        match self.protocol {
            Protocol::Resp2 => self.array(2 * pairs),
            Protocol::Resp3 => self.number(b'%', pairs),
        }
    }

    /// To be followed by `length` replies.
    pub fn set(&mut self, length: usize) {
        self.number(if self.protocol == Protocol::Resp2 { b'*' } else { b'~' }, length);
    }

    /// To be followed by the `length` parts of a message that answers no command.
    pub fn push(&mut self, length: usize) {
        self.number(if self.protocol == Protocol::Resp2 { b'*' } else { b'>' }, length);
    }

    /// A set of flags.
    pub fn statuses(&mut self, statuses: &[&'static str]) {
        self.set(statuses.len());
        statuses.iter().for_each(|status| self.status(status));
    }

    /// One pair of a map.
    pub fn entry(&mut self, name: impl AsRef<[u8]>, value: impl AsRef<[u8]>) {
        self.bulk(name);
        self.bulk(value);
    }

    /// All the pairs of a map.
    #[inline(never)]
    pub fn entries(&mut self, pairs: PairsRef) {
        let (mut rest, mut piece) = (pairs.packed, [0; short_strings::PIECE_BYTES]);
        loop {
            match short_strings::write(&mut rest, &mut piece) {
                0 if let Some(text) = codec::take_bytes(&mut rest) => self.put_bulk(text),
                0 => return,
                written => self.buffer.extend_from_slice(&piece[2..][..written]),
            }
        }
    }

    fn nil_of(&mut self, kind: u8) {
        match self.protocol {
            Protocol::Resp2 => self.line(kind, b"-1"),
            Protocol::Resp3 => self.line(b'_', b""),
        }
    }

    /// Most counts and lengths are small, and not worth a call.
    #[inline(always)]
    fn number(&mut self, kind: u8, number: usize) {
        match number {
            ..10 => self.buffer.extend_from_slice(&[kind, b'0' + number as u8, b'\r', b'\n']),
            _ => self.long_number(kind, number as i64),
        }
    }

    #[inline(never)]
    fn long_number(&mut self, kind: u8, number: i64) {
        let Some((digits, count)) = short_strings::digits_of(number) else {
            return self.any_number(kind, number);
        };
        let (mut line, end) = ([kind; 16], self.buffer.len().wrapping_add(count + 3));
        line[1..9].copy_from_slice(&digits);
        self.buffer.extend_from_slice(&line);
        self.buffer.truncate(end);
        *self.buffer.last_chunk_mut().expect("it has just been written") = *b"\r\n";
    }

    #[inline(never)]
    fn any_number(&mut self, kind: u8, number: i64) {
        self.line(kind, itoa::Buffer::new().format(number).as_bytes());
    }

    #[inline]
    fn line(&mut self, kind: u8, text: &[u8]) {
        self.buffer.push(kind);
        self.buffer.extend_from_slice(text);
        self.buffer.extend_from_slice(b"\r\n");
    }
}
