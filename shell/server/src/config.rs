//! A node's settings. The `tallyport` command fills them in from flags, variables and a file.

use std::{path::PathBuf, time::Duration};

use tallyport_model::version::{NEXT_RELEASE, Version};
use tallyport_tls::NodeTls;

/// The user that a secure cluster begins with.
pub const FIRST_ADMIN: &str = "admin";
/// The newest cluster version that this build speaks.
pub(crate) const SPEAKS: Version =
    if cfg!(feature = "next-release") { NEXT_RELEASE.version } else { Version::NEWEST };

/// The settings of one node. Addresses are `HOST:PORT`.
#[derive(Clone)]
pub struct Config {
    /// The name of this build, which `status` shows.
    pub release: String,
    /// The data directory.
    pub dir: PathBuf,
    /// Where the evidence that `dir` is current is kept, if not in the usual place.
    pub run_dir: Option<PathBuf>,
    /// Where the node listens for clients.
    pub listen: String,
    /// The client address by which the cluster names this node.
    pub advertise: String,
    /// Where the node listens for cluster-mode clients, if anywhere.
    pub cluster_listen: Option<String>,
    /// The address at which those clients are told to reach this node.
    pub cluster_advertise: Option<String>,
    /// Where the node listens for other nodes.
    pub peer_listen: String,
    /// The address at which other nodes dial this one.
    pub peer_advertise: String,
    /// Where the probes, the metrics and the console are served, if anywhere.
    pub http: Option<String>,
    /// The peer addresses of the seed nodes through which this node finds its cluster.
    pub join: Vec<String>,
    /// The number of worker threads, from 1 to 256.
    pub threads: u16,
    /// Whether busy workers may take cores for themselves, and poll.
    pub may_pin: bool,
    /// In bytes, for all caches and buffers together.
    pub memory: usize,
    /// See [`MemoryBound::spare`](crate::MemoryBound::spare).
    pub spare_memory: usize,
    /// Makes the allocator give its free pages back to the system at once.
    pub release_memory: fn(),
    /// Makes the allocator keep its free pages until they are released, or ends that.
    pub keep_free_pages: fn(bool),
    /// The node's failure domain, or empty. A shard's replicas go to different zones if they can.
    pub zone: String,
    /// How long a node may be silent before its replicas are rebuilt elsewhere.
    pub dead_after: Duration,
    /// In bytes a second, for the replicas that the node sends, and again for those it receives.
    pub copy_rate: u64,
    /// About how long the scrub takes to check all of the node's rows once. Zero turns it off.
    pub scrub_period: Duration,
    /// The most packets a second that the node's busy links write between them.
    /// With none, it depends on the number of threads.
    pub packet_rate: Option<u32>,
    /// Whether replicas take part after a short wait, even without evidence that the disk is
    /// current.
    pub prefer_availability: bool,
    /// Whether the planner, while it runs here, splits shards that are too few, too large or too busy.
    pub splits_automatically: bool,
    /// The name under which nodes that have moved become a cluster without waiting for the rest.
    pub new_cluster: Option<String>,
    /// Whether copies that may be from different moments may begin a cluster.
    pub accepts_partial_transactions: bool,
    /// The certificates and the first password. Without them, nothing is encrypted.
    pub security: Option<Security>,
    /// Whether to listen beyond loopback even without `security`.
    pub insecure: bool,
    /// Whether to refuse writes that have no ID, since a resend would repeat them.
    pub require_ids: bool,
    /// Does the jobs that backups and restores give this node.
    pub run_errand: crate::RunErrand,
}

/// With this, every port speaks TLS and every client must log in.
#[derive(Clone)]
pub struct Security {
    /// The node's certificate, and the authority that it trusts.
    pub tls: NodeTls,
    /// The hash of [`FIRST_ADMIN`]'s password, which applies until the users are first changed.
    pub admin_hash: String,
    /// Whether clients must show a certificate as well as a password.
    pub require_client_certificates: bool,
}

impl Config {
    /// The bound on the resident size.
    pub(crate) fn most_memory(&self) -> usize {
        self.memory + self.spare_memory
    }

    pub(crate) fn tls(&self) -> Option<&NodeTls> {
        self.security.as_ref().map(|security| &security.tls)
    }
}
