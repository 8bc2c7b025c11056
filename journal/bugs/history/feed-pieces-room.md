# A page in pieces kept its room, and every version of itself

A page of a key's history that kept changing was kept in every version and could hold the room for pieces for ever, so only its latest version is now kept, and it gives way when it changes or is answered.

**How it showed.** In `tools/defects/feed_pieces_memory.py`, a lost shard makes one page miss its deadline, so that large pages [go in pieces](feed-slow-queue.md). A client then reads the history of a key that is written all the time, whose page has a value of 900 KB. Its node of 256 MiB reached 471, over fast links.
In the protocol tests, such a reader's answer also left every other large page refused for five seconds. And a reader whose page changed every six seconds, and took eight to cross its link, kept the feed from a large transaction for good.

**The cause.** A request's results were kept for ten seconds, however many there were, unless it was answered in its last round. A key's history that is answered without a lost shard's epochs ends before that.
And any progress renewed a page's claim to the room, although it began again whenever its key was written.

**The fix.** A request meets the results of its page in order. So when it meets a new one, [those that it has not met are dropped](../../../core/coordinator/src/download.rs), and if they were of its own page, another may take the room. So may one after any answer but `OVERLOADED`.

**The tests** are `only_the_latest_version_of_a_page_is_kept`, `a_page_that_is_served_beside_a_lost_shard_leaves_its_room` and `a_slow_page_that_keeps_changing_gives_way_to_the_feed`.

**The cost.** A large result that stays the same is fetched again if an earlier one of its page has changed. No format changed.
