# A shard stops for good when a new voter crashes beside a lost one

**Fixed.**

**Who found it.** [Disaster 46013912](../simulator/seeds-before-0-3-0.md#the-last-runs).

**How it showed.** A shard that had kept its majority elected nobody for a minute after a survivor's process restarted.

**The cause.** A replica was being moved when another of the shard's voters was lost. The leader promoted the new replica as soon as it had caught up, and the new majority needed it. It crashed a millisecond later, before the tick at which its disk would have got evidence. So it was silent until every voter or a leader had answered it, and neither could.

**The fix.** While a voter of the target is down, the voters change only if the target has a majority without the new ones that have yet to say that a crash would leave them with evidence. That was already asked of a group's only voter.

The first form of the fix took that from a replica's fitness to lead. An independent model's test of it showed, in `slow_receiver_stalls_move`, that a move to a slow node then never ended. A replica without evidence now has a state of its own.

**The cost.** Such a move waits a tick longer. If the new replica's disk is full, the move waits until that ends, or the voter returns or is replaced, and the old voters serve meanwhile.

**The tests.** `a_new_voter_that_a_majority_needs_beside_a_lost_one_can_crash_at_any_moment`, whose mutant is `needed_voter_has_evidence`.
