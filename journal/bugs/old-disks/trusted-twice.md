# One old copy that is trusted twice

One copy that was trusted twice could give two histories the same term, so each now has [a random name](../../decisions/fencing.md), and a node from the other stops and keeps its files.

**The suspicion.** An operator trusts one old copy beside one replica, and later the same copy beside the other. Only wall time [orders the two terms](../../decisions/old-disks.md#what-a-hostile-reading-found), so with a wrong clock the earlier history can prevail.

**Why the order cannot be fixed.** The two sides share no message and no disk. Each sees exactly what it would see if it were the only one, or if the order were the reverse. Each has also acknowledged writes that the other lacks, so some are lost in either order.

**What can be promised** is that the loss is not silent. The two sides have different terms, so when they meet, the replicas of the lower one find their commits contradicted, and stop.
That now holds if they [were killed](killed-witness.md) or [return late](late-witness.md) as well.
`a_copy_that_is_trusted_twice_loses_neither_history_unnoticed_whatever_the_clock_says` tries both orders of the clock, and a tie.

**What is left.** If the two clocks read within a quarter of a second of each other, the two sides draw the very same term with a chance of at most one in 8,192. Their entries could then not be told apart.
The expected failure is `a_copy_that_is_trusted_twice_takes_two_terms_although_its_clock_and_its_draws_repeat`, which gives both trusts the same random numbers.
