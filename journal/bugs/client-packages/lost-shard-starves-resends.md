# Callers of a lost shard took the resends that others needed

When the node in use froze, calls on healthy shards waited for a retry budget that the callers of lost shards kept empty.

**Who found it.** An independent model's test of the clients and recipes.

**How it showed.** About 1,500 healthy payments ended `Unsettled` without having tried a second node.

**The cause.** Every resend took a token, whatever had failed.

**The fix.** In all four packages, a resend needs no token if its connection failed and the next node has not failed in the last 5 seconds. Each such failure marks a node, so the budget applies again once all have failed.

**The test.** `lost_shard_starves_resends`, and tests in Python and TypeScript in which a caller leaves a dead node although the budget is spent.

**Wrong guesses.** Making only the first resend free would not do, since the next node in the list may be dead too.

**The cost.** All the calls that waited for a frozen node reach the next one at once.
