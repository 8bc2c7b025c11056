# Compiling one request's scripts ended a node

A request could have any number of large scripts compiled in one turn, several times over.

**Who found it.** An independent model's test of rights and guards.

**How it showed.** A `TXN` of 125 scripts of 63 KB held its worker until the watchdog ended it. Scripts that are named by their SHA can do the same.

**The cause.** Nothing counted the time of compiling, and the cache of compiled scripts was smaller than a request.

**The fix.** A source is weighed before it is compiled. A turn begins no further script after 256 KiB, and the command waits for another turn, until it is 2 s old. A `TXN` may bring 1 MiB of text.

**The test.** `tools/defects/txn_of_scripts_ends_node.py` and `tools/defects/many_large_scripts_are_answered.py`, and `a_turn_compiles_only_so_much_and_the_next_goes_on`.

**Wrong guesses.** That a wait for time already had the command's deadline. It had none, so with the budget alone a `TXN` of forty large SHAs was never answered.

**The cost.** A syntax error in a block is found at `EXEC` if the turn had no time when it was queued. It still leaves the ID unused. One script can still take about 100 ms to compile.
