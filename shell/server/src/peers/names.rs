//! Host names, and the address that each had when it was last looked up.
//!
//! A node is dialled at that address while its name is looked up again, so a name service that is
//! down or slow breaks no link. The greeting names the node, so whoever has since taken the address
//! refuses it.

use std::{
    io,
    net::{SocketAddr, ToSocketAddrs},
    sync::{PoisonError, RwLock},
};

use tallyport_model::HashMap;

/// With this many names known, no more are remembered.
const MAX_NAMES: usize = 1 << 16;

/// What a node has looked up.
#[derive(Default)]
pub struct KnownNames(RwLock<HashMap<String, SocketAddr>>);

impl KnownNames {
    pub fn get(&self, name: &str) -> Option<SocketAddr> {
        self.0.read().unwrap_or_else(PoisonError::into_inner).get(name).copied()
    }

    pub fn remember(&self, name: &str, found: SocketAddr) {
        let mut known = self.0.write().unwrap_or_else(PoisonError::into_inner);
        if known.len() < MAX_NAMES || known.contains_key(name) {
            known.insert(name.into(), found);
        }
    }
}

/// The outcome of looking up a host name.
pub struct Resolved {
    pub address: String,
    pub result: io::Result<SocketAddr>,
}

/// Looks up `HOST:PORT`, which may block. Listeners and diallers both prefer IPv4, so they agree.
pub fn resolve(address: &str) -> io::Result<SocketAddr> {
    let found = address.to_socket_addrs()?.min_by_key(SocketAddr::is_ipv6);
    found.ok_or_else(|| io::Error::other("the name has no address"))
}
