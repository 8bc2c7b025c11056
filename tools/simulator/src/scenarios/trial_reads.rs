//! Blocks that pop from sets and then read them first, compared with a model. The sets lie on both
//! sides of the size above which a shard draws from a pool.

use std::collections::BTreeSet;

use tallyport_model::{Blob, Instant, Timestamp};
use tallyport_redis::{Call, Moment, Response, Session};

use super::cluster;
use crate::{rng::SeededRng, run::Run, statement::Reply};

type Set = BTreeSet<Blob>;

/// Sends the lines on a new connection, and returns the last reply.
fn say(run: &mut Run, lines: &[String], serial: u64) -> Reply {
    let (mut session, now) = (Session::new(1), Instant(0));
    session.receive((lines.join("\r\n") + "\r\n").as_bytes(), now);
    while let Some((id, call)) = session.poll(now) {
        let response = match call {
            Call::Request(request) => {
                let call = run.cluster.request(0, request);
                run.await_answer(call).unwrap();
                Response::Answer(run.cluster.history.answer_for_session(call).unwrap())
            }
            _ => Response::Moment(Moment {
                now,
                wall: Timestamp(0),
                told: Timestamp(0),
                agreed: None,
                serial,
            }),
        };
        session.respond(id, response);
    }
    let mut output = session.output();
    std::iter::from_fn(|| Reply::parse(&mut output)).last().unwrap()
}

fn members(reply: &Reply) -> Set {
    match reply {
        Reply::Nil => Set::new(),
        Reply::Bulk(member) => Set::from([member.clone()]),
        Reply::Array(all) => all.iter().flat_map(members).collect(),
        other => panic!("{other:?}"),
    }
}

/// Checks a command's reply, and does to the two sets what the command should have done.
fn follow(command: &str, reply: &Reply, [from, to]: &mut [Set; 2]) {
    match command.split(' ').collect::<Vec<_>>()[..] {
        ["SPOP", _, ref count @ ..] => {
            let (popped, count) = (members(reply), count.first().map_or(Ok(1), |it| it.parse()));
            assert_eq!(popped.len(), from.len().min(count.unwrap()));
            assert!(popped.iter().all(|member| from.remove(member)), "{popped:?} were not there");
        }
        ["SRANDMEMBER", ..] => assert!(members(reply).is_subset(from)),
        ["SREM", _, member] => _ = from.remove(&Blob::from(member)),
        ["SMOVE", _, _, member] => {
            let moved = from.take(&Blob::from(member));
            assert_eq!(*reply, Reply::Integer(moved.is_some().into()));
            to.extend(moved);
        }
        ["COPY" | "SINTERSTORE", ..] => to.clone_from(from),
        ["SUNIONSTORE", ..] => to.extend(from.clone()),
        ["RENAME", ..] => *to = std::mem::take(from),
        _ => unreachable!(),
    }
}

#[test]
fn a_command_that_reads_first_sees_exactly_what_its_block_has_popped() {
    const COMMANDS: [&str; 9] = [
        "SPOP a",
        "SPOP a 3",
        "SPOP a 0",
        "SRANDMEMBER a 2",
        "SREM a 7",
        "SMOVE a b 9",
        "COPY a b REPLACE",
        "SINTERSTORE b a a",
        "SUNIONSTORE b a b",
    ];
    let (mut run, mut rng) = (cluster(3), SeededRng::new(1));
    for round in 0..24 {
        let names: Vec<_> = (0..[40, 1200, 1200][round % 3]).map(|it| it.to_string()).collect();
        say(&mut run, &["DEL a b".into(), format!("SADD a {}", names.join(" "))], 0);
        let mut sets = [names.iter().map(|name| Blob::from(&name[..])).collect(), Set::new()];

        let mut commands: Vec<_> = (0..5).map(|_| rng.pick(&COMMANDS)).collect();
        commands.push(["RENAME a b", "SPOP a"][round / 2 % 2]);
        let opening = ["MULTI".into(), format!("TXID {round}")].into_iter().take(1 + round % 2);
        let queued = commands.iter().map(|&command| command.into());
        let lines: Vec<String> = opening.chain(queued).chain(["EXEC".into()]).collect();
        let reply = say(&mut run, &lines, rng.bits());
        let Reply::Array(replies) = reply else { panic!("{lines:?} got {reply:?}") };
        for (command, reply) in commands.iter().zip(&replies[round % 2..]) {
            follow(command, reply, &mut sets);
        }
        for (key, expected) in ["a", "b"].into_iter().zip(&sets) {
            let found = members(&say(&mut run, &[format!("SMEMBERS {key}")], 0));
            let wrong: Vec<_> = found.symmetric_difference(expected).collect();
            assert!(wrong.is_empty(), "after {commands:?}, {key} is wrong about {wrong:?}");
        }
        if round % 2 == 1 {
            assert_eq!(say(&mut run, &lines, rng.bits()), Reply::Array(replies));
        }
    }
}
