//! The client: one request at a time, with failover to whichever node answers.
//!
//! A command that may have taken effect is sent again only if it is idempotent.

use std::{
    collections::HashMap,
    time::{Duration, Instant},
};

use redis::{
    Arg, Cmd, Connection, ConnectionLike, ErrorKind, FromRedisValue, RedisError, RedisResult, Value,
};

use crate::{
    Credentials, Members, Outcome, RetryBudget, SlotRange, Transaction,
    credentials::SharedCredentials, members, retry::Backoff, slot_map::SlotMap,
};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// A node that is running answers within 3 seconds.
const REPLY_TIMEOUT: Duration = Duration::from_secs(5);
const TIMEOUT: Duration = Duration::from_secs(30);
/// A new connection costs a busy cluster a handshake and a login, so the client stays with a node
/// that says `OVERLOADED` until it has said so this many times in a row.
const REFUSALS_PER_HOST: u32 = 4;
/// A leader that has failed to answer is sent no first copies for this long.
const SKIP_DURATION: Duration = Duration::from_secs(5);
/// The prefixes of temporary errors, which describe one node at one moment and not the request.
const NOT_FINAL: [&str; 4] =
    ["UNAVAILABLE ", "OVERLOADED ", "UNKNOWN ", "ERR max number of clients"];
/// These refusals say nothing of a copy that went out before, which may yet commit. Nor does a lockout.
const OF_ONE_COPY: [&str; 4] =
    ["NOSCRIPT", "ERR script", "ERR Error compiling script", "ERR every master"];
const STRANGER: &str = "another cluster, or a copy of this one, now answers at";
/// A node that is cut off may not know a new password, so up to this many are asked.
const MAX_LOGINS: usize = 5;
/// The commands that change what later ones on their connection do, or that do not get one reply each.
const STATEFUL: [&str; 18] = [
    "ASYNC",
    "AUTH",
    "CLIENT",
    "DISCARD",
    "EXEC",
    "HELLO",
    "MULTI",
    "QUIT",
    "RESET",
    "SNAPSHOT",
    "TXID",
    "WATCH",
    "SUBSCRIBE",
    "PSUBSCRIBE",
    "SSUBSCRIBE",
    "UNSUBSCRIBE",
    "PUNSUBSCRIBE",
    "SUNSUBSCRIBE",
];

/// Sends something on a connection, and takes every reply to it.
type Request<'a> = &'a dyn Fn(&mut Connection) -> RedisResult<Value>;

/// A blocking client for one cluster. It connects when it is first used.
pub struct Client {
    hosts: Vec<Host>,
    credentials: SharedCredentials,
    current: usize,
    /// Only if the client routes.
    slot_map: Option<SlotMap>,
    /// Only if it follows the cluster's members, from which `hosts` is then taken.
    members: Option<Members>,
    /// The cluster of the first node that answered, if the client has a choice of nodes.
    cluster: Option<String>,
    reply_timeout: Duration,
    timeout: Duration,
    retry_budget: RetryBudget,
    is_low_priority: bool,
    /// How many times in a row the current host has said `OVERLOADED`.
    refusals: u32,
    has_dialled: bool,
}

struct Host {
    address: String,
    connection: Option<Connection>,
    /// When it last could not be reached, or left a request without a reply.
    failed_at: Option<Instant>,
}

impl Host {
    fn new(address: impl Into<String>) -> Host {
        Host { address: address.into(), connection: None, failed_at: None }
    }

    fn has_just_failed(&self) -> bool {
        self.failed_at.is_some_and(|at| at.elapsed() < SKIP_DURATION)
    }
}

/// Why a call has no result. The variant says whether the request may have taken effect.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// No node could be connected to, so nothing was sent.
    #[error("cannot reach {host}: {cause}")]
    Unreachable {
        /// The last node that was tried.
        host: String,
        /// Why connecting to it failed.
        cause: RedisError,
    },
    /// The request may or may not have taken effect. Send its ID again, or ask for its outcome.
    #[error("no final answer from {host}: {cause}")]
    Unsettled {
        /// The last node to which the request was sent.
        host: String,
        /// The timeout, broken connection or temporary error with which that try ended.
        cause: RedisError,
    },
    /// The server's final error line, such as `IDREUSED ...`.
    #[error("{0}")]
    Refused(String),
    /// The reply is not of the type that the caller asked for.
    #[error("unexpected reply: {0}")]
    Unexpected(#[from] redis::ParsingError),
}

impl Error {
    /// Whether the user, its password or its rights are at fault.
    pub fn is_lockout(&self) -> bool {
        let codes = ["NOAUTH", "WRONGPASS", "NOPERM"];
        matches!(self, Error::Refused(line) if codes.iter().any(|code| line.starts_with(code)))
    }

    fn concerns_one_copy(&self) -> bool {
        let is_listed = |line: &str| OF_ONE_COPY.iter().any(|start| line.starts_with(start));
        self.is_lockout() || matches!(self, Error::Refused(line) if is_listed(line))
    }
}

/// Where a key lives. Nodes are named by their client addresses.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Location {
    /// The number of the key's shard.
    pub shard: u32,
    /// The shard's leader, if the node that was asked knows of one.
    pub leader: Option<String>,
    /// The nodes that hold the shard.
    pub replicas: Vec<String>,
}

impl Client {
    /// `hosts` are the `HOST:PORT` client addresses of any of the cluster's nodes: at least one.
    pub fn new(hosts: impl IntoIterator<Item = impl Into<String>>) -> Client {
        let hosts: Vec<_> = hosts.into_iter().map(Host::new).collect();
        assert!(!hosts.is_empty(), "a client needs a host");
        Client {
            hosts,
            credentials: SharedCredentials::default(),
            current: 0,
            slot_map: None,
            members: None,
            cluster: None,
            reply_timeout: REPLY_TIMEOUT,
            timeout: TIMEOUT,
            retry_budget: RetryBudget::default(),
            is_low_priority: false,
            refusals: 0,
            has_dialled: false,
        }
    }

    /// For a cluster that has TLS or users.
    pub fn with_credentials(self, credentials: Credentials) -> Client {
        self.sharing(&credentials.into())
    }

    pub(crate) fn sharing(self, credentials: &SharedCredentials) -> Client {
        Client { credentials: credentials.clone(), ..self }.disconnected()
    }

    /// How long to wait for one reply before taking the node for dead. The default is 5 seconds.
    pub fn with_reply_timeout(self, reply_timeout: Duration) -> Client {
        Client { reply_timeout, ..self }.disconnected()
    }

    /// How long to go on resending before giving up. The default is 30 seconds.
    pub fn with_timeout(self, timeout: Duration) -> Client {
        Client { timeout, ..self }
    }

    /// Give all of a process's clients of one cluster the same budget. By default each has its own.
    pub fn with_retry_budget(self, retry_budget: RetryBudget) -> Client {
        Client { retry_budget, ..self }
    }

    /// For bulk work. A busy node admits its requests after all others, and refuses them first.
    pub fn with_low_priority(self) -> Client {
        Client { is_low_priority: true, ..self }.disconnected()
    }

    /// Sends each request straight to the leader of its ID or first key. The hosts must be cluster-mode
    /// ports, from which the client learns the other nodes. It then keeps a connection to each leader.
    pub fn with_routing(self) -> Client {
        Client { slot_map: Some(SlotMap::default()), ..self }
    }

    pub(crate) fn following(self, members: Members) -> Client {
        Client { members: Some(members), ..self }
    }

    fn disconnected(mut self) -> Client {
        self.hosts.iter_mut().for_each(|host| host.connection = None);
        self
    }

    /// The address of the node that last answered, or that is to be tried next.
    pub fn host(&self) -> &str {
        &self.hosts[self.current].address
    }

    /// Runs a transaction exactly once, however often it has to be sent.
    pub fn run(&mut self, transaction: &Transaction) -> Result<Outcome, Error> {
        self.insist(transaction.command())
    }

    /// The final outcome of an ID. One that has none yet is fenced, and can then never commit.
    pub fn outcome(&mut self, id: &str) -> Result<Outcome, Error> {
        self.insist(redis::cmd("OUTCOME").arg(id))
    }

    /// The outcome of an ID if it has one. It fences nothing, so after `None` it may yet commit.
    pub fn peek(&mut self, id: &str) -> Result<Option<Outcome>, Error> {
        self.insist(redis::cmd("PEEK").arg(id))
    }

    /// Finds a key's shard, and the nodes that hold it.
    pub fn locate(&mut self, key: &str) -> Result<Location, Error> {
        let (shard, leader, replicas) = self.insist(redis::cmd("LOCATE").arg(key))?;
        Ok(Location { shard, leader, replicas })
    }

    /// Asks a cluster-mode port which nodes hold each slot.
    pub fn slots(&mut self) -> Result<Vec<SlotRange>, Error> {
        self.insist(redis::cmd("CLUSTER").arg("SLOTS"))
    }

    /// Sends a command, at most once, to the first node that accepts a connection.
    ///
    /// Like [`Client::insist`], it refuses a command that would change its connection, such as `WATCH`.
    pub fn call<T: FromRedisValue>(&mut self, command: &Cmd) -> Result<T, Error> {
        refuse_if_stateful(command)?;
        self.send(&|connection| ask(connection, command))
    }

    fn send<T: FromRedisValue>(&mut self, request: Request) -> Result<T, Error> {
        self.connect()?;
        let connection = self.hosts[self.current].connection.as_mut().expect("just connected");
        let reply = request(connection);
        let overloaded = reply.as_ref().is_err_and(|cause| cause.code() == Some("OVERLOADED"));
        self.refusals = if overloaded { self.refusals + 1 } else { 0 };
        match reply {
            Ok(reply) => Ok(T::from_redis_value(reply)?),
            Err(cause) if overloaded && self.refusals < REFUSALS_PER_HOST => {
                Err(Error::Unsettled { host: self.hosts[self.current].address.clone(), cause })
            }
            Err(cause) => Err(refusal(&cause)
                .unwrap_or_else(|| Error::Unsettled { host: self.leave_host(&cause), cause })),
        }
    }

    /// Sends a command that is harmless to repeat, such as a read, until its answer is final.
    ///
    /// It refuses a command that would change its connection, such as `SNAPSHOT`, since the next
    /// command may go to another node.
    pub fn insist<T: FromRedisValue>(&mut self, command: &Cmd) -> Result<T, Error> {
        refuse_if_stateful(command)?;
        self.route(command);
        self.send_until_final(&|connection| ask(connection, command))
    }

    pub(crate) fn send_until_final<T: FromRedisValue>(
        &mut self,
        request: Request,
    ) -> Result<T, Error> {
        let deadline = Instant::now() + self.timeout;
        let mut backoff = Backoff::new();
        let (mut unsettled, mut has_token) = (None, false);
        loop {
            let unreachable = match self.send(request) {
                Err(error @ Error::Unreachable { .. }) => Some(error),
                Err(error @ Error::Unsettled { .. }) => {
                    unsettled = Some(error);
                    None
                }
                Err(error) if error.concerns_one_copy() && unsettled.is_some() => {
                    return Err(unsettled.expect("just checked"));
                }
                Err(Error::Refused(line))
                    if line.contains(STRANGER)
                        && let Some(Error::Unsettled { host, .. }) = &unsettled =>
                {
                    let cause = (ErrorKind::Client, "no member answers", line).into();
                    return Err(Error::Unsettled { host: host.clone(), cause });
                }
                settled => {
                    self.retry_budget.deposit(has_token);
                    self.refresh_slot_map();
                    return settled;
                }
            };
            // A move from a failed node to a working one adds no load, so it need not queue for a token.
            let was_lost = matches!(&unsettled, Some(Error::Unsettled { cause, .. }) if cause.code().is_none());
            has_token =
                !was_lost || unreachable.is_some() || self.hosts[self.current].has_just_failed();
            if !self.wait_to_resend(&mut backoff, deadline, has_token) {
                // Once a copy has gone out, "nothing was sent" would be untrue.
                return Err(unsettled.or(unreachable).expect("the last try failed"));
            }
        }
    }

    /// Makes the leader of the command's first argument the current host, unless it has just failed.
    fn route(&mut self, command: &Cmd) {
        if let Some(slot_map) = &self.slot_map
            && let Some(Arg::Simple(key)) = command.args_iter().nth(1)
            && let Some(leader) = slot_map.leader(key)
            && !self.hosts[leader].has_just_failed()
        {
            self.current = leader;
        }
    }

    /// Asks the host that has just answered, which is the likeliest to be alive.
    fn refresh_slot_map(&mut self) {
        if !self.slot_map.as_mut().is_some_and(|it| it.begin_refresh(Instant::now())) {
            return;
        }
        let Ok(ranges) = self.call::<Vec<SlotRange>>(redis::cmd("CLUSTER").arg("SLOTS")) else {
            return;
        };
        let mut numbers: HashMap<_, _> =
            self.hosts.iter().map(|it| it.address.clone()).zip(0..).collect();
        let mut leaders = Vec::new();
        for SlotRange { slots, nodes } in ranges {
            let Some(address) = nodes.into_iter().next() else { continue };
            let number = *numbers.entry(address).or_insert_with_key(|address| {
                self.hosts.push(Host::new(address));
                self.hosts.len() - 1
            });
            leaders.push((*slots.end(), number));
        }
        self.slot_map.as_mut().expect("it was due").adopt(leaders);
    }

    /// Backs off until the budget allows a resend. Says whether that was before the deadline.
    fn wait_to_resend(&self, backoff: &mut Backoff, deadline: Instant, needs_token: bool) -> bool {
        loop {
            let pause = backoff.next_pause();
            if Instant::now() + pause > deadline {
                return false;
            }
            std::thread::sleep(pause);
            if !needs_token || self.retry_budget.withdraw(Instant::now()) {
                return true;
            }
        }
    }

    fn connect(&mut self) -> Result<(), Error> {
        if self.hosts[self.current].connection.is_some() {
            return Ok(());
        }
        self.adopt_members();
        let (mut hosts_left, mut refusals) = (self.hosts.len(), Vec::new());
        loop {
            let cause = match self.open().and_then(|it| self.check_cluster(it)) {
                Ok(connection) => {
                    self.hosts[self.current].connection = Some(connection);
                    return Ok(());
                }
                Err(cause) => cause,
            };
            // The node may be a stranger, or cut off, so its refusal counts only if no other accepts.
            refusals.extend(refusal(&cause));
            let host = self.leave_host(&cause);
            hosts_left -= 1;
            if hosts_left == 0 || self.members.is_none() && refusals.len() == MAX_LOGINS {
                return Err(refusals
                    .into_iter()
                    .next()
                    .unwrap_or(Error::Unreachable { host, cause }));
            }
        }
    }

    /// Takes the latest list of members. The turn stays with the same host, if that is still listed.
    fn adopt_members(&mut self) {
        let Some(members) = &self.members else { return };
        let mut latest = members.addresses();
        // A slot map knows the hosts by their places, so none may move.
        if self.slot_map.is_some() {
            latest.retain(|address| self.hosts.iter().all(|host| host.address != *address));
            return self.hosts.extend(latest.into_iter().map(Host::new));
        }
        let next = &self.hosts[self.current].address;
        // The list has only a few nodes of a large cluster, so a client's first host may be any other.
        if !std::mem::replace(&mut self.has_dialled, true) && !latest.contains(next) {
            latest.push(next.clone());
        }
        self.current = latest.iter().position(|it| it == next).unwrap_or(0);
        self.hosts = latest.into_iter().map(Host::new).collect();
    }

    /// Another cluster may come to answer at one of several addresses. A lone address is taken at its word.
    fn check_cluster(&mut self, mut connection: Connection) -> RedisResult<Connection> {
        let followed = self.members.as_ref().and_then(Members::cluster);
        if followed.is_none() && self.slot_map.is_none() && self.hosts.len() == 1 {
            return Ok(connection);
        }
        let cluster = members::cluster_in(&members::cluster_query().query(&mut connection)?);
        let cluster = cluster.ok_or((ErrorKind::Client, "it is in no cluster"))?;
        if cluster == followed.unwrap_or_else(|| self.cluster.get_or_insert(cluster.clone())) {
            return Ok(connection);
        }
        let host = &self.hosts[self.current].address;
        let detail = format!("{STRANGER} {host}");
        Err(match followed {
            Some(_) => redis::make_extension_error("ERR".into(), Some(detail)),
            // A refusal would read as the outcome of a transaction that its own cluster may have run.
            None => (ErrorKind::Client, "it is no member", detail).into(),
        })
    }

    fn open(&self) -> RedisResult<Connection> {
        let credentials = self.credentials.get();
        let dialler = credentials.dialler(&self.hosts[self.current].address)?;
        // The kernel accepts a connection, but a TLS handshake waits for the node, as a reply does.
        let uses_tls = credentials.authority.is_some();
        let limit = if uses_tls { self.reply_timeout } else { CONNECT_TIMEOUT };
        let mut connection = dialler.get_connection_with_timeout(limit)?;
        connection.set_read_timeout(Some(self.reply_timeout))?;
        connection.set_write_timeout(Some(self.reply_timeout))?;
        if let Some(login) = &credentials.login {
            redis::cmd("AUTH").arg(login).exec(&mut connection)?;
        }
        if self.is_low_priority {
            // A server that knows no priorities answers with an error, and serves the client all the same.
            connection.req_command(redis::cmd("CLIENT").arg("PRIORITY").arg("LOW"))?;
        }
        Ok(connection)
    }

    /// Moves on to the next host, and names the one left behind.
    fn leave_host(&mut self, cause: &RedisError) -> String {
        let host = &mut self.hosts[self.current];
        let left = host.address.clone();
        (host.connection, self.refusals) = (None, 0);
        if cause.code().is_none() {
            host.failed_at = Some(Instant::now());
        }
        self.slot_map.iter_mut().for_each(SlotMap::mark_stale);
        self.current = (self.current + 1) % self.hosts.len();
        left
    }
}

/// Unlike [`Cmd::query`], this leaves an error inside a reply where it is. A script that has committed
/// may return one.
fn ask(connection: &mut Connection, command: &Cmd) -> RedisResult<Value> {
    connection.send_packed_command(&command.get_packed_command())?;
    match connection.recv_response()? {
        Value::ServerError(error) => Err(error.into()),
        reply => Ok(reply),
    }
}

/// Any call may use another connection than the last, so none may depend on an earlier one.
pub(crate) fn refuse_if_stateful(command: &Cmd) -> Result<(), Error> {
    if let Some(Arg::Simple(name)) = command.args_iter().next()
        && let Some(name) = STATEFUL.iter().find(|it| it.as_bytes().eq_ignore_ascii_case(name))
    {
        return Err(Error::Refused(format!("ERR {name} needs a connection of its own")));
    }
    Ok(())
}

/// The error, if it is final, so that resending would not help.
pub(crate) fn refusal(cause: &RedisError) -> Option<Error> {
    let line = format!("{} {}", cause.code()?, cause.detail().unwrap_or(""));
    (!NOT_FINAL.iter().any(|start| line.starts_with(start))).then_some(Error::Refused(line))
}
