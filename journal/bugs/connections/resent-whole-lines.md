# A pipeline that was sent in whole lines was still hung up on

A client that wrote its pipeline fifty commands at a time passed for a shared connection, was hung up on, and repeated its writes.

The sizes, times and hang-ups of this entry, and their tests, have since been replaced by [one rule](late-huge-backlog.md).

**How it showed.** In `tools/defects/resent_whole_lines.py`, 1,000 of 10,000 `INCR`s were counted twice after a pause of three seconds.

**The cause.** The node guessed from the ends of its reads whether a client would send everything again.

**The fix.** It no longer guesses, and [never hangs up on a connection that has written without an ID](resent-after-hang-up.md).

**The test.** `a_client_that_has_written_without_an_id_is_not_hung_up_on_nor_refused_for_good`.

**Wrong guesses.** The guess itself was one.

**The cost.** It is that of the entry above.
