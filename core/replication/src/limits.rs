//! The crate's fixed limits and tuning constants, by the file that goes by them. What is part of a format stays with that format.

/// For `apply.rs`.
pub(crate) mod apply {

    /// Bounds a page of entries that are too small to reach its limit in bytes.
    pub const MAX_PAGE_ENTRIES: u64 = 4096;
    /// A checkpoint is given room for at least this many entries.
    pub const FEW_BODIES: usize = 32;
    /// The memory that a fetch is charged until its entries arrive, since their size is not known.
    pub const FETCH_CHARGE: usize = 1 << 20;
    /// While a group commits without them, followers catch up only this many times as fast as it does,
    /// since a flood would delay the requests that share their links, threads and disks.
    pub const CATCH_UP_PACE: usize = 3;
    /// But they may always have this much in a tick.
    pub const LEAST_CATCH_UP_BYTES: usize = 64 << 10;
}

/// For `arena.rs`.
pub(crate) mod arena {

    /// The allocator makes several of this size at a time, and of 8 KB only one.
    pub const BUFFER_BYTES: usize = 7 << 10;
    /// A larger body gets a buffer of its own, so that little is wasted at the end of a shared one.
    pub const MAX_SHARED_BYTES: usize = BUFFER_BYTES / 4;
}

/// For `disk_space.rs`.
pub(crate) mod disk_space {

    /// A snapshot must be smaller by this fraction to be worth copying to a full disk.
    pub const WORTHWHILE_DIVISOR: u64 = 16;
    /// Sizes are estimates, so a snapshot must also free this many times the space that is missing.
    pub const SHORTFALL_MARGIN: u64 = 2;
}

/// For `disk_verification.rs`.
pub(crate) mod disk_verification {

    /// Replicas outside the membership that we remember having heard from; any more are not asked.
    pub const MAX_WITNESSES: usize = 64;
    /// A replica waits for this many times `restart_timeout` to have its run recorded. Then it may claim
    /// without that, which makes an old disk of any other copy.
    pub const AWAIT_RECORD_FOR: u32 = 2;
    /// Among this many voters, any majority that counts a replica has two others. So one may be missing
    /// from the witnesses of that replica's claim.
    // mutant: spared_among_three
    pub const VOTERS_WITH_ONE_TO_SPARE: usize = 4;
    /// A replica says that it waits once it has done so for this many times `restart_timeout`.
    pub const REPORT_WAIT_AFTER: u32 = 3;
}

/// For `election.rs`.
pub(crate) mod election {

    /// Undecided elections that are retried quickly, before settling to the usual pace, which a slow
    /// disk or network may need. A pre-vote disturbs nobody, and so uses up none.
    pub const QUICK_RETRIES: u8 = 4;
    /// The first follower waits this much beyond the shortest timeout, by when the others will grant votes.
    pub const TICKS_BEFORE_CAMPAIGN: usize = 2;
    /// The followers of a leader that is gone campaign this many ticks apart.
    pub const TICKS_BETWEEN_CAMPAIGNS: usize = 3;
}

/// For `group/forced_reconfiguration.rs`.
pub(crate) mod forced_reconfiguration {

    /// Besides proposals, an uncommitted tail may hold this many entries from elections and moves.
    pub const EMPTY_ENTRIES: u64 = 16;
}

/// For `group/steady.rs`.
pub(crate) mod steady {

    /// A follower that has more than this of its log in memory applies it without waiting for a tick.
    pub const MAX_PUT_OFF_BYTES: usize = 64 << 10;
}

/// For `group.rs`.
pub(crate) mod group {
    use std::time::Duration;

    /// A group whose log has not grown for this long may be idle.
    pub const IDLE_AFTER: Duration = Duration::from_millis(300);
}

/// For `incarnation.rs`.
pub(crate) mod incarnation {

    /// With this many numbers known, those of replicas that are no longer members are forgotten.
    pub const MAX_KNOWN: usize = 32;
}

/// For `leader/flow_control.rs`.
pub(crate) mod flow_control {

    /// An append is large if it takes more than this fraction of `bytes_in_flight`.
    pub const LARGE_APPEND_DIVISOR: usize = 64;
}

/// For `leader/peer.rs`.
pub(crate) mod leader_peer {

    /// A follower that has let this many heartbeats go by no longer counts as responsive.
    pub const MISSED_HEARTBEATS: u32 = 3;
    /// A follower is gaining if its lag has reached a new low within this fraction of the catch-up timeout.
    pub const GAINING_DIVISOR: u32 = 3;
}

/// For `leader.rs`.
pub(crate) mod leader {

    /// After this many heartbeats without a commit, the group counts as stalled.
    pub const STALLED_HEARTBEATS: u32 = 3;
}

/// For `leader_transfer.rs`.
pub(crate) mod leader_transfer {
    use std::time::Duration;

    /// The wait between attempts to transfer to the preferred replica doubles this many times.
    pub const MAX_DOUBLINGS: u32 = 6;
    /// A node that is fit again gets its leaderships back in this many turns. Being prime, it shares no
    /// pattern with the way that groups are dealt out.
    pub const RETURN_TURNS: u32 = 17;
    pub const TURNS_PER_SETTLE: u32 = 4;
    /// How long a transfer that is only for balance waits for clients' pinned snapshots, which it would lose.
    pub const PIN_PATIENCE: Duration = Duration::from_secs(30);
}

/// For `log.rs`.
pub(crate) mod log {

    /// About what an entry takes in an append, besides its body.
    pub const SENT_BYTES: usize = 16;
}

/// For `memory.rs`.
pub(crate) mod memory {

    /// A constrained replica still takes appends of this size, so that bulk writes to other shards do
    /// not hold up its own small ones.
    pub const LEAST_SHARE: usize = 64 << 10;
}

/// For `quorum.rs`.
pub(crate) mod quorum {

    /// Far more than any group needs; it only bounds what a peer can claim.
    pub const MAX_MEMBERS: usize = 64;
}

/// For `slow_nodes.rs`.
pub(crate) mod slow_nodes {
    use std::time::Duration;

    /// How long a slow leader has to transfer its leadership, which loses no work, before it is deposed.
    pub const DEPOSE_DELAY: Duration = Duration::from_millis(1500);
}

/// For `snapshot/pacing.rs`.
pub(crate) mod pacing {
    use std::time::Duration;

    /// A follower counts as trailing for this long after it was last seen to be.
    pub const TRAILING_TTL: Duration = Duration::from_secs(1);
    /// A group needs the follower once it has said so for this long. Under a heavy load any group stalls briefly.
    pub const NEEDED_AFTER: Duration = Duration::from_secs(2);
}

/// For `snapshot/receiver.rs`.
pub(crate) mod receiver {
    use std::time::Duration;

    /// Chunks that may wait for the engine before the next is fetched.
    pub const MAX_INGESTING: u64 = 2;
    /// The most chunks that are asked for before the first of them has come.
    pub const MOST_IN_FLIGHT: usize = 6;
    /// One more is asked for whenever a chunk comes this soon, and one less otherwise. So a slow link has only one.
    pub const PROMPT: Duration = Duration::from_millis(100);
}

/// For `wire.rs`.
pub(crate) mod wire {
    use tallyport_model::replication::TERMS_PER_GENERATION;

    /// No real index gets this far, and arithmetic below it cannot overflow.
    pub const MAX_INDEX: u64 = 1 << 60;
    /// Likewise for terms. In the last generation, a trusted disk may leap just past the middle.
    pub const MAX_TERM: u64 = u64::MAX - TERMS_PER_GENERATION / 4;
}

/// For `write.rs`.
pub(crate) mod write {

    /// Messages that may wait for the disk. Beyond this new ones are lost, as a network might lose them.
    pub const MAX_HELD: usize = 256;
}
