# Journal

One entry for each decision: the problem, the options with their numbers, and what went wrong on the way.
Each entry opens with its latest conclusion, which says what has been superseded. The rest of an entry describes the code as it was when the decision was made.
[ARCHITECTURE.md](../ARCHITECTURE.md) describes the code as it is now.

| transactions | |
|---|---|
| [intent-resolution](intent-resolution.md) | Where a trade's outcome lives, and who settles its intents. |
| [timestamps](timestamps.md) | Snapshots with no oracle and no trust in clocks. |
| [fast-reads](fast-reads.md) | Rounds, leases and leader acks, and a shortcut that went too far. |
| [cpu-per-trade](cpu-per-trade.md) | Where the CPU went, and each try at getting it back. |
| [cache-misses](cache-misses.md) | Winning back some of the CPU that admission control and the lock table cost. |
| [first-measurements](first-measurements.md) | The runs at the end of the first round of work, and other databases. |
| [twice-the-trades](twice-the-trades.md) | Pinning, polling, huge pages and a profile for the compiler: what each gave, and what is left. |
| [engine-lag](engine-lag.md) | Why a sustained `drop` collapsed, and what a node's return and an idle node cost. |
| [follower-acks](follower-acks.md) | Reads in two round trips with no lease, and a stale read that the simulator could not see. |
| [background-work](background-work.md) | What yielding a core costs, when the engine may use the workers' cores, and how to compare two builds on a noisy machine. |
| [read-tail](read-tail.md) | Why the budget ended with half the cores idle, and what moved it. |
| [dead-coordinator](dead-coordinator.md) | How intents are settled, and readers served, when their coordinator dies. |
| [failover-storm](failover-storm.md) | What happens when a leader dies with 10,000 transactions in flight. |
| [refused-connections](refused-connections.md) | Replacing a leader at once when its process has ended. |
| [hot-keys](hot-keys.md) | Selling 50,000 items a second from 200 counters. |
| [deadlock-avoidance](deadlock-avoidance.md) | Who gives way when transactions want several hot keys. |
| [overload](overload.md) | The first attempt to go on committing when offered too much. |
| [admission-control](admission-control.md) | A window for each destination, and why that alone did not stop the collapse. |
| [shared-connection-overload](shared-connection-overload.md) | How a session tells too many callers from a bulk load, and refuses only the first. |
| [overload-detection](overload-detection.md) | Where the time of failing overload seeds went, a quicker test of overload, and a delay target that suits real machines. |
| [pressure](pressure.md) | One limiter, driven by the delay that each worker and lock reports. |
| [lock-table](lock-table.md) | Locks whose cost does not grow with the queue, and the order in which to take them. |
| [counter-delegation](counter-delegation.md) | Numbering two hot items in one transaction without taking turns. |
| [numbered-bundles](numbered-bundles.md) | Why delegated counters slowed as the cluster grew, and how their turns were shortened. |
| [guard-checks](guard-checks.md) | Refusing the losers of a race without making them queue. |
| [parallel-commits](parallel-commits.md) | Committing in one round of consensus, and starting without a ping. |
| [anchor-confirmation](anchor-confirmation.md) | Keeping a lost majority from blocking keys on healthy shards. |
| [retention](retention.md) | Forgetting old outcomes without ever running an ID twice. |
| [change-feed](change-feed.md) | A feed of whole transactions from each shard's own records, and a key's history with hardly any index. |
| [pinned-snapshots](pinned-snapshots.md) | Holding one moment for hours, for audits. |
| [continuous-backup](continuous-backup.md) | A backup that outlasts changes of leader, and restoring to a moment. |

| commands | |
|---|---|
| [client-protocol](client-protocol.md) | Why Redis's protocol, and why the ID travels inside the request. |
| [patterns](patterns.md) | Matching patterns in linear time, and other requests that cost more than their size. |
| [retry-budgets](retry-budgets.md) | Keeping the project's own clients from prolonging an overload. |
| [client-failover](client-failover.md) | Which node a client uses, so that one lost shard does not move every caller, and the TypeScript package. |
| [cluster-mode](cluster-mode.md) | Looking like a Redis Cluster without its restrictions: whom to name as a leader, and when to say `MOVED`. |
| [commands-that-read-first](commands-that-read-first.md) | `RENAME` and its kind, across shards. |
| [expiry](expiry.md) | Keys that expire and never come back, whatever the clocks do. |
| [scanning](scanning.md) | A 64-bit cursor that works on any node after any failure. |
| [large-values](large-values.md) | Knowing a request's cost before paying it: a million members, long strings and large hashes. |
| [large-requests](large-requests.md) | Admitting requests by their cost, so that a crowd of large ones stalls nobody. |
| [entry-size](entry-size.md) | Why no log entry is too large to send. |

| nodes and disks | |
|---|---|
| [consensus-and-storage-libraries](consensus-and-storage-libraries.md) | Which libraries, and why Raft replicates rows. |
| [storage-engine](storage-engine.md) | One log and one engine for each node, and how RocksDB is set. |
| [staging](staging.md) | Sorted runs before RocksDB, so that it hears of each row once. |
| [log-latency](log-latency.md) | Why a sync was slow, which was seldom the disk's fault. |
| [hash-layout](hash-layout.md) | One row a field against one stored value, and what 10,000 items cost. |
| [larger-than-memory](larger-than-memory.md) | Five times more data than memory, and making `--memory` a bound. |
| [heads-and-fields](heads-and-fields.md) | Wallets and inventories that do not fit: fewer device reads, and a log that read before it wrote. |
| [receipt-order](receipt-order.md) | Ordering receipts by the time in their IDs, so that they do not get dearer as they pile up. |
| [leader transfer](hand-over.md) | What a change of leader cost, and a transferee that rehearses. |
| [endurance](endurance.md) | Half an hour of `peak`, losing a node under load, and doubling the threads. |
| [memory-bound](memory-bound.md) | Where memory went in a bulk load, and the back-pressure that bounds it. |
| [full-disks](full-disks.md) | Curing full disks by deleting keys or adding nodes, and what ate the reserve. |
| [old-disks](old-disks.md) | Evidence that a disk is current, incarnations, and why a short wait and a seal were not enough. |
| [replica-parts](replica-parts.md) | Breaking a Raft replica into parts, and the proof that its behaviour stayed the same. |
| [failed-syncs](failed-syncs.md) | What a restart may trust after a sync has failed, tried on a real file system. |
| [damaged-disks](damaged-disks.md) | Why a node never deletes its own data, and every path that deletes any. |
| [copies-and-moves](copies-and-moves.md) | Telling a moved node from a copy, and a copied cluster from its original. |
| [worker](worker.md) | What is pure, and what a turn costs. |
| [threads-and-sockets](threads-and-sockets.md) | Who owns a connection, and how few wake-ups will do. |
| [pipelines](pipelines.md) | Many callers on one connection: overlapping commands with IDs, and committing plain writes in groups. |

| clusters | |
|---|---|
| [lost-majority](lost-majority.md) | Rebuilding shards from one survivor, naming the transactions that this breaks, and keeping the lost nodes out. |
| [placement](placement.md) | Forming, repairing and balancing up to 1,000 nodes, off the data path. |
| [messages-and-packets](messages-and-packets.md) | What a trade sends on 400 nodes, and what the pacing of links costs and saves. |
| [fleet](fleet.md) | Packets between machines, `ASYNC`, copysets against spreading, a choked network, and idle nodes. |
| [fleet-generator](fleet-generator.md) | How generators start together, share a check and time the bare network. |
| [scaling-runs](scaling-runs.md) | Every run on 5 to 40 machines and on 1,000 nodes, and an estimate for 400 machines. |
| [broken-links](broken-links.md) | Relaying around a link that has failed, at no cost while links work. |
| [slow-links](slow-links.md) | Keeping large transfers from delaying heartbeats, and from being sent twice. |
| [slow-nodes](slow-nodes.md) | Moving leaders off a machine that is slow but not dead, and off no other. |
| [events](events.md) | Letting a core that cannot log say what it does, and why. |
| [security](security.md) | TLS and users that cost nothing when unused. |
| [slow-log](slow-log.md) | Where a slow request's time went, in a reply that Redis clients can parse. |
| [stalled-shards](stalled-shards.md) | Making `status` measure progress, and not only leaders. |
| [console](console.md) | The whole cluster on one page, from any node. |

| knowing that it works | |
|---|---|
| [simulator](simulator.md) | Whole clusters from a seed. |
| [swarm-testing](swarm-testing.md) | Drawing features together, judging every reply, and how soon planted bugs are found. |
| [larger-workloads](larger-workloads.md) | Large values, restores and commands that read first, in the simulator and on real processes. |
| [cargo-mutants](cargo-mutants.md) | Every operator changed in turn, and the tests that were missing. |
| [invariants](invariants.md) | Each rule taken out in turn, to see that a test fails. |
| [independent-check](independent-check.md) | The promises, checked from outside by people who had not written the code. |
| [baseline](baseline.md) | The first complete commit, and its figures on the three workloads. |
| [load-generator](load-generator.md) | Offering load without flattering the server. |
| [offering-overload](offering-overload.md) | Clients that resend and give up, traffic drawn from a seed, and why the old generator hid a collapse. |
| [simulated-work](simulated-work.md) | Making work take time in the simulator, and checking that goodput holds. |
| [cost-when-unused](cost-when-unused.md) | Counting instructions, to see what TLS, expiry, the console and snapshots cost a trade. |
| [bugs](bugs.md) | Every bug that a test found: symptom, cause, fix and guard. |
