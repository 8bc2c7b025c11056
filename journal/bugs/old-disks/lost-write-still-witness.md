# Among three nodes, a disk that knew of its lost write was still a witness

Two old disks of three served beside a node that had heard of their later writes, so a disk that has lost a write is now no witness until its own silence ends.

**Who found it.** An independent model's test of [the fix for heard writes](heard-writes.md).

**How it showed.** In `tools/defects/third_returns_late.py` and `third_rebooted_earlier.py`, reads missed acknowledged keys while `status` said `HEALTHY`.

**The cause.** Among three nodes, a replica heeded a loss only when a current witness answered it. Until then it granted claims. A third node that had rebooted was never current, and its own comparison of the disks could have ended already.

**The fix.** A replica that knows of a loss answers as a disk in doubt for as long as it is silent. Its silence ends only on claims, which it sends after every witness has answered, and which carry all the counts that those have told it. So a second old disk knows of its loss before it answers a claim, and neither can be first.

**The cost.** After a power cut with one old disk, the two sound replicas wait until the old one has made its claims.

**The tests** are those scripts, and the simulator's [`lost_writes.rs`](../../../tools/simulator/src/scenarios/lost_writes.rs).
