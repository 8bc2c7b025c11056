# The planner of a lost history brought back a deleted user

A history that was lost at `trust-disk` can have a majority of the map's group, and its planner put its own users over the cluster's, so it now merges no map which says that its own was lost.

**How it showed.** In `tools/defects/lost_planner_merges.py`, the map's group moves after two disks are copied. The copies are trusted, and a user is deleted. The lost history's nodes then return and elect a planner. The user logged in again on the node that had deleted them.

**The cause.** A planner merged any map that it did not know, and a lost one was thought unable to commit. It kept its own users, under a higher edition and version.

**The fix.**

- A planner merges no map whose lost versions include its own. Its nodes stay fenced until the other planner has merged theirs.
- The lost history may instead take its term from the other, win the group, and leap to much the same version. Neither map is then among the other's lost versions, and the one that overtook the other replaced it. So a node also keeps a map whose last leap the offered one does not know, and sends it to be merged.
- A planner proposes nothing until it knows its group's forks. A change in the quarter of a second before the leap took a version that a lost map could have too, so that map could be replaced without a merge.

**The tests.** In [`users.rs`](../../../core/placement/tests/scenarios/users.rs): `a_planner_of_a_lost_history_does_not_merge_the_map_that_its_group_went_on_with`, `a_map_that_leapt_at_a_rival_fork_is_merged_before_it_is_replaced` and `a_planner_commits_no_version_before_it_knows_whether_its_group_has_forked`.

**The wrong guess** was that the trusted disks always win. If both histories have a majority of a shard, [either may](../old-disks/two-majorities.md). The other's replicas keep their writes and say `DIVERGED`, and the shard may be left without a majority.

**The cost.** A new planner's first change waits for up to a quarter of a second.
