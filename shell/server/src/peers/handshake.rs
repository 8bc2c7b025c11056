//! The first frame in each direction, which says who is speaking and to whom.
//!
//! The dialler sends messages right behind its [`Greeting`] without waiting for one back. None of
//! them is read unless the greeting is accepted, so a node never hears what was meant for another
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
    sync_clock::SyncCounts,
    version::{ClusterVersion, Version},
};

use super::{
    DialBudget, Lane, LinkError,
    carriers::Doubts,
    frame::{self, Frame, Inbound, Outbound},
    names::KnownNames,
    receive_budget::ReceiveBudget,
};
use crate::{config::SPEAKS, net::socket::Socket};

/// The largest first frame.
const MAX_GREETING: usize = 1024;
/// With this many addresses known, those that new peers announce are no longer remembered.
const MAX_ADDRESSES: usize = 1 << 16;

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
    pub lane: Lane,
    /// The [number](tallyport_model::last_run::LastRun::number) of the sender's run.
    pub run: u64,
    /// The newest cluster version that the sender speaks.
    pub speaks: Version,
    /// The version that its cluster requires, as far as it knows.
    pub requires: Version,
}

/// Who this node is and where the others are: what all its threads' links have in common.
pub struct AddressBook {
    pub node: NodeId,
    address: String,
    run: u64,
    cluster: OnceLock<ClusterId>,
    /// From the node's map.
    version: RwLock<ClusterVersion>,
    /// A version that a peer requires and this release does not speak.
    unspoken: OnceLock<Version>,
    addresses: RwLock<HashMap<NodeId, PeerAddress>>,
    /// The size of `addresses`, which is wanted for every frame.
    known: AtomicUsize,
    /// For unfinished frames. It is apart from that for fragments, so that large messages cannot
    /// keep small ones from arriving.
    pub(super) frame_budget: ReceiveBudget,
    /// For the fragments of unfinished large messages.
    pub(super) fragment_budget: ReceiveBudget,
    /// For huge pages of history that have yet to be sent.
    pub(super) page_budget: ReceiveBudget,
    pub(super) dial_budget: DialBudget,
    pub(super) doubts: Doubts,
    pub(super) names: KnownNames,
    pub(super) sync_counts: Arc<SyncCounts>,
}

struct PeerAddress {
    /// Where it is dialled: what it or the map said last.
    current: String,
    /// What the map said last.
    listed: Option<String>,
    /// How many other peers were known before it.
    rank: usize,
    /// The number of the run that last greeted this one.
    run: Option<u64>,
}

impl AddressBook {
    /// `memory` is the whole node's, of which its links may take a part.
    pub fn new(node: NodeId, address: String, memory: usize) -> AddressBook {
        let (cluster, addresses, known) = Default::default();
        let frame_budget = ReceiveBudget::for_node_with(memory);
        let fragment_budget = ReceiveBudget::for_node_with(memory);
        let page_budget = ReceiveBudget::for_pages(memory);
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
            fragment_budget,
            page_budget,
            dial_budget: DialBudget::default(),
            doubts: Doubts::default(),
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

    /// The latest run of each member that has greeted this node, now or as `earlier` runs heard.
    pub fn heard_runs(&self, earlier: &BTreeMap<NodeId, u64>) -> BTreeMap<NodeId, u64> {
        let addresses = self.addresses.read().expect("a panic stops the node");
        let members = addresses.iter().filter(|(_, known)| known.listed.is_some());
        members.filter_map(|(&id, it)| Some((id, it.run.or(earlier.get(&id).copied())?))).collect()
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

    /// Never changes once there is one.
    pub fn rank_of(&self, peer: NodeId) -> Option<usize> {
        Some(self.addresses.read().expect("a panic stops the node").get(&peer)?.rank)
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
            let new = PeerAddress {
                current: String::new(),
                listed: None,
                rank: addresses.len(),
                run: None,
            };
            change(addresses.entry(peer).or_insert(new));
            self.known.store(addresses.len(), Ordering::Relaxed);
        }
    }

    /// An outbound queue that opens with this node's greeting.
    pub fn greet(&self, to: Option<NodeId>, lane: Lane) -> Outbound {
        let outbound = self.opening(Greeting::Hello(Hello {
            from: self.node,
            address: self.address.clone(),
            to,
            lane,
            run: self.run,
            speaks: SPEAKS,
            requires: self.version().required,
        }));
        #[cfg(feature = "next-release")]
        if self.version().allows(tallyport_model::version::NEXT_RELEASE) {
            return outbound.with_next_form(self.cluster());
        }
        outbound
    }

    fn opening(&self, greeting: Greeting) -> Outbound {
        let mut outbound = Outbound::default();
        outbound.push(&greeting, self.cluster());
        outbound.seal(self.cluster());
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

/// A connection whose greeting was accepted, on its way to the worker that will hold it.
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
            _ = refusal.flush(address_book.cluster(), |bytes| self.socket.write(bytes));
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
