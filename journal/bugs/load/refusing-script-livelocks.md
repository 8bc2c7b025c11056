# A script that raised an error on busy keys ran again and again

A failed attempt gave up its reservations before the read that had to prove its failure.

**Who found it.** An independent model's test of clients.

**How it showed.** Beside 2,100 adds a second, a script in a block that read six stocks and raised an error got 17 answers and 3 refusals in 12 seconds.

**The cause.** A failure stands only if a further read finds what the script saw. A place ended with its job, so the writers that had been held back ran just before that read. A false guard or a failed command did the same.

**The fix.** A shard ends a place when the attempt commits, and at no other ending of an attempt. The session gives up its places once a failure is final, as it did before.

**The test.** `tools/defects/refusing_script_livelocks.py`, which depends on the machine's speed, and `a_failure_is_proved_before_the_writers_that_were_held_back_run`.

**Wrong guesses.** None.

**The cost.** A failing command holds its keys for up to three more round trips. A place lasts for the rest of its lease if the command gets `UNAVAILABLE` or `UNKNOWN`, if it finds that another copy has committed, or if it fails through a node of `f4bd482c`.
