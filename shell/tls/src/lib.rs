//! TLS for Tallyport, over rustls: a private certificate authority, and connections without sockets.
//!
//! One [`Authority`] signs every certificate of a cluster, and nodes use mutual TLS with each other.
//! A node's certificate names its hosts, which clients check, and also [`NODE_NAME`], which peers
//! check. A client's certificate lacks that name, so it opens the client port and never the peer port.

#![warn(missing_docs)]

mod authority;
mod config;
mod tunnel;

pub use authority::{Authority, Pem};
pub use config::{ClientTls, NodeTls, host_of};
pub use tunnel::Tunnel;

/// The name that makes a certificate a node's. No public authority may issue it.
pub const NODE_NAME: &str = "node.tallyport.internal";
