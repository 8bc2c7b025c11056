//! What a session spends on one command, from bytes in to bytes out, with a node that costs nothing.
//!
//!     cargo run --release -p tallyport-redis --example cost -- [NAME [ROUNDS]]

use std::{hint::black_box, time::Instant};

use tallyport_model::{
    Blob, Timestamp,
    request::{Answer, Outcome, Request},
    step::Output,
};
use tallyport_redis::{Call, Response, Session};

const NOW: tallyport_model::Instant = tallyport_model::Instant(0);

const TRADE: &str = "TXN {104729}0191f3a2-7c1e-7b32-a1d4-5e6f7a8b9c0d \
    IF wallet:{104729} GE 30 HIF inv:{7919} sword-12 EXISTS \
    ADD wallet:{104729} -30 ADD wallet:{7919} 30 \
    HDEL inv:{7919} sword-12 HSET inv:{104729} sword-12 +3 GET wallet:{104729}";

const BLOCK: &str = "MULTI; TXID {104729}0191f3a2-7c1e-7b32-a1d4-5e6f7a8b9c0d; \
    DECRBY wallet:{104729} 30; INCRBY wallet:{7919} 30; \
    HDEL inv:{7919} sword-12; HSET inv:{104729} sword-12 +3; EXEC";

fn main() {
    measure("TXN of 7 clauses", TRADE, 1);
    measure("block of 4 with an ID", BLOCK, 1);
    measure("GET", "GET wallet:{104729}", 1);
    measure("GET, 16 pipelined", "GET wallet:{104729}", 16);
    measure("SET, 16 pipelined", "SET wallet:{104729} 70", 16);
    measure("HGET", "HGET inv:{7919} sword-12", 1);
}

#[expect(clippy::disallowed_methods, reason = "this measures the core from outside")]
fn measure(name: &str, commands: &str, depth: u32) {
    let rounds = std::env::args().nth(2).map_or(50_000, |it| it.parse().expect("a number"));
    if std::env::args().nth(1).is_some_and(|wanted| wanted != name) {
        return;
    }
    let bytes = commands.split("; ").map(encode).collect::<String>().repeat(depth as usize);
    let mut session = Session::new(1);
    let mut time = || {
        let start = Instant::now();
        for _ in 0..rounds {
            session.receive(black_box(bytes.as_bytes()), NOW);
            while let Some((id, Call::Request(request))) = session.poll(NOW) {
                session.respond(id, Response::Answer(answer(black_box(request))));
            }
            session.written(black_box(session.output()).len());
        }
        start.elapsed() / (rounds * depth)
    };
    println!("{name:24}{:?}", (0..20).map(|_| time()).min().expect("there were runs"));
}

fn encode(command: &str) -> String {
    let words: Vec<_> = command.split(' ').map(|w| format!("${}\r\n{w}\r\n", w.len())).collect();
    format!("*{}\r\n{}", words.len(), words.concat())
}

fn answer(request: Request) -> Answer {
    let value = Output::String("70".into());
    match request {
        Request::Read(steps) | Request::MergedRead(steps) => {
            Answer::Snapshot { at: Timestamp(1), outputs: vec![value; steps.len()].into() }
        }
        Request::Write { steps, idempotency_key } => Answer::Final(Outcome::Committed {
            outputs: vec![value; steps.iter().filter(|step| step.answered()).count()].into(),
            memo: idempotency_key
                .map_or_else(Blob::default, |idempotency_key| idempotency_key.memo),
        }),
        other => unreachable!("nothing here asks for {other:?}"),
    }
}
