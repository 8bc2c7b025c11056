//! A few keywords, among which a word is found by comparing one number with each.

use crate::resp::is;

/// Keywords of capital letters, and what each means. The commonest should come first.
pub struct Keywords<T, const COUNT: usize> {
    packed: [u64; COUNT],
    pub choices: [(&'static str, T); COUNT],
}

impl<T: Copy, const COUNT: usize> Keywords<T, COUNT> {
    pub const fn new(choices: [(&'static str, T); COUNT]) -> Self {
        let (mut packed, mut place) = ([0; COUNT], 0);
        while place < COUNT {
            packed[place] = pack(choices[place].0.as_bytes());
            place += 1;
        }
        Keywords { packed, choices }
    }

    /// The keyword that a word is, in any case.
    #[inline(always)]
    pub fn find(&self, word: &[u8]) -> Option<&(&'static str, T)> {
        match pack(word) {
            0 => self.find_long(word),
            packed => self.choices.get(self.packed.iter().position(|&it| it == packed)?),
        }
    }

    #[cold]
    fn find_long(&self, word: &[u8]) -> Option<&(&'static str, T)> {
        self.choices.iter().find(|(keyword, _)| is(word, keyword))
    }
}

/// A word of two to seven bytes as its two ends and its length, or else zero. Each byte loses the bit that
/// tells a small letter from its capital, and no other byte becomes a letter by that.
#[inline(always)]
const fn pack(word: &[u8]) -> u64 {
    let ends = match (word.first_chunk::<4>(), word.last_chunk::<3>(), word) {
        (Some(first), Some(&[a, b, c]), _) if word.len() < 8 => {
            u32::from_le_bytes(*first) as u64 | (u32::from_le_bytes([a, b, c, 0]) as u64) << 32
        }
        (.., &[a, b, c]) => u32::from_le_bytes([a, b, c, 0]) as u64,
        (.., &[a, b]) => u16::from_le_bytes([a, b]) as u64,
        _ => return 0,
    };
    ends & !u64::from_le_bytes([0x20; 8]) | (word.len() as u64) << 56
}

#[test]
fn a_word_is_found_only_if_it_differs_from_a_keyword_in_nothing_but_case() {
    const NAMES: [&str; 7] = ["IF", "SET", "HSET", "SMOVE", "EXPIRE", "PERSIST", "EXPIREAT"];
    let keywords = Keywords::new(NAMES.map(|name| (name, ())));
    for (name, byte) in NAMES.into_iter().flat_map(|name| (0..=255).map(move |byte| (name, byte))) {
        for place in 0..=name.len() {
            let mut word = name.as_bytes().to_vec();
            word.splice(place..name.len().min(place + 1), [byte]);
            let expected = NAMES.into_iter().find(|name| is(&word, name));
            assert_eq!(keywords.find(&word).map(|it| it.0), expected, "{word:?}");
        }
    }
}
