# Wounded transactions kept a backlog growing for ever

Transactions on several hot keys aborted each other with no deadlock, so after a stall the cluster served fewer than it was offered and never recovered.

**How it showed.** In overload seed 900000037, one node of three is delayed, and the cluster stalls until that node's leaders have left. Afterwards about 980 mixed transactions a second are offered to a cluster that had served 2,100, and it commits about 750. Four attempts in five are aborted, and the backlog never stops growing.

**The cause.** A wounded attempt gave way as soon as it waited for any lock. While a hot key has a queue, its sharers are let in as a group, and an older waiter wounds nearly all of them. They then wait for their next key, which has a queue too, and so they abort. Their retries keep both queues long. The trace showed these attempts taking their locks in one order, in which they cannot deadlock.

**The fix.** An attempt that is wounded on an ordered batch, and waits only for ordered ones, gives way 50 ms after the wound and not at once. Any other gives way at once, as before, and so do the holders of a counter that is read back, whose shard gives a delegation its own grace. Every deadlock is still broken. The seed's backlog now falls from 2,614 to 16 in three seconds, at a higher load, since the load follows the measured capacity.

**The tests.** `an_attempt_that_locks_in_order_gives_way_only_once_its_grace_has_ended` in `core/coordinator/tests/wounds.rs`, and `mixed_transactions_work_off_their_backlog` in `tools/simulator/tests/overload.rs`. That seed is still an expected failure for its latency, since 84% of requests are prompt in the judged second and the aim is 99%.

**Wrong guesses.** Ordering the locks by shard alone, with no ranks, changed little. Nor did ordering every batch that had waited in an earlier attempt. A grace of 20 ms, or one that only retries get, left under a quarter of requests prompt.

**The cost.** A real deadlock among ordered attempts lasts up to 60 ms longer. Those happen while coordinators disagree about which keys are hot, which is mostly at the start of a sale on a large cluster. In five seeds of mixed transactions with 240 coordinators, measured from a cold start, a trial of this grace raised the capacity of four, by up to 3.6 times, and cut that of seed 125 from 5,044 to 1,238 a second. Where waits for locks are much longer than the grace, attempts still abort each other as before. No format changed.
