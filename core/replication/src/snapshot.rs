//! Snapshots: copying a group's rows to a replica that the log cannot help.
//!
//! The leader freezes a view of its engine and offers it. Unlike in the textbook's
//! `InstallSnapshot`, the follower fetches the view in chunks, a few ahead while they come promptly and no
//! faster than its engine takes them, so neither side holds many. A lost message is asked for again. A
//! crash leaves the follower marked as empty, and it starts over.
//!
//! Meanwhile the follower keeps its old log, so it can still vote. It takes no new entries: it
//! cannot lead, so its log must never become the best that a majority has.

pub(crate) mod pacing;
pub(crate) mod receiver;
pub(crate) mod sender;
