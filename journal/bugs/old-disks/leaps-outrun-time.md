# A lost map passed for the later one after two earlier trusts

The map's version leapt further than the terms did, so a node with a lost map could be shut out for good, and the version now leaps to the fork's term.

**How it showed.** In `tools/defects/leaps_outrun_time.py`, a current disk is rightly trusted twice, and then two copies from before that are trusted. The third node returned, and answered `OVERLOADED` from then on.

**The cause.** A leap went to a version that grew with time, but by at least 2^20, which was nine hours' worth. So the lost map was ahead of the clock, and the versions that it had skipped included the cluster's.
[The planner](../recovery/lost-planner-merges.md) took that to mean that its own history was lost, and merged nothing.

**The fix.** There is a version for each term, and the least leap is half that of the terms. Forks then have their versions in the order of their terms.

**The test.** `a_map_that_was_lost_after_two_forks_in_quick_succession_is_merged_after_a_third` in [`users.rs`](../../../core/placement/tests/scenarios/users.rs).

**The wrong guess** was that a longer leap is always safer.

**The cost.** Versions are larger after a fork or a recovery. If the trusted node's clock is behind, its leap passes 32,768 lost changes to the map, where it passed a million.
