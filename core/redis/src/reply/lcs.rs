//! `LCS`: the longest common subsequence of two strings, worked out on the node that was asked.

use serde::{Deserialize, Serialize};

use crate::{error::Result, limits::reply_lcs::MAX_CELLS, resp::Replies};

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lcs {
    pub length: bool,
    pub ranges: bool,
    pub with_lengths: bool,
    pub shortest: usize,
}

/// Bytes in a row that the strings share: where they start in each, and how many there are.
struct Run {
    starts: [usize; 2],
    length: usize,
}

impl Lcs {
    pub fn check_lengths(one: usize, other: usize) -> Result {
        if one * other > MAX_CELLS {
            let limit = format!("their lengths may multiply to {MAX_CELLS}");
            return Err(format!("ERR strings too long for LCS: {limit}").into());
        }
        Ok(())
    }

    pub fn reply(&self, one: &[u8], other: &[u8], replies: &mut Replies) {
        if let Err(error) = Lcs::check_lengths(one.len(), other.len()) {
            return replies.error(error);
        }
        let mut runs = runs(one, other);
        let total = runs.iter().map(|run| run.length as i64).sum();
        if self.length {
            return replies.integer(total);
        }
        if !self.ranges {
            let parts = runs.iter().rev().map(|run| &one[run.starts[0]..][..run.length]);
            return replies.bulk(parts.collect::<Vec<_>>().concat());
        }
        runs.retain(|run| run.length >= self.shortest);
        replies.map(2);
        replies.bulk("matches");
        replies.array(runs.len());
        for run in runs {
            replies.array(2 + usize::from(self.with_lengths));
            for start in run.starts {
                replies.array(2);
                replies.integer(start as i64);
                replies.integer((start + run.length - 1) as i64);
            }
            if self.with_lengths {
                replies.integer(run.length as i64);
            }
        }
        replies.bulk("len");
        replies.integer(total);
    }
}

/// The last first. Among subsequences that are equally long, it picks the one that Redis does.
fn runs(one: &[u8], other: &[u8]) -> Vec<Run> {
    let table = Table::new(one, other);
    let (mut runs, mut i, mut j) = (Vec::<Run>::new(), one.len(), other.len());
    while i > 0 && j > 0 {
        if one[i - 1] == other[j - 1] {
            let length = runs.pop_if(|run| run.starts == [i, j]).map_or(0, |run| run.length) + 1;
            (i, j) = (i - 1, j - 1);
            runs.push(Run { starts: [i, j], length });
        } else if table.needs_last_of_other(i - 1, j - 1) {
            i -= 1;
        } else {
            j -= 1;
        }
    }
    runs
}

/// The usual table of lengths for each pair of prefixes, kept as the differences between
/// neighbouring cells and filled 64 cells at a time (Crochemore and others, 2001). It has a row for
/// each byte of the shorter string, and a column for each byte of the longer.
struct Table {
    bits: Vec<u64>,
    words_in_row: usize,
    one_is_shorter: bool,
}

impl Table {
    fn new(one: &[u8], other: &[u8]) -> Table {
        let one_is_shorter = one.len() <= other.len();
        let (short, long) = if one_is_shorter { (one, other) } else { (other, one) };
        let words_in_row = long.len().div_ceil(64);
        let occurrences = occurrences(short, long);
        let mut bits = Vec::with_capacity(short.len() * words_in_row);
        // A bit is clear where a cell exceeds the cell to its left.
        let mut row = vec![u64::MAX; words_in_row];
        for &byte in short {
            let mut carry = false;
            for (word, occurs) in row.iter_mut().zip(&occurrences[usize::from(byte)]) {
                let matched = *word & occurs;
                let sum;
                (sum, carry) = word.carrying_add(matched, carry);
                // The addition carries out of a bit where a cell exceeds the cell above it.
                let exceeds_above = matched | *word & !sum;
                *word = sum | *word & !occurs;
                bits.push(if one_is_shorter { !*word } else { exceeds_above });
            }
        }
        Table { bits, words_in_row, one_is_shorter }
    }

    /// Whether `one[..=i]` has a longer subsequence in common with `other[..=j]` than `other[..j]`.
    fn needs_last_of_other(&self, i: usize, j: usize) -> bool {
        let (row, column) = if self.one_is_shorter { (i, j) } else { (j, i) };
        self.bits[row * self.words_in_row + column / 64] >> (column % 64) & 1 == 1
    }
}

/// For each byte that `short` contains, the bitmap of where it occurs in `long`.
fn occurrences(short: &[u8], long: &[u8]) -> Vec<Vec<u64>> {
    let mut bitmaps = vec![Vec::new(); 256];
    for &byte in short {
        bitmaps[usize::from(byte)].resize(long.len().div_ceil(64), 0);
    }
    for (column, &byte) in long.iter().enumerate() {
        if let Some(word) = bitmaps[usize::from(byte)].get_mut(column / 64) {
            *word |= 1 << (column % 64);
        }
    }
    bitmaps
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::Table;

    proptest! {
        #[test]
        fn the_table_agrees_with_one_filled_a_cell_at_a_time(
            one in vec(0..4u8, 0..200),
            other in vec(1..6u8, 0..200),
        ) {
            let table = Table::new(&one, &other);
            let mut lengths = vec![vec![0; other.len() + 1]; one.len() + 1];
            for (i, a) in one.iter().enumerate() {
                for (j, b) in other.iter().enumerate() {
                    let skipping = lengths[i][j + 1].max(lengths[i + 1][j]);
                    lengths[i + 1][j + 1] = if a == b { lengths[i][j] + 1 } else { skipping };
                    let needed = lengths[i + 1][j + 1] > lengths[i + 1][j];
                    prop_assert_eq!(table.needs_last_of_other(i, j), needed);
                }
            }
        }
    }
}
