//! Opening a connection: looking up its name, connecting, and logging the dials that keep failing.

use std::{io, net::SocketAddr, time::Duration};

use mio::{Token, net::TcpStream};
use tallyport_model::Instant;
use tallyport_tls::NodeTls;
use tallyport_transport::LinkNews;

use super::{Output, Sockets, Switchboard};
use crate::{
    net::socket::Socket,
    peers::{
        LinkError,
        connection::{Connection, Target},
        names::{Resolved, resolve},
    },
};

/// The least and the most time between two dials that are not for links. The transport spaces those.
const REDIAL_GAP: (Duration, Duration) = (Duration::from_millis(20), Duration::from_millis(500));
/// Dials that have failed for this long are logged, once.
const WARNING_DELAY: Duration = Duration::from_millis(500);
/// A target that nobody has dialled for this long starts with a clean record.
const FAILURES_TTL: Duration = Duration::from_secs(60);
/// No name is looked up before it is needed while this many lookups are under way.
const MAX_EARLY_LOOKUPS: usize = 16;
/// The most unsent bytes that the kernel may hold for a connection.
const KERNEL_UNSENT: u32 = 256 << 10;

/// The record of a target whose last dial failed.
pub(super) struct Failures {
    first: Instant,
    last: Instant,
    is_logged: bool,
}

impl Switchboard {
    /// Connects or closes the connections that were waiting for a DNS lookup, and closes those that are
    /// still trying an address which the name has left.
    pub fn resolved(&mut self, Resolved { address, result }: Resolved, now: Instant) {
        self.sockets.resolving.retain(|name| *name != address);
        if let Ok(found) = result {
            self.sockets.book.names.remember(&address, found);
        }
        let is_misdirected = |it: &Connection| {
            it.peer.is_none() && result.as_ref().is_ok_and(|&found| it.sent_to != Some(found))
        };
        let waits =
            |it: &Connection| it.address == address && (it.socket.is_none() || is_misdirected(it));
        while let Some((key, waiting)) = self.sockets.connections.iter().find(|it| waits(it.1)) {
            match &result {
                Ok(found) if waiting.socket.is_none() => self.connect(key, *found, now),
                Ok(_) => self.close(key, io::Error::other("its address has changed").into(), now),
                Err(error) => self.close(key, io::Error::other(error.to_string()).into(), now),
            }
        }
    }

    /// Dials each member whose own dial made its link, until that has succeeded once. Otherwise a firewall
    /// that lets only one of two nodes dial would go unnoticed.
    pub(super) fn dial_back(&mut self, now: Instant, out: &mut impl FnMut(Output)) {
        for (peer, was_told) in std::mem::take(&mut self.sockets.undialled) {
            let (sockets, target) = (&mut self.sockets, Target::Back(peer));
            let link = sockets.links.get(&peer).map(|&key| &sockets.connections[key]);
            let is_open = link.is_some_and(|link| link.dialled.is_none() && !link.is_dialled_back);
            let has_failed =
                is_open && sockets.failures.get(&target).is_some_and(|it| it.is_logged);
            if has_failed != was_told {
                out(Output::News(LinkNews::OneSided(peer, has_failed)));
            }
            if !is_open {
                sockets.failures.remove(&target);
                continue;
            }
            sockets.undialled.insert(peer, has_failed);
            if !sockets.dials.contains_key(&target)
                && sockets.may_redial(&target, now)
                && let Some(address) = sockets.book.address_of(peer)
            {
                self.dial(target, address, now);
            }
        }
    }

    pub(super) fn dial(&mut self, target: Target, address: String, now: Instant) {
        let Sockets { book, connections, dials, .. } = &mut self.sockets;
        let last_found = book.names.get(&address).filter(|_| !matches!(target, Target::Address(_)));
        let key = connections.insert(Connection::dial(target.clone(), address.clone(), book, now));
        dials.insert(target, key);
        let numeric = address.parse().ok();
        if numeric.is_none() {
            self.sockets.resolve(address);
        }
        if let Some(found) = numeric.or(last_found) {
            self.connect(key, found, now);
        }
    }

    fn connect(&mut self, key: usize, address: SocketAddr, now: Instant) {
        let mut open = || -> io::Result<()> {
            let tunnel = self.sockets.tls.as_ref().map(NodeTls::dial_peer).transpose()?;
            let socket = Socket::new(TcpStream::connect(address)?).with_tls(tunnel);
            let connection = &mut self.sockets.connections[key];
            (connection.socket, connection.sent_to) = (Some(socket), Some(address));
            self.sockets.register(key)
        };
        if let Err(error) = open() {
            self.close(key, error.into(), now);
        }
    }
}

impl Sockets {
    pub(super) fn register(&mut self, key: usize) -> io::Result<()> {
        let socket = self.connections[key].socket.as_mut().expect("it has just got its socket");
        socket.limit_unsent(KERNEL_UNSENT);
        socket.register(&self.registry, Token(key))
    }

    /// Looks up a peer's name, since this node may have to dial back when no name can be looked up.
    pub(super) fn resolve_early(&mut self, name: &str) {
        if name.parse::<SocketAddr>().is_err()
            && self.resolving.len() < MAX_EARLY_LOOKUPS
            && self.book.names.get(name).is_none()
        {
            self.resolve(name.into());
        }
    }

    fn resolve(&mut self, address: String) {
        if self.resolving.contains(&address) {
            return;
        }
        let (on_resolved, name) = (self.on_resolved.clone(), address.clone());
        let look_up = move || on_resolved(Resolved { result: resolve(&address), address });
        // With no thread to be had, the dial times out and is made again.
        if std::thread::Builder::new().name("resolver".into()).spawn(look_up).is_ok() {
            self.resolving.push(name);
        }
    }

    /// The gap is as long as the dials have failed, so it doubles.
    pub(super) fn may_redial(&self, target: &Target, now: Instant) -> bool {
        self.failures.get(target).is_none_or(|failures| {
            now - failures.last
                >= (failures.last - failures.first).clamp(REDIAL_GAP.0, REDIAL_GAP.1)
        })
    }

    pub(super) fn note_failure(&mut self, dial: &Connection, error: &LinkError, now: Instant) {
        let Some(target) = dial.dialled.clone() else { return };
        if let Target::Node(peer) = target {
            self.book.unreachable_at(peer, &dial.address);
        }
        let new = Failures { first: now, last: now, is_logged: false };
        let failures = self.failures.entry(target).or_insert(new);
        failures.last = now;
        if !failures.is_logged && now - failures.first >= WARNING_DELAY {
            failures.is_logged = true;
            tracing::warn!(peer = dial.address, "unreachable: {error}");
        }
    }

    pub(super) fn note_success(&mut self, target: &Target, key: usize) {
        if self.failures.remove(target).is_some_and(|failures| failures.is_logged) {
            tracing::info!(peer = self.connections[key].address, "reachable again");
        }
    }

    pub(super) fn forget_failures(&mut self, now: Instant) {
        self.failures.retain(|_, failures| now - failures.last < FAILURES_TTL);
    }
}
