# A deeply nested script ended its node

Compiling 54 KB of bracketed chains overflowed a worker's stack.

**Who found it.** An independent model's test of rights and guards. A test of what commands compute found it too.

**How it showed.** `SCRIPT LOAD` from a user with no rights aborted the process.

**The cause.** Luau's parser limits a chain to 1,000 links, but counts afresh after a bracket. Its compiler recursed over a tree 27,000 deep.

**The fix.** The compiler runs on a stack of 1 MiB and a further KiB for each byte of source. See [the decision](../../decisions/bounding-scripts.md).

**The test.** `tools/defects/deep_script_overflows_stack.py` and `tools/defects/deep_script_kills_node.py`, and `the_deepest_trees_compile_without_overflowing_a_workers_stack`.

**Wrong guesses.** None.

**The cost.** A large script maps a stack while it is compiled, through the library `stacker`.
