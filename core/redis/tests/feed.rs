//! What a consumer of the feed is shown, and when its session asks for another page.

use std::time::Duration;

use tallyport_model::{
    ClusterId, Instant, Timestamp,
    history::{
        Cursor, FeedPage, HistoryAnswer, HistoryRequest, KeyChanges, Position, Start, Transaction,
    },
    request::{Answer, Request},
};
use tallyport_redis::{Call, Response, Session, Standing};

const SECOND: u64 = 1_000_000_000;

fn cursor(at: u64) -> Cursor {
    Cursor::new(ClusterId(1), Position::end_of(Timestamp(at)))
}

/// The transaction at second `n` changes the keys `all` and `key:n`.
fn transaction(second: u64) -> Transaction {
    let keys = ["all".to_owned(), format!("key:{second}")].map(|key| KeyChanges {
        key: key.as_bytes().into(),
        changes: Vec::new(),
        expiry: Some((None, Some(1))),
        previous: 0,
    });
    Transaction {
        position: cursor(second * SECOND).after,
        time: 0,
        receipt: None,
        keys: keys.into(),
    }
}

/// A page covers a second at most.
fn page(start: Start, shards: u16, now: Instant) -> Answer {
    let from = match start {
        Start::Onward(cursor) | Start::After(cursor) => cursor.after.at.0,
        Start::Now => now.0,
        _ => 0,
    };
    let to = now.0.min(from + SECOND);
    let transactions = (from / SECOND + 1..=to / SECOND).map(transaction).collect();
    let (next, head, pasts) = (
        cursor(to),
        Some(cursor(now.0).after).filter(|_| !matches!(start, Start::Onward(_))),
        Default::default(),
    );
    Answer::History(Box::new(HistoryAnswer::Changes(FeedPage {
        transactions,
        shards,
        next,
        head,
        pasts,
    })))
}

/// Sends a command at second 100, to a cluster that fails at second 200. Returns the reply, how
/// many milliseconds it took, and how many pages.
fn ask(command: &str, consumers: usize) -> (String, u128, usize) {
    ask_shards(command, consumers, 1)
}

fn ask_shards(command: &str, consumers: usize, shards: u16) -> (String, u128, usize) {
    let began = Instant(100 * SECOND);
    let (mut session, mut now, mut pages) = (Session::new(1), began, 0);
    session.receive(format!("{command}\r\n").as_bytes(), now);
    loop {
        while let Some((id, call)) = session.poll(now) {
            let Call::Request(Request::Continuation { request, is_low_priority: true, .. }) = call
            else {
                panic!("{call:?}")
            };
            let Request::History(request) = *request else { panic!("{request:?}") };
            let HistoryRequest::Changes(start, _) = *request else { panic!("{request:?}") };
            let answer =
                if now.0 < 200 * SECOND { page(start, shards, now) } else { Answer::Unavailable };
            session.respond(id, Response::Answer(answer));
            pages += 1;
        }
        if !session.is_waiting() {
            let reply = String::from_utf8_lossy(session.output()).replace("\r\n", " ");
            return (reply, (now - began).as_millis(), pages);
        }
        let standing = Standing { consumers, ..Standing::default() };
        now = session.review_blocked(false, &standing, now).unwrap_or(now);
        assert!(now - began < Duration::from_secs(101));
    }
}

#[test]
fn a_filter_passes_over_old_pages_at_once_and_shows_whole_transactions() {
    let (reply, millis, pages) = ask("CHANGES MATCH none MATCH key:4? BLOCK 0", 1);
    assert!(reply.contains(r#""key:40""#) && reply.contains(r#""all""#), "{reply}");
    assert_eq!((millis, pages), (0, 40));
    let (reply, ..) = ask("CHANGES MATCH key:4?", 1);
    assert!(reply.contains(&format!("{} *0 ", cursor(SECOND).to_text())), "{reply}");
}

#[test]
fn consumers_that_wait_share_a_rate_of_looks() {
    for (consumers, pause) in [(1, 50), (100, 500)] {
        let (reply, millis, pages) = ask("CHANGES NOW MATCH key:110 BLOCK 0", consumers);
        assert!(reply.contains("key:110"), "{reply}");
        assert!((10_000..=10_000 + pause).contains(&millis), "{millis}");
        assert!(pages as u128 <= 10_000 / pause + 40, "{pages}");
    }
}

#[test]
fn a_consumer_looks_less_often_at_thousands_of_shards() {
    let (reply, millis, pages) = ask_shards("CHANGES NOW MATCH key:110 BLOCK 0", 1, 4000);
    assert!(reply.contains("key:110") && millis <= 10_200 && pages <= 51, "{millis}, {pages}");
}

#[test]
fn a_reply_has_a_head_unless_it_is_told_not_to() {
    let (start, head) = (cursor(SECOND).to_text(), cursor(100 * SECOND).to_text());
    for options in ["", "MATCH key:40 BLOCK 0"] {
        let (reply, millis, _) = ask(&format!("CHANGES AFTER {start} {options} NOHEAD"), 1);
        assert!(reply.contains("key:") && reply.ends_with(" $-1 ") && millis == 0, "{reply}");
        let (reply, ..) = ask(&format!("CHANGES AFTER {start} {options}"), 1);
        assert!(reply.rsplit(' ').nth(1).unwrap().starts_with(&head[..32]), "{reply}");
    }
}

#[test]
fn a_wait_that_ends_with_nothing_says_where_to_go_on() {
    let (reply, millis, _) = ask("CHANGES NOW MATCH none BLOCK 3000", 1);
    assert!(reply.contains(&format!("{} *0 ", cursor(103 * SECOND).to_text())), "{reply}");
    assert_eq!(millis, 3000);
    let (reply, ..) = ask("CHANGES NOW MATCH none BLOCK 0", 200);
    assert!(reply.contains(&format!("{} *0 ", cursor(199 * SECOND).to_text())), "{reply}");
}
