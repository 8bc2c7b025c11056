//! Scores: how they are spelled, and how they are stored so that their bytes sort as they do.

use rustc_apfloat::{Float as _, Round, Status, ieee::Double};
use serde::{Deserialize, Serialize};

use super::spelling::spell;
use crate::Blob;

const SIGN: u64 = 1 << 63;

/// A number that is not NaN. Its bits are arranged so that a greater number has greater bits.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Score(u64);

impl Score {
    /// How many bytes one takes in a row.
    pub const BYTES: usize = 8;
    /// What a missing member's score counts as in a sum.
    pub const ZERO: Score = Score(SIGN);
    /// The score of each member of a plain set.
    pub const ONE: Score = Score(SIGN | 1f64.to_bits());

    /// The two zeros are one score, and NaN is none.
    pub fn new(number: f64) -> Option<Score> {
        let bits = (number + 0.0).to_bits();
        (!number.is_nan()).then_some(Score(if bits & SIGN == 0 { bits | SIGN } else { !bits }))
    }

    /// The number that it stands for.
    pub fn number(self) -> f64 {
        f64::from_bits(if self.0 & SIGN == 0 { !self.0 } else { self.0 & !SIGN })
    }

    /// The score that these bytes spell, unless it is too large or too small to be represented.
    pub fn parse(text: &[u8]) -> Option<Score> {
        Score::new(parse(text).filter(|(_, is_in_range)| *is_in_range)?.0)
    }

    /// The end of a range, which Redis reads more leniently: it may be empty or out of range, and may
    /// follow spaces.
    pub fn parse_bound(text: &[u8]) -> Option<Score> {
        Score::new(if text.is_empty() { 0.0 } else { parse(text.trim_ascii_start())?.0 })
    }

    /// As Redis spells it.
    pub fn text(self) -> Blob {
        spell(self.number())
    }

    pub(super) fn to_bytes(self) -> [u8; Score::BYTES] {
        self.0.to_be_bytes()
    }

    /// The score at the start of these bytes, and what follows it.
    pub(super) fn split(bytes: &[u8]) -> Option<(Score, &[u8])> {
        let (score, rest) = bytes.split_first_chunk()?;
        Some((Score(u64::from_be_bytes(*score)), rest))
    }

    /// What sorts just after it.
    pub(super) fn successor(self) -> Score {
        Score(self.0.saturating_add(1))
    }
}

/// A number in decimal or hexadecimal, and whether it escaped being rounded to zero or to infinity.
fn parse(text: &[u8]) -> Option<(f64, bool)> {
    let text = str::from_utf8(text).ok()?;
    let unsigned = text.strip_prefix(['+', '-']).unwrap_or(text);
    if unsigned.starts_with("0x") || unsigned.starts_with("0X") {
        let exponent = if text.contains(['p', 'P']) { "" } else { "p0" };
        let parsed =
            Double::from_str_r(&[text, exponent].concat(), Round::NearestTiesToEven).ok()?;
        let is_in_range = parsed.status == Status::OK || parsed.value.is_finite_non_zero();
        return Some((f64::from_bits(parsed.value.to_bits() as u64), is_in_range));
    }
    let number: f64 = text.parse().ok()?;
    let mut significand = unsigned.bytes().take_while(|byte| !byte.eq_ignore_ascii_case(&b'e'));
    let is_extreme = number == 0.0 || number.is_infinite();
    Some((number, !is_extreme || !significand.any(|byte| matches!(byte, b'1'..=b'9'))))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// These are the answers of Redis 7.0.15, in ascending order.
    #[test]
    fn scores_are_read_ordered_and_spelled_as_in_redis() {
        let scores = [
            ("-Infinity", "-inf"),
            ("-1e17", "-1e+17"),
            ("-2.5", "-2.5"),
            ("-0", "0"),
            ("5e-324", "4.9406564584124654e-324"),
            ("0.00001", "1.0000000000000001e-05"),
            (".0001", "0.0001"),
            ("1.1", "1.1000000000000001"),
            ("0x1.8p1", "3"),
            ("+0X10", "16"),
            ("9007199254740993", "9007199254740992"),
            ("5e16", "50000000000000000"),
            ("1e100", "1e+100"),
            ("inf", "inf"),
        ]
        .map(|(text, spelled)| {
            let score = Score::parse(text.as_bytes()).unwrap();
            assert_eq!(score.text(), spelled.into());
            score.to_bytes()
        });
        assert!(scores.is_sorted());
        for bad in ["", " 1", "1 ", "1e", "nan", "0x", "--1", "1e400", "1e-400", "0x1p9999"] {
            assert_eq!(Score::parse(bad.as_bytes()), None, "{bad:?}");
        }
        assert_eq!(Score::parse_bound(b" 1e400"), Score::new(f64::INFINITY));
    }
}
