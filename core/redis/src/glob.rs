//! Redis's patterns: `*`, `?`, `[a-c]`, `[^a]` and `\` to escape.
//!
//! Compiling takes time linear in the pattern, and matching takes time linear in the name. The stars
//! divide a pattern into segments, each of which stands for a fixed number of bytes. The first must
//! match at the name's start and the last at its end. Each segment between them is searched for once,
//! after the one before it, because its leftmost match leaves the most room for the rest.

use memchr::memmem::Finder;

use crate::{
    error::{Limit, Result},
    limits::{MAX_KEY_BYTES, MAX_SEARCHED_WILDCARD_BYTES},
};

/// One bit for each position in the inner segments that have wildcards.
type Positions = u128;
const _: () = assert!(MAX_SEARCHED_WILDCARD_BYTES <= Positions::BITS as usize);

/// A compiled pattern.
#[derive(Default)]
pub struct Pattern {
    prefix: Vec<ByteSet>,
    inner: Vec<Search>,
    /// What follows the last star, if there is a star.
    suffix: Option<Vec<ByteSet>>,
    /// For each byte, the positions that accept it. Empty if no inner segment has a wildcard.
    accepted_at: Vec<Positions>,
    positions_used: usize,
}

/// How a segment between two stars is found.
enum Search {
    Literal(Box<Finder<'static>>),
    /// By the Shift-And algorithm, over the positions from `first` to `last`.
    Wildcards {
        first: Positions,
        last: Positions,
    },
}

impl Pattern {
    /// Refuses a pattern that is too long, or that could not be matched in linear time.
    pub fn new(mut text: &[u8]) -> Result<Pattern> {
        if text.len() > MAX_KEY_BYTES {
            return Err(Limit::Pattern.into());
        }
        let mut pattern = Pattern { prefix: segment(&mut text), ..Pattern::default() };
        while text.split_off_first().is_some() {
            let next = segment(&mut text);
            if text.is_empty() {
                pattern.suffix = Some(next);
            } else if !next.is_empty() {
                let search = pattern.search_for(&next)?;
                pattern.inner.push(search);
            }
        }
        Ok(pattern)
    }

    /// About the most memory that this text can take once it is compiled.
    pub fn memory_for(text: &[u8]) -> usize {
        let searches = memchr::memchr_iter(b'*', text).count().saturating_sub(1);
        let table = searches.min(1) * size_of::<[Positions; 256]>();
        table + searches * size_of::<(Search, Finder)>() + 2 * text.len() * size_of::<ByteSet>()
    }

    /// Whether all of the name fits.
    pub fn matches(&self, mut name: &[u8]) -> bool {
        if !name.split_off(..self.prefix.len()).is_some_and(|start| fits(&self.prefix, start)) {
            return false;
        }
        let Some(suffix) = &self.suffix else { return name.is_empty() };
        let Some(between) = name.len().checked_sub(suffix.len()) else { return false };
        let (middle, end) = name.split_at(between);
        fits(suffix, end)
            && self.inner.iter().try_fold(middle, |rest, search| self.after(search, rest)).is_some()
    }

    fn search_for(&mut self, segment: &[ByteSet]) -> Result<Search> {
        if let Some(literal) = segment.iter().map(ByteSet::only).collect::<Option<Vec<u8>>>() {
            return Ok(Search::Literal(Box::new(Finder::new(&literal).into_owned())));
        }
        let start = self.positions_used;
        self.positions_used += segment.len();
        if self.positions_used > MAX_SEARCHED_WILDCARD_BYTES {
            return Err(Limit::Wildcards.into());
        }
        self.accepted_at.resize(256, 0);
        for (set, position) in segment.iter().zip(start..) {
            for (accepted, byte) in self.accepted_at.iter_mut().zip(0..=u8::MAX) {
                *accepted |= Positions::from(set.contains(byte)) << position;
            }
        }
        Ok(Search::Wildcards { first: 1 << start, last: 1 << (self.positions_used - 1) })
    }

    /// What follows the segment's leftmost match.
    fn after<'a>(&self, search: &Search, name: &'a [u8]) -> Option<&'a [u8]> {
        let end = match search {
            Search::Literal(finder) => finder.find(name)? + finder.needle().len(),
            Search::Wildcards { first, last } => {
                let mut matched_up_to: Positions = 0;
                1 + name.iter().position(|&byte| {
                    matched_up_to = (matched_up_to << 1 | first) & self.accepted_at[byte as usize];
                    matched_up_to & last != 0
                })?
            }
        };
        Some(&name[end..])
    }
}

fn fits(segment: &[ByteSet], bytes: &[u8]) -> bool {
    segment.iter().zip(bytes).all(|(set, &byte)| set.contains(byte))
}

/// Parses up to the next star, and leaves that star in `text`.
fn segment(text: &mut &[u8]) -> Vec<ByteSet> {
    let mut sets = Vec::new();
    loop {
        let (set, rest) = match *text {
            [] | [b'*', ..] => return sets,
            [b'?', rest @ ..] => (ByteSet::default().inverted(), rest),
            [b'[', b'^', rest @ ..] => {
                let (set, rest) = class(rest);
                (set.inverted(), rest)
            }
            [b'[', rest @ ..] => class(rest),
            [b'\\', byte, rest @ ..] | [byte, rest @ ..] => {
                (ByteSet::default().with(*byte, *byte), rest)
            }
        };
        sets.push(set);
        *text = rest;
    }
}

/// Parses what follows a `[`. As in Redis, the end of the pattern also closes a class.
fn class(mut text: &[u8]) -> (ByteSet, &[u8]) {
    let mut set = ByteSet::default();
    loop {
        let (one, other, rest) = match text {
            [] => return (set, text),
            [b']', rest @ ..] => return (set, rest),
            [b'\\', byte, rest @ ..] => (byte, byte, rest),
            [one, b'-', other, rest @ ..] => (one, other, rest),
            [byte, rest @ ..] => (byte, byte, rest),
        };
        (set, text) = (set.with(*one.min(other), *one.max(other)), rest);
    }
}

/// The bytes that one position of a pattern accepts.
#[derive(Clone, Copy, Default)]
struct ByteSet([u64; 4]);

impl ByteSet {
    fn contains(&self, byte: u8) -> bool {
        self.0[usize::from(byte / 64)] >> (byte % 64) & 1 == 1
    }

    /// Adds the bytes from `low` to `high`, both included.
    fn with(mut self, low: u8, high: u8) -> ByteSet {
        for word in low / 64..=high / 64 {
            let (from, to) = (low.saturating_sub(word * 64), (high - word * 64).min(63));
            self.0[usize::from(word)] |= u64::MAX << from & u64::MAX >> (63 - to);
        }
        self
    }

    fn inverted(self) -> ByteSet {
        ByteSet(self.0.map(|word| !word))
    }

    /// The set's byte, if it has exactly one.
    fn only(&self) -> Option<u8> {
        let word = self.0.iter().position(|&word| word != 0)?;
        let size: u32 = self.0.iter().map(|word| word.count_ones()).sum();
        (size == 1).then(|| word as u8 * 64 + self.0[word].trailing_zeros() as u8)
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*, sample::select};

    use super::*;

    fn matches(pattern: &str, name: &str) -> bool {
        Pattern::new(pattern.as_bytes()).unwrap().matches(name.as_bytes())
    }

    /// The definition, which tries every length for each star.
    fn matches_slowly(pattern: &[u8], name: &[u8]) -> bool {
        let (accepted, rest) = match (pattern, name.first()) {
            ([], first) => return first.is_none(),
            ([b'*', rest @ ..], _) => {
                return (0..=name.len()).any(|skipped| matches_slowly(rest, &name[skipped..]));
            }
            (_, None) => return false,
            ([b'?', rest @ ..], _) => (true, rest),
            ([b'[', b'^', rest @ ..], Some(byte)) => {
                let (found, rest) = is_in_class(rest, byte);
                (!found, rest)
            }
            ([b'[', rest @ ..], Some(byte)) => is_in_class(rest, byte),
            ([b'\\', own, rest @ ..] | [own, rest @ ..], Some(byte)) => (own == byte, rest),
        };
        accepted && matches_slowly(rest, &name[1..])
    }

    fn is_in_class<'a>(class: &'a [u8], byte: &u8) -> (bool, &'a [u8]) {
        let (here, rest) = match class {
            [] => return (false, class),
            [b']', rest @ ..] => return (false, rest),
            [b'\\', own, rest @ ..] => (own == byte, rest),
            [one, b'-', other, rest @ ..] => {
                (one.min(other) <= byte && byte <= one.max(other), rest)
            }
            [own, rest @ ..] => (own == byte, rest),
        };
        let (later, rest) = is_in_class(rest, byte);
        (here || later, rest)
    }

    #[test]
    fn patterns_mean_what_they_do_in_redis() {
        assert!(matches("*", "") && matches("h*l?o", "hellllo") && matches("*ab*c", "aabxabc"));
        assert!(matches("h[a-f]llo", "hello") && matches("[f-a]", "c") && matches("[^e]", "a"));
        assert!(matches(r"\*[\]]", "*]") && !matches(r"\*", "a") && !matches("[^e]", "e"));
        assert!(!matches("a?", "a") && !matches("a", "ab") && !matches("[", "["));
        assert!(!matches(&format!("{}b", "a*".repeat(50)), &"a".repeat(200)));
    }

    #[test]
    fn only_wildcards_between_stars_are_limited() {
        let (most, name) = ("?".repeat(MAX_SEARCHED_WILDCARD_BYTES), "a".repeat(4000));
        assert!(matches(&format!("{most}?*{most}*{}*{most}?", &name[..3000]), &name));
        assert!(Pattern::new(format!("*{most}a*").as_bytes()).is_err());
        assert!(Pattern::new(format!("*{most}*[ab]*").as_bytes()).is_err());
    }

    /// A matcher that backtracks needs about 10^11 steps for this, and so never finishes.
    #[test]
    fn patterns_that_almost_match_everywhere_are_cheap() {
        let (name, long) = ("a".repeat(MAX_KEY_BYTES), "a".repeat(2000));
        let wild = "a?".repeat(MAX_SEARCHED_WILDCARD_BYTES / 2 - 1);
        for text in [format!("*[{long}{long}]b*"), format!("*{long}b*"), format!("*{wild}b*")] {
            let pattern = Pattern::new(text.as_bytes()).unwrap();
            assert!((0..10_000).all(|_| !pattern.matches(name.as_bytes())));
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]

        #[test]
        fn a_compiled_pattern_agrees_with_the_definition(
            pattern in vec(select(&b"aaabb****??[]^-\\\x00\xff"[..]), 0..10),
            name in vec(select(&b"aaaabbbb*]-\x00\x40\x80\xff"[..]), 0..9),
        ) {
            let compiled = Pattern::new(&pattern).unwrap();
            prop_assert_eq!(compiled.matches(&name), matches_slowly(&pattern, &name));
        }
    }
}
