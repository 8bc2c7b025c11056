//! The kinds of fault that a storm draws from, and what a run remembers of those in progress.
//! [`faults`](crate::faults) injects them.

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Fault {
    /// The process is killed, or the machine loses power.
    Crash,
    /// Every machine at once.
    Blackout,
    /// A polite stop and a restart.
    Drain,
    Pause,
    Isolate,
    /// Suspended, clock and all. It wakes still cut off and believing that it leads, with clients.
    Zombie,
    /// It hears the others but cannot be heard, or the reverse.
    OneWay,
    /// The machines fall into two sides.
    Split,
    /// Some links fail, each in one direction or both.
    CutLinks,
    SlowDisk,
    FullDisk,
    EmptyDisk,
    /// An earlier copy of some node's files is started, in its place or beside it.
    OldDisk,
    /// One disk is damaged for good.
    Damage,
    /// Several disks, or all, seem damaged at about the same time. Then their nodes are restarted.
    PassingDamage,
    /// Every sync fails on several disks, or on all.
    FailingSyncs,
    Join,
    Decommission,
    /// An operator changes the number of replicas, or the zones that lead.
    Configure,
}

impl Fault {
    pub const ALL: [Fault; 23] = {
        use Fault::*;
        [
            Crash,
            Crash,
            Pause,
            Isolate,
            Crash,
            Blackout,
            Zombie,
            Zombie,
            Drain,
            Pause,
            OneWay,
            Split,
            CutLinks,
            SlowDisk,
            FullDisk,
            EmptyDisk,
            OldDisk,
            Damage,
            PassingDamage,
            FailingSyncs,
            Join,
            Decommission,
            Configure,
        ]
    };
}

/// The end of a fault.
pub enum Repair {
    Start(usize),
    Reconnect(Vec<(usize, usize)>),
    FreeSpace(usize),
    /// The machine's log has been trimmed.
    Backlog(usize),
    /// Every kind of message reaches the machine again.
    Unblock(usize),
    /// The machine's disk syncs again.
    Syncs(usize),
    /// The machine's disk was sound after all, and its node is restarted.
    Damage(usize),
    /// No shard seems too large any more.
    Sizes,
}

/// Two machines that have the files of one node.
#[derive(Debug, Clone, Copy)]
pub struct Duplicate {
    pub original: usize,
    pub copy: usize,
}
