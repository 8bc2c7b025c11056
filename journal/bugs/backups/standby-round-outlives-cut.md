# A standby's round outlasted a split, and left the new shard's keys on the old one too

**Fixed.** An independent model's test of the operator's tools found it, and 0.2.0 has it too.

**How it showed.** A promoted standby split its shard. A recovery then took the parent back to a round that was staged and not applied. After `promote`, `DBSIZE` gave 450 for 300 keys, across restarts, and `FLUSHALL` got `OVERLOADED`.

**The cause.** A split normally waits for a standby's promotion, but a parent that has lost its cut must make it again first, since until then it takes no orders. The staged chunks belong to no slot, so the parent kept them whole, and later applied its child's items too.

The same mistake had a second form, which reading the code suggested and a test then showed. If the child had lost its copy too, it was filled again and told of the round, but got none of its chunks. Its node exited at the order to apply them, with "a staged chunk is missing".

**The fix.** A shard applies only the items of the slots that it owns at that moment, and a copy includes the staged chunks. So each half has the whole round, and applies its own part.

**The cost.** A split that is copied while its shard stands by also sends the rounds that are staged meanwhile. Any other split reads and sends what it did before. Keys that an earlier release has left on a parent are not removed.

**The tests.** They are `standby_round_outlives_cut` and `standby_round_misses_child` in tools/defects. The simulator has no scenario for this.
