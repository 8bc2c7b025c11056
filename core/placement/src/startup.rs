//! What a node does between starting and being a full member of its cluster.
//!
//! | the node starts with | module |
//! |---|---|
//! | no shard map | [`discovery`] finds peers, and [`bootstrap`] forms a cluster if there is none |
//! | files that last ran at another address | [`relocation`] tells a move from a copy, and [`cut`] checks the copies of a whole cluster |
//! | no evidence that its disk is current | [`sync_check`] asks whether the other disks are from earlier moments |
//! | a ticket from before a reboot | [`reboot_tickets`] redeems it |
//! | a map of five nodes or more | [`runs`] has the map confirm that the disk is the node's latest |
//! | damaged or old files | [`redundancy`] asks whether the cluster can do without them |

pub(crate) mod bootstrap;
mod cut;
pub(crate) mod discovery;
pub(crate) mod reboot_tickets;
pub(crate) mod redundancy;
pub(crate) mod relocation;
pub(crate) mod runs;
pub mod sync_check;
