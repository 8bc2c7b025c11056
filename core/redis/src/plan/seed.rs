//! The source of a command's random numbers.

use crate::api::Moment;

/// A command has one over all of its tries. If a retry drew afresh, the draws that lead to busy keys
/// would come up too seldom. It is not fit for secrets.
#[derive(Clone, Copy)]
pub struct Seed(pub u64);

impl Seed {
    /// Only a command's first moment is its own. A pipeline shares the later ones.
    pub fn of(first: Moment) -> Seed {
        Seed::hash([first.now.0, first.wall.0, first.serial])
    }

    /// An independent seed for one of its parts.
    pub fn nth(self, part: u64) -> Seed {
        Seed::hash([self.0, part])
    }

    fn hash<const N: usize>(words: [u64; N]) -> Seed {
        Seed(xxhash_rust::xxh3::xxh3_64(words.map(u64::to_le_bytes).as_flattened()))
    }
}
