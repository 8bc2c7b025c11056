//! The workers' threads: event loops around the [`tallyport_node::Worker`]s.
//!
//! The [`crew`] says which thread has which workers, and each thread runs [`rounds`]. A [`driver`] takes one
//! worker's turns, [`pacing`] decides how to wait between them, and [`watchdog`] ends the process if a
//! turn never finishes.

mod admin_commands;
mod callers;
mod cpu_account;
pub mod crew;
pub mod driver;
mod gathering;
pub mod pacing;
pub mod rounds;
pub mod watchdog;
