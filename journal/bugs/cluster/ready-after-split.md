# A new machine was ready as soon as one of its shards split

A newcomer took itself for a founder, which does not wait for the cluster to be whole, and only the groups that `init` made now count for that.

**Who found it.** An independent model's test of splits.

**How it showed.** In `tools/defects/ready_after_split.py`, every `/ready` said 200 while six shards lacked a replica. When the next machine was removed, they lost their majorities.

**The cause.** A founder was any node with a replica of generation 0, and a split gives that generation to the new shard's replicas.

**The fix** is `is_founder` in [`readiness.rs`](../../../core/placement/src/status/readiness.rs).

**The test** is the script.

**Wrong guesses.** None.

**The cost.** None.
