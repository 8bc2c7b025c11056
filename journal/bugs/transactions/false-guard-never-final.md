# A false guard before a script was never final

A `TXN` with a false guard and a script that made two `LMOVE`s always got `OVERLOADED`.

**Who found it.** An independent model's test of what commands compute.

**How it showed.** A client that resent until it had a final reply went on for ever.

**The cause.** What a command reads first has position 0, and a script kept those steps. The proof of a failure takes the steps up to the failed one's position. So it took the second read without the first pop, and found it outdated.

**The fix.** Those reads have their script's position.

**The test.** `tools/defects/false_guard_never_final.py`, and in the simulator's `scenarios/scripts`, `a_false_guard_before_a_script_that_moves_twice_is_final`.

**Wrong guesses.** None.

**The cost.** None.
