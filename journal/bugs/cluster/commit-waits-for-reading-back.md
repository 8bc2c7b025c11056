# A commit waited for its leader to read the log back

A shard could commit nothing for a second or more, because its leader put off reading the entries that its majority lacked.

**Who found it.** The simulator, in [seeds 16007801 and 16014951](../simulator/last-campaign.md#the-campaign-on-11d591bc), where requests got `UNKNOWN` with no fault.

**The cause.** A leader read its log back for its own engine before any follower. And it read nothing for a follower while its worker's budget was spent, though other replicas might take each share that came free.

**The fix.** If the replicas that need nothing from the leader's disk are no majority, the read for the nearest follower goes first. It is not paced, and waits for no budget. The leader's engine cannot fall behind without limit, since a leader that is far behind takes no proposals.

**The cost.** While the budget is spent, each such leader may hold one more page, of half its share or one entry.

**The tests.** The two that begin `a_leader_reads_back_what_its_majority_needs`. The seeds have long since changed course.
