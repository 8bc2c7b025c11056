# Callers stayed on a node that was cut off

The new [rule for hanging up](../../decisions/hanging-up.md) kept most shared connections on a closed cluster-mode port, and the bug is still open for libraries that the node does not know.

**Who found it.** An independent model's test of that change.

**How it showed.** In `tools/defects/callers_stay_on_cut_off_node.py`, a connection that had once sent `INCR` got about 1,640 `UNAVAILABLE`s, and stayed open.

**The cause.** One write without an ID made a connection unsafe to end for its whole life, unless its library was one of three.

**The fix.** A shared connection of rueidis or StackExchange.Redis ends after any command, as it did before. One of redis-rs [must not](redis-rs-pays-twice.md). An unknown library [may repeat whole pipelines](unlisted-library-pays-twice.md), so the right answer was put first.

**Why the rest stays open.** Take two clients that name no library. One sends `INCR`, reads its reply, and then sends a `GET` every 20 ms. The other sends the same commands as one pipeline, through a proxy that hands them on at those times and takes their replies, and it repeats the pipeline if its connection ends.
The node gets the same bytes at the same times from both. To hang up on the first is to hang up on the second, which then increments twice. Any limit on the age of the write only makes that pipeline longer.

**The tests** are `a_pipeline_that_only_looks_like_many_callers_is_not_cut_short`, and the script, whose client has no name and which is expected to fail.

**The cost.** None.
