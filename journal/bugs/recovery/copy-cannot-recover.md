# A copy could not be recovered beside its original

`recover` on a separate copy was refused if the original rejected the copy's login.

**Who found it.** An independent model's test of [the probe of lost nodes](recover-beside-live-nodes.md).

**How it showed.** In `tools/defects/copy_cannot_recover.py`, the command says that the original's nodes may be alive. `f4bd482c` passes.

**The cause.** Any refused login counts as an answer from a lost member. That fix was kept, since the bug before it lost confirmed writes.

**The fix.** When a cluster takes a new ID, each member that did not come with it loses its peer address in the map. The listing now marks those members as `never_joined`, and an answer from their old addresses counts only if it says that they are alive in this cluster.

**The cost.** Suppose that two parts of a cluster took the same `--new-cluster` name without ever reaching each other, kept their client addresses, and then came to differ in their passwords. The probe no longer stops one part from declaring the other lost.

**The test** is the script, which failed before the fix.
