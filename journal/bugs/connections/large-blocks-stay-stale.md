# Frequent large blocks are refused for hours

This bug is open: after a standstill, a connection that keeps sending blocks of over 4 KiB is neither served nor closed.

**Who found it.** An independent model's test of [the fix for proxied pipelines](proxied-pipeline-paid-twice.md).

**How it showed.** In `tools/defects/large_blocks_stay_stale.py`, every block was still refused 25 seconds after the pause, and by the code would be until 1 GiB had come. `f4bd482c` passes.

**The cause,** as read from the code. Several commands of over 4 KiB earn no credit.

**No fix has been tried.** That fix stays, since writes that are made twice are worse.

**The test** is the script, which is expected to fail.
