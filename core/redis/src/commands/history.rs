//! `HISTORY` and `CHANGES`: a key's past, and the feed of all committed transactions.

pub mod feed;
pub mod json;

use tallyport_model::{
    history::{
        Cursor, HistoryAnswer, HistoryRequest, HistoryStatus, KeyCursor, KeyQuery, Position,
        Transaction,
    },
    request::{Answer, Request},
};

use super::command::{Command, Keys, Run::Alone, subcommand};
use crate::{
    client::{Awaited, Client},
    error::{Error, Limit, Result, SYNTAX},
    limits::{
        MAX_KEY_BYTES,
        history::{DEFAULT_COUNT, MAX_COUNT},
        history_json::LONG_LINE_BYTES,
    },
    reply::outcome::settled,
    resp::{Arguments, integer},
};

pub const COMMANDS: &[Command] = &[
    Command::new("history", -2, Keys::None, Alone(history)).doc(
        "(KEY key [BEFORE cursor] [COUNT count] | ENABLE seconds | DISABLE | STATUS)",
        "Returns the transactions that changed a key, or turns history on or off.",
    ),
    Command::new("changes", -1, Keys::None, Alone(feed::changes)).doc(
        "[AFTER cursor | SINCE time | NOW] [PART index count] [MATCH pattern]... [BLOCK milliseconds] [NOHEAD]",
        "Returns the next committed transactions, whole and in order.",
    ),
];

const BAD_CURSOR: &str = "ERR invalid cursor: give one that this command returned, unchanged";
const FOREIGN_CURSOR: &str = "ERR invalid cursor: it was not made by this cluster, or the nodes \
    have since been put back to older disks, or it is from a key's history while a shard was down";
const OFF: &str = "NOHISTORY history is off; turn it on with `tallyport history enable`";
const TOO_OLD: &str = "TOOOLD history does not go back that far, so transactions would be missed; \
    start again from a backup or a later time";
const INTERRUPTED: &str = "NOHISTORY a shard was recovered and may have lost transactions; \
    run `tallyport history enable` to start a new feed";

fn history(client: &mut Client, arguments: Arguments) -> Result {
    let (verb, rest) = subcommand(arguments);
    let request = match (&verb[..], rest.len()) {
        (b"key", 1..) => {
            client.access.charge(client.now)?;
            HistoryRequest::Key(key_query(rest)?)
        }
        (b"status", 0) => HistoryRequest::Status,
        (b"disable", 0) => HistoryRequest::Configure(0),
        (b"enable", 1) => {
            let seconds = integer(&rest[0])?.try_into().ok().filter(|&seconds| seconds > 0);
            HistoryRequest::Configure(seconds.ok_or("ERR the period is out of range")?)
        }
        (b"key" | b"status" | b"disable" | b"enable", _) => return Err(Error::arity("history")),
        _ => return Err(Error::unknown_subcommand("HISTORY", &arguments[0])),
    };
    ask(client, request)
}

fn ask(client: &mut Client, request: HistoryRequest) -> Result {
    let period =
        if let HistoryRequest::Configure(seconds) = request { Some(seconds) } else { None };
    client.request(Request::History(Box::new(request)), Awaited::History(period))
}

fn key_query(arguments: Arguments) -> Result<KeyQuery> {
    if arguments[0].len() > MAX_KEY_BYTES {
        return Err(Limit::Key.into());
    }
    let mut query = KeyQuery { key: arguments[0].into(), cursor: None, count: DEFAULT_COUNT };
    for (name, value) in arguments.skip(1).pairs().ok_or(SYNTAX)? {
        match &name.to_ascii_lowercase()[..] {
            b"before" => query.cursor = Some(KeyCursor::parse(value).ok_or(BAD_CURSOR)?),
            b"count" if integer(value)? > 0 => {
                query.count = integer(value)?.min(MAX_COUNT.into()) as u16;
            }
            _ => return Err(SYNTAX.into()),
        }
    }
    Ok(query)
}

pub fn reply(client: &mut Client, period: Option<u32>, answer: Answer) -> Result {
    let Answer::History(answer) = answer else { return settled(answer).map(drop) };
    match (*answer, period) {
        (HistoryAnswer::Off, _) => return Err(OFF.into()),
        (HistoryAnswer::TooOld, _) => return Err(TOO_OLD.into()),
        (HistoryAnswer::Foreign, _) => return Err(FOREIGN_CURSOR.into()),
        (HistoryAnswer::Interrupted, _) => return Err(INTERRUPTED.into()),
        (HistoryAnswer::Status(status), Some(seconds)) => {
            if status.retain_seconds != seconds || status.is_interrupted {
                return Err("UNKNOWN the shards differ in their history; set it again".into());
            }
            client.replies.ok();
        }
        (HistoryAnswer::Status(status), _) => reply_with_status(client, status),
        (HistoryAnswer::Changes(mut page), _) => {
            let transactions = std::mem::take(&mut page.transactions);
            client.replies.array(3);
            client.replies.bulk(page.next.to_text());
            reply_with_transactions(client, transactions, |it| page.cursor_after(it));
            let head = |it| Cursor { not_before: page.next.not_before, ..page.cursor_after(it) };
            client.replies.bulk_or_nil(page.head.map(|it| head(it).to_text()));
        }
        (HistoryAnswer::Key(transactions, next, (cluster, pasts)), _) => {
            client.replies.array(2);
            client.replies.bulk_or_nil(next.map(|next| next.to_text()));
            reply_with_transactions(client, transactions, |it| pasts.cursor_after(cluster, it));
        }
    }
    Ok(())
}

fn reply_with_status(client: &mut Client, status: HistoryStatus) {
    let state = match status {
        HistoryStatus { retain_seconds: 0, .. } => "off",
        HistoryStatus { is_interrupted: true, .. } => "interrupted",
        _ => "on",
    };
    client.replies.map(3);
    client.replies.entry("state", state);
    client.replies.entry("retain_seconds", status.retain_seconds.to_string());
    client.replies.bulk("since");
    client.replies.bulk_or_nil((state == "on").then(|| json::time(status.complete_since)));
}

fn reply_with_transactions(
    client: &mut Client,
    transactions: Vec<Transaction>,
    cursor_after: impl Fn(Position) -> Cursor,
) {
    let may_read = |key: &[u8]| client.access.may_read(key);
    let line = |it: Transaction| {
        let cursor = cursor_after(it.position);
        json::Line::new(it, cursor, may_read)
    };
    let lines: Vec<_> = transactions.into_iter().filter_map(line).collect();
    client.replies.array(lines.len());
    if lines.iter().map(|line| line.expected_bytes).sum::<usize>() > LONG_LINE_BYTES {
        let bytes = lines.iter().map(|line| line.transaction.memory()).sum();
        return client
            .replies
            .stream(Box::new(json::Lines(lines.into(), json::Piece::Head)), bytes);
    }
    let lines: Vec<_> = lines.iter().map(json::Line::to_vec).collect();
    // A buffer that grew by doubling could be too large for the node to keep the connection open.
    client.replies.reserve(lines.iter().map(|line| line.len() + 16).sum::<usize>() + 128);
    lines.iter().for_each(|line| client.replies.bulk(line));
}
