# Fencing the settings that a restore gives

**Conclusion.** Each shard checks the epoch of an order that sets a period. An edit of the users is bound to the edition from before the shards confirmed its epoch, and whoever takes over makes a new edition.

## The problem

A standby's data was fenced by an epoch, but [its users and periods were not](../bugs/backups/stale-follower-rewrites-users.md). The epoch is in the shards, while the users are in the shard map's group.

## The options

Only the chosen one was built in full.

| option | for | against |
|---|---|---|
| The command checks the fence before each change. | It needs no new message. | The command can stall between the two. It is used only until an upgrade is finalized. |
| The node checks before each change. | It needs no new message between nodes. | The node can stall too. |
| Keep the epoch in the shard map as well. | One comparison fences an edit. | `promote` would need that group, though it promises to need only the shards. |
| **Bind the edit to an edition.** | The table is already replaced by compare-and-swap. | A takeover must make an edition that changes nothing. |

## What is left

If the shard map's group has no majority for 10 seconds, a takeover warns and goes on. An edit that a node had already let through may then arrive, unless any other edit comes first.
A stalled run can still claim a shard of a live cluster that has no keys and no outcomes, as a new run could. It gives the shard back when another refuses.
