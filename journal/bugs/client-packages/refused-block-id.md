# A block that was refused in part used up its ID

A block with a malformed or forbidden `WATCH`, or with an overlong key in some commands, stored an abort under its ID, so the corrected block could never run under it.

**How it showed.** It was found by reading the code, and then shown by the test below. A malformed, oversized or forbidden request is promised to leave its ID unused.

**The causes.** Any error from a `WATCH` counted as a broken watch, which is a final outcome. That included a wrong number of arguments, a missing right, and a `WATCH` inside `MULTI`.
And a command that needs the time or a read, such as `SET ... EX`, `SPOP` or `RENAME`, had its keys measured only after `EXEC`, where any failure is made final.

**The fix.** Such a `WATCH` makes a block with an ID answer `EXECABORT` without a request. Every command's keys are measured as it is queued.
Two more ways in were found later: a lifetime that overflowed only once the time was added to it, and a `SETRANGE` or `SETBIT` beyond the largest value. Both are now refused as they are queued.

**The test.** `a_block_that_is_malformed_or_forbidden_in_part_leaves_its_id_unused`.

**Wrong guesses.** A `WATCH` that gets `OVERLOADED` or `UNAVAILABLE` must still end the ID. `EXEC` answers nil, which is final, and some clients would otherwise resend the block without its watch.
A command that is dropped for want of memory already left the ID unused.

**The cost.** None in speed or format. The longest lifetime is 9,000 years shorter, out of 292 million, and such an edit of a key of the wrong type is told of its size rather than of the type.
