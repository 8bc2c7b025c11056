# A node with a lost table of users served a user who had been deleted

After `trust-disk`, a returning node's table of users could pass for the later one, so the edition now leaps whenever the map's group goes on from a trusted disk.

**How it showed.** In `tools/defects/lost_users_return.py`, a node has five changes to the users that the cluster then loses. The cluster deletes a user, and the node returns. It served that user until [its map was merged](../recovery/newer-map-returns.md).

**The cause.** A node is fenced only if its edition is lower than its peers', and each history counted its own changes.

**The fix.** A planner whose group has forked raises the edition to the fork's term before it takes any change. That is above every edition of the lost history.

**The test.** `a_map_that_its_group_has_lost_stops_no_change_and_keeps_no_user` in [`users.rs`](../../../core/placement/tests/scenarios/users.rs).

**The wrong guess** was that the merge came soon enough.

**The cost.** Every envelope names its sender's edition, which takes about six more bytes once a replica of the map's group has been trusted.
