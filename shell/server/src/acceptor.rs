//! The accept loop, on the main thread. It accepts connections, reads each peer's greeting, hands
//! the connection on, and receives signals.
//!
//! Workers see none of this, so a storm of connections or garbage on the peer port costs them
//! nothing. Clients can never use up the file descriptors that the disk and the peers need.

mod ports;
pub mod tls_handshaker;

use std::{
    collections::VecDeque,
    io::{ErrorKind, Write},
    net::SocketAddr,
    sync::{Arc, Weak, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use mio::{
    Events, Interest, Token,
    net::{TcpListener, TcpStream},
};
use signal_hook::{
    consts::{SIGHUP, SIGINT, SIGTERM, SIGUSR1},
    iterator::Signals,
};
use slab::Slab;
use tallyport_tls::NodeTls;

use crate::{
    config::{Config, Security},
    mail::{Mail, NewClient, Notice, PendingClient},
    mailbox::{Mailbox, MailboxReceiver},
    net::socket::Socket,
    peers::PendingPeer,
    shared::Shared,
    system,
    web::{self, NodeHandle},
};

/// Tokens below these belong to pending peers.
const CLIENT_PORT: Token = Token(usize::MAX - 1);
const PEER_PORT: Token = Token(usize::MAX - 2);
const CLUSTER_MODE_PORT: Token = Token(usize::MAX - 3);

/// With this many connections yet to greet, a new one displaces the oldest.
const MAX_PENDING_PEERS: usize = 1024;
const GREETING_TIMEOUT: Duration = Duration::from_secs(5);
/// How soon to accept again after running out of file descriptors.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// A port is found empty at least this often, which bounds how long a new client can have waited.
const MAX_SLEEP: Duration = Duration::from_millis(500);
const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(1);
/// Under a flood a port's queue is never empty, so one pass takes only this many from it.
const ACCEPTS_PER_PASS: usize = 32;

/// The listening ports, and the peers that have yet to greet. It outlives each run of the node.
pub struct Acceptor {
    receiver: MailboxReceiver<Notice>,
    notices: VecDeque<Notice>,
    /// The ordinary port, and the cluster-mode port if there is one.
    client_ports: Vec<BatchListener>,
    /// The address of the cluster-mode port, while that is closed.
    closed_port: Option<SocketAddr>,
    takes_clients: bool,
    peer_port: BatchListener,
    /// Through which the pages of `--http` see the node.
    node_handle: Option<Arc<NodeHandle>>,
    pending_peers: Slab<(PendingPeer, Instant)>,
    max_pending_peers: usize,
    last_client_id: u64,
}

impl Acceptor {
    pub fn open(config: &Config) -> Result<Acceptor> {
        let files = system::raise_file_limit();
        system::reserve_descriptors(files);
        let receiver = MailboxReceiver::new()?;
        forward_signals(receiver.mailbox())?;
        ports::check(config)?;

        let nonblocking = |listener: std::net::TcpListener| -> Result<TcpListener> {
            listener.set_nonblocking(true)?;
            Ok(TcpListener::from_std(listener))
        };
        let http =
            config.http.as_ref().map(|address| ports::listen("--http", address)).transpose()?;
        let client_port = nonblocking(ports::bind("--listen", &config.listen)?)?;
        let mut client_ports = vec![BatchListener::new(client_port, CLIENT_PORT)];
        if let Some(address) = &config.cluster_listen {
            let port = nonblocking(ports::bind("--cluster-listen", address)?)?;
            client_ports.push(BatchListener::new(port, CLUSTER_MODE_PORT));
        }
        let mut peer_port = nonblocking(ports::listen("--peer-listen", &config.peer_listen)?)?;
        receiver.registry().register(&mut peer_port, PEER_PORT, Interest::READABLE)?;
        Ok(Acceptor {
            client_ports,
            closed_port: None,
            takes_clients: false,
            peer_port: BatchListener::new(peer_port, PEER_PORT),
            node_handle: http.map(|listener| web::serve(listener, config)).transpose()?,
            receiver,
            notices: VecDeque::new(),
            pending_peers: Slab::new(),
            max_pending_peers: MAX_PENDING_PEERS.min(files / 16).max(1),
            last_client_id: 0,
        })
    }

    /// Clients are refused until this is called. One that connected while the node was still reading
    /// its log would wait for that, on top of its request's deadline, when it could use another node.
    pub fn take_clients(&mut self) -> Result<()> {
        if std::mem::replace(&mut self.takes_clients, true) {
            return Ok(());
        }
        for (port, option) in self.client_ports.iter_mut().zip(["--listen", "--cluster-listen"]) {
            port.empty_at = Instant::now();
            ports::start_listening(&port.listener).context(format!("choose another {option}"))?;
            self.receiver.registry().register(
                &mut port.listener,
                port.token,
                Interest::READABLE,
            )?;
        }
        Ok(())
    }

    /// Serves only peers until the node `is_ready`, or for `timeout`, and then takes clients too.
    pub fn take_clients_when(
        &mut self,
        node: &Arc<Shared>,
        timeout: Duration,
        is_ready: impl Fn() -> bool,
    ) -> Result<()> {
        let (deadline, mut deferred) = (Instant::now() + timeout, VecDeque::new());
        while !self.takes_clients && !is_ready() && Instant::now() < deadline {
            deferred.extend(self.serve(node, Instant::now() + READINESS_POLL_INTERVAL));
        }
        deferred.append(&mut self.notices);
        self.notices = deferred;
        self.take_clients()
    }

    pub fn mailbox(&self) -> Arc<Mailbox<Notice>> {
        self.receiver.mailbox()
    }

    /// Drops a node whose workers have exited, and their unread notices. Signals are kept.
    pub fn forget_workers(&mut self) {
        if let Some(node_handle) = &self.node_handle {
            node_handle.attach(Weak::new());
        }
        let is_signal = |notice: &Notice| {
            matches!(notice, Notice::Terminate | Notice::ShutDown | Notice::Interrupt)
        };
        self.notices.retain(is_signal);
        self.mailbox().send_with(|waiting, _| waiting.retain(is_signal));
    }

    /// Accepts connections until there is a notice, or until `deadline`.
    pub fn serve(&mut self, node: &Arc<Shared>, deadline: Instant) -> Option<Notice> {
        if let Some(node_handle) = &self.node_handle {
            node_handle.attach(Arc::downgrade(node));
        }
        let (mut events, mut mail) = (Events::with_capacity(256), Vec::new());
        while self.notices.is_empty() && Instant::now() < deadline {
            let next_timeout = (!self.pending_peers.is_empty()).then_some(ACCEPT_RETRY_DELAY);
            let ports = self.client_ports.iter().chain([&self.peer_port]);
            let timers = ports.map(|port| port.retry_delay).chain([next_timeout, Some(MAX_SLEEP)]);
            let limit = timers.flatten().fold(deadline - Instant::now(), Ord::min);
            self.receiver.sleep(limit, &mut events, &mut mail);
            self.notices.extend(mail.drain(..));

            for event in &events {
                if let Some((peer, _)) = self.pending_peers.get_mut(event.token().0) {
                    peer.socket.handle_event(event);
                    self.read_greeting(event.token().0, node);
                }
            }
            self.pending_peers.retain(|_, (_, since)| since.elapsed() < GREETING_TIMEOUT);
            for stream in self.peer_port.accept_batch(&events) {
                self.admit_peer(stream, node);
            }
            self.follow_cut_off(self.takes_clients && node.clients.is_cut_off());
            for index in 0..self.client_ports.len() {
                let is_cluster_mode = self.client_ports[index].token == CLUSTER_MODE_PORT;
                let port = &mut self.client_ports[index];
                let not_before = port.empty_at;
                if self.takes_clients && not_before.elapsed() >= MAX_SLEEP / 2 {
                    port.retry_delay.get_or_insert(Duration::ZERO);
                }
                for stream in port.accept_batch(&events) {
                    self.admit_client(stream, is_cluster_mode, not_before, node);
                }
            }
        }
        self.notices.pop_front()
    }

    /// Closes the cluster-mode port while the node is cut off, so that its clients leave as they would
    /// leave a node that had died. If it cannot be opened again, the next pass tries once more.
    fn follow_cut_off(&mut self, is_cut_off: bool) {
        if is_cut_off
            && let Some(port) = self.client_ports.pop_if(|it| it.token == CLUSTER_MODE_PORT)
        {
            tracing::warn!("closed the cluster-mode port, since this node can reach no shard");
            self.closed_port = port.listener.local_addr().ok();
        } else if !is_cut_off && let Some(address) = self.closed_port {
            let open = || {
                let mut listener = ports::reopen(address)?;
                self.receiver.registry().register(
                    &mut listener,
                    CLUSTER_MODE_PORT,
                    Interest::READABLE,
                )?;
                std::io::Result::Ok(BatchListener::new(listener, CLUSTER_MODE_PORT))
            };
            match open() {
                Ok(port) => {
                    tracing::info!("opened the cluster-mode port again");
                    self.client_ports.push(port);
                    self.closed_port = None;
                }
                Err(error) => tracing::warn!("cannot open the cluster-mode port again: {error}"),
            }
        }
    }

    /// Gives the client to the worker that has fewest.
    fn admit_client(
        &mut self,
        mut stream: TcpStream,
        is_cluster_mode: bool,
        not_before: Instant,
        node: &Shared,
    ) {
        if node.clients.total_connections() >= node.readings().max_clients {
            _ = stream.write(b"-ERR max number of clients reached\r\n");
            node.clients.rejected.fetch_add(1, Relaxed);
            return;
        }
        let accept =
            |security: &Security| security.tls.accept_client(security.require_client_certificates);
        let Ok(tunnel) = node.config.security.as_ref().map(accept).transpose() else { return };
        let counts = (0..node.config.threads).zip(&node.clients.connections);
        let (worker, count) =
            counts.min_by_key(|(_, count)| count.load(Relaxed)).expect("a worker");
        count.fetch_add(1, Relaxed);
        self.last_client_id += 1;
        let socket = Socket::new(stream).with_tls(tunnel);
        let client = NewClient { socket, id: self.last_client_id, is_cluster_mode, not_before };
        match node.config.security {
            Some(_) => node.tls_handshaker.send(Some(PendingClient {
                client,
                worker,
                since: Instant::now(),
            })),
            None => node.mailbox(worker).send(Mail::Client(client)),
        }
    }

    fn admit_peer(&mut self, stream: TcpStream, node: &Shared) {
        let Ok(tunnel) = node.config.tls().map(NodeTls::accept_peer).transpose() else { return };
        if self.pending_peers.len() >= self.max_pending_peers {
            let oldest = self.pending_peers.iter().min_by_key(|(_, (_, since))| *since);
            self.pending_peers.remove(oldest.expect("there are many").0);
        }
        let mut socket = Socket::new(stream).with_tls(tunnel);
        if socket.register(self.receiver.registry(), Token(self.pending_peers.vacant_key())).is_ok()
        {
            self.pending_peers.insert((PendingPeer::new(socket), Instant::now()));
        }
    }

    /// Once a pending peer's greeting is accepted, gives the connection to the switchboard.
    fn read_greeting(&mut self, key: usize, node: &Shared) {
        let Some(greeting) = self.pending_peers[key].0.listen(&node.address_book).transpose()
        else {
            return;
        };
        let (mut peer, _) = self.pending_peers.remove(key);
        match greeting {
            Err(error) => tracing::debug!("refused a connection to the peer port: {error}"),
            Ok(hello) => {
                if peer.socket.deregister(self.receiver.registry()).is_ok() {
                    node.network.accept(peer.into_accepted(hello));
                }
            }
        }
    }
}

/// A listening port whose queue is taken in batches.
struct BatchListener {
    listener: TcpListener,
    token: Token,
    /// Set while connections are left in the queue, since those raise no further event.
    retry_delay: Option<Duration>,
    /// When the queue was last found empty.
    empty_at: Instant,
}

impl BatchListener {
    fn new(listener: TcpListener, token: Token) -> BatchListener {
        BatchListener { listener, token, retry_delay: None, empty_at: Instant::now() }
    }

    fn accept_batch(&mut self, events: &Events) -> Vec<TcpStream> {
        let mut batch = Vec::new();
        if self.retry_delay.is_none() && events.iter().all(|event| event.token() != self.token) {
            return batch;
        }
        let began = Instant::now();
        self.retry_delay = loop {
            if batch.len() == ACCEPTS_PER_PASS {
                break Some(Duration::ZERO);
            }
            match self.listener.accept() {
                Ok((stream, _)) => batch.push(stream),
                Err(error) => {
                    break (error.kind() != ErrorKind::WouldBlock).then_some(ACCEPT_RETRY_DELAY);
                }
            }
        };
        if self.retry_delay.is_none() {
            self.empty_at = began;
        }
        batch
    }
}

fn forward_signals(acceptor: Arc<Mailbox<Notice>>) -> Result<()> {
    let mut signals = Signals::new([SIGTERM, SIGUSR1, SIGINT, SIGHUP])?;
    std::thread::Builder::new().name("signals".into()).spawn(move || {
        for signal in &mut signals {
            match signal {
                SIGTERM => acceptor.send(Notice::Terminate),
                SIGUSR1 => acceptor.send(Notice::ShutDown),
                SIGINT => acceptor.send(Notice::Interrupt),
                // A closed terminal sends it, and so do tools that expect a server to reload.
                _ => tracing::warn!("ignored SIGHUP; send SIGTERM to stop this node"),
            }
        }
    })?;
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_queue_is_accepted_in_batches_after_a_single_event() {
        let mut listener = TcpListener::bind(([127, 0, 0, 1], 0).into()).unwrap();
        let (mut poll, mut events) = (mio::Poll::new().unwrap(), Events::with_capacity(1));
        poll.registry().register(&mut listener, PEER_PORT, Interest::READABLE).unwrap();
        let connect = |_| std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let _clients: Vec<_> = (0..2 * ACCEPTS_PER_PASS).map(connect).collect();
        poll.poll(&mut events, None).unwrap();

        let mut port = BatchListener::new(listener, PEER_PORT);
        assert_eq!(port.accept_batch(&events).len(), ACCEPTS_PER_PASS);
        assert_eq!(port.retry_delay, Some(Duration::ZERO));
        events.clear();
        assert!(!port.accept_batch(&events).is_empty());
    }
}
