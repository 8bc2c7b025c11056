# An unfinished parallel commit cannot be migrated

This bug is open: a node of `dffd4bf` that crashed with a parallel commit unfinished must run that release once more before it is upgraded.

**Who found it.** The first fixture for the [migration](../../decisions/stored-formats.md), which was written on a busy machine.

**How it shows.** The node exits with advice, and leaves its directory untouched.

**The cause.** A parallel commit was decided by the votes of all its shards, so no replica can settle one alone. To drop its vote would let the anchor abort a commit that was acknowledged.

**Why it is open.** The core would have to keep the old protocol for one start. That has not been tried.

**The test.** `a_node_that_holds_an_unfinished_parallel_commit_migrates` is expected to fail. `a_node_that_holds_an_unfinished_parallel_commit_is_refused_untouched` requires the refusal to be harmless meanwhile.
