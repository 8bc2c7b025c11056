# A lost shard let Redisson's locks on healthy shards lapse

This bug is open: Redisson renews unrelated locks in one script, which fails as a whole while any of their shards is down.

**Who found it.** An independent model's test of stock clients.

**How it showed.** In `tools/defects/lost_shard_frees_other_locks.py`, a second server took all six locks that the first still held on shards that served.

**The cause,** as read from the code. A script is one transaction, so it needs every shard of its keys.

**No fix has been tried.** Redisson's cluster mode sends a script for each slot, but has not been run beside a lost shard. A batch size of 1 still lost most of 12,000 locks.

**The test** is the script, which is expected to fail.
