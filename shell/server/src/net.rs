//! Byte streams and HTTP. These modules know nothing of the node that uses them.

pub mod http;
pub mod socket;
