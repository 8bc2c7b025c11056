# A read saw an expiry, and missed the writes before it

This bug is open for counts, pins and reads of over 64 steps, and is fixed for other reads: a read found a key expired, but missed writes that were made while that key was there.

**Who found it.** An independent model's test of expiry under load, with no faults. `b6749427` has it too.

**How it showed.** Bids were `TXN IF open EXISTS ADD bids 1`, and `open` expired. A block that read both keys saw the auction closed with 41 bids, and the final count was 45. No serial order gives that.

**The cause.** A read that has seen half of some keys that expire together [reads its snapshot again](../../decisions/whole-keyspace.md#keys-that-expire-together), together with the later deletions. That leaves out the commits between the snapshot and those deletions.
One key was enough. If it expired between a read's snapshot and its second pass, the shard reported it both as found and as expired, so the read took itself for torn.

**The fix** has two parts. A shard [reports](../../../core/shard/src/mvcc/census.rs) only the expiries that the snapshot includes. And a [narrow read](../../../core/coordinator/src/tasks/read.rs) that really is torn waits for the deletions as before, and then starts again.

| auctions out of 200 that were seen closed without their last bid | before | first part | both |
|---|--:|--:|--:|
| The read names one key that expires. | 16 | 0 | 0 |
| It also names another with the same time. | 117 | 19 | 0 |

**The tests** are `a_second_pass_does_not_see_an_expiry_that_follows_a_write_which_it_misses` and `a_read_that_falls_between_two_expiries_sees_the_writes_before_both`. The simulator had not noticed either case.

**The cost.** A torn read takes one or two more passes. One that is torn every time, because its keys live for only a few milliseconds, is refused when its time is up.

## What is left

A count or a wide read can meet a new expiry in every pass, so starting again would starve it. It still takes the later deletions into its snapshot. A count needs no twin among its named keys, since it sees every key.
`so_does_a_wide_read` is expected to fail, and blocks with `DBSIZE` showed the bug on real processes. A pin, and so a backup, takes in later deletions in the same way, which was read from the code and has no test.
A transaction that writes is not affected, because a torn attempt is refused.
