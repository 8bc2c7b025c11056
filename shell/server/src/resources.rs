//! How a node shares out the machine's memory and cores.

pub mod activity;
pub mod disposer;
pub mod memory;
#[cfg(target_os = "linux")]
pub mod scheduling;
