# Parallel commits

**Conclusion.** The first attempt of a small transaction with an ID commits in one round of consensus, unless its shards are near, busy or hot.
A trade takes 3.0 round trips, the client's own included, where it took 4.1 when routed and 5.1 when not.
