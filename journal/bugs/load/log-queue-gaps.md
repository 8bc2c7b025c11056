# The queue for the log starved some writes and missed others

The [fix for bulk loads](unknown-in-bulk-load.md) let small writes shut out larger ones, did not see the bytes of fields and members, and took a wait for a lock for a slow disk.

**How it showed.** Each was found by reading the code, and then shown by a protocol test. No answer was wrong.

1. With commits of 400 ms and 330 writes of 4,000 bytes a second, every write of 5,000 bytes was refused, while the small ones went on.
2. A `SADD` or an `HSET` of 400 KB of names did not wait for a stalled log.
3. After one transaction had waited half a second for a lock and been wounded, a write for that shard with 500 ms left was refused on a healthy cluster.

**The causes.** Small writes never wait, but their bytes counted against the room for those that do.
The weight of a step left out its field and its member, each of which may have 4 KiB.
A `Decide` was timed whenever it was not waiting for a lock, and one that gives way stops waiting just before it is polled.

**The fix.** A sizeable write is [also taken](../../../core/shard/src/limits/log_queue.rs) while no more than 256 KiB of sizeable writes is uncommitted, whatever the small ones add.
Fields and members are weighed. A `Decide` that has ever waited for a lock is timed no further.

**The tests** are `small_writes_on_a_slow_log_do_not_shut_out_a_larger_one`, `the_names_of_fields_and_members_wait_for_the_log_as_values_do` and `a_wait_for_a_lock_that_ends_in_a_wound_is_not_taken_for_a_slow_commit`.

**Wrong guesses.** A write that waits in the queue might have been lost, run twice or run on stale state when it was cancelled, duplicated or deposed.
It is parked as a load parks it, and starts again from the top. A build in which writes of over 16 bytes waited, with next to no room, used the queue in each of 1,000 simulator seeds, and passed them and 300 disasters.

**The cost.** A slow log may hold 256 KiB and one write more, on top of its small writes. Writes of long names now count as large, as those of long values do.
