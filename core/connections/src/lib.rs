//! A worker's client connections: who is read next and how much, what they may hold, and when one ends.
//!
//! The server and the simulator each drive a [`Clients`] for every worker. They bring the sockets, as a
//! [`Stream`], the disk for [spools](spool), and a [`Host`] that starts the calls. In each turn they do this:
//!
//! ```text
//! note_time, then accept, adopt, note_event, note_spooled and respond for all that has arrived
//! take_calls, and the worker's own turn, until there are no more
//! flush, balance and take_mover, and sleep until deadline unless is_busy
//! ```

#![warn(missing_docs)]

mod clients;
mod inbox;
mod load;
pub mod pipe;
pub mod spool;
mod stream;
mod subscriptions;
pub mod tickets;
mod usage;
mod waiters;
mod wire;

pub use clients::{
    Clients, NewConnection,
    moves::Mover,
    turn::{Host, Origin, Route},
};
pub use load::ClientLoad;
pub use stream::{Inflow, Stream};
pub use usage::Usage;
