# A leader missed its own suspension in three cases

The hybrid clock did not always show a leader that it had slept, so each message now carries its sender's wall clock.

**How it showed.** In the simulator, a leader was suspended for six seconds with all of its clocks stopped. It then served a key whose time had passed, and committed writes that were guarded by it. Any write to that key would have been deleted with it.
This happened if its only follower had slept too, though that one's wall clock was right. It happened if the leader had been cut off before it slept, and was elected before it next read a clock. And it happened to a shard's only voter.

**The cause.** [The first fix](clock-stopped-read.md) looked for a leap of the hybrid clock. That follows other nodes' monotonic clocks, which stop in any suspension.
It was not consulted at all once clocks had failed to agree for half a second, which includes every node that has lost its witnesses. And an only voter's round of ReadIndex asks nobody.

**The fix.** A message whose wall clock is more than 100 ms ahead of the agreed time [raises a doubt](../../../core/model/src/types/time.rs), and so does a round that needed no other node.
While there is a doubt, a request that depends on the time waits until a new reading of another clock bears the time out. If an only voter reads no clock at all for a second, nothing limits the time. Keys with a lifetime are then refused, and other commits go on.

**The tests.** `a_suspension_is_seen_although_the_only_other_node_has_slept_too`, `a_suspension_is_seen_although_it_began_while_no_other_clock_could_be_read` and `a_shards_only_voter_that_was_suspended_serves_no_key_that_expired_meanwhile` fail without the fix.
`a_shards_only_voter_that_is_cut_off_still_commits_while_history_is_on` guards its cost.

**Wrong guesses.** Reading the clocks for every such request needs no new field, but would slow every commit while history is on.

**What remains.** A suspension of less than 100 ms looks just like a clock that is so much behind. A key can be used for that long after its time, and such suspensions do not add up: see `suspensions_that_are_too_short_to_be_seen_do_not_add_up`.
Every reading of another clock is inexact, so some such margin is needed. An only voter that sleeps while it can reach no other node dates its commits too early, and [those dates are not believed](clock-lone-sleep.md).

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

**What is still open** is the wait of two seconds in the table. The dead witness's last reading outvotes the fast clock until it is too old, so no new reading can bear the time out.
That is a request's whole deadline, and one got `OVERLOADED` in seven such runs with eight clients.
`so_it_is_when_that_follower_had_the_only_other_right_clock` and `a_commit_is_dated_in_time_when_the_only_other_right_clock_dies` are the expected failures.

**A fix that was undone** forgot a witness that had been silent for 250 ms, or for a second beside a clock that was over 1.5 s ahead. But a witness that is slow looks dead until it answers, and without it the fast clock dates commits.
In the simulator, with all three nodes running and one of them 350 ms late, a clock that was 0.4 s fast dated commits that much too late. A restore believes such dates, so `--until` would leave those commits out. Lifetimes count from the same time.
A pause of 1.4 s let a clock that was an hour fast date commits, though those dates were marked as in doubt. Any shorter patience than a reading's age has such a case, and a wait is better than a wrong date.
`a_fast_clock_dates_no_commit_while_the_third_node_is_only_slow_or_briefly_paused` fails with that fix.

A write that *sets* a lifetime just after that death gets `UNAVAILABLE` after those two seconds, if the other clock is over 250 ms fast. A retry succeeds.
`a_lifetime_can_be_set_just_as_the_only_other_right_clock_dies` is its expected failure. The node sees exactly what it would if it had slept for that long, and the other clock were right.
To accept the write would then [cut the key's life short](clock-stopped-expiry.md), and to refuse it sooner would turn away writes that a briefly paused witness would have confirmed. Only working the command out anew from the later time could serve it, and that was not built.
