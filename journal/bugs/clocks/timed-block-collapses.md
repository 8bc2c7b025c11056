# Blocks with `TIME` took turns on a busy key

A block that wrote and called `TIME` started again whenever one of its keys was written meanwhile.

**Who found it.** An independent model's test of clients and of programs written for the last release.

**How it shows.** 600 callers send `TIME`, a `SET` of their own key and an `HINCRBY` of a shared one, all with one hash tag. In four seconds 2,261 blocks committed, against 33,277 without `TIME`. Up to 5% get `OVERLOADED`. The last release runs both at one rate.

**The cause.** It is the cost of [keeping the time in order](script-time-runs-back.md). The session takes the time, and checks the version of every key whose reply is returned, which in a block is every key. Only a script can be told the time by its leader.

**The fix.** Without the check, `TIME` and `INCR` would give a later number with an earlier time. So the block's `TIME` becomes the script `return redis.call('TIME')`, with no keys. The coordinator sends it to the anchor as it does a script that borrows, and the anchor tells the time while all of the block's keys are held. If the anchor cannot, the session tells it as before.

**The test.** `tools/defects/timed_block_collapses.py`, and `blocks_on_a_busy_key_are_told_the_time_in_order_with_one_request_each`.

**Wrong guesses.** The cure was thought to need a new step, and so a new form of stored outcomes. A script's reply is such a form already.

**The cost.** The anchor runs one short script for each such block.

## What is left

A block still takes turns if another of its commands must ask something first. Those are scripts, a second `TIME`, `PUBLISH`, and commands such as `RENAME`. So does one that [sets a lifetime, or shares members across shards](anchor-tells-time-out-of-order.md).
