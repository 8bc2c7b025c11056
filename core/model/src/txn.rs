//! What a client's request consists of, and what is remembered of its outcome.

pub mod attempt;
pub mod key_scan;
pub mod receipt;
pub mod request;
pub mod step;
