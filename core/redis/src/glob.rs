//! Redis's patterns: `*`, `?`, `[a-c]`, `[^a]` and `\` to escape.
//!
//! Only the last `*` is ever reconsidered, so no pattern takes exponential time.

use crate::{
    error::{Limit, Result},
    limits::MAX_KEY_BYTES,
};

pub fn checked(pattern: &[u8]) -> Result<&[u8]> {
    if pattern.len() > MAX_KEY_BYTES { Err(Limit::Pattern.into()) } else { Ok(pattern) }
}

pub fn matches(mut pattern: &[u8], mut name: &[u8]) -> bool {
    // What followed the last star, and where in the name it was last tried.
    let mut star: Option<(&[u8], &[u8])> = None;
    while let [byte, rest @ ..] = name {
        if pattern == b"*" {
            return true;
        } else if let [b'*', after @ ..] = pattern {
            (pattern, star) = (after, Some((after, name)));
        } else if let Some(after) = take(pattern, *byte) {
            (pattern, name) = (after, rest);
        } else if let Some((after, [_, later @ ..])) = star {
            (pattern, name, star) = (after, later, Some((after, later)));
        } else {
            return false;
        }
    }
    pattern.iter().all(|&symbol| symbol == b'*')
}

/// The rest of the pattern, if its first element fits this byte.
fn take(pattern: &[u8], byte: u8) -> Option<&[u8]> {
    let (fits, rest) = match pattern {
        [] => return None,
        [b'?', rest @ ..] => (true, rest),
        [b'[', b'^', class @ ..] => {
            let (fits, rest) = in_class(class, byte);
            (!fits, rest)
        }
        [b'[', class @ ..] => in_class(class, byte),
        [b'\\', symbol, rest @ ..] | [symbol, rest @ ..] => (*symbol == byte, rest),
    };
    fits.then_some(rest)
}

fn in_class(mut class: &[u8], byte: u8) -> (bool, &[u8]) {
    let mut found = false;
    loop {
        let (one, other, rest) = match class {
            [] => return (found, class),
            [b']', rest @ ..] => return (found, rest),
            [b'\\', symbol, rest @ ..] => (symbol, symbol, rest),
            [one, b'-', other, rest @ ..] => (one, other, rest),
            [symbol, rest @ ..] => (symbol, symbol, rest),
        };
        found |= (one.min(other)..=one.max(other)).contains(&&byte);
        class = rest;
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn patterns_mean_what_they_do_in_redis() {
        let fits = |pattern: &str, name: &str| super::matches(pattern.as_bytes(), name.as_bytes());
        assert!(fits("*", "") && fits("h*l?o", "hellllo") && fits("*ab*c", "aabxabc"));
        assert!(fits("h[a-f]llo", "hello") && fits("[f-a]", "c") && fits("[^e]", "a"));
        assert!(fits(r"\*[\]]", "*]") && !fits(r"\*", "a") && !fits("[^e]", "e"));
        assert!(!fits("a?", "a") && !fits("a", "ab") && !fits("[", "["));
        assert!(!fits(&format!("{}b", "a*".repeat(50)), &"a".repeat(200)));
    }
}
