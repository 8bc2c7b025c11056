# A transaction in doubt could commit after its subscribers have returned

A block that publishes got `UNKNOWN`, its subscribers were closed and returned, and it then committed with no message and no second close.

**Who found it.** An independent model's test of the fix for [messages that were lost in silence](messages-lost-in-silence.md). 0.2.0 loses the message too.

**How it showed.** A proxy between nodes held a block for 2.6 seconds. The subscriber was closed, subscribed again and read the old value, which the block then replaced.

**The cause.** The publisher made one gap, dated when it gave the transaction up. Only it has the messages, and it never learns the outcome.

**The fix.** An anchor [refuses an attempt that is 4 seconds old](late-write.md) by its hybrid clock, which any request raises. So 4 seconds after the `UNKNOWN`, the publisher reads a key that the transaction writes, until it gets an answer. The transaction has then committed or never will, and the publisher makes a second gap.

**The test** is `tools/defects/commit_after_subscribers_return.py`.

**Wrong guesses.** That a fix must change the commit protocol, since the network can hold a write for any time. It can, but the anchor's limit on age already bars such a write, and only a logged commit can be later than that. The read waits for that one.

**The cost.** Each such `UNKNOWN` closes every subscriber twice. The worker keeps one key for each, and reads it once a second while its shard is down.
