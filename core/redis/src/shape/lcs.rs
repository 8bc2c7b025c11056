//! `LCS`: the longest common subsequence of two strings, worked out on the node that was asked.

use serde::{Deserialize, Serialize};

use crate::resp::Replies;

/// The most that the two lengths may multiply to. The work holds up a thread's other clients.
const MAX_CELLS: usize = 1 << 20;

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
    pub fn reply(&self, one: &[u8], other: &[u8], replies: &mut Replies) {
        if one.len() * other.len() > MAX_CELLS {
            let limit = format!("their lengths may multiply to {MAX_CELLS}");
            return replies.error(format!("ERR strings too long for LCS: {limit}"));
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
    // The longest for each pair of prefixes. The shorter string has at most 1,024 bytes.
    let cell = |i: usize, j: usize| i * (other.len() + 1) + j;
    let mut longest = vec![0u16; cell(one.len() + 1, 0)];
    for (i, a) in one.iter().enumerate() {
        for (j, b) in other.iter().enumerate() {
            let skipping = longest[cell(i, j + 1)].max(longest[cell(i + 1, j)]);
            longest[cell(i + 1, j + 1)] = if a == b { longest[cell(i, j)] + 1 } else { skipping };
        }
    }
    let (mut runs, mut i, mut j) = (Vec::<Run>::new(), one.len(), other.len());
    while i > 0 && j > 0 {
        if one[i - 1] == other[j - 1] {
            let length = runs.pop_if(|run| run.starts == [i, j]).map_or(0, |run| run.length) + 1;
            (i, j) = (i - 1, j - 1);
            runs.push(Run { starts: [i, j], length });
        } else if longest[cell(i - 1, j)] > longest[cell(i, j - 1)] {
            i -= 1;
        } else {
            j -= 1;
        }
    }
    runs
}
