# Commands on all keys showed half a transaction

With no fault, `DBSIZE`, `KEYS`, `FLUSHALL` and keys that expire together each showed half of a transaction.

**How it showed.** While transactions moved one sword between two shards, `DBSIZE` counted 0 or 2 in 511 of 1,222 reads, and `KEYS` found none in 3. Half of an `MSET` survived one `FLUSHALL` in 300.
An `MGET` saw one of two keys with the same time for 17 to 20 of 100 pairs. `half_in_keys.py`, `half_flushed.py` and `half_expired.py` in `tools/defects` show these.

**The cause.** Each shard counted at its own moment. A listing or a flush dealt only with the names that an earlier scan had found. Each key expires by a commit of its own.
The manual admitted all three, and the simulator allowed any count between the keys that always existed and those that ever did.

**The fix** is in [whole-keyspace](../../decisions/whole-keyspace.md).

**The tests** are in `core/shard/tests/protocol/whole_keyspace.rs`. The simulator's Redis clients send these commands, alone and in blocks, and its model gives each one exact answer.
