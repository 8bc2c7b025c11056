# One node's memory of the time deleted live keys

A node's memory of the time settled a dispute between two clocks, and now only a third clock does.

**How it showed.** In `tools/defects/clock_lone_memory.py`, two nodes are down while the time counter of the third runs fast. One of the two starts with a right clock, and keys are deleted over a minute early.

**The cause.** Of two clocks that differed, the one that had kept time since clocks last agreed was believed, and a node that had just started took that memory from its peer. A node with no second clock believed its own on the same ground.
But the memory was carried by the monotonic clock, which the same counter drives. So it was one node's word after all.

**The fix.** Nodes no longer tell each other a memory, and the notes of pauses and contradictions that guarded it are gone. Two clocks that differ leave the time open between them.
A node that can read no other clock keeps the last interval that it knew, and moves only its latest end, so it can date commits but nothing grows old.
A dispute counts once the other node has answered twice. Otherwise a node whose clock had jumped would date commits by it between the first answer and the second, although every node was up.

**The tests.** `two_clocks_that_differ_leave_the_time_open_between_them`, `a_clock_that_nobody_confirms_makes_nothing_old` and `a_node_that_has_kept_running_is_not_believed_over_one_that_starts`.

**Wrong guesses.** [Two](clock-counter-leap.md) earlier [fixes](clock-paused-witness.md) guarded the memory, so that keys would go on expiring on time with one node down and one clock wrong. That is what cannot be had, and safety can.

**What remains.** A reading of another clock is still carried forward by the monotonic clock, for at most two seconds. That once [ended lifetimes early](clock-small-leap.md), and now deletes nothing.

**The cost.** While only two nodes run and their clocks are over two seconds apart, commands that set or tell a lifetime get `UNAVAILABLE`. If the wrong clock is slow, keys, outcomes and history are kept until it is put right or a third node is back.
If it is fast, commits are dated by it. Either way their dates are marked as in doubt, so `restore --until` may refuse a time among them. Trades are served as before.
A node that has read no other clock for two seconds refuses lifetimes and expires nothing, even as a shard's only voter. The answer to a question about the time has lost a field.
