# A script's listing missed the keys of its block

`KEYS`, `SCAN` and `RANDOMKEY` in a script missed the keys that earlier commands of its block had made.

**Who found it.** An independent model's test of what commands compute.

**How it showed.** A script that deletes by pattern left a key that its own `DBSIZE` had counted.

**The cause.** A command that a script calls has a plan of its own, which knew only the script's earlier writes.

**The fix.** That plan is given the names that the block has written too.

**The test.** `tools/defects/script_misses_blocks_keys.py`, and in the simulator's `scenarios/scripts`, `a_script_lists_and_counts_the_keys_as_its_block_has_left_them`.

**Wrong guesses.** None.

**The cost.** A listing is charged one unit of work for each of those names.
