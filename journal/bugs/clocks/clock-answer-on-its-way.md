# An answer that was on its way hid an only voter's suspension

A shard's only voter took a reading from the start of its suspension for one from after it, and it now counts only the answers to later questions.

**How it showed.** In the simulator, with links of 10 ms, an only voter was suspended for six seconds just after it had asked for the time. It then served a key that had expired three seconds before.

**The cause.** A reading [counted as later than a request](clock-sleep-unseen.md) if its hybrid timestamp was higher. That is sound once a message has brought the leader's hybrid clock up to date, but an only voter has had none.
Its clock had stopped before the answer was given, so the answer seemed later than a request that came six seconds after it.

**The fix.** For an only voter, the question must also have been asked after the request's round, by the node's own monotonic clock.

**The test** is `an_answer_that_was_on_its_way_does_not_hide_a_suspension`.

**Wrong guesses.** With short links the test shows nothing, since the answer is read before the request. Asking the same of every leader would often cost a second reading.

**The cost.** An only voter may need a second reading, which takes 4 ms more. No format changed.
