# A tail that could not be merged grew without bound

Behind a lost anchor, a sorted set's tail grew until it could not be read, or until a commit that counted it stopped every leader of its shard.

**Who found it.** An independent model's test of [the fix for long tails](tails-end-cluster.md). No release has the bug.

**How it showed.** A board took 31,000 members of 2 KB while one sale on it waited for a lost shard. A `ZREM` then voted with the tail under 64 MiB, and committed with it over. Each leader aborted with `an intent's writes stay possible`. On nodes of 256 MiB, such a board could not be counted after the outage either.

**The cause.** There were two. Every write that could not afford the merge left notes, while the leader's own merge could not lock the key, and nothing bounded that. And a commit counted the members under a fresh set of limits, although a replay must have none.

**The fix.** A merge that cannot have its key, and finds 256 notes or more, closes it to further sharers until those that hold it have gone. The count inherits the replay's freedom from limits.

**The first form of the fix** went only by writers, and closed a key however short its tail was. Another independent model's test showed that an intent which only read a member let the tail grow as before, and that one batch on forty boards closed the last of them. With that reader it also reached the second cause, and found it mended.

**The tests.** `a_tail_that_cannot_be_merged_stops_growing_until_its_key_is_free`, whose mutant is `unmerged_tail_stops_growing`, and the scripts `one_batch_closes_board`, `backlog_of_zadds_ends_cluster` and `backlog_of_zadds_jams_board`. The set-up of the last two ends when one leader has refused the board's writes for four seconds. With the bound, no test is known to reach the second cause.

**The cost.** A sorted set that has 256 notes, and on which a write has met over 4 MiB of merging, takes no writes while an intent on it waits for a lost shard. If that intent aborts, each read merges the tail for itself until the next write.

**What else was weighed.** A list counts its tail from its header. A sorted set's header cannot tell that, and counting the notes would make every write load them.

## What is left

A third test showed that four such batches in a row leave 256 small notes, and close a key whose tail one write would have merged. That is `few_batches_close_board`. The key should close only if its tail alone passes the allowance.
The two scripts of backlogs are closed in that way after 256 members, so they no longer build a long tail.
