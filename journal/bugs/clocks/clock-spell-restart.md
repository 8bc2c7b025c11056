# After a dispute and a restart, a feed that started at a time missed commits

A leader logged a position that the hybrid clock could fall below again, and its successor now starts above that position.

**How it showed.** In `tools/defects/clock_spell_restart.py`, one node's clocks leap while another node is down. Soon after clocks agree again, every node restarts. `changes --since` then left out a new trade, with no error.

**The cause.** When a dispute ends, the leader [logs its hybrid clock](clock-lone-dates.md), and a search for a later time begins after that position. The leap had taken the hybrid clocks ahead of the wall time, so after the restart they went on from the last commit.
New commits were then below the position, for as long as the cluster had been idle. The bug came with that fix.

**The fix.** A new leader raises its clock to every such position, as it does to the start of history.

**The test.** `a_feed_misses_nothing_when_every_node_restarts_just_after_a_dispute`.

**Wrong guesses.** None.

**The cost.** None.
