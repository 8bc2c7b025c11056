# A planned reboot stopped every shard if the map needed that voter

A voter of the map could use neither its seal nor a ticket, so it now gets a ticket for the map's own replica when its machine shuts down.

**Who found it.** An independent model's test of restarts.

**How it showed.** In `tools/defects/reboot_beside_two_dead.py`, two of five nodes were dead and a third had a planned reboot. No shard served, although each had a majority on current disks.

**The cause.** From five nodes up, a seal counts once the map has recorded the run. The map needed the rebooted replica for its own majority, and tickets were only for smaller clusters.

**The fix.** After SIGUSR1, a voter of the map asks the other voters for [a ticket](../../decisions/seals.md#tickets). It counts only for the map's replica, so no replica has two ways to use one seal.
A ticket is no more than the evidence that was given up for it, which that replica could always use.

**The cost.** Such a node gives up its evidence after SIGUSR1, and waits for a ticket as it stops. No format has changed.

**What is left.** After SIGTERM alone, or if the ticket's holder dies, the map waits as [a small cluster does](planned-reboot.md), and for the same reasons.

**The tests** are the script, and `a_planned_reboot_serves_although_the_map_needs_that_voter_and_its_disk_cannot_do_so_twice` in [`restarts.rs`](../../../tools/simulator/src/scenarios/restarts.rs).
