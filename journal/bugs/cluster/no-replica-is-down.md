# `status` denied that a replica was down, on the word of an old map

`status` could say that no replica was down, and stop advising to bring one back, while the only node with the last commits was down.

**How it showed.** In an attack on [the words for sole voters that wait](../old-disks/crossed-sole-voters.md), before any release had them. A second node died while it was being filled, so its replicas were called off, and the first node's disk was copied.
The second returned and became a voter. With both down, the first was started on the copy. `status` said `1 of 2 nodes down`, but also `no replica of their shards is down`, and named only `trust-disk`, which would have lost every commit since the copy.

**The cause.** The claim rested on the map's list of replicas, and that map is as old as the disk in question. It also looked only at the shards of the node that it named, although it spoke of every node that waits.

**The fix.** [`status`](../../../core/placement/src/status.rs) says `wait for an operator` only if every node in the map answers, and the shards of every waiting replica wait whole. It claims only what it has seen, which is that the listed nodes answer. Otherwise it says, as it used to, to bring the missing replica back.

**The tests.** `status_says_to_bring_back_a_node_to_which_an_old_map_gives_no_replica` and `status_does_not_deny_that_a_replica_is_down_while_another_node_waits_for_it` both fail without the fix.

**The wrong guess** was that a copy from just after a join would show it. None of those that were tried did, because the map that was saved with the newcomer already gave it replicas.

**Its limit.** `status` does not know who votes. Voters that all answer it, and have yet to hear from each other, are also said to wait for an operator, although they need none. The words "if they reach each other" and [the runbook](../../../docs/runbook/node-that-waits.md) cover that.

**The cost.** While a node that really holds nothing is down, `status` speaks of a missing replica. No format changed.
