# Five replicas, zones, and settings in the shard map

**Conclusion.** The number of replicas and the zones that lead are *properties* of the shard map, which an operator changes in service. The planner gives a short shard its voters before it moves anything for balance, and `status` works out what the loss of each zone would stop.

## The problems

With three replicas, one failure during maintenance stops shards. `status` once said `HEALTHY` while 35 of 36 shards had their majority in one zone. Across three regions a trade took 190 ms, because its leaders were everywhere.

## Where a setting is kept

The map is stored by position, in the middle of each node's record, and a delta's stamp is the hash of its bytes.

| option | verdict |
|---|---|
| A new field, and a migration | Every stored delta's stamp would change, and so would it again for the next field. |
| The unused fields of the map's lineage | No format would change, but nobody would look for a setting there. |
| A stored twin of each type | The wire would be safe by default, for two more types that must be kept in step. |
| **A list of properties, encoded after the old bytes if it is not empty** | Old maps and stamps are untouched, and a new setting is a new variant. Three messages and the record must each carry the list, and one test sends it through all of them. |

A request names the version of the map that its sender saw, and the planner ignores one from before the last change. Without that, a late `replicas 5` would undo a later `replicas 3`.
A command ends only on the planner's word, since the node that is asked may have an old map in which the setting already has that value.

## Growing and shrinking

A shard of three takes both new replicas in one joint change, since a fourth voter alone makes it no stronger. Going back, it drops unsound replicas first, then those that share a zone, and then those on the fullest workers.
The map's own group gives up a dead voter when there is no node to replace it. A shard does not, so that a node which returns needs no copy.

Repairs always came first within a round of planning, but a move for balance could take a node's turn that a repair wanted in the next. It could even move a shard's only replica, which led to [an outage](../bugs/old-disks/sole-heir-crashes.md).
Nothing now moves for balance while a short shard is being given a voter. A node that is merely down stops no balancing, since a large fleet always has one.
Two scenarios of the simulator need a moved sole voter, so the tuning `balances_during_repair` turns the rule off for them.

## Zones

`status` counts the replicas that are up and caught up, and not those that the map asks for. The word `HEALTHY` stays, with a clause after it, because a cluster in two zones could otherwise never finish a rolling restart.

A region is a list of zones. A second label on each node was the alternative, and would have changed a stored type. A preferred zone ranks below keeping replicas apart and above everything else, so with more than three zones every shard is given a replica in it.

A trade across regions with a preferred zone has not been timed.

## What five cost

Six nodes of one thread shared four cores of a busy machine, under `peak --async --closed-loop` with 512 callers for 6 s, three times in turn.

| replicas | commits | CPU µs a commit | kB written a commit | median read, ms |
|---|---|---|---|---|
| 3 | 17,465; 15,350; 18,024 | 808; 911; 788 | 38; 46; 45 | 19; 24; 20 |
| 5 | 14,159; 14,605; 14,780 | 1,009; 956; 997 | 57; 59; 63 | 29; 28; 28 |

That is 18% more CPU and 14% fewer commits. Reads lose their follower's acknowledgement, and asking two followers would win the round trip back.
