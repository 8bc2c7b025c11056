//! How a pool resends, seen from a made-up node.

use std::{
    io::{Read, Write},
    net::{TcpListener, TcpStream},
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use clap::{Args, FromArgMatches};

use super::{Cluster, Command, Kind, Pool, Reply, Request};
use crate::args::Options;

/// The replies that the node gives to the copies that it gets, in turn. `None` is silence.
type Script = Arc<Mutex<Vec<Option<&'static str>>>>;

fn serve(mut stream: TcpStream, script: &Script) -> Option<()> {
    let (mut input, mut scratch) = (Vec::new(), [0; 1024]);
    loop {
        let count = stream.read(&mut scratch).ok().filter(|&count| count > 0)?;
        input.extend_from_slice(&scratch[..count]);
        let mut unread = input.as_slice();
        while let Some(mut command) = Reply::split(&mut unread) {
            let words = (0..command.array().unwrap()).map(|_| command.value().unwrap());
            let next = || script.lock().unwrap().pop().flatten();
            let reply = match words.collect::<Vec<_>>()[..] {
                [b"PING"] => Some("+PONG".into()),
                [b"TXN", b"id"] => next().map(String::from),
                [b"ASYNC", number, b"TXN", b"id"] => {
                    next().map(|reply| format!("*2\r\n:{}\r\n{reply}", number.escape_ascii()))
                }
                ref other => panic!("{other:?}"),
            };
            reply.map(|reply| stream.write_all(format!("{reply}\r\n").as_bytes()));
        }
        input = unread.to_vec();
    }
}

fn pool_for(listener: &TcpListener, flags: &str) -> Pool<()> {
    let line =
        format!("run drop --connections 1 --host {} {flags}", listener.local_addr().unwrap());
    let matches = Options::augment_args(clap::Command::new("run"));
    let options = Options::from_arg_matches(&matches.get_matches_from(line.split_whitespace()));
    Pool::new(&Cluster::new(&options.unwrap()).unwrap(), &[Kind::Write], 1).unwrap()
}

/// Sends one request. Returns it, whether it got a final reply, and how many refusals were timed.
fn send(
    flags: &str,
    refusals: u32,
    replies: &[Option<&'static str>],
) -> (Request<()>, bool, usize) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut pool = pool_for(&listener, flags);
    let script: Script = Arc::new(Mutex::new(replies.iter().rev().copied().collect()));
    std::thread::spawn(move || {
        for (stream, script) in listener.incoming().flatten().zip(std::iter::repeat(script)) {
            std::thread::spawn(move || serve(stream, &script));
        }
    });

    let deadline = Instant::now() + Duration::from_secs(60);
    let request = Request::new(Kind::Write, Command::new(&[b"TXN", b"id"]), deadline, ());
    pool.submit(Request { refusals_left: refusals, ..request }, Instant::now());
    let mut ended = Vec::new();
    while !pool.is_empty() {
        pool.turn(None, |request, reply, _| ended.push((request, reply.is_some()))).unwrap();
    }
    let [(request, answered)] = <[_; 1]>::try_from(ended).ok().expect("it ends exactly once");
    (request, answered, pool.take_refusal_latencies().count())
}

#[test]
fn silence_brings_another_copy_of_the_same_request() {
    for flags in ["--resend-after 300", "--resend-after 300 --async"] {
        let began = Instant::now();
        let (request, answered, _) = send(flags, 1, &[None, None, Some("+OK")]);
        assert!(answered && request.resends >= 2, "{flags}");
        assert!(began.elapsed() >= Duration::from_millis(600), "{flags}");
    }
}

#[test]
fn a_refused_request_is_in_doubt_only_if_some_copy_may_have_taken_effect() {
    let (refusal, unknown) = (Some("-OVERLOADED no"), Some("-UNKNOWN perhaps"));
    for flags in ["", "--async"] {
        let (request, answered, timed) = send(flags, 2, &[refusal, refusal]);
        assert_eq!((answered, request.in_doubt, timed), (false, false, 2), "{flags}");
        let (request, answered, timed) = send(flags, 1, &[unknown, refusal]);
        assert_eq!((answered, request.in_doubt, timed), (false, true, 1), "{flags}");
    }
    let (request, answered, _) = send("--resend-after 300", 1, &[None, refusal]);
    assert_eq!((answered, request.in_doubt), (false, true));
}

#[test]
fn no_copies_pile_up_behind_sockets_that_are_full() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut pool = pool_for(&listener, "--resend-after 20 --async");
    std::thread::spawn(move || {
        // Each connection is greeted, and then kept open but never read.
        let greet = |mut stream: TcpStream| stream.write_all(b"+PONG\r\n").map(|()| stream);
        Vec::from_iter(listener.incoming().flatten().map(greet))
    });
    let (command, now) = (Command::new(&[b"SET", b"key", &vec![0; 16 << 20]]), Instant::now());
    pool.submit(Request::new(Kind::Write, command, now + Duration::from_secs(1), ()), now);
    while !pool.is_empty() {
        pool.turn(None, |request, _, _| assert!(request.resends < 8, "{}", request.resends))
            .unwrap();
    }
}
