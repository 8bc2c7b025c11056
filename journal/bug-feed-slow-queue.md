# A queue of consumers cannot get past a slow page

This bug is open: if a page takes over 0.6 seconds to fetch and several consumers wait for it on one worker, each can get its turn too late, and all are then refused over and over.

**How it showed.** Twelve consumers on one node each asked for a transaction of 7 MiB until they had it, over peer links of 45 Mbit/s. One alone gets it in 1.3 seconds. Of the twelve, one had it after 40 seconds, and in another run four after a minute.
A page of 0.9 seconds stopped them too, and one of half a second does not in the protocol test. No answer is wrong. Four consumers that kept asking fared as badly without [the giving up of late pages](bug-feed-beside-slow-links.md).

**The cause.** [Readers of history take turns](bug-feed-crowd-memory.md), oldest first, and wait for up to 2 seconds. A reply is awaited for 0.6 seconds more. In a standing queue, whoever gets the turn has little more than that left, so nobody is served and nobody leaves. The page still crosses the link, and holds up the next.

**What was tried.**

- After a turn that outlasted its request's deadline, the next went to the newest reader. That served no more of them, on a link with deep buffers.
- After such a turn, every reader that had already arrived was refused, so that a fresh one went next. On a link with small buffers, a consumer then got past every 3 seconds. With deep buffers only three did in 45 seconds.
  It would also refuse readers of small pages, and of healthy shards, for as long as one consumer kept asking for a page that cannot come. So it was not kept.

**What has not been tried.** The consumers of one page could share one fetch. Or a request could tell its shard how long it has left, so that no link carries a page that must come too late.

**The test** is `a_queue_of_consumers_gets_past_any_page_that_one_alone_would`, which is an expected failure.

**What to do meanwhile.** Read through the node that leads the shard, or let one consumer at a time get past the line.
