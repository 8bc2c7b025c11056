//! What passes between a transport, its owner and its node's workers.

use std::{sync::Arc, time::Duration};

use tallyport_model::NodeId;

use crate::layout::Layout;

/// What a [`Transport`](crate::Transport) asks of its owner.
#[derive(Debug)]
pub enum Action<'a> {
    /// Connect to this node and greet it, and then say whether the link is up, down or refused.
    Dial(NodeId),
    /// End the connection to this node and any attempt at one, and say no more of them.
    Close(NodeId),
    /// Send this packet whole, after the earlier ones. The transport bounds what is unanswered, so
    /// the owner may buffer what its socket does not take.
    Write(NodeId, &'a [u8]),
    /// Give this to each of the node's workers.
    Tell(LinkNews),
}

/// Which end made a connection.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Dialler {
    /// This node.
    Here,
    /// The other.
    Peer,
}

/// From a node's workers to its transport. The owner only carries it.
#[derive(Debug, Clone)]
pub enum Order {
    /// The cluster has these members now.
    Layout(Arc<Layout>),
    /// Whether the node is short of something, so that others should choose it last as a relay.
    Weak(bool),
}

/// From a transport to its node's workers. The owner only carries it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum LinkNews {
    /// This node has begun to refuse connections, or its neighbours have all lost it. So its process has
    /// probably ended. This is only a hint, which hastens the replacement of its leaders.
    Exited(NodeId),
    /// A neighbour is up, but is heard only through others.
    Broken {
        /// The neighbour.
        peer: NodeId,
        /// The node through which it was first heard.
        relay: NodeId,
    },
    /// A link that was broken works again.
    Mended(NodeId),
    /// The peer of a broken link is no longer heard through others either, or is no longer a neighbour.
    Lost(NodeId),
    /// Whether this node fails to dial a peer that has dialled it. Their link then works, but only that peer
    /// could make it again. The transport's owner finds this out, and not the transport.
    OneSided(NodeId, bool),
    /// How many frames the node has lately been given to relay, and has dropped. Replaces the last.
    Dropped(u64),
    /// Replaces the last. It is told ten times a second while round trips are late, and for a while after.
    Lateness(Lateness),
    /// Part of a [bulk](tallyport_model::frame::Label::is_bulk) frame has just been written.
    SentBulk,
}

/// How much longer than usual the round trips of a node's links take.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Lateness {
    /// The queues that they meet.
    pub queueing: Queueing,
    /// How much longer than usual a reply should be awaited, because the whole cluster is late.
    pub grace: Duration,
}

/// The queues that a node's round trips meet.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Queueing {
    /// The mean over links, which also shows a queue on only a few of them.
    pub delay_ms: u16,
    /// The lateness on which nearly all peers agree.
    pub lateness_ms: u16,
    /// Whether enough links have been timed lately. Otherwise the two figures are zero.
    pub is_current: bool,
    /// How many round trips have ever been timed.
    pub samples: u64,
}

/// What a transport has done since it was made.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Counts {
    /// The packets that it wrote.
    pub packets: u64,
    /// Those of them that were only answers.
    pub bare_answers: u64,
    /// The bytes of all of them.
    pub bytes: u64,
    /// The messages that it was sent for other nodes.
    pub relayed: u64,
    /// The frames that a queue refused, in whole or in part.
    pub refused: u64,
    /// The frames that it dropped for want of a way.
    pub unroutable: u64,
}
