# A coordinator forgets outcomes that a lost anchor has stranded

This bug is open: keys on a healthy shard stay blocked if their anchor is lost, and their running coordinator has had more outcomes to keep than it has room for.

**Who found it.** An independent model's review of the promises that had been narrowed.

**How it shows.** In a test of the protocol with a table of 1,000 bytes, 30 trades are acknowledged, and their anchor, which also has their IDs, is lost before it has resolved any. The first trade's key on a healthy shard gets `UNAVAILABLE`. After two such trades it is served. It was not tried at full size.

**The cause.** The [table of outcomes](../recovery/lost-anchor.md) for silent shards has 4 MiB for each worker, which is about 30,000 attempts, and drops its oldest.

**Why it is open.** No fix has been tried. A coordinator could tell the participants before it drops an outcome, or take no more transactions for that shard.

**The test.** `a_coordinator_tells_of_every_commit_however_many_a_lost_anchor_has_stranded` is expected to fail. Writing it showed that the earlier tests of that table passed with no table at all, since the lost shard still told of its receipts. They now hold those questions back.
