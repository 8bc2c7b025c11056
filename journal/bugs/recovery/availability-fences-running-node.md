# `--prefer-availability` fenced a node that was running

This bug is open: the automatic trust takes a node that holds back for an absent one.

**Who found it.** An independent model's test of [the refusal to lose a running node](recover-loses-running-node.md).

**How it showed.** In `tools/defects/availability_fences_running_node.py`, two of three nodes return on old snapshots, and 200 of 200 keys were set aside while the node that had them ran.

**The cause,** as read from the code. `Recoveries::obstacle` is asked only for an operator's request. `--new-cluster` does not ask it either.

**No fix has been tried.** The automatic trust could ask it too.

**The test** is the script, which is expected to fail.
