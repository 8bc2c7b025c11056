//! Gives clients' sockets to a worker's poller as they join its table, and takes them back if they move on.

use std::sync::atomic::Ordering::Relaxed;

use mio::{Registry, Token};
use tallyport_connections::{Clients, Mover, NewConnection};
use tallyport_model::Instant;
use tallyport_node::Worker;

use crate::{
    mail::{Mail, NewClient},
    net::socket::Socket,
    shared::Shared,
};

pub fn accept(
    NewClient { mut socket, id, is_cluster_mode, not_before }: NewClient,
    clients: &mut Clients<Socket>,
    registry: &Registry,
    node: &Shared,
    worker: u16,
) {
    if socket.register(registry, Token(clients.next_key())).is_err() {
        node.clients.connections[usize::from(worker)].fetch_sub(1, Relaxed);
        return;
    }
    let (address, waited) = (socket.peer_address(), not_before.elapsed());
    clients.accept(NewConnection { socket, address, id, is_cluster_mode, waited });
}

/// Sends a connection to its next worker, if one is ready to go.
pub fn hand_over(
    clients: &mut Clients<Socket>,
    worker: &Worker,
    registry: &Registry,
    node: &Shared,
    now: Instant,
) {
    if let Some(mut mover) = clients.take_mover(worker.latest_timestamp(), now) {
        // This fails only if the poller does not have the socket.
        _ = mover.socket().deregister(registry);
        node.mailbox(mover.to).send(Mail::Mover(Box::new(mover)));
    }
}

/// A poller reports what a new socket is ready for, so no event is lost in a move.
pub fn adopt(
    mover: Mover<Socket>,
    clients: &mut Clients<Socket>,
    worker: &mut Worker,
    registry: &Registry,
    node: &Shared,
) {
    let (key, now) = (clients.next_key(), node.now());
    worker.observe(now, clients.adopt(mover, now));
    clients.note_event(key, |socket| socket.register(registry, Token(key)).is_err());
}
