# An import missed a failover by Sentinel

The import followed a deposed master and exited with 0, and it now needs a fresh acknowledgement from each replica.

**Who found it.** An independent model's test of moving in from Redis.

**How it showed.** In `tools/defects/import_sentinel_failover.py`, 200 wallets lacked a trade that was made on the promoted replica.

**The cause.** A master calls itself one until it is told otherwise, and the import asked nobody else.

**The fix.** The import notes every replica that a master ever lists. Before its last round, each must acknowledge an offset beyond the one that its master had then. A promoted replica cannot. [The decision](../../decisions/import-evidence.md) has the options.

**The test.** The script, and `test_a_master_is_trusted_only_once_its_replica_has_shown_that_it_follows`.

**Wrong guesses.** That the master still lists a replica proves nothing, since it lists one that is cut off for a minute.

**The cost.** If Redis has replicas, a switch takes up to 10 seconds longer, and a replica that leaves for good fails the import. A failover from before the import began cannot be seen.
