//! What a key can hold, and the commands that read it, which are the same on both sides.

use anyhow::{Context, Result, bail};
use tallyport_client::redis::{self, Cmd, FromRedisValue, Pipeline, ServerError, Value};
use tallyport_redis::limits::{MAX_KEY_BYTES, MAX_VALUE_BYTES};

/// The two sides' clocks may differ by this many milliseconds.
pub const MAX_CLOCK_SKEW: i64 = 2000;

pub type Key = Vec<u8>;
/// A field and its value, or a member and its score. Other elements, and strings, have no second part.
pub type Item = (Vec<u8>, Vec<u8>);

/// Why one key was not copied, though the import goes on.
#[derive(Debug, thiserror::Error)]
pub enum Obstacle {
    #[error("{0}")]
    Unsupported(String),
    /// Redis reports that as a change, so the next round has the key.
    #[error("its type changed while it was read")]
    Changed,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    String,
    Hash,
    Set,
    SortedSet,
    List,
}

impl Kind {
    /// Reads a reply to `TYPE`. A key that does not exist has no kind.
    pub fn named(name: &str) -> Result<Option<Kind>, Obstacle> {
        Ok(Some(match name {
            "none" => return Ok(None),
            "string" => Kind::String,
            "hash" => Kind::Hash,
            "set" => Kind::Set,
            "zset" => Kind::SortedSet,
            "list" => Kind::List,
            _ => return Err(Obstacle::Unsupported(format!("its type is {}", name.escape_debug()))),
        }))
    }

    pub fn read_whole(self, key: &[u8]) -> Cmd {
        match self {
            Kind::String => command(("GET", key)),
            Kind::Hash => command(("HGETALL", key)),
            Kind::Set => command(("SMEMBERS", key)),
            Kind::SortedSet => command(("ZRANGE", key, 0, -1, "WITHSCORES")),
            Kind::List => command(("LRANGE", key, 0, -1)),
        }
    }

    pub fn count(self, key: &[u8]) -> Cmd {
        let name = match self {
            Kind::String => "STRLEN",
            Kind::Hash => "HLEN",
            Kind::Set => "SCARD",
            Kind::SortedSet => "ZCARD",
            Kind::List => "LLEN",
        };
        command((name, key))
    }

    /// Reads all of a key or a page of it, in a form in which equal contents compare as equal.
    pub fn items(self, reply: Value) -> Result<Vec<Item>> {
        let words = match accepted(reply)? {
            Value::Nil => Vec::new(),
            Value::Array(words) => words,
            word => vec![word],
        };
        let (mut items, mut words) = (Vec::new(), words.into_iter());
        while let Some(first) = words.next() {
            let second = match self {
                Kind::Hash | Kind::SortedSet => {
                    self.second_part(words.next().unwrap_or(Value::Nil))?
                }
                _ => Some(Vec::new()),
            };
            items.push((parse(first)?, second.context("a reply has half of a pair")?));
        }
        if self != Kind::List {
            items.sort_unstable();
        }
        Ok(items)
    }

    /// Reads what was found under a field's or a member's name.
    pub fn second_part(self, reply: Value) -> Result<Option<Vec<u8>>> {
        Ok(match (self, reply) {
            (_, Value::Nil | Value::Int(0)) => None,
            (_, Value::Int(_)) => Some(Vec::new()),
            // Releases write one score in different ways, and the cluster has no negative zero.
            (Kind::SortedSet, score) => Some(format!("{:?}", parse::<f64>(score)? + 0.0).into()),
            (_, value) => Some(parse(value)?),
        })
    }

    pub fn check_sizes(self, items: &[Item]) -> Result<(), Obstacle> {
        let (what, limit) = match self {
            Kind::String => ("its value", MAX_VALUE_BYTES),
            Kind::List => ("an element", MAX_VALUE_BYTES),
            Kind::Hash => ("a field's name", MAX_KEY_BYTES),
            Kind::Set | Kind::SortedSet => ("a member", MAX_KEY_BYTES),
        };
        items.iter().try_for_each(|(first, second)| {
            check_size(what, first.len(), limit)?;
            check_size("a field's value", second.len(), MAX_VALUE_BYTES)
        })
    }
}

pub fn check_size(what: &str, bytes: usize, limit: usize) -> Result<(), Obstacle> {
    match bytes <= limit {
        true => Ok(()),
        false => Err(Obstacle::Unsupported(format!(
            "{what} has {bytes} bytes, and the limit is {limit}"
        ))),
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum Expiry {
    /// The key does not exist.
    Gone,
    Never,
    /// A Unix time in milliseconds.
    At(i64),
}

impl Expiry {
    /// Reads a reply to `PEXPIRETIME`.
    pub fn from_reply(reply: Value) -> Result<Expiry> {
        Ok(match parse(reply)? {
            -2 => Expiry::Gone,
            -1 => Expiry::Never,
            time => Expiry::At(time),
        })
    }

    /// Whether a key is gone from one side, and has gone from the other or will as clocks allow.
    pub fn has_ended_like(self, other: Expiry, now: i64) -> bool {
        match (self, other) {
            (Expiry::Gone, Expiry::At(time)) | (Expiry::At(time), Expiry::Gone) => {
                time <= now + MAX_CLOCK_SKEW
            }
            _ => self == Expiry::Gone && other == Expiry::Gone,
        }
    }

    pub fn is_within(self, millis: u64, other: Expiry) -> bool {
        match (self, other) {
            (Expiry::At(one), Expiry::At(other)) => one.abs_diff(other) <= millis,
            _ => self == other,
        }
    }
}

/// One master of Redis, or the cluster.
pub trait Side {
    /// Sends a pipeline of reads. An error that concerns one command takes that command's place.
    fn read_all(&mut self, reads: &Pipeline) -> Result<Vec<Value>>;

    fn expiries(&mut self, keys: &[&[u8]]) -> Result<Vec<Expiry>>;

    fn read_each(&mut self, reads: impl IntoIterator<Item = Cmd>) -> Result<Vec<Value>> {
        let mut pipeline = Pipeline::new();
        reads.into_iter().for_each(|read| _ = pipeline.add_command(read));
        if pipeline.is_empty() { Ok(Vec::new()) } else { self.read_all(&pipeline) }
    }

    fn reply_to(&mut self, read: Cmd) -> Result<Value> {
        Ok(self.read_each([read])?.remove(0))
    }

    fn read<T: FromRedisValue>(&mut self, read: Cmd) -> Result<T> {
        parse(self.reply_to(read)?)
    }

    /// The Unix time in milliseconds.
    fn time(&mut self) -> Result<i64> {
        millis(self.reply_to(command("TIME"))?)
    }
}

/// Reads a reply to `TIME`.
pub fn millis(reply: Value) -> Result<i64> {
    let (seconds, micros): (i64, i64) = parse(reply)?;
    Ok(seconds * 1000 + micros / 1000)
}

pub fn command(words: impl redis::ToRedisArgs) -> Cmd {
    let mut command = Cmd::with_capacity(4, 64);
    command.arg(words);
    command
}

pub fn parse<T: FromRedisValue>(reply: Value) -> Result<T> {
    Ok(T::from_redis_value(accepted(reply)?)?)
}

fn accepted(reply: Value) -> Result<Value> {
    match reply {
        Value::ServerError(error) if error.code() == "WRONGTYPE" => Err(Obstacle::Changed.into()),
        Value::ServerError(error) => bail!(error_line(&error)),
        reply => Ok(reply),
    }
}

pub fn error_line(error: &ServerError) -> String {
    format!("{} {}", error.code(), error.details().unwrap_or(""))
}

/// Whether the cluster's reply shows that a key is of another type than in Redis, or is far larger.
pub fn is_misfit(reply: &Value) -> bool {
    matches!(reply, Value::ServerError(error)
        if error.code() == "WRONGTYPE" || error.details().is_some_and(|it| it.contains("too large")))
}

/// A key's name as it can safely be printed.
pub fn quoted(key: &[u8]) -> String {
    const SHOWN_BYTES: usize = 512;
    let (shown, rest) = key.split_at(key.len().min(SHOWN_BYTES));
    let more = if rest.is_empty() { "" } else { "..." };
    match str::from_utf8(shown) {
        Ok(text) => format!("{text:?}{more}"),
        Err(_) => format!("\"{}\"{more}", shown.escape_ascii()),
    }
}

pub fn count_of(keys: usize) -> String {
    format!("{keys} key{}", if keys == 1 { "" } else { "s" })
}

/// Counts the keys, and names the first few.
pub fn some_names(keys: &[Key]) -> String {
    let mut names: Vec<_> = keys.iter().take(5).map(|key| quoted(key)).collect();
    names.extend((keys.len() > names.len()).then(|| "...".into()));
    format!("{} ({})", count_of(keys.len()), names.join(", "))
}

/// Divides `items` into runs that weigh at most `limit`, unless one item alone weighs more.
pub fn runs<T>(
    mut items: &[T],
    limit: usize,
    weight: impl Fn(&T) -> usize,
) -> impl Iterator<Item = &[T]> {
    std::iter::from_fn(move || {
        let mut total = 0;
        let fitting = items.iter().take_while(|item| {
            total += weight(item);
            total <= limit
        });
        let count = fitting.count().max(1);
        items.split_off(..count)
    })
}
