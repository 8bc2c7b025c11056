# Listing fractional scores held a worker for seconds

A block of `ZRANGE WITHSCORES` spent seconds on printing scores before its reply was found too large.

**Who found it.** The survey of every command at its limits, which followed [the draws](draws-end-nodes.md).

**How it showed.** A block on a cold set of 30,000 fractions held its worker for 2.8 s, where the same without scores took 0.3 s.

**The cause.** Each score went twice through the standard library's exact formatting, in the trial and again in the read. A draw spelled a score for each repeat.

**The fix.** The digits come from one multiplication, and a draw spells each member's score once. On a busy machine the block then took 0.6 to 1.1 s, and 2.6 s with scores near 1e300, which need long arithmetic.

**The test.** `tools/defects/every_command_is_bounded.py` bounds the time, though too loosely to fail on this alone. `every_kind_of_number_is_spelled_as_the_standard_library_spells_it` checks the digits.

**Wrong guesses.** None.

**The cost.** None.
