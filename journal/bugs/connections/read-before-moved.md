# A redirect let a read see a write that was behind it

A `TXN` was answered `MOVED` although a read and then a write had run before it, so a client that resends whole pipelines got a read that saw the later write.

**How it showed.** In `tools/defects/read_before_moved.py`, a pipeline of a `GET` and several `TXN`s is cut by TCP, and its node is cut off before the end arrives. When the pipeline is sent again, the `GET` returns what the first `TXN` behind it wrote.

**The cause.** For this very reason, no read was redirected after a write. But a command with an ID was, and its pipeline may begin with a read just as well.

**The fix.** A connection on which any write has followed a read is not redirected, unless it was `UNORDERED` at that read.
At first this missed a write that was still waiting for the read. `no_moved_follows_a_write_that_is_still_waiting_behind_a_read` shows that.

**The test.** `no_moved_follows_a_write_that_a_read_before_it_would_see_if_sent_again`.
`moved_waits_for_the_replies_before_it` expected a redirect after that very sequence, so its first six commands are now `TXN`s and not `GET`s.

**Wrong guesses.** Such a pipeline usually has other errors too, for which many clients would not resend it. But a node cannot know which client it has.

**The cost.** A stock cluster client that reads and trades on one connection gets `UNAVAILABLE` from a node that is cut off, [until it refreshes its map or connects again](stuck-on-cut-off-node.md), as one that wrote without IDs did before.
`CLIENT UNORDERED ON` keeps its redirects. No format changed.
