//! Matches Lua's patterns by backtracking. Every move is charged, so a slow pattern just runs out of work.

use smallvec::SmallVec;

use crate::{
    value::Value,
    vm::{Result, Vm},
};

const MAX_CAPTURES: usize = 32;

#[derive(Clone, Copy)]
enum Capture {
    Open(usize),
    Closed(usize, usize),
    Position(usize),
}

pub struct Matcher<'a> {
    text: &'a [u8],
    captures: SmallVec<[Capture; 4]>,
    /// Tests of single bytes that have yet to be paid for, since several make a unit of work.
    tests: usize,
}

/// Where a match ends, if there is one.
type Matched = Result<Option<usize>>;

fn is_in_class(byte: u8, class: u8) -> bool {
    let is_member = match class.to_ascii_lowercase() {
        b'a' => byte.is_ascii_alphabetic(),
        b'c' => byte.is_ascii_control(),
        b'd' => byte.is_ascii_digit(),
        b'l' => byte.is_ascii_lowercase(),
        b'p' => byte.is_ascii_punctuation(),
        b's' => matches!(byte, b' ' | b'\t'..=b'\r'),
        b'u' => byte.is_ascii_uppercase(),
        b'w' => byte.is_ascii_alphanumeric(),
        b'x' => byte.is_ascii_hexdigit(),
        b'z' => byte == 0,
        _ => return byte == class,
    };
    is_member != class.is_ascii_uppercase()
}

/// `members` is what lies between a set's brackets.
fn is_in_set(byte: u8, mut members: &[u8]) -> bool {
    loop {
        let (is_member, length) = match *members {
            [] => return false,
            [b'%', class, ..] => (is_in_class(byte, class), 2),
            [low, b'-', high, ..] => ((low..=high).contains(&byte), 3),
            [member, ..] => (member == byte, 1),
        };
        if is_member {
            return true;
        }
        members = &members[length..];
    }
}

/// Divides a pattern after its first item, which matches one byte.
fn split_item<'p>(vm: &mut Vm, pattern: &'p [u8]) -> Result<(&'p [u8], &'p [u8])> {
    let length = match pattern {
        [b'%'] => return Err(vm.error("malformed pattern (ends with '%')")),
        [b'%', ..] => 2,
        [b'[', inside @ ..] => {
            let mut end = 1 + usize::from(inside.starts_with(b"^"));
            // The first member may be a `]`.
            loop {
                let member = pattern.get(end);
                end += if member == Some(&b'%') { 2 } else { 1 };
                if member.is_none() || pattern.get(end) == Some(&b']') {
                    break;
                }
            }
            vm.charge(end / 4)?;
            end + 1
        }
        _ => 1,
    };
    pattern.split_at_checked(length).ok_or_else(|| vm.error("malformed pattern (missing ']')"))
}

impl<'a> Matcher<'a> {
    pub fn new(text: &'a [u8]) -> Matcher<'a> {
        Matcher { text, captures: SmallVec::new(), tests: 0 }
    }

    /// Tries for a match that begins exactly here.
    pub fn match_at(&mut self, vm: &mut Vm, at: usize, pattern: &[u8]) -> Matched {
        self.captures.clear();
        self.rest(vm, at, pattern)
    }

    /// Gives the last match's captures, or else `whole` if there is one.
    pub fn give_captures(&self, vm: &mut Vm<'a>, whole: Option<&'a [u8]>) -> Result {
        let count = self.captures.len().max(whole.is_some().into());
        (0..count).try_for_each(|place| self.capture(vm, place, whole).and_then(|it| vm.give(it)))
    }

    /// A pattern without captures has its `whole` match as its first.
    pub fn capture(&self, vm: &mut Vm, place: usize, whole: Option<&'a [u8]>) -> Result<Value<'a>> {
        match (self.captures.get(place), whole) {
            (Some(&Capture::Closed(start, end)), _) => Ok(self.text[start..end].into()),
            (Some(&Capture::Position(at)), _) => Ok((at + 1).into()),
            (Some(Capture::Open(_)), _) => Err(vm.error("unfinished capture")),
            (None, Some(whole)) if place == 0 => Ok(whole.into()),
            (None, _) => Err(vm.error("invalid capture index")),
        }
    }

    #[inline]
    fn test(&mut self, vm: &mut Vm, item: &[u8], byte: u8) -> Result<bool> {
        self.tests += item.len();
        vm.charge(self.tests / 2)?;
        self.tests %= 2;
        Ok(match item {
            [b'.'] => true,
            [b'%', class] => is_in_class(byte, *class),
            [b'[', b'^', members @ .., _] => !is_in_set(byte, members),
            [b'[', members @ .., _] => is_in_set(byte, members),
            _ => item[0] == byte,
        })
    }

    #[inline]
    fn fits(&mut self, vm: &mut Vm, item: &[u8], at: usize) -> Result<bool> {
        self.text.get(at).map_or(Ok(false), |&byte| self.test(vm, item, byte))
    }

    fn rest(&mut self, vm: &mut Vm, at: usize, pattern: &[u8]) -> Matched {
        vm.charge(1)?;
        vm.nested(2, |vm| self.sequence(vm, at, pattern))
    }

    fn sequence(&mut self, vm: &mut Vm, mut at: usize, mut pattern: &[u8]) -> Matched {
        loop {
            vm.charge(1)?;
            let (next, rest) = match pattern {
                [] => return Ok(Some(at)),
                [b'$'] => return Ok(Some(at).filter(|&at| at == self.text.len())),
                [b'(', b')', rest @ ..] => return self.open(vm, Capture::Position(at), at, rest),
                [b'(', rest @ ..] => return self.open(vm, Capture::Open(at), at, rest),
                [b')', rest @ ..] => return self.close(vm, at, rest),
                [b'%', b'b', open, close, rest @ ..] => (self.balanced(vm, at, *open, *close)?, rest),
                [b'%', b'b', ..] => return Err(vm.error("unbalanced pattern")),
                [b'%', b'f', b'[', ..] => {
                    let (set, rest) = split_item(vm, &pattern[2..])?;
                    let [before, here] = [at.wrapping_sub(1), at].map(|it| *self.text.get(it).unwrap_or(&0));
                    let is_frontier = !self.test(vm, set, before)? && self.test(vm, set, here)?;
                    (is_frontier.then_some(at), rest)
                }
                [b'%', b'f', ..] => return Err(vm.error("missing '[' after '%f' in pattern")),
                [b'%', digit @ b'0'..=b'9', rest @ ..] => (self.repeated(vm, at, *digit)?, rest),
                _ => match split_item(vm, pattern)? {
                    (item, [b'*', rest @ ..]) => return self.longest(vm, at, item, 0..=usize::MAX, rest),
                    (item, [b'+', rest @ ..]) => return self.longest(vm, at, item, 1..=usize::MAX, rest),
                    (item, [b'?', rest @ ..]) => return self.longest(vm, at, item, 0..=1, rest),
                    (item, [b'-', rest @ ..]) => return self.shortest(vm, at, item, rest),
                    (item, rest) => (self.fits(vm, item, at)?.then_some(at + 1), rest),
                },
            };
            let Some(next) = next else { return Ok(None) };
            (at, pattern) = (next, rest);
        }
    }

    fn longest(
        &mut self,
        vm: &mut Vm,
        at: usize,
        item: &[u8],
        counts: std::ops::RangeInclusive<usize>,
        rest: &[u8],
    ) -> Matched {
        let mut most = 0;
        while most < *counts.end() && self.fits(vm, item, at + most)? {
            most += 1;
        }
        let mut tries = (*counts.start()..=most).rev();
        tries.find_map(|count| self.rest(vm, at + count, rest).transpose()).transpose()
    }

    fn shortest(&mut self, vm: &mut Vm, mut at: usize, item: &[u8], rest: &[u8]) -> Matched {
        loop {
            let end = self.rest(vm, at, rest)?;
            if end.is_some() || !self.fits(vm, item, at)? {
                return Ok(end);
            }
            at += 1;
        }
    }

    fn open(&mut self, vm: &mut Vm, capture: Capture, at: usize, rest: &[u8]) -> Matched {
        if self.captures.len() == MAX_CAPTURES {
            return Err(vm.error("too many captures"));
        }
        self.captures.push(capture);
        let end = self.rest(vm, at, rest)?;
        if end.is_none() {
            self.captures.pop();
        }
        Ok(end)
    }

    fn close(&mut self, vm: &mut Vm, at: usize, rest: &[u8]) -> Matched {
        let open = self.captures.iter().enumerate().rev().find_map(|(place, capture)| match capture {
            Capture::Open(start) => Some((place, *start)),
            _ => None,
        });
        let (place, start) = open.ok_or_else(|| vm.error("invalid pattern capture"))?;
        self.captures[place] = Capture::Closed(start, at);
        let end = self.rest(vm, at, rest)?;
        if end.is_none() {
            self.captures[place] = Capture::Open(start);
        }
        Ok(end)
    }

    fn balanced(&self, vm: &mut Vm, at: usize, open: u8, close: u8) -> Matched {
        if self.text.get(at) != Some(&open) {
            return Ok(None);
        }
        let mut depth = 1;
        for (place, &byte) in self.text.iter().enumerate().skip(at + 1) {
            vm.charge(place % 2)?;
            depth += if byte == close { -1 } else { i32::from(byte == open) };
            if depth == 0 {
                return Ok(Some(place + 1));
            }
        }
        Ok(None)
    }

    /// Matches again what an earlier capture did.
    fn repeated(&self, vm: &mut Vm, at: usize, digit: u8) -> Matched {
        match self.captures.get(usize::from(digit.wrapping_sub(b'1'))) {
            Some(&Capture::Closed(start, end)) => {
                vm.charge_scan(end - start)?;
                Ok(self.text[at..].starts_with(&self.text[start..end]).then_some(at + end - start))
            }
            Some(Capture::Position(_)) => Ok(None),
            _ => Err(vm.error("invalid capture index")),
        }
    }
}
