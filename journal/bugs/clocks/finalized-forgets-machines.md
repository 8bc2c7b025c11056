# `finalize` ended before the cluster knew its machines

For a second or two after `upgrade finalize` had exited with 0, containers that restarted alone still [gave their one clock several votes](one-zone-outvotes.md).

**Who found it.** An independent model's test of [the fix for new clusters](new-cluster-forgets-machines.md).

**How it showed.** `tools/defects/finalized_forgets_machines.py` kills every node as soon as the command ends, and starts two containers with a fast clock. It lost 60 of 60 keys that had an hour to live.

**The cause.** Nodes name their kernels only once version 2 is active, and the command waited for nothing more than that.

**The fix.** The map now also records that there is only one kernel, so silence is not an answer. The command waits until the map says one or the other. Presuming several kernels at that moment was not chosen, since containers on one machine would then refuse lifetimes in the middle of every upgrade.

**The cost.** The command takes about a second longer. On one machine it waits for a node that stops just then.

**The tests.** The script, and the simulator's `containers_share_a_vote_once_the_upgrade_is_said_to_be_finalized`.

**What is left.** The command does not wait for every node to save that map, just as it does not for the map that makes the version active. A node that is killed before it has saved it starts again as if the upgrade were not finalized, which is [the open bug](one-zone-outvotes.md).
