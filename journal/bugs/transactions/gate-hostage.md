# A block that counted the keys could block a whole healthy shard

A block that counted the keys blocked every write on a healthy shard, if it lost its coordinator and its anchor together.

**Who found it.** The simulator.

**How it showed.** Seed 2986 broke `MajorityServes` at commit `3a48cba7`. Twenty seconds after two of four nodes were lost, shard 0 had its majority and answered `Blocked` for a key on which nothing had ever prepared. On five real nodes, all eight healthy shards refused every write.

**The cause.** A block with `DBSIZE` and some writes had closed shard 0's [gate](../../decisions/whole-keyspace.md#a-gate-whose-transaction-is-in-doubt), which opened only when the intent ended. Nobody who could be reached knew its outcome. The promise and the simulator's check were then narrowed to allow that.

**The fix.** A write falsifies a count only if it is ordered before it, and no attempt commits at a timestamp more than 4 seconds above its start. So the gate opens once the shard's clock is 4.25 seconds past that start, whatever the outcome. The intent keeps the locks of the keys that it names. The anchor now checks the age again as it picks the timestamp. The quarter of a second allows for an anchor of 0.2.0, which checks a moment earlier.

**What remains.** A flush that is in doubt holds every key that it found, as any transaction holds its own. No design avoids that, since it may have deleted them. New keys are served.

**The cost.** Writes still wait, or are refused, for those 4.25 seconds. No format changed.

**The tests.** `a_block_that_counts_and_loses_its_coordinator_and_its_anchor_blocks_only_its_own_keys`, `a_flush_that_is_in_doubt_holds_only_the_keys_that_it_found_and_spares_later_ones` and `tools/defects/counting_hostage.py` fail without the fix. `a_count_never_commits_after_a_write_that_its_gate_has_let_through` guards the bound, and its mutant is `gate_opens_too_soon`.
The simulator now always tries a new key on each healthy shard, and only a flush that is in doubt excuses the keys in use.
