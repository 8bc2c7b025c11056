# Setting entries aside made a sound log look damaged

A turn that only set entries aside made a write that the next start took for damage, so a replaced node that had said `DIVERGED` lost its files when it was started again.

**How it showed.** In `tools/defects/diverged_restarts.py` a replaced node exits as `DIVERGED`, and is started again, as any supervisor would do. It found its log damaged, and rejoined as a new node. The only copy of an acknowledged write was deleted from the quarantine, and `status` said `HEALTHY`.
The bug came with [the setting aside of writes](killed-and-rebooted.md), and was in no release.

**The cause.** Every write to the log takes the next number. The check at start lets only a write that has a job do so, since the write that each start makes has none and repeats a number. A request to set entries aside adds nothing to the log, and a node that gives up its files sends such requests alone. The simulated disk has no such check.

**The fix.** If a turn leaves nothing to write, nothing is written and no number is taken.

**The tests** are that script, and `a_log_opens_again_after_a_turn_that_only_set_entries_aside`.

**Wrong guesses.** The first sign followed a failed copy, which looked like its cause. A copy that succeeded did the same.

**The cost.** None.
