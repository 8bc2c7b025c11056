//! Patterns in which `*` stands for anything and `?` for any one byte.

/// Takes time in proportion to the product of the two lengths at worst.
pub fn matches(pattern: &[u8], text: &[u8]) -> bool {
    let (mut at_pattern, mut at_text) = (0, 0);
    // Just after the latest star, and how much of the text it has swallowed.
    let mut star = None;
    while at_text < text.len() {
        match (pattern.get(at_pattern), star) {
            (Some(b'*'), _) if at_pattern + 1 == pattern.len() => return true,
            (Some(b'*'), _) => {
                at_pattern += 1;
                star = Some((at_pattern, at_text));
            }
            (Some(&symbol), _) if symbol == b'?' || symbol == text[at_text] => {
                (at_pattern, at_text) = (at_pattern + 1, at_text + 1);
            }
            (_, Some((after, swallowed))) => {
                (at_pattern, at_text) = (after, swallowed + 1);
                star = Some((at_pattern, at_text));
            }
            (_, None) => return false,
        }
    }
    pattern[at_pattern..].iter().all(|&symbol| symbol == b'*')
}
