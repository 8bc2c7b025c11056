# A redirect could follow a read from before `CLIENT UNORDERED OFF`

A read that was sent while its connection was `UNORDERED` did not stop a later `MOVED`, although the writes after `CLIENT UNORDERED OFF` are ordered behind it.

**How it showed.** By reading the code, and then in a test of one session. A pipeline holds `CLIENT UNORDERED ON`, a `GET`, `CLIENT UNORDERED OFF`, a `TXN` that commits, and more `TXN`s that the network delivers singly after the node is cut off. One of those got `MOVED`. A client that resends the whole pipeline would have its `GET` see the write that was behind it.

**The cause.** Reads and failures are not noted while a connection is `UNORDERED`, since nothing is then ordered behind them. That ceases to be so at `CLIENT UNORDERED OFF` or `RESET`.

**The fix.** A connection that has ceased to be `UNORDERED` is never redirected.

**The test.** `nor_if_that_read_came_before_the_connection_was_put_back_in_order`, in `core/redis/tests/cluster_mode.rs`.

**Wrong guesses.** None.

**The cost.** Such a connection leaves a node that is cut off only by refreshing its map. None of the three packages ends `UNORDERED`.
