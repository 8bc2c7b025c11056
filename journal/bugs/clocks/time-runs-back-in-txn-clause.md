# `TIME` ran back in a field that a clause wrote on another shard

A script at its leader was not ordered with a field that a clause of its `TXN` wrote on another shard.

**Who found it.** An independent model's test of the fixes to `TIME` and to Lua.

**How it showed.** Three callers each sent a `TXN` whose script stores `TIME`, and whose `HSET` clause takes one field on another shard. In 61 to 72 of 500 races, the last to write the field had an earlier time than another. The last release does so too.

**The cause.** The script's leader told the time as it prepared, before the transaction held the field. Only a session adds the `Timed` check for such a write.

**The fix.** Beside such a write, a leader tells the time only as the anchor. The attempt then holds the field, so the time is read after every earlier commit on it, and before any later one. A Prepare carries no time. If it is refused as outdated, the coordinator tries once more with that shard as the anchor. So a script that never calls `TIME` keeps its anchor, and no script meets the limits of a session that did not before.

The simulator then showed a second cause. A script at the field's own leader kept its time unless a key's version rose above the hybrid clock's reading. An intent's anchor can tell a later time and yet choose a lower timestamp. So the leader now also takes the time again if the undo log shows that a key has been written since.

**The test.** `tools/defects/time_runs_back_in_txn_clause.py`, and in the simulator's `scenarios/scripts`, `the_last_to_write_a_field_has_the_latest_time_even_if_it_is_a_clause` and `a_timed_script_stays_at_its_leader_beside_a_field_on_another_shard`.

**Wrong guesses.** The first plan was to run such a script in its session. That was built and measured. It is slow if the script's own key is busy, and it would refuse for ever a script of over about 150 dependent reads, which a leader serves. To use the session only while the other key is busy would refuse that script for as long as the key stayed busy.
The rule was first applied to the separate commands of a pipeline's batch too, which have no such order to keep. That cut a pipeline of timed scripts and `HMSET`s to a fifth of its rate.

**The cost.** These are the commits of 300 callers in four seconds, with refusals in brackets. Each is one run on three real nodes of a shared machine, where runs of the same build differ by a third.

| the script's key, and the clause | before | in the session | as the anchor |
|---|---|---|---|
| one busy key, and the caller's own hash | 29,020 | 1,038 (176) | 32,426 |
| its own key, and its own field of one hash | 19,799 | 10,813 | 25,845 |
| its own key, and its own member of one sorted set | 20,361 (291) | 12,451 (183) | 1,579 (400) |
| its own key, and its own member of one set | 32,334 | 13,878 (183) | 1,674 (400) |
| its own key, and one field | 35,516 (94) | 1,229 (20) | 605 (25,098) |
| one busy key, and one field | 1,323 (28,720) | 1,099 (7) | 1,285 (26,139) |

A script that leaves its leader for another reason may make one more attempt first. Nothing is ordered before version 2 is active.

## What is left

A participant holds a busy set whole for two rounds of consensus, so its writers take turns. A script that makes the write itself runs in its session, where writers of different members do not.
The set's shard could stay the anchor if it made a `Timed` check, but that needs a read before the Prepare, and the time in the vote. That has not been tried. `tools/defects/timed_script_beside_busy_set.py` is expected to fail.
