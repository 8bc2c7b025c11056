# Old disks outran the node that knew better

Rebooted nodes waited only for a majority of each group, so two old disks could serve before another node told of their loss, and they now wait briefly for every member.

**Who found it.** A reading of the start's steps, during [the fix for nodes without replicas](relay-without-replicas.md).

**How it showed.** In the simulator, the only node that had heard of the lost write started 300 ms after the others, and a read missed an acknowledged key. `relay_without_replicas.py` starts all four at once, and then failed in one of 14 runs on a busy machine.

**The cause.** The comparison of the disks ended as soon as no further answer could show a torn transaction. But each answer also tells the asker of its own lost writes.

**The fix.** The replicas start once every member has answered, or once no new answer has come for half a second. That limit was there already.

**Wrong guesses.** The test went on failing after the fix, because its snapshots were from eight seconds after the fourth node had joined, and did not list it.

**The script** now lets the nodes save that map, and starts the fourth node first, so that its verdict does not depend on speed.

**The test** is the simulator's `it_is_heard_though_it_starts_a_moment_after_the_others`.

**The cost.** A node that starts without evidence while any member is down starts its replicas half a second later.

**What is left.** A node that comes later still is out of reach, and cannot be told from a dead one, beside which the shard must serve. Nor can a snapshot wait for a node that its map does not list, and a node may take ten seconds to save a map that gives it no work. Such a newcomer is heard only if it speaks first, which `so_it_is_if_it_had_only_just_joined` shows, and that test is expected to fail. To save every map that adds a member at once would make each node write once for each join, and was not tried.
