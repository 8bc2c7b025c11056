# A stored abort was said to have had no effect

If the reply to a stored fence or abort was lost and the shard was then busy, the request got `OVERLOADED` or `UNAVAILABLE`, although it had settled its ID for good.

**How it showed.** It was found by reading. `OUTCOME` fences an ID, and the leader dies before its reply leaves. The successor is too busy to write, and refuses the second copy.
The client is told that its request had no effect, yet the ID is fenced. A transaction whose guard failed on another shard could end in the same way. No data was changed, and no outcome ever changed.

**The cause.** The coordinator takes a refusal to mean that no copy of the message was or will be stored. The shard's record of the refusal covers the later copies.
But a copy that was stored left no record, and a busy shard refuses before it loads the receipt.

**The fix.** Storing the receipt leaves a record too, as a refused `Decide` does, and any later copy is answered from it.

**The test.** `a_fence_that_was_stored_is_not_said_to_have_had_no_effect_by_a_busy_successor`. There is no script, since real processes would have to lose one reply and then refuse every copy.

**Wrong guesses.** The coordinator could answer `UNKNOWN` whenever it had sent a second copy. That would hide an outcome that the shard knows, and would not cover a copy that the network makes.

**The cost.** Each such abort logs a record of a few dozen bytes, which is kept for a few seconds. The formats are unchanged.
