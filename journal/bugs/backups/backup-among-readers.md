# Readers of large hashes that kept expiring lost every pin

A request that met an overdue large hash deleted it while pins were being made, and now waits a moment for them.

**How it showed.** In `tools/defects/backup_among_readers.py`, leaderboards of 1,100 fields expire twenty times a second while a client reads them. None of five snapshots began.

**The cause.** [The earlier fix](backup-among-expiries.md) held back the sweep, which left the keys overdue for the next reader to delete.

**The fix.** Such a request [waits](../../../core/shard/src/keyspace/expiry.rs) before it starts the deletion, on the same terms as the sweep. It never sees the overdue key.

**The test.** `a_request_that_meets_an_overdue_large_hash_waits_for_a_pin_but_not_for_long`.

**Wrong guesses.** Holding back the deletion alone would let the request see the key.

**The cost.** Such a request takes up to 0.8 s longer while a pin is being made. A second snapshot that begins meanwhile still has overdue keys deleted, and the first is then tried again. No format changed.
