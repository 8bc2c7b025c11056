# One request can wait over 10 ms for a script

This bug is open: an endless script adds under 10 ms to the p99 of other requests, but can delay a single one by more.

**Who found it.** An independent model's review of the promises that had been narrowed.

**How it shows.** On a node of one worker, a script keeps listing a sorted set of 100,000 members. Beside each of ten runs, some `GET` waited for at least 33 ms.

**The cause.** Neither a command that a script calls nor compiling is [interrupted](../../decisions/bounding-scripts.md#what-one-request-can-wait).

**Why it is open.** The same command holds its worker as long without a script. No fix has been tried.

**The test.** `tools/defects/one_read_waits_for_script.py` is expected to fail.
