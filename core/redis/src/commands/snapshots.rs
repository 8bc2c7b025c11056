//! Pinned snapshots, and the operator's commands for backups and for old outcomes.

use tallyport_model::{
    ClusterId, backup, codec,
    control::{ControlRequest, ControlResponse, Retention, decode_order},
    request::{Answer, Request},
};

use super::{
    command::{Command, Keys, Run::Alone},
    scans,
};
use crate::{
    api::{Call, Moment},
    client::{Awaited, Client},
    error::{Error, Result},
    reply::{outcome::settled, unmarked},
    resp::{Arguments, integer, is},
};

pub const COMMANDS: &[Command] = &[
    Command::new("snapshot", -2, Keys::None, Alone(snapshot))
        .doc("(BEGIN | END)", "Pins one moment, which this connection's reads then see."),
    Command::new("retention", -1, Keys::None, Alone(retention))
        .doc("[seconds]", "Returns or sets how long outcomes are kept. 0 means for ever."),
    Command::new("archive", -2, Keys::None, Alone(archive)).doc(
        "FORMAT number [CLUSTER id] part...",
        "Carries the orders of tallyport backup and tallyport restore.",
    ),
];

const NO_PIN: &str = "ERR no snapshot has begun on this connection";
const OTHER_RELEASE: &str = "ERR this tallyport command and this node are of releases that cannot \
    share a backup; use the command of the release that the node runs";
const LEFT: &str =
    "SNAPSHOTLOST this cursor is from a snapshot, and this connection is in none; begin again";

/// Refuses to continue a snapshot's scan on newer data, as a client that has reconnected by itself would.
#[inline]
pub fn check_cursor(client: &Client, name: &str, arguments: Arguments) -> Result {
    let cursor = match name {
        "scan" => &arguments[0],
        "hscan" | "sscan" | "zscan" => &arguments[1],
        _ => return Ok(()),
    };
    if client.pin.is_none() && scans::parse_cursor(cursor).is_ok_and(|it| unmarked(it).is_some()) {
        return Err(LEFT.into());
    }
    Ok(())
}

fn snapshot(client: &mut Client, arguments: Arguments) -> Result {
    let verb = &arguments[0];
    if arguments.len() > 1 {
        Err(Error::arity("snapshot"))
    } else if is(verb, "BEGIN") {
        if client.pin.is_some() {
            return Err("ERR a snapshot has already begun on this connection".into());
        }
        client.request(Request::Pin, Awaited::Pin)
    } else if is(verb, "END") {
        client.pin.ok_or(NO_PIN)?;
        client.replies.ok();
        release(client)
    } else {
        Err(Error::unknown_subcommand("SNAPSHOT", verb))
    }
}

/// Ends the connection's snapshot, if it has one. It adds nothing to the replies.
pub fn release(client: &mut Client) -> Result {
    client.replies.marks_cursors = false;
    client.pin.take().map_or(Ok(()), |pin| client.request(Request::Unpin(pin), Awaited::Unpin))
}

pub fn begun(client: &mut Client, answer: Answer) -> Result {
    let Answer::Pinned(pin) = answer else { return settled(answer).map(drop) };
    client.pin = Some(pin);
    client.replies.marks_cursors = true;
    client.ok()
}

fn retention(client: &mut Client, arguments: Arguments) -> Result {
    match arguments.len() {
        0 => ask_retention(client, None),
        1 => {
            let seconds = integer(&arguments[0])?.try_into();
            let seconds = seconds.map_err(|_| "ERR the period is out of range")?;
            client.call(Call::Moment, Awaited::NewRetention(seconds))
        }
        _ => Err(Error::arity("retention")),
    }
}

pub fn set_retention(client: &mut Client, seconds: u32, moment: Moment) -> Result {
    // Each leader also has a time of its own, which is never too late.
    let wall = moment.agreed.map_or(i64::MAX, |[earliest, _]| earliest);
    ask_retention(client, Some(Retention { seconds, wall }))
}

fn ask_retention(client: &mut Client, new: Option<Retention>) -> Result {
    let request = Request::Control { shard: None, control: ControlRequest::Retain(new) };
    client.request(request, Awaited::Retention(new.map(|new| new.seconds)))
}

pub fn reply_to_retention(client: &mut Client, set: Option<u32>, answer: Answer) -> Result {
    let Answer::Control(responses) = answer else { return settled(answer).map(drop) };
    let all_say = |seconds| {
        responses.iter().all(|response| *response == ControlResponse::Retains { seconds })
    };
    match (set, responses.first()) {
        (Some(seconds), _) if all_say(seconds) => client.replies.ok(),
        (None, Some(&ControlResponse::Retains { seconds })) if all_say(seconds) => {
            client.replies.integer(seconds.into());
        }
        _ => return Err("UNKNOWN the shards differ in their retention; set it again".into()),
    }
    Ok(())
}

/// An order may be longer than one argument can be, so it comes in parts.
fn archive(client: &mut Client, arguments: Arguments) -> Result {
    client.access.require_admin()?;
    // mutant: archive_names_its_format
    let arguments = after_format(arguments)?;
    let is_bound = arguments.len() > 2 && is(&arguments[0], "cluster");
    let cluster = is_bound.then(|| parse_cluster(&arguments[1])).transpose()?;
    let parts = arguments.skip(if is_bound { 2 } else { 0 });
    let encoded = parts.iter().collect::<Vec<_>>().concat();
    let (shard, control) = decode_order(&encoded)
        .map_err(|_| "ERR malformed order; use the release that this node runs")?;
    let mut request = Request::Control { shard, control };
    if let Some(cluster) = cluster {
        request = Request::ForCluster(cluster, Box::new(request));
    }
    client.request(request, Awaited::Archive)
}

/// Orders carry stored rows, which a release of another format would keep and misread.
fn after_format(arguments: Arguments) -> Result<Arguments> {
    let is_ours = arguments.len() > 2
        && is(&arguments[0], "format")
        && integer(&arguments[1]) == Ok(backup::FORMAT.into());
    is_ours.then(|| arguments.skip(2)).ok_or(OTHER_RELEASE.into())
}

fn parse_cluster(text: &[u8]) -> Result<ClusterId> {
    let id = str::from_utf8(text).ok().and_then(|text| u64::from_str_radix(text, 16).ok());
    Ok(ClusterId(id.ok_or("ERR invalid cluster ID")?))
}

pub fn reply_to_archive(client: &mut Client, answer: Answer) -> Result {
    let Answer::Control(responses) = answer else { return settled(answer).map(drop) };
    let encoded = codec::encode(&responses);
    // A buffer that grew by doubling could be too large for the node to keep the connection open.
    client.replies.reserve(encoded.len() + 32);
    client.replies.bulk(encoded);
    Ok(())
}
