# An idle node forgot its last second at a clean stop

A node that stopped cleanly did not store the counts that it had just heard, and now does as its disk closes.

**Who found it.** An independent model's attempt to break the fixes for old and sick disks.

**How it showed.** Writes came through a node without replicas, which then got SIGTERM. Two old disks served beside it after its restart, and a read missed acknowledged keys.

**The cause.** [`HEARD`](relay-without-replicas.md) was written only at a periodic look, which could be a second away.

**The fix.** Once both writers have finished, the maintenance thread stores any news. The file may be written at any time, so this stores nothing that a later look would not have.

**The test** is `tools/defects/stopped_relay_forgets.py`. The simulator's disk has no such step.

**The cost.** A stop may sync two more small files. A node that is killed still forgets its last second.
