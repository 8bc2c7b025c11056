# A new group for the shard map depends on its founder at first

This bug is open: if the founder's disk is lost while it is the only voter of a new group for the shard map, that group has no majority.

**Who found it.** One of 2,000 seeds of the simulator, in the work on [fencing](../../decisions/fencing.md#what-went-wrong).

**How it shows.** After `trust-disk` has founded the group, its founder dies in the first second or two. The map has no leader 30 seconds later.

**The cause.** The group begins with one voter, and adds the others afterwards.

**Why it is open.** The founder is now a node with a sound disk if there is one, which makes it rarer. To found the group with several voters has not been tried. `recover` ends the outage, and loses nothing.

**The test.** `the_new_group_for_the_map_outlives_its_founder_from_the_start` is expected to fail.
