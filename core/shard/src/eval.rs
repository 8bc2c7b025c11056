//! Evaluating a request's steps: what they need in memory, and what they do.
//!
//! Evaluation works on overlays and takes no locks. It changes nothing until it is committed.

pub mod basic;
pub mod bounds;
mod edit;
pub mod ordered;
pub mod plan;
pub mod probe;
pub mod sample;
