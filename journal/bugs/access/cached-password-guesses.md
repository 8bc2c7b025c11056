# A password that had matched once could be guessed without the slow hash

The cache of passwords answered a right guess at once, so a guesser could skip the slow hash by never waiting for the wrong ones.

**How it showed.** It was found by reading [the design](../../decisions/security.md), and has no script.

**The cause.** Nothing limited how often the cache could be asked.

**The fix.** Each address [may miss the cache](../../../shell/server/src/auth/passwords.rs) 200 times a second, after a burst of 1,024. Beyond that the cache tells it nothing, and even a right password waits for the slow hash.
Addresses share 256 budgets, so a guesser with very many addresses still gets 256 times that rate.

**The test.** `an_address_that_keeps_guessing_is_not_told_by_the_cache_when_it_is_right`.

**Wrong guesses.** One budget for each user would let any stranger stop that user's logins. No design can tell a guesser nothing and also answer a right password quickly from the same address.

**The cost.** A client that shares an address or a budget with a fast guesser, as behind a load balancer, may have its logins answered `OVERLOADED` during the flood. Open connections are not affected.
