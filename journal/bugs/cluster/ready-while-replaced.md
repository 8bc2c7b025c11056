# A node that was being replaced was ready while it still voted and was behind

A node judged only the replicas that it was to keep, and it now judges every replica of its own that votes.

**Who found it.** An independent model's test of splits.

**How it showed.** In `tools/defects/ready_while_replaced.py`, a node returns after `--dead-after`, while its replacement is being filled. Its `/ready` said 200, the next node was stopped, and the shard took no write for 15 seconds.

**The cause.** A replica that is being replaced has left its group's target, but votes until its successor has been filled.

**The fix.** [Readiness](../../../core/placement/src/status/readiness.rs) also waits for a leaving replica that is among its leader's voters, in either half of a joint configuration.

**The test** is the script.

**Wrong guesses.** None.

**The cost.** Such a node is ready only once it has caught up or been replaced, which can take as long as a copy.
