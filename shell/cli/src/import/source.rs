//! Finding Redis's masters, and reading from them. Nothing is ever written there.

use std::{collections::BTreeMap, fs, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, Result, anyhow, bail, ensure};
use tallyport_client::{
    exchange,
    redis::{
        self, Connection, ConnectionAddr, ConnectionInfo, InfoDict, IntoConnectionInfo, Pipeline,
        TlsCertificates, Value,
    },
};
use tallyport_model::Slot;

use super::{
    AGAIN,
    contents::{Expiry, Side, command, count_of, error_line, millis},
    standing::{Report, Standing, field},
};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
const REPLY_TIMEOUT: Duration = Duration::from_secs(60);
/// Redis 6 gives only the time that a key has left, so two readings of an expiry can differ by this
/// many milliseconds.
const ROUGH_EXPIRY: u64 = 1000;

/// The slots of each master of a Redis Cluster, by its ID, as `CLUSTER NODES` writes them.
type Layout = BTreeMap<String, String>;

#[derive(clap::Args)]
pub struct Options {
    /// A Redis, or any node of a Redis Cluster, as in redis://HOST:PORT or rediss://USER@HOST:PORT/DATABASE
    #[arg(long, value_name = "URL")]
    from: String,
    /// A file whose first line is Redis's password
    #[arg(long, value_name = "FILE", help_heading = "Security")]
    from_password_file: Option<PathBuf>,
    /// The authority that signed Redis's certificate, if it is not a public one
    #[arg(long, value_name = "FILE", help_heading = "Security")]
    from_tls_ca: Option<PathBuf>,
}

impl Options {
    fn connection_info(&self) -> Result<ConnectionInfo> {
        // The URL may hold a password, so no message repeats it.
        let mut info = self
            .from
            .as_str()
            .into_connection_info()
            .context("write --from as redis://HOST:PORT")?;
        let mut settings = info.redis_settings().clone().set_skip_set_lib_name();
        if let Some(text) = read("--from-password-file", &self.from_password_file)? {
            settings = settings.set_password(text.lines().next().unwrap_or_default());
        }
        info = info.set_redis_settings(settings.set_protocol(redis::ProtocolVersion::RESP2));
        let Some(authority) = read("--from-tls-ca", &self.from_tls_ca)? else { return Ok(info) };
        let certificates = TlsCertificates { client_tls: None, root_cert: Some(authority.into()) };
        let client = redis::Client::build_with_tls(info, certificates)
            .context("--from-tls-ca needs a certificate, and a URL that begins with rediss://")?;
        Ok(client.get_connection_info().clone())
    }

    fn names_a_database(&self) -> bool {
        self.from.splitn(4, '/').nth(3).is_some_and(|path| path.parse::<u32>().is_ok())
    }
}

fn read(option: &str, path: &Option<PathBuf>) -> Result<Option<String>> {
    let Some(path) = path else { return Ok(None) };
    let text = fs::read_to_string(path)
        .with_context(|| format!("cannot read {option} {}", path.display()))?;
    Ok(Some(text.trim_start_matches('\u{feff}').to_owned()))
}

/// A Redis or a Redis Cluster, as it was laid out when the import began.
pub struct Source {
    pub masters: Vec<Master>,
    /// The number of each slot's master.
    owners: Vec<usize>,
    /// If the operator chose a database, the others are not missed.
    is_database_chosen: bool,
}

pub struct Master {
    pub info: ConnectionInfo,
    /// This is new whenever Redis starts.
    run_id: String,
    has_expire_time: bool,
    /// Its slots, as `CLUSTER NODES` writes them.
    slots: String,
    /// The whole cluster's, when the import began.
    layout: Arc<Layout>,
    pub standing: Standing,
}

impl Source {
    pub fn discover(options: &Options) -> Result<Source> {
        let seed = options.connection_info()?;
        let (mut connection, facts) = dial_first(&seed)?;
        let is_clustered = facts.get("cluster_enabled") == Some(1);
        let mut owners = vec![(!is_clustered).then_some(0); Slot::COUNT.into()];
        let masters = match is_clustered {
            true => Master::find_all(&seed, &mut connection)?,
            false => vec![Master::find(seed, "", Arc::default())?],
        };
        for (number, master) in masters.iter().enumerate() {
            for range in master.slots.split_whitespace() {
                let (first, last) = range.split_once('-').unwrap_or((range, range));
                let slots = owners.get_mut(first.parse::<usize>()?..=last.parse()?);
                slots.context("Redis named a slot that does not exist")?.fill(Some(number));
            }
        }
        let owners = owners.into_iter().collect::<Option<_>>();
        let owners =
            owners.context("some slots of the Redis Cluster have no master; repair it first")?;
        Ok(Source { masters, owners, is_database_chosen: options.names_a_database() })
    }

    pub fn owner(&self, slot: Slot) -> usize {
        self.owners[usize::from(slot.0)]
    }

    pub fn reader(&self, master: usize) -> Reader<'_> {
        Reader { master: &self.masters[master], connection: None }
    }

    pub fn readers(&self) -> Vec<Reader<'_>> {
        (0..self.masters.len()).map(|master| self.reader(master)).collect()
    }

    pub fn count_keys(&self) -> Result<usize> {
        self.readers().iter_mut().map(|reader| reader.read::<usize>(command("DBSIZE"))).sum()
    }

    /// Describes whatever Redis stores that a scan of one database does not show.
    pub fn omissions(&self) -> Result<Vec<String>> {
        let mut omissions = Vec::new();
        for mut reader in self.readers() {
            let info = &reader.master.info;
            let (at, chosen) = (info.addr(), info.redis_settings().db());
            let text: String = reader.read(command("INFO"))?;
            for (name, facts) in text.lines().filter_map(|line| line.split_once(':')) {
                let fact = |name| field(facts, name)?.parse::<usize>().ok();
                match name.strip_prefix("db").and_then(|it| it.parse::<i64>().ok()) {
                    Some(number) if number == chosen => {
                        if let Some(count @ 1..) =
                            fact("subexpiry=").or(fact("keys_with_volatile_items="))
                        {
                            omissions.push(format!(
                                "the expiries of single fields, in {} at {at}",
                                count_of(count)
                            ));
                        }
                    }
                    Some(number) if !self.is_database_chosen => {
                        let keys = count_of(fact("keys=").unwrap_or(0));
                        omissions.push(format!("database {number}, which has {keys}; to choose one database, end --from with its number, as in /0"));
                    }
                    None if name == "number_of_functions" && facts != "0" => {
                        omissions.push(format!("the functions at {at}"));
                    }
                    _ => {}
                }
            }
        }
        Ok(omissions)
    }
}

impl Master {
    fn find(info: ConnectionInfo, slots: &str, layout: Arc<Layout>) -> Result<Master> {
        let at = info.addr();
        let (mut connection, facts) = dial_first(&info)?;
        let version: String = facts.get("redis_version").unwrap_or_default();
        let major = version.split('.').next().and_then(|it| it.parse::<u32>().ok()).unwrap_or(0);
        ensure!(
            major >= 6,
            "the Redis at {at} has version {version:?}; upgrade it to 6.0 or later"
        );
        let report = Report::ask_master(&mut connection).map_err(|error| {
            anyhow!("cannot use the Redis at {at}: {error}; --from must name a master")
        })?;
        // The other masters of a Redis Cluster would know of a successor.
        ensure!(
            report.is_clustered() || report.accepted_links() == 0 || !report.links().is_empty(),
            "the Redis at {at} may have been failed over, since all of its replicas have left; if it is \
             the master that your programs use, give it a replica or run CONFIG RESETSTAT there"
        );
        Ok(Master {
            run_id: facts.get("run_id").unwrap_or_default(),
            has_expire_time: major >= 7,
            slots: slots.into(),
            layout,
            standing: Standing::new(report),
            info,
        })
    }

    /// The masters of a node's cluster that have slots.
    fn find_all(seed: &ConnectionInfo, connection: &mut Connection) -> Result<Vec<Master>> {
        let nodes: String = command(("CLUSTER", "NODES")).query(connection)?;
        let (mut masters, layout) = (Vec::new(), Arc::new(layout_in(&nodes)));
        for (_, address, slots) in nodes.lines().filter_map(node_with_slots) {
            ensure!(
                !slots.contains('['),
                "the Redis Cluster is moving slots; import once it has finished"
            );
            // An address is written as `ip:port@bus-port,hostname`.
            let mut parts = address.split(['@', ',']);
            let (ip, port) = parts
                .next()
                .and_then(|it| it.rsplit_once(':'))
                .context("Redis gave a node no address")?;
            let name = [parts.nth(1).unwrap_or(""), ip].into_iter().find(|it| !it.is_empty());
            let info = match name {
                Some(name) if !matches!(seed.addr(), ConnectionAddr::Unix(_)) => {
                    with_address(seed, name, port.parse()?)
                }
                _ => seed.clone(),
            };
            masters.push(Master::find(info, slots, layout.clone())?);
        }
        Ok(masters)
    }

    /// A Redis that has restarted may be empty, and its keys must not be taken for deleted.
    pub fn connect(&self) -> Result<Connection> {
        let (connection, facts) = dial(&self.info).map_err(|error| self.lost(error))?;
        if facts.get::<String>("run_id").unwrap_or_default() != self.run_id {
            bail!(self.lost("it has restarted"));
        }
        Ok(connection)
    }

    pub fn lost(&self, cause: impl std::fmt::Display) -> anyhow::Error {
        anyhow!("lost track of the Redis at {}: {cause}; {AGAIN}", self.info.addr())
    }

    pub fn check(&self, connection: &mut Connection) -> Result<Report> {
        self.standing.check(connection).map_err(|error| self.lost(error))
    }

    /// Fails if it knows that keys may be changing somewhere that the import does not watch. A master
    /// that is cut off goes on claiming its slots, so each is asked about the others too.
    pub fn check_role(&self, connection: &mut Connection) -> Result<()> {
        self.check(connection)?;
        if !self.layout.is_empty() {
            let nodes = command(("CLUSTER", "NODES")).query::<String>(connection);
            ensure!(
                layout_in(&nodes.map_err(|error| self.lost(error))?) == *self.layout,
                self.lost("its cluster's slots are moving or have moved")
            );
        }
        Ok(())
    }
}

fn layout_in(nodes: &str) -> Layout {
    nodes
        .lines()
        .filter_map(node_with_slots)
        .map(|(id, _, slots)| (id.into(), slots.into()))
        .collect()
}

/// The ID, the address and the slots in a line of `CLUSTER NODES`.
fn node_with_slots(line: &str) -> Option<(&str, &str, &str)> {
    let mut fields = line.splitn(9, ' ');
    Some((fields.next()?, fields.next()?, fields.nth(6)?))
}

fn dial_first(info: &ConnectionInfo) -> Result<(Connection, InfoDict)> {
    dial(info).map_err(|error| {
        let (at, error) = (info.addr(), error.to_string().replace('\n', " "));
        anyhow!("cannot use the Redis at {at}: {error}; check --from, and any password")
    })
}

/// The same login, and the same use of TLS, for another Redis.
pub fn with_address(info: &ConnectionInfo, name: &str, number: u16) -> ConnectionInfo {
    let mut address = info.addr().clone();
    match &mut address {
        ConnectionAddr::TcpTls { host, port, .. } => (*host, *port) = (name.into(), number),
        other => *other = ConnectionAddr::Tcp(name.into(), number),
    }
    info.clone().set_addr(address)
}

fn dial(info: &ConnectionInfo) -> redis::RedisResult<(Connection, InfoDict)> {
    dial_within(info, CONNECT_TIMEOUT, REPLY_TIMEOUT)
}

pub fn dial_within(
    info: &ConnectionInfo,
    connect_timeout: Duration,
    reply_timeout: Duration,
) -> redis::RedisResult<(Connection, InfoDict)> {
    let mut connection =
        redis::Client::open(info.clone())?.get_connection_with_timeout(connect_timeout)?;
    connection.set_read_timeout(Some(reply_timeout))?;
    connection.set_write_timeout(Some(reply_timeout))?;
    let facts = command("INFO").query(&mut connection)?;
    Ok((connection, facts))
}

/// One thread's connection to one master. It connects when it is first used.
pub struct Reader<'a> {
    master: &'a Master,
    connection: Option<Connection>,
}

impl Reader<'_> {
    /// By how many milliseconds two readings of one expiry can differ.
    pub fn expiry_tolerance(&self) -> u64 {
        if self.master.has_expire_time { 0 } else { ROUGH_EXPIRY }
    }
}

impl Side for Reader<'_> {
    fn read_all(&mut self, reads: &Pipeline) -> Result<Vec<Value>> {
        // Redis may have closed a connection that was idle.
        let replies = match self.connection.as_mut().map(|it| exchange(it, reads)) {
            Some(Ok(replies)) => replies,
            _ => exchange(self.connection.insert(self.master.connect()?), reads)
                .map_err(|error| self.master.lost(error))?,
        };
        for reply in &replies {
            if let Value::ServerError(error) = reply
                && error.code() != "WRONGTYPE"
            {
                bail!(self.master.lost(error_line(error)));
            }
        }
        // What was read from a swapped database or a demoted master must not reach the copy.
        self.master.check(self.connection.as_mut().expect("it has just answered"))?;
        Ok(replies)
    }

    fn expiries(&mut self, keys: &[&[u8]]) -> Result<Vec<Expiry>> {
        if self.master.has_expire_time {
            let replies = self.read_each(keys.iter().map(|key| command(("PEXPIRETIME", key))))?;
            return replies.into_iter().map(Expiry::from_reply).collect();
        }
        let reads = keys.iter().flat_map(|key| [command(("PTTL", key)), command("TIME")]);
        let expiry = |replies: &[Value]| match Expiry::from_reply(replies[0].clone())? {
            Expiry::At(left) => Ok(Expiry::At(left.saturating_add(millis(replies[1].clone())?))),
            other => Ok(other),
        };
        self.read_each(reads)?.chunks(2).map(expiry).collect()
    }
}
