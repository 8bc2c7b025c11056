//! What a Redis client sends and what it reads back, in a form that the checker can judge.

use std::fmt;

use tallyport_model::{Blob, integer};

/// A Redis command, or a clause of a `TXN`.
#[derive(Debug, Clone)]
pub struct Command {
    pub name: &'static str,
    pub arguments: Vec<Blob>,
}

impl Command {
    pub fn new(name: &'static str, arguments: impl IntoIterator<Item = Blob>) -> Command {
        Command { name, arguments: arguments.into_iter().collect() }
    }

    /// Every key of the workload has a hash tag, and no other argument does.
    pub fn keys(&self) -> impl Iterator<Item = &Blob> {
        self.arguments.iter().filter(|argument| argument.contains(&b'{'))
    }

    /// The same without a script's undeclared key, which orders nothing in a pipeline.
    pub fn declared_keys(&self) -> impl Iterator<Item = &Blob> {
        let undeclared = self.arguments.last().filter(|_| self.is_script());
        self.keys().filter(move |&key| undeclared.is_none_or(|it| !std::ptr::eq(it, key)))
    }

    pub fn is_script(&self) -> bool {
        self.name.starts_with("EVAL")
    }

    pub fn is_read(&self) -> bool {
        self.name == "EVAL_RO"
            || ["GET", "MGET", "EXISTS", "HGET", "HMGET", "HGETALL", "HLEN", "SCARD"]
                .contains(&self.name)
            || self.spans_keyspace() && self.name != "FLUSHALL"
    }

    fn spans_keyspace(&self) -> bool {
        ["DBSIZE", "KEYS", "SCAN", "FLUSHALL"].contains(&self.name)
    }

    fn words(&self) -> Vec<&[u8]> {
        [self.name.as_bytes()].into_iter().chain(self.arguments.iter().map(|it| &**it)).collect()
    }
}

/// Commands that take effect together, and have one reply that matters.
#[derive(Debug, Clone)]
pub enum Statement {
    Lone(Command),
    /// `MULTI` to `EXEC`, perhaps with a `TXID`, and after a `WATCH` if there are keys to watch.
    Block {
        id: Option<Blob>,
        watched: Vec<Blob>,
        commands: Vec<Command>,
    },
    Txn {
        id: Blob,
        clauses: Vec<Command>,
    },
    Outcome(Blob),
    Peek(Blob),
    /// `CLIENT UNORDERED ON` or `OFF`.
    Unordered(bool),
}

impl Statement {
    pub fn id(&self) -> Option<&Blob> {
        match self {
            Statement::Lone(_) | Statement::Unordered(_) => None,
            Statement::Block { id, .. } => id.as_ref(),
            Statement::Txn { id, .. } | Statement::Outcome(id) | Statement::Peek(id) => Some(id),
        }
    }

    pub fn commands(&self) -> &[Command] {
        match self {
            Statement::Lone(command) => std::slice::from_ref(command),
            Statement::Block { commands, .. } | Statement::Txn { clauses: commands, .. } => {
                commands
            }
            Statement::Outcome(_) | Statement::Peek(_) | Statement::Unordered(_) => &[],
        }
    }

    pub fn watched(&self) -> &[Blob] {
        if let Statement::Block { watched, .. } = self { watched } else { &[] }
    }

    pub fn keys(&self) -> impl Iterator<Item = &Blob> {
        self.commands().iter().flat_map(Command::keys).chain(self.watched())
    }

    /// Whether it counts, lists or deletes keys that it does not name.
    pub fn spans_keyspace(&self) -> bool {
        self.commands().iter().any(Command::spans_keyspace)
    }

    /// Whether it would do no harm to run it twice.
    pub fn is_read(&self) -> bool {
        self.id().is_none() && self.commands().iter().all(Command::is_read)
    }

    /// Appends its bytes, and returns how many replies they will get.
    pub fn encode(&self, bytes: &mut Vec<u8>) -> usize {
        let lines: Vec<Vec<&[u8]>> = match self {
            Statement::Lone(command) => vec![command.words()],
            Statement::Block { id, watched, commands } => {
                let watch = [&b"WATCH"[..]].into_iter().chain(watched.iter().map(|key| &**key));
                let watch = (!watched.is_empty()).then(|| watch.collect());
                let opening = watch.into_iter().chain([vec![&b"MULTI"[..]]]);
                let queued = id.iter().map(|id| vec![&b"TXID"[..], id]);
                let queued = queued.chain(commands.iter().map(Command::words));
                opening.chain(queued).chain([vec![&b"EXEC"[..]]]).collect()
            }
            Statement::Txn { id, clauses } => {
                let clauses = clauses.iter().flat_map(Command::words);
                vec![[&b"TXN"[..], id].into_iter().chain(clauses).collect()]
            }
            Statement::Outcome(id) => vec![vec![b"OUTCOME", id]],
            Statement::Peek(id) => vec![vec![b"PEEK", id]],
            Statement::Unordered(is_on) => {
                vec![vec![b"CLIENT", b"UNORDERED", if *is_on { b"ON" } else { b"OFF" }]]
            }
        };
        for words in &lines {
            bytes.extend(format!("*{}\r\n", words.len()).bytes());
            for word in words {
                bytes.extend([format!("${}\r\n", word.len()).as_bytes(), word, b"\r\n"].concat());
            }
        }
        lines.len()
    }
}

/// A reply in RESP2.
#[derive(Clone, PartialEq, Eq)]
pub enum Reply {
    Status(String),
    Error(String),
    Integer(i64),
    Bulk(Blob),
    Nil,
    Array(Vec<Reply>),
}

impl Reply {
    pub fn ok() -> Reply {
        Reply::Status("OK".into())
    }

    /// The first word of an error.
    pub fn error_code(&self) -> Option<&str> {
        if let Reply::Error(line) = self { line.split(' ').next() } else { None }
    }

    /// Whether it is one of the errors that tell a client to send the statement again.
    pub fn is_transient(&self) -> bool {
        matches!(self.error_code(), Some("UNKNOWN" | "UNAVAILABLE" | "OVERLOADED"))
    }

    /// Takes the first reply from `bytes`, if all of it is there. It panics at what is not RESP2.
    pub fn parse(bytes: &mut &[u8]) -> Option<Reply> {
        let end = bytes.windows(2).position(|pair| pair == b"\r\n")?;
        let (kind, line) = (bytes[0], &bytes[1..end]);
        *bytes = &bytes[end + 2..];
        let text = || String::from_utf8_lossy(line).into_owned();
        let number = || integer(line).expect("a reply has a number here");
        Some(match kind {
            b'+' => Reply::Status(text()),
            b'-' => Reply::Error(text()),
            b':' => Reply::Integer(number()),
            b'$' | b'*' if number() == -1 => Reply::Nil,
            b'$' => {
                let (value, rest) = bytes.split_at_checked(number() as usize + 2)?;
                *bytes = rest;
                Reply::Bulk(value.strip_suffix(b"\r\n").expect("a string ends its line").into())
            }
            b'*' => {
                Reply::Array((0..number()).map(|_| Reply::parse(bytes)).collect::<Option<_>>()?)
            }
            _ => panic!("no reply begins with {:?}", char::from(kind)),
        })
    }
}

impl fmt::Debug for Reply {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Reply::Status(line) => write!(f, "+{line}"),
            Reply::Error(line) => write!(f, "-{line}"),
            Reply::Integer(number) => write!(f, "{number}"),
            Reply::Bulk(value) => value.fmt(f),
            Reply::Nil => write!(f, "nil"),
            Reply::Array(items) => items.fmt(f),
        }
    }
}
