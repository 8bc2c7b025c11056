//! The main thread: it accepts connections, checks who a peer is, and hears signals.
//!
//! Workers see none of this, so a storm of connections or garbage on the peer port costs them
//! nothing. Clients can never use up the file descriptors that the disk and the peers need.

use std::{
    collections::VecDeque,
    io::{ErrorKind, Write},
    net::SocketAddr,
    sync::{Arc, Weak, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use mio::{
    Events, Interest, Token,
    net::{TcpListener, TcpStream},
};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use signal_hook::{
    consts::{SIGINT, SIGTERM},
    iterator::Signals,
};
use slab::Slab;
use socket2::{Domain, TcpKeepalive, Type};
use tallyport_node::Stop;
use tallyport_tls::NodeTls;

use crate::{
    Config, Security,
    driver::Mail,
    http,
    life::Shared,
    mailbox::{Mailbox, Sleeper},
    monitor::Monitor,
    once_released,
    peers::{self, Stranger},
    porter::Arrival,
    socket::Socket,
};

/// Tokens below these are strangers'.
const CLIENT_PORT: Token = Token(usize::MAX - 1);
const PEER_PORT: Token = Token(usize::MAX - 2);

const BACKLOG: i32 = 16_384;
/// The most that a ticket has room for, and more than any machine has.
const MAX_FILES: u64 = 1 << 24;
/// With this many connections yet to greet, a new one displaces the oldest.
const MAX_STRANGERS: usize = 1024;
const GREET_WITHIN: Duration = Duration::from_secs(5);
/// How soon to accept again after running out of file descriptors.
const RETRY_AFTER: Duration = Duration::from_millis(100);
/// A client whose machine has vanished is noticed some time after this.
const KEEPALIVE: Duration = Duration::from_secs(300);

pub enum Notice {
    /// SIGTERM: stop, once others have taken over.
    Terminate,
    /// SIGINT: stop now.
    Interrupt,
    /// The disk is not old. Recording that takes a sync, which no worker may wait for.
    Cleared,
    Stop(Stop),
    /// A worker has answered all that it took before [`Mail::WindDown`].
    WoundDown,
    /// Too large for a worker to stop and free.
    Dispose(Box<dyn std::any::Any + Send>),
}

pub struct Door {
    sleeper: Sleeper<Notice>,
    notices: VecDeque<Notice>,
    client_port: TcpListener,
    peer_port: TcpListener,
    monitor: Option<Arc<Monitor>>,
    strangers: Slab<(Stranger, Instant)>,
    max_strangers: usize,
    max_clients: usize,
    clients_so_far: u64,
    /// Connections are waiting that could not be accepted.
    stalled: bool,
}

impl Door {
    pub fn open(config: &Config) -> Result<Door> {
        let files = raise_file_limit();
        let sleeper = Sleeper::new()?;
        hear_signals(sleeper.mailbox())?;
        check_exposure(config)?;
        check_advertised("--advertise", &config.advertise)?;
        check_advertised("--peer-advertise", &config.peer_advertise)?;

        let port = |option, address, token| -> Result<TcpListener> {
            let listener = listen(option, address)?;
            listener.set_nonblocking(true)?;
            let mut listener = TcpListener::from_std(listener);
            sleeper.registry().register(&mut listener, token, Interest::READABLE)?;
            Ok(listener)
        };
        let http = config.http.as_ref().map(|address| listen("--http", address));
        Ok(Door {
            client_port: port("--listen", &config.listen, CLIENT_PORT)?,
            peer_port: port("--peer-listen", &config.peer_listen, PEER_PORT)?,
            monitor: http
                .map(|listener| http::serve(listener?, config.tls().cloned()))
                .transpose()?,
            sleeper,
            notices: VecDeque::new(),
            strangers: Slab::new(),
            max_strangers: MAX_STRANGERS.min(files / 16).max(1),
            max_clients: files - files / 4,
            clients_so_far: 0,
            stalled: false,
        })
    }

    pub fn mailbox(&self) -> Arc<Mailbox<Notice>> {
        self.sleeper.mailbox()
    }

    /// Lets go of a node whose workers have exited, and of what they had to say. Signals stand.
    pub fn forget_workers(&mut self) {
        if let Some(monitor) = &self.monitor {
            monitor.describe(Weak::new());
        }
        let is_signal = |notice: &Notice| matches!(notice, Notice::Terminate | Notice::Interrupt);
        self.notices.retain(is_signal);
        self.mailbox().post_with(|waiting| waiting.retain(is_signal));
    }

    /// Lets connections in until there is a notice, or until `deadline`.
    pub fn serve(&mut self, node: &Arc<Shared>, deadline: Instant) -> Option<Notice> {
        if let Some(monitor) = &self.monitor {
            monitor.describe(Arc::downgrade(node));
        }
        let (mut events, mut mail) = (Events::with_capacity(256), Vec::new());
        while self.notices.is_empty() && Instant::now() < deadline {
            let has_timers = self.stalled || !self.strangers.is_empty();
            let limit = if has_timers { RETRY_AFTER } else { deadline - Instant::now() };
            self.sleeper.sleep(limit, &mut events, &mut mail);
            self.notices.extend(mail.drain(..));

            let retry = std::mem::take(&mut self.stalled);
            let knocked = |port| retry || events.iter().any(|event| event.token() == port);
            for event in &events {
                if let Some((stranger, _)) = self.strangers.get_mut(event.token().0) {
                    stranger.socket.note(event);
                    self.question(event.token().0, node);
                }
            }
            self.strangers.retain(|_, (_, since)| since.elapsed() < GREET_WITHIN);
            while knocked(PEER_PORT)
                && let Some(stream) = accept(&self.peer_port, &mut self.stalled)
            {
                self.admit_stranger(stream, node);
            }
            while knocked(CLIENT_PORT)
                && let Some(stream) = accept(&self.client_port, &mut self.stalled)
            {
                self.admit_client(stream, node);
            }
        }
        self.notices.pop_front()
    }

    /// Gives the client to the worker that has fewest.
    fn admit_client(&mut self, mut stream: TcpStream, node: &Shared) {
        if node.clients.total_connections() >= self.max_clients {
            _ = stream.write(b"-ERR max number of clients reached\r\n");
            return;
        }
        let accept = |it: &Security| it.tls.accept_client(it.require_client_certificates);
        let Ok(tunnel) = node.config.security.as_ref().map(accept).transpose() else { return };
        let counts = (0..node.config.threads).zip(&node.clients.connections);
        let (worker, count) =
            counts.min_by_key(|(_, count)| count.load(Relaxed)).expect("a worker");
        count.fetch_add(1, Relaxed);
        self.clients_so_far += 1;
        let (socket, id) = (Socket::new(stream).through(tunnel), self.clients_so_far);
        match node.config.security {
            Some(_) => {
                node.porter.post(Some(Arrival { socket, id, worker, since: Instant::now() }))
            }
            None => node.mailbox(worker).post(Mail::Client(socket, id)),
        }
    }

    fn admit_stranger(&mut self, stream: TcpStream, node: &Shared) {
        let Ok(tunnel) = node.config.tls().map(NodeTls::accept_peer).transpose() else { return };
        if self.strangers.len() >= self.max_strangers {
            let oldest = self.strangers.iter().min_by_key(|(_, (_, since))| *since);
            self.strangers.remove(oldest.expect("there are many").0);
        }
        let mut socket = Socket::new(stream).through(tunnel);
        if socket.register(self.sleeper.registry(), Token(self.strangers.vacant_key())).is_ok() {
            self.strangers.insert((Stranger::new(socket), Instant::now()));
        }
    }

    /// Once a stranger has greeted us properly, gives it to the worker that owns its lane.
    fn question(&mut self, key: usize, node: &Shared) {
        let Some(greeting) = self.strangers[key].0.listen(&node.roster).transpose() else { return };
        let (mut stranger, _) = self.strangers.remove(key);
        match greeting {
            Err(fault) => tracing::debug!("refused a connection to the peer port: {fault}"),
            Ok(hello) => {
                let rank = node.roster.rank_of(hello.from).unwrap_or(0);
                let owner = hello.lane.owner(rank, node.config.threads);
                if stranger.socket.deregister(self.sleeper.registry()).is_ok() {
                    node.mailbox(owner).post(Mail::Peer(Box::new(stranger.into_guest(hello))));
                }
            }
        }
    }
}

fn accept(listener: &TcpListener, stalled: &mut bool) -> Option<TcpStream> {
    // After any other error, such as having no descriptor, the rest of the queue raises no event.
    let note = |error: &std::io::Error| *stalled |= error.kind() != ErrorKind::WouldBlock;
    listener.accept().inspect_err(note).ok().map(|(stream, _)| stream)
}

fn listen(option: &str, address: &str) -> Result<std::net::TcpListener> {
    let context = || format!("choose another {option}: cannot listen on {address}");
    let found = peers::resolve(address).with_context(context)?;
    let bind = || {
        let socket = socket2::Socket::new(Domain::for_address(found), Type::STREAM, None)?;
        socket.set_reuse_address(true)?;
        socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE))?;
        socket.bind(&found.into())?;
        socket.listen(BACKLOG)?;
        Ok(socket.into())
    };
    once_released(bind, |error: &std::io::Error| error.kind() == ErrorKind::AddrInUse)
        .with_context(context)
}

fn check_exposure(config: &Config) -> Result<()> {
    let ports = [("--listen", &config.listen), ("--peer-listen", &config.peer_listen)];
    let ports = ports.into_iter().chain(config.http.iter().map(|address| ("--http", address)));
    for (option, address) in ports.filter(|_| !config.insecure && config.security.is_none()) {
        let found = peers::resolve(address).with_context(|| format!("check {option} {address}"))?;
        ensure!(
            found.ip().is_loopback(),
            "{option} {address} reaches beyond this machine, unencrypted and open to anyone; \
             add --certs (see `tallyport certs`), or --insecure if the network is trusted"
        );
    }
    Ok(())
}

fn check_advertised(option: &str, address: &str) -> Result<()> {
    let is_wildcard = address.parse().is_ok_and(|found: SocketAddr| found.ip().is_unspecified());
    ensure!(!is_wildcard, "nobody can dial {address}; give {option} this machine's own address");
    Ok(())
}

/// Takes all the file descriptors that the system allows, and says how many that is.
fn raise_file_limit() -> usize {
    let limit = getrlimit(Resource::Nofile);
    _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
    getrlimit(Resource::Nofile).current.unwrap_or(MAX_FILES).min(MAX_FILES) as usize
}

fn hear_signals(door: Arc<Mailbox<Notice>>) -> Result<()> {
    let mut signals = Signals::new([SIGTERM, SIGINT])?;
    std::thread::Builder::new().name("signals".into()).spawn(move || {
        for signal in &mut signals {
            door.post(if signal == SIGTERM { Notice::Terminate } else { Notice::Interrupt });
        }
    })?;
    Ok(())
}
