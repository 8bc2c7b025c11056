# SPOP returned one member and removed another

A draw came out differently at its commit, if a script's late deletions took its plan over the threshold for deleting in bulk.

**Who found it.** An independent model's test of shared collections.

**How it showed.** A block deleted just under 8 MiB, popped a prize, and ended in a script that deleted four borrowed keys. The prize stayed in its set.

**The cause.** A plan that deletes in bulk probes a set that another plan lists. That choice was made again at the commit. Besides late writes, a batch that had dropped its loose keys could change it, and so could a delegated string that had changed its length.

**The fix.** The intent stores the choice. One of `46479ff47` has none, and is judged by its own steps alone, as its Prepare was. Draws also depend on some constants, so a test pins what they draw.

**The test.** `late_deletions_do_not_change_what_the_lenders_own_steps_have_drawn` among the simulator's scenarios, the two tests of draws in `core/shard/tests/protocol/votes.rs`, and `tools/defects/late_deletes_change_popped_member.py`.

**The cost.** The row of a planned intent with eight steps or more is eight bytes longer.
