# Making `status` measure progress

**Conclusion.** A watchdog calls a shard stalled when it has had writes to do for two seconds and has finished none, whatever the cause. `status` then says `STALLED`.
A disk that hangs under an idle shard is noticed only at the next write.

`status` said `HEALTHY` whenever every shard had a leader and replicas that had caught up with its commit index. A shard whose log had stopped passed both tests,
because its followers still answered heartbeats, and nobody can fall behind a commit index that does not move. A log entry that was too large to send showed this:
the shard took no writes, through restarts, and the cluster was called healthy.

## Options

Only the last was built. The others were rejected by argument, so there are no figures to compare.

| option | why not |
|---|---|
| Report each known cause, such as a slow sync or a full queue. | The fault that showed the problem was on nobody's list, and the next will not be either. |
| Have `status` commit an empty entry on every shard. | An open console would make every idle node sync once a second. An empty entry also commits on a shard that turns every write away. |
| Watch the commit index alone. | A refused Decide is logged, so a shard that refuses everything, as it does after an interrupted restore, has a log that advances. |
| **Watch both steps of a commit.** | |

## The watchdog

Four times a second, in a turn that happens anyway, a worker samples each of its leaders ([`watchdog.rs`](../../core/node/src/health/watchdog.rs)). Two steps are watched in the same way: evaluating writes,
and committing entries. A step is stalled if it has had work for two seconds and finished none. A failed guard counts as finished, and a refusal as work.
So an idle shard is healthy because it has no work, and an overloaded one because it finishes some. A cause is guessed only afterwards, and a wrong guess cannot change the verdict.

Two cases need more than that.

- **A stuck worker cannot report.** Its last report said that all was well, and the node kept repeating it. Now a worker that leads repeats itself each second, and two seconds of silence mark its shards as stalled.
  With three nodes the followers elect another leader first, so this matters when the same thread sticks on every replica, or there is only one.
- **Coordinators send a full shard no writes,** so its leader sees no work. A shard that refuses writes for want of space is stalled by definition.

## What it does not see

Disks that hang under an idle shard are noticed only at the next write. That is the price of an idle shard that writes nothing.

The first test of idleness failed, with three entries in 14 seconds. It had counted the shard map's group, where the planner logs sync marks every five seconds. It now compares the shards' own logs.

The stories are in [`stalls.rs`](../../tools/simulator/src/scenarios/stalls.rs): followers whose logs hang, each of the three kinds of disk work hanging on an only node, and a stuck thread.
