//! How a node shares out the machine's memory and cores.

pub mod activity;
pub mod disk_forecast;
pub mod disposer;
pub mod free_pages;
pub mod machine_memory;
pub mod memory;
pub mod meter;
#[cfg(target_os = "linux")]
pub mod scheduling;
