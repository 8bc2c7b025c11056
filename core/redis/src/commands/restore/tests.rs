//! Real payloads, and damaged ones.

use base64::{Engine, prelude::BASE64_STANDARD};
use tallyport_model::{Blob, collections::sorted_set::Score};

use super::{
    packed::BAD_FORMAT,
    payload::{Value, decode, verify},
};
use crate::error::Limit;

/// Each line has a server, its reply to `DUMP` in base64, and the command that made the key, without the key.
fn samples() -> impl Iterator<Item = (Vec<u8>, &'static str)> {
    include_str!("samples.txt").lines().map(|line| {
        let (payload, command) = line.split_once(' ').unwrap().1.split_once(' ').unwrap();
        (BASE64_STANDARD.decode(payload).unwrap(), command)
    })
}

/// In a command, `ab*3` stands for `ababab`.
fn made_by(command: &str) -> Value {
    let expand = |word: &str| {
        let (text, count) = word.split_once('*').unwrap_or((word, "1"));
        Blob::new(text.repeat(count.parse().unwrap()).as_bytes())
    };
    let (name, words) = command.split_once(' ').unwrap();
    let mut words = Vec::from_iter(words.split(' ').map(expand));
    let pairs = words.chunks(2).map(|it| (it[0].clone(), it[1].clone()));
    match name {
        "SET" => Value::String(words.remove(0)),
        "RPUSH" => Value::List(words),
        "SADD" => Value::Set(words),
        "HSET" => Value::Hash(pairs.collect()),
        _ => Value::SortedSet(pairs.map(|(it, name)| (Score::parse(&it).unwrap(), name)).collect()),
    }
}

fn sorted(mut value: Value) -> Value {
    match &mut value {
        Value::Set(members) => members.sort(),
        Value::Hash(fields) => fields.sort(),
        Value::SortedSet(members) => members.sort(),
        Value::String(_) | Value::List(_) => {}
    }
    value
}

#[test]
fn what_real_servers_have_dumped_is_read() {
    for (mut payload, command) in samples() {
        let body = verify(&payload).unwrap();
        assert_eq!(sorted(decode(body).unwrap().0), sorted(made_by(command)), "{command}");
        assert!((0..body.len()).all(|end| decode(&body[..end]).is_err()), "{command}");
        assert!(decode(&[body, &[0]].concat()).is_err(), "{command}");
        payload[1] ^= 1;
        assert!(verify(&payload).is_err());
    }
}

#[test]
fn the_layouts_of_old_releases_are_read() {
    for (body, command) in [
        (&b"\x01\x02\x01a\xc0\xff"[..], "RPUSH a -1"),
        (b"\x03\x02\x01a\xff\x01b\x032.5", "ZADD -inf a 2.5 b"),
        (b"\x0a\x0d\x0d\0\0\0\x0a\0\0\0\x01\0\0\xf3\xff", "RPUSH 2"),
    ] {
        assert_eq!(decode(body).unwrap().0, made_by(command));
    }
}

#[test]
fn a_hash_in_a_layout_with_expiries_is_read_only_if_no_field_has_one() {
    let bodies = |expiry: u8| {
        let table = [&[24][..], &[0; 8], &[1, expiry], b"\x01a\x011"];
        let listpack =
            [&[25][..], &[0; 8], b"\x0e\x0e\0\0\0\x03\0\x81a\x02\x01\x01", &[expiry, 1, 0xff]];
        [table.concat(), listpack.concat()]
    };
    for (lasting, expiring) in bodies(0).iter().zip(bodies(1)) {
        assert_eq!(decode(lasting).unwrap().0, made_by("HSET a 1"));
        assert!(format!("{:?}", decode(&expiring)).contains("no field expires"));
    }
}

#[test]
fn what_no_key_could_hold_is_refused() {
    let (empty, twice, nan) = (b"\x02\0", b"\x02\x02\x011\xc0\x01", b"\x03\x01\x01a\xfd");
    let lone_field = b"\x10\x09\x09\0\0\0\x01\0\x05\x01\xff";
    for body in [&empty[..], twice, nan, lone_field] {
        assert_eq!(decode(body), Err(BAD_FORMAT.into()), "{body:?}");
    }
}

#[test]
fn a_short_payload_cannot_unpack_past_the_limits() {
    // Each copy adds 264 bytes, which repeat the last two.
    let inflating = |kind: u8, start: &[u8], copies: usize| {
        let lzf = [&[start.len() as u8 - 1], start, &[0xe0, 0xff, 1].repeat(copies)].concat();
        let length = |count: usize| [&[0x80][..], &(count as u32).to_be_bytes()].concat();
        decode(
            &[vec![kind, 0xc3], length(lzf.len()), length(start.len() + 264 * copies), lzf]
                .concat(),
        )
    };
    assert_eq!(inflating(0, b"ab", 3).unwrap().0, made_by("SET ab*397"));
    assert_eq!(inflating(0, b"ab", 4000), Err(Limit::Value.into()));
    assert_eq!(inflating(0, b"ab", 40_000), Err(Limit::Request.into()));
    let intset = [2u32, 132 * 2000].map(u32::to_le_bytes).concat();
    assert_eq!(inflating(11, &intset, 2000), Err(Limit::Restored.into()));
}

proptest::proptest! {
    /// `PROPTEST_CASES` makes it a longer search.
    #[test]
    fn a_damaged_payload_is_refused_or_is_in_proportion(seed: u64) {
        let mut rng = fastrand::Rng::with_seed(seed);
        for (payload, _) in samples() {
            let mut body = verify(&payload).unwrap().to_vec();
            for _ in 0..8 {
                let (at, other) = (rng.usize(..body.len()), rng.usize(..body.len()));
                match rng.u8(..6) {
                    0 => body[0] = rng.u8(..22),
                    1 => body[at] ^= 1 << rng.u8(..8),
                    2 => body[at] = rng.choice([0, 0x7f, 0x80, 0x81, 0xc3, 0xf0, 0xfe, 0xff]).unwrap(),
                    3 => body.insert(at, rng.u8(..)),
                    4 => body.swap(at, other),
                    _ => drop(body.drain(at.min(other)..at.max(other))),
                }
                if let Ok((_, bytes)) = decode(&body) {
                    assert!(bytes < 1000 * body.len(), "{body:?}");
                }
            }
        }
    }
}
