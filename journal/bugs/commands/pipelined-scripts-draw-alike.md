# Pipelined scripts drew the same numbers

Scripts across shards that started in one turn of one connection had one seed.

**Who found it.** An independent model's test of what commands compute.

**How it showed.** Of 100 players, 44 to 100 got the same item with the same serial.

**The cause.** A seed was a hash of the command's latest moment, and a pipeline gives one moment to all the commands that it starts again.

**The fix.** A command's seed has 64 bits, and comes from its first moment, which is its own. Each clause and each call of a script derives its seed from that.

**The test.** `tools/defects/pipelined_scripts_draw_alike.py`, and in the simulator's `scenarios/scripts`, `pipelined_scripts_draw_independently`.

**Wrong guesses.** None.

**The cost.** None.
