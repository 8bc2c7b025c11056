# Small scans of a crowded cursor took a node far past its memory

A scan now returns no more keys from one cursor than it has taken room for.

**How it showed.** In `tools/defects/crowded_scans.py` a writer makes 40,000 keys share a cursor, which is too few to be [refused](colliding-fields.md). Two hundred clients that sent `SCAN` took a node of 256 MiB to 1,165 MiB. `HSCAN` kept within the bound.

**The cause.** Keys that share a cursor come together, up to 8 MiB of them. But a scan for a few keys takes no room among the large reads, so any number could hold that much at once.

**The fix.** A [shard](../../../core/shard/src/keyspace/scan.rs) gives up on a cursor whose keys take more than the names that were asked for could, counting those that the engine lacks too.
The [session](../../../core/redis/src/commands/scans.rs) then asks once more, for 2,048 keys. That scan waits its turn among the large reads, and has the same 8 MiB as before.

**The tests.** `a_scan_gives_up_on_keys_that_were_made_to_share_a_cursor`, and the `SCAN` in `read_modify_writes.txt`.

**Wrong guesses.** The limit on one scan looked like a limit on the node.

**The cost.** A scan of a crowded cursor takes one more round, and may return up to 2,048 other keys. No format changed.
