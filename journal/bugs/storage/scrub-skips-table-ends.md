# The scrub never read the ends of tables

Damage to a table's footer or to the manifest went unseen until the next start, so it could gather on every replica.

**Who found it.** An independent model's test of disks and the operator's tools.

**How it showed.** The last sector of a table went bad on three nodes, five periods apart. The cluster said `HEALTHY`, and after a restart no copy of the rows could be read.

**The cause.** The scrub iterated over the rows of open tables. RocksDB reads footers, properties and the manifest only as it opens them.

**The fix.** Each pass ends by [opening the engine a second time](../../../shell/storage/src/engine/reopen.rs), read-only and with a cache of its own, and seeking into every table. Damage stops the whole disk, unless one of its groups has fewer than three voters.

**The test.** `tools/defects/scrub_skips_table_ends.py` runs real processes. In Rust: `damage_that_only_a_start_would_meet_stops_the_whole_disk` spoils a footer, properties and the manifest, and takes a table away.

**Wrong guesses.** None was built. `VerifyChecksum` cannot be paced or stopped, and opening all tables at once would double the node's descriptors.

**The cost.** The manifest is read once for each 512 tables in a pass, and no obsolete file is deleted meanwhile. This was not measured on a large disk. A node stops serving from such files even if another replica is down. Filters that no start reads are still not checked.
