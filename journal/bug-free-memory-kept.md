# Free memory can take a small node beyond its bound

Both allocators keep large blocks that are freed until another thread gives them back, so a small node can pass its bound while that thread does not run.

**This bug is open.** `tools/defects/free_memory_kept.py` is its expected failure.

**How it showed.** With [three backups of 255 jobs](bug-backup-many-jobs.md) through one node of 256 MiB, one run reached 286 MiB on a machine with far more work than cores.

**The cause.** Each transaction of 7 MiB is copied several times on its way to a backup, by RocksDB and then by the workers, at hundreds of MiB a second. The blocks are soon freed, but their pages stay with the process.
jemalloc's own thread gives its pages back within a second, and the node's main thread [makes both allocators do so](../shell/server/src/resources/memory.rs) above 213 MiB. Nothing slows the copying while those two get no turn.
These are the node's peaks in MiB, with the threads held by `ptrace` for up to five seconds at a time:

| | as the node runs | with every large block given back at once |
|---|---|---|
| no thread held | 229, 231 | not measured |
| the main thread held | 247, 259, 259, 323 | 134, 167 |
| jemalloc's thread held too, as in the script | 323, 324, 563, 591 | 150 |

The second column has `MALLOC_MMAP_THRESHOLD_=1048576` and `_RJEM_MALLOC_CONF=dirty_decay_ms:0` in the node's environment. So most of the peak is free memory. That the run of 286 MiB had this cause is likely, but was not shown.

**Wrong guesses.** The pages that nobody counts did not fill the node. It reached 223 MiB with one worker held again and again, and 215 with the backups paused in the middle of their replies.

**What was tried.** A fixed threshold of 2 MiB for the C library alone still let the script's node reach 362 MiB. Giving every block back at once keeps the bound, but [all but stops requests for long strings](bug-guard-memory.md).
It may be enough for the threads that load large pages to check the resident size themselves. That has not been tried.
