# A scripted item drop livelocked

Under a crowd, each turn of a hot key went to a script that had no time left to use it.

**Who found it.** An independent model's test of locks.

**How it showed.** Sales fell from hundreds a second to 20, for as long as the crowd stayed.

**The cause.** The queue was served oldest first, however long it was, and a command that was refused kept its place for its whole lease.

**The fix.** A read leaves the queue while it still has time to commit, a slow queue refuses newcomers, and every ending gives up its places. In one run 30 buyers got 172 sales a second, and 3,972 got 150. The refusal of newcomers was [later removed](order-book-collapses.md).

**The test.** `tools/defects/scripted_drop_livelocks.py`, which depends on the machine's speed, and `a_long_queue_refuses_only_those_that_run_short_of_time`, `no_lease_outlasts_its_commands_time` and `a_txn_that_fails_its_guard_gives_up_its_reservations`.
Since [loans](../../decisions/lent-keys.md), the script's sale reserves nothing and is too fast for its crowd. So it first sells by the same script with undeclared keys, which stays in the queue, under the same limits.
With the fix taken out of the queue, 2,564 buyers then got 4 sales a second, against 147 to 184 with it. The script still passed while only the rule that no lease outlasts its command was left in.

**Wrong guesses.** See [the decision](../../decisions/reservations-in-wound-wait.md).

**The cost.** A command that fails after it has reserved a key takes one more round trip. One in a crowd is refused after 1.6 seconds, not 2.
