# A killed replica overwrote the only copy of its commits

A replica that was killed forgot how much was committed and so could not say `DIVERGED`, and it now saves its commit index with every write, and once more when its log falls quiet.

**How it showed.** In `tools/defects/killed_witness.py`, A and C acknowledge 200 keys and write for five more seconds. A is killed, and an operator trusts an older copy of C's disk. A came back, overwrote the keys, and `status` said `HEALTHY`.

**The cause.** A replica [stops as diverged](../../decisions/old-disks.md#a-contradicted-commit) only for entries that it knows to be committed. Its commit index was saved only with a new term, a trim or a change of members,
and the engine flushes rarely. After a kill, all that came since looked like a dead leader's uncommitted tail.

**The fix.** Each append rewrites the group's header anyway, and now carries the commit index in it. That leaves the last entry before a pause, so a tick that finds the log no longer than the tick before saves the index by itself.

**The tests.** `a_replica_that_is_killed_under_load_still_knows_what_was_committed` and `a_replica_that_is_killed_when_idle_knows_of_its_last_commit`, in [`copies.rs`](../../../core/replication/tests/group/copies.rs).

**Wrong guesses.** The header alone seemed enough. But a shard that commits one trade and then nothing would have forgotten that trade however long ago it was.

**What it cost.** Each append clones the replica's record, and each pause of 50 ms in a shard's writes costs one more sync on each replica, which no reply waits for. No format changed.

**What is left.** A replica that is killed before that write does not know of the commit. That is up to 100 ms on a leader, and a heartbeat more on a follower. It matters only if the shard has lost no earlier write, since one is enough to stop the replica.
Its disk is then the same as that of a leader which was killed before the entry committed, whose tail must be overwritten. Telling the two apart would take a second sync before every reply.
Such a tail is now [set aside in a file](killed-and-rebooted.md) before it is overwritten, so this is no longer open.
