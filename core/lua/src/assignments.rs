//! Lua 5.1 makes the assignments of one statement from right to left, and Luau from left to right.
//!
//! That shows when two of them are to one place, as in `t[i], t[#t] = t[#t], nil`. So the source becomes
//! `do local __1, __2 = t[#t], nil; t[#t], t[i] = __2, __1 end`, which is charged no more work. That is done
//! only if the statement calls no function, which could change what its targets mean. Nor may the source set
//! a metatable, whose methods any index or operator could call.

use std::ops::Range;

use crate::tokens::{is_in_word, may_end_statement, tokenize};

/// Lua 5.1 compiles nothing deeper, and each token is then gone over only so often.
const MAX_DEPTH: usize = 200;

const KEYWORDS: &str = "and break do else elseif end false for function if in local nil not or repeat \
    return then true until while";

struct Source<'a> {
    text: &'a [u8],
    tokens: Vec<(usize, &'a [u8])>,
}

/// The source with each such statement turned round. No line after it moves.
pub fn reverse(text: Vec<u8>) -> Vec<u8> {
    let edits = tokenize(&text).and_then(|tokens| Source { text: &text, tokens }.edits());
    let (mut edits, mut changed, mut copied) = (edits.unwrap_or_default(), Vec::new(), 0);
    edits.sort_by_key(|(span, _)| span.start);
    for (span, new) in edits {
        // Only a source that does not compile has one statement within another's targets.
        let Some(kept) = text.get(copied..span.start) else { return text };
        changed.extend([kept, &new].concat());
        copied = span.end;
    }
    changed.extend(&text[copied..]);
    changed
}

impl Source<'_> {
    fn word(&self, place: usize) -> &[u8] {
        self.tokens.get(place).map_or(b";", |(_, word)| word)
    }

    fn end_of(&self, place: usize) -> usize {
        self.tokens[place].0 + self.word(place).len()
    }

    fn is_name(&self, place: usize) -> bool {
        let word = self.word(place);
        matches!(word[0], b'A'..=b'Z' | b'a'..=b'z' | b'_')
            && !KEYWORDS.split(' ').any(|keyword| keyword.as_bytes() == word)
    }

    /// Whether a statement or an operand may have ended just before this token.
    fn follows_end(&self, place: usize) -> bool {
        place == 0
            || may_end_statement(self.word(place - 1))
            || self.text[..self.end_of(place - 1)].ends_with(b"...")
            || self.follows_number_with_point(place)
    }

    /// Whether a number such as `2.` has ended just before this token.
    fn follows_number_with_point(&self, place: usize) -> bool {
        place > 1
            && self.word(place - 1) == b"."
            && self.word(place - 2)[0].is_ascii_digit()
            && self.text.get(self.end_of(place - 1)).is_none_or(|&it| !is_in_word(it))
    }

    /// Whether this token begins the arguments of a call.
    fn begins_call(&self, place: usize) -> bool {
        matches!(self.word(place), [b'(' | b'{' | b'"' | b'\'', ..] | [b'[', _, ..])
            && self.follows_end(place)
    }

    /// It gives up on Luau's `if` expressions and backticks, which Redis would not compile, and on a source
    /// that sets a metatable or has names like those of the new locals.
    fn edits(&self) -> Option<Vec<(Range<usize>, Vec<u8>)>> {
        let mut edits = Vec::new();
        for place in 0..self.tokens.len() {
            let word = self.word(place);
            if matches!(word, b"`" | b"setmetatable")
                || word
                    .strip_prefix(b"__")
                    .is_some_and(|it| it.iter().all(u8::is_ascii_digit) && !it.is_empty())
                || word == b"if" && !self.follows_end(place)
            {
                return None;
            }
            let Some((targets, sign)) = self.targets(place) else { continue };
            let after = self.end_of_values(sign + 1)?;
            // A colon begins a method's name, or one of Luau's types, whose end is not found.
            if (sign + 1..after).any(|it| self.begins_call(it) || self.word(it) == b":") {
                continue;
            }
            let mut locals = Vec::from_iter((1..=targets.len()).map(|it| format!("__{it}")));
            let head = format!(" do local {}=", locals.join(",")).into_bytes();
            let texts = targets.iter().rev();
            let texts = texts.map(|it| &self.text[self.tokens[it.start].0..self.tokens[it.end].0]);
            let mut tail = [&b";"[..], &Vec::from_iter(texts).join(&b',')].concat();
            locals.reverse();
            tail.extend(format!("={} end ", locals.join(",")).bytes());
            // What lay between a comma and the next target may have held line breaks.
            for next in &targets[1..] {
                tail.extend(&self.text[self.end_of(next.start - 1)..self.tokens[next.start].0]);
            }
            let (start, end) = (self.tokens[place].0, self.end_of(after - 1));
            edits.extend([(start..self.end_of(sign), head), (end..end, tail)]);
        }
        Some(edits)
    }

    /// The targets of the statement that begins here, and the place of its `=`, if two may be one place.
    fn targets(&self, first: usize) -> Option<(Vec<Range<usize>>, usize)> {
        if !self.follows_end(first) {
            return None;
        }
        let mut targets = Vec::new();
        let mut sign = self.end_of_target(first)?;
        targets.push(first..sign);
        while self.word(sign) == b"," && targets.len() < MAX_DEPTH {
            targets.push(sign + 1..self.end_of_target(sign + 1)?);
            sign = targets.last()?.end;
        }
        let names = targets.iter().filter(|it| it.len() == 1).map(|it| self.word(it.start));
        let mut names = Vec::from_iter(names);
        names.sort_unstable();
        let may_meet = targets.len() > names.len() + 1 || names.windows(2).any(|it| it[0] == it[1]);
        // `{1; a[1], a[2], b = 3}` is a table.
        let may_be_items = first > 0 && self.word(first - 1) == b";" && targets.last()?.len() == 1;
        let is_assigned = self.word(sign) == b"=" && self.word(sign + 1) != b"=";
        (is_assigned && may_meet && !may_be_items).then_some((targets, sign))
    }

    /// The place after a name and its indexes, unless they hold a call.
    fn end_of_target(&self, first: usize) -> Option<usize> {
        let (mut place, mut depth) = (self.is_name(first).then_some(first + 1)?, 0);
        loop {
            match self.word(place) {
                b"[" if depth < MAX_DEPTH => depth += 1,
                b"." if depth == 0 && self.is_name(place + 1) => place += 1,
                _ if depth == 0 => return Some(place),
                b"]" => depth -= 1,
                b"[" | b";" | b"function" => return None,
                _ if self.begins_call(place) => return None,
                _ => {}
            }
            place += 1;
        }
    }

    /// The place after a list of expressions.
    fn end_of_values(&self, first: usize) -> Option<usize> {
        let mut depth = 0_usize;
        for place in first..self.tokens.len() {
            let word = self.word(place);
            let is_new = is_in_word(word[0]) && !matches!(word, b"and" | b"or");
            match word {
                _ if depth == 0 && (word == b";" || is_new && self.follows_end(place)) => {
                    return Some(place);
                }
                b"(" | b"[" | b"{" | b"function" | b"do" | b"if" => depth += 1,
                b")" | b"]" | b"}" | b"end" => depth = depth.checked_sub(1)?,
                _ => {}
            }
            if depth > MAX_DEPTH {
                return None;
            }
        }
        Some(self.tokens.len())
    }
}

#[cfg(test)]
mod tests {
    /// Such a statement would have no end, so each would be followed through the whole source.
    #[test]
    fn a_keyword_is_no_target() {
        for (name, is_target) in [("ab", true), ("or", false), ("and", false)] {
            let source = format!("{name},{name}=x").into_bytes();
            assert_eq!(super::reverse(source.clone()) != source, is_target, "{name}");
        }
    }
}
