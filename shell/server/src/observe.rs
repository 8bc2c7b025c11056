//! What a node records about itself: metrics, the event log and the slow log.
//!
//! Recording never makes a worker wait. [`crate::web`] shows what has been recorded.

pub mod audit;
pub mod events;
pub mod metrics;
pub mod slowlog;
