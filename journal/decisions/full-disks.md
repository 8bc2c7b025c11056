# Curing full disks

**Conclusion.** A cluster whose disks are full refuses writes that add data, and goes on serving reads and deletes. Deleting keys or adding nodes cures it without a restart.
Deletes [wait while a disk has yet to free earlier ones](../bugs/storage/deletes-eat-the-reserve.md). This was measured only on disks of a few hundred MiB.

A cluster whose disks had filled with its own data could not be cured from inside. `DEL` was refused like any write. Adding three roomy nodes to three full ones
left 3 of 6 shards refusing writes, because the planner evened out replica counts and stopped, and it would as readily have moved a replica to a full node.

## The design

- **Deletes pass.** A shard, and the coordinator before it, refuses only steps that may add data. Deletes with an ID pass too, [within an allowance](#deletes-with-ids).
- **Deleted rows are compacted at once** ([`reclaim.rs`](../../shell/storage/src/engine/reclaim.rs)). RocksDB frees a row only when later writes push its tombstone down, and a full disk has no later writes.
  Blob files hold rows from the whole key space, so they are collected oldest first, as many at a time as fit.
- **The planner knows room and sizes** ([`moves.rs`](../../core/placement/src/planner/moves.rs)). RocksDB cannot say whose rows its blob files hold, so a shard's size is an estimate:
  an even share of the engine, or its share of what was written if that is more. A copy that fills its disk all the same is called off, and the shard counts as twice what was copied.
- **A full follower goes on following while half its reserve is left** ([`disk_space.rs`](../../core/replication/src/disk_space.rs)). It used to stop at once. Disks never fill at quite the same moment,
  so the first to fill would not have seen the deletes. One that falls behind anyway trades its rows for a snapshot when the leader's are smaller, [if it will have room for the copy](../bugs/storage/full-follower-wiped.md).

Refusing writes as soon as *any* replica is full would keep every follower in step, and is simpler. It was rejected without being built, because one full disk would then stop a shard that has a healthy majority.

## Measured

Three nodes with `--memory 128MiB` and six shards, each on a tmpfs of 400 MiB (`unshare --mount`, then `mount -t tmpfs -o size=400m`). They were filled with values of 200 KB until writes were refused:
*slowly* by one client that paused 4 ms between writes, *fast* by 24 clients, or by *another program* that took every free block after 200 MiB had been stored. A deletion removed a random half of the keys.
Times are from the start of the cure. Each row is one run on a very busy machine, so they are rough.

| filled | cure | every shard writes, s | healthy, s | MiB free on each, before | after |
|---|---|--:|--:|---|---|
| slowly | `DEL` and `UNLINK` | 0.8 | 0.9 | 38 to 39 | 164 to 166 |
| fast | the same | 1.4 | 1.4 | 34 to 41 | 156 to 162 |
| fast, then all restarted | the same | 8.6 | 9.3 | 22 to 38 | 112 to 151 |
| fast, with `--memory 2GiB` | the same | 1.5 | 1.6 | 25 to 33 | 147 to 155 |
| fast, with values of 300 bytes | the same, which took 16 s | 16.3 | 16.3 | 31 to 51 | 173 to 184 |
| fast | `HDEL` | 1.9 | 2.2 | 20 to 45 | 127 to 163 |
| fast | `PEXPIRE` | 3.0 | 4.0 | 25 to 36 | 111 to 162 |
| fast | `FLUSHALL` | 2.0 | 2.0 | 25 to 30 | 274 to 300 |
| by another program | `DEL` and `UNLINK` | 3.7 | 4.1 | 18 to 20 | 68 to 98 |
| fast, one disk of 300 MiB only | the same | never stopped | 17.7 | 12 | 49 |
| fast | three nodes added | 4.6 | 7.4 | 24 to 30 | 125 to 152 |
| slowly | one node added | 6.5 | 6.6 | 21 to 28 | 28 to 125 |
| by another program | three nodes added | 5.5 | 6.2 | 15 to 20 | 65 to 97 |

Nothing was measured on a large disk, where compacting every shard that had a deletion will take far longer.

## What ate the reserve

The first version passed when the disks filled slowly. Filled fast, nodes reached zero free bytes and stayed there. Listing each node's files a few times a second, beside the free space, found these.

| cause | change |
|---|---|
| Free space was checked twice a second, and the disks filled at about 100 MiB/s. | It is checked after each thirty-second of the reserve is written. |
| The write buffers and the log's budget followed `--memory`, and could be larger than a small disk's reserve. | They are fitted to the file system, and what is unflushed counts as used. |
| The shredder kept dead files open to free them gently, at times more than 100 MiB of them. | It holds none while space is scarce. |
| A compaction of level 0 cannot be done in steps. | Its size counts as used. |
| A follower's log could run ahead of its engine without limit, and all of that is written again later. This was seen in the code, and not measured apart. | It stops taking entries; see [memory-bound](memory-bound.md). |

## A wrong guess: reopening the engine

After RocksDB had really met `ENOSPC`, it sometimes repeated that error for ever, with hundreds of MiB free. We took its recovery to be unreliable, and had the node reopen its disk after 11 seconds of that
(commit "Keep a node within --memory in a bulk load, and a full disk within its reserve"). Then another program was made to take and release all the space fourteen times under load. In both runs the cluster had not recovered 50 s later, and the reopening hung as well.

The fault was ours. We retried a failed flush five times a second. Each failure keeps RocksDB's flushing thread for a second, and both its recovery and its closing wait for that thread to be idle.
Now one thread retries every 2.5 s, and the reopening is gone (commit "Let the engine resume after it runs out of space, instead of reopening it"). In three runs of the same test the cluster was healthy within 6 s of the load's end. In a fourth every shard wrote at once, but one node took 26 s to resume, for a reason that was not found.
[`no_space.rs`](../../shell/storage/tests/no_space.rs) keeps it so.

## The node that took 26 s to resume

We filled and emptied three disks of 400 MiB at random moments under load, and kept RocksDB's own log whenever a node was slow to resume. It showed one failed compaction or flush every second, long after space had returned.
They were the reclaimer's. A disk that fills makes it compact each shard in each column family, and the library does not report a manual compaction's error, so it went on through the list.
RocksDB sleeps a second after each failure, and resumes only when no such work is under way. **The delay was a second for each shard and family.** The reclaimer now waits for an empty write to succeed before each step.

| 60 rounds each, with 18 shards: seconds from the return of space to health | rounds over 8 s | the longest |
|---|--:|--:|
| before | 6 | 50.8 |
| after | 0 | 7.7 |

What is left is mostly RocksDB's own check for space, which comes every 5 s. The [40 s after a failed sync of the manifest](damaged-disks.md#tests) fits the same cause, but its log was not kept.
The race needs a flush to fail in the midst of a pass, and no test in the repository builds that moment.

## A follower that only looks up to date

So that a lagging follower does not spend its reserve on catching up, a leader leaves it behind while a majority is up to date without it. But a follower whose log has stopped is up to date for as long as nothing commits.
We found this by reading, after the *full-disk* scenario had a read refused; that run's logs could not show whether it was the cause. The leader now uses every follower after three heartbeats without a commit.

## A write that waited inside RocksDB

Three seconds without space could still stop the engine until `kill -9`, if a write was waiting for a flush when that flush failed. RocksDB's recovery waits for its queue of writers to empty,
and that writer waits for the recovery. Now no write waits in there: it is given `no_slowdown`, and on `Incomplete` we wait outside and try again. RocksDB can then no longer pace writes, so its gradual slowdown is switched off
and only its stop remains. [`no_space.rs`](../../shell/storage/tests/no_space.rs) builds that very moment on a real file system, and hung before the change.

## Deletes with IDs

A transaction with an ID used to be refused on full disks even if it only deleted, because its receipt is kept for ever. With `--require-ids`, that left no way to delete at all.

| option | verdict |
|---|---|
| Let deletes through without an ID while disks are full | It breaks the one thing that the flag promises. |
| Take every such receipt | An application's routine deletes would use up the reserve in hours, and then nothing could cure the disk. |
| Take them while half the reserve is left | When another program fills the disk, less than that is left from the start. |
| Take one only if its transaction removed something | A small key is smaller than its receipt, so that bounds nothing. |
| **A token bucket on each leader: 10,000, then one a second** | Chosen. That is ten million keys a shard at once, a cure is always possible, and the reserve lasts for days. |

"A cure is always possible" was wrong. An application that went on with its own small deletes emptied the bucket in seconds and then took each new token, and the operator's large delete
was refused for as long as that lasted. So a transaction that frees more than 1 KiB on its ID's shard, beyond its reply, now needs no token. It gives back more than its receipt takes.

## A log that was kept for a slow follower

A leader kept its log for any follower that was still moving, until its own disk was full: 570 MiB for 6 MB of keys. Cutting at the budget itself would be simplest, but a shard that takes longer to copy
than the budget takes to write could then never be copied. So the disk says how hard it is pressed ([`maintenance.rs`](../../shell/storage/src/maintenance.rs)):

| the log exceeds its budget by | it is kept for |
|---|---|
| less than the node's data | any follower that is moving |
| more, so that snapshots are cheaper | a follower that is taking a snapshot, or whose lag has reached a new low in the last 3 s |
| more than half of the disk's room | nobody |

**The first version lacked the middle row,** and kept nothing once snapshots were cheaper (commit 2923523). The simulator showed in one seed of 700 what that costs: a snapshot took 14 s, the log was trimmed past it meanwhile,
and the follower began again, for ever. What matters is not how far behind a follower is, but whether it will arrive.

## What is left

Under a fast load the log takes two or three times its budget, because trimming waits for flushes. That space is counted, so it makes a disk full sooner, but it is not given back at once.

## Saying when a disk will fill

`status` showed a disk only once it was full. Each node now fits a least-squares line to an hour of its free space, sampled every five seconds.
The room that nodes already report would have needed no new field, but it is rounded to 3%, which hides an hour's growth on any disk that has more than a day left. The log's size is added back, since a new log grows fast and then stops at its budget.
In a test, a sawtooth of compactions as tall as a quarter of an hour's growth moves the forecast by under 5%. A day's window would average the peak and the night, but would have to outlive restarts, and would notice a runaway late.
