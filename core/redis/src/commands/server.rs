//! Questions about the server and its cluster.

use std::fmt::Write;

use tallyport_model::{Blob, key_scan::Scope, request::Request};

use super::{
    command::{
        Command, Keys,
        Run::{Alone, Constant},
        subcommand,
    },
    slowlog,
};
use crate::{
    api::{Call, InfoField, Location, SlowLogCall},
    client::{Awaited, Client, listing::may_list},
    error::{Error, Limit, Result, quote},
    glob::Pattern,
    limits::{MAX_CONFIG_PATTERNS, MAX_KEY_BYTES},
    plan::Plan,
    reply::ReplyFormat,
    resp::{Arguments, Replies, is},
};

pub const COMMANDS: &[Command] = &[
    Command::new("locate", 2, Keys::First, Alone(locate))
        .doc("key", "Returns a key's shard, its leader and its replicas."),
    Command::new("info", -1, Keys::None, Alone(info)).doc("[section...]", "Describes this node."),
    Command::new("config", -2, Keys::None, Alone(config)).doc(
        "(GET pattern... | SET (name value)...)",
        "Returns the Redis settings that clients ask about, and changes the slow log's.",
    ),
    Command::new("time", 1, Keys::None, Constant(time)).doc("", "Returns the wall time."),
    Command::new("function", -2, Keys::None, Constant(function))
        .doc("FLUSH [ASYNC | SYNC]", "Leaves no functions, since none can be loaded."),
];

pub const ADMIN_COMMANDS: &[Command] = &[Command::new("tallyport", -2, Keys::None, Alone(admin))
    .doc("verb [argument...]", "Carries the tallyport program's administrative requests.")];

/// The Redis whose behaviour is followed. Clients choose features by it.
pub const REDIS_VERSION: &str = "7.0.15";

/// The lines of `INFO` that are true of every node.
fn constant_info_fields(is_cluster_mode: bool) -> [(&'static str, &'static str, &'static str); 7] {
    [
        ("Server", "redis_version", REDIS_VERSION),
        ("Server", "tallyport_version", env!("CARGO_PKG_VERSION")),
        ("Server", "redis_mode", if is_cluster_mode { "cluster" } else { "standalone" }),
        ("Persistence", "loading", "0"),
        ("Replication", "role", "master"),
        ("Replication", "connected_slaves", "0"),
        ("Cluster", "cluster_enabled", if is_cluster_mode { "1" } else { "0" }),
    ]
}

/// The Redis settings that come nearest to what Tallyport does.
const SETTINGS: [(&str, &str); 6] = [
    ("appendfsync", "always"),
    ("appendonly", "yes"),
    ("databases", "1"),
    ("maxmemory-policy", "noeviction"),
    ("save", ""),
    ("timeout", "0"),
];

/// Redis's choices of how to lay values out in memory. No reply depends on them, and Tallyport has
/// one layout, so setting them is allowed and changes nothing. Changing anything else is refused.
const LAYOUT_HINTS: [&str; 12] = [
    "hash-max-listpack-entries",
    "hash-max-listpack-value",
    "hash-max-ziplist-entries",
    "hash-max-ziplist-value",
    "list-compress-depth",
    "list-max-listpack-size",
    "list-max-ziplist-size",
    "set-max-intset-entries",
    "zset-max-listpack-entries",
    "zset-max-listpack-value",
    "zset-max-ziplist-entries",
    "zset-max-ziplist-value",
];

fn time(_: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    if super::scripts::leave_time_to_leader(plan)? {
        return Ok(ReplyFormat::Value);
    }
    Ok(ReplyFormat::Time(plan.tell_time()?.0 / 1000))
}

fn function(arguments: Arguments, _: &mut Plan) -> Result<ReplyFormat> {
    match is(&arguments[0], "FLUSH") {
        true => Ok(ReplyFormat::Ok),
        false => Err(Error::unknown_subcommand("FUNCTION", &arguments[0])),
    }
}

fn locate(client: &mut Client, arguments: Arguments) -> Result {
    if arguments[0].len() > MAX_KEY_BYTES {
        return Err(Limit::Key.into());
    }
    client.call(Call::Locate(arguments[0].into()), Awaited::Locate)
}

pub fn reply_to_locate(location: Option<Location>, replies: &mut Replies) -> Result {
    let location = location.ok_or("UNAVAILABLE this node is not yet part of a cluster")?;
    replies.array(3);
    replies.integer(location.shard.into());
    replies.bulk_or_nil(location.leader);
    replies.array(location.replicas.len());
    location.replicas.iter().for_each(|replica| replies.bulk(replica));
    Ok(())
}

fn admin(client: &mut Client, arguments: Arguments) -> Result {
    let text = |word| String::from_utf8_lossy(word).into_owned();
    let verb = text(&arguments[0]).to_lowercase();
    let arguments = arguments.skip(1).iter().map(text).collect();
    let user = client.access.user_name().unwrap_or_default().to_owned();
    client.call(Call::Admin { verb, arguments, user }, Awaited::Admin)
}

fn info(client: &mut Client, sections: Arguments) -> Result {
    client.call(Call::InfoFields, Awaited::Info(sections.iter().map(Blob::new).collect()))
}

fn is_wanted(section: &str, wanted: &[Blob]) -> bool {
    let is_named = |section| wanted.iter().any(|name| is(name, section));
    wanted.is_empty() || [section, "all", "default", "everything"].into_iter().any(is_named)
}

/// Only a connection that may send `DBSIZE` is shown the count.
pub fn wants_key_count(client: &Client) -> bool {
    matches!(&client.awaited, Some(Awaited::Info(wanted)) if is_wanted("keyspace", wanted))
        && may_list(client)
        && client.access.permit(&Call::Request(Request::KeyScan(Scope::Count))).is_ok()
}

pub fn reply_to_info(wanted: &[Blob], info_fields: Vec<InfoField>, client: &mut Client) {
    let given = info_fields.iter().map(|fact| (fact.section, &*fact.name, &*fact.value));

    let mut sections: Vec<(&str, String)> = Vec::new();
    for (section, name, value) in
        constant_info_fields(client.is_cluster_mode).into_iter().chain(given)
    {
        let index = sections.iter().position(|(known, _)| *known == section).unwrap_or_else(|| {
            sections.push((section, format!("# {section}\r\n")));
            sections.len() - 1
        });
        if !value.is_empty() {
            write!(sections[index].1, "{name}:{value}\r\n").expect("a string takes any text");
        }
    }
    sections.retain(|(section, _)| is_wanted(section, wanted));
    let texts: Vec<_> = sections.into_iter().map(|(_, text)| text).collect();
    client.replies.verbatim(&texts.join("\r\n"));
}

fn config(client: &mut Client, arguments: Arguments) -> Result {
    let (verb, patterns) = subcommand(arguments);
    if verb == b"set" {
        let pairs = patterns.pairs().filter(|_| !patterns.is_empty());
        let is_a_change = |(name, value): &(&[u8], &[u8])| {
            !slowlog::is_setting(name)
                && !LAYOUT_HINTS.iter().any(|hint| is(name, hint))
                && !SETTINGS.iter().any(|setting| is(name, setting.0) && is(value, setting.1))
        };
        return match pairs.ok_or_else(|| Error::arity("config|set"))?.find(is_a_change) {
            Some((name, _)) => {
                Err(format!("ERR Tallyport does not support changing {}", quote(name)).into())
            }
            None => match slowlog::configure(patterns.pairs().into_iter().flatten())? {
                Some(change) => client.call(Call::SlowLog(change), Awaited::SlowLog),
                None => client.ok(),
            },
        };
    }
    if verb != b"get" {
        return Err(Error::unknown_subcommand("CONFIG", &arguments[0]));
    }
    if patterns.is_empty() {
        return Err(Error::arity("config|get"));
    }
    if patterns.len() > MAX_CONFIG_PATTERNS {
        return Err(Limit::Patterns.into());
    }
    let patterns = patterns.iter().map(|pattern| Pattern::new(&pattern.to_ascii_lowercase()));
    let patterns = patterns.collect::<Result<Vec<_>>>()?;
    let is_wanted = |name: &str| patterns.iter().any(|pattern| pattern.matches(name.as_bytes()));
    let names =
        SETTINGS.iter().map(|(name, _)| *name).chain([slowlog::THRESHOLD, slowlog::MAX_LEN]);
    let names: Vec<_> = names.filter(|name| is_wanted(name)).collect();
    if names.iter().any(|name| slowlog::is_setting(name.as_bytes())) {
        return client.call(Call::SlowLog(SlowLogCall::Settings), Awaited::Settings(names));
    }
    reply_with_settings(&names, &[], &mut client.replies);
    Ok(())
}

/// `variable` has the values of those of the named settings that are not constant.
pub fn reply_with_settings(names: &[&str], variable: &[(&str, &str)], replies: &mut Replies) {
    replies.map(names.len());
    let found = SETTINGS.iter().chain(variable).filter(|(name, _)| names.contains(name));
    found.for_each(|(name, value)| replies.entry(name, value));
}
