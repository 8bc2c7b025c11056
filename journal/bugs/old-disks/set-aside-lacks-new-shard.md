# The listing of lost writes left out a whole shard

Files that were set aside listed only the shards that had cuts, and a shard that the trusted map never had has none.

**Who found it.** An independent model's test of disks and the operator's tools.

**How it showed.** 54 of 300 lost writes were missing from the listing, with no warning.

**The cause.** No cut was taken to mean that nothing was lost.

**The fix.** The cuts also name the first shard number that the map does not use. The whole log of every shard from that number on is listed.

**The test.** `tools/defects/set_aside_lacks_new_shard.py` runs real processes. In Rust: `every_write_of_the_shards_that_the_map_lacks_is_listed`.

**Wrong guesses.** None.

**The cost.** None. If the cluster has given the same number to another new shard before the node returns, the lost shard is still left out, since nothing tells two histories' shards apart.
