# An import from a replica erased the only copy

When a replica's master restarted empty within one round, `--delete` emptied the cluster too, and a replica is now refused.

**Who found it.** An independent model's test of moving in from Redis.

**How it showed.** In `tools/defects/import_master_restarts.py`, the cluster went from over 20,000 keys to none, and the exit code was 0.

**The cause.** The replica's link was checked only between rounds, and its full resynchronisation was announced as a flush. `SWAPDB` was also noticed only between rounds, by when the other database's values had been copied.

**The fix.** A replica is refused. Each pipeline of reads is followed by a check that Redis is a master, has not been a replica meanwhile, and has run neither `SWAPDB` nor `CONFIG RESETSTAT`. Only then are its replies used. The advice after a failure says to check Redis before `--delete` is given.

**The test.** The script, `test_a_swap_within_a_round_reaches_no_key_of_the_copy` and `test_a_mishap_is_noticed_though_it_is_over_at_once`.

**Wrong guesses.** `master_replid` seemed the thing to compare, but a healthy master changes it when its first replica arrives. Only a promotion sets `master_replid2`.

**The cost.** One more round trip to Redis for each pipeline, which was not measured. A busy master cannot be spared by reading its replica, and `CONFIG RESETSTAT` ends an import.
