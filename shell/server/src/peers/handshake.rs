//! The first frame in each direction, which says who is speaking and to whom.
//!
//! A dialler sends letters right behind its [`Greeting`], and packets once it has one back. Nothing
//! is read unless the greeting is accepted, so a node never hears what was meant for another
//! cluster, or for whoever had its address before.
//!
//! Two nodes talk only if each speaks the cluster version that the other requires. A greeting is read
//! before that is known, so no gate can ever change it.

use std::{
    collections::BTreeMap,
    sync::{
        Arc, OnceLock, RwLock,
        atomic::{AtomicUsize, Ordering},
    },
};

use serde::{Deserialize, Serialize};
use tallyport_model::{
    ClusterId, HashMap, NodeId, codec,
    rows::MAX_ENTRY_BYTES,
    sync_clock::SyncCounts,
    version::{ClusterVersion, Version},
};
use tallyport_transport::Budget;

use super::{
    LinkError,
    frame::{self, Frame, Inbound, Outbound},
    names::KnownNames,
};
use crate::{config::SPEAKS, net::socket::Socket};

/// The largest first frame.
const MAX_GREETING: usize = 1024;
/// With this many addresses known, those that new peers announce are no longer remembered.
const MAX_ADDRESSES: usize = 1 << 16;

/// A bound for bytes that have arrived and cannot be decoded yet, on a node that has so much memory. The
/// largest message always fits.
pub(super) fn receive_budget(memory: usize) -> Budget {
    Budget::new((MAX_ENTRY_BYTES + (16 << 20)).max(memory / 4))
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Greeting {
    Hello(Hello),
    /// Why the connection is about to close.
    Refused(String),
    /// It is about to close because one end does not speak this version, which the other requires.
    OldRelease(Version),
}

#[cfg(test)]
tallyport_golden::sent_types!(Greeting);

#[derive(Debug, Serialize, Deserialize)]
pub struct Hello {
    pub from: NodeId,
    /// Where the sender can be dialled.
    pub address: String,
    /// Missing if whoever is at the dialled address will do.
    pub to: Option<NodeId>,
    /// Whether the connection is a link. Any other carries letters.
    pub is_link: bool,
    /// The [number](tallyport_model::last_run::LastRun::number) of the sender's run.
    pub run: u64,
    /// The newest cluster version that the sender speaks.
    pub speaks: Version,
    /// The version that its cluster requires, as far as it knows.
    pub requires: Version,
}

/// Who this node is and where the others are: what all its connections have in common.
pub struct AddressBook {
    pub node: NodeId,
    address: String,
    pub(super) run: u64,
    cluster: OnceLock<ClusterId>,
    /// From the node's map.
    version: RwLock<ClusterVersion>,
    /// A version that a peer requires and this release does not speak.
    unspoken: OnceLock<Version>,
    addresses: RwLock<HashMap<NodeId, PeerAddress>>,
    /// The size of `addresses`, which is wanted after every turn.
    known: AtomicUsize,
    /// For unfinished frames. The transport has its own for large messages, so that those cannot keep
    /// small ones from arriving.
    pub(super) frame_budget: Budget,
    pub(super) names: KnownNames,
    pub(super) sync_counts: Arc<SyncCounts>,
}

struct PeerAddress {
    /// Where it is dialled: what it or the map said last.
    current: String,
    /// What the map said last.
    listed: Option<String>,
    /// The number of the run that last greeted this one.
    run: Option<u64>,
}

impl AddressBook {
    /// `memory` is the whole node's, of which its links may take a part.
    pub fn new(node: NodeId, address: String, memory: usize) -> AddressBook {
        let (cluster, addresses, known) = Default::default();
        let frame_budget = receive_budget(memory);
        AddressBook {
            node,
            address,
            run: 0,
            cluster,
            version: RwLock::default(),
            unspoken: OnceLock::new(),
            addresses,
            known,
            frame_budget,
            names: KnownNames::default(),
            sync_counts: Arc::default(),
        }
    }

    pub fn with_sync_counts(self, sync_counts: Arc<SyncCounts>) -> AddressBook {
        AddressBook { sync_counts, ..self }
    }

    pub fn with_run(self, run: u64) -> AddressBook {
        AddressBook { run, ..self }
    }

    /// The latest run of each member, as it has greeted this node or the links have `reported` it, or
    /// else as `earlier` runs heard.
    pub fn heard_runs(
        &self,
        earlier: &BTreeMap<NodeId, u64>,
        reported: Vec<(NodeId, u64)>,
    ) -> BTreeMap<NodeId, u64> {
        let reported = BTreeMap::from_iter(reported);
        let addresses = self.addresses.read().expect("a panic stops the node");
        let members = addresses.iter().filter(|(_, known)| known.listed.is_some());
        let latest = |(id, known): (&NodeId, &PeerAddress)| {
            Some((*id, known.run.max(reported.get(id).copied()).or(earlier.get(id).copied())?))
        };
        members.filter_map(latest).collect()
    }

    pub fn cluster(&self) -> Option<ClusterId> {
        self.cluster.get().copied()
    }

    pub fn join(&self, cluster: ClusterId) {
        assert_eq!(*self.cluster.get_or_init(|| cluster), cluster, "a node has one cluster");
    }

    pub fn version(&self) -> ClusterVersion {
        *self.version.read().expect("a panic stops the node")
    }

    pub fn set_version(&self, version: ClusterVersion) {
        *self.version.write().expect("a panic stops the node") = version;
    }

    /// The version for want of which this node must stop, if a peer has named one.
    pub fn unspoken_version(&self) -> Option<Version> {
        self.unspoken.get().copied()
    }

    pub fn peers(&self) -> usize {
        self.known.load(Ordering::Relaxed)
    }

    pub fn address_of(&self, peer: NodeId) -> Option<String> {
        let addresses = self.addresses.read().expect("a panic stops the node");
        Some(addresses.get(&peer)?.current.clone()).filter(|address| !address.is_empty())
    }

    /// Whether a map has named the peer.
    pub fn is_listed(&self, peer: NodeId) -> bool {
        let addresses = self.addresses.read().expect("a panic stops the node");
        addresses.get(&peer).is_some_and(|known| known.listed.is_some())
    }

    /// Takes an address from the shard map.
    pub fn learn(&self, peer: NodeId, address: &str) {
        self.update(peer, |known| {
            (known.current, known.listed) = (address.into(), Some(address.into()))
        });
    }

    /// Goes back to the map's address for a peer that cannot be reached at the one that it announced.
    /// That may have been a copy of the peer, which has since been found old.
    pub fn unreachable_at(&self, peer: NodeId, address: &str) {
        self.update(peer, |known| {
            if let Some(listed) = known.listed.as_ref().filter(|_| known.current == address) {
                known.current.clone_from(listed);
            }
        });
    }

    fn update(&self, peer: NodeId, change: impl FnOnce(&mut PeerAddress)) {
        let mut addresses = self.addresses.write().expect("a panic stops the node");
        if peer != self.node && (addresses.len() < MAX_ADDRESSES || addresses.contains_key(&peer)) {
            let new = PeerAddress { current: String::new(), listed: None, run: None };
            change(addresses.entry(peer).or_insert(new));
            self.known.store(addresses.len(), Ordering::Relaxed);
        }
    }

    /// An outbound queue that opens with this node's greeting.
    pub fn greet(&self, to: Option<NodeId>, is_link: bool) -> Outbound {
        let mut outbound = self.opening(Greeting::Hello(Hello {
            from: self.node,
            address: self.address.clone(),
            to,
            is_link,
            run: self.run,
            speaks: SPEAKS,
            requires: self.version().required,
        }));
        if self.speaks_next_release() {
            outbound.push_kind(frame::LAST_KIND, self.cluster(), |_| {});
        }
        outbound
    }

    fn speaks_next_release(&self) -> bool {
        #[cfg(feature = "next-release")]
        return self.version().allows(tallyport_model::version::NEXT_RELEASE);
        #[cfg(not(feature = "next-release"))]
        false
    }

    fn opening(&self, greeting: Greeting) -> Outbound {
        let mut outbound = Outbound::default();
        outbound.push(self.cluster(), |bytes| codec::encode_into(&greeting, bytes));
        outbound
    }

    /// Checked for every frame, since either end may join a cluster after the handshake.
    pub fn admit(&self, frame: &Frame) -> Result<(), LinkError> {
        match (frame.cluster, self.cluster()) {
            // mutant: other_cluster
            (Some(theirs), Some(ours)) if theirs != ours => Err(LinkError::OtherCluster),
            _ => Ok(()),
        }
    }

    pub fn read_greeting(&self, frame: &Frame) -> Result<Hello, LinkError> {
        match codec::decode(frame.payload).map_err(|_| LinkError::Malformed)? {
            Greeting::Refused(reason) => Err(LinkError::Refused(reason)),
            Greeting::OldRelease(required) => Err(self.refuse_release(required)),
            Greeting::Hello(Hello { to: Some(wanted), .. }) if wanted != self.node => {
                Err(LinkError::OtherNode { wanted, found: self.node })
            }
            Greeting::Hello(hello) => {
                self.admit(frame)?;
                let required = hello.requires.max(self.version().required);
                if required > hello.speaks.min(SPEAKS) {
                    return Err(self.refuse_release(required));
                }
                self.update(hello.from, |known| {
                    known.current.clone_from(&hello.address);
                    known.run = Some(hello.run);
                });
                Ok(hello)
            }
        }
    }

    /// One end of a link does not speak `required`. If it is this end, the node is to stop.
    fn refuse_release(&self, required: Version) -> LinkError {
        if required > SPEAKS {
            _ = self.unspoken.set(required);
        }
        LinkError::OldRelease(required)
    }
}

/// A connection to the peer port that has not yet said who it is.
pub struct PendingPeer {
    pub socket: Socket,
    received: Vec<u8>,
}

/// A connection whose greeting was accepted, on its way to the switchboard.
pub struct AcceptedPeer {
    pub socket: Socket,
    pub hello: Hello,
    /// Whatever followed the greeting.
    pub inbound: Inbound,
}

impl PendingPeer {
    pub fn new(socket: Socket) -> PendingPeer {
        PendingPeer { socket, received: Vec::new() }
    }

    /// Reads what has arrived. A greeting that is refused is told why.
    pub fn listen(&mut self, address_book: &AddressBook) -> Result<Option<Hello>, LinkError> {
        let result = self.read_hello(address_book);
        if let Err(error) = &result {
            let mut refusal = address_book.opening(match error {
                LinkError::OldRelease(required) => Greeting::OldRelease(*required),
                _ => Greeting::Refused(error.to_string()),
            });
            _ = refusal.flush(|bytes| self.socket.write(bytes));
        }
        result
    }

    pub fn into_accepted(self, hello: Hello) -> AcceptedPeer {
        AcceptedPeer { socket: self.socket, hello, inbound: self.received.into() }
    }

    fn read_hello(&mut self, address_book: &AddressBook) -> Result<Option<Hello>, LinkError> {
        while self.socket.is_readable() {
            self.received.extend_from_slice(self.socket.read(&mut [0; MAX_GREETING])?);
            let mut rest = &self.received[..];
            if let Some(frame) = frame::take(&mut rest, MAX_GREETING)? {
                let hello = address_book.read_greeting(&frame)?;
                self.received = rest.to_vec();
                return Ok(Some(hello));
            }
        }
        Ok(None)
    }
}
