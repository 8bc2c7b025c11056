# Huge reads shut each other out

Each worker took a different huge read, so none was completed, and now each takes the oldest next.

**Who found it.** The measurements of [large requests](../../decisions/large-requests.md#what-is-left).

**How it showed.** In `tools/defects/huge_reads_shut_each_other_out.py`, twelve clients each send an `MGET` of 249,000 keys to three nodes. In five rounds 1, 0, 1, 0 and 0 were served, and the rest got `OVERLOADED`.

**The cause.** A worker [takes one huge request at a time](../../../core/node/src/admission/step_limiter.rs), and pauses after it. It dropped the others, and took whichever was resent at the right moment. So none had all of its parts before its deadline.

**The fix.** A worker [keeps the oldest read that it turns away](../../../core/node/src/admission/next_read.rs) until that read's time runs out, and takes it before any younger one as soon as it has room. Age goes by the request's ID, so all workers agree.
On a busy machine, 1 to 6 of the twelve were then served in each of twenty rounds. Without the fix, 2, 0, 6, 0 and 0 were.

**A way that was weighed.** A worker could remember only the ID, and refuse younger reads until the oldest is resent. It would then be idle for up to half a second, and every read that it refused meanwhile would do the same to later ones.

**The cost.** Each worker may hold its parts of one more huge read, for up to 2 seconds. A read that needs a second pass gets a new ID for it, and so goes to the back. Huge writes do not give way to a kept read.

**The tests** are the script, `the_oldest_huge_read_goes_next_in_whatever_order_they_come` and `a_kept_read_whose_time_has_run_out_holds_up_no_other`.
