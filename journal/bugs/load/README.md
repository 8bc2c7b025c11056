# Bugs in overload, hot keys and large requests

| bug | |
|---|---|
| [bench-refuses-market](bench-refuses-market.md) | `scripts/bench market` now runs. |
| [block-of-slow-scripts-ends-nodes](block-of-slow-scripts-ends-nodes.md) | Thousands of scripts that each kept within the limit on CPU time held a worker until its watchdog ended the node. |
| [collections-hold-worker](collections-hold-worker.md) | With many scripts compiled, a crowd of scripts that each made a long string kept a worker from answering anything else. |
| [counting-block](counting-block.md) | `DBSIZE` and `RANDOMKEY` added steps to a block that no limit counted, and they are now held to the same limits as `KEYS`. |
| [deadlocked-trades](deadlocked-trades.md) | Trades that read back counters locked them in two orders, and some waited until their deadlines, which the audit saw near a SIGTERM. |
| [draws-end-nodes](draws-end-nodes.md) | A block of `ZRANDMEMBER key -1000000` held each leader in turn until its watchdog ended it, because draws were made before anything counted them. |
| [dropped-reads-keep-coming](dropped-reads-keep-coming.md) | Reads that a swamped worker dropped did not narrow any window, and the crowd of them made answers miss the 3 seconds. |
| [due-jobs-never-move](due-jobs-never-move.md) | A script of 1,200 commands that published got `OVERLOADED` on every try, from an idle cluster. |
| [fetch-waits-for-purge](fetch-waits-for-purge.md) | No entry could be read back during a purge, which can take seconds, so bulk loads got `UNKNOWN` with no fault, and reads now go on beside it. |
| [few-waits-are-too-many](few-waits-are-too-many.md) | A script of 17 commands that did a third of the allowed work got the error for chains of 150. |
| [first-tries-swamp-order-book](first-tries-swamp-order-book.md) | This bug is open: thousands of scripts that make many dependent reads from one key bring it almost to a stop. |
| [guess-waits-for-lost-shard](guess-waits-for-lost-shard.md) | A script on healthy shards was refused because a branch that it never took named a lost one. |
| [held-back-too-long](held-back-too-long.md) | A large write to a reserved key could get `OVERLOADED` from an idle shard. |
| [hot-key-stalls](hot-key-stalls.md) | Transactions on several hot keys stalled, by deadlocks through cold keys, ranks that coordinators disagreed on, and a `Resolve` lost in a transfer. |
| [huge-reads-shut-each-other-out](huge-reads-shut-each-other-out.md) | Each worker took a different huge read, so none was completed, and now each takes the oldest next. |
| [late-beside-giants](late-beside-giants.md) | Beside twelve clients that wrote hashes of 120,000 fields, replies took up to 4.6 seconds with no fault, and on very scarce cores some still take more than 3. |
| [listing-script-starves](listing-script-starves.md) | No reservation held back a new key, so a script that called `KEYS` and wrote got `OVERLOADED`. |
| [load-starves-split](load-starves-split.md) | This bug is open: a split does not end while megabytes of writes to its upper half are always in flight. |
| [log-queue-gaps](log-queue-gaps.md) | The [fix for bulk loads](unknown-in-bulk-load.md) let small writes shut out larger ones, did not see the bytes of fields and members, and took a wait for a lock for a slow disk. |
| [long-operators-end-nodes](long-operators-end-nodes.md) | A script with no loop and no call ended two nodes by adding a string of a million digits to itself. |
| [market-large-order-overloaded](market-large-order-overloaded.md) | This bug is open: a script that is too costly for its leader, and too slow in its session, gets `OVERLOADED` for ever, though its words name the limit. |
| [order-book-collapses](order-book-collapses.md) | A thousand scripts spent the processors on reads that could lead to no commit. |
| [order-of-locks-turns-round](order-of-locks-turns-round.md) | In a surge of races, two hot keys lost a third of their commits to the order of locks, and most losers were refused. Among hundreds of coordinators many still are. |
| [outbox-slows-popular-seller](outbox-slows-popular-seller.md) | Appends made their list hot, which moved the anchor of every sale away from the member that needed it. |
| [overload-never-ends](overload-never-ends.md) | After two seconds of overload, a connection had 97% of its later pipelines refused, for good. |
| [refused-near-sigterm](refused-near-sigterm.md) | This bug is open: on a starved machine, a pipeline of writes to hot keys can get `OVERLOADED` while another node stops, which the audit counts against P65. |
| [refusing-script-livelocks](refusing-script-livelocks.md) | A failed attempt gave up its reservations before the read that had to prove its failure. |
| [scores-spelled-slowly](scores-spelled-slowly.md) | A block of `ZRANGE WITHSCORES` spent seconds on printing scores before its reply was found too large. |
| [script-deadlocks-with-trades](script-deadlocks-with-trades.md) | A script's reservation held back a trade on one shard, while the script waited for that trade's intent on another. |
| [script-lifts-blocks-limits](script-lifts-blocks-limits.md) | The trials that find rows or run scripts went through every step of a request, however much those returned. |
| [scripted-drop-livelocks](scripted-drop-livelocks.md) | Under a crowd, each turn of a hot key went to a script that had no time left to use it. |
| [shared-overload](shared-overload.md) | While a shard was lost, reads for healthy shards could get `OVERLOADED` because they shared a batch with a read that had queued for the lost one. |
| [slow-command-starves](slow-command-starves.md) | This bug is open: a command that needs over half a second from its read to its commit gets `OVERLOADED` from a healthy shard, if its source is written all the time. |
| [starved-by-movers](starved-by-movers.md) | A command that reads first got `OVERLOADED` from a healthy shard, if the writers of its source also read first. |
| [starved-coordinator](starved-coordinator.md) | With no fault, one node's callers got a small share of the commits on two hot keys. |
| [starved-in-line](starved-in-line.md) | A key that could serve all of its clients in under a second refused some of them with `OVERLOADED`, because of a rule that was meant for overload. |
| [starved-rename](starved-rename.md) | A command that reads before it writes got `OVERLOADED` from a healthy shard, if its source was written once in each round trip. |
| [throttled-by-one-wait](throttled-by-one-wait.md) | This bug is open: on a node that is called slow, four writes that wait for a lock get further writes of that key refused for a few seconds. One waiter used to be enough. |
| [throttled-key](throttled-key.md) | A slow node refused most writes to a key that had once been contended, for as long as anybody wrote it. |
| [trades-both-ways-deadlock](trades-both-ways-deadlock.md) | A guarded overwrite was locked against the order, so trades in both directions deadlocked for half a second at a time. |
| [txn-of-scripts-ends-node](txn-of-scripts-ends-node.md) | A request could have any number of large scripts compiled in one turn, several times over. |
| [unanswered-racers](unanswered-racers.md) | With 240 coordinators, a surge of races for hot keys fell to a hundredth of its rate of final answers; that livelock is fixed, but its seed still fails for its latency. The rule that refused exclusive holders has since given way to the leader's line. |
| [unavailable-beside-giants](unavailable-beside-giants.md) | Beside huge `HSET`s, requests got `UNAVAILABLE` and `UNKNOWN` with no fault, and on starved cores some still do. |
| [unbounded-turn](unbounded-turn.md) | A turn took every message that had arrived, so links that cleared after congestion could make a reply miss the 3 seconds. |
| [unknown-in-bulk-load](unknown-in-bulk-load.md) | On saturated disks a leader logged more than it could commit in time, so writes got `UNKNOWN` although nothing had failed. |
| [unknown-on-shared-disks](unknown-on-shared-disks.md) | This bug is open again: where several shards share a saturated disk, a few large writes can still get `UNKNOWN` or `UNAVAILABLE` although nothing has failed. |
| [untraced-leads](untraced-leads.md) | Independent models saw these while they tested the fixes to scripts, on a busy machine, and none has a known cause or a script of its own. |
| [wound-thrashing](wound-thrashing.md) | Transactions on several hot keys aborted each other with no deadlock, so after a stall the cluster served fewer than it was offered and never recovered. |
| [two-surges-near-limits](two-surges-near-limits.md) | Two overload seeds missed their limits, because refusals counted as pressure and because adders held a key that others read. |
| [hot-by-retries](hot-by-retries.md) | After many leaders have moved, a transaction's own retries made its keys count as hot. |
