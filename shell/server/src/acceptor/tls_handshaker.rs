//! The thread that shakes hands with TLS clients.
//!
//! A handshake costs as much as several trades and anyone can ask for one, so a worker gets only
//! connections that have finished theirs. Peers shake hands with the acceptor, and never queue here.

use std::{
    sync::atomic::Ordering::Relaxed,
    time::{Duration, Instant},
};

use mio::{Events, Token};
use slab::Slab;

use crate::{
    mail::{Arrival, Mail},
    mailbox::MailboxReceiver,
    shared::Shared,
    system,
};

/// With this many handshakes unfinished, a new one displaces the oldest.
const MAX_ARRIVALS: usize = 4096;
const SHAKE_WITHIN: Duration = Duration::from_secs(10);
const CHECK_EVERY: Duration = Duration::from_secs(1);
const LONGEST_SLEEP: Duration = Duration::from_secs(3600);
/// On a core that a worker wants too, handshakes get about a quarter.
const NICENESS: i32 = 5;

/// Runs until it is mailed `None`.
pub fn run(node: &Shared, mut receiver: MailboxReceiver<Option<Arrival>>) {
    system::give_way(NICENESS);
    let (mut events, mut mail) = (Events::with_capacity(256), Vec::new());
    let mut arrivals = Slab::<Arrival>::new();
    let turn_away = |arrival: &Arrival| {
        node.clients.connections[usize::from(arrival.worker)].fetch_sub(1, Relaxed);
    };
    loop {
        let limit = if arrivals.is_empty() { LONGEST_SLEEP } else { CHECK_EVERY };
        receiver.sleep(limit, &mut events, &mut mail);
        for event in &events {
            let Some(arrival) = arrivals.get_mut(event.token().0) else { continue };
            arrival.socket.note(event);
            let shaken = arrival.socket.shake_hands();
            if let Ok(false) = shaken {
                continue;
            }
            let mut arrival = arrivals.remove(event.token().0);
            match shaken.and_then(|_| arrival.socket.deregister(receiver.registry())) {
                Ok(()) => node
                    .mailbox(arrival.worker)
                    .dispatcher(Mail::Client(arrival.socket, arrival.id)),
                Err(error) => {
                    tracing::debug!("a client's handshake failed: {error}");
                    turn_away(&arrival);
                }
            }
        }
        for arrival in mail.drain(..) {
            let Some(mut arrival) = arrival else { return };
            if arrivals.len() >= MAX_ARRIVALS {
                let oldest = arrivals.iter().min_by_key(|(_, arrival)| arrival.since);
                turn_away(&arrivals.remove(oldest.expect("there are many").0));
            }
            match arrival.socket.register(receiver.registry(), Token(arrivals.vacant_key())) {
                Ok(()) => drop(arrivals.insert(arrival)),
                Err(_) => turn_away(&arrival),
            }
        }
        let now = Instant::now();
        arrivals.retain(|_, arrival| {
            let is_late = now - arrival.since > SHAKE_WITHIN;
            if is_late {
                turn_away(arrival);
            }
            !is_late
        });
    }
}
