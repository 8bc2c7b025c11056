# `recover` empties a new shard whose survivor has an unfinished copy

**This bug is open.** If the only survivor of a split's child stopped in the middle of the copy, and the parent's survivor knows that the child has served, the child restarts empty.

**How it was found.** Disaster 420000477 of `8e008b2f` failed `Durable`, on a key that had been written four seconds before any fault.

**The cause.** A node was cut off 40 ms into the split of shard 1, with part of the copy. Its replica of the child was replaced, the child served, and the parent deleted its frozen rows. A quarter of a second later three nodes were lost, before the shard map had let the old replica go, so that replica was the child's survivor.
The rebuilt child asked for its handover, and the parent said that nothing was left. A child then [keeps its copy](child-drops-its-copy.md) only if that is whole, so it deleted every row, including the key.

**What the operator is told.** The listing says that the shard `may lose: everything, since that replica has seen no commit`, so the loss is announced, whatever the simulator's message says. But it names a survivor, and so lacks the advice for a shard with none. The promise that a shard keeps all that is in its survivor's log is broken, so the simulator's check is right to fail, and it did not change.

**What was tried.** In `fe77fdd5` the parent kept its frozen rows while the map listed a leaving replica of the child, which is the second option below. That saved the keys, but an independent model's test on eleven nodes showed a worse bug, so it was undone. While the shard map had no majority, the child served beside those rows for as long as the outage lasted.

- If the child then had no survivor, the listing said that it restarts empty, but it was given the frozen rows. All 300 swords that it had sold had two owners, and none was listed.
- If it was rebuilt from the unfinished copy, about 200 of 300 half-applied trades were not listed, since the audit goes by the parent's GC threshold, which rises after the cut.

The same must be possible, for a shorter time, whenever the parent has not yet heard that the child serves. That was not tried.

These options were argued.

| option | verdict |
|---|---|
| Keep the unfinished copy | A hash's head could disagree with its fields, and the count of keys is unknown. It needs a scan that drops the torn keys and counts the rest. |
| Keep the frozen rows until the shard map has let go of every replica that lacks the copy | This closes the window. It changes when a split ends, and holds the rows for longer. |
| List the child as having no survivor | The advice would be right, and the keys would still be lost. |

The test is `a_child_keeps_the_keys_of_its_survivors_unfinished_copy`, which is expected to fail.
Its set-up waits for the planner to step down, so that the map cannot record the replacement.
