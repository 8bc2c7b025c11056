# A new cluster forgot that it had several machines

Containers that were stopped within ten seconds of `init` took their cluster for one on a laptop, and their one fast clock deleted keys.

**Who found it.** CI, in which `tools/defects/rebooted_host_outvotes.py` failed once.

**How it showed.** With twelve copies of that script on twelve cores, 11 of 168 runs deleted between 10 and 50 of 90 keys that had an hour to live. In each, the cluster had run for under three seconds.

**The cause.** [The shard map says whether there are several kernels](one-zone-outvotes.md), and a map that does not say so is taken to mean one. The first map never said so, since the planner found that out a few rounds later. A node then published the change at once, but saved it only within `save_delay`, which is ten seconds. So a restart lost it, and the script mostly held only because the other machines' map arrived before a key was deleted.

**The fix.** `init` asks each node for its kernel before it claims that node, and the first map says whether they differ. No founder ever holds a map that is wrong about that. A later change is saved at once.

**What was not chosen.** A map could be taken to mean several machines until every member has named one kernel. That needs no new message, but containers on one laptop could set no lifetime for the first seconds after `init`, or at all if one died then.

**The cost.** `init` takes one more round trip. Its two new messages are under the gate `KERNELS`, and are sent only if every founder speaks cluster version 2.

**The tests.** The script is unchanged. The simulator never stopped a cluster so young on a shared kernel. It now has `containers_share_a_vote_from_the_moment_that_their_cluster_is_formed` and `containers_remember_a_second_machine_that_has_only_just_come`, each of which fails without its half of the fix.

**What is left.** When a cluster on one machine gains a second, or an upgrade is finalized, the protection begins once the planner has heard two kernels. That takes a second or two in a small cluster.
