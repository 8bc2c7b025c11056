//! The thread that completes clients' TLS handshakes.
//!
//! A handshake costs as much as several trades and anyone can ask for one, so a worker gets only
//! connections that have finished theirs. The acceptor handles peers' handshakes itself, so a flood
//! of clients cannot delay them.

use std::{
    cell::Cell,
    sync::atomic::Ordering::Relaxed,
    time::{Duration, Instant},
};

use mio::{Events, Token};
use slab::Slab;

use tallyport_connections::Stream;
use tallyport_node::standstill::{self, has_stood_still};

use crate::{
    mail::{Mail, NewClient, PendingClient},
    mailbox::MailboxReceiver,
    shared::Shared,
    system,
};

/// With this many handshakes unfinished, a new one displaces the oldest.
const MAX_PENDING: usize = 4096;
/// When they hold more than this of what they were sent, the one that holds most is closed. It is
/// enough for each to have sent an ordinary hello.
const MAX_BUFFERED_BYTES: usize = MAX_PENDING * (2 << 10);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
const MAX_SLEEP: Duration = Duration::from_secs(3600);
/// On a core that a worker wants too, handshakes get about a quarter.
const NICENESS: i32 = 5;

/// Runs until it receives `None`.
pub fn run(node: &Shared, mut receiver: MailboxReceiver<Option<PendingClient>>) {
    system::lower_priority(NICENESS);
    let (mut events, mut mail) = (Events::with_capacity(256), Vec::new());
    let mut pending = Slab::<PendingClient>::new();
    let buffered = Cell::new(0);
    let reject = |client: &PendingClient| {
        buffered.set(buffered.get() - client.client.socket.buffered_bytes());
        node.clients.connections[usize::from(client.worker)].fetch_sub(1, Relaxed);
    };
    loop {
        let limit = if pending.is_empty() { MAX_SLEEP } else { CHECK_INTERVAL };
        receiver.sleep(limit, &mut events, &mut mail);
        for event in &events {
            let Some(PendingClient { client, .. }) = pending.get_mut(event.token().0) else {
                continue;
            };
            client.socket.handle_event(event);
            let before = client.socket.buffered_bytes();
            let progress = client.socket.advance_handshake();
            buffered.set(buffered.get() + client.socket.buffered_bytes() - before);
            if let Ok(false) = progress {
                while buffered.get() > MAX_BUFFERED_BYTES {
                    let all = pending.iter();
                    let fullest = all.max_by_key(|(_, it)| it.client.socket.buffered_bytes());
                    reject(&pending.remove(fullest.expect("some hold those bytes").0));
                }
                continue;
            }
            let mut done = pending.remove(event.token().0);
            match progress.and_then(|_| done.client.socket.deregister(receiver.registry())) {
                Ok(()) => {
                    buffered.set(buffered.get() - done.client.socket.buffered_bytes());
                    node.mailbox(done.worker).send(Mail::Client(done.client));
                }
                Err(error) => {
                    tracing::debug!("a client's handshake failed: {error}");
                    reject(&done);
                }
            }
        }
        for new in mail.drain(..) {
            let Some(mut new) = new else { return };
            if pending.len() >= MAX_PENDING {
                let oldest = pending.iter().min_by_key(|(_, client)| client.since);
                reject(&pending.remove(oldest.expect("there are many").0));
            }
            match new.client.socket.register(receiver.registry(), Token(pending.vacant_key())) {
                Ok(()) => drop(pending.insert(new)),
                Err(_) => reject(&new),
            }
        }
        let now = Instant::now();
        pending.retain(|_, client| {
            note_wait_for_client(&mut client.client, now);
            let is_late = now - client.since > HANDSHAKE_TIMEOUT;
            if is_late {
                reject(client);
            }
            !is_late
        });
    }
}

/// Commands follow the handshake, so none is waiting while that is unfinished and the socket is empty.
/// A standstill is not forgotten, though, since the client may have queued commands and given up.
fn note_wait_for_client(client: &mut NewClient, now: Instant) {
    let wait = now - client.not_before;
    if wait >= CHECK_INTERVAL
        && !has_stood_still(wait, standstill::MAX_SLEEP)
        && !client.socket.has_input()
    {
        client.not_before = now;
    }
}

#[cfg(test)]
mod tests {
    use std::{
        io::Write,
        net::{TcpListener, TcpStream},
    };

    use super::*;
    use crate::net::socket::Socket;

    #[test]
    fn a_wait_for_the_clients_part_of_a_handshake_is_no_standstill() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut theirs = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (ours, _) = listener.accept().unwrap();
        ours.set_nonblocking(true).unwrap();
        let (socket, mut now) = (Socket::new(mio::net::TcpStream::from_std(ours)), Instant::now());
        let mut client = NewClient { socket, id: 1, is_cluster_mode: false, not_before: now };
        let mut seems_stale_after = |client: &mut NewClient, checks, interval| {
            client.not_before = now;
            for _ in 0..checks {
                now += interval;
                note_wait_for_client(client, now);
            }
            has_stood_still(now - client.not_before, standstill::MAX_SLEEP)
        };
        assert!(!seems_stale_after(&mut client, 10, CHECK_INTERVAL));
        assert!(seems_stale_after(&mut client, 1, standstill::MAX_SLEEP + standstill::STANDSTILL));
        theirs.write_all(b"hello").unwrap();
        while !client.socket.has_input() {
            std::thread::yield_now();
        }
        assert!(seems_stale_after(&mut client, 10, CHECK_INTERVAL));
    }
}
