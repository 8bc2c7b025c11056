# A suspended node's subscriber missed a message and stayed open

A node whose clocks had stopped dated a missed message before its subscriptions, and so closed none of them.

**Who found it.** An independent model's test of connections.

**How it showed.** In `tools/defects/subscriber_sleeps_through.py`, a node sleeps for 25 seconds. Its subscriber gets the second message without the first.

**The cause.** The sender tells how long ago the missed round was, and the receiver counted that back on a clock that had stood still.

**The fix.** A worker notes when its timestamps leap ahead of its monotonic clock, as they do when it wakes and hears from any other node. No gap is dated before that moment.

**The test.** The script, and `a_gap_is_not_counted_back_across_a_suspension`.

**Wrong guesses.** Dating a gap no earlier than the sender's last round would spare a subscription that came between that round and the sleep. Closing every subscriber would close those of each node that has just restarted.

**The cost.** After a leap of the timestamps, a gap may close subscribers that missed nothing. A node whose timestamps were ahead of all others by as long as it slept sees no leap. No format changed.
