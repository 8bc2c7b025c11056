//! The console's JSON API: the cluster's overview, the outcome of an ID, and a key's history.
//! The page itself is in the crate's `console/` folder. An overview costs one status request to
//! every node, however many people are watching, and nothing while nobody is.

use std::{
    sync::{Arc, Mutex, Weak},
    time::{Duration, Instant, SystemTime},
};

use serde_json::{Value, json};
use tallyport_model::{
    Blob, NodeId, codec,
    history::{Cursor, HistoryAnswer, HistoryRequest, KeyCursor, KeyQuery, Position, Transaction},
    placement::{AdminAnswer, AdminRequest, NodeStatus, Overview, SplittingShard},
    request::{Answer, Outcome, Request},
    step::Output,
};
use tallyport_node::{Input, Latency};
use tallyport_redis::{
    limits::{MAX_ID_BYTES, MAX_KEY_BYTES},
    transaction_json,
};

use super::{
    console_metrics::ConsoleMetrics,
    node_handle::NodeHandle,
    user_rates::{UserRates, busiest},
};
use crate::{
    clients::console_requests::ConsoleResponse,
    net::http::Reply,
    observe::{
        events::RecordedEvent,
        metrics::{Rates, WorkerMetrics},
    },
};

const JSON: &str = "application/json";
/// An overview is reused for this long, and for longer in a larger cluster, where it costs more.
const OVERVIEW_TTL: Duration = Duration::from_millis(900);
const OVERVIEW_TTL_PER_NODE: Duration = Duration::from_millis(4);

/// How many of the whole cluster's events an overview lists.
const LISTED_EVENTS: usize = 100;
/// How many transactions one page of a key's history has.
const LISTED_TRANSACTIONS: u16 = 50;

/// Any number of pages of history may be this long. Only one at a time may be longer.
const SMALL_PAGE_BYTES: usize = 256 << 10;
/// A page is built whole, so a longer one is refused. `tallyport history key` streams its lines.
const MAX_PAGE_BYTES: usize = 12 << 20;

/// The room for one large page of history. It is taken for as long as that page's reply lives.
#[derive(Default)]
pub struct PageRoom(Mutex<Weak<()>>);

impl PageRoom {
    fn take(&self) -> Result<Box<dyn Send>, Reply> {
        let mut holder = self.0.lock().expect("a panic stops the node");
        if holder.strong_count() > 0 {
            return Err(Reply::text(
                503,
                "another large page of history is being sent; try again\n",
            ));
        }
        let room = Arc::new(());
        *holder = Arc::downgrade(&room);
        Ok(Box::new(room))
    }
}

/// The last overview and when it expires. All viewers share it.
#[derive(Default)]
pub struct OverviewCache(Mutex<Option<(String, Instant)>>);

pub fn overview(node_handle: &NodeHandle, cache: &OverviewCache) -> Result<Reply, Reply> {
    let mut last = cache.0.lock().expect("a panic stops the node");
    if let Some((page, _)) = last.as_ref().filter(|(_, expires)| Instant::now() < *expires) {
        return Ok(Reply::found(JSON, page));
    }
    let asked = Instant::now();
    let ConsoleResponse::Admin(AdminAnswer::Overview(overview)) =
        node_handle.ask(|ticket| Input::Admin(ticket, AdminRequest::Overview))?
    else {
        return Err(Reply::text(503, "the node is too busy to ask the others\n"));
    };
    let ttl = OVERVIEW_TTL + OVERVIEW_TTL_PER_NODE * overview.status.nodes.len() as u32;
    let page = describe(&overview, ttl).to_string();
    *last = Some((page.clone(), asked + ttl));
    Ok(Reply::found(JSON, page))
}

fn describe(
    Overview { status, console_metrics, shards, slots }: &Overview,
    ttl: Duration,
) -> Value {
    let (mut total, mut users) = (Rates::default(), Vec::new());
    let (mut events, mut all) = (Vec::new(), WorkerMetrics::default());
    let console_metrics: Vec<_> = (console_metrics.iter().zip(&status.nodes))
        .map(|(encoded, node)| {
            // A node of another release may encode them differently, and is then shown without them.
            let metrics: ConsoleMetrics = codec::decode(encoded).ok()?;
            total.add(&metrics.rates);
            users.extend(metrics.users);
            all.note_backups(metrics.backups);
            events.extend(metrics.events.into_iter().map(|event| (node, event)));
            Some(json!({
                "rates": rates(&metrics.rates),
                "clients": metrics.clients,
                "uptime_seconds": metrics.uptime_seconds,
                "disk": {"used": metrics.disk_used, "free": metrics.disk_free, "full": metrics.disk_full},
            }))
        })
        .collect();
    let hot_key = |(key, heat): &(Blob, u32)| {
        let shard = slots.owner_of_key(key).0;
        json!({"key": text(key), "heat": heat, "shard": shard})
    };
    let user = |UserRates { name, commands, refusals, latency }: UserRates| {
        let (commands, refusals, p99) =
            (commands.round(), refusals.round(), percentile(&latency, 0.99));
        json!({"name": name, "commands": commands, "refusals": refusals, "p99_ms": p99})
    };
    // JavaScript's numbers cannot hold an ID.
    let backup = |(id, time): (u64, _)| json!({"id": id.to_string(), "unix_ms": time});
    let split = |SplittingShard { shard, at, stage }: &SplittingShard| {
        let doing = stage.map_or("waiting for a leader", |stage| stage.describe());
        json!({"shard": shard, "at": at, "doing": doing})
    };
    json!({
        "refresh_ms": ttl.as_millis() as u64,
        "taken_ms": SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64,
        "status": status,
        "rates": rates(&total),
        "hot_keys": total.hot_keys.iter().map(hot_key).collect::<Vec<_>>(),
        "users": busiest(users).into_iter().map(user).collect::<Vec<_>>(),
        "events": list_events(events, &status.nodes),
        "metrics": console_metrics,
        "shards": shards,
        "splits": {
            "done": slots.shard_count() - slots.formed_with(),
            "under_way": status.splitting.iter().map(split).collect::<Vec<_>>(),
        },
        "backups": all.backups.into_iter().map(backup).collect::<Vec<_>>(),
    })
}

/// The latest events, the newest first. Routine ones give way to warnings if there are too many.
fn list_events(mut events: Vec<(&NodeStatus, RecordedEvent)>, nodes: &[NodeStatus]) -> Vec<Value> {
    events.sort_by_key(|(_, recorded)| (recorded.event.is_warning(), recorded.unix_ms));
    events.drain(..events.len().saturating_sub(LISTED_EVENTS));
    events.sort_by_key(|(_, recorded)| recorded.unix_ms);
    let name = |node: NodeId| {
        let id = format!("{node:?}");
        nodes.iter().find(|known| known.id == id).map_or(id, |known| known.addr.clone())
    };
    let describe = |(node, RecordedEvent { unix_ms, event }): &(&NodeStatus, RecordedEvent)| {
        json!({
            "unix_ms": unix_ms,
            "node": node.addr,
            "kind": event.kind().name(),
            "warning": event.is_warning(),
            "text": event.describe(name),
        })
    };
    events.iter().rev().map(describe).collect()
}

fn rates(rates: &Rates) -> Value {
    let latency = |counts| json!({"p50": percentile(counts, 0.5), "p99": percentile(counts, 0.99)});
    json!({
        "committed": rates.committed.round(),
        "aborted": rates.aborted.round(),
        "values_read": rates.values_read.round(),
        "requests": (rates.committed + rates.aborted + rates.reads + rates.errors).round(),
        "errors": rates.errors.round(),
        "refused": rates.refused.round(),
        "conflicts": rates.conflicts.round(),
        "read_ms": latency(&rates.read_latency),
        "write_ms": latency(&rates.write_latency),
    })
}

/// In milliseconds, rounded up to its bucket's ceiling. `None` if there were no requests.
fn percentile(counts: &[u64], share: f64) -> Option<f64> {
    let mut wanted = counts.iter().map(|&count| count as f64).sum::<f64>() * share;
    let bucket = counts.iter().take(Latency::BUCKETS).position(|&count| {
        wanted -= count as f64;
        count > 0 && wanted <= 0.0
    });
    Some(Latency::ceiling(bucket?) as f64 / 1e3)
}

/// Looks an ID up without fencing it.
pub fn transaction(node_handle: &NodeHandle, query: &str) -> Result<Reply, Reply> {
    let id = query.strip_prefix("id=").map(|id| percent_encoding::percent_decode_str(id).collect());
    let id: Vec<u8> = id.unwrap_or_default();
    if !(1..=MAX_ID_BYTES).contains(&id.len()) {
        return Err(Reply::text(400, format!("an ID is 1 to {MAX_ID_BYTES} bytes\n")));
    }
    let peek = Request::Peek { id: Blob::new(&id) };
    let outcome = match node_handle.ask(|ticket| Input::Request(ticket, peek))? {
        ConsoleResponse::Answer(Answer::NoOutcome) => json!({"outcome": null}),
        ConsoleResponse::Answer(Answer::Final(Outcome::Committed { outputs, .. })) => {
            json!({"outcome": "committed", "values": outputs.to_vec().iter().map(value).collect::<Vec<_>>()})
        }
        ConsoleResponse::Answer(Answer::Final(Outcome::Aborted(fault))) => {
            let (reason, clause) = tallyport_redis::explain(&fault);
            json!({"outcome": "aborted", "reason": reason, "clause": clause})
        }
        ConsoleResponse::Answer(Answer::Final(Outcome::Stopped(stop))) => {
            let (reason, clause) = tallyport_redis::explain(&stop.fault());
            json!({"outcome": "aborted", "reason": reason, "clause": clause})
        }
        ConsoleResponse::Answer(Answer::Expired) => {
            return Err(Reply::text(410, "this ID is older than outcomes are kept\n"));
        }
        _ => return Err(Reply::text(503, "the shard that holds this ID cannot answer now\n")),
    };
    Ok(Reply::found(JSON, outcome.to_string()))
}

/// One page of a key's history. The query is `before=CURSOR&key=KEY`, and the cursor may be empty.
pub fn history(node_handle: &NodeHandle, query: &str, room: &PageRoom) -> Result<Reply, Reply> {
    let query =
        key_query(query).ok_or_else(|| Reply::text(400, "that is no key or no cursor\n"))?;
    let request = Request::History(Box::new(HistoryRequest::Key(query)));
    let answer = match node_handle.ask(|ticket| Input::Request(ticket, request))? {
        ConsoleResponse::Answer(Answer::History(answer)) => *answer,
        _ => return Err(Reply::text(503, "a shard that holds this history cannot answer now\n")),
    };
    let HistoryAnswer::Key(transactions, next, (cluster, pasts)) = answer else {
        return Err(Reply::text(409, "history is off; see `tallyport history enable`\n"));
    };
    history_page(transactions, next, |position| pasts.cursor_after(cluster, position), room)
}

fn history_page(
    transactions: Vec<Transaction>,
    next: Option<KeyCursor>,
    cursor_after: impl Fn(Position) -> Cursor,
    room: &PageRoom,
) -> Result<Reply, Reply> {
    let mut page = Reply::found(JSON, r#"{"transactions":["#);
    let make_room = |page: &mut Reply, more: usize| {
        let bytes = page.body.len() + more;
        if bytes > MAX_PAGE_BYTES {
            let advice = "these transactions are too large to show; use `tallyport history key`\n";
            return Err(Reply::text(413, advice));
        }
        if bytes > SMALL_PAGE_BYTES && page.room.is_none() {
            page.room = Some(room.take()?);
        }
        Ok(())
    };
    let mut separator = "";
    for transaction in transactions {
        // This is only an estimate, which escaping can exceed, so the line itself is measured too.
        make_room(&mut page, transaction.text_bytes())?;
        let cursor = cursor_after(transaction.position);
        if let Some(line) = transaction_json(&transaction, cursor, |_| true) {
            make_room(&mut page, line.len())?;
            page.body.extend([separator, &String::from_utf8_lossy(&line)]);
            separator = ",";
        }
    }
    page.body += &format!(r#"],"next":{}}}"#, json!(next.map(|next| next.to_text())));
    Ok(page)
}

fn key_query(query: &str) -> Option<KeyQuery> {
    let (cursor, key) = query.strip_prefix("before=")?.split_once("&key=")?;
    let cursor = if cursor.is_empty() { None } else { Some(KeyCursor::parse(cursor.as_bytes())?) };
    let key = Blob::new(&percent_encoding::percent_decode_str(key).collect::<Vec<_>>());
    (key.len() <= MAX_KEY_BYTES).then_some(KeyQuery { key, cursor, count: LISTED_TRANSACTIONS })
}

fn value(output: &Output) -> Value {
    match output {
        Output::String(bytes) => text(bytes).into(),
        Output::Integer(number) => number.to_string().into(),
        Output::Nil => Value::Null,
        other => format!("({} bytes; PEEK shows them)", other.size()).into(),
    }
}

fn text(bytes: &[u8]) -> String {
    str::from_utf8(bytes).map_or_else(|_| bytes.escape_ascii().to_string(), str::to_owned)
}

#[cfg(test)]
mod tests {
    use tallyport_model::{
        ClusterId,
        history::{Change, Edit, KeyChanges, Target},
    };

    use super::*;

    /// A page with two transactions, each of which added to so many fields of a hash with a long name.
    fn page_with(fields: i64, room: &PageRoom) -> Result<Reply, u16> {
        let add = |field: i64| Change { target: Target::Field(field.into()), edit: Edit::Add(1) };
        let (key, changes) = (Blob::new(&[b'k'; 4000]), (0..fields).map(add).collect());
        let keys = vec![KeyChanges { key, changes, expiry: None, previous: 0 }];
        let transaction =
            Transaction { position: Position::default(), time: 0, receipt: None, keys };
        let cursor_after = |position| Cursor::new(ClusterId(1), position);
        history_page(vec![transaction; 2], None, cursor_after, room).map_err(|it| it.status)
    }

    #[test]
    fn only_one_large_page_of_history_is_held_at_a_time_and_none_that_is_huge() {
        let room = PageRoom::default();
        let large = page_with(100, &room).unwrap();
        let parsed: Value = serde_json::from_str(&large.body).unwrap();
        assert_eq!(parsed["transactions"][1]["changes"][99]["field"], "99");
        assert_eq!(page_with(100, &room).err(), Some(503));
        assert!(page_with(1, &room).is_ok());
        drop(large);
        assert_eq!(page_with(10_000, &room).err(), Some(413));
        assert!(page_with(100, &room).is_ok());
    }

    #[test]
    fn a_percentile_is_the_ceiling_of_the_bucket_that_it_falls_in() {
        let counts = [0, 98, 0, 1, 1];
        assert_eq!(percentile(&counts, 0.5), Some(0.096));
        assert_eq!(percentile(&counts, 0.99), Some(0.128));
        assert_eq!(percentile(&[0, 0], 0.5), None);
    }
}
