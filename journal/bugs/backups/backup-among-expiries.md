# Large hashes that kept expiring lost every pin

The sweep of expired keys deleted large hashes while pins were being made, and now waits a moment for them.

**How it showed.** In `tools/defects/backup_among_expiries.py`, leaderboards of 1,100 fields expire twenty times a second. None of five snapshots began, and a backup had to wait for luck.

**The cause.** It is that of [the hash that was often rebuilt](backup-never-ends.md). That fix held back a client's deletion, but no expiry.

**The fix.** The [index of expiry times](../../../core/shard/src/keyspace/expiry.rs) is not read for the first 0.7 s of a pin, unless a pin is waiting for overdue keys to go.

**The test.** `the_sweep_of_expired_keys_waits_for_a_pin_but_not_for_long`.

**Wrong guesses.** The expiry itself cannot be held back, since a request that meets an overdue key expects it to be gone. Long strings are not affected, since they are loaded first while a pin is being made.

**What it cost.** A key that nobody touches may be deleted up to 0.8 s later, and `DBSIZE` counts it meanwhile. A request that meets an overdue large hash [now waits too](backup-among-readers.md).
