# Every change from `68ee86e` to `fd0a86f8`

The [changelog](../../CHANGELOG.md) keeps what somebody who upgrades needs. This entry keeps the full list that it once held.

## Added

- `scripts/fleet` [measures a cluster on a list of hosts](../../docs/benchmarking.md#on-many-machines). Generators start together and share a whole check with `--rendezvous`, and `--across-machines` times the bare round trip. A run that finds `--start-at` has passed starts late instead of failing.
- `--packet-rate` sets how many packets a second a node of a large cluster writes to the others. The default is 7,000, where it was fixed at 10,000.
- [History](../../docs/learn/history.md): `tallyport history key` lists the transactions that changed a key, and `tallyport changes` is a feed of whole transactions in commit order. Redis clients have `HISTORY` and `CHANGES`, and the console follows an item from owner to owner. It is off by default.
- A transaction with an ID on several shards no longer pings its shards first.
- `tallyport backup --follow` is a [continuous backup](../../docs/operate/backup.md#continuous-backups), and `tallyport restore --until TIME` restores any moment of it. Backups can be resumed, and can go to [S3-compatible storage](../../docs/operate/backup.md#s3-compatible-storage).
- `--cluster-listen` opens a [cluster-mode port](../../docs/clients.md#cluster-mode-clients), on which stock Redis Cluster clients send each command to its leader and fail over by themselves. The formats on disk and between nodes are now 7 and 11.
- The Python, TypeScript and Rust packages can [route to leaders](../../docs/clients.md#routing-to-leaders), and there is a tested [HAProxy configuration](../../docs/operate/deployment.md#a-load-balancer) for the ordinary port.
- `tallyport workload --routed` routes as those clients do. It replaces `--to-leaders`.
- `CLIENT UNORDERED ON` lets the callers that share one connection run independently of each other.
- A [TypeScript package](../../docs/clients.md#typescript) resends and fails over, as the Python and Rust packages do.
- `tallyport trust-disk` ends the [wait of a rebooted node](../../docs/runbook/node-that-waits.md) whose disk is known to be current. `--prefer-availability` does so at every start.
- `tallyport status` says [`DIVERGED`](../../docs/runbook/diverged.md) when a node holds acknowledged writes that its cluster has lost. Those files are kept.
- There are guides to [deployment](../../docs/operate/deployment.md) and to [modelling an economy](../../docs/learn/economy.md), and `make docs` builds a searchable site.

## Changed

- The feed writes an `add` beyond ±2^53 as a string, which jq and JavaScript do not round.
- The Python and Rust packages refuse commands that would change a connection which others use next, such as `SNAPSHOT`.
- The Rust package's `call` refuses them too, since [a block could commit without its `WATCH`](../bugs/client-packages/watch-left-behind.md).
- In the TypeScript package, `HGETALL` [no longer leaves out a field named `__proto__`](../bugs/client-packages/proto-field.md).
- In the TypeScript package, an integer reply that is not a safe integer [is a bigint, and is no longer rounded](../bugs/client-packages/rounded-integer-reply.md).
- On the cluster-mode port, a connection that has ceased to be `UNORDERED` [is never redirected](../bugs/connections/redirect-after-unordered.md).
- In the Python package, a `WATCH` that fails [no longer aborts another thread's block](../bugs/client-packages/pooled-failed-watch.md).
- In the Python package, a block [no longer commits without its `WATCH`](../bugs/client-packages/watch-lost-in-read.md) after a read that timed out or could not be decoded.
  [Nor does it](../bugs/client-packages/watch-lost-unseen.md) after a caught `WatchError`, [even if another `WATCH` follows the block](../bugs/client-packages/queued-without-watch.md), or once its client has been closed, [whatever other threads do](../bugs/client-packages/watch-disarmed.md), and an `EXEC` that is sent by hand is not run twice, [even if a later read fails](../bugs/client-packages/read-after-exec.md). The package now needs redis-py 5.0.2.
- The Python package [no longer takes the lost reply to a watched block for a conflict](../bugs/client-packages/watched-block-twice.md), which made `transaction()` run it twice.
- The [recipes](../../docs/learn/economy.md) use a fresh ID for each try, and guards to make an event happen once. `undo.py` refuses what it cannot reverse exactly, and the example shops refuse negative prices.
  The example shops' welcome and drop now use such guards too. **Before you switch to the new `loot`, set `item:{ID}` for every item that the old one made,** or it can be made again. Likewise set the shops' `welcomed` key for each player who has had the gift.
- For a shard with no survivor, the runbook says to [restore a whole backup](../../docs/runbook/lost-nodes.md#a-shard-with-no-survivor). Its earlier advice could duplicate items.
- Parallel commits have been [removed](parallel-commits.md), because they could block keys on a healthy shard. Between machines, a trade takes one round trip more if it is routed, and two more if not. `--parallel-commits never` is still accepted and other values are refused. `TALLYPORT_PARALLEL_COMMITS` is ignored, and `total_parallel_attempts` is gone. The formats on disk and between nodes are now 8 and 12.
- A backup's manifest is replaced only by compare-and-swap, so neither a late upload nor a second run can undo a backup. **S3-compatible storage must support conditional writes.** A continuous backup waits out an outage of its bucket, and failed starts no longer block other backups.
- A backup and the change feed stop with an error if the nodes were put back to older disks that lack something they had read. The format of backups is now 3, and older ones can still be restored. Cursors are 16 digits longer, and a key's history now asks every shard for its part of them.
- A partial backup fails if a returning shard commits something that it had passed over. An interrupted `restore --until` can be finished while its backup grows. Neither one large transaction nor a hash that is often rebuilt stalls a backup, and a dead backup's lease lapses while leaders change.
- An overload is found in 60 ms, where it took 250. Machines that lose their cores now and then, and large clusters, are no longer throttled below their capacity. The shedding event names the shard.
- A node logs and ignores SIGHUP, which used to end it without a word.
- Consumers of the feed and key histories pass through admission control, so many of them no longer starve trades.
- A restarted node refuses clients until it has heard from its shards' leaders, for at most 0.6 s.
- A flush of the storage engine no longer lengthens the tail of reads, and an idle node wakes less often.
- A change of leader no longer restarts a backup, and idle snapshots no longer block one. While one runs, the shards record their changes as they do for history. The format of backups is now 2, and older ones can still be restored. `SNAPSHOT TOKEN` and `SNAPSHOT BEGIN WITHOUT` are gone.
- A slow disk is now noticed beside disks that are very fast, or that write much less. An I/O error in the data directory usually names its file.
- A read takes two round trips from any node, the client's included, where it took three. It still needs no lease. In a cluster of more than 64 nodes, that is so only for a read that is sent to one of its shard's replicas.
- **After a reboot or a move, a node waits for the other replicas to confirm that its disk is current.** A restart of the process alone still serves at once, if `--run-dir` outlives the process.
- A busy node that has its cores to itself [pins its workers and polls](../../docs/reference/configuration.md#cores), so they show as 100% busy. `--no-pinning` turns that off.
- `make build` optimises the binary for a profile of the workloads, which takes about five minutes more. `make unprofiled` does not.
- When a node's process ends and its machine refuses connections, its shards elect new leaders at once, without waiting for the election timeout.
- Admission control follows the queueing delay that each shard reports, so a long overload no longer wears the rate down, and hot keys work on large clusters.
- A connection that many callers share keeps its goodput when it is offered too much, and a bulk load of transactions is no longer refused.
- Followers keep the log entries that a lagging replica lacks, so a shard seldom needs a snapshot to survive its leader's death.
- Readers that gather behind a dead coordinator's transaction are no longer taken for an overload. The format between nodes is now 10.
- A starting node refuses connections until it can read them.
- A command is answered within 3 seconds of the node's reading it, however many commands are before it in its pipeline.
- Pipelined transactions that only add to the same key no longer wait for each other.
- A cluster with full disks accepts deletes that have an ID, so `--require-ids` no longer prevents the cure.
- `tallyport status` exits with an error while any shard is unavailable, unless it is given `--json`.
- A cluster that is growing from one node is not `HEALTHY` until its shards have replicas on the new nodes.

## Fixed

- A failed sync of the engine's manifest [no longer gets its newest files deleted](../bugs/storage/failed-manifest-sync.md).
- Nor does [a sync of it that finds no space](../bugs/storage/full-manifest-sync.md) after a write has found none.
- Nor does [a volume that fills between two of its records](../bugs/storage/torn-manifest-batch.md).
- A failure to open the engine's file `CURRENT` is [no longer called damage](../bugs/storage/failed-probe.md).
- A crash as a log file is begun [no longer gets a healthy disk called damaged](../bugs/storage/empty-log-file.md) at a later start, or hides writes from `salvage`.
- A kill [no longer leaves purged log files on the disk for ever](../bugs/storage/leaked-log-files.md).
- An old copy that is put over a salvaged directory [is damage, and no longer gets the newer files deleted](../bugs/recovery/old-copy-over-salvage.md).
- A log file whose status cannot be read at a start is [no longer left out of the log](../bugs/storage/overlooked-log-file.md).
- A failed sync of the log's directory [ends the node with advice](../bugs/storage/failed-directory-sync.md), and no longer aborts it.
- A flipped bit in a log file's header, or a stray file's name, [no longer aborts every start](../bugs/storage/flipped-log-header.md).
- A leader with a large log [no longer discards what a healthy follower has only just missed](../bugs/cluster/trimmed-under-follower.md), which made that follower take a snapshot.
- `tallyport status` [no longer blames a missing replica](../bugs/old-disks/crossed-sole-voters.md) when [every node answers](../bugs/cluster/no-replica-is-down.md) and every replica of the shards waits.
- A key of a batch whose anchor is lost [no longer gets `OVERLOADED`](../bugs/transactions/patience-restarts.md) because its new leader is moved for balance. That move waits for up to 2 seconds.
- A backup [gets past a page](../bugs/backups/backup-slow-link.md) that takes longer than a deadline to cross a link between nodes. The format between nodes is now 16.
- A restore [sends smaller batches](../bugs/backups/restore-slow-link.md) if the links between nodes are too slow for its ordinary ones.
- The feed and a key's history [get on over a link that is too slow for an ordinary page](../bugs/history/ordinary-pages.md).
- `SET ASIDE` for files in quarantine [no longer waits until the cluster is whole again](../bugs/storage/late-quarantine-alarm.md).
- A node with an old map [gets a new one from any member that it can reach](../bugs/cluster/unknown-planner.md).
- A node with an old map [finds the planner](../bugs/cluster/unknown-planner.md) although its links to that node and to its `--join` peers are broken.
- While the shard map has no majority, a shard's replicas [name its new leader in `CLUSTER SLOTS`](../bugs/connections/lost-node-stays-named.md), and not one that has frozen or lost power. Other nodes still name the old one.
- A node that is cut off [no longer names itself in `CLUSTER SLOTS` again](../bugs/connections/cut-off-node-calls-back.md) once its clients have left.
- `MOVED` [no longer follows a write that overtook a failed command](../bugs/connections/moved-after-failure.md). Nor does it go to [a `TXN` that comes twice](../bugs/connections/stuck-on-cut-off-node.md) on a connection that has read and then written. Have cluster-mode clients refresh their maps periodically, or they may stay with a node that is cut off.
- A node that is cloned while its shard changes voters [no longer lets its original elect an old log](../bugs/old-disks/joint-change-ends-unaware.md) with the new voter. Appends and heartbeats now carry incarnation numbers.
- An old disk [no longer elects an old log](../bugs/old-disks/witness-without-rows.md) on the word of a replica that began a snapshot before it had replayed a change of voters.
- A follower on a full disk [keeps its rows](../bugs/storage/full-follower-ahead.md) if its log has gone beyond the snapshot that it is offered. Its shard could stop when the leader died, or lose a write to an old disk.
- An old disk that has begun a snapshot [still counts a demoted witness](../bugs/old-disks/snapshot-hides-witness.md), and so elects no old log.
- An old disk that restarts in the middle of a snapshot [still counts a demoted witness](../bugs/old-disks/restart-hides-witness.md).
- An old disk [still counts a witness](../bugs/old-disks/witness-in-later-change.md) that has given up its rows in the middle of a later change of voters.
- A full replica that was promoted just as it gave up its rows [is filled again](../bugs/cluster/promoted-without-rows.md).
- Reads and deletes [go on while one follower is full and the other takes a snapshot](../bugs/storage/full-beside-empty.md).
- A decommissioned node [no longer says that its directory may be deleted](../bugs/storage/decommissioned-quarantine.md) while it has files in quarantine.
- Files whose log cannot be read [are kept](../bugs/old-disks/unusable-witness.md) if a shard in them went on from a trusted disk, even if the cluster never heard of that.
- A damaged replica [no longer takes with it](../bugs/old-disks/damaged-witness.md) the commits that a trusted disk lacked, whether they are in its log or only in its rows.
- Monitoring [could miss `SET ASIDE` and `DIVERGED`](../../docs/operate/monitoring.md#whether-writes-were-lost). Alert on the new metrics `set_aside_files` and `diverged_replicas`.
- After `trust-disk`, a node's unusable files [are no longer deleted](../bugs/old-disks/unusable-witness.md) if they may hold writes that the trusted disk lacked. They are set aside, and `status` says so.
- A node that has missed more than 32 trusts [still keeps the writes that its shard has lost](../bugs/old-disks/forgotten-fork.md).
- A replaced node that has said `DIVERGED` [keeps its files when it is started again](../bugs/old-disks/set-aside-damages-log.md).
- A replaced node [no longer gives up its files](../bugs/old-disks/set-aside-fails.md) if their last writes could not be set aside. It exits, and keeps them.
- An old disk that starts before or while all of its shard's voters are replaced [no longer helps to elect an old log](../bugs/old-disks/demoted-witness.md).
- In a shard of two voters, the files that were left behind by two moves [no longer serve an old state together](../bugs/old-disks/two-voters-leftovers.md).
- An old disk of a shard's only voter [is no longer believed](../bugs/old-disks/sole-voter-in-change.md) while that shard is gaining its other voters, or has just lost them.
- `SCAN`, `KEYS` and `FLUSHALL` [no longer miss a hash](../bugs/commands/scan-emptied-hash.md) that gains one field and loses its only other while they run.
- After `trust-disk` on an old snapshot, the only node with the last acknowledged writes [overwrote them silently](../bugs/old-disks/killed-and-rebooted.md). It now [sets them aside](../../docs/runbook/set-aside.md) in a file, and `status` says `SET ASIDE`. The format between nodes is now 15.
- A node that is cloned as its shard finishes a move [no longer makes a sound replica stop as `DIVERGED`](../bugs/old-disks/lagging-witness.md).
- A replica that reboots while its shard changes members [no longer stays silent under load](../bugs/old-disks/accepted-claim.md) if its link to the leader is slow.
- `HISTORY KEY` [no longer waits for the lost anchor](../bugs/history/loose-key-history.md) of a batch of pipelined writes, [even if that batch holds other keys](../bugs/transactions/loose-beside-tied.md).
- The pages of backups [no longer take a node beyond `--memory`](../bugs/backups/backup-many-jobs.md) when they have many `--jobs`. The jobs for which a node has no room wait. A continuous backup also no longer crawls when hundreds of shards have large transactions to be copied. A snapshot or a checkpoint that waits for a lost shard [does not keep that room](../bugs/backups/backup-beside-stuck-one.md) from other backups.
- Clients that hold a snapshot of an empty cluster, or keep sending it writes that change nothing, [no longer make a restore fail](../bugs/backups/restore-beside-snapshot.md). Their snapshots are lost.
- A small node that copies many large transactions to backups [stays within `--memory`](../bugs/memory/free-memory-kept.md) although its main thread gets no turn.
- The feed and a key's history get past a large transaction [that takes longer than a deadline to cross a link](../bugs/history/feed-slow-link.md), and so does [a queue of consumers](../bugs/history/feed-slow-queue.md) for a slow page. Such a page now comes in pieces, over several tries. The format between nodes is now 15.
- A page of history that comes in pieces and keeps changing [neither takes its node beyond `--memory` nor starves other readers](../bugs/history/feed-pieces-room.md).
- A long queue of consumers [gets past a page that comes in pieces](../bugs/history/feed-late-pieces.md), although every turn comes late.
- Consumers on slow links [no longer keep a large transaction from those on fast ones](../bugs/history/feed-beside-slow-links.md) for as long as it takes to cross.
- Readers of history [no longer take the node that leads their shards beyond `--memory`](../bugs/history/feed-leader-memory.md), when many shards have large transactions or many consumers have slow links.
- A leader with too many messages waiting for it to start [tells their senders to try again](../bugs/connections/dropped-while-waiting.md). It used to drop them, which could leave a write with `UNKNOWN`.
- `tallyport recover` [no longer reports a failure](../bugs/recovery/recover-gives-up-early.md) when it is run again while the leaders of its rebuilt groups are starting.
- A block that [runs out of memory after its `EXEC`](../bugs/load/counting-block.md), while its steps are worked out, gets `OVERLOADED`. Its connection used to be closed.
- Many consumers of one huge line [no longer take a node beyond `--memory`](../bugs/history/feed-crowd-memory.md). A node now fetches from one to three pages of history at once, however many workers it has.
- A shard [checks what a restore has given it](../bugs/backups/forged-restore.md) before it serves, so hand-made orders cannot store a key or an outcome that ends a node. A restore now reads its keys once more.
- A bulk load to one shard on slow disks [is refused with `OVERLOADED`](../bugs/load/unknown-in-bulk-load.md), where much of it got `UNKNOWN`.
- A shard whose leader has long turns [gets twice as long to answer](../bugs/load/unavailable-beside-giants.md) before it is called `UNAVAILABLE`.
- Inside a snapshot, `FLUSHALL`, `COPY` and other [writes that found nothing to do there were answered](../bugs/commands/snapshot-writes.md) and not refused, and a block with `LCS` was refused.
- A backup with very large outcomes [could not be restored](../bugs/backups/restore-large-outcomes.md), although `--check` called it whole. Such backups now can.
- A block that wrote many keys and repeated `DBSIZE` or `RANDOMKEY` [lost its connection](../bugs/load/counting-block.md). It now gets an error.
- After a lost reply, a busy shard could answer `OUTCOME` or a failing transaction with [an error that said "no effect"](../bugs/transactions/stored-abort-refused.md), although the ID had been aborted for good.
- A write to an overdue key that a stuck transaction held [was acknowledged, and then deleted with the key](../bugs/clocks/overtaken-expiry.md). It now gets `UNAVAILABLE`.
- Many small writes on a slow disk [no longer shut out larger ones](../bugs/load/log-queue-gaps.md), and long fields and members now count towards the size of a write.
- A node [runs one write of more than 32,768 steps at a time](../bugs/load/late-beside-giants.md), and takes fewer when it is short of processor time, so replies beside them are seldom late.
- A worker [takes one huge write at a time](../bugs/load/unavailable-beside-giants.md), so fewer requests beside them get `UNAVAILABLE` or `UNKNOWN`.
- Many small scans of [keys that were made to share a cursor](../bugs/commands/crowded-scans.md) no longer take a node beyond `--memory`.
- A crowd of requests for long strings [no longer takes a node beyond `--memory`](../bugs/memory/guard-memory.md).
- A consumer of the feed [gets past a line of any length](../bugs/history/feed-long-values.md), whatever `--memory` is.
- A small leap of one node's clocks [expires no key early](../bugs/clocks/clock-small-leap.md). A key that two clocks differ about [gets `UNAVAILABLE`](../bugs/clocks/clock-slow-outlives.md), where it could be read after its time.
- Once clocks agree again, `--since` [works although they differed when history began](../bugs/clocks/clock-dispute-since.md), and [is not misled by the dates that one of them gave](../bugs/clocks/clock-lone-dates.md). The format on disk is now 9.
- A cursor that a key's history gave while a shard was down [no longer starts a feed](../bugs/history/cursor-without-fingerprint.md), since it could join two pasts.
- A block with an ID is no longer [told `EXECABORT`](../bugs/client-packages/refused-watch-reads-as-final.md) because its `WATCH` was refused as `UNAVAILABLE` or `OVERLOADED`.
- A suspended leader [could still lose a write with an expired key](../bugs/clocks/clock-sleep-unseen.md) if its follower had slept too, if it had been cut off, or if it was its shard's only voter. Each message between nodes now carries its sender's wall clock.
- A shard's only voter that was suspended [hides no commit from `--since`](../bugs/clocks/clock-lone-sleep.md), and [no late answer makes it serve an expired key](../bugs/clocks/clock-answer-on-its-way.md). If it commits while no other node answers, earlier starts by time get `TOOOLD`.
- A redirected connection [is closed even if its client streams commands](../bugs/connections/redirected-for-good.md).
- A leader that was suspended in the middle of a transaction [no longer dates it too late](../bugs/clocks/clock-sleeping-participant.md), which ended `restore --until` early.
- `undo.py` also [refuses to wind back a serial number](../bugs/recipes/undo-replaced-serial.md) that the feed does not show as an `add`.
- Nor does it wind back a counter from which [a later transaction may have taken a number](../bugs/recipes/undo-later-serial.md), even [under a guard](../bugs/recipes/undo-guarded-serial.md) or [a comparison by size](../bugs/recipes/undo-compared-serial.md).
- `restore --until` believes no date that may be more than 150 ms late. One fast clock could [hide half a second of commits](../bugs/clocks/clock-cut-until.md) after a leader was briefly cut off, or [when one of its links was slow](../bugs/clocks/clock-slow-answer-until.md).
- `undo.py` takes back an integer [only in the keys that are named as amounts](../bugs/recipes/undo-read-serial.md), in `BALANCES` or `INVENTORIES`.
- `restore --until` believes no date from [a wall clock that has just stepped ahead](../bugs/clocks/clock-step-until.md).
- Nor does it believe one after [a leap of both of a leader's clocks](../bugs/clocks/clock-leap-until.md). It may refuse a time just after a pause, and refuses every time of a leader whose peers are all over 150 ms away, one way. A refusal names the nearest times that are accepted.
- `restore --until` refuses a time if it would leave out a commit that is dated well before it, as after [a leap during a cut](../bugs/clocks/clock-leap-cut-until.md).
- A wrong clock at a backup's first checkpoint no longer [makes `restore --until` refuse every time, or accept too early a one](../bugs/clocks/clock-backup-period.md).
- After a wrong clock and a restart of every node, new history [is no longer deleted early](../bugs/clocks/clock-redate-restart.md).
- A leader that was suspended with all its clocks stopped [serves no expired key, and dates no commit too early](../bugs/clocks/clock-stopped-read.md). `TTL`, `RENAME` and `COPY` take one more round trip. So does a request that is coordinated on its leader's node, if it meets a key with a lifetime or is recorded in history.
- `--since` [misses no commit](../bugs/clocks/clock-spell-restart.md) when every node restarts soon after two clocks differed.
- `tallyport recover` says that its times are [readings of the logical clock](../bugs/recovery/recover-dates.md), and how far that is from the wall time.
- Two nodes of a shard that move to new addresses together [wait for `trust-disk`](../bugs/old-disks/old-machines-return.md), since the files that they left behind could serve an old state. Nodes that move one at a time do not.
- [So do two that keep their addresses](../bugs/old-disks/old-machines-same-address.md), if their files are copies, or if `/etc/machine-id` or [the hardware](../bugs/old-disks/cloned-machine-id.md) differs. That includes a whole cluster that is restored from copies at its old addresses. **A machine's ID must outlive its reboots,** or a power cut needs `trust-disk`.
- A disk from before its node last moved or rebooted [counts as known to be old](../bugs/old-disks/old-machines-in-turn.md) once a peer says so. The leftovers of two nodes that had moved in turn could vouch for each other, and lose acknowledged writes.
- Such a disk [is told so by whoever asks it](../bugs/old-disks/unaware-witness.md). For a moment after a reboot, it could still vouch for a second old disk.
- `--prefer-availability` [stops trusting a rebooted disk](../bugs/old-disks/preferred-leftover.md) that a peer says has been superseded.
- Two nodes that reboot together [take part again although the link between them is slow](../bugs/old-disks/outrun-claim.md). If it took some 50 ms longer than the way round by the third, their shards never served. The format between nodes is now 14.
- A node that is killed just as its disk is trusted [no longer takes that disk for old](../bugs/old-disks/unrecorded-trust.md).
- `tallyport recover` [works on a shard that has been moved more than 4,095 times](../bugs/recovery/late-generation.md).
- The files that one node left behind [can no longer let another node's old disk elect a leader](../bugs/old-disks/leftover-lowers-log.md) that lacks acknowledged writes.
- Two rebooted nodes with a slow link between them [no longer wait for ever](../bugs/old-disks/announced-claim.md) if the third restarts meanwhile.
- In a cluster of 16 nodes or more, a cloned node and its original [can no longer give the shard map two leaders](../bugs/old-disks/clone-among-five.md). A voter of the map that reboots now waits for all four others, or for a dead one to be replaced.
- A node that is cloned while one of its shards is changing members [no longer loses commits](../bugs/old-disks/clone-beside-promotion.md) that its original goes on to make.
- A shard whose leader loses power just after another of its nodes has moved [no longer waits for entries that no disk has](../bugs/old-disks/moved-demands-unwritten.md).
- A node that is cloned while it runs [can no longer lose a write](../bugs/old-disks/commit-between-grants.md) that its original accepted while the clone was starting.
- `status` [names a disk that is known to be old](../bugs/old-disks/advice-after-restart.md) last, even after a restart, and says that it is old. `--prefer-availability` [no longer trusts one](../bugs/old-disks/preferred-old-disk.md).
- After `trust-disk`, the shard map's version leaps, and a node [keeps a map that was lost](../bugs/recovery/lost-map-replaced.md) until it has been merged. Deleted users could come back, and a shard could [lose the replicas from which it had gone on](../bugs/recovery/merge-drops-voters.md).
- After `trust-disk`, no acknowledged write is deleted because of [an earlier trust](../bugs/old-disks/fork-from-older-copy.md) or [a map that `recover` imposes](../bugs/recovery/listing-drops-voters.md). No deleted user returns because of [a second trust](../bugs/access/users-after-two-trusts.md) or [the lost history's planner](../bugs/recovery/lost-planner-merges.md).
- After `trust-disk` on old disks of a shard that had moved, the writes that they acknowledged [are kept as `DIVERGED`](../bugs/old-disks/trusted-after-move.md), where they were deleted. A returning node is no longer [shut out after two earlier trusts](../bugs/old-disks/leaps-outrun-time.md).
- Writes that are acknowledged after `trust-disk` on older copies no longer [give way to a history that had a trust of its own](../bugs/old-disks/second-leap.md) a minute before. Terms and map versions are 16 times as large after a trust or a recovery.
- After `trust-disk` on a disk that is known to be old, a node that was killed [keeps its last entries](../bugs/old-disks/killed-at-once.md) and says `DIVERGED`. It does so [after a copy of the files was trusted](../bugs/old-disks/killed-and-rebooted.md) too.
- A node that returns with [a shard map that the cluster has lost](../bugs/recovery/newer-map-returns.md) no longer stops repairs and changes to the users.
- A paused node [cannot erase the mark](../bugs/old-disks/paused-original.md) that its copy left, and a salvage [without `WITNESS`](../bugs/recovery/salvage-without-witness.md) doubts every replica.
- A directory that a node has left for another on the same machine [knows that it is old](../bugs/old-disks/originals-return.md). Two of them no longer serve stale reads when they are started again.
- Of two clocks that differ, [neither is believed](../bugs/clocks/clock-lone-memory.md) until a third is back, whatever either node remembers. Meanwhile lifetimes are refused, and keys may expire late.
- A crowd of requests for long strings [still commits some](../bugs/memory/guard-crowd.md) when they do not fit in memory.
- Transactions that compare and add to several hot keys no longer abort each other so often that the backlog of a stall grows for ever.
- A node that had been suspended with all its clocks stopped could give a key too short a lifetime. A write that sets an expiry now waits one round trip for another node to confirm the time.
- Open blocks, `ARCHIVE` orders, connections that never log in, many `KEYS` or `SCAN`s at once, and guards on long strings could each take a node far beyond `--memory`. The first three needed no rights.
- A cluster no longer keeps a limited network full with its own pings, dials and tests of bandwidth after an outage or a surge. That was shown on 48 nodes, and 1,000 have not been tried again.
- A node that loses hundreds of links at once [relays around them all](../bugs/cluster/many-broken-links.md) within 5 seconds.
- A broken link is relayed around in time although hundreds of peers have just died, and the search for a relay [goes through every node](../bugs/cluster/many-broken-links.md), where it stopped at 32.
- Races for hot keys among many coordinators [no longer collapse](../bugs/load/unanswered-racers.md) in a surge. While a key is [overloaded](../bugs/load/starved-in-line.md), newer transactions that overwrite it may go before older ones.
- A flood of messages from links that had been congested no longer makes a reply late.
- A node that is well again, however recently, no longer [keeps another from being found slow](../bugs/cluster/second-slow-node.md), unless it [has lately made way three times](../bugs/cluster/circling-leaders.md).
- New certificates are accepted by a node whose clock is behind, however far.
- A node that was paused no longer runs the end of an abandoned backlog, however large or slow it is, with or without TLS. It no longer hangs up on such a client, or refuses writes with IDs. A stream of writes without IDs that never waits is refused until it stops for a moment or connects again.
- A node that was paused no longer runs an abandoned backlog that comes through a proxy that ends TLS. In return, a busy shared connection that is never quiet has its writes without IDs refused after a pause, [until it connects again](../../docs/clients.md#after-a-node-has-stood-still).
- Callers that share a connection and wait for their replies can write again soon after a pause, however many idle connections their node has.
- A link that loses only large packets is relayed around, and `status` lists it as broken.
- A read no longer hangs a node whose disk has stalled. RocksDB's errors go to the node's log, and there is no `engine/LOG`.
- A node that has failed now ends even if nobody reads its log.
- A shared connection's refusals end when it has caught up, and a slow node stops throttling a key when the contention has ended.
- Waits no longer add up behind large commands, or for `LOCATE`, `TALLYPORT` and changes to the users. A node that many connections send bursts to reads only what it can answer in time.
- A shard that has been silent for less than 1.7 seconds causes `OVERLOADED`, and not `UNAVAILABLE`. Writes for a leader with long turns are refused sooner, so that fewer end as `UNKNOWN`.
- Commands for a lost shard no longer get the other callers of a shared connection answered `OVERLOADED`.
- Pipelined commands without IDs share a transaction only within one shard, so a lost shard no longer holds keys on the others. A short ordered pipeline of writes to scattered keys is now far slower: [load data in another way](../../docs/reference/commands.md#pipelines-many-callers-on-one-connection).
- A long pipeline's transactions still span shards, but [a shard drops its part](../bugs/transactions/long-hostage.md) rather than hold those keys for a lost one. They take a third round, and one that gets `UNKNOWN` may have run only some of its commands.
- A shard drops such a part only when somebody waits for it, and [never for a stall of a disk that it shares with the anchor](../bugs/connections/pipeline-gap.md). A batch with [no time for its third round](../bugs/transactions/third-round-unknown.md) is not left in doubt.
- `tallyport recover` no longer lists a write only as aborted when [a retry has made it](../bugs/recovery/recover-hides-retry.md), even if [the first attempt is still open](../bugs/recovery/recover-open-beside-retry.md), on a healthy shard or [on a survivor](../bugs/recovery/recover-survivors-retry.md).
- A node whose log files come from different moments, as when an old copy is put over them, reports damage and heals. It used to abort at every start.
- `tallyport salvage` says how many synced writes are missing from the log's end, and when it cannot tell what a shard has lost. It no longer gives up when one copy of the node's shard map is damaged.
- After `trust-disk` on an old disk, the node that has the lost writes now keeps them and says `DIVERGED` even if it was killed, would be sent a snapshot, or has been replaced.
- A survivor that is put back to a copy from before `tallyport recover` no longer carries out that recovery again.
- A node finds that it was rolled back even if the old copy is started in another directory.
- The original of a moved node, if it is started again beside it, no longer keeps its name and some of its traffic for good.
- A node that the cluster has proved old no longer vouches for another that has rebooted, which then waits for the right disk or for `tallyport trust-disk`.
- Two nodes that were put back to older disks no longer vouch for each other if either can tell. They wait for `tallyport trust-disk`. The formats on disk and between nodes are now 8 and 12.
- A block no longer uses up its ID when its `WATCH` is malformed or forbidden, or when a command such as `SET ... EX` or `RENAME` names a key that is too long.
- A node that was paused or stalled could run a write long after its client had given up, over a newer value. Writes that waited for it meanwhile are now answered `OVERLOADED`.
- A lifetime that overflows, or a `SETRANGE` or `SETBIT` beyond 1 MiB, no longer uses up its block's ID.
- On the cluster-mode port, `MOVED` could make a client repeat a pipelined write, or let a write overtake a read. Now only a node that is cut off answers `MOVED`, which never follows such a write. What is on its way behind it gets `UNAVAILABLE`, and the connection then ends, though never in the middle of a block. Have stock clients refresh their maps periodically, or they may not use a node that has come back.
- A redirected connection stays open for 2 seconds after its `MOVED` has been sent, even if its node is paused meanwhile, so the write behind it is refused and not lost.
- `MOVED` [no longer follows a read and a later write](../bugs/connections/read-before-moved.md), unless the connection is `UNORDERED`. A client that resent its pipeline could have the read see that write. This holds [even if the read was refused](../bugs/connections/refused-read-before-moved.md).
- `MOVED` no longer follows [a write without an ID that was refused](../bugs/connections/refused-write-before-moved.md), or a command that was dropped for want of memory.
- `MOVED` [no longer follows a change to a setting or a user](../bugs/connections/moved-after-setting.md) on the same connection, which a client might have repeated.
- A healthy node no longer refuses the first writes of a client whose TLS handshake was slow.
- A block that popped from a set of over 1,024 members, and then renamed, copied or stored it, could duplicate one member and lose another.
- A leap of both of a node's clocks expires no key, and `--until` misses no trade from before an outage or because one of two clocks is a second fast.
- One wrong wall clock no longer expires keys, retires outcomes, erases history, or hides commits from `--since` and `--until`. Nodes go by [a majority of clocks](../../docs/guarantees.md#assumed), and one that has no second opinion answers `UNAVAILABLE` to `SET EX`, `EXPIRE` and `TTL`.
- One `ARCHIVE` order with an absurd timestamp could leave a cluster unable to read its own data. Such orders and messages are refused.
- One large transaction could make a shard give up all of its history, and end a continuous backup.
- After a failover, a snapshot could show a write without one that was acknowledged before it began. A new leader now waits for up to half a second instead.
- `tallyport changes --since` could skip transactions with no error, after a recovery or when history had begun on some shards first.
- Many writes that changed nothing could make a key's history too slow to read, and its readers then held up the feed.
- A transaction with many old values could stop every consumer of the feed, and take a node beyond `--memory`.
- So could the deletion of many hashes at once. A hash with a long name could make a page of history too large to be sent.
- Large hashes that kept expiring, whether or not they were read, could keep any snapshot or backup from beginning.
- A reply to `CHANGES` has `next` equal to `head` once the consumer has caught up.
- A moved, cloned or rolled-back disk could form a second majority across a partition, and acknowledged writes were then lost.
- `tallyport recover` could list a write as not applied and then apply it, or list a transaction as completed and then abort its part.
- A transaction whose anchor lost its majority could block its keys on healthy shards, although its coordinator was running and knew the outcome.
- So could a transaction that had its answer, if its coordinator was lost too, although its ID's shard was healthy. A transaction that is anchored away from its ID, as one with a hot key is, now takes a third round, and gets `UNKNOWN` if its ID's shard is lost just then.
- A request could get `UNKNOWN` with no fault, if the shard of its ID changed leaders just at its deadline.
- A worker could spin while a snapshot was beginning, if many requests were waiting for an overdue key.
- Pipelined `HINCRBY`s on a hot counter could return the same serial number twice.
- One failing request with tens of thousands of keys could make a worker spin for ever.
- A write that had only waited in a queue could be answered `UNKNOWN`. It now gets `OVERLOADED`.
- Wound-wait could miss a deadlock among transactions that share counters.
- Three seconds without disk space could stop a node's storage engine until the node was killed.
- A leader could fill its own disk with the log that it kept for a slow follower.
- A move that had been called off could be carried out after all, and a voter's data was then deleted. No replica is now deleted until its own shard has committed that it does not vote. The formats on disk and between nodes are now 8 and 12.
- A new replica that failed while it was being filled could keep its shard short of a replica for good.
- A follower on a full disk could delete its rows for a copy that it never fetched, so that one more failure stopped its shard.
- A node that had given up its last replica could take its sound files for damaged at its next start.
- A `DAMAGED` node went on leading shards, so copying them read its bad blocks, and could stop shards that needed its vote. It now hands over its leaderships.
- One crash after `tallyport recover` could leave the shard map, or a shard that had been started again empty, without a leader for good.
- A survivor that was put back to a copy from before `tallyport recover` could carry the recovery out again, if a peer gave it an old shard map, and then answer without later commits. The formats on disk and between nodes are now 9 and 13.
- `tallyport recover` no longer waits for ever if a survivor has stopped as old, is found damaged or reboots.
- `tallyport recover` waited for ever if the shard map had put a new replica on a node that keeps a diverged one.
- `tallyport recover` could call a whole transaction [half applied](../bugs/recovery/recover-revived-attempt.md), and the shard of a transaction's ID could [contradict its listing](../bugs/recovery/recover-record-copies.md).
- `tallyport recover` could [leave out a half-applied transaction](../bugs/recovery/recover-revived-refusal.md) whose refusal or [abort](../bugs/recovery/recover-revived-abort.md) its survivor had logged and never committed. Such an abort is now listed even if [its anchor has trimmed the commit](../bugs/recovery/recover-trimmed-abort.md). It could also call a whole retry half applied if another shard had anchored it. The formats on disk and between nodes are now 10 and 14.
- `tallyport recover` could [list an aborted transaction as half applied](../bugs/recovery/recover-borrowed-write.md), if another had written one of its keys in the same entry of the log.
- `tallyport recover` could [leave out a transaction that its survivor half revived](../bugs/recovery/recover-revived-deletion.md), if the other parts were only deletions or edits.
- `tallyport recover` could [list a write as not applied](../bugs/recovery/recover-remembered-commit.md) although its coordinator remembered the commit, and then had it applied.
- `tallyport recover` could [mix up two transactions](../bugs/recovery/recover-same-timestamp.md) that had the same timestamp. The log now takes 21 more bytes for each participant of a transaction.
- `tallyport recover` could [drop a survivor's part of a transaction](../bugs/recovery/recover-forgetful-anchor.md) whose coordinator remembered the commit, if its anchor was rebuilt too.
- `tallyport recover` gives a retried transaction [a definite fate only with proof](../bugs/recovery/recover-unproved-fate.md), and otherwise lists it as in doubt.
- `tallyport recover` could [list a write as not applied](../bugs/recovery/recover-unproved-denial.md) that a retry or a resend had made. Unless the log rules that out, it now says `applied only if it was retried or resent`, or `maybe_repeated` in JSON. The format between nodes is 15.
- `tallyport recover` could [list a resend's writes as not applied](../bugs/recovery/recover-denies-first-send.md) although its first send had made them. Only the shard that holds the ID now says `not applied`. Any other says `applied only if it was also sent earlier`, or `maybe_sent_before` in JSON.
- `tallyport recover` says that its listing may be incomplete if [an older build's log entry](../bugs/recovery/recover-unmarked-entries.md) does not show whether an add was applied. It says `perhaps` of a write there that may be another transaction's.
- A second `tallyport recover` could [call a transaction half applied](../bugs/recovery/recover-forgotten-revival.md) that the first had made whole, or [leave out its retry](../bugs/recovery/recover-known-retry.md).
- With `--prefer-availability`, or after `trust-disk`, a new replica could [depose its shard's leader](../bugs/old-disks/trusted-newcomer.md), so that requests got `UNKNOWN` with no fault.
- A bulk load to several shards of slow disks [got `UNKNOWN` with no fault](../bugs/load/unknown-on-shared-disks.md), which is now rarer. A leader no longer hands over to a disk that is as slow as its own.
- `RENAME`, `COPY`, `SMOVE` and the `STORE` commands could [starve on a source that is written all the time](../bugs/load/starved-rename.md). They now delay its writers briefly instead.
- `RENAME` and `COPY` also [starved beside writers that read first](../bugs/load/starved-by-movers.md), such as `SMOVE`.
- A large write could be [held back for such a command until it got `OVERLOADED`](../bugs/load/held-back-too-long.md).
- In a long surge of races among hundreds of coordinators, [checks of guards could saturate a shard](../bugs/access/flood-of-checks.md), so that little committed and replies came late.
- Pipelined reads for healthy shards could [get `OVERLOADED` beside reads for a lost one](../bugs/load/shared-overload.md).
- A stalled disk could make the listing of `tallyport recover` leave out a half-applied transaction, or deny a write that was then applied.
- A stalled coordinator could apply a write that `tallyport recover` had listed as not applied, or leave one half applied and unlisted. The listing now takes 2.6 seconds longer.
- Bursts of large writes could keep a slow disk from being noticed within 5 seconds.
- A node whose wall clock was behind, and which had just lost touch with the others, could start a lifetime up to a fifth of a second early.
- A machine with a wrong clock that came back with an empty disk could [outvote a right clock](../bugs/clocks/clock-votes-twice.md), and so have keys expire early.
- A node whose standard error nobody read stopped taking connections, and ignored SIGTERM. It now drops lines beyond 4,096, and later says how many.
- On a disk that had frozen, one `INFO` could hang a worker, and the node stopped taking connections. The disk's figures in `INFO` and the metrics are now up to a quarter of a second old.
- A recovered cluster was called healthy while it had only one copy of its shards.

## Security

- A user who had just been revoked [could still read history or turn it off](../bugs/access/revoked-between-workers.md), through a node with several workers.
- Idle connections, even from strangers, could take the file descriptors that the disk needed, and so end the node. Clients now get only what is left, and idle ones are closed when the node runs short.
- Every user of the machine could read a node's files and backups. They are now private to their owner, and a node closes its `--dir` to others as it starts.
- A password that had been used once could be guessed without the slow hash, thousands of times a second. Each address may now miss the cache of passwords only 200 times a second.
- The console and `/metrics` ignored `--require-client-certs`. An open node's console answered to any `Host`, so a web site could read it through a visitor's browser.
- A user who could only write a counter could find its value, from which `ADD` overflowed. `ADD` and `HADD` now need the right to read too, and so do the commands `HSET`, `HSETNX`, `HDEL`, `SADD` and `SREM`, whose replies say what was there.
- The first admin password, after it had been replaced, could make a lasting admin through a node that was joining. So could a deleted admin, through a node that had been paused.
- A deleted user could go on writing through a node whose disk had stalled, or that could reach neither the shard map's group nor its `--join`. A change to the users is now acknowledged only once it holds on every shard, and answers `UNKNOWN` while a shard has no majority. The format between nodes is now 12.
- A deleted admin could run `tallyport trust-disk` on a node that had just been paused or restarted. That node now asks the others first, which takes a second if one is missing.
- One command with names that were chosen to collide could end any node, even from a user with no rights. Each process now seeds its hash tables in secret.
- One `HSCAN`, `SSCAN` or `SCAN` of names that were chosen to share a cursor could take a node far past `--memory`. Such a cursor now gets an error.
- Connections that had not logged in could take the memory that large requests need, and so stop every large write.
- A client that asked for a long line of history while its node stood still [could end that node](../bugs/connections/stream-after-pause.md).
- A user with no rights could take a node far past `--memory` with [logins under long names](../bugs/memory/long-user-names.md).
- Blocks of `COPY` or the like [could take a node far past](../bugs/memory/copies-in-blocks.md) `--memory` with what they had read.
- Large blocks that [waited for a lost shard](../bugs/memory/waiting-blocks.md) could take a node far past `--memory`.
- An admin's [large `ACL` commands](../bugs/memory/waiting-edits.md) could take a node far past `--memory` while the shard map's group was down.
- A user with many key patterns could take a node far past `--memory` [by opening connections](../bugs/memory/patterns-for-each.md).
- The console's [pages of history](../bugs/history/console-history-memory.md) could take a node far past `--memory`. It now refuses a page of more than 12 MiB.
- [Idle connections](../bugs/access/idle-users.md) could take a node past `--memory`. A secure node now takes one client for each 32 KiB of it, and an open node one for each 8 KiB.
- Requests with [long guards or members](../bugs/memory/unweighed-requests.md) could take a node far past `--memory` while they waited for a lost shard.
- Thousands of [copies of one `TXN`](../bugs/memory/replies-to-copies.md) could take a node far past `--memory` with their replies.
- So could [copies of a `TXN` with many reads](../bugs/memory/copies-of-wide-txn.md), while its shard was stalled.
- [Small requests that waited](../bugs/memory/small-requests-wait.md) for lost shards could take a node with little memory for each worker past `--memory`. Such a worker now keeps fewer.
- One block that [removed many members and then listed the set](../bugs/memory/removed-members.md) again and again could stall a leader for many seconds.
- [Open blocks](../bugs/memory/open-blocks.md) of commands with many short words could take a node past `--memory`.
- A block that drew again and again from [a set of long members](../bugs/memory/long-members.md) could stall a leader for over a second.
- A user who could only read one large set or hash could end its leader, by [asking for absent members and then scanning it](../bugs/memory/absent-members.md).
- One connection to the peer port could take a node far past `--memory` with a message that it never finished.
