# Journal

One entry for each decision: the problem, the options with their numbers, and what went wrong on the way.
Each entry opens with its latest conclusion, which says what has been superseded. The rest of an entry describes the code as it was when the decision was made.
[ARCHITECTURE.md](../ARCHITECTURE.md) describes the code as it is now.

| transactions | |
|---|---|
| [intent-resolution](decisions/intent-resolution.md) | Where a trade's outcome lives, and who settles its intents. |
| [timestamps](decisions/timestamps.md) | Snapshots with no oracle and no trust in clocks. |
| [fast-reads](decisions/fast-reads.md) | Rounds, leases and leader acks, and a shortcut that went too far. |
| [cpu-per-trade](decisions/cpu-per-trade.md) | Where the CPU went, and each try at getting it back. |
| [flat-steps](decisions/flat-steps.md) | Steps and outputs in one buffer, sessions that compile a whole read at once, and users' priorities and rates. |
| [cache-misses](decisions/cache-misses.md) | Winning back some of the CPU that admission control and the lock table cost. |
| [release-comparison](decisions/release-comparison.md) | 0.3.0 against the last release, the baseline, PostgreSQL and Redis, with every run and each required ratio beside what was reached. The comparisons of 0.2.0 follow. |
| [cost-of-fixes](decisions/cost-of-fixes.md) | The fixes since 0.2.0 cost `peak` about 5% of its rate, and `market` nothing clear. |
| [performance-runs](decisions/performance-runs.md) | Later runs on three nodes, and what the fixes for correctness cost. |
| [stored-formats](decisions/stored-formats.md) | Fixtures, golden bytes, and migrations that may be killed at any point. |
| [rolling-upgrades](decisions/rolling-upgrades.md) | One cluster version that rises in two steps, and a test that insists on gates. |
| [stopped-upgrade](decisions/stopped-upgrade.md) | Why the upgrade to 0.3.0 stops the cluster, and how a cluster of an earlier version opens without gates. |
| [slot-map](decisions/slot-map.md) | One table of who owns which slots, and shards that know their ranges. |
| [splits](decisions/splits.md) | How a shard is divided while it serves. |
| [frozen-rows](decisions/frozen-rows.md) | Why a parent keeps its rows until its child serves. |
| [growth-runs](decisions/growth-runs.md) | On real processes a crowd, a large split and a lost zone met their aims, and growth and repair missed theirs. |
| [collection-kinds](decisions/collection-kinds.md) | Rows that carry their place, so that a new kind of collection is one file. |
| [shared-collections](decisions/shared-collections.md) | Locks on members and shared appends, with a tail of notes for commits that are applied out of order. It also has a design for streams. |
| [sorted-sets](decisions/sorted-sets.md) | A counted B+ tree of rows, so that ranks do not scan and pops meet no deleted rows. |
| [lists](decisions/lists.md) | A row for each position, and blocking pops that poll. |
| [pubsub](decisions/pubsub.md) | Messages go to every node, after the commit, and touch no shard. |
| [redis-tools](decisions/redis-tools.md) | `INFO` counts keys without waiting long, and tracking invalidates each key as it is read. |
| [leader-parts](decisions/leader-parts.md) | Dividing a shard's leader into parts that cannot run a request, and checking that nothing changed. |
| [first-measurements](decisions/first-measurements.md) | The runs at the end of the first round of work, and other databases. |
| [twice-the-trades](decisions/twice-the-trades.md) | Pinning, polling, huge pages and a profile for the compiler: what each gave, and what is left. |
| [write-path](decisions/write-path.md) | Where a write spends its time, what each change to that gained, and what gave nothing. |
| [shard-data-path](decisions/shard-data-path.md) | How a leader runs a request from its record, what it does for each turn and batch, and what a trade still costs there. |
| [waiting-for-memory](decisions/waiting-for-memory.md) | What prefetching gained, why encoding envelopes between workers did not, and the profile that is left. |
| [core-instructions](decisions/core-instructions.md) | Counting what the core executes for a trade, and prototypes of shared Raft messages, steps encoded once, arrays of resolutions and reused buffers. |
| [frames](decisions/frames.md) | One frame for each pair of workers and turn, records that are read in place, and one turn for the server and the simulator. |
| [time of a trade](decisions/time-of-a-trade.md) | The gap to the prototype in µs, line by line; an allocator that woke in vain; what prefetching and huge pages gained; and why twelve nodes' reads were late. |
| [turn cost](decisions/turn-cost.md) | What an entry, a frame and a turn cost on three nodes and in a fleet, a Raft of our own in place of raft-rs, its short path, and why six nodes are not twice three. |
| [light-load](decisions/light-load.md) | One thread for a lightly loaded node, the spacing of its turns and syncs, and sparing callers that await their answers. |
| [direct-log](decisions/direct-log.md) | What a sync must cost, direct writes, and syncs that begin as a round ends. |
| [engine-lag](decisions/engine-lag.md) | Why a sustained `drop` collapsed, and what a node's return and an idle node cost. |
| [coordinator-data-path](decisions/coordinator-data-path.md) | Flat parts, IDs that are their own index, quiet calls, seats for simple reads, and one cache line for a route. |
| [read-copies](decisions/read-copies.md) | A value's way out with fewer copies, batched reads of collections, and why other shapes of trade were slow. |
| [stock-clients](decisions/stock-clients.md) | Why pipelines and other shapes of trade gained least: a third round, and nearly empty turns and syncs. |
| [read-batches](decisions/read-batches.md) | A turn's simple reads share one message for each shard, and only one that meets trouble gets a task. |
| [follower-acks](decisions/follower-acks.md) | Reads in two round trips with no lease, and a stale read that the simulator could not see. |
| [free-pages](decisions/free-pages.md) | What breaks the budget in a long run of `peak`, and why a busy node keeps its free pages. |
| [background-work](decisions/background-work.md) | What yielding a core costs, when the engine may use the workers' cores, and how to compare two builds on a noisy machine. |
| [read-tail](decisions/read-tail.md) | Why the budget ended with half the cores idle, and what moved it. |
| [dead-coordinator](decisions/dead-coordinator.md) | How intents are settled, and readers served, when their coordinator dies. |
| [failover-storm](decisions/failover-storm.md) | What happens when a leader dies with 10,000 transactions in flight. |
| [refused-connections](decisions/refused-connections.md) | Replacing a leader at once when its process has ended. |
| [hot-keys](decisions/hot-keys.md) | Selling 50,000 items a second from 200 counters. |
| [leader-lines](decisions/leader-lines.md) | Admitting a hot key at its leader, and why overload seeds fail. |
| [races-and-turns](decisions/races-and-turns.md) | The design for races, those for several hot keys that were not kept, and counts of overload seeds. |
| [deadlock-avoidance](decisions/deadlock-avoidance.md) | Who gives way when transactions want several hot keys. |
| [overload](decisions/overload.md) | The first attempt to go on committing when offered too much. |
| [admission-control](decisions/admission-control.md) | A window for each destination, and why that alone did not stop the collapse. |
| [shared-connection-overload](decisions/shared-connection-overload.md) | How a session tells too many callers from a bulk load, and refuses only the first. |
| [overload-detection](decisions/overload-detection.md) | Where the time of failing overload seeds went, a quicker test of overload, and a delay target that suits real machines. |
| [weak fleets](decisions/weak-fleets.md) | Why refusals fed themselves among machines whose cores are stolen, and how one swamped node failed a fleet. |
| [flat goodput](decisions/flat-goodput.md) | Why forty machines failed while the median one was idle, and what keeps goodput level in an overload. |
| [one queue](decisions/one-queue.md) | One queue for each worker, why forty machines refused work while idle, low priority, and a share for resends. |
| [pressure](decisions/pressure.md) | One limiter, driven by the delay that each worker and lock reports. |
| [congestion window](decisions/congestion-window.md) | One limiter that sees a full network, and why it is a window and not a rate. |
| [packet rate](decisions/packet-rate.md) | A packet rate that rises while the network and the workers have room. |
| [surges and stalls](decisions/surges-and-stalls.md) | What made three surges hold, how a stall is told from one, and a storm around the planner. |
| [lateness](decisions/lateness.md) | Seeing a full network, stretching timeouts by it, and a pacer that was not safe enough. |
| [resends](decisions/resends.md) | Serving first sends first, and holding the refusals of the rest. |
| [unfinished-designs](decisions/unfinished-designs.md) | Splits, the leader's queue, the congestion window and lists, and what each lacked before it was merged. |
| [lock-table](decisions/lock-table.md) | Locks whose cost does not grow with the queue, and the order in which to take them. |
| [counter-delegation](decisions/counter-delegation.md) | Numbering two hot items in one transaction without taking turns. |
| [delegated-strings](decisions/delegated-strings.md) | Overwriting several hot strings without taking turns, with exact history. |
| [numbered-bundles](decisions/numbered-bundles.md) | Why delegated counters slowed as the cluster grew, and how their turns were shortened. |
| [guard-checks](decisions/guard-checks.md) | Refusing the losers of a race without making them queue. |
| [parallel-commits](decisions/parallel-commits.md) | Committing in one round of consensus, and starting without a ping. |
| [anchor-confirmation](decisions/anchor-confirmation.md) | Keeping a lost majority from blocking keys on healthy shards. |
| [retention](decisions/retention.md) | Forgetting old outcomes without ever running an ID twice. |
| [change-feed](decisions/change-feed.md) | A feed of whole transactions from each shard's own records, and a key's history with hardly any index. |
| [pinned-snapshots](decisions/pinned-snapshots.md) | Holding one moment for hours, for audits. |
| [continuous-backup](decisions/continuous-backup.md) | A backup that outlasts changes of leader, and restoring to a moment. |
| [sorted-layers](decisions/sorted-layers.md) | Restoring each shard by itself, in one pass, and jobs that nodes run against a bucket. |
| [job-processes](decisions/job-processes.md) | Running those jobs in child processes, so that no bucket can end a node or pass its memory. |
| [standby](decisions/standby.md) | A second cluster that follows a backup, and can be promoted without it. |
| [cold-copies](decisions/cold-copies.md) | Reading ahead for a backup, and more jobs for a restore. |
| [read-ahead](decisions/read-ahead.md) | What the kernel's read-ahead wastes, a cure that was not kept, and what history, a backup and TLS cost a trade. |

| commands | |
|---|---|
| [client-protocol](decisions/client-protocol.md) | Why Redis's protocol, and why the ID travels inside the request. |
| [patterns](decisions/patterns.md) | Matching patterns in linear time, and other requests that cost more than their size. |
| [retry-budgets](decisions/retry-budgets.md) | Keeping the project's own clients from prolonging an overload. |
| [feed-streams](decisions/feed-streams.md) | Each shard sends its records once, so the feed no longer slows as shards are added. |
| [exports](decisions/exports.md) | A backup as lines of JSON, the parts of a scan, and encrypted backups. |
| [following-members](decisions/following-members.md) | How a backup or a feed outlives the nodes that it started with. |
| [client-failover](decisions/client-failover.md) | Which node a client uses, so that one lost shard does not move every caller, and the TypeScript package. |
| [cluster-mode](decisions/cluster-mode.md) | Looking like a Redis Cluster without its restrictions: whom to name as a leader, and when to say `MOVED`. |
| [listing-in-cluster-mode](decisions/listing-in-cluster-mode.md) | Why masters cannot share out `SCAN`, `KEYS` and `DBSIZE`, and the client name that makes them exact. |
| [lua-interpreter](decisions/lua-interpreter.md) | Luau with a meter, and the interpreter of our own that lost to it. |
| [where-scripts-run](decisions/where-scripts-run.md) | At a leader or in the session, what is stored, and the fair queue. |
| [lent-keys](decisions/lent-keys.md) | Running a script across shards at its hot key's leader, on keys that the other shards lend. |
| [script-cost](decisions/script-cost.md) | What a purchase in one script costs, and a crowd that begins a new script together. |
| [reservations-in-wound-wait](decisions/reservations-in-wound-wait.md) | One order of priority for scripts and transactions. |
| [reading-ahead-in-scripts](decisions/reading-ahead-in-scripts.md) | Guessed replies, so that a long script's reads go together. |
| [time-in-scripts](decisions/time-in-scripts.md) | Keeping `TIME` in the order of commits. |
| [bounding-scripts](decisions/bounding-scripts.md) | Charging for compiling, operators and draws before they are done. |
| [block-tails](decisions/block-tails.md) | Knowing the resent tail of a block. |
| [market](decisions/market.md) | The `market` workload, beside Redis. |
| [commands-that-read-first](decisions/commands-that-read-first.md) | `RENAME` and its kind, across shards. |
| [expiry](decisions/expiry.md) | Keys that expire and never come back, whatever the clocks do. |
| [whole-keyspace](decisions/whole-keyspace.md) | Counting, listing and flushing every key at one snapshot, and keys that expire together. |
| [scanning](decisions/scanning.md) | A 64-bit cursor that works on any node after any failure. |
| [large-values](decisions/large-values.md) | Knowing a request's cost before paying it: a million members, long strings and large hashes. |
| [large-requests](decisions/large-requests.md) | Admitting requests by their cost, so that a crowd of large ones stalls nobody. |
| [entry-size](decisions/entry-size.md) | Why no log entry is too large to send. |

| nodes and disks | |
|---|---|
| [consensus-and-storage-libraries](decisions/consensus-and-storage-libraries.md) | Which libraries, and why Raft replicates rows. |
| [storage-engine](decisions/storage-engine.md) | One log and one engine for each node, and how RocksDB is set. |
| [staging](decisions/staging.md) | Sorted runs before RocksDB, so that it hears of each row once. |
| [log-latency](decisions/log-latency.md) | Why a sync was slow, which was seldom the disk's fault. |
| [sync-cost](decisions/sync-cost.md) | What a sync writes and costs, and why neither preallocation nor direct writes made the log cheaper. |
| [hash-layout](decisions/hash-layout.md) | One row a field against one stored value, and what 10,000 items cost. |
| [larger-than-memory](decisions/larger-than-memory.md) | Five times more data than memory, and making `--memory` a bound. |
| [heads-and-fields](decisions/heads-and-fields.md) | Wallets and inventories that do not fit: fewer device reads, and a log that read before it wrote. |
| [receipt-order](decisions/receipt-order.md) | Ordering receipts by the time in their IDs, so that they do not get dearer as they pile up. |
| [leaves](decisions/leaves.md) | A small hash as one row of RocksDB, a large one in packed pieces on disk and in memory, and what a load still writes. |
| [storage-figures](decisions/storage-figures.md) | Each of storage's required figures, as last measured, and what stands in its way. |
| [one-cache](decisions/one-cache.md) | The heads of evicted keys stay in a compact table, RocksDB caches only indexes, and leaders get the memory. |
| [load-writes](decisions/load-writes.md) | What each way of compacting writes in a load, the room that it takes, and descriptors for sealed files. |
| [page-cache-reads](decisions/page-cache-reads.md) | A worker reads the tables that the kernel has cached, and hands over only what needs the device. |
| [unsorted-checkpoints](decisions/unsorted-checkpoints.md) | A follower gathers checkpoints before it sorts them, and what the stage still costs. |
| [copies-in-flight](decisions/copies-in-flight.md) | A replica's copy with several chunks in flight, and how it is paced. |
| [row-files](decisions/row-files.md) | Files of a shard's rows, which were not needed, and why they were not RocksDB's tables. |
| [sealed-chunks](decisions/sealed-chunks.md) | Writing outcomes and history once, and the plan for storage that stays fast with terabytes. |
| [compression](decisions/compression.md) | Halving the space of outcomes and history without changing a row, and a codec of our own that lost. |
| [leader transfer](decisions/hand-over.md) | What a change of leader cost, and a transferee that rehearses. |
| [endurance](decisions/endurance.md) | Half an hour of `peak`, losing a node under load, and doubling the threads. |
| [memory-bound](decisions/memory-bound.md) | Where memory went in a bulk load, and the back-pressure that bounds it. |
| [blob-collection](decisions/blob-collection.md) | Collecting large values with no change of RocksDB's options, which had lost data three times. |
| [scrub](decisions/scrub.md) | Finding damage to cold data before it reaches a majority, and when not to act on it. |
| [full-disks](decisions/full-disks.md) | Curing full disks by deleting keys or adding nodes, and what ate the reserve. |
| [old-disks](decisions/old-disks.md) | Evidence that a disk is current, incarnations, and why a short wait and a seal were not enough. |
| [witnessed-runs](decisions/witnessed-runs.md) | The shard map's record of each node's runs, which refuses two old disks from five nodes up. |
| [sync-clock](decisions/sync-clock.md) | A vector clock of synced writes, which tells snapshots of different moments from a power cut. |
| [lost-writes](decisions/lost-writes.md) | A node that hears of a write which its disk lacks counts as rolled back. |
| [seals](decisions/seals.md) | What a clean stop writes, so that a planned reboot serves beside a dead node and staggered copies of a cluster do not. |
| [clone-search](decisions/clone-search.md) | A random search for lost commits among clones during changes of members, and which old bugs it finds. |
| [replica-parts](decisions/replica-parts.md) | Breaking a Raft replica into parts, and the proof that its behaviour stayed the same. |
| [failed-syncs](decisions/failed-syncs.md) | What a restart may trust after a sync has failed, tried on a real file system. |
| [damaged-disks](decisions/damaged-disks.md) | Why a node never deletes its own data, and every path that deletes any. |
| [copies-and-moves](decisions/copies-and-moves.md) | Telling a moved node from a copy, and a copied cluster from its original. |
| [worker](decisions/worker.md) | What is pure, and what a turn costs. |
| [threads-and-sockets](decisions/threads-and-sockets.md) | Who owns a connection, and how few wake-ups will do. |
| [connection-table](decisions/connection-table.md) | Why the policy for connections is in the core, and what the simulator found when it first ran it. |
| [spreading-connections](decisions/spreading-connections.md) | Why busy connections move between workers, and why choosing at accept is not enough. |
| [closing-when-cut-off](decisions/closing-when-cut-off.md) | Why no node answers `MOVED`, how one that is cut off sends its clients away, and why most do not come back by themselves. |
| [hanging-up](decisions/hanging-up.md) | Which connections a node ends after a standstill, and why some must stay refused. |
| [unread-pipelines](decisions/unread-pipelines.md) | Why the input of a client that is not reading goes to the disk, and every place where a node closes a connection. |
| [time-at-the-head](decisions/time-at-the-head.md) | When the deadline of a command in a long pipeline begins. |
| [short-pipelines](decisions/short-pipelines.md) | Short pipelines of writes span shards, in batches that narrow when they meet. And larger pages for `SCAN`. |
| [pipelines](decisions/pipelines.md) | Many callers on one connection: overlapping commands with IDs, and committing plain writes in groups. |

| clusters | |
|---|---|
| [lost-majority](decisions/lost-majority.md) | Rebuilding shards from one survivor, naming the transactions that this breaks, and keeping the lost nodes out. |
| [fencing](decisions/fencing.md) | Why `trust-disk` fences the absent nodes first, and why two histories have names and never merge. |
| [five replicas](decisions/five-replicas.md) | Settings in a map whose format is fixed, what five replicas cost, and zones. |
| [import](decisions/import.md) | Following a Redis as a caching client does, and not as a replica. |
| [import-evidence](decisions/import-evidence.md) | What shows that an import has seen every write. |
| [fenced-settings](decisions/fenced-settings.md) | Fencing the users and settings that a restore gives. |
| [maintenance](decisions/maintenance.md) | What `can-stop` must know before it says yes, and a mode that ends without a wall clock. |
| [cells](decisions/cells.md) | Sharing a dead node's work among six peers, what that costs, and quicker repair. |
| [bounded lag](decisions/bounded-lag.md) | Why a bulk load filled disks, and the bounds on the log, on copies and on changes of leader. |
| [measured room](decisions/measured-room.md) | Why leaders churned in a bulk load, and placing them by how long work waits. |
| [balance by load](decisions/load-balance.md) | Spreading hot shards over the whole cluster, and making that settle. |
| [placement](decisions/placement.md) | Forming, repairing and balancing up to 1,000 nodes, off the data path. |
| [messages-and-packets](decisions/messages-and-packets.md) | What a trade sends on 400 nodes, and what the pacing of links costs and saves. |
| [grid](decisions/grid.md) | About twenty links a node, written by echo, in place of a mesh with searches for relays. |
| [lossy-links](decisions/lossy-links.md) | A link that keeps going silent goes on probation, and earns trust back slowly. |
| [fleet](decisions/fleet.md) | Packets between machines, `ASYNC`, copysets against spreading, a choked network, and idle nodes. |
| [where-the-time-goes](decisions/where-the-time-goes.md) | The main job on 40 and 400 machines, beside its limit: what the machines did, and which were last. |
| [quick-loops](decisions/quick-loops.md) | Counting a trade's instructions, builds for timing, and mutants that move with their rules. |
| [counting-the-house](decisions/counting-the-house.md) | Circles of imports, constants and mechanisms before and after the redesign, and what holds stored forms still. |
| [fleet-runs](decisions/fleet-runs.md) | The peak on 60 machines, and the storm that 1,000 nodes had to be cured of. |
| [background traffic](decisions/background-traffic.md) | Why 1,000 nodes stayed down when their load had gone, and the limits on what they now send. |
| [fleet-generator](decisions/fleet-generator.md) | How generators start together, share a check and time the bare network. |
| [scaling-runs](decisions/scaling-runs.md) | Every run on 5 to 40 machines and on 1,000 nodes, and an estimate for 400 machines. |
| [borrowed-links](decisions/borrowed-links.md) | A lane whose connection is in doubt also uses one that works. |
| [broken-links](decisions/broken-links.md) | Relaying around a link that has failed, at no cost while links work. |
| [slow-links](decisions/slow-links.md) | Keeping large transfers from delaying heartbeats, and from being sent twice. |
| [one prober](decisions/one-prober.md) | Three ways to merge the pings for links, slow nodes and clocks, and why none was kept. |
| [slow-nodes](decisions/slow-nodes.md) | Moving leaders off a machine that is slow but not dead, and off no other. |
| [events](decisions/events.md) | Letting a core that cannot log say what it does, and why. |
| [security](decisions/security.md) | TLS and users that cost nothing when unused. |
| [certificate renewal](decisions/certificate-renewal.md) | Reloading by reading the files each second, and warning before they expire. |
| [audit log](decisions/audit-log.md) | Who did what, noted in three places, under a budget for each kind. |
| [slow-log](decisions/slow-log.md) | Where a slow request's time went, in a reply that Redis clients can parse. |
| [stalled-shards](decisions/stalled-shards.md) | Making `status` measure progress, and not only leaders. |
| [packaging](decisions/packaging.md) | One binary as a package, a tarball and a chart, and flags that survive `cargo install`. |
| [console](decisions/console.md) | The whole cluster on one page, from any node. |

| knowing that it works | |
|---|---|
| [simulator](decisions/simulator.md) | Whole clusters from a seed. |
| [swarm-testing](decisions/swarm-testing.md) | Drawing features together, judging every reply, and how soon planted bugs are found. |
| [larger-workloads](decisions/larger-workloads.md) | Large values, restores and commands that read first, in the simulator and on real processes. |
| [cargo-mutants](decisions/cargo-mutants.md) | Every operator changed in turn, and the tests that were missing. |
| [quick-tests](decisions/quick-tests.md) | Stages side by side, which defect scripts can gate the tests, and real power cuts. |
| [invariants](decisions/invariants.md) | Each rule taken out in turn, to see that a test fails. |
| [audit-runs](decisions/audit-runs.md) | Each run of the check of the promises, and what it found. |
| [changes-to-fd0a86f8](decisions/changes-to-fd0a86f8.md) | Every fix and change up to that commit, in a line each. |
| [cost-of-the-fixes](decisions/cost-of-the-fixes.md) | What the fixes since `f4bd482c` cost a trade. |
| [independent-check](decisions/independent-check.md) | The promises, checked from outside by people who had not written the code. |
| [baseline](decisions/baseline.md) | The first complete commit, and its figures on the three workloads. |
| [load-generator](decisions/load-generator.md) | Offering load without flattering the server. |
| [offering-overload](decisions/offering-overload.md) | Clients that resend and give up, traffic drawn from a seed, and why the old generator hid a collapse. |
| [simulated-work](decisions/simulated-work.md) | Making work take time in the simulator, and checking that goodput holds. |
| [cost-when-unused](decisions/cost-when-unused.md) | Counting instructions, to see what TLS, expiry, the console and snapshots cost a trade. |
| [bugs](bugs/simulator/first-seeds.md) | The bugs that tests found up to `dffd4bf`: symptom, cause, fix and guard. |

| bugs, one to a file | |
|---|---|
| [access](bugs/access/README.md) | Users, rights and connections from strangers. |
| [backups](bugs/backups/README.md) | Backups and restores. |
| [client-packages](bugs/client-packages/README.md) | The Python, TypeScript and Rust packages. |
| [clocks](bugs/clocks/README.md) | Wrong clocks, expiry and dates. |
| [cluster](bugs/cluster/README.md) | Links, slow nodes and changes of members. |
| [commands](bugs/commands/README.md) | Scans, sets and colliding names. |
| [connections](bugs/connections/README.md) | Pipelines, redirects and writes that arrive late. |
| [history](bugs/history/README.md) | History and the change feed. |
| [import](bugs/import/README.md) | Moving in from Redis. |
| [load](bugs/load/README.md) | Overload, hot keys and large requests. |
| [memory](bugs/memory/README.md) | Staying within `--memory`. |
| [old-disks](bugs/old-disks/README.md) | Restarts, and old or copied disks. |
| [recipes](bugs/recipes/README.md) | The examples in the guides. |
| [recovery](bugs/recovery/README.md) | `recover` and salvage. |
| [simulator](bugs/simulator/README.md) | The simulator and its checks. |
| [storage](bugs/storage/README.md) | Failing and full disks. |
| [transactions](bugs/transactions/README.md) | The commit protocol. |
