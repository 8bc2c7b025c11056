# A held write landed after 13 seconds

An attempt to wait for [a slow tail](slow-tail-runs-alone.md) held a Lettuce connection's first write for as long as its link was full.

**Who found it.** An independent model's test of `a3d9c7ed`.

**How it showed.** In `tools/defects/held_write_lands_late.py`, the write replaced one that had been acknowledged eight seconds earlier.

**The cause.** Time within a command did not count, and on a full link that is nearly all of it.

**The fix.** The hold ends after a second again.

**The cost.** A slow tail runs command by command, as it did in `f4bd482c`.

**The tests** are the script and `so_does_one_that_is_always_within_a_command`.
