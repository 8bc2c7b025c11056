//! The sockets between nodes. Every rule about links is in [`tallyport_transport`], and this moves its bytes.
//!
//! A [`switchboard`] joins one transport to its [`connection`]s. Each of those begins with a [`handshake`],
//! and carries checksummed [`frame`]s, which also pass on the [counts of synced writes](sync_gossip).
//! No thread owns the switchboard: the [`network`] lends it to whichever worker is between two turns.

mod connection;
mod copy_throttle;
mod frame;
mod handshake;
mod identify;
mod names;
mod network;
mod switchboard;
mod sync_gossip;
#[cfg(test)]
mod tests;

use std::io;

pub use copy_throttle::{CopyBudget, CopyThrottle};
pub use handshake::{AddressBook, PendingPeer};
pub use identify::{node_at, runs_earlier_release};
pub use names::resolve;
pub use network::Network;
use tallyport_model::{NodeId, version::Version};

/// Why a connection closed.
#[derive(Debug, thiserror::Error)]
pub enum LinkError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("what arrived is not Tallyport's peer protocol; check the peer address and --certs")]
    Malformed,
    #[error("a frame failed its checksum")]
    Checksum,
    #[error(
        "message format {0} cannot be read as format {ours}, so the two releases cannot run together; \
         stop every node, and then start them all with the newer release, as docs/runbook/upgrade.md says",
        ours = frame::FORMAT
    )]
    Format(u16),
    #[error("the cluster requires version {0}, which one of the two releases does not speak")]
    OldRelease(Version),
    #[error("the two nodes belong to different clusters; check --join")]
    OtherCluster,
    #[error("the address of {wanted:?} now belongs to {found:?}")]
    OtherNode { wanted: NodeId, found: NodeId },
    #[error("refused: {0}")]
    Refused(String),
    #[error("too many links hold unfinished frames")]
    OutOfMemory,
    #[error("no answer")]
    Unresponsive,
    #[error("another connection joins the two nodes")]
    Superfluous,
}

impl LinkError {
    /// Whether a dial found nothing listening. A process that is ending resets those it had queued.
    fn is_refusal(&self) -> bool {
        use io::ErrorKind::{ConnectionRefused, ConnectionReset};
        matches!(self, LinkError::Io(error) if matches!(error.kind(), ConnectionRefused | ConnectionReset))
    }
}
