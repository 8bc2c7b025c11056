//! Hooks through which the simulator observes and varies the core. None changes an answer.

pub mod consistency;
pub mod coverage;
pub mod cpu_cost;
pub mod threshold;
