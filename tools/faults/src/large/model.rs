//! A small Redis: what the commands of this load do to strings, hashes and sets, and what they reply.

use std::collections::{BTreeMap, BTreeSet};

use redis::Value;

pub type Bytes = Vec<u8>;

/// A command's name, its key and its other arguments.
#[derive(Clone)]
pub struct Command {
    pub name: &'static str,
    pub key: String,
    pub rest: Vec<Bytes>,
}

#[derive(Clone)]
enum Contents {
    String(Bytes),
    /// A hash, a set as a hash whose values are empty, or a sorted set as a hash of its scores.
    Fields(BTreeMap<Bytes, Bytes>),
}

#[derive(Clone)]
struct Entry {
    contents: Contents,
    expires: Option<i64>,
}

/// The load never uses a key as the wrong type, so no command fails.
#[derive(Default)]
pub struct Model(BTreeMap<String, Entry>);

impl Model {
    pub fn contains(&self, key: &str) -> bool {
        self.0.contains_key(key)
    }

    /// Runs a command and returns its reply, with fields and members in byte order.
    pub fn run(&mut self, command: &Command) -> Value {
        let Command { name, key, rest } = command;
        match *name {
            "GET" | "SET" | "INCRBY" => self.on_string(command),
            "DEL" => count(self.0.remove(key).into_iter().count()),
            "RENAME" | "COPY" => {
                let entry =
                    if *name == "COPY" { self.0.get(key).cloned() } else { self.0.remove(key) };
                self.0.insert(text(&rest[0]), entry.expect("only keys that exist are moved"));
                if *name == "COPY" { count(1) } else { Value::Okay }
            }
            "PEXPIREAT" => {
                let entry = self.0.get_mut(key);
                count(entry.map(|it| it.expires = Some(integer(&rest[0]))).into_iter().count())
            }
            "PEXPIRETIME" => Value::Int(self.0.get(key).map_or(-2, |it| it.expires.unwrap_or(-1))),
            _ => self.on_collection(command),
        }
    }

    fn on_string(&mut self, Command { name, key, rest }: &Command) -> Value {
        let old = self.0.get(key).map(|entry| match &entry.contents {
            Contents::String(bytes) => bytes,
            Contents::Fields(_) => panic!("{key} is no string"),
        });
        let (new, reply) = match *name {
            "GET" => return bulk_or_nil(old),
            "SET" => (rest[0].clone(), Value::Okay),
            _ => add(old, &rest[0]),
        };
        self.0.insert(key.clone(), Entry { contents: Contents::String(new), expires: None });
        reply
    }

    fn on_collection(&mut self, Command { name, key, rest }: &Command) -> Value {
        let empty = || Entry { contents: Contents::Fields(BTreeMap::new()), expires: None };
        let Contents::Fields(fields) =
            &mut self.0.entry(key.clone()).or_insert_with(empty).contents
        else {
            panic!("{key} is a string")
        };
        let before = fields.len();
        let reply = match *name {
            _ if name.starts_with('Z') => super::sorted_sets::run(fields, name, rest),
            "HGETALL" => array(fields.iter().flat_map(|(name, value)| [name, value]).map(Some)),
            "SMEMBERS" => array(fields.keys().map(Some)),
            "HMGET" => array(rest.iter().map(|name| fields.get(name))),
            "HLEN" | "SCARD" => count(before),
            "HINCRBY" => {
                let (sum, reply) = add(fields.get(&rest[0]), &rest[1]);
                fields.insert(rest[0].clone(), sum);
                reply
            }
            _ => {
                change_fields(fields, name, rest);
                count(fields.len().abs_diff(before))
            }
        };
        if fields.is_empty() {
            self.0.remove(key);
        }
        reply
    }
}

fn change_fields(fields: &mut BTreeMap<Bytes, Bytes>, name: &str, rest: &[Bytes]) {
    match name {
        "HSET" => fields.extend(rest.chunks(2).map(|pair| (pair[0].clone(), pair[1].clone()))),
        "SADD" => fields.extend(rest.iter().map(|member| (member.clone(), Bytes::new()))),
        "HDEL" | "SREM" => rest.iter().for_each(|name| _ = fields.remove(name)),
        _ => panic!("the model has no {name}"),
    }
}

/// Puts a server's reply to this command in the order that [`Model::run`] gives.
pub fn in_order(command: &Command, reply: Value) -> Value {
    let (width @ 1.., Value::Array(items)) = (items_per_field(command.name), &reply) else {
        return reply;
    };
    let mut fields: Vec<_> = items.chunks(width).collect();
    fields.sort_by_key(
        |field| if let Value::BulkString(name) = &field[0] { Some(name) } else { None },
    );
    Value::Array(fields.concat())
}

/// Drops the fields that a scan has returned more than once, as it may.
pub fn without_repeats(command: &Command, items: Vec<Value>) -> Value {
    let mut seen = BTreeSet::new();
    let fields = items.chunks(items_per_field(command.name));
    Value::Array(fields.filter(|it| seen.insert(format!("{it:?}"))).flatten().cloned().collect())
}

fn items_per_field(name: &str) -> usize {
    match name {
        "HGETALL" => 2,
        "SMEMBERS" => 1,
        _ => 0,
    }
}

fn add(old: Option<&Bytes>, amount: &[u8]) -> (Bytes, Value) {
    let sum = old.map_or(0, |old| integer(old)) + integer(amount);
    (sum.to_string().into(), Value::Int(sum))
}

pub fn integer(bytes: &[u8]) -> i64 {
    text(bytes).parse().expect("counters hold integers")
}

fn text(bytes: &[u8]) -> String {
    String::from_utf8_lossy(bytes).into()
}

pub fn count(count: usize) -> Value {
    Value::Int(count as i64)
}

fn bulk_or_nil(bytes: Option<&Bytes>) -> Value {
    bytes.cloned().map_or(Value::Nil, Value::BulkString)
}

fn array<'a>(items: impl Iterator<Item = Option<&'a Bytes>>) -> Value {
    Value::Array(items.map(bulk_or_nil).collect())
}
