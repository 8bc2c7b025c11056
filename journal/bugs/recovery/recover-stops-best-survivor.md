# `recover` stopped the node from which it rebuilt

A node judged its open question about lost writes by the rebuilt groups, in which one old disk could be a majority.

**Who found it.** An independent model's test of disks and the operator's tools.

**How it showed.** With one node dead and one on an old disk, the third recorded `STAGGERED` as the recovery's map arrived, and served nothing.

**The cause.** The map's new group has one voter. If that had the old disk, most nodes of a group had lost writes, though that group had committed nothing.

**The fix.** A group that has been rebuilt since the node started is judged by the size that it had, and only by the nodes that were in it then.

**The test.** `tools/defects/recover_stops_best_survivor.py` runs real processes. In Rust: `a_recovery_does_not_stop_its_source_whichever_survivor_is_old`.

**Wrong guesses.** To judge every group by the first map would keep the question open for ever once a silent node was replaced.

**The cost.** None.
