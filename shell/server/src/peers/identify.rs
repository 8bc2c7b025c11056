//! Finds out which node, if any, is running at a peer address.

use std::time::{Duration, Instant};

use mio::{Events, Poll, Token, net::TcpStream};
use tallyport_model::NodeId;
use tallyport_tls::NodeTls;

use super::{AddressBook, LinkError, PendingPeer, frame, resolve};
use crate::net::socket::Socket;

/// An address that swallows packets delays a node's start by this much.
const REPLY_TIMEOUT: Duration = Duration::from_millis(500);
/// No node has this name.
const NOBODY: NodeId = NodeId(0);

/// Greets whoever is at `address`, and blocks until it has answered.
pub fn node_at(address: &str, tls: Option<&NodeTls>) -> Option<NodeId> {
    greet(address, tls).ok()
}

/// Whether the node at `address` runs a release from before this one's messages.
pub fn runs_earlier_release(address: &str, tls: Option<&NodeTls>) -> bool {
    matches!(greet(address, tls), Err(LinkError::Format(format)) if format < frame::FORMAT)
}

fn greet(address: &str, tls: Option<&NodeTls>) -> Result<NodeId, LinkError> {
    let (mut poll, mut events) = (Poll::new()?, Events::with_capacity(1));
    let tunnel = tls.map(NodeTls::dial_peer).transpose()?;
    let mut socket = Socket::new(TcpStream::connect(resolve(address)?)?).with_tls(tunnel);
    socket.register(poll.registry(), Token(0))?;

    let address_book = AddressBook::new(NOBODY, String::new(), 0);
    let (mut greeting, mut peer) = (address_book.greet(None, false), PendingPeer::new(socket));
    let deadline = Instant::now() + REPLY_TIMEOUT;
    while let Some(left) = deadline.checked_duration_since(Instant::now()) {
        poll.poll(&mut events, Some(left))?;
        events.iter().for_each(|event| peer.socket.handle_event(event));
        if let Some(hello) = peer.listen(&address_book)? {
            return Ok(hello.from);
        }
        greeting.flush(|bytes| peer.socket.write(bytes))?;
    }
    Err(LinkError::Unresponsive)
}
