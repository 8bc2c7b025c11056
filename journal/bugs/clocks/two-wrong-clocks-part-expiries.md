# Two wrong clocks part keys that expire together

This bug is open: where leaders differ by over ten seconds about the time, a read can find one key gone and another of the same expiry time present.

**Who found it.** An independent model's review of the promises that had been narrowed. The guarantees had excepted only the case in which most clocks are wrong.

**How it shows.** In a test of the protocol, one leader takes the time to be an hour later than another. A read of two keys with one expiry time gets one value and one nil. It was not tried on real processes.

**The cause.** A node goes by a majority of only three to five clocks, so two that are wrong the same way can mislead it in a cluster of any size. A time that is over ten seconds off by a leader's own reckoning then [tears no read](../../decisions/whole-keyspace.md).

**Why it is open.** Without that limit, such reads waited for ever. To refuse them instead has not been tried.

**The test.** `keys_of_one_expiry_time_go_together_although_leaders_differ_by_an_hour` is expected to fail.
