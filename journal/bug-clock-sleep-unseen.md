# A leader missed its own suspension in three cases

The hybrid clock did not always show a leader that it had slept, so each message now carries its sender's wall clock.

**How it showed.** In the simulator, a leader was suspended for six seconds with all of its clocks stopped. It then served a key whose time had passed, and committed writes that were guarded by it. Any write to that key would have been deleted with it.
This happened if its only follower had slept too, though that one's wall clock was right. It happened if the leader had been cut off before it slept, and was elected before it next read a clock. And it happened to a shard's only voter.

**The cause.** [The first fix](bug-clock-stopped-read.md) looked for a leap of the hybrid clock. That follows other nodes' monotonic clocks, which stop in any suspension.
It was not consulted at all once clocks had failed to agree for half a second, which includes every node that has lost its witnesses. And an only voter's round of ReadIndex asks nobody.

**The fix.** A message whose wall clock is more than 100 ms ahead of the agreed time [raises a doubt](../core/model/src/types/time.rs), and so does a round that needed no other node.
While there is a doubt, a request that depends on the time waits until a new reading of another clock bears the time out. If an only voter reads no clock at all for a second, nothing limits the time. Keys with a lifetime are then refused, and other commits go on.

**The tests.** `a_suspension_is_seen_although_the_only_other_node_has_slept_too`, `a_suspension_is_seen_although_it_began_while_no_other_clock_could_be_read` and `a_shards_only_voter_that_was_suspended_serves_no_key_that_expired_meanwhile` fail without the fix.
`a_shards_only_voter_that_is_cut_off_still_commits_while_history_is_on` guards its cost.

**Wrong guesses.** Reading the clocks for every such request needs no new field, but would slow every commit while history is on.

**What remains.** A suspension of less than 100 ms looks just like a clock that is so much behind. A key can be used for that long after its time, and such suspensions do not add up: see `suspensions_that_are_too_short_to_be_seen_do_not_add_up`.
Every reading of another clock is inexact, so some such margin is needed. An only voter that sleeps while it can reach no other node dates its commits too early, and [those dates are not believed](bug-clock-lone-sleep.md).

**The cost.** Each message between nodes is six bytes longer. While another of three or more clocks is over 100 ms fast, a request on a key with a lifetime waits for a reading, as does each commit that history or a backup records.
These are medians for one client on the leader's node, with real processes on loopback. Other requests were no slower.

| three nodes | `GET` of a key with a lifetime | `INCR` with history on | longest `INCR` when a follower with a right clock is killed |
|---|---|---|---|
| clocks agree | 0.2 ms | 0.7 to 1.0 ms | 0.01 s |
| a follower is 0.3 s fast | 4.6 to 4.7 ms | 5.4 ms | 2.0 s |
| a follower is a year fast | up to 4.8 ms | 5.3 to 5.7 ms | 2.0 s |
| a follower is a year slow, or the leader a year fast | 0.1 to 0.2 ms | 0.7 to 0.9 ms | 0.02 s |

So one client's rate of such writes falls to about a seventh, and the 99th percentile rises from about 5 ms to 12. Among five or seven nodes, with one clock a year fast or all spread over a second, the medians were at most 5 ms, and no request waited over 0.04 s when other nodes were killed.

An only voter in a larger cluster always waits for a reading, which takes 4 ms in the simulator and sometimes 8. It refuses keys with a lifetime while it can reach no other node.

**The wait of two seconds** in the table has since been fixed. The dead witness's last reading outvoted the fast clock until it was too old, so no new reading could bear the time out.
That was a request's whole deadline, and one got `OVERLOADED` in seven such runs with eight clients.
A node now [forgets a witness](../core/node/src/wall_clocks.rs) that is still silent when a clock that is ahead answers a question asked 250 ms later. If that clock is over 1.5 s ahead it allows a second, since the two that are left will be in dispute.
This only brings forward what the reading's age would do, and fewer clocks leave the time more open, never less.
The tests are `so_it_is_when_that_follower_had_the_only_other_right_clock` and `a_commit_is_dated_in_time_when_the_only_other_right_clock_dies`, and `a_suspension_is_seen_although_a_witness_is_forgotten_for_its_silence` guards the first fix.
It was not measured on real nodes. The cost is that beside a clock that is far ahead, a pause of the right witness begins a dispute after one second, where it took two.

**What is still open.** A write that *sets* a lifetime just after that death, while the dead witness still counts, gets `UNAVAILABLE` after two seconds if the other clock is over 250 ms fast. A retry succeeds.
`a_lifetime_can_be_set_just_as_the_only_other_right_clock_dies` is the expected failure. The node sees exactly what it would if it had slept for that long, and the other clock were right.
To accept the write would then [cut the key's life short](bug-clock-stopped-expiry.md), and to refuse it sooner would turn away writes that a briefly paused witness would have confirmed. Only working the command out anew from the later time could serve it, and that was not built.
