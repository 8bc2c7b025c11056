# A long tail made its list unusable

After an outage elsewhere, `LLEN` and `LPOP` were refused as too large, and a small append was aborted for good.

**Who found it.** An independent model's test of shared collections.

**How it showed.** A list took 8,150 appends of 2,030 bytes behind one that was then aborted.

**The cause.** Each step merged the whole tail, and its request was charged for that, twice for each element.

**The fix.** A request does not pay for others' notes. One that would go through over 64 MiB of them, or would be too large to log with them, has the leader [merge those tails](tails-end-cluster.md), and is retried.

**The test.** `a_request_does_not_pay_for_the_tails_that_others_have_left`, in `core/shard/tests/protocol/votes.rs`. `tools/defects/long_tail_jams_list.py` appends while an earlier append's anchor is lost. Such writes [are now refused for some seconds](../../decisions/shared-collections.md#the-order-of-real-time), so its set-up retries for longer than it did. Its check is the same, and it still fails with `46479ff47`.

**The cost.** A read of a pinned snapshot is still refused as too large if it meets over 64 MiB of that work, since no merge can change what it sees. One list's tail is always less.
