# `--prefer-availability` fenced a node that was running

The automatic trust took a node that holds back for an absent one, and now waits for it as the command does.

**Who found it.** An independent model's test of [the refusal to lose a running node](recover-loses-running-node.md).

**How it showed.** In `tools/defects/availability_fences_running_node.py`, two of three nodes return on old snapshots, and 200 of 200 keys were set aside while the node that had them ran.

**The cause.** `Recoveries::obstacle` is asked only for an operator's request. `--new-cluster` does not ask it either.

**The fix.** The agent asks it before each step of a trust, whoever gave the word, and puts the attempt off. The word stands, so the wait ends by itself once the obstacle has gone.

**The cost.** Such a cluster waits for an operator despite the setting, and `status` says why.

**The tests** are the script, and the simulator's `nor_do_nodes_that_prefer_availability_fence_it`.
