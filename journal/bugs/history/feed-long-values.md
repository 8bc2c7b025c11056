# A line of long new values stopped the feed

A long line is now written only as fast as its client reads it, and each node makes room for one such line at a time.

**How it showed.** In `tools/defects/feed_long_values.py`, with `--memory 256MiB`, a block that writes 29 strings of 1 MiB makes a line of 39 MiB. Each node closed the connection that asked for it.

**The cause.** A line was built whole in its connection's buffer, and a connection that holds more than the clients' memory is closed. [Old values can be left out](feed-long-line.md), but new ones are needed to reproduce the data.

**The fix.** A page of more than 2 MiB is [streamed](../../../core/redis/src/resp/replies.rs): its connection holds the transactions, and writes half a megabyte of text at a time.
The transactions alone can exceed the clients' memory, so [one connection of a node](../../../core/connections/src/clients/large_pages.rs) is not charged for its page, and the caches give way meanwhile. Another that needs such room gets `OVERLOADED`.
A client that takes nothing for 5 seconds is charged after all, so it cannot keep the others out.

**The tests** are `a_line_of_the_feed_is_sent_whole_although_it_exceeds_the_memory_for_clients` and `a_node_holds_one_large_page_at_a_time_and_not_for_a_client_that_has_stalled`.
`tools/defects/feed_longest_line.py` has eight consumers read that line, and another of 145 MB, beside one that has stalled.

**Wrong guesses.** Sparing the connection is not enough without the stream. A line repeats a key's name for each member, so an `SPOP` can make one that is forty times as large as its transaction, on every shard at once.
At first only a page of over a quarter of the clients' memory took turns, but eight smaller ones then had their connections closed.

**The cost.** A long line is encoded twice, since its length must be sent first. Consumers of one node take turns at large pages, so one on a slow link delays the others. No format changed.

**What remained.** Many consumers of one such line still [took a small node beyond its memory](feed-crowd-memory.md).
