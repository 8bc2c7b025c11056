# Huge reads shut each other out

This bug is open: huge reads that each need every worker can all be refused, though one alone is served.

**Who found it.** The measurements of [large requests](../../decisions/large-requests.md#what-is-left).

**How it showed.** In `tools/defects/huge_reads_shut_each_other_out.py`, twelve clients each send an `MGET` of 249,000 keys to three nodes. In five rounds 1, 0, 1, 0 and 0 were served, and the rest got `OVERLOADED`.

**The cause,** as read from the code. A worker [takes one huge request at a time](../../../core/node/src/admission/step_limiter.rs), and pauses after it. Each may take a different one, so none has all of its parts before its deadline.

**No fix has been tried.** Workers could prefer the oldest request that they have turned away, so that they all choose the same.

**The test** is the script, which is expected to fail.
