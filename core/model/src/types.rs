//! The basic values: byte strings, IDs, slots, clocks, and the measures of overload.

pub mod blob;
pub mod hashing;
pub mod ids;
pub mod overload;
pub mod prefetch;
pub mod pressure;
pub mod script_pace;
pub mod slot;
pub mod slot_map;
pub mod time;
pub mod told_time;
pub mod wall_time;
