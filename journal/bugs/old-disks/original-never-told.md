# The original of a moved node was never told to give up its name

The planner's verdict on an old copy was addressed by the node's ID, which could lead to the moved node instead, so it now goes to the copy's own address as well.

**How it showed.** On a busy machine, `the_original_of_a_moved_node_gives_up_its_name_while_both_run` failed in 11 of 95 runs. The original stayed `DAMAGED` for good. In most of those runs the moved node also kept losing touch with its leaders.

**The cause.** Two processes had one ID, and a peer keeps one route to an ID for each lane. The planner heard from both, and answered the original with `OldDisk`. If that lane led to the moved node, the verdict was ignored there, every time.

**The fix.** Once the [planner](../../../core/placement/src/planner.rs) has heard from both, it also sends the verdict to the address in the old one's report. The same test then passed 145 runs of 145 under the same load.

**The test.** `an_old_copy_that_runs_beside_its_node_is_told_so_at_its_own_address` fails without the fix.

**The wrong guess** was that a reply goes back to whoever asked. **The cost** is one more message for each report of such a copy.
