//! Finds each `redis.call(...)` that is a whole statement, and renames it to `redis._run`.
//!
//! Nobody sees such a call's reply. So a script across shards need not wait for it, and does not conflict
//! with others that change it: many can add to one counter at once. Lua does not tell a function whether
//! its result is wanted, so that is read from the source. In any doubt a call is left as it is.

use crate::tokens::{is_in_word, may_end_statement, tokenize};

/// The source with its blind calls renamed. No line or column moves.
pub fn mark(source: &[u8]) -> Vec<u8> {
    let mut marked = source.to_vec();
    for at in find(source).unwrap_or_default() {
        marked[at..at + 4].copy_from_slice(b"_run");
    }
    marked
}

/// Where the word `call` of each begins. It gives up on a script that may have a `redis` of its own, or
/// that has Luau's `if` expressions or backticks.
fn find(source: &[u8]) -> Option<Vec<usize>> {
    let tokens = tokenize(source)?;
    let word = |place: usize| tokens.get(place).map_or(&b";"[..], |(_, word)| word);
    // For each bracket that is open, the blind call whose arguments it began, and whether it is a `{`.
    let (mut open, mut found) = (Vec::new(), Vec::new());
    for place in 0..tokens.len() {
        let before = |distance: usize| word(place.wrapping_sub(distance));
        let is_in_table = matches!(open.last(), Some((_, true)));
        let ends_statement =
            |word: &[u8]| may_end_statement(word) && !(word == b";" && is_in_table);
        match word(place) {
            b"`" => return None,
            b"if" if !ends_statement(before(1)) => return None,
            b"redis" if word(place + 1) != b"." => return None,
            b"(" if [3, 2, 1].map(before) == [&b"redis"[..], b".", b"call"]
                && ends_statement(before(4)) =>
            {
                open.push((Some(tokens[place - 1].0), false));
            }
            bracket @ (b"(" | b"[" | b"{") => open.push((None, bracket == b"{")),
            b")" | b"]" | b"}" => {
                let next = word(place + 1);
                found.extend(open.pop()?.0.filter(|_| next == b";" || is_in_word(next[0])));
            }
            _ => {}
        }
    }
    Some(found)
}
