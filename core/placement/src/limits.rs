//! The crate's fixed limits and tuning constants, by the file that goes by them. What is part of a format stays with that format.

/// For `agent/forming.rs`.
pub(crate) mod forming {
    /// How many nodes each node passes the first map on to.
    pub const FAN_OUT: usize = 8;
}

/// For `agent/maps.rs`.
pub(crate) mod agent_maps {
    use std::time::Duration;

    /// How many members a node tells that it has started, in case it has been declared lost.
    pub const STARTUP_WITNESSES: usize = 8;
    /// How long a node that has been declared lost may take to write that down before it stops.
    pub const DECLARED_LOST_TIMEOUT: Duration = Duration::from_millis(200);
}

/// For `agent.rs`.
pub(crate) mod agent {
    use std::time::Duration;

    /// How long a decommissioned node stays, so that an operator who is asking it hears the end.
    pub const EXIT_DELAY: Duration = Duration::from_millis(1500);
}

/// For `heartbeater.rs`.
pub(crate) mod heartbeater {
    /// After this many unanswered reports, the map's group may have moved away altogether.
    pub const LOST_AFTER_REPORTS: u32 = 6;
}

/// For `layout.rs`.
pub(crate) mod layout {
    use tallyport_model::placement::DEFAULT_REPLICAS;

    pub const REPLICAS: usize = DEFAULT_REPLICAS as usize;
    /// From this many nodes on, the map has as many voters, and [witnesses](crate::startup::runs) each
    /// node's runs. It then keeps a majority without any two nodes, which may be most of a shard.
    pub const WITNESSED_FROM: usize = 5;
    /// Beyond this, shards would differ by more than a quarter in their numbers of slots.
    pub const MAX_DEFAULT_SHARDS: usize = 4096;
    /// With fewer, whoever takes over one shard of a dead node gains more than a quarter.
    pub const MIN_SHARDS_PER_NODE: usize = 4;
    /// That holds up to this many nodes. In a fleet of one-thread nodes, the cost of idle shards matters more.
    pub const MAX_NODES_FOR_MIN_SHARDS: usize = 64;
    /// Each shard considers an exchange with this many of the next shards of its cell and worker.
    pub const EXCHANGE_PARTNERS: usize = 36;
}

/// For `outbox.rs`.
pub(crate) mod outbox {
    use std::time::Duration;

    /// A whole map is large, so a node sends only so many in a window. The others ask again.
    pub const MAPS_PER_WINDOW: usize = 16;
    pub const MAP_WINDOW: Duration = Duration::from_millis(100);
}

/// For `planner/cell_balance.rs`.
pub(crate) mod cell_balance {
    /// How many shards may change cells in one round, since each means looking at every shard.
    pub const MOVES_PER_ROUND: usize = 256;
}

/// For `planner/cluster_load.rs`.
pub(crate) mod cluster_load {
    use std::time::Duration;

    /// The workers' reports show what a change of leader has done after this long.
    pub const SETTLING_TIME: Duration = Duration::from_secs(2);
    /// A disk that takes a replica from a full one must have room for its own growth in this time too.
    pub const GROWTH_TIME: Duration = Duration::from_secs(120);
}

/// For `planner/leader_balance.rs`.
pub(crate) mod leader_balance {
    /// How many workers a search for a chain of transfers may visit.
    pub const CHAIN_SEARCH: usize = 16;
}

/// For `planner/map_store.rs`.
pub(crate) mod map_store {
    /// A node that is further behind gets the whole map.
    pub const KEPT_DELTAS: u64 = 128;
}

/// For `planner/moves.rs`.
pub(crate) mod planner_moves {
    /// The space that a new replica must find, as a percentage of its size.
    pub const SPACE_FOR_REPAIR: u8 = 125;
}

/// For `planner/quiescence.rs`.
pub(crate) mod quiescence {
    use std::time::Duration;

    /// This is shorter than a link stays open unused.
    pub const MAX_QUIET_PERIOD: Duration = Duration::from_secs(50);
    /// A quiet period that skips fewer reports than this is not granted.
    pub const MIN_REPORTS_SKIPPED: u32 = 4;
    /// With nothing left to look at, rounds of planning are this many times rarer.
    pub const IDLE_SLOWDOWN: u32 = 20;
}

/// For `planner/rebalance.rs`.
pub(crate) mod rebalance {
    /// A round looks at only this many pairs of a group and a node, and the next round goes on from there.
    pub const BALANCE_BUDGET: usize = 8192;
    /// The space that a moved replica must find, as a percentage of its size. It is more than a repair
    /// needs, so that the move need not soon be undone.
    pub const SPACE_FOR_BALANCE: u8 = 200;
}

/// For `planner/relief/round.rs`.
pub(crate) mod relief_round {
    use std::time::Duration;

    /// A move must shorten the waits of one second's requests by this much in all.
    pub const LEAST_GAIN: Duration = Duration::from_millis(500);
    /// A worker is crowded once it has queued for this many reports. The backlog of a pause is gone sooner.
    pub const CROWDED_REPORTS: usize = 6;
    /// A worker that would be idle for this much of its time can take a leader, whatever it serves.
    pub const SPARE_PERCENT: u64 = 20;
    /// A worker that has led the same shards for this long has shown that it can.
    pub const PROVEN_AFTER: Duration = Duration::from_secs(45);
    /// A node loses no more leaders than this in one round.
    pub const MOVES_PER_ROUND: usize = 2;
}

/// For `planner/relief.rs`.
pub(crate) mod relief {
    use std::time::Duration;

    /// A shard that serves fewer requests a second returns from a loan at once. It takes twice as many to be lent.
    pub const IDLE_RATE: u64 = 10;
    /// A shard has little to lose anywhere if it serves fewer requests a second than this, on a worker that is in
    /// turns for no more than this percentage of its time.
    pub const LIGHT_LOAD: (u64, u8) = (50, 25);
    /// How long a worker that has been relieved gains no leader, at first and at most.
    pub const FIRST_HOLD: Duration = Duration::from_secs(10);
    pub const LONGEST_HOLD: Duration = Duration::from_secs(300);
    /// The least for a weak one. A quota that a follower never reaches shows only when the worker leads again,
    /// and each such trial delays requests for a few seconds.
    pub const WEAK_HOLD: Duration = Duration::from_secs(30);
    /// The least if many other nodes have been relieved too.
    pub const HOLD_AMONG_MANY: Duration = Duration::from_secs(90);
    /// It must then lead each shard for this long before it gains another.
    pub const TRIAL: Duration = Duration::from_secs(4);
    /// A relapse multiplies that time by this.
    pub const RELAPSE_FACTOR: u32 = 3;
    /// To be relieved again is a relapse for this long after a hold, or for as long as the hold if that is more.
    pub const PROBATION: Duration = Duration::from_secs(60);
}

/// For `planner/repair.rs`.
pub(crate) mod repair {
    /// Choosing a target means looking at every node, and the planner shares its thread with shards.
    /// So a round looks at only this many pairs of a group and a node, and the rest wait for the next.
    pub const REPAIR_BUDGET: usize = 65_536;
    /// A new replica is given up when its node has been down for this many times `down_timeout`.
    pub const NEW_REPLICA_TIMEOUTS: u32 = 5;
}

/// For `planner/room.rs`.
pub(crate) mod planner_room {
    use std::time::Duration;

    /// A worker is weak once this many reports in a row have shown it.
    pub const WEAK_REPORTS: usize = 3;
    /// Each must show that it was denied a core for this much more of its time than the median worker is,
    /// and that its work waited this long for that.
    pub const EXCESS_DENIAL_PERCENT: u8 = 25;
    pub const LEAST_DENIAL: Duration = Duration::from_micros(500);
    /// If one node in this many has lately been relieved, and at least two, another must have been weak for most
    /// of half a minute before it is.
    pub const IN_TURN_DIVISOR: usize = 5;
    /// A worker that usually shows this wait for admission is full for a sixth of its time.
    pub const OVERLOAD_WAIT: Duration = Duration::from_millis(50);
}

/// For `planner/splits.rs`.
pub(crate) mod planner_splits {
    use std::time::Duration;

    /// How many splits may be under way in the cluster, and on one node.
    pub const MAX_PENDING: usize = 32;
    pub const MAX_PENDING_PER_NODE: usize = 4;
    /// A node's splits together copy no more than this, unless it has only one.
    pub const MAX_BYTES_PER_NODE: u64 = 256 << 20;
    /// The planner makes no more shards than this by itself.
    pub const MAX_SHARDS: usize = 4096;
    /// Nor does it split a busy shard if there are so many times as many as the nodes need.
    pub const MAX_SURPLUS: usize = 4;
    /// Every node of a cluster this small holds every shard, so more shards would spread nothing.
    pub const FEW_NODES: usize = 3;
    /// No shard is too busy that serves fewer requests a second than this.
    pub const MIN_BUSY_RATE: u64 = 5000;
    /// How long a shard must have been too busy.
    pub const BUSY_FOR: Duration = Duration::from_secs(6);
    /// With few nodes, a split spreads work only among threads and is never undone, so a burst is not enough.
    pub const BUSY_FOR_WITH_FEW_NODES: Duration = Duration::from_secs(30);
    /// A shard's size includes the rows that it has given away until they are compacted.
    pub const SIZE_SETTLES_IN: Duration = Duration::from_secs(600);
}

/// For `planner/traffic.rs`.
pub(crate) mod traffic {
    /// A rate is smoothed over about this many reports, so that a burst counts for little.
    pub const SMOOTHING: u32 = 8;
    /// The lasting rate is smoothed over this many, so that a swing of some seconds counts for little too.
    pub const LASTING_SMOOTHING: u32 = 64;
}

/// For `planner/waits.rs`.
pub(crate) mod planner_waits {
    /// This many reports are kept.
    pub const REPORTS_KEPT: usize = 64;
    /// What is usual is judged by this many.
    pub const RECENT_REPORTS: usize = 16;
    /// A wait that two of this many latest reports show is usual, however new it is.
    pub const LATEST: usize = 3;
    /// After a silence of this many intervals, the earlier reports say nothing about the present.
    pub const STALE_INTERVALS: u32 = 4;
}

/// For `planner.rs`.
pub(crate) mod planner {
    /// Further nodes are not admitted.
    pub const MAX_MEMBERS: usize = 16_384;
    /// Beyond this, a decommissioned node is forgotten, and would join afresh if it were started.
    pub const MAX_LEFT: usize = 256;
    /// More silent members than this are invited in turns. A planner that is late misses them all, and each
    /// invitation needs a connection of its own.
    pub const MAX_INVITES: usize = 32;
}

/// For `quorum_recovery/plan.rs`.
pub(crate) mod quorum_recovery_plan {
    /// A lost planner may have given out generations that no survivor heard of, so this many are skipped.
    pub const GENERATION_MARGIN: u16 = 16;
    /// A group remembers this many cuts. An old one stands for those that are forgotten, so files that have
    /// missed them all are kept, though they may hold nothing that was lost.
    pub const MAX_CUTS: usize = 32;
}

/// For `quorum_recovery/poll.rs`.
pub(crate) mod quorum_recovery_poll {
    /// A node counts as silent once it has ignored this many rounds, which takes two seconds or more.
    pub const SILENT_ROUNDS: u32 = 10;
}

/// For `quorum_recovery/trust.rs`.
pub(crate) mod quorum_recovery_trust {
    use std::time::Duration;

    /// The pause after an attempt that has not ended the wait.
    pub const RETRY_DELAY: Duration = Duration::from_secs(1);
    /// A replica that is going to wait has said so this long after its node started.
    pub const STARTUP_DELAY: Duration = Duration::from_secs(2);
    /// A command that has not asked again for this long has been interrupted.
    pub const COMMAND_TIMEOUT: Duration = Duration::from_secs(5);
}

/// For `quorum_recovery.rs`.
pub(crate) mod quorum_recovery {
    use std::time::Duration;

    /// The oldest run is dropped to make room for another.
    pub const MAX_RUNS: usize = 4;
    /// The least time between two rounds of a run's messages.
    pub const ROUND_INTERVAL: Duration = Duration::from_millis(200);
    /// An inspection is asked for again after this many rounds, since its question may be large.
    pub const RESEND_ROUNDS: u32 = 5;
    /// No log is audited before this round, which is over four seconds after the lost nodes fell silent.
    /// By then no anchor will commit an attempt that they prepared, however late its Decide arrives.
    pub const FIRST_AUDIT_ROUND: u32 = 24;
    /// How many shards read their logs at once.
    pub const CONCURRENT_AUDITS: usize = 16;
    /// A plan that is not in the map after this many rounds has been overtaken. A rebuilt group then has as
    /// many again to elect its leader.
    pub const APPLY_ROUNDS: u32 = 150;
    /// A source that was rebuilt before it rebooted leads again within this many rounds of its start.
    pub const ELECTION_ROUNDS: u32 = 15;
    /// The other survivors vote again within this many rounds, unless they need a snapshot.
    pub const CATCH_UP_ROUNDS: u32 = 25;
    /// A node that has said that it holds back counts as running for this long.
    pub const HOLDING_BACK_TTL: Duration = Duration::from_secs(2);
}

/// For `settings.rs`.
pub(crate) mod settings {
    use std::time::Duration;

    /// With this many replicas, a shard survives the loss of any two nodes.
    pub const MOST_REPLICAS: u8 = 5;
    /// More names than this are refused, since every node stores them.
    pub const MAX_LEADER_ZONES: usize = 64;
    pub const MAX_ZONE_BYTES: usize = 1024;
    /// How long the planner's word is good for.
    pub const CONFIRMATION_TTL: Duration = Duration::from_secs(1);
}

/// For `slow_nodes/bandwidth_test.rs`.
pub(crate) mod bandwidth_test {
    /// Each test that is answered promptly is followed by one this many times as large.
    pub const GROWTH: usize = 4;
    /// The first test is this fraction of the largest.
    pub const FIRST_DIVISOR: usize = GROWTH.pow(3);
    /// A test that was answered late is followed by a pause this many times as long as the delay.
    pub const PAUSE_FACTOR: u32 = 100;
}

/// For `slow_nodes/lateness.rs`.
pub(crate) mod lateness {
    use std::time::Duration;

    /// A round trip is late if it exceeds twice the other neighbours' by this much.
    pub const ROUND_TRIP_MARGIN: Duration = Duration::from_millis(30);
    /// A node is starved if its inputs wait twice as long as its neighbours' and this much more.
    pub const STARVATION_MARGIN: Duration = Duration::from_millis(150);
    /// A synced write is late if it exceeds three times the other neighbours' by this much.
    pub const SYNC_MARGIN: Duration = Duration::from_millis(10);
    /// A node loses packets if it retransmits three times the other neighbours' share and 2% more.
    pub const LOSS_MARGIN_MILLIONTHS: u64 = 20_000;
    /// The network itself is full if this many of the other nodes each retransmit that many millionths.
    pub const COMMON_LOSS: (usize, u64) = (3, 2500);
    /// Round trips that differ by no more than this are taken to be the same.
    pub const SPREAD_MARGIN: Duration = Duration::from_millis(2);
    /// A message may wait for this many of a busy node's turns: on its way in, between threads and out.
    pub const TURNS_WAITED: u32 = 4;
    /// TCP's slow start takes about this many round trips over a padded ping.
    pub const SLOW_START_ROUND_TRIPS: u32 = 10;
    /// A neighbour is suspected once it has been late in 4 of the last 6 periods, or very late in 3, so
    /// that one long pause is not enough.
    pub const SUSPECT_AT: (usize, usize) = (4, 6);
    pub const VERY_LATE: Duration = Duration::from_millis(90);
    /// So is one whose every answer has been very late for this many periods running. Hot keys sell
    /// nothing meanwhile, and each period's backlog takes more than two others to clear.
    pub const DELAYED_PERIODS: usize = 2;
    /// Any disk that takes heavy writing has spells of long syncs, so it is given as long as the five seconds
    /// allow within which a slow node must lose its leaders.
    pub const HEAVY_DISK_PERIODS: usize = 7;
    /// It stays so while it has been late in 2 of the last 12, or once with padding.
    pub const KEEP_SUSPECTING_AT: (usize, usize) = (2, 12);
    /// A suspect that has been on time for this many periods may give its place to another neighbour.
    pub const WELL_PERIODS: usize = 3;
    /// A suspect's bandwidth is tested after this many periods in which it was neither late nor tested.
    pub const PERIODS_BETWEEN_TESTS: usize = 3;
    /// After this long with no other evidence, a narrow link is given work again, which it may well carry.
    pub const BANDWIDTH_TEST_TTL: Duration = Duration::from_secs(300);
}

/// For `slow_nodes/slow_state.rs`.
pub(crate) mod slow_state {
    use std::time::Duration;

    use tallyport_model::transport::TokenBucket;

    /// How long a node stays slow after its neighbours have stopped suspecting it. The wait
    /// doubles with each relapse, so a fault that comes and goes, or shows only under load, moves the
    /// leaders ever more rarely.
    pub const FIRST_HOLD_DOWN: Duration = Duration::from_secs(3);
    pub const LONGEST_HOLD_DOWN: Duration = Duration::from_secs(300);
    /// The same kind of trouble within this time of a recovery is a relapse.
    pub const RELAPSE_INTERVAL: Duration = Duration::from_secs(60);
    /// Each hold-down that ends early is paid for from this. The neighbour may be slow from the very load
    /// that it took over, which would otherwise go round the nodes as fast as it could be noticed.
    pub const EARLY_ENDS: TokenBucket = TokenBucket::new(3, Duration::from_secs(600));
    /// A node that has found itself starved in this many periods running needs nobody's word for it. Its
    /// neighbours would take its delays for work, or get no answers to judge.
    pub const STARVED_PERIODS: usize = 3;
}

/// For `slow_nodes/spells.rs`.
pub(crate) mod spells {
    use std::time::Duration;

    /// A spell lasts for at least this many periods, as it takes for a suspicion.
    pub const SPELL_PERIODS: usize = 3;
    /// A spell is remembered for between one and two of these.
    pub const MEMORY: Duration = Duration::from_secs(45);
}

/// For `slow_nodes.rs`.
pub(crate) mod slow_nodes {
    use std::time::Duration;

    /// Neighbours are compared once in each period. It is three of Raft's heartbeats, so that an idle
    /// node never wakes merely to ping.
    pub const PERIOD: Duration = Duration::from_millis(450);
    /// A node with work, or with a late neighbour, pings every one or two of these, at random so that
    /// it cannot fall into step with a regular pause.
    pub const PING_UNIT: Duration = Duration::from_millis(50);
    /// It keeps up that pace for this long after it last had work.
    pub const ACTIVE_TTL: Duration = Duration::from_secs(2);
    /// A follower has work if it logs this many bytes a second. An idle shard map logs far fewer.
    pub const ACTIVE_LOG_RATE: u32 = 4096;
    /// Among more than so many nodes, any node has work only if it logs that many. Small nodes that share
    /// machines would otherwise spend more on pings than on requests.
    pub const LARGE_CLUSTER: (usize, u32) = (64, 256 << 10);
    /// Fewer other neighbours than this do not show what delays are common.
    pub const ENOUGH_TO_COMPARE: usize = 4;
    /// While a third of a node's neighbours have been full within this time, its leaders would overload the rest.
    pub const OVERLOAD_MEMORY: Duration = Duration::from_secs(5);
    /// A delay of up to twice this is then put down to the load.
    pub const DELAY_IN_OVERLOAD: Duration = Duration::from_millis(750);
    /// A node watches this many neighbours of its own choice, and as many again at their request.
    pub const WATCHED: usize = 6;
    /// What a node said in a suspicion report is believed for this long.
    pub const MESSAGE_TTL: Duration = Duration::from_secs(3);
}

/// For `startup/bootstrap.rs`.
pub(crate) mod bootstrap {
    /// Further addresses make `init` refuse, since it could not ask them all.
    pub const MAX_ADDRESSES: usize = 16_384;
    /// An attempt starts afresh after this many times `init_timeout`, to forget nodes that have gone.
    pub const ATTEMPT_TIMEOUTS: u32 = 6;
}

/// For `startup/discovery.rs`.
pub(crate) mod discovery {
    /// A `Hello` from any further node is not remembered.
    pub const MAX_GREETERS: usize = 8192;
    /// A node that misses this many of its `Hello`s in a row is forgotten.
    pub const FORGET_AFTER_GREETINGS: u32 = 25;
}

/// For `startup/reboot_tickets.rs`.
pub(crate) mod reboot_tickets {
    use std::time::Duration;

    pub const RETRY: Duration = Duration::from_millis(200);
}

/// For `startup/relocation.rs`.
pub(crate) mod relocation {
    /// Members that greet this node are asked too, up to this many addresses in all.
    pub const MAX_CONTACTS: usize = 64;
}

/// For `startup/runs.rs`.
pub(crate) mod startup_runs {
    use std::time::Duration;

    /// How many of its latest runs a disk names, besides the last that it knows to be recorded.
    pub const KEPT_RUNS: usize = 32;
    /// A node asks again after an eighth of the time that it has waited, within these bounds. In a very
    /// large cluster, whose nodes may all be starting, it also waits for the patience.
    pub const MIN_RETRY: Duration = Duration::from_millis(50);
    pub const MAX_RETRY: Duration = Duration::from_secs(1);
}

/// For `startup/sync_check.rs`.
pub(crate) mod sync_check {
    use std::time::Duration;

    /// How long the replicas wait for the other nodes, once no more of them answer.
    pub const WAIT: Duration = Duration::from_millis(500);
    pub const ASK_INTERVAL: Duration = Duration::from_millis(100);
    /// A round asks this many nodes, or more if it would otherwise take over [`ROUNDS`] to ask them all.
    pub const ASKED_AT_ONCE: usize = 64;
    pub const ROUNDS: usize = 4;
    /// How long `status` repeats another node's refusal.
    pub const NOTICE_TTL: Duration = Duration::from_secs(1);
}

/// For `status/can_stop.rs`.
pub(crate) mod can_stop {
    /// An objection names at most this many shards, and as many nodes.
    pub const MAX_NAMED: usize = 8;
}

/// For `status/readiness.rs`.
pub(crate) mod readiness {
    /// A node that holds nothing waits this many times `rebalance_delay` to be given replicas. A cluster
    /// with few shards may have none for it.
    pub const EMPTY_DELAYS: u32 = 4;
}

/// For `status/requests.rs`.
pub(crate) mod status_requests {
    use std::time::Duration;

    /// Further requests are refused.
    pub const MAX_WAITING: usize = 1024;
    /// Requests that come faster share a call, which also bounds the number of calls under way.
    pub const ROUND_INTERVAL: Duration = Duration::from_millis(100);
    /// How often a silent node is asked, in case a message was lost.
    pub const MAX_SENDS: u32 = 3;
    /// How long a leader transfer is given to end, before a round that may have met one is repeated.
    pub const REPEAT_DELAY: Duration = Duration::from_millis(20);
    /// A cluster of this size or more gets twice the time, since connections have to be opened.
    pub const LARGE_CLUSTER: u32 = 1000;
}

/// For `status/verdict.rs`.
pub(crate) mod verdict {
    /// The verdict names at most this many stalled shards.
    pub const MAX_NAMED: usize = 8;
}

/// For `user_confirmations.rs`.
pub(crate) mod user_confirmations {
    use std::time::Duration;

    /// The wait before the members are asked again doubles from the first of
    /// these to the second.
    pub const FIRST_RETRY: Duration = Duration::from_millis(5);
    pub const LAST_RETRY: Duration = Duration::from_millis(160);
}

/// For `users_check.rs`.
pub(crate) mod users_check {
    use std::time::Duration;

    /// A member that ignores this many questions is not waited for. They are counted and not timed, so
    /// that a pause of this node is not taken for the silence of the others.
    pub const QUESTIONS: u32 = 5;
    pub const INTERVAL: Duration = Duration::from_millis(200);
}

// What these limits assume of each other.
const _: () = {
    assert!(layout::MAX_DEFAULT_SHARDS <= tallyport_model::Slot::COUNT as usize);
    assert!(planner_waits::LATEST <= planner_waits::RECENT_REPORTS);
    assert!(planner_waits::RECENT_REPORTS <= planner_waits::REPORTS_KEPT);
    assert!(planner_moves::SPACE_FOR_REPAIR <= rebalance::SPACE_FOR_BALANCE);
};
