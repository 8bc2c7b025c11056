# A node that refused the wrong volumes calls the right ones old

This bug is open: a node that refuses old volumes stores their new counts, so every shard waits for `trust-disk` once the right volumes are attached.

**Who found it.** An independent model's attempt to break the fixes for old and sick disks.

**How it shows.** After a power cut, three of four nodes start on old volumes. The fourth starts three seconds later, and refuses them. The operator attaches the right volumes, and every shard and the map wait. Nothing is lost. The last release does not have this bug.

**The cause.** The three elect leaders in the groups that they hold alone, which gives them new counts. Since `9e2895d6`, the fourth [stores those in `HEARD`](relay-without-replicas.md) even while it holds back. It then tells the right disks that they have lost writes. This widens [an older bug](own-disks-called-old.md).

**What was weighed.** That commit stays, since the bug that it fixed lost data. No fix has been tried, for lack of time.

**The test** is `tools/defects/refuser_remembers_wrong_volumes.py`, which is expected to fail.
