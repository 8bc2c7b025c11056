//! What a node is told when it starts.

use std::{path::PathBuf, time::Duration};

use tallyport_tls::NodeTls;

/// The user that a secure cluster begins with.
pub const FIRST_ADMIN: &str = "admin";

/// What `tallyport node` was told. Addresses are `HOST:PORT`.
#[derive(Clone)]
pub struct Config {
    pub dir: PathBuf,
    /// Where the evidence that `dir` is current is kept, if not in the usual place.
    pub run_dir: Option<PathBuf>,
    pub listen: String,
    pub advertise: String,
    pub peer_listen: String,
    pub peer_advertise: String,
    pub http: Option<String>,
    pub join: Vec<String>,
    /// From 1 to 256.
    pub threads: u16,
    /// Whether busy workers may take cores for themselves, and poll.
    pub may_pin: bool,
    /// In bytes, for all caches and buffers together.
    pub memory: usize,
    /// Makes the allocator give its free pages back to the system at once.
    pub release_memory: fn(),
    pub zone: String,
    pub dead_after: Duration,
    /// In bytes a second, for the replicas that the node sends, and again for those it receives.
    pub copy_rate: u64,
    /// Take part after a short wait, even without evidence that the disk is current.
    pub prefer_availability: bool,
    /// The name under which nodes that have moved become a cluster without waiting for the rest.
    pub new_cluster: Option<String>,
    pub security: Option<Security>,
    /// Whether to listen beyond loopback even without `security`.
    pub insecure: bool,
    pub require_ids: bool,
}

/// With this, every port speaks TLS and every client must log in.
#[derive(Clone)]
pub struct Security {
    pub tls: NodeTls,
    /// Of [`FIRST_ADMIN`]'s password. It counts until the cluster's users are first changed.
    pub admin_hash: String,
    pub require_client_certificates: bool,
}

impl Config {
    pub(crate) fn tls(&self) -> Option<&NodeTls> {
        self.security.as_ref().map(|security| &security.tls)
    }
}
