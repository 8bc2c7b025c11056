# The log of an old disk gave its remedy only by chance

A node whose disk a shard found old before the shard map did was not told to put its latest disk back.

**Who found it.** `tools/defects/two_clones_of_five.py`, which failed in 7 of 16 runs of `f4bd482c` on three busy cores.

**How it showed.** The disks were refused and `status` said why, but the nodes' logs lacked the advice.

**The cause.** A shard and the map race to find the disk old, and only the map's finding carried the advice.

**The fix.** Both findings carry it.

**The test.** The same script, unchanged.

**Wrong guesses.** The stored question about staggered disks was suspected, until the release before failed too.

**The cost.** None.
