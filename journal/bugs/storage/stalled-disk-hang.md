# A frozen disk hung a worker and the accepting thread

Measuring the disk takes the engine's lock, and both `INFO` and the main thread measured it for themselves.

**How it showed.** In `tools/defects/stalled_disk_hang.py`, a node on a frozen file system answers no new connection, one `INFO` hangs its worker, and the watchdog then aborts it.

**The cause.** RocksDB holds its mutex while it writes a changed option to its own log.

**The fix.** [One thread](../../../shell/server/src/resources/meter.rs) measures the disk, and the others read its last figures.

**The test.** `tools/defects/stalled_disk_read.py` stops a disk while RocksDB holds that lock, with no race. [Its fix](stalled-disk-read.md) takes that log away, and has a test.
The server's [`clippy.toml`](../../../shell/server/clippy.toml) forbids measuring the disk anywhere but on that thread, so the lint fails without this fix.

**Wrong guesses.** Sparing the workers alone is not enough. A comment already forbade them to measure, and left it to the thread that accepts connections.

**The cost.** The disk's figures are up to a quarter of a second old, and stand still while the engine does.
