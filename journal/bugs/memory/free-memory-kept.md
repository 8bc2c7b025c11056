# Free memory took a small node beyond its bound

Both allocators keep large blocks that are freed until another thread gives them back, so a small node passed its bound while that thread did not run, and the threads that load large rows now do it too.

**How it showed.** With [three backups of 255 jobs](../backups/backup-many-jobs.md) through one node of 256 MiB, one run reached 286 MiB on a machine with far more work than cores. `tools/defects/free_memory_kept.py` shows it.

**The cause.** Each transaction of 7 MiB is copied several times on its way to a backup, by RocksDB and then by the workers, at hundreds of MiB a second. The blocks are soon freed, but their pages stay with the process.
jemalloc's own thread gives its pages back within a second, and the node's main thread [makes both allocators do so](../../../shell/server/src/resources/memory.rs) above 213 MiB. Nothing slowed the copying while those two got no turn.
These are the node's peaks in MiB, with the threads held by `ptrace` for up to five seconds at a time:

| | as the node runs | with every large block given back at once |
|---|---|---|
| no thread held | 229, 231 | not measured |
| the main thread held | 247, 259, 259, 323 | 134, 167 |
| jemalloc's thread held too, as in the script | 323, 324, 563, 591 | 150 |

The second column has `MALLOC_MMAP_THRESHOLD_=1048576` and `_RJEM_MALLOC_CONF=dirty_decay_ms:0` in the node's environment. So most of the peak is free memory. That the run of 286 MiB had this cause is likely, but was not shown.

**Wrong guesses.** The pages that nobody counts did not fill the node. It reached 223 MiB with one worker held again and again, and 215 with the backups paused in the middle of their replies.

**What was tried.** A fixed threshold of 2 MiB for the C library alone still let the script's node reach 362 MiB. Giving every block back at once keeps the bound, but [all but stops requests for long strings](guard-memory.md).

**The fix.** For every 4 MiB of large rows that the disk's threads load, [the one that brings them](../../../shell/server/src/lifecycle.rs) checks the resident size. Above the same watermark, it gives the free pages back before it hands its rows over.
So the copying cannot go on without the checks.

**The test** is `a_thread_that_loads_large_rows_gives_free_memory_back_above_the_watermark`.

**The cost.** Above the watermark, a large load waits while pages are given back. Below it, `/proc/self/statm` is read once for every 4 MiB of such loads. Large requests from clients are still watched only by the main thread.
