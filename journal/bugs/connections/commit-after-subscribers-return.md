# A transaction in doubt can commit after its subscribers have returned

This bug is open: a block that publishes gets `UNKNOWN`, its subscribers are closed and return, and it then commits with no message and no second close.

**Who found it.** An independent model's test of the fix for [messages that were lost in silence](messages-lost-in-silence.md). 0.2.0 loses the message too.

**How it showed.** A proxy between nodes held a block for 2.6 seconds. The subscriber was closed, subscribed again and read the old value, which the block then replaced.

**The cause.** The publisher makes one gap, dated when it gives the transaction up. Only it has the messages, and it never learns the outcome.

**Why no simple rule ends it.** The network can hold a write for any time, so a second gap after a fixed delay only moves the window. Closing subscribers until the outcome is known would never end for a write without an ID, whose outcome nobody can ask for.
A sound fix must either bar the attempt at its shard before the last gap, or mark the transaction so that the shard that commits it reports a gap. Both change the commit protocol, and neither has been tried.

**The test** is `tools/defects/commit_after_subscribers_return.py`, which is expected to fail.
