# Operators on long strings could not be stopped

A script with no loop and no call ended two nodes by adding a string of a million digits to itself.

**Who found it.** An independent model's test of rights and guards.

**How it showed.** One `EVAL_RO` kept its leader busy until the watchdog ended it, and then the next leader.

**The cause.** Luau interrupts only at loops and calls. Reading the code showed more ways past the meter: `math.max`, `string.char` and `bit.band` of thousands of long strings, Luau's own functions as metamethods or as the order of a sort, and `--!optimize 2` or `@native`, which turn the optimiser on.

**The fix.** A run that has long strings or metatables is timed at each instruction. Those functions pay for their strings, a sort always calls its order through Lua, and no script can turn the optimiser on. See [the decision](../../decisions/bounding-scripts.md).

**The test.** `tools/defects/long_operators_end_nodes.py`, `core/lua/tests/time.rs`, `a_script_cannot_turn_the_optimiser_on`, and the last five lines of `endless.txt`.

**Wrong guesses.** That `..` needed watching too. Each one allocates, so the limit on memory stops it.

**The cost.** Such a run is slower, and may take 15 ms. Luau's debugger is reached through a little unsafe code.
