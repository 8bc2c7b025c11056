# Some pages never cross a slow link in time

This bug is open: over a slow link, a page of a key's history that keeps changing can be refused for ever, and so can a crowd of readers on a very slow one.

**How it showed.** No answer is wrong, and the reader gets `OVERLOADED` every time. Both cases are from the protocol tests.

- A key was given a large value every six seconds, and the first page of its history took eight to cross. It began again each time.
- A key had been given two values of 900 KB, and the link carried 90,000 bytes a second. One reader got its history within a minute, and twelve did later, but none of forty did in 400 seconds. At 9,000 bytes a second, four consumers of the feed got a page, and none of twelve did.

**The cause.** A first page must show every write that was acknowledged before its request. If the key is written faster than the link can carry, no such page can arrive, and an older one would be stale.
In a standing queue a turn comes just before the deadline. It must be enough for the smallest page, and for the rounds that come before the one that [goes in pieces](feed-slow-queue.md). That second cause was not traced further.

**What has been fixed.** [A backup's pages](../backups/backup-slow-link.md), [a restore's batches](../backups/restore-slow-link.md), and [ordinary pages and most that take several rounds](ordinary-pages.md) now get on.

**The expected failures** are `a_slow_page_that_keeps_changing_is_read_too` and `a_crowd_of_readers_gets_past_a_page_of_several_rounds_that_takes_half_a_minute`.
