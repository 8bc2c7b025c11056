//! `RANDOMKEY` and `SCAN` against a store of one shard.

use std::collections::BTreeMap;

use tallyport_model::{
    Blob, Instant, Slot, Timestamp,
    key_scan::{Cursor, KeyScan, Scope},
    request::{Answer, Request},
    step::Output,
};
use tallyport_redis::{Call, Moment, Response, Session};

/// The keys are in the order of their cursors, and every step finds its key.
fn answer(request: Request, keys: &[(Cursor, Blob)]) -> Answer {
    match request {
        Request::KeyScan(Scope::Names { from, count }) => {
            let rest = &keys[keys.partition_point(|(cursor, _)| *cursor < from)..];
            let next = rest.get(count as usize).map(|(cursor, _)| *cursor);
            let page = rest.iter().take_while(|(cursor, _)| next.is_none_or(|it| *cursor < it));
            let names = page.map(|(_, name)| name.clone()).collect();
            Answer::KeyScan(KeyScan { names, next, ..KeyScan::default() })
        }
        Request::Read(steps) | Request::MergedRead(steps) => {
            let outputs = steps.iter().filter(|step| step.answered()).map(|_| Output::Integer(1));
            Answer::Snapshot { at: Timestamp(1), outputs: outputs.collect() }
        }
        Request::Continuation { request, .. } => answer(*request, keys),
        other => panic!("{other:?}"),
    }
}

fn run(session: &mut Session, command: &str, serial: u64, keys: &[(Cursor, Blob)]) {
    session.receive(format!("{command}\r\n").as_bytes(), Instant(0));
    while let Some((id, call)) = session.poll(Instant(0)) {
        let moment = Moment {
            now: Instant(0),
            wall: Timestamp(0),
            told: Timestamp(0),
            agreed: None,
            serial,
        };
        let response = match call {
            Call::Moment => Response::Moment(moment),
            Call::Request(request) => Response::Answer(answer(request, keys)),
            other => panic!("{other:?}"),
        };
        session.respond(id, response);
    }
}

/// How often each reply comes.
fn draw(names: impl Iterator<Item = String>, times: u64) -> BTreeMap<Vec<u8>, f64> {
    let place = |name: &[u8]| (Cursor::of(Slot::of(name), name), Blob::new(name));
    let mut keys: Vec<_> = names.map(|name| place(name.as_bytes())).collect();
    keys.sort();
    let (mut session, mut counts) = (Session::new(1), BTreeMap::new());
    for serial in 0..times {
        run(&mut session, "RANDOMKEY", serial, &keys);
        *counts.entry(session.output().to_vec()).or_default() += 1.0;
        session.written(session.output().len());
    }
    counts
}

#[test]
fn every_key_is_as_likely_as_any_other() {
    for (keys, is_tagged) in [(100, false), (300, true), (1200, false)] {
        let name =
            |it: u64| if is_tagged { format!("{{{}}}{it}", it.min(5)) } else { format!("k{it}") };
        let counts = draw((0..keys).map(name), 15 * keys);
        let chi_square: f64 = counts.values().map(|count| (count - 15.0).powi(2) / 15.0).sum();
        assert_eq!(counts.len() as u64, keys);
        assert!(
            chi_square < keys as f64 + 4.0 * (2.0 * keys as f64).sqrt(),
            "{keys}: {chi_square}"
        );
    }
}

#[test]
fn the_keys_of_one_crowded_tag_all_come_up() {
    assert!(draw((0..2000).map(|number| format!("{{tag}}{number}")), 1000).len() > 700);
}

/// The words of the reply to a command, without their lengths.
fn ask(command: &str, keys: &[(Cursor, Blob)]) -> Vec<String> {
    let mut session = Session::new(1);
    run(&mut session, command, 0, keys);
    let reply = String::from_utf8_lossy(session.output());
    reply.lines().filter(|it| !it.starts_with(['*', '$'])).map(String::from).collect()
}

#[test]
fn the_parts_of_a_scan_have_each_key_once() {
    let place =
        |name: String| (Cursor::of(Slot::of(name.as_bytes()), name.as_bytes()), Blob::from(&*name));
    let mut keys: Vec<_> = (0..600).map(|it| place(format!("{{{}}}{it}", it / 2))).collect();
    keys.sort();
    for (first, parts, count) in [(0, 1, 50), (1, 3, 7), (0, 7, 1000), (1, 16_384, 2)] {
        let mut found = BTreeMap::new();
        for part in first..first + parts {
            let mut cursor = "0".to_owned();
            loop {
                let mut words =
                    ask(&format!("SCAN {cursor} PART {part} {parts} COUNT {count}"), &keys);
                cursor = words.remove(0);
                words.into_iter().for_each(|key| assert_eq!(found.insert(key, part), None));
                if cursor == "0" {
                    break;
                }
            }
        }
        assert_eq!(found.len(), 600);
        assert!((0..300).all(|tag| {
            found[&format!("{{{tag}}}{}", 2 * tag)] == found[&format!("{{{tag}}}{}", 2 * tag + 1)]
        }));
    }
    for (command, error) in [
        ("SCAN 0 PART 4 3", "invalid part"),
        ("SCAN 0 PART 0 0", "invalid part"),
        ("SCAN 0 PART 1", "syntax"),
        ("SCAN 0 PART 1 16385", "too many parts"),
        ("SCAN 5 PART 1 3", "another part"),
        ("HSCAN key 0 PART 1 3", "syntax"),
    ] {
        assert!(ask(command, &keys)[0].contains(error), "{command}");
    }
}
