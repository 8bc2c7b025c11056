//! Finds commands in a stream of bytes.
//!
//! The parser resumes where it stopped, so it takes linear time however the bytes are split. It
//! holds only bytes that have arrived, whatever length they claim, and drops an oversized command
//! as it streams past, so that the connection outlives it.

use std::ops::Range;

use tallyport_model::Blob;

use super::{
    arguments::{Arguments, Size, integer},
    inline,
};
use crate::{
    error::Limit,
    limits::{
        IDLE_BUFFER_BYTES, LARGE_COMMAND_BYTES, MAX_INLINE_BYTES, MAX_REQUEST_BYTES,
        MAX_VALUE_BYTES,
        parser::{MAX_DIGITS, SHORT_COMMAND_BYTES},
    },
};

const _: () = assert!(SHORT_COMMAND_BYTES < crate::limits::MAX_ARGUMENTS);

pub enum Frame<'a> {
    /// A name and its arguments.
    Command(Arguments<'a>),
    /// A well-formed command that broke a limit. Only its name was kept, and its first argument if
    /// that is an integer, as the number of an `ASYNC` command is.
    Oversized { name: &'a [u8], number: Option<i64>, limit: Limit },
    /// Not RESP. Nothing after it can be trusted.
    Broken(&'static str),
}

#[derive(Clone, Copy, Default)]
enum State {
    #[default]
    Start,
    /// Looking for the end of an inline command.
    Line,
    /// Expecting `$length`, with `left` arguments to come.
    Length {
        left: usize,
    },
    /// Expecting the bytes of an argument, with `left` more after it.
    Body {
        length: usize,
        left: usize,
    },
    Complete {
        inline: bool,
    },
    Broken(&'static str),
}

#[derive(Default)]
pub struct Parser {
    buffer: Vec<u8>,
    /// Where the current command begins, or what is left of an oversized one.
    start: usize,
    cursor: usize,
    state: State,
    /// The arguments so far: relative to `start`, or for an inline command within `words`.
    spans: Vec<Range<usize>>,
    words: Vec<u8>,
    oversized: Option<(Blob, Option<i64>, Limit)>,
    starved: bool,
    /// The bytes of the large commands that were consumed since this was last taken.
    large_bytes: usize,
    /// The bytes of the blank lines and empty arrays that were skipped since this was last taken.
    skipped_bytes: usize,
}

impl Parser {
    pub fn receive(&mut self, bytes: &[u8]) {
        self.compact();
        self.buffer.extend_from_slice(bytes);
        self.starved &= bytes.is_empty();
    }

    /// The next frame, if all of it is here. It stays the next until it is consumed.
    #[inline]
    pub fn peek(&mut self) -> Option<Frame<'_>> {
        if let State::Start = self.state
            && self.cursor < self.buffer.len()
        {
            self.read_short_command();
        }
        if !matches!(self.state, State::Complete { .. }) {
            self.read_frame()?;
        }
        Some(match self.state {
            State::Broken(why) => Frame::Broken(why),
            state => self.frame(matches!(state, State::Complete { inline: true })),
        })
    }

    /// The next frame if it is a whole command, and how many bytes have arrived after it.
    #[inline(always)]
    pub fn peek_command(&mut self) -> Option<(Arguments<'_>, usize)> {
        if let State::Start = self.state {
            self.read_short_command();
        }
        if !matches!(self.state, State::Complete { .. }) {
            self.read_frame()?;
        }
        let State::Complete { inline } = self.state else { return None };
        let Frame::Command(words) = self.frame(inline) else { return None };
        Some((words, self.following().len()))
    }

    /// Begins a command that has from 1 to 99 words, and takes those of them that are short.
    #[inline(never)]
    fn read_short_command(&mut self) {
        if let Some((count @ 1.., rest)) = short_number(b'*', self.following()) {
            (self.start, self.cursor) = (self.cursor, self.buffer.len() - rest.len());
            self.state = self.read_short_arguments(count).unwrap_or(State::Length { left: count });
        }
    }

    /// Reads until the frame is complete or broken, unless it needs more bytes.
    #[inline(never)]
    fn read_frame(&mut self) -> Option<()> {
        loop {
            let next = match self.state {
                State::Complete { .. } | State::Broken(_) => return Some(()),
                State::Start => self.read_count(),
                State::Line => self.read_line(),
                State::Length { left } => {
                    self.read_short_arguments(left).or_else(|| self.read_length(left))
                }
                State::Body { length, left } => self.read_body(length, left),
            };
            let Some(next) = next else {
                self.starve();
                return None;
            };
            self.state = next;
        }
    }

    /// What has arrived after the frame that [`Parser::peek`] has just given.
    #[inline]
    pub fn following(&self) -> &[u8] {
        self.buffer.get(self.cursor..).unwrap_or_default()
    }

    #[inline(always)]
    pub fn consume(&mut self) {
        let size = self.cursor.saturating_sub(self.start);
        self.start = self.cursor;
        if size >= LARGE_COMMAND_BYTES.get() || self.oversized.is_some() {
            self.consume_large(size);
        }
        self.state = State::Start;
        self.spans.clear();
        self.words.clear();
    }

    #[cold]
    fn consume_large(&mut self, size: usize) {
        self.large_bytes += if self.oversized.take().is_none() { size } else { 0 };
        // The command has been copied, and the next may not be read for some time.
        self.compact();
        self.buffer.shrink_to(self.buffer.len() * 2);
    }

    /// If the current command is unfinished and known to be large: how many of its bytes are here,
    /// and how many more its current argument needs.
    pub fn large_command(&self) -> Option<(usize, usize)> {
        let missing = match self.state {
            // Input that has not been parsed may finish this command, and hold many others.
            // mutant: only_large_commands_shed
            _ if self.oversized.is_some() || !self.starved => return None,
            State::Body { length, .. } => (self.cursor + length).saturating_sub(self.buffer.len()),
            State::Length { .. } => 0,
            _ => return None,
        };
        (self.backlog() + missing >= LARGE_COMMAND_BYTES.get()).then_some((self.backlog(), missing))
    }

    /// The bytes that are waiting, and those that the unfinished argument has announced.
    pub fn announced_bytes(&self) -> usize {
        match self.state {
            State::Body { length, .. } => self.backlog().max(self.cursor - self.start + length),
            _ => self.backlog(),
        }
    }

    pub fn take_large_bytes(&mut self) -> usize {
        std::mem::take(&mut self.large_bytes).min(MAX_REQUEST_BYTES)
    }

    pub fn take_skipped_bytes(&mut self) -> usize {
        std::mem::take(&mut self.skipped_bytes)
    }

    /// The name of the unfinished command, or nothing if not even that is here.
    pub fn name(&self) -> &[u8] {
        self.word(0)
    }

    fn word(&self, index: usize) -> &[u8] {
        &self.buffer[self.start..][self.spans.get(index).cloned().unwrap_or_default()]
    }

    /// Whether nothing more can be parsed without more bytes.
    pub fn is_starved(&self) -> bool {
        self.starved
    }

    /// Bytes received and not yet consumed.
    pub fn backlog(&self) -> usize {
        self.buffer.len() - self.start
    }

    /// Gives back its spare room.
    pub fn shrink(&mut self) {
        self.drop_spent();
        self.buffer.shrink_to_fit();
        self.words.shrink_to_fit();
        self.spans.shrink_to_fit();
    }

    pub fn memory(&self) -> usize {
        self.buffer.capacity()
            + self.words.capacity()
            + self.spans.capacity() * size_of::<Range<usize>>()
    }

    #[inline(always)]
    fn frame(&self, inline: bool) -> Frame<'_> {
        if let Some((name, number, limit)) = &self.oversized {
            return Frame::Oversized { name, number: *number, limit: *limit };
        }
        let bytes = if inline { &self.words } else { &self.buffer[self.start..self.cursor] };
        Frame::Command(Arguments { bytes, spans: &self.spans })
    }

    // Each `read_` returns the next state, or nothing if it needs more bytes.

    fn read_count(&mut self) -> Option<State> {
        self.start = self.cursor;
        if *self.buffer.get(self.cursor)? != b'*' {
            return Some(State::Line);
        }
        Some(match self.read_number()? {
            Ok(..=0) => self.skip(),
            Ok(count) => State::Length { left: count as usize },
            Err(()) => State::Broken("invalid multibulk length"),
        })
    }

    /// Takes the next arguments in one loop, while each is whole and under 1,000 bytes, and the command is
    /// too small to break a limit. All else is left to the states below.
    #[inline(always)]
    fn read_short_arguments(&mut self, expected: usize) -> Option<State> {
        let command = self.buffer.get(self.start..).filter(|_| self.oversized.is_none())?;
        let command = &command[..command.len().min(SHORT_COMMAND_BYTES)];
        let last_head = command.len().checked_sub(8)?;
        // Each length is read together with the line break before it, which ends the last argument.
        let (mut end, mut left) = ((self.cursor - self.start).checked_sub(2)?, expected);
        while left > 0
            && end <= last_head
            && let Some(head) = command.get(end..).and_then(<[u8]>::first_chunk)
            && let Some((head_bytes, length)) = short_length(u64::from_le_bytes(*head))
        {
            let start = end.wrapping_add(head_bytes);
            (end, left) = (start.wrapping_add(length), left - 1);
            self.spans.push(start..end);
        }
        // mutant: short_argument_ends
        if left < expected && command.get(end..).and_then(<[u8]>::first_chunk) != Some(b"\r\n") {
            self.spans.pop();
            left += 1;
            end = self.spans.last().filter(|_| left < expected)?.end;
        }
        self.cursor = self.start.wrapping_add(end).wrapping_add(2);
        let next =
            if left == 0 { State::Complete { inline: false } } else { State::Length { left } };
        (left < expected).then_some(next)
    }

    fn read_length(&mut self, left: usize) -> Option<State> {
        if *self.buffer.get(self.cursor)? != b'$' {
            return Some(State::Broken("expected '$'"));
        }
        let Ok(length @ 0..) = self.read_number()? else {
            return Some(State::Broken("invalid bulk length"));
        };
        let length = length as usize;
        if self.oversized.is_none() {
            let so_far = Size { bytes: self.cursor - self.start, arguments: self.spans.len() };
            if length > MAX_VALUE_BYTES {
                self.refuse(Limit::Value);
            } else if let Err(limit) = so_far.plus(Size { bytes: length + 2, arguments: 1 }) {
                self.refuse(limit);
            }
        }
        Some(State::Body { length, left: left - 1 })
    }

    fn read_body(&mut self, length: usize, left: usize) -> Option<State> {
        if self.oversized.is_some() && length > 0 {
            let skipped = length.min(self.buffer.len() - self.cursor);
            self.cursor += skipped;
            return (skipped > 0).then_some(State::Body { length: length - skipped, left });
        }
        let end = self.cursor + length;
        if self.buffer.get(end..end + 2)? != b"\r\n" {
            return Some(State::Broken("a bulk string is longer than it claims"));
        }
        if self.oversized.is_none() {
            self.spans.push(self.cursor - self.start..end - self.start);
        }
        self.cursor = end + 2;
        Some(if left == 0 { State::Complete { inline: false } } else { State::Length { left } })
    }

    /// Reads `*12\r\n` or `$12\r\n`. It is short, so an incomplete one is simply read again.
    fn read_number(&mut self) -> Option<Result<i64, ()>> {
        let negative = *self.buffer.get(self.cursor + 1)? == b'-';
        let first = self.cursor + 1 + usize::from(negative);
        let (mut end, mut number) = (first, 0);
        while let digit @ b'0'..=b'9' = *self.buffer.get(end)? {
            if end - first == MAX_DIGITS {
                return Some(Err(()));
            }
            number = number * 10 + i64::from(digit - b'0');
            end += 1;
        }
        if end == first || self.buffer[end] != b'\r' || *self.buffer.get(end + 1)? != b'\n' {
            return Some(Err(()));
        }
        self.cursor = end + 2;
        Some(Ok(if negative { -number } else { number }))
    }

    fn read_line(&mut self) -> Option<State> {
        let horizon = self.buffer.len().min(self.start + MAX_INLINE_BYTES);
        let unseen = &self.buffer[self.cursor..horizon];
        let Some(newline) = unseen.iter().position(|&byte| byte == b'\n') else {
            self.cursor = horizon;
            let too_big = horizon - self.start == MAX_INLINE_BYTES;
            return too_big.then_some(State::Broken("too big inline request"));
        };
        self.cursor += newline + 1;
        let line = &self.buffer[self.start..self.cursor];
        Some(match inline::split(line, &mut self.words, &mut self.spans) {
            None => State::Broken("unbalanced quotes in request"),
            Some(()) if self.spans.is_empty() => self.skip(),
            Some(()) => State::Complete { inline: true },
        })
    }

    /// Passes over a command that has no words, and so gets no reply.
    fn skip(&mut self) -> State {
        self.skipped_bytes += self.cursor - self.start;
        State::Start
    }

    /// Drops the unfinished command, and the rest of it as it arrives.
    pub fn refuse(&mut self, limit: Limit) {
        self.oversized = Some((Blob::new(self.name()), integer(self.word(1)).ok(), limit));
        self.spans.clear();
    }

    /// Does what a peek would, if all the input has been consumed.
    #[inline]
    pub fn rest(&mut self) {
        if matches!(self.state, State::Start) && self.start == self.buffer.len() && !self.starved {
            self.buffer.clear();
            (self.start, self.cursor) = (0, 0);
            self.starve();
        }
    }

    /// Waits for more bytes, holding as little as possible meanwhile.
    fn starve(&mut self) {
        self.starved = true;
        if self.oversized.is_some() {
            self.start = self.cursor;
        }
        self.compact();
        if self.buffer.is_empty() {
            self.buffer.shrink_to(IDLE_BUFFER_BYTES);
            self.words.shrink_to(IDLE_BUFFER_BYTES);
            self.spans.shrink_to(IDLE_BUFFER_BYTES / size_of::<Range<usize>>());
        }
    }

    /// Drops spent bytes once they outnumber the rest, so that moving the rest is paid for.
    fn compact(&mut self) {
        if self.start > 0 && self.start >= self.backlog() {
            self.drop_spent();
        }
    }

    fn drop_spent(&mut self) {
        self.buffer.drain(..self.start);
        self.cursor -= std::mem::take(&mut self.start);
    }
}

/// If these eight bytes begin with a line break and a length of up to three digits, returns how many bytes
/// those take, and the length.
#[inline(always)]
fn short_length(head: u64) -> Option<(usize, usize)> {
    // Only the digits are left of a head that fits, and any other byte is rotated above them.
    let one = ((head ^ u64::from_le_bytes(*b"\r\n$0\r\n..")) << 16).rotate_right(40);
    if one <= 9 {
        return Some((6, one as usize));
    }
    let are_digits =
        |digits: u64, each: u64| (digits | digits.wrapping_add(6 * each)) & !(15 * each) == 0;
    let two = ((head ^ u64::from_le_bytes(*b"\r\n$00\r\n.")) << 8).rotate_right(32);
    if are_digits(two, 0x0101) {
        return Some((7, (10 * (two & 15) + (two >> 8 & 15)) as usize));
    }
    let three = (head ^ u64::from_le_bytes(*b"\r\n$000\r\n")).rotate_right(24);
    let length = 100 * (three & 15) + 10 * (three >> 8 & 15) + (three >> 16 & 15);
    are_digits(three, 0x01_0101).then_some((8, length as usize))
}

/// Takes a count or a length of one or two digits that follows this mark.
#[inline(always)]
fn short_number(mark: u8, bytes: &[u8]) -> Option<(usize, &[u8])> {
    let (head, after) = bytes.split_first_chunk()?;
    let (head, zero) = (u32::from_le_bytes(*head), u32::from_le_bytes([mark, b'0', b'\r', b'\n']));
    // Only the digit is left of a head that fits, and any other byte is rotated above it.
    if let number @ ..=9 = (head ^ zero).rotate_right(8) {
        return Some((number as usize, after));
    }
    let digits = head ^ u32::from_le_bytes([mark, b'0', b'0', b'\r']);
    let (tens, units) = ((digits & 0xff00_ffff).rotate_right(8), digits >> 16 & 0xff);
    let [b'\n', after @ ..] = after else { return None };
    (tens <= 9 && units <= 9).then(|| ((10 * tens + units) as usize, after))
}

#[test]
fn a_short_number_is_one_or_two_digits_between_its_mark_and_a_line_break() {
    for (text, place, byte) in ["$7\r\n\n", "$42\r\n"].into_iter().flat_map(|text| {
        (0..5).flat_map(move |place| (0..=255).map(move |byte| (text, place, byte)))
    }) {
        let mut bytes = text.as_bytes().to_vec();
        bytes[place] = byte;
        let expected = match bytes[..] {
            [b'$', units @ b'0'..=b'9', b'\r', b'\n', _] => Some((units - b'0', 1)),
            [b'$', tens @ b'0'..=b'9', units @ b'0'..=b'9', b'\r', b'\n'] => {
                Some((10 * (tens - b'0') + (units - b'0'), 0))
            }
            _ => None,
        };
        let found = short_number(b'$', &bytes).map(|(number, rest)| (number as u8, rest.len()));
        assert_eq!(found, expected, "{bytes:?}");
    }
}

#[test]
fn a_short_length_is_up_to_three_digits_between_two_line_breaks() {
    for text in [b"\r\n$7\r\nab", b"\r\n$42\r\na", b"\r\n$905\r\n"] {
        for (place, byte) in (0..8).flat_map(|place| (0..=255).map(move |byte| (place, byte))) {
            let mut head = *text;
            head[place] = byte;
            let digits = head[3..].iter().take_while(|it| it.is_ascii_digit()).count();
            let fits = head.starts_with(b"\r\n$") && head[3 + digits..].starts_with(b"\r\n");
            let length = str::from_utf8(&head[3..3 + digits]).unwrap().parse().ok();
            let expected = length.filter(|_| fits).map(|length| (5 + digits, length));
            assert_eq!(short_length(u64::from_le_bytes(head)), expected, "{head:?}");
        }
    }
}

#[test]
fn a_short_argument_must_end_where_it_claims_to() {
    let mut parser = Parser::default();
    parser.receive(b"*2\r\n$3\r\nGET\r\n$1\r\nabc\r\n");
    assert!(matches!(parser.peek(), Some(Frame::Broken(_))));
}
