# A redirect could make a client repeat a change to the cluster

A command was answered `MOVED` although its connection had changed a setting or a user, so a client that resends whole pipelines could make that change again, over a newer one.

**How it showed.** In a scripted session, a `GET` that followed `RETENTION 60` was redirected. The two may be [one pipeline that TCP has cut](moved-pipeline.md). The same went for `HISTORY DISABLE` and `ACL DELUSER`.

**The cause.** Only writes to keys counted as writes without IDs.

**The fix.** Every call counts that would be refused as stale, which is whatever may change something and has no ID.

**The test.** `no_moved_follows_a_change_to_the_cluster_that_its_client_might_repeat`.

**Wrong guesses.** None.

**The cost.** An operator's connection to the cluster-mode port is no longer sent away from a node that is cut off. No format changed.
