# A deleted user went on reading a snapshot

A leader that had been cut off and deposed served pinned reads to a user whose deletion had been confirmed.

**Who found it.** An independent model's test of the operator's tools.

**How it showed.** After `ACL DELUSER` had answered, the user read keys that it had never read, even three seconds later if the node had been paused.

**The cause.** An edit is confirmed once each shard's present leader enforces it. That stops a deposed leader only where it needs its majority, and a pinned read or count did not.

**The fix.** Those answers wait for a round of the leader's heartbeats, as every other read does.

**The test.** `tools/defects/revoked_user_reads_snapshot.py`.

**Wrong guesses.** None.

**The cost.** A read in a snapshot takes one more round trip between nodes.
