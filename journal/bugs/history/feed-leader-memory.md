# Readers of history took the leaders' node beyond its memory

Nothing bounded the large records that a node loaded for its shards or queued for its peers, and both are now bounded for the whole node.

**How it showed.** In `tools/defects/feed_many_large.py`, a node of 256 MiB leads 32 shards that have each had a transaction of 7 MiB. A single consumer took it to 411 MiB. With 128 readers of keys' histories it reached 296.
In `tools/defects/feed_slow_crowd.py`, consumers on seven nodes ask over slow links for one such transaction, and its leader reached 406 MiB.

**The causes.** For each page of the feed, every shard loaded its next record at the same moment, if only to find that it was too large and not yet due. The disk's readers could load faster than the workers took the rows.
And each link could queue 64 MiB of answers, most of which nobody awaited any more.

**The fix** has three parts.

- The change log has [its own reader threads](../../../shell/storage/src/history_reader.rs), one for each 256 MiB of `--memory`. They wait while the workers have yet to take the large pages that they were given.
- A leader remembers the last few [gaps before large records](../../../core/shard/src/history/scan.rs), and answers within them without a load.
- All of a node's links share [a budget for pages of over 2 MiB](../../../core/transport/src/queue.rs). One that does not fit is dropped, and its coordinator asks again. So is one that has waited for three seconds.

**The tests.** `large_pages_of_history_are_loaded_no_faster_than_they_are_taken`, `a_large_record_is_not_loaded_for_every_page_that_comes_before_it`, `all_links_together_hold_only_so_many_huge_pages` and `a_slow_link_keeps_no_page_that_nobody_awaits`.

**Wrong guesses.** Twenty nodes' consumers did not fill a leader while their links were fast. Fewer threads alone made each page take two seconds with 160 such shards, so a few more would have stopped the feed for good.
With the gaps, 256 shards give 17 of these lines a second.

**The cost.** A small node reads its change log with one thread, for backups too. What that costs on a slow disk was not measured. While slow links hold the budget, a huge page for any other node waits for a resend, or is refused, [for a few seconds at a time](feed-beside-slow-links.md). No format changed.
The pages of backups were [bounded later](../backups/backup-many-jobs.md).
