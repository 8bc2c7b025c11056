# `recover` waited for ever for a replica that a diverged one kept out

If the shard map had put a new replica on a node that kept a diverged replica of the same shard, `tallyport recover` waited without end for the new one to be read.

**How it showed.** It was found by reading, and then shown in the simulator. A shard moves away from a node whose replica has diverged, and a later repair moves it back. When the shard then lost its majority,
the command said that it was "waiting for 1 surviving replicas to be read", and never anything more.

**The cause.** A node never deletes a diverged replica, so the new one never starts. The old one answered under its own name, which the run did not expect, and so ignored.

**The fix.** The [poll](../../../core/placement/src/quorum_recovery/poll.rs) counts a diverged replica as its node's survivor, whatever the map has put there. It is ranked by its log like any other, so a replica that has gone on past the fork is preferred.
If it is chosen, the [plan](../../../core/placement/src/quorum_recovery/plan.rs) puts it back into the map.

**The test.** The simulator's scenario `a_diverged_replica_in_the_place_of_its_successor_does_not_hold_up_a_recovery` fails without the fix. It is run with a sound survivor, and without one.

**Wrong guesses.** Passing over the node would not do if no other survives. The shard would be started empty on a node that cannot hold it, and the runbook's way of reading the lost history would read nothing.

**The cost.** A plan has one more field for each group, in format 13.
