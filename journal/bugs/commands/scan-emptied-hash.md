# A scan missed a hash that had never ended

A scan could miss a hash that existed throughout, if its shard removed the last field before it heard of the commit that had added another.

**How it showed.** It was found by reading, and shown by a protocol test. A scan asks the engine for a page of keys, and the engine is slow to get to it. Meanwhile a transaction on two shards adds a field to a hash and is acknowledged, and a second one removes the hash's only other field.
No read can find the hash missing, yet the page lacks it. `KEYS` would leave it out, and `FLUSHALL` would leave it in place.

**The cause.** Writes to different fields commute, so a shard applies the removal while the first transaction is still an intent. The hash then leaves the engine until that intent is resolved.
A scan names the keys of the intents that are open when it starts, but this one came later.

**The fix.** When a hash vanishes under an intent that writes one of its fields, the [scans that are waiting](../../../core/shard/src/keyspace/scan.rs) add it to the names that they propose. The read that follows decides whether it exists.

**The test** is `a_scan_finds_a_hash_that_is_emptied_under_an_intent_before_the_engine_is_read`.

**Wrong guesses.** A scan could look at the intents again when its rows come. But the intent may have been resolved and stored between the engine's read and its answer.

**The cost.** None that can be measured. No format changed.
