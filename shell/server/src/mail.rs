//! What a node's threads send to each other.

use std::time::Instant;

use tallyport_model::{ClusterId, Envelope, NodeId, event::Event, request::Ticket};
use tallyport_node::{Input, Stop};
use tallyport_redis::Response;

use crate::{
    net::socket::Socket,
    peers::{AcceptedPeer, Lane, Resolved},
};

/// For a worker.
pub enum Mail {
    Input(Input),
    /// For a peer, on a lane that this worker owns.
    Outgoing(Lane, Envelope),
    /// From worker 0 or the authenticator, for a client of this worker's.
    Response(Ticket, Box<Response>),
    /// A new connection, and its `CLIENT ID`.
    Client(Socket, u64),
    /// The users have changed.
    PolicyChanged,
    /// The bytes that this worker's caches may now hold.
    CacheAllowance(usize),
    Peer(Box<AcceptedPeer>),
    Resolved(Box<Resolved>),
    /// For the worker that holds the ping lane to this peer, which some worker could not dial.
    DialFailed(NodeId),
    /// Read no more from clients, and tell the acceptor once the last of them is answered and closed.
    CloseClients,
    Exit,
}

/// For the acceptor.
pub enum Notice {
    /// SIGTERM: stop, once others have taken over.
    Terminate,
    /// SIGINT: stop now.
    Interrupt,
    /// This cluster no longer needs the files that are in quarantine.
    DeleteQuarantined(ClusterId),
    Stop(Stop),
    /// A worker has closed all of its connections after [`Mail::CloseClients`].
    ClientsClosed,
    /// To be logged. Writing the log may block, which no worker may do.
    Event(Event),
    /// Too large for a worker to stop and free.
    Dispose(Box<dyn std::any::Any + Send>),
}

/// For the tls handshaker: a client that the acceptor has counted in.
pub struct PendingClient {
    pub socket: Socket,
    pub id: u64,
    pub worker: u16,
    pub since: Instant,
}
