# Old versions grew with the number of shards

Each shard kept 4 MiB of old versions however little memory there was, and a node's shards now share 32 MiB.

**Who found it.** An independent model's review of the journal.

**How it showed.** One node had `--memory 256MiB`, two threads and 128 shards, and 32 clients overwrote values of 100 KB. It grew to 403 and 377 MiB in two runs.

**The cause.** Old versions get half of a shard's cache. They had a floor of 4 MiB, so that reads could finish with a small cache, and nothing added those floors up.

**The fix.** The shards that need more than half of their caches [share 32 MiB evenly](../../../core/shard/src/limits/old_versions.rs), with at most 4 MiB for each. A busy shard among idle ones keeps what it had.
The same load then took 237 MiB, and 259 MiB with values of 1 MB, which had taken 401 and 304. Each of those is one run.

**The cost.** Where over eight shards of a small node are written fast, old versions go sooner, so reads across shards start again more often. Each thread can still take one request of the largest size, and each shard keeps one open entry.

**The test** is `the_old_versions_of_a_nodes_shards_share_one_bound_however_many_there_are`.
