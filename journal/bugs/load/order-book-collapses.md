# A crowd stopped an order book

A thousand scripts spent the processors on reads that could lead to no commit.

**Who found it.** An independent model's test of clients.

**How it showed.** Eight buyers made 50 purchases a second, and 1,000 made 2.3. Also, 600 `LMOVE` workers on one queue got 41,461 refusals in five seconds, where `f4bd482c` gave none.

**The cause.** A trace showed that a script made about 15 reads before it reserved the book. A queue whose first read had waited for 800 ms then refused it at once, so it soon began again. Each read came to take 50 to 100 ms, and a turn needs a dozen.

**The fix.** A script that writes reserves the key that first throws it back. A queue refuses no newcomer, since a command that waits costs nothing. After a command has run out of time in its turn, the next must have twice as long. On four shared cores, 1,000 buyers then made a third to a half of the rate of a few, and the 600 workers got no refusal. [A larger crowd still collapses](first-tries-swamp-order-book.md).

**The test.** `tools/defects/order_book_collapses.py`, which depends on the machine's speed, `a_script_that_writes_reserves_what_first_throws_it_back`, `a_long_queue_refuses_only_those_that_run_short_of_time` and `after_a_command_has_run_out_of_time_in_its_turn_the_next_has_more`.

**Wrong guesses.** That the head was dropped as late. Few commands got that far. A lease that doubled with each read gave 51 and 57 purchases a second against 63 and 64, and was dropped.

**The cost.** The excess of a crowd is refused after 1.6 seconds, and not at once.
