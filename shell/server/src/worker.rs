//! A worker's thread: an event loop around one [`tallyport_node::Worker`].
//!
//! [`driver`] runs each turn, [`pacing`] decides how to wait between turns, and [`watchdog`] ends
//! the process if a turn never finishes.

mod admin_commands;
pub mod driver;
pub mod pacing;
pub mod watchdog;
