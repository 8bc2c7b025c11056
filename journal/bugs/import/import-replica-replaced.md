# An import misses a failover if a new replica takes the promoted one's address

This bug is open: a replica that joins from the address of one that was promoted answers for it.

**Who found it.** An independent model's test of the fixes to users, imports and standbys.

**How it showed.** One of two replicas behind one address was promoted, and five seconds later a third joined the old master. The import exited with 0 without 200 later writes.

**The cause.** A master lists its replicas only by address, and the import compares their counts only at its end.

**The fix.** There is none yet. Redis's count of full synchronizations might tell most newcomers from a replica that reconnects, and has not been tried.

**The test.** `tools/defects/import_replica_replaced.py` is an expected failure.

**Wrong guesses.** Remembering every fall in the count would fail an import whenever a replica reconnects.

**The cost.** The operator must make sure that `--from` still names the master that the programs use.
