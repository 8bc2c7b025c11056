# A block that counts the keys can block a whole healthy shard

A block that counts the keys blocks every write on a healthy shard if it loses its coordinator and its anchor together, and this is open.

**How it showed.** Seed 2986 broke `MajorityServes` at commit `3a48cba7`. Twenty seconds after two of four nodes were lost, shard 0 had its majority and answered `Blocked` for a key on which nothing had ever prepared. It is an ordinary seed, and passes as a disaster.

**The cause.** A block with `DBSIZE` and some writes had closed shard 0's [gate](../../decisions/whole-keyspace.md). Other shards refused it as busy at 11.157 s, but shard 0 prepared it only at 11.747 s, and no `Release` ever reached it. Eleven milliseconds later the coordinator was lost, and so was the majority of the anchor, shard 6. The ID's shard had no outcome. So the intent was stuck, the gate stayed closed, and every write was refused.

**What it means.** This is the guarantees' limit for a transaction that loses its coordinator and its anchor, where the transaction's keys are all of them. Shard 0 cannot know that the attempt aborted, and if it had committed, a write would falsify its count. The simulator's check excuses a shard's keys only while such a transaction has no known end and another shard does not serve.

**What could be done.** Repeating a `Release` sooner might shorten the window, but not close it. That has not been tried.

**The test.** `a_block_that_counts_and_loses_its_coordinator_and_its_anchor_blocks_only_its_own_keys` is expected to fail. It first shows that the same block without the count blocks no other key.
