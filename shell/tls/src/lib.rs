//! TLS for Tallyport: who is trusted for what, and how bytes are wrapped.
//!
//! One [`Authority`] signs every certificate of a cluster. A node's names its hosts, for clients,
//! and also [`NODE_NAME`], which is what its peers look for. A client's does not, so it opens the
//! client port and never the peer port.

mod authority;
mod config;
mod tunnel;

pub use authority::{Authority, Pem};
pub use config::{ClientTls, NodeTls, host_of};
pub use tunnel::Tunnel;

/// The name that makes a certificate a node's. No public authority may issue it.
pub const NODE_NAME: &str = "node.tallyport.internal";
