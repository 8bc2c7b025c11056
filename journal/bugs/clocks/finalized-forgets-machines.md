# `finalize` ends before the cluster knows its machines

**Fixed.** At its first start after the upgrade, a cluster of version 1 took containers that share a fast clock for several clocks, and deleted keys early.

The rest of the bug went with [the gates](../../decisions/stopped-upgrade.md), and so did its first tests. [The fix](#the-fix) follows the first analysis.

For a second or two after `upgrade finalize` has exited with 0, containers that restart alone still [give their one clock several votes](one-zone-outvotes.md).

**Who found it.** An independent model's test of [the fix for new clusters](new-cluster-forgets-machines.md).

**How it shows.** `tools/defects/finalized_forgets_machines.py` kills every node as soon as the command ends, and starts two containers with a fast clock. It loses 60 of 60 keys that had an hour to live, and none if it waits three seconds.

**The cause.** Nodes name their kernels only once version 2 is active, and the command waits for nothing more than that. If every other machine dies or hangs just then, the window lasts until one is back, which `tools/defects/finalized_without_other_machine.py` shows.

**What was tried.** In `f9026779` the map also recorded that there is only one kernel, and the command waited until its own node's map said one or the other. The script still failed in 10 of 16 runs, presumably because the other nodes had yet to fetch that map. The attempt also added a wait for a stopped node, so it was undone.

**What was not tried.** The command could wait until every node has saved that map, which no report says today. Presuming several kernels at activation would make containers on one machine refuse lifetimes in the middle of every upgrade, and would have the same gap.

**The tests.** Both scripts, which need the last release's binary in `DEFECTS_PREVIOUS`, and the simulator's `containers_share_a_vote_once_the_upgrade_is_said_to_be_finalized` were expected to fail.

## The fix

An independent model's study found that the bug had left the known bugs without a fix. A map of version 1 never says whether there are several kernels, and that silence was taken to mean one.

Such a map now counts as having several, until the planner has heard every member name the same kernel and has recorded that. This is the presumption that was turned down above. It has no gap now, since the upgrade stops the cluster and every node presumes alike from its start.

**The cost.** A cluster of version 1 whose nodes all share one machine has no second clock until every member has answered the planner, so its lifetimes wait or are refused until then. A cluster on several machines pays nothing. No format changed.

**The test** is `containers_from_version_1_share_a_vote_until_every_member_has_named_their_kernel`, and the mutant is `old_map_spans_machines`. The stored clusters of version 1 run on one machine, so the tests of upgrades show that the presumption ends. The first script was not run again, since it needs a rolling upgrade from 0.2.0.
