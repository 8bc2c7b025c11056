//! A `u64` as eight little-endian bytes, for `#[serde(with = "...")]`.
//!
//! The bytes are those of `postcard::fixint::le`, which moves them one at a time. A float is the only
//! thing that postcard moves as a whole word, so the integer's bits travel as one. Text would not keep
//! those bits, so there it is a list of bytes.

use postcard::fixint;
pub use postcard::fixint::le::deserialize;
use serde::Serializer;

#[inline]
pub fn serialize<S: Serializer>(number: &u64, serializer: S) -> Result<S::Ok, S::Error> {
    match serializer.is_human_readable() {
        true => fixint::le::serialize(number, serializer),
        false => serializer.serialize_f64(f64::from_bits(*number)),
    }
}

#[cfg(test)]
mod tests {
    use serde::{Deserialize, Serialize};

    use crate::codec;

    #[derive(Serialize, Deserialize)]
    struct Word(#[serde(with = "super")] u64);

    #[test]
    fn the_bits_of_every_kind_of_float_are_kept() {
        let (sign, infinity) = (1 << 63, f64::INFINITY.to_bits());
        for bits in [0, 1, 0x0102_0304_0506_0708, infinity, infinity + 1, u64::MAX >> 1] {
            for number in [bits, bits | sign] {
                assert_eq!(codec::encode(&Word(number)), number.to_le_bytes());
                assert_eq!(codec::decode::<Word>(&number.to_le_bytes()).unwrap().0, number);
            }
        }
    }
}
