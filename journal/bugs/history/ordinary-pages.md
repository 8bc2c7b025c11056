# An ordinary page of history never crossed a slow link

An ordinary page of history, or one that took several rounds, got no further from one try to the next, so pages are now made smaller after a miss.

**How it showed.** In the protocol tests, no page of the feed came in a minute over a link of 45,000 bytes a second. A key had been given two values of 450 KB, and its history took two seconds and three rounds to fetch. One reader got it, and none of twelve who queued for it.

**The cause.** Only a large result [went in pieces](feed-slow-queue.md). A page of the feed always had 256 KiB, and up to 512 KiB always came whole. A request that ran out of time between two rounds did not count as a miss at all.

**The fix.** Each miss [quarters a page of the feed](../../../core/coordinator/src/download.rs), down to 4 KiB or 2 KiB for each shard. It also quarters what may come whole while pages go in pieces, down to 64 KiB. A request that has fetched a large reply and is then refused counts as a miss.
Each full page of the feed that comes promptly doubles the size again, and 30 seconds without a miss restore it. A page of any size ends at a cursor as before, so nothing is skipped or repeated. Nothing more is kept in memory.

**A wrong guess.** Smaller results alone made the test of twelve readers pass, but other sizes and speeds still served nobody, until a request that ends between rounds was counted too.

**The tests** are `an_ordinary_page_that_takes_longer_than_a_deadline_is_read_too` and `a_queue_of_readers_gets_past_a_slow_page_that_takes_several_rounds`, which were expected failures,
`an_ordinary_page_of_a_keys_history_is_read_over_a_slow_link`, `a_page_whose_rounds_each_come_in_time_but_not_all_together_is_read_too` and `smaller_pages_of_the_feed_leave_nothing_out_and_soon_grow_again`.

**The cost.** A dead leader or a long queue looks like a slow link. The feed's pages are then smaller for up to six prompt pages, or for 30 seconds if few shards have records. Readers of different keys whose pages have over 64 KiB may be told `OVERLOADED` more often in that time. No format changes.
[Two cases are still open](pages-never-in-time.md).
