//! A command's words, borrowed from the buffer that they arrived in.

use std::ops::{Index, Range};

use crate::{
    error::{Limit, NOT_INTEGER, Result},
    limits::{MAX_ARGUMENTS, MAX_REQUEST_BYTES},
};

#[derive(Clone, Copy)]
pub struct Arguments<'a> {
    pub(super) bytes: &'a [u8],
    pub(super) spans: &'a [Range<usize>],
}

impl<'a> Arguments<'a> {
    pub fn new(bytes: &'a [u8], spans: &'a [Range<usize>]) -> Arguments<'a> {
        Arguments { bytes, spans }
    }

    pub fn len(self) -> usize {
        self.spans.len()
    }

    pub fn is_empty(self) -> bool {
        self.spans.is_empty()
    }

    #[inline(always)]
    pub fn get(self, index: usize) -> Option<&'a [u8]> {
        self.spans.get(index).map(|span| &self.bytes[span.clone()])
    }

    /// Removes the first, and returns it.
    #[inline(always)]
    pub fn take_first(&mut self) -> Option<&'a [u8]> {
        self.spans.split_off_first().map(|span| &self.bytes[span.clone()])
    }

    /// All but the first `count`.
    pub fn skip(self, count: usize) -> Arguments<'a> {
        Arguments { spans: &self.spans[count..], ..self }
    }

    pub fn first(self, count: usize) -> Arguments<'a> {
        Arguments { spans: &self.spans[..count], ..self }
    }

    pub fn keep(self) -> KeptArguments {
        KeptArguments { bytes: self.bytes.into(), spans: self.spans.into() }
    }

    pub fn iter(self) -> impl ExactSizeIterator<Item = &'a [u8]> {
        self.spans.iter().map(move |span| &self.bytes[span.clone()])
    }

    /// Two at a time, or nothing if one would be left over.
    pub fn pairs(self) -> Option<impl Iterator<Item = (&'a [u8], &'a [u8])>> {
        let (pairs, []) = self.spans.as_chunks() else { return None };
        Some(pairs.iter().map(move |[a, b]| (&self.bytes[a.clone()], &self.bytes[b.clone()])))
    }

    /// The size of the whole command, whatever has been skipped.
    pub fn size(self) -> Size {
        Size { bytes: self.bytes.len(), arguments: self.len() }
    }
}

impl Index<usize> for Arguments<'_> {
    type Output = [u8];

    #[inline(always)]
    fn index(&self, index: usize) -> &[u8] {
        &self.bytes[self.spans[index].clone()]
    }
}

/// A copy that outlives the buffer.
pub struct KeptArguments {
    bytes: Box<[u8]>,
    spans: Box<[Range<usize>]>,
}

impl KeptArguments {
    pub fn borrow(&self) -> Arguments<'_> {
        Arguments { bytes: &self.bytes, spans: &self.spans }
    }
}

/// How much of one request's allowance some commands use.
#[derive(Debug, Clone, Copy, Default)]
pub struct Size {
    pub bytes: usize,
    pub arguments: usize,
}

impl Size {
    /// Both together, if they fit in one request.
    pub fn plus(self, more: Size) -> std::result::Result<Size, Limit> {
        let (bytes, arguments) = (self.bytes + more.bytes, self.arguments + more.arguments);
        if bytes > MAX_REQUEST_BYTES {
            Err(Limit::Request)
        } else if arguments > MAX_ARGUMENTS {
            Err(Limit::Arguments)
        } else {
            Ok(Size { bytes, arguments })
        }
    }
}

/// Whether an argument is this keyword, in any case.
#[inline]
pub fn is(argument: &[u8], keyword: &str) -> bool {
    argument.eq_ignore_ascii_case(keyword.as_bytes())
}

pub fn integer(argument: &[u8]) -> Result<i64> {
    tallyport_model::integer(argument).ok_or_else(|| NOT_INTEGER.into())
}

/// An integer that is not negative.
pub fn natural(argument: &[u8]) -> Option<u64> {
    integer(argument).ok()?.try_into().ok()
}
