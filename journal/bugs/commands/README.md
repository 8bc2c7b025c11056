# Bugs in scans, sets and colliding names

| bug | |
|---|---|
| [cluster-scan-counts-twice](cluster-scan-counts-twice.md) | A cluster-mode client that asked every master for its keys got each key from each. |
| [colliding-fields](colliding-fields.md) | A scan could not end among fields that share a place, so one `HSCAN` of colliding names loaded a whole hash of 300 MiB. |
| [colliding-keys](colliding-keys.md) | One `MGET` of 200,000 colliding keys ended the shard's leader, and then its successor. |
| [colliding-names](colliding-names.md) | Every hash table had the same public seed, so one command with 200,000 colliding names kept a worker busy until the watchdog ended the node. |
| [crowded-cursor](crowded-cursor.md) | This bug is open: a writer can crowd one cursor so that `SCAN`, `HSCAN` or `SSCAN` gets an error there. |
| [crowded-scans](crowded-scans.md) | A scan now returns no more keys from one cursor than it has taken room for. |
| [draws-come-in-clumps](draws-come-in-clumps.md) | A draw from a large set took neighbours, so the same members won together. |
| [float-changes-whole-numbers](float-changes-whole-numbers.md) | `INCRBYFLOAT` added in double precision, and so rounded a whole balance above 2^53. |
| [half-in-keyspace](half-in-keyspace.md) | With no fault, `DBSIZE`, `KEYS`, `FLUSHALL` and keys that expire together each showed half of a transaction. |
| [popped-member-stays](popped-member-stays.md) | A member that was popped from a large sorted set kept its score, if the cache shed its row while the request waited for a lock. |
| [scan-emptied-hash](scan-emptied-hash.md) | A scan could miss a hash that existed throughout, if its shard removed the last field before it heard of the commit that had added another. |
| [snapshot-writes](snapshot-writes.md) | Inside a snapshot, a write that reads first was answered from the old moment if it found nothing to do there, so `FLUSHALL` could say `OK` and delete nothing. |
| [spop-then-copy](spop-then-copy.md) | A block that popped from a large set and then copied it duplicated one member and lost another, because its trial read and its transaction each made their own draw. |
| [steps-after-failed-script](steps-after-failed-script.md) | A block whose script had failed could blame a later command, for an error that it would never have met. |
