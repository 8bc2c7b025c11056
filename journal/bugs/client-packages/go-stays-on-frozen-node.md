# Go callers with short deadlines never left a frozen node

The Go package blamed a node only if one call had waited 5 seconds for it.

**Who found it.** An independent model's test of the clients and recipes.

**How it showed.** With contexts of 4 seconds, all 80 calls in 40 seconds failed while every shard served.

**The cause.** Silence was timed for each call, and a call whose context had ended counted for nothing.

**The fix.** Silence is timed for each node, from the first call that gave up since its last reply. The other packages have no deadline for a call.

**The test.** `go_stays_on_frozen_node`.

**Wrong guesses.** None.

**The cost.** Two calls that give up 5 seconds apart, with no reply in between, move the client from a node that may be healthy.
