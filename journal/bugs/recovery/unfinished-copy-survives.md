# `recover` emptied a new shard whose survivor had an unfinished copy

**Fixed in part.** If the only survivor of a split's child had stopped in the middle of the copy, and the parent's survivor knew that the child had served, the child restarted empty. It now keeps every whole key and every outcome of that copy.

**How it was found.** Disaster 420000477 of `8e008b2f` failed `Durable`, on a key that had been written four seconds before any fault.

**The cause.** A node was cut off 40 ms into the split of shard 1, with part of the copy. Its replica of the child was replaced, the child served, and the parent deleted its frozen rows. A quarter of a second later three nodes were lost, before the shard map had let the old replica go, so that replica was the child's survivor.
The rebuilt child asked for its handover, and the parent said that nothing was left. A child then [kept its copy](child-drops-its-copy.md) only if that was whole, so it deleted every row, including the key.

**The fix.** The child goes through its rows once before it serves (`core/shard/src/split/sifting.rs`). It deletes each key that lacks a row, counts the rest, and builds the index of lifetimes, which the copy brings last. A successor begins the pass again.

Counting a collection's rows was not enough. A page can be newer than the changes that follow it, so a sorted set can have all of its rows, from two moments. An audit therefore checks its tree against its members by a sum of hashes, and a list's positions against its header. A hash or a set that has the right number of rows is kept, though its fields may be from moments apart.

**What the operator is told.** The listing still says that the shard `may lose: everything, since that replica has seen no commit`. The keys that it keeps are as they were during the copy.

**What was tried before.** In `fe77fdd5` the parent kept its frozen rows while the map listed a leaving replica of the child, which is the second option below. That saved the keys, but an independent model's test on eleven nodes showed a worse bug, so it was undone. While the shard map had no majority, the child served beside those rows for as long as the outage lasted.

- If the child then had no survivor, the listing said that it restarts empty, but it was given the frozen rows. All 300 swords that it had sold had two owners, and none was listed.
- If it was rebuilt from the unfinished copy, about 200 of 300 half-applied trades were not listed, since the audit goes by the parent's GC threshold, which rises after the cut.

The same must be possible, for a shorter time, whenever the parent has not yet heard that the child serves. That was not tried.

These options were argued.

| option | verdict |
|---|---|
| Keep the unfinished copy | Chosen. A hash's head could disagree with its fields, and the count of keys is unknown, so it needs a scan that drops the torn keys and counts the rest. |
| Keep the frozen rows until the shard map has let go of every replica that lacks the copy | This closes the window. It changes when a split ends, and holds the rows for longer. |
| List the child as having no survivor | The advice would be right, and the keys would still be lost. |

The tests are `a_child_keeps_just_the_whole_keys_of_a_copy_that_ends_or_moves_on_at_any_row` and the scenario `a_child_keeps_the_keys_of_its_survivors_unfinished_copy`.
That one's set-up waits for the planner to step down, so that the map cannot record the replacement.

## What is left

A hash or a set whose fields were copied on both sides of a write is kept, in a state that it never had. Its rows do not say when they were written, so the pass cannot tell it from a sound one. Dropping every hash and set would lose far more.
`a_child_keeps_no_hash_whose_fields_were_copied_on_both_sides_of_a_write` is expected to fail.
