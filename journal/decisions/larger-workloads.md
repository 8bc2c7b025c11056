# Testing with large values, restores and commands that read first

**Conclusion.** The simulator now uses large values, restores backups, and runs the commands that read before they write. The fault harness has a scenario for large hashes.
Each of these was shown to catch planted faults, and together they found five bugs.

    cargo run --profile simulation -p tallyport-simulator -- run --seeds 3000
    make faults SCENARIOS='large-hashes --rounds 5'

## The problem

An outside check removed one line of `core/shard/src/mvcc/cache.rs`, and snapshots then gave wrong totals. The shard's tests and 500 simulator seeds still
passed. The line matters only for a hash of more than 1,024 fields, in a cache that is short of room, while a snapshot is being pinned. No simulated hash
had more than four fields. Nor did the simulator restore a backup, or run the code that turns `RENAME` into steps. The fault harness never sent `ASYNC` or `PEEK`.

## The simulator

**Large keys.** A tenth of the seeds have hashes and a set of 1,300 fields, and strings of up to 1 MiB.

| option | what became of it |
|---|---|
| Make every threshold of size a tuning, and shrink it | Argued. It is cheap to run, but it reaches only the thresholds that somebody thought of. |
| Use real sizes in every seed | Argued. The checker copies a hash for each version, so fewer seeds would be run. |
| **Use real sizes in some seeds** | Built. |

**Commands that read before they write.** These clients send RESP to a real `Session`. Each request that the session makes is an ordinary call in the
history. The checker also runs a model of the command itself on the values just before the commit, and compares the reply and the values afterwards.
Replaying the steps alone cannot show that they were the wrong steps. Such commands are not yet sent with an ID.

**Restores.** After 15% of the runs the cluster is backed up and destroyed. A cluster of another shape is formed, and is filled during a storm while clients try to use it.

| option | what became of it |
|---|---|
| Compare the new cluster's rows with the backup | Argued. It would not show a count of keys or an index of expiry times that was left wrong. |
| Start a new history from the restored values | Argued. Outcomes from the old cluster would need checks of their own. |
| **Continue the same history** | Built. Every check applies unchanged. Time jumps ahead so that the new clocks start above the old. |

**Memory.** `WithinMemory` asks three things. A cluster that is left alone must bring each worker's cache within its budget exactly. A busy leader may be
at most 12 MiB over it, except while it holds a pin. A coordinator may hold only its budget of large requests. The last two are checked in the seeds with large keys.

Each fault below was planted in turn, and 500 seeds were run.

| planted fault | seeds that failed | as |
|---|--:|---|
| a hash sheds fields while a pin is being made (the line above) | 3 or more | `WholeReads` |
| `RENAME` and `COPY` lose the expiry time | 22 | `Serializable` |
| a command does not check that what it read is unchanged | 219 | `Serializable` |
| a restore leaves out the index of expiry times | 6 or more | `Recovers` |
| a restore leaves the count of keys at zero | 32 | `FreshReads` |
| a shard serves reads while it is being filled | 70 | `WholeReads` |
| old versions are kept for a second, whatever they weigh | 5 or more | `WithinMemory` |
| a coordinator accepts any number of large requests | 11 or more | `WithinMemory` |

Two guesses were wrong. The first check of a busy leader's cache could not fail: with the limit on old versions removed, all 500 seeds passed, because no
workload overwrote enough. A drill now overwrites 20 MiB. And the check of requests counted those whose refusal had yet to leave at the end of a turn, and so
failed two seeds of a right system. Those two seeds are subtracted from four of the figures above.

## The fault harness

The steady load now also sends batches of 2 to 19 transactions and reads with `ASYNC`, and asks `PEEK` between tries. `PEEK` must not miss an outcome that was
heard before, and must not fence an ID. With `PEEK` made to fence, *partitions* broke `TrueReasons` 43 times. With the numbers of two `ASYNC` replies swapped, the run
failed too, though by a panic in a check that expected a count and got none. That check now reports it.

The *large-hashes* scenario gives each node 16 MiB. Four writers each own four hashes and two sets of up to 2,000 fields, and a string. Every write also adds one to a
version key, and goes into a journal before it is sent. A reader reads the version with some keys, in a block or a pinned snapshot, and replays the journal that far on
a model of Redis. So every reply has exactly one right answer. Nodes are paused, killed, stopped and wiped, and at the end a backup is restored into a new cluster and read again.
One round takes about 45 seconds, and is part of `make test`. With the line of `cache.rs` removed, 47 of its 24,805 comparisons failed.

Its first run failed `MajorityServes`. All five nodes said at once that the disk was full, because other work had nearly filled the test machine's, and they
refused writes as they should. The scenario was not changed, and was run on a file system with room.

## What they found

These are in [bugs.md](../bugs/simulator/first-seeds.md): an idle leader that kept its cache, and a block that failed on steps that were out of date. The new workloads also moved every seed,
which exposed a map that was saved too late, a missed call to campaign, and a damaged newcomer that was deleted too soon.
