//! Reading from the cluster, and writing to it.
//!
//! Every write is in a block with an ID. So a resend pushes no element twice, a stray copy cannot undo
//! a later round, and nodes with `--require-ids` accept it.

use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use tallyport_client::{
    Client, Error, Transaction,
    redis::{Cmd, InfoDict, Pipeline, Value},
};
use tallyport_model::Slot;

use super::{
    contents::{Expiry, Item, Kind, MAX_CLOCK_SKEW, Side, command, parse},
    imported::Imported,
    source::Reader,
};

/// A block is sent once it weighs this much.
pub const BLOCK_WEIGHT: usize = 256 << 10;
/// What each key, field or member weighs beside its bytes.
const STEP_WEIGHT: usize = 256;

/// The cluster's limits count a key once for each of its fields.
pub fn weight(key: &[u8], (first, second): &Item) -> usize {
    STEP_WEIGHT + key.len() + first.len() + second.len()
}

pub struct Target {
    client: Client,
    pub imported: Arc<Imported>,
    /// The writes that have not been sent, and the slot of the first.
    block: Pipeline,
    slot: Option<Slot>,
    weight: usize,
}

impl Target {
    pub fn new(client: Client, imported: Arc<Imported>) -> Target {
        Target { client, imported, block: Pipeline::new(), slot: None, weight: 0 }
    }

    pub fn check(&mut self, source: &mut Reader) -> Result<()> {
        let location = self.reply_to(command(("LOCATE", "key")))?;
        parse::<Value>(location).context("--host must be a Tallyport node")?;
        // Expiries are copied as times, so a cluster whose clock was ahead would delete keys early.
        let (before, own, after) = (source.time()?, self.time()?, source.time()?);
        let skew = (before - own).max(own - after);
        ensure!(
            skew <= MAX_CLOCK_SKEW,
            "the clocks of Redis and the cluster differ by {} s; set them by NTP",
            skew / 1000
        );
        Ok(())
    }

    /// Changes whenever a shard is rebuilt. A read comes first, so that the node which tells is in touch.
    pub fn rebuild_id(&mut self) -> Result<String> {
        let replies = self.read_each([command(("EXISTS", "key")), command(("INFO", "server"))])?;
        let info = replies.into_iter().last().context("INFO got no reply")?;
        let found = parse::<InfoDict>(info)?.get("rebuild_id");
        found.context("the node gives no rebuild_id; use the release that the node runs")
    }

    /// Gives an outcome to an ID that has none.
    pub fn fence(&mut self, id: &str) -> Result<()> {
        self.client.outcome(id).map(drop).map_err(explain)
    }

    pub fn has_outcome(&mut self, id: &str) -> Result<bool> {
        Ok(self.client.peek(id).map_err(explain)?.is_some())
    }

    pub fn write(&mut self, key: &[u8], write: Cmd) {
        self.slot.get_or_insert_with(|| Slot::of(key));
        self.weight += STEP_WEIGHT + key.len();
        self.block.add_command(write);
    }

    /// Does nothing to a key that is the cluster's own.
    pub fn delete(&mut self, key: &[u8]) {
        if self.imported.contains(key) {
            self.write(key, command(("DEL", key)));
        }
    }

    pub fn add(&mut self, key: &[u8], kind: Kind, items: &[Item]) {
        if items.is_empty() {
            return;
        }
        let name = match kind {
            Kind::String => "SET",
            Kind::Hash => "HSET",
            Kind::Set => "SADD",
            Kind::SortedSet => "ZADD",
            Kind::List => "RPUSH",
        };
        self.slot.get_or_insert_with(|| Slot::of(key));
        self.block.add_command(command((name, key)));
        for item @ (first, second) in items {
            self.weight += weight(key, item);
            match kind {
                Kind::Hash => self.block.arg(first).arg(second),
                Kind::SortedSet => self.block.arg(second).arg(first),
                _ => self.block.arg(first),
            };
        }
    }

    pub fn commit_if_full(&mut self) -> Result<()> {
        if self.weight >= BLOCK_WEIGHT { self.commit() } else { Ok(()) }
    }

    pub fn commit(&mut self) -> Result<()> {
        let Some(slot) = self.slot.take() else { return Ok(()) };
        let fresh = Transaction::near(&String::from_utf8_lossy(&slot.some_key()));
        self.client.run_block(fresh.id(), &self.block).map_err(explain)?;
        self.block.clear();
        self.weight = 0;
        Ok(())
    }
}

impl Side for Target {
    fn read_all(&mut self, reads: &Pipeline) -> Result<Vec<Value>> {
        self.client.insist_on_all(reads).map_err(explain)
    }

    fn expiries(&mut self, keys: &[&[u8]]) -> Result<Vec<Expiry>> {
        let replies = self.read_each(keys.iter().map(|key| command(("PEXPIRETIME", key))))?;
        replies.into_iter().map(Expiry::from_reply).collect()
    }
}

fn explain(error: Error) -> anyhow::Error {
    match error {
        error if error.is_lockout() => anyhow!(
            "{error}; give a --user who may read and write every key, and its --password-file"
        ),
        Error::Refused(line) if line.contains("TLS") => anyhow!("{line}; give --tls-ca"),
        Error::Refused(line) => anyhow!("the cluster answered: {line}"),
        error => anyhow!("{error}; check --host, and `tallyport status`"),
    }
}

#[cfg(test)]
mod tests {
    use std::{io::Write, net::TcpListener, thread};

    use tallyport_client::redis::Parser;

    use super::*;

    /// What a node is taken to say, if it gives this reply to `INFO` and 0 to everything else.
    fn rebuild_id_of(info: &'static str) -> Result<String> {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        let client = Client::new([listener.local_addr()?.to_string()]);
        thread::spawn(move || {
            let (mut stream, mut parser) = (listener.accept().unwrap().0, Parser::new());
            while let Ok(request) = parser.parse_value(&stream) {
                let reply = match parse::<Vec<String>>(request).unwrap()[0].as_str() {
                    "INFO" => format!("${}\r\n{info}\r\n", info.len()),
                    _ => ":0\r\n".into(),
                };
                stream.write_all(reply.as_bytes()).unwrap();
            }
        });
        Target::new(client, Arc::new(Imported::new(true))).rebuild_id()
    }

    #[test]
    fn a_node_that_gives_no_rebuild_id_is_refused() {
        assert_eq!(rebuild_id_of("cluster_id:1\r\nrebuild_id:7\r\n").unwrap(), "7");
        let error = rebuild_id_of("cluster_id:1\r\n").unwrap_err().to_string();
        assert!(error.contains("gives no rebuild_id"), "{error}");
    }
}
