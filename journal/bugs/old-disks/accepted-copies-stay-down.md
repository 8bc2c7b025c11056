# Snapshots stayed down after an operator had accepted them

`--accept-partial-transactions` counted only on nodes that had held back, and now also excuses the lost writes of replicas that the last start left waiting.

**Who found it.** An independent model's test of [the fix for heard writes](heard-writes.md).

**How it showed.** In `tools/defects/accepted_copies_stay_down.py`, four nodes served nothing after the operator had done what `status` advised.

**The cause.** Only the later snapshots hold back. The earlier ones run their replicas, so the flag did not count just where writes were lost.

**The fix.** A replica whose record names no evidence was left waiting by the last start, and the flag excuses its lost writes. A snapshot of a working replica names evidence, so [a leftover flag](accepted-before-first-use.md) still does not accept it. A rollback that was recorded beside a current witness stands.

**The cost.** A leftover flag also covers a replica that was waiting when a snapshot was taken, if that was before the flag's first use.

**The test** is that script.
