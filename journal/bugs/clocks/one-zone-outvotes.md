# Containers in one zone outvoted the other machines

This bug is open: a zone that every node shares does not tell a cluster of several machines from one on a laptop.

**Who found it.** An independent model's test of [the fix for restarted containers](restarted-containers-outvote.md).

**How it showed.** In `tools/defects/one_zone_outvotes.py`, two containers with a fast clock restart while the other machine is down, and 60 of 60 keys with an hour to live were deleted.

**The cause,** as read from the code. `Machines::share_clock` counts a shared kernel only if the cluster has a second zone, or another kernel has answered.

**No fix has been tried.** The shard map could record that the cluster spans machines, which would also close the case without zones.

**The test** is the script, which is expected to fail.
