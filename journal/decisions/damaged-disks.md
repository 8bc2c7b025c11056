# A node never deletes data on its own judgment

**Conclusion.** A node never deletes data because of a fault that only it has seen.
It keeps bad files until every shard has a live majority without them, then sets them aside, and deletes them once the cluster is whole.
The section on `chown` describes a mechanism that [evidence outside the directory](old-disks.md) has replaced.

## The problem

A node that found its disk damaged or old erased it, and rejoined as a new member. Its only guard was that `--join` named some other address. That is
right if faults are independent, and they are not. An outside review lost whole clusters to one second of failing syncs and to one missing 16-byte file
on each node, and lost the last copy to one flipped bit. Any error that was not on a short list counted as damage. The simulator missed all of this,
because it harmed only one disk at a time.

## What happens now

| the node finds | it does |
|---|---|
| an error that is not a failed check of stored bytes | It exits and keeps its files. See [failed-syncs](failed-syncs.md). |
| one replica damaged | It stops that replica and keeps its data. |
| the engine damaged, or a replica old | It starts again with compaction off, and runs the replicas that are sound. |
| nothing usable | It runs on a temporary empty disk, under a temporary name, only to ask the others. |

In the last two cases it asks every second for a status request. When every group has a leader and a caught-up majority on nodes that report no damage, it moves
its files to `quarantine/` and rejoins as a new node. It deletes them when the cluster is healthy. None of these states is stored, so a restart tries the files afresh.

## Options

These were argued, and only the last was built.

| option | verdict |
|---|---|
| Exit, and wait for an operator. | Safe, but one bad disk among healthy peers must heal with no operator step. |
| Set the files aside at once, and rejoin. | Nothing is deleted, but a fault on two nodes turns both into new members, and an operator must put their files back by hand. |
| Erase once a majority answers. | That majority may have damage that nothing has read yet. Copying from it is what reads it. |
| **Ask first, set aside on a majority's word, and delete when all is rebuilt.** | A fault on several nodes moves nothing. It needs room for two copies for a while, so a disk that lacks the room deletes on the majority's word. |

At first "lacks the room" meant that the disk was full. But the planner sends no replica that would fill a disk, so on disks that were 58% used the node never became full, never became whole,
and waited for ever. Each rule was right alone. We considered having the node work out from the status request that it was stuck, and rejected it, since its sums would have to agree with the planner's, and where they
did not, the wait would be back. Instead the planner, which is the one that declines, says `RoomNeeded` once the copies that do fit have finished. So as many shards as possible have been read in full before anything is deleted,
and the node still needs a fresh status request that shows a sound majority for every shard.

Only the files' own cluster may answer, and a set in quarantine is named for it. Otherwise a slip in `--join` would let any healthy cluster release them.

## A node that is damaged as it joins

**Before it has joined,** no cluster can speak for its files, so it waited for an operator. Letting any cluster in `--join` release them would undo the rule above. Instead a new directory has a marker file,
which is removed and synced before the first write to the log. Bad files that still have it are discarded. The witness alone could not prove this, since it is not synced.

**While it is being filled by a cluster of one,** things were worse. Small groups, the map's among them, made it their second voter at once, and a group of two stops when either fails.
So a bad disk in the new node stopped the old one. Our first fix only withdrew a failed learner, and passed its test only because every copy there took equally long.

| option | verdict |
|---|---|
| Shrink the group by force when the other node says that its files are unusable. | That is `recover` without an operator. If the two nodes say so in turn, it loses commits. |
| Make no second copy until there is a third node. | After a recovery, a second copy is the most urgent thing there is. |
| **Keep the second replica a learner until every copy is complete, or a third is added.** | Built. A failed learner is withdrawn, so the node gets its majority and starts again. |

Once the learners are promoted it is a cluster of two, which tolerates no failure.

## Every path that deletes data

| path | whose judgment |
|---|---|
| a directory without `IDENTITY` was cleared | It was the node's own. Now there are two copies of that file, and a directory is cleared only if `IDENTITY.draft` shows that it never served. |
| bad files that never held anything are discarded | The node's own, on the proof of the marker above. |
| a damaged or old directory was erased | It was the node's own, or one leader's. Now it is a status request's, as above. |
| a damaged replica was dropped at once | It was the node's own. Now it stays until the map drops it. The planner replaces it on the same node only after its leader has noticed its silence and still has a sound majority. |
| raft-engine cut its log at the first bad write | It was the library's, before any check had run. Now the log is first opened read-only, and is cut only if what goes was never acknowledged. |
| RocksDB deleted the tables that a short manifest did not list | The same. It is first opened read-only, and `WITNESS` now records its newest table too. |
| a replica that the map no longer lists is dropped | The map's group, after the shard's leader has committed a membership without it. Unchanged. |
| rows without a record in the log are deleted at the start | This finishes such a drop, and the log has just been proved whole. Unchanged. |
| a follower's rows are wiped to take a snapshot | Its leader's, which holds later committed rows. Unchanged. Until the copy ends, the follower is of no use to `tallyport recover`. |
| log entries are trimmed | Only those that the engine has flushed. Unchanged. |

## The last copy

A damaged table stops only the replicas that read it. But a compaction that meets it stops all of RocksDB's writes, which is why compaction is turned off.

All shards share the log, and raft-engine reads nothing after a bad write. Keeping the part before the damage was argued: one flipped bit would then cost
every shard its latest entries. `tallyport salvage` instead reads the files itself and keeps every write whose checksum passes. In its test a flipped
bit costs at most the one replica whose write it is in. In real use one write often holds entries of several shards, and each of those loses what
follows, unless its rows already have it. The command is never run by the node, since it gives up acknowledged entries.

## `chown`

The seal that this section describes has since been replaced by [evidence outside the directory](old-disks.md).

Restored files were recognised by their change time, which `chown` and `chmod` also set. The seal now records inodes and birth times, which they leave
alone. A restore that overwrites files in place keeps those too, and its times look exactly like a `chown`'s. So the seal is also renamed, at each
start and stop and every 5 seconds of writing, and such a restore brings back an earlier name. A copy that is fresher than that goes unnoticed, which the
change time would have caught. Renaming more often was argued: a tool that copies a running node would keep finding that a file had vanished.

## What went wrong

- Opening read-only pretends that each change succeeds. raft-engine also cuts off a bad last write in an *earlier* file, and it then panicked at the gap.
  Flipping bits near the ends of a real node's log files aborted it in 16 of 60 starts. That cut is now reported as damage.
- Once a damaged replica could run again after a restart, a restored disk could be vouched for while that replica was stopped and had not been checked.
  This was found by reading. The disk now stays suspect while any replica is stopped.
- The first seed to fail was the simulator's own mistake: it gave a new node an empty `--join` while all the members ran under temporary names.

## Tests

The simulator has two new faults. `FailingSyncs` strikes several disks or all of them. `PassingDamage` makes several seem damaged, in any of three ways,
and then restarts their nodes. It never takes files out of quarantine, so a node that gives its files up too soon fails the final audit.
With the rule about a majority taken out, 6 of 200 seeds failed.

Two more checks were run by hand on three real nodes. Under load, 42 rounds of failing syncs, writes, reads and renames, each on one to three nodes, lost
no acknowledged write and replaced no node. In 30 rounds, one kind of file had a bit flipped, was cut short or was removed, on one to three stopped
nodes. Each time the cluster served, or it waited and then served once the files were put back. An earlier run of the first check left one node behind
for 40 seconds, after the sync of RocksDB's manifest had found no space. That did not recur, and its cause was not established. Such a sync now stops the node.
