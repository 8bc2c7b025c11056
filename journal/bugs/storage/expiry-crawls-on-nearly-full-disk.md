# Expiry crawled on a disk that was far from full

[The ration of deletes](deletes-eat-the-reserve.md) slowed the expiry of sets on a disk that was 65% used, and it now applies only on full disks and charges what is logged.

**Who found it.** An independent model's test of that fix. No release had the bug.

**How it showed.** 3,000 sets of 1,000 members took 47 seconds to expire, against 3 on an empty disk. With 150 short-lived sets a second, expiry fell behind, and `DBSIZE` and `SNAPSHOT BEGIN` were refused.

**The cause.** The sweep was rationed on any disk below four reserves. It was charged for every member, although one change deletes them all. So one key of each page of 256 was admitted, and the others were loaded, evaluated and refused.

**The fix.** The sweep is rationed only while disks are full, and for a minute afterwards. A collection that one change deletes is charged for that change, unless history is on, whose record names each member. The 3,000 sets now go in under 5 seconds on a busy machine.

**The cost.** The sweep is not held back until a nearly full disk becomes full, as in earlier releases. With history on, large collections still expire slowly on full disks and for that minute.

**The tests** are `tools/defects/expiry_crawls_on_nearly_full_disk.py` and `lifetimes_outrun_a_nearly_full_disk.py`, and the shard's `a_disk_that_is_only_nearly_full_does_not_slow_expiry` and `a_full_shard_charges_an_expiry_only_for_what_it_logs`.
