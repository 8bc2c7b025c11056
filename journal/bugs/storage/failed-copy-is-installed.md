# A copy that had failed was installed

A copy whose last chunk met damage was installed without it, and then emptied its shard on every node, but the engine now counts the chunks.

**Who found it.** An independent model's test of storage.

**How it showed.** One bit was flipped in a table of bounds, on a node that then needed a copy of a small shard. The other two nodes were down in turn. Two of three shards lost all keys and outcomes on every node, and `status` said `HEALTHY`.

**The cause.** Storing a chunk reads the bounds, and so can fail. Damage had two marks: the writer's, which only checkpoints heeded, and the stage's, which only a spill set. The `Install` that was queued behind the chunk passed both.

**The fix.** A group has one mark, in its stage. Any failed write sets it, and the [writer](../../../shell/storage/src/engine/writer.rs) checks it before every job but `Wipe`, `Drop` and the closing of a view. `Install` also says how many chunks the copy has, and the engine refuses any other count. Either rule alone cures the script.

**The engine's other errors.** Each place that drops one was read.

| place | what happened | now |
|---|---|---|
| `OpenSnapshot` after a lost checkpoint | It gave a view that lacked an earlier write. | The mark stops it. |
| The tidier | A division that failed halfway was written as far as it had got. | It writes nothing. |
| Listing the tables, for the space needed and for the reclaimer's steps | A failure counted as no tables. | It stops the disk. |
| A worker's reads, the moving of loose fields, the search for loose receipts, the bound on receipts' times | Each falls back on a path that is right whatever is stored. | The same. |
| Estimates of size, and the watermarks | A failure changes only when work is done. | The same. |

**What is left.** A replica that `46479ff47` has already installed empty looks like any other, so it cannot be found afterwards.
An engine that is known to be damaged is opened without RocksDB's paranoid checks, and RocksDB then tries a failed flush again until it works. Nothing is answered meanwhile, as on a disk that hangs, and the disk cannot close. The first form of the test of an engine that cannot make files hung for that reason, so it opens the engine in the usual way.

**The cost.** One lock for each of the engine's jobs.

**The tests.** [`failed_writes.rs`](../../../shell/storage/tests/disk/failed_writes.rs) runs every kind of job on the real engine, with a bit flipped in each of its files in turn, and compares the rows with the state that the engine claims. The others are `a_leaf_that_cannot_be_divided_to_its_end_is_left_whole` and `tools/defects/failed_copy_is_installed.py`. The simulated disks assert the count of chunks.
