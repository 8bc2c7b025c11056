# A block of slow scripts ended nodes

Thousands of scripts that each kept within the limit on CPU time held a worker until its watchdog ended the node.

**Who found it.** An independent model's test of the bounds on scripts.

**How it showed.** One read-only block of 2,700 scripts ended two of three nodes. Without keys, such a block held its node for 4 to 6 s.

**The cause.** A request's scripts shared their work, but each had its own CPU time. Operators cost no work, and all that spaced runs went by work.

**The fix.** Each run is timed, and what its work does not account for is added up. A request is refused after 20 ms of that. A turn begins no run after 60 ms, which covers pipelines and crowds. See [the decision](../../decisions/bounding-scripts.md). A script in a block also does not search all the steps before it for a failure, since a block stops at its first.

**The test.** `tools/defects/block_of_slow_scripts_ends_nodes.py`, and the last two tests of `core/lua/tests/time.rs`.

**Wrong guesses.** None.

**The cost.** Each run reads a clock twice more. Beside a flood of slow scripts, other scripts may wait or get `OVERLOADED`.
