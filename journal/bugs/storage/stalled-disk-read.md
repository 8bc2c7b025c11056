# A read on a stalled disk hung its worker

RocksDB wrote to its own log file with its mutex held, and a worker's look into the engine's caches may need that mutex.

**How it showed.** In `tools/defects/stalled_disk_read.py`, a disk stops as RocksDB notes a write stall. The next read hangs its worker, and the watchdog aborts the node.

**The cause.** A thread's first read after a flush takes the mutex. [The earlier fix](stalled-disk-hang.md) moved only the measuring of the disk off the workers.

**The fix.** RocksDB's lines now go to [the node's own log](../../../shell/storage/src/engine/options.rs), whose queue never waits for a reader.

**The test.** `the_engine_keeps_no_log_file_of_its_own`.

**Wrong guesses.** Waiting for the reclaimer to change an option did not make RocksDB log at all. A stall at the first of its warnings shows nothing either, since the workers' views are then still current.

**The cost.** There is no `engine/LOG`. The engine's errors are warnings in the node's log, and its warnings appear only with `TALLYPORT_LOG=debug`.
