# Blocks with `TIME` take turns on a busy key

This bug is open: a block that writes and calls `TIME` starts again whenever one of its keys is written meanwhile.

**Who found it.** An independent model's test of clients and of programs written for the last release.

**How it shows.** 600 callers send `TIME`, a `SET` of their own key and an `HINCRBY` of a shared one, all with one hash tag. In four seconds 2,261 blocks committed, against 33,277 without `TIME`. Up to 5% get `OVERLOADED`. The last release runs both at one rate.

**The cause.** It is the cost of [keeping the time in order](script-time-runs-back.md). The session takes the time, and checks the version of every key whose reply is returned, which in a block is every key. Only a script can be told the time by its leader.

**Why it is open.** Without the check, `TIME` and `INCR` would give a later number with an earlier time, which is a wrong answer. The cure is a step by which a leader tells the time to a block on its shard. That is a new form in requests and in stored outcomes, and has not been tried.

**The remedy.** Send `TIME` outside the block, or make the block one script whose keys have one hash tag.

**The test.** `tools/defects/timed_block_collapses.py` is expected to fail.
