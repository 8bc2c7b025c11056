# A leader missed its own suspension in three cases

The hybrid clock did not always show a leader that it had slept, so each message now carries its sender's wall clock.

**How it showed.** In the simulator, a leader was suspended for six seconds with all of its clocks stopped. It then served a key whose time had passed, and committed writes that were guarded by it. Any write to that key would have been deleted with it.
This happened if its only follower had slept too, though that one's wall clock was right. It happened if the leader had been cut off before it slept, and was elected before it next read a clock. And it happened to a shard's only voter.

**The cause.** [The first fix](bug-clock-stopped-read.md) looked for a leap of the hybrid clock. That follows other nodes' monotonic clocks, which stop in any suspension.
It was not consulted at all once clocks had failed to agree for half a second, which includes every node that has lost its witnesses. And an only voter's round of ReadIndex asks nobody.

**The fix.** A message whose wall clock is more than 100 ms ahead of the agreed time [raises a doubt](../core/model/src/types/time.rs), and so does a round that needed no other node.
While there is a doubt, a request that depends on the time waits until a new reading of another clock bears the time out. If no clock at all is read for a second, nothing limits the time. Keys with a lifetime are then refused, and other commits go on.

**The tests.** `a_suspension_is_seen_although_the_only_other_node_has_slept_too`, `a_suspension_is_seen_although_it_began_while_no_other_clock_could_be_read` and `a_shards_only_voter_that_was_suspended_serves_no_key_that_expired_meanwhile` fail without the fix.
`a_shards_only_voter_that_is_cut_off_still_commits_while_history_is_on` guards its cost.

**Wrong guesses.** Reading the clocks for every such request needs no new field, but would slow every commit while history is on.

**What remains.** A suspension of less than 100 ms looks just like a clock that is so much behind. A key can be used for that long after its time, and such suspensions do not add up: see `suspensions_that_are_too_short_to_be_seen_do_not_add_up`.
Every reading of another clock is inexact, so some such margin is needed. An only voter that sleeps while it can reach no other node dates its commits too early, as the node of a cluster of one does.

**The cost.** Each message between nodes is six bytes longer. While one of three or more clocks is over 100 ms fast, a request on a key with a lifetime waits 4 to 8 ms for a reading, as does each commit that history or a backup records.
If the only witness with a right clock dies just then, they wait for up to two seconds. An only voter in a larger cluster always waits for a reading, and refuses keys with a lifetime while it can reach no other node.
