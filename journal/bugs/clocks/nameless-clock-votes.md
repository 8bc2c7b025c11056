# A clock that named no kernel got a second vote

A container that had just rebooted or joined told the time without its kernel, and its neighbours took it for another machine.

**Who found it.** An independent model's test of [the fix for new clusters](new-cluster-forgets-machines.md). The bug is older than that fix.

**How it showed.** In `tools/defects/staggered_containers_outvote.py`, one of two machines comes back from a planned reboot with a fast clock, and its containers start seconds apart. Up to 90 of 90 keys with an hour to live were deleted. In `newcomer_outvotes.py`, a container joins on the fast machine.

**The cause.** A node names its kernel only once it has a view of the shard map that allows that. A reboot holds the view back for half a second, and a newcomer is a member before it has saved its first map. A member with no known kernel, or with the one from before its reboot, was judged by its address alone.

**The fix.** A node that knows of several kernels counts no answer that lacks one. At first that held in any cluster, which [cost a lone node its dates](slow-newcomer-ends-since.md). Ignoring only members with no known kernel would not do, since peers remember the kernel from before a reboot.

**The cost.** A node has no vote for that half second. When an upgrade is finalized, a node has none for peers that have the new map before it does.

**The tests.** Both scripts failed before the fix. The simulator has no case for this.
