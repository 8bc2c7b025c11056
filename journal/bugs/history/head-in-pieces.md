# The feed said that history was off while a large record came in pieces

A shard that was asked only for its head was asked for a piece of it, and its refusal was taken to mean that history was off.

**How it showed.** Seed 279 of the first build that had mergers. No release had the bug.

**The cause.** Every query of a page used to be a scan, so all of them went in pieces over a slow link. A merger scans only the shards that it needs, and asks the others for their status.

**The fix.** Only a scan is asked for in pieces.

**The test.** `a_consumer_whose_merger_lacks_only_a_large_record_gets_that_in_pieces`, which has a mutant.
