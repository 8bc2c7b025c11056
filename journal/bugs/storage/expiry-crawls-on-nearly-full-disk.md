# Expiry crawled on a disk that was far from full

[The ration of deletes](deletes-eat-the-reserve.md) slowed the expiry of sets on a disk that was 65% used, and it now charges only what is logged.

**Who found it.** An independent model's test of that fix. No release had the bug.

**How it showed.** 3,000 sets of 1,000 members took 47 seconds to expire, against 3 on an empty disk. With 150 short-lived sets a second, expiry fell behind, and `DBSIZE` and `SNAPSHOT BEGIN` were refused.

**The cause.** The sweep was rationed on any disk below four reserves. It was charged for every member, although one change deletes them all. So one key of each page of 256 was admitted, and the others were loaded, evaluated and refused.

**The fix.** A collection that one change deletes is charged for that change, unless history is on, whose record names each member. The 3,000 sets now go in under 5 seconds on a busy machine.

**The first form of the fix** also stopped rationing the sweep until disks were full. Another independent model's test, `expiry_overruns_a_nearly_full_disk`, then ran disks of 200 MiB out of space from 80%, with 50,000 small sets. That is an outage, which `46479ff47` has too, so the ration is back. The same test saw 48 shards at 85% stay stuck with and without it, in one run.

**The cost.** On a nearly full disk, collections that are logged member by member expire slowly. With history on, that is all of them.

**The tests** are `tools/defects/expiry_crawls_on_nearly_full_disk.py` and `lifetimes_outrun_a_nearly_full_disk.py`, and the shard's `a_disk_that_is_nearly_full_slows_only_an_expiry_that_logs_much` and `a_full_shard_charges_an_expiry_only_for_what_it_logs`.

## What is left

A third test measured that cost, in `expiry_crawls_with_history`. With history on and a disk 65% used, 3,000 sets of 1,000 members took over 25 seconds against 6 in `46479ff47`, and counts, snapshots and backups were refused meanwhile. 50,000 sets of 100 took 19 seconds against 5 with history off.
The ration stays, since running out of space is worse. It should begin only nearer the reserve, or grow with the free space.
