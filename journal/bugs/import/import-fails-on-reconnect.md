# An import fails if a replica reconnects beside its old connection

This bug is open: an import reports a possible failover if a master has listed one replica twice.

**Who found it.** An independent model's test of the fixes to users, imports and standbys.

**How it showed.** A tunnel closed only the replica's end of a connection. The replica connected again, and the import later exited with 1, saying that it had left. Nothing is lost, and the import can be run again.

**The cause.** Since `2cd232c0`, the import [needs as many replicas at an address](import-replicas-share-address.md) as it has ever seen there at once.

**The fix.** There is none yet.

**The test.** `tools/defects/import_fails_on_reconnect.py` is an expected failure.

**Wrong guesses.** A connection that falls silent as another appears cannot simply be left uncounted. The master's list looks the same when one replica is cut off and promoted while a second joins, so the import could then succeed without later writes.

**The cost.** The import must be run again.
