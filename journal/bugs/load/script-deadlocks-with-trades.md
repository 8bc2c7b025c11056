# A script deadlocked with trades

A script's reservation held back a trade on one shard, while the script waited for that trade's intent on another.

**Who found it.** An independent model's test of locks.

**How it showed.** One script cut trades from 5,000 a second to 100, and half of its runs got `OVERLOADED`.

**The cause.** Reservations were outside wound-wait, so only the end of a lease broke the cycle.

**The fix.** The script has one priority. Its read and its commit wound the younger trade, which gives way.

**The test.** `tools/defects/script_deadlocks_with_trades.py`, which depends on the machine's speed, and `a_read_wounds_a_younger_holder_that_its_own_reservation_holds_back` with the three tests after it.

**Wrong guesses.** See [the decision](../../decisions/reservations-in-wound-wait.md).

**The cost.** A wounded trade makes another attempt.
