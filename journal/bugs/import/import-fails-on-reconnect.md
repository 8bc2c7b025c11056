# An import failed if a replica reconnected beside its old connection

An import reported a possible failover if a master had listed one replica twice, and it now asks that replica.

**Who found it.** An independent model's test of the fixes to users, imports and standbys.

**How it showed.** A tunnel closed only the replica's end of a connection. The replica connected again, and the import later exited with 1, saying that it had left.

**The cause.** Since `2cd232c0`, the import [needed as many replicas at an address](import-replicas-share-address.md) as it had ever seen there at once.

**The fix.** The import [counts links](../../decisions/import-evidence.md#counting-links), and the replica itself says that it has made a new one.

**The test.** `tools/defects/import_fails_on_reconnect.py`.

**Wrong guesses.** A connection that falls silent as another appears cannot simply be left uncounted. The master's list looks the same when one replica is cut off and promoted while a second joins.

**What is left.** The import still fails if it cannot ask the replica, or does not see one of its links. It then cannot rule out that another replica came and was promoted.
