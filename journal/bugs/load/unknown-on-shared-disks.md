# A bulk load to many shards of one slow disk got UNKNOWN

This bug is open again: where several shards share a saturated disk, a few large writes can still get `UNKNOWN` or `UNAVAILABLE` although nothing has failed.

**How it showed.** It is what remained of [the same bug on one shard](unknown-in-bulk-load.md). In `tools/defects/unknown_on_shared_disks.py`, with six shards, six workers and syncs of 300 ms, about 30 writes got `UNKNOWN` in 15 seconds. No answer was wrong.
`pipelines_of_large_values_stay_within_memory_while_a_follower_catches_up` has this load too. It had been cut from 96 clients to twelve after it failed, and has 96 again.

**The causes, and the fix of each.**

1. With `--memory 256MiB`, the log synced after each entry of 1 MiB, so each shard made all of the others wait for one more sync. After a write that took 100 ms, [the next](../../../shell/storage/src/log/writer.rs) now takes eight times as much: a sixteenth of the log's budget.
2. A new log file took four syncs, of which one was for cutting the old file. A file is now [cut with its last write](../../../shell/storage/src/log/files.rs), and one that has not changed is not synced again.
3. A leader whose write took a second called its disk stalled, and transferred its shard to a disk that was as slow. That silenced the shard for over 2 seconds. A leader now [counts that second](../../../core/replication/src/leader.rs) from when a follower had logged the entry.
4. A coordinator has only one or two large writes under way, so it had not timed most shards, and started writes for them too late. A large write now [goes by the slowest](../../../core/coordinator/src/context.rs) that has committed on any shard in the last 5 seconds.
5. A write could wait for room in the log until its time was up, and only then be logged. It is now [refused](../../../core/shard/src/limits/log_queue.rs) when it has half a second left.

With the first three, 7 writes got `UNKNOWN` in 30 seconds, and 118 were stored. With all five none did in any of three runs, and 108 to 110 were stored.

**The tests** are the script, and in the same order:

1. `a_slow_disk_takes_several_large_turns_in_one_write`
2. `the_sync_of_a_files_last_write_leaves_nothing_to_sync_when_the_file_is_closed`
3. `a_leader_whose_log_is_slow_keeps_the_lead_if_its_followers_logs_are_nearly_as_slow`
4. `a_large_write_leaves_as_much_time_as_one_needed_on_another_shard_that_is_not_lost`
5. `a_write_does_not_wait_for_a_slow_log_until_it_has_no_time_left_to_commit`

**The limit.** A commit can still wait for two log writes of three syncs each, and for more if the shards together have more than a sixteenth of the log's budget under way. A disk that needs over 2 seconds for that has stalled, and its writes can get `UNKNOWN`.

**What is left.** The script failed at `82919f8`, with one `UNKNOWN`, while other scripts and the check of the promises used the same real disk. It was then run twelve times, six at once and beside that check, on each of two builds.
It failed four times at `82919f8` and six times at `a57780a`, so the fixes between those are not the cause. Most failures had one to three `UNKNOWN`s. One on each build also had over a dozen `UNAVAILABLE`s, and at `82919f8` that run had two elections.
The real disk's delays come on top of the script's, so this may be the limit above. That was not traced, and no further fix was tried. The script is unchanged, and is now an expected failure that shows only in some runs.

**Wrong guesses.** One bound for all the leaders that use a disk seemed to be needed. But leaders on several nodes that each see an idle disk would still start together.

**The cost.** On a slow disk, the log's writer and each of its readers may hold a write eight times as large. The log's files are counted and not measured, so it may then take two or three times its budget.
A leader whose log stalls while it has no entry to write keeps the lead for 4 seconds instead of one, or until a second after its next entry.
For 5 seconds after a large write has been slow on one shard, those for other shards are refused sooner too. No format changed.
