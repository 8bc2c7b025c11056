# `recover` took a running node for lost

The one node with a current disk held back and ignored the poll, so `recover` advised naming it as lost, and then rebuilt every shard without it.

**Who found it.** An independent model's test of disks and the operator's tools.

**How it showed.** Two of three nodes came back from a power cut on old snapshots. An operator who followed the command's advice lost 200 of 200 keys.

**The cause.** A node that refuses staggered disks sends nothing for its agent, and its `status` names no cluster. Both the poll and the command's probe took that for absence. `trust-disk` uses the same poll.

**The fix.** Such a node already tells every member ten times a second that it refuses. `recover` and `trust-disk` are refused while any member says so, with the steps that keep its writes. The command's probe recognises its verdict too.

**The test.** `tools/defects/recover_loses_running_node.py` runs real processes. In Rust: `a_node_that_holds_back_is_taken_neither_for_lost_nor_for_absent`.

**Wrong guesses.** To answer the poll would not be enough: the node runs no replica, so the run would wait for ever for its logs.

**The cost.** The operator must restart that node with `--accept-partial-transactions` first. No message changes. `--prefer-availability` and `--new-cluster` do not make this check.
