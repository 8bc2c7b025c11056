# `SCAN` never ended on thousands of empty shards

**How it showed.** On 2,500 idle shards with 20 keys, `SCAN 0` always got `OVERLOADED`, so no cursor ever came.

**The cause.** A [scan](../../../core/coordinator/src/tasks/key_scan.rs) asks one shard after another until its page is full, and it dropped its progress at the deadline.

**The fix.** A page that has crossed 64 shards ends after an eighth of the deadline, and says where to go on. `KEYS` and `FLUSHALL` need every shard, so they are still refused in such a cluster. Asking several shards at once would mend that.

**The test.** `pages_of_a_scan_cross_thousands_of_empty_shards_and_miss_none`.
