# Closed subscribers kept the memory that they were closed for

[The fix for repeated writes](closed-subscriber-pays-twice.md) let every slow subscriber linger with its unsent messages.

**Who found it.** An independent model's test of that fix.

**How it showed.** Twenty subscribers stopped reading. Other clients' `SUBSCRIBE`s and large blocks got `OVERLOADED` for three seconds, and Lettuce does not send a refused resubscription again.

**The cause.** Their buffers doubled together to nearly the whole budget, and were freed only when they were overdue.

**The fix.** A slow subscriber that has never begun a block or a write without an ID is dropped at once, as in 0.2.0, since its client can repeat no such write.

**The test.** `tools/defects/closed_subscribers_keep_memory.py`, and the unit test `a_slow_subscriber_lingers_only_if_it_has_written`.

**Wrong guesses.** At first a subscriber whose blocks all had IDs was dropped too. An independent model's test showed Lettuce then resending a block's tail without its ID, so that a payment was made twice. That is `tools/defects/dropped_subscriber_pays_twice.py`.

**The cost.** This part is open: many slow subscribers that have also sent those still linger, and can cause the same refusals. An independent model's test showed that for 3.2 seconds, with subscribers whose one block had only read. That has no script here. A subscriber that stands still for over three seconds is still dropped, and if that is within a block, [Lettuce can run its rest alone](lettuce-pauses-after-reset.md), as in the last release.
