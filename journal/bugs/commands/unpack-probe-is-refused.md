# A loop that filled a table ran out of work early

Each turn of a loop paid for all the memory that the run held, so Dramatiq's first script was out of work.

**Who found it.** An independent model's test of the changes to scripts.

**How it showed.** In `tools/defects/unpack_probe_is_refused.py`, Dramatiq's probe of `unpack` makes 30,000 turns, and was refused.

**The cause.** Growing the tables and `unpack` are charged little. But each turn also paid a unit for every 16 KiB held, in case it went through a sparse table. That was more than the turns themselves cost.

**The fix.** The first MiB is held for nothing. The CPU clock is still read sooner the more a run holds, and it is the clock that ends a loop over a sparse table.

**What it costs.** An endless script that holds memory runs for longer, within the same limit on CPU time. It may meet that limit first, which leaves its ID unused.

**The tests.** That script, and `a_loop_that_fills_a_table_pays_little_more_than_for_its_turns`.
