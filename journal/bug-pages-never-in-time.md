# Some pages never cross a slow link in time

This bug is open: a backup's page, an ordinary page of history, and a page that changes or takes several rounds do not get further from one try to the next, so over a slow link each can be refused for ever.

**How it showed.** No answer is wrong, and the reader gets `OVERLOADED` every time.

- Three real nodes had peer links of 2 Mbit/s, and 2 MiB in each shard. A backup that could reach only one node failed after a minute. One that could reach all three finished, since it tries up to five nodes in turn, and so found each shard's leader.
  A page of a snapshot has 1 MiB, and a page of changes may be one whole transaction.
- An ordinary page of the feed has 256 KiB, and one of a key's history up to 512. In the protocol test, none came in a minute over a link of 45,000 bytes a second.
- A key was given a large value every six seconds, and the first page of its history took eight to cross. It began again each time.
- A key had been given two values of 450 KB, and its history took two seconds and three rounds to fetch. One reader got it, and none of twelve who queued for it.

**The cause.** Only a large result of a reader's scan [goes in pieces](bug-feed-slow-queue.md) that outlast their request, and only while it stays the same. Every request repeats the rounds before it, and none begins after the deadline, which in a standing queue comes just after the turn.

**What has not been tried.** A snapshot's page would need a new request between nodes to go in pieces. A coordinator could ask for smaller ordinary pages after a miss, but it cannot tell a slow link from a leader that has died.

**The expected failures** are `a_page_that_takes_longer_than_a_deadline_to_cross_its_link_is_copied`, `an_ordinary_page_that_takes_longer_than_a_deadline_is_read_too`, `a_slow_page_that_keeps_changing_is_read_too` and `a_queue_of_readers_gets_past_a_slow_page_that_takes_several_rounds`.
