//! Who is in the cluster, and which replicas each node holds.

mod api;

pub use api::{Duty, Effect, Identity, Stop, Tuning, View};
