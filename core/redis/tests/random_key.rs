//! `RANDOMKEY` against a store of one shard.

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

/// How often each reply comes.
fn draw(names: impl Iterator<Item = String>, times: u64) -> BTreeMap<Vec<u8>, f64> {
    let place = |name: &[u8]| (Cursor::of(Slot::of(name), name), Blob::new(name));
    let mut keys: Vec<_> = names.map(|name| place(name.as_bytes())).collect();
    keys.sort();
    let (mut session, mut counts) = (Session::new(1), BTreeMap::new());
    for serial in 0..times {
        session.receive(b"RANDOMKEY\r\n", Instant(0));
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
                Call::Request(request) => Response::Answer(answer(request, &keys)),
                other => panic!("{other:?}"),
            };
            session.respond(id, response);
        }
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
