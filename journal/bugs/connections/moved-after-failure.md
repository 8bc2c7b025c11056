# A redirect lets a failed command run after the write that was behind it

A `MOVED` could follow a write that had taken effect behind a failed command, so a client that resent its whole pipeline ran the two out of order.

**How it showed.** In a scripted session, `TXN 1 SET a 1` was answered `UNAVAILABLE`, `TXN 2 SET a 2` behind it committed, and a third `TXN` was answered `MOVED`. Sent again, the first would commit and the second would only repeat its reply, which leaves 1 in `a`. A block of reads that was refused for want of memory could likewise have seen the write behind it. Neither has been seen on a real cluster.

**The cause.** Only a read that became a request, or was refused for overload, counted as something that a later write must not overtake. But any command that has failed runs afresh.

**The fix.** A session notes every `UNAVAILABLE`, `OVERLOADED` and `UNKNOWN` where it is written, unless the connection is unordered. A write that may take effect after one counts as a write behind a read.

**The tests** are `no_moved_follows_a_write_that_has_overtaken_one_that_failed` and `nor_one_that_has_overtaken_a_read_which_was_refused_for_want_of_memory`.

**The cost.** Keys are not compared. An ordered connection that only writes, and has once gone on after such an error, now leaves a node that is cut off only when it refreshes its map or connects again, as [one that also reads](stuck-on-cut-off-node.md) does.
