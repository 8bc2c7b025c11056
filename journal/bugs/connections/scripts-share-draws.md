# The callers of one connection shared their draws

Under `CLIENT UNORDERED ON`, scripts across shards shared a seed, and a place in the queue of a hot key.

**Who found it.** An independent model's test of connections.

**How it showed.** 200 loot boxes gave 3 different items of 10,000.

**The cause.** It is that of [pipelined scripts that drew alike](../commands/pipelined-scripts-draw-alike.md). A command's name in a key's queue came from the same shared moment.

**The fix.** Both come from the command's first moment.

**The test.** `tools/defects/scripts_share_draws.py`, and in the simulator's `scenarios/scripts`, `pipelined_scripts_draw_independently`.

**Wrong guesses.** None.

**The cost.** None.
