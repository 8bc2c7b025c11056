//! The client: one request at a time, with failover to whichever node answers.
//!
//! A command that may have taken effect is sent again only if it is idempotent.

use std::{
    collections::HashMap,
    time::{Duration, Instant},
};

use redis::{Arg, Cmd, Connection, ErrorKind, FromRedisValue, RedisError, RedisResult, Value};

use crate::{
    Credentials, Members, Outcome, RetryBudget, SlotRange, Transaction, members, retry::Backoff,
    slot_map::SlotMap,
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
const NOT_FINAL: [&str; 4] = ["UNAVAILABLE", "OVERLOADED", "UNKNOWN", "ERR max number of clients"];
/// The commands that change what later ones on their connection do.
const STATEFUL: [&str; 12] = [
    "ASYNC",
    "AUTH",
    "CLIENT",
    "HELLO",
    "MULTI",
    "QUIT",
    "RESET",
    "SNAPSHOT",
    "WATCH",
    "SUBSCRIBE",
    "PSUBSCRIBE",
    "SSUBSCRIBE",
];

/// Sends something on a connection, and takes every reply to it.
type Request<'a> = &'a dyn Fn(&mut Connection) -> RedisResult<Value>;

/// A blocking client for one cluster. It connects when it is first used.
pub struct Client {
    hosts: Vec<Host>,
    credentials: Credentials,
    current: usize,
    /// Only if the client routes.
    slot_map: Option<SlotMap>,
    /// Only if it follows the cluster's members, from which `hosts` is then taken.
    members: Option<Members>,
    reply_timeout: Duration,
    timeout: Duration,
    retry_budget: RetryBudget,
    /// How many times in a row the current host has said `OVERLOADED`.
    refusals: u32,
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
            credentials: Credentials::default(),
            current: 0,
            slot_map: None,
            members: None,
            reply_timeout: REPLY_TIMEOUT,
            timeout: TIMEOUT,
            retry_budget: RetryBudget::default(),
            refusals: 0,
        }
    }

    /// For a cluster that has TLS or users.
    pub fn with_credentials(self, credentials: Credentials) -> Client {
        Client { credentials, ..self }.disconnected()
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
        self.send(&|connection| command.query(connection))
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
        self.send_until_final(&|connection| command.query(connection))
    }

    pub(crate) fn send_until_final<T: FromRedisValue>(
        &mut self,
        request: Request,
    ) -> Result<T, Error> {
        let deadline = Instant::now() + self.timeout;
        let mut backoff = Backoff::new();
        let (mut unsettled, mut was_resent) = (None, false);
        loop {
            let unreachable = match self.send(request) {
                Err(error @ Error::Unreachable { .. }) => Some(error),
                Err(error @ Error::Unsettled { .. }) => {
                    unsettled = Some(error);
                    None
                }
                // Being locked out says nothing of a copy that went out before.
                Err(error) if error.is_lockout() && unsettled.is_some() => {
                    return Err(unsettled.expect("just checked"));
                }
                settled => {
                    self.retry_budget.deposit(was_resent);
                    self.refresh_slot_map();
                    return settled;
                }
            };
            if !self.wait_to_resend(&mut backoff, deadline) {
                // Once a copy has gone out, "nothing was sent" would be untrue.
                return Err(unsettled.or(unreachable).expect("the last try failed"));
            }
            was_resent = true;
        }
    }

    /// Makes the leader of the command's first argument the current host, unless it has just failed.
    fn route(&mut self, command: &Cmd) {
        if let Some(slot_map) = &self.slot_map
            && let Some(Arg::Simple(key)) = command.args_iter().nth(1)
            && let Some(leader) = slot_map.leader(key)
            && self.hosts[leader].failed_at.is_none_or(|at| at.elapsed() >= SKIP_DURATION)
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
    fn wait_to_resend(&self, backoff: &mut Backoff, deadline: Instant) -> bool {
        loop {
            let pause = backoff.next_pause();
            if Instant::now() + pause > deadline {
                return false;
            }
            std::thread::sleep(pause);
            if self.retry_budget.withdraw(Instant::now()) {
                return true;
            }
        }
    }

    fn connect(&mut self) -> Result<(), Error> {
        if self.hosts[self.current].connection.is_some() {
            return Ok(());
        }
        self.adopt_members();
        let (mut hosts_left, mut refused) = (self.hosts.len(), None);
        loop {
            let cause = match self.open().and_then(|it| self.check_cluster(it)) {
                Ok(connection) => {
                    self.hosts[self.current].connection = Some(connection);
                    return Ok(());
                }
                Err(cause) => cause,
            };
            // A stranger may have taken a member's address, so its refusal counts only if no member answers.
            refused = refused.or(refusal(&cause));
            refused.take_if(|_| self.members.is_none()).map_or(Ok(()), Err)?;
            let host = self.leave_host(&cause);
            hosts_left -= 1;
            if hosts_left == 0 {
                return Err(refused.unwrap_or(Error::Unreachable { host, cause }));
            }
        }
    }

    /// Takes the latest list of members. The turn stays with the same host, if that is still listed.
    fn adopt_members(&mut self) {
        let Some(members) = &self.members else { return };
        let latest = members.addresses();
        let next = &self.hosts[self.current].address;
        self.current = latest.iter().position(|it| it == next).unwrap_or(0);
        self.hosts = latest.into_iter().map(Host::new).collect();
    }

    fn check_cluster(&self, mut connection: Connection) -> RedisResult<Connection> {
        let Some(expected) = self.members.as_ref().and_then(Members::cluster) else {
            return Ok(connection);
        };
        match members::cluster_in(&members::cluster_query().query(&mut connection)?) {
            Some(cluster) if cluster == expected => Ok(connection),
            Some(_) => {
                let host = &self.hosts[self.current].address;
                let detail =
                    format!("another cluster, or a copy of this one, now answers at {host}");
                Err(redis::make_extension_error("ERR".into(), Some(detail)))
            }
            None => Err((ErrorKind::Client, "it is in no cluster").into()),
        }
    }

    fn open(&self) -> RedisResult<Connection> {
        let dialler = self.credentials.dialler(&self.hosts[self.current].address)?;
        // The kernel accepts a connection, but a TLS handshake waits for the node, as a reply does.
        let uses_tls = self.credentials.authority.is_some();
        let limit = if uses_tls { self.reply_timeout } else { CONNECT_TIMEOUT };
        let mut connection = dialler.get_connection_with_timeout(limit)?;
        connection.set_read_timeout(Some(self.reply_timeout))?;
        connection.set_write_timeout(Some(self.reply_timeout))?;
        if let Some(login) = &self.credentials.login {
            redis::cmd("AUTH").arg(login).exec(&mut connection)?;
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
