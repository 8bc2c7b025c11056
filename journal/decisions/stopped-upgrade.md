# One upgrade with the cluster stopped

**Conclusion.** The upgrade to 0.3.0 stops the cluster. The frame's format is 18, the 17 gates of cluster version 2 are deleted, and a map of version 1 or 2 counts as version 3 when it is opened. [Rolling upgrades](rolling-upgrades.md) work again from 0.3.0 on.
Journal entries that say "until the upgrade is finalized" describe `b6749427`, and the tests that they name for that case are gone.

## The problem

The data path and its messages were to be rebuilt. But the types in memory were also those of the wire and of the disk, postcard goes by position, and 298 types were frozen by `released.txt`. No field could be added, which is why two clocks shared 64 bits, and why there were twins such as `Tell` and `TellOn`.
The 17 gates were asked at 26 places, and eighteen known bugs named an upgrade or an old release. No test held the next release to `b6749427`, which had no stored cluster and called itself 0.2.0.

## The options

| option | cost | verdict |
|---|---|---|
| Gate each new form | The old and the new data path would both have to run, and be tested mixed. | It cannot carry a redesign. |
| Freeze the old envelope at the link's edge, behind one gate | About 1,000 lines, by estimate. | It allows new encodings, but no new protocol. |
| Stop the cluster once | One outage for each operator, and nothing runs in production. | Chosen. |

Only the third was built. It buys no speed by itself.

## Raising the version

The planner could have logged the new version after the start. But the map's group may have no majority then, and the nodes would meanwhile store new forms on disks that an old release still opens.
So `ShardMap::cluster_version` reads any stored version below 3 as 3. A node saves its record as it starts, requiring version 3, which needs no other node and makes the old releases refuse the directory. At first it was left to the next ordinary save, but a trial showed that a node without peers makes none. A cluster that stopped in the midst of finalizing needs no case of its own.

## What finalizing did besides opening gates

| it began | now |
|---|---|
| The planner's survey of kernels, which tells the map whether there are several machines. | It runs from the start. A cluster of version 1 is unprotected until two machines have met, so the runbook says to start them all. |
| The map's note that a restore keeps the cluster shut. | The planner sets that from the shards' reports, whenever it differs. |
| A follower's giving its notes to the standby again. | A follower gives them each time that it starts, and the upgrade restarts it. |
| The notes at the end of a node's record. | They followed the map's properties, and a map of version 1 may have none. An empty list is now stored before them. |

Stored state from before the gates stays readable. A cut of 0.2.0 froze no rows and logged no `LOSSY_CUT`, so the older handover is still sent for it. Its tests used to shut the gate, and now edit the parent's rows.

## Which stored types have frozen copies

A commit, a relay, a write's result, a refusal and an address are parts of messages that rows happened to embed. They now have [frozen forms](../../core/model/src/stored.rs), with the same bytes. The two that every transaction record holds use serde's `remote`, which copies nothing and fails to compile when the live type changes.

Copies were considered and not made for an attempt's name, a receipt, a change record, a handover and the shard map. Each exists in order to be stored, so a field that is not stored would mean nothing, and a delta's stamp is even a hash of its stored bytes. The hot messages carry attempts and receipts in flat forms of their own, and `#[serde(skip)]` allows a field that is only in memory. `TxnMeta` was never stored.

## The fixture of `b6749427`

Its kill comes at a random moment amid 36 senders of six kinds of trade. Four runs left 49 to 62 open intents, of which 8 to 32 had a transaction record. The run with 32 of 62 was kept, since only a committed intent shows whether its steps are still understood.
