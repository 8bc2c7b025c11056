# The simulated operator asked only nodes that had no map

This fault of the simulator is fixed: in seeds 810040452 and 810092748 its operator never ran `trust-disk`, because it asked for `status` only on nodes that had yet to learn that they had joined.

**How it showed.** The first seed fails with `Recovers: after 60.00692s, decommissioning m0: Some(Refused("each shard needs 3 nodes; ..."))`. The decommission is only the first thing that the check asks about. No group had a leader.

**The course.**

- At 7.9 s m1 loses its disk and starts as a new node, and at 8.2 s m3 starts. Version 9 of the shard map admits both, at 8.25 s, but it reaches neither.
- From 8.5 s the power fails on m0 and m2, the two voters that are left. That is [a power cut that costs one disk](../old-disks/power-cut-bad-disk.md), which is a known bug of the system: both wait for `trust-disk`. Meanwhile m2 answers from an older map with three members, and so refuses the decommission.
- The simulator allows that wait. Every 5 seconds its operator asks a random member for `status`, and trusts the disks that are listed as waiting.

**The cause.** `trust_waiting_disks` takes as members the machines in the newest map that any node has held, which are all four. But m1 and m3 answer `NO CLUSTER` and list no nodes. All 11 draws before the limit fell on those two, six on m1 and five on m3, which has a chance of one in 2,048.

**The proof.** The seed was replayed twice with one temporary change, which sent the same question to m0, or to m2, whenever the draw fell on m1 or m3. Both runs are the same as the failing one until the first question, at 15.45 s. The answer names `tallyport trust-disk`, the operator runs it at 16.2 s, every group has a leader by 16.5 s, and the seed passes all of its checks.

**The second seed** is a cluster of one node, m0, which admits m1 and m2 at 2.24 s and loses power at 2.37 s, before either has the map. As the only voter it waits for `trust-disk`, and its `status` says so.
All 11 draws fell on m1 or m2, which has a chance of one in 86. With the question sent to m0 instead, the operator trusts the disk at 13.0 s, and the seed passes all of its checks.

**The fix** is to draw only among members whose process holds a map, as `why_unhealthy` does to decide who has joined. That is as strict, since the operator still trusts only disks that wait in vain.

**The test** is `the_operator_finds_the_disk_that_waits_although_newcomers_have_no_map`, in `tools/simulator/src/scenarios/sole_voters.rs`. It failed at its first draw without the fix.
