//! The disk's contract, on real files. A crash is a copy of the directory taken while it is open.

mod damage;
mod engine;
mod evidence;
mod failed_writes;
mod harness;
mod log;
mod reclaim;
mod salvage;
mod scrub;
mod sealed;
