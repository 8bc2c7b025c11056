# First tries swamp an order book

This bug is open: thousands of scripts that make many dependent reads from one key bring it almost to a stop.

**Who found it.** A test of [the fix for a smaller crowd](order-book-collapses.md).

**How it showed.** With three nodes on four shared cores, four buyers made 60 purchases a second, and 3,000 made 2.

**The cause.** It is inferred from the trace of the smaller crowd. A script takes no place until it has seen a change, so the slower the head is, the more reads each first try makes.

**The fix.** None has worked. A shard could tell a first read that its key has a queue, or a coordinator could admit requests in the order of their commands' ages.

**The test.** `tools/defects/first_tries_swamp_order_book.py`, which is marked `open`.

**Wrong guesses.** Admitting a request with reservations ahead of the queue, as a retry is, gave 2.4 purchases a second against 2.0, and was dropped.

**Since then.** The changes for [races](order-of-locks-turns-round.md) did not help: 8 buyers made 82 and 56 purchases a second, and 6,000 made 2.7.

**The cost.** Such a book needs one hash tag, or fewer callers.
