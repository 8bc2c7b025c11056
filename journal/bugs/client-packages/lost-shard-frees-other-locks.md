# A lost shard let Redisson's locks on healthy shards lapse

This bug is open: Redisson renews unrelated locks in one script, which fails as a whole while any of their shards is down.

**Who found it.** An independent model's test of stock clients.

**How it showed.** In `tools/defects/lost_shard_frees_other_locks.py`, a second server took all six locks that the first still held on shards that served.

**The cause,** as read from the code. A script is one transaction, so it needs every shard of its keys.

**What was tried.** Redisson 3.50.0 on the cluster-mode port lost all six locks too. It seems to give up a round of renewals at the first slot that fails. A batch size of 1 still lost most of 12,000 locks.

**Why no node can fix it.** Take two runs in which a client takes locks on two shards, one shard is lost, and the renewal arrives. In one the script renews locks, and in the other the same calls extend both halves of a trade's escrow.
A node cannot tell them apart, and in the second it may not commit the half on the healthy shard. So it refuses the renewal. To keep the lock anyway would stop lifetimes on a healthy shard for as long as another is down, though its holder may have died.
If all of a client's locks share a hash tag, a lost shard lets nobody take any of them while it is down.

**The test** is the script, which is expected to fail.
