//! The grid, which carries [frames](tallyport_model::frame) between nodes over a few fixed links.
//!
//! A [`Transport`] is one node's end of all its links. It is a state machine with no socket or
//! clock: its owner gives it frames, packets and the events of connections, and
//! [polls](Transport::poll) it for what to dial, close, write and tell the workers.
//!
//! - The [`Layout`] says which nodes are linked. A frame usually takes up to three hops.
//! - A link is written when its peer has answered the last write, so a busy link's frames share
//!   packets and an idle link's wait for nothing.
//! - Each hop takes one of the shortest ways that are left, and passes over relays that are late.
//!   A frame visits no node twice, and takes at most [`MAX_HOPS`] hops.
//! - A link that falls silent is gone round within about 0.1 s, and is dead after about 2 s.
//! - A node floods the list of its dead links. One that is left in a minority dials outsiders.
//! - A node that has no layout, or a stale one, floods that too, and no way leads on through it.
//! - Raft and large transfers take a direct link wherever one works.
//!
//! Delivery is best effort. A frame may be lost or overtaken, and the core resends what still
//! matters. One group's appends keep their order while they keep to one link.

mod api;
mod budget;
mod drops;
mod echo;
mod gauge;
mod lateness;
mod layout;
mod limits;
mod link;
mod links;
mod news;
mod packet;
mod probation;
mod queue;
mod round_trip;
mod routes;
mod standing;
mod transport;

pub use api::{Action, Counts, Dialler, Lateness, LinkNews, Order, Queueing};
pub use budget::{Budget, Reservation};
pub use layout::{Layout, Member};
pub use limits::{MAX_HOPS, MESH_NODES, Settings};
pub use transport::Transport;
