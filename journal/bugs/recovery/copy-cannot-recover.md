# A copy cannot be recovered beside its original

This bug is open: `recover` on a separate copy is refused if the original rejects the copy's login.

**Who found it.** An independent model's test of [the probe of lost nodes](recover-beside-live-nodes.md).

**How it showed.** In `tools/defects/copy_cannot_recover.py`, the command says that the original's nodes may be alive. `f4bd482c` passes.

**The cause.** Any refused login counts as an answer from a lost member. That fix was kept, since the bug before it lost confirmed writes.

**No fix has been tried.** A cluster that has taken a new ID could skip the members that never joined it.

**The test** is the script, which is expected to fail.
