//! A worker's part in admission control, which keeps new work from crowding out the work under way.
//!
//! The queue and the windows are the coordinator's. The worker bounds the time that a turn gives to new
//! requests and to large ones, and measures the delay by which coordinators size their windows.

pub mod backlog;
pub mod debts;
pub mod giant_gate;
pub mod intake;
pub mod next_read;
pub mod pressure;
pub mod script_time;
pub mod step_limiter;
