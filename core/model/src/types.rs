//! The basic values: byte strings, IDs, slots, clocks and queue pressure.

pub mod blob;
pub mod ids;
pub mod pressure;
pub mod slot;
pub mod time;
