# After a failover, a snapshot could show an effect without its cause

A new leader now waits for its clock to reach its predecessor's read-timestamp bound, where it used to leap there.

**How it showed.** In `tools/defects/effect_before_cause.py` a shard's leader is killed. One client then sets a key of that shard and gets `OK`, and only then does another set a key elsewhere. An `MGET` that overlapped both showed the second write without the first. All wall clocks agreed.

**The cause.** A leader logs a bound 500 ms ahead of its reads, and its successor must commit above that. The successor raised its clock to the bound at once. Until the other shards had heard from it, they gave later commits lower timestamps.

**The fix.** An elected replica keeps the requests that arrive, and begins to serve when its clock has reached the bound by itself. A clock that is more than 500 ms short is first raised to 500 ms short, which an earlier leader's clock has shown.
So the wait is at most 500 ms, and no election takes any clock past the fastest.

Seed 328700996 of the simulator had the same cause. Under load a planned transfer can begin before the leader has lowered its bound. That now costs a wait, and no leap.

**The tests.** `no_clock_leaps_when_a_leader_dies_just_after_a_read`. The simulator's `StrictOrder` used to allow one leap for each election, and now allows none.
It keeps the old allowance only in the seeds that set the bound 5 or 60 seconds ahead, which they do to test that the five promises hold when clocks leap.

**Wrong guesses.** [An earlier search](../../decisions/simulator.md#strict-order) of 2,300 seeds found no cycle, and the leap was left as a limit. It takes a leader that hears nothing for a moment just after another's election.

**The cost.** A shard that was being read serves again no sooner than 250 to 500 ms after its last read. An election by timeout takes longer than that, so it costs nothing.
The wait is felt when a leader's process dies and its followers notice at once, and when a slow or stalled leader hands over without a last entry. An ordinary planned transfer does not wait.

**What remains.** Clocks can still differ because monotonic clocks drift. [A fast wall clock at a start](../connections/fast-start-reorders.md) no longer parts them. Two shards that exchange no message cannot order their commits by anything but their clocks.
To rule that out, every commit would have to ask one oracle, or wait out a bound on skew that nothing enforces. See [timestamps](../../decisions/timestamps.md).
The expected failure is `a_snapshot_keeps_the_order_of_unrelated_writes_although_one_leaders_clock_has_leapt`, with a leap of 50 ms.

**An attempt that was undone.** `85896565` read across shards until two passes found the same newest commits, which needs no clocks. It left batched reads alone. The expected failure then passed, but reads of busy keys starved.
On three real nodes, beside 30 clients that added to its keys, one client finished 5 or 6 `MGET`s in three seconds, against 322 to 394. More writers would stop it altogether.
Reading again only when a shard reports a newer commit is not enough, and the expected failure still failed with that. Both writes can fall between the reader's visits to the two shards.
