# A leader could wait for seconds to read back one small entry

A replica read entries back only if its worker's budget for logs had room at its turn, and busier replicas could always spend that first.

**Who found it.** The simulator, in a run with no fault and the least memory. It was not tried on real processes.

**How it showed.** A new shard's last entry from its parent had left memory before it committed. The shard did not serve for 3.6 seconds, and a request got `UNKNOWN`.

**The fix.** A leader reads back its own entries even while the budget is spent, if all that it has yet to store fits in its share.

**The cost.** Each leader may use the share that it could already have kept. Larger entries, and those for followers, still wait for room.

**The test.** `a_constrained_leader_reads_back_the_small_entries_that_it_has_yet_to_apply`.
