//! The thread that completes clients' TLS handshakes.
//!
//! A handshake costs as much as several trades and anyone can ask for one, so a worker gets only
//! connections that have finished theirs. The acceptor handles peers' handshakes itself, so a flood
//! of clients cannot delay them.

use std::{
    sync::atomic::Ordering::Relaxed,
    time::{Duration, Instant},
};

use mio::{Events, Token};
use slab::Slab;

use crate::{
    mail::{Mail, PendingClient},
    mailbox::MailboxReceiver,
    shared::Shared,
    system,
};

/// With this many handshakes unfinished, a new one displaces the oldest.
const MAX_PENDING: usize = 4096;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const MAX_SLEEP: Duration = Duration::from_secs(3600);
/// On a core that a worker wants too, handshakes get about a quarter.
const NICENESS: i32 = 5;

/// Runs until it receives `None`.
pub fn run(node: &Shared, mut receiver: MailboxReceiver<Option<PendingClient>>) {
    system::lower_priority(NICENESS);
    let (mut events, mut mail) = (Events::with_capacity(256), Vec::new());
    let mut pending = Slab::<PendingClient>::new();
    let reject = |client: &PendingClient| {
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
            let progress = client.socket.advance_handshake();
            if let Ok(false) = progress {
                continue;
            }
            let mut done = pending.remove(event.token().0);
            match progress.and_then(|_| done.client.socket.deregister(receiver.registry())) {
                Ok(()) => node.mailbox(done.worker).send(Mail::Client(done.client)),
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
            let is_late = now - client.since > HANDSHAKE_TIMEOUT;
            if is_late {
                reject(client);
            }
            !is_late
        });
    }
}
