# A queue of consumers could not get past a slow page

If a page took over 0.6 seconds to fetch, each of several consumers got its turn too late, so a large page that has missed a deadline is now fetched in pieces that are kept for the next request.

**How it showed.** In `tools/defects/feed_slow_queue.py`, twelve consumers on one node each asked for a transaction of 7 MiB until they had it, over peer links of 45 Mbit/s. One alone gets it in 1.3 seconds. Of the twelve, one had it after 40 seconds, and in another run four after a minute.
A page of 0.9 seconds stopped them too, and one of half a second does not in the protocol test. No answer is wrong. Four consumers that kept asking fared as badly without [the giving up of late pages](feed-beside-slow-links.md).

**The cause.** [Readers of history take turns](feed-crowd-memory.md), oldest first, and wait for up to 2 seconds. A reply is awaited for 0.6 seconds more. In a standing queue, whoever gets the turn has little more than that left, so nobody is served and nobody leaves. The page still crosses the link, and holds up the next.

**Wrong guesses.**

- After a turn that outlasted its request's deadline, the next went to the newest reader. That served no more of them, on a link with deep buffers.
- After such a turn, every reader that had already arrived was refused, so that a fresh one went next. On a link with small buffers, a consumer then got past every 3 seconds. With deep buffers only three did in 45 seconds.
  It would also refuse readers of small pages, and of healthy shards, for as long as one consumer kept asking for a page that cannot come. So it was not kept.
- After such a turn, only requests that had waited for over 0.1 seconds for a page that might be large were refused. That passed the protocol test, but on real nodes three of twelve were served in a minute.

**The fix.** For 30 seconds after a large page has failed to come, its coordinator [asks for large pages in pieces](../../../core/coordinator/src/download.rs), each of which is sized to take 0.3 seconds on the link. It keeps them for the next request,
so a late turn or a slow link still gets further, and the consumers of one page share one copy. It keeps the pieces of one page at a time. Other large pages are refused until that one is served, or has got no further for 5 seconds. Ordinary pages come whole as before.

A shard [keeps nothing](../../../core/model/src/history/pieces.rs) between two pieces. It scans again, and names what it found by a digest. Every request asks every shard at least once, and takes only the records from what was kept, and only if their digest is the same.
So a page's head, its epochs and its errors are as fresh as any other's, and a change of leader loses nothing.

**The tests** are `a_queue_of_consumers_gets_past_any_page_that_one_alone_would` and the five after it. Their link now takes time by the byte, where it took the same time for each page.

**The cost.** The format between nodes is now 15. Each piece costs its leader a whole scan, so a record of 7 MiB is loaded some 25 times over a link of 8 Mbit/s, and a few times over a fast one.
A consumer is told `OVERLOADED` until the last piece has come, and must ask the same worker again within 30 seconds. `tallyport changes` gives up after 30 seconds unless it is following, and may then be run again. [Ordinary pages](ordinary-pages.md) and [a backup's](../backups/backup-slow-link.md) were dealt with later, and [two cases are open](pages-never-in-time.md).
