# Callers stayed on a node that was cut off

The new [rule for hanging up](../../decisions/hanging-up.md) kept most shared connections on a closed cluster-mode port, and the bug is still open for libraries that the node does not know.

**Who found it.** An independent model's test of that change.

**How it showed.** In `tools/defects/callers_stay_on_cut_off_node.py`, a connection that had once sent `INCR` got about 1,640 `UNAVAILABLE`s, and stayed open.

**The cause.** One write without an ID made a connection unsafe to end for its whole life, unless its library was one of three.

**The fix.** A shared connection of rueidis or StackExchange.Redis ends after any command, as it did before. One of redis-rs [must not](redis-rs-pays-twice.md). An unknown library [may repeat whole pipelines](unlisted-library-pays-twice.md), so the right answer was put first.

**The tests** are `a_pipeline_that_only_looks_like_many_callers_is_not_cut_short`, and the script, whose client has no name and which is expected to fail.

**The cost.** None.
