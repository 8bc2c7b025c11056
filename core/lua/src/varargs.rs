//! Lua 5.1's table `arg`, which holds a function's `...` and their count. Luau lacks it.

use crate::tokens::{is_in_word, tokenize};

/// A script may have a `select` of its own.
const DECLARATION: &[u8] = b" local arg = {n = __select('#', ...), ...};";

/// The source with `arg` declared in each function that takes `...`. It is left as it is unless it uses
/// that name and has no variable of its own with it. No line moves.
pub fn declare(mut source: Vec<u8>) -> Vec<u8> {
    for at in bodies(&source).unwrap_or_default().into_iter().rev() {
        source.splice(at..at, DECLARATION.iter().copied());
    }
    source
}

/// Where the body of each such function begins.
fn bodies(source: &[u8]) -> Option<Vec<usize>> {
    memchr::memmem::find(source, b"...")?;
    let tokens = tokenize(source)?;
    let word = |place: usize| tokens.get(place).map_or(&b";"[..], |(_, word)| word);
    let (mut bodies, mut is_used) = (Vec::new(), false);
    // Whether the token is in a function's name or parameters, or among the names after `local` or `for`.
    let (mut is_in_heading, mut is_in_names) = (false, false);
    for (place, &(at, token)) in tokens.iter().enumerate() {
        let [second_last, last] = [2, 1].map(|distance| word(place.wrapping_sub(distance)));
        is_in_names = matches!(last, b"local" | b"for")
            || is_in_names && (token == b"," || last == b"," && is_in_word(token[0]));
        let is_assigned = word(place + 1) == b"=" && word(place + 2) != b"=";
        let is_field =
            is_assigned && !is_in_names || last == b":" || last == b"." && second_last != b".";
        match token {
            b"`" => return None,
            b"arg" if is_field => {}
            b"arg" if is_in_heading || is_in_names => return None,
            b"arg" => is_used = true,
            b"function" => is_in_heading = true,
            b")" if std::mem::take(&mut is_in_heading) && last == b"." => {
                bodies.extend((word(place + 1) != b":").then_some(at + 1));
            }
            _ => {}
        }
    }
    is_used.then_some(bodies)
}
