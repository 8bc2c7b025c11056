# Large replies let the waits of a pipeline add up

A reply that filled the socket for an instant gave every command behind it a whole new deadline, so a short pipeline could be answered far later than 3 seconds after it was read.

**Who found it.** The simulator, in seed 531 at `d550b3d7`. The rule is as old as `f4bd482c`.

**How it showed.** A client sent three `KEYS *` among some twenty statements, and each took a second. It took each reply at once, and the third came after 3.24 seconds.

**The cause.** Time does not run while a client leaves its replies untaken. `Arrivals::note_poll` renewed the deadline after a stall of any length, unless a request had just failed.

**The fix.** Brief stalls renew it only once they add up to 100 ms.

**The cost.** A short pipeline with large replies that needs over 2 seconds on the shards has its last commands refused, as one with small replies always had.

**Wrong guess.** It looked like the [time at the head](../../decisions/time-at-the-head.md) of a long pipeline. But the trace showed a new deadline after each large reply, and after no other.

**The test** is `large_replies_that_are_taken_at_once_give_those_behind_them_no_time`, which fails without the fix. With it, seed 531 runs as before up to that pipeline, whose late commands are refused in time.
