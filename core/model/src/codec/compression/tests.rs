use fastrand::Rng;

use super::*;

const UUID: &[u8] = b"017f22e2-79b0-7cc3-98c4-dc0c0c07398f";

/// Noise, runs, copies of what came before, UUIDs, and things that are nearly UUIDs.
fn sample(rng: &mut Rng, length: usize) -> Vec<u8> {
    let mut bytes = Vec::new();
    while bytes.len() < length {
        let count = [rng.usize(..20), rng.usize(..300)][usize::from(rng.u8(..8) == 0)];
        match rng.u8(..5) {
            0 => bytes.extend((0..count).map(|_| rng.u8(..))),
            1 => bytes.extend(std::iter::repeat_n([b'-', rng.u8(..)][rng.usize(..2)], count)),
            2 => {
                let from = rng.usize(..=bytes.len());
                bytes.extend_from_within(from..bytes.len().min(from + count));
            }
            kind => {
                let digit = |&it: &u8| if it == b'-' { it } else { rng.digit(16) as u8 };
                bytes.extend(UUID.iter().map(digit));
                if kind == 3 {
                    let at = bytes.len() - rng.usize(1..=UUID.len());
                    bytes[at] = [b'-', b'A', b'g', rng.u8(..)][rng.usize(..4)];
                }
            }
        }
    }
    bytes.truncate(length);
    bytes
}

/// This passes by [`compress`], whose own check would hide a mistake.
#[test]
fn whatever_is_encoded_comes_back() {
    let mut rng = Rng::with_seed(1);
    let lengths = (0..3000).chain([16_383, 16_384, MAX_BYTES - 1, MAX_BYTES]);
    let mut inputs: Vec<_> = lengths.map(|length| sample(&mut rng, length)).collect();
    inputs.extend([vec![0; MAX_BYTES], (0..MAX_BYTES).map(|_| rng.u8(..)).collect()]);
    for input in inputs {
        assert!(decompress(&encode(&input)) == Some(input.clone()), "{}", input.escape_ascii());
    }
}

#[test]
fn an_id_comes_back_as_it_was_spelled() {
    for (place, byte) in (0..UUID.len()).flat_map(|it| (0..=u8::MAX).map(move |byte| (it, byte))) {
        let mut id = UUID.to_vec();
        id[place] = byte;
        assert_eq!(decompress(&encode(&id)), Some(id));
    }
}

#[test]
fn what_is_too_large_or_would_not_shrink_is_declined() {
    assert!(compress(&[0; MAX_BYTES]).is_some_and(|it| it.len() < 20));
    assert_eq!(
        [compress(&[0; MAX_BYTES + 1]), compress(b"abc"), compress(b"")],
        [None, None, None]
    );
}

#[test]
fn damaged_bytes_are_refused_or_give_the_length_that_they_state() {
    let mut rng = Rng::with_seed(2);
    for length in (0..600).step_by(3) {
        let sound = encode(&sample(&mut rng, length));
        for at in 0..sound.len() {
            assert_eq!(decompress(&sound[..at]), None);
            let mut damaged = sound.clone();
            damaged[at] = rng.u8(..);
            let stated = take_number(&mut &damaged[..]);
            assert!(decompress(&damaged).is_none_or(|it| Some(it.len()) == stated));
        }
    }
}

#[test]
fn every_kind_of_sequence_matches_its_golden_bytes() {
    let noise: Vec<u8> = (100..=u8::MAX).collect();
    let input = [b"{ann}", UUID, b"{bob}", UUID, &noise, &[7; 200], b"{ann}", UUID, b"."].concat();
    let compressed = compress(&input).unwrap();
    tallyport_golden::check_bytes("model::codec::compression", [("sample", compressed)]);
}
