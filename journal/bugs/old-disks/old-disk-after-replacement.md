# A replaced member counts as a fourth node

This bug is open: three nodes wait [as four do](one-old-disk-of-four.md) if the old disk is from within ten seconds of a replacement.

**Who found it.** An independent model's test of [heeding lost writes](../../decisions/lost-writes.md).

**How it showed.** In `tools/defects/old_disk_after_replacement.py`, every shard stayed down. `f4bd482c` serves.

**The cause.** As read from the code, `LostWrites::set_map` counts a member that the saved map still lists as replaced.

**No fix has been tried.** It could leave such members out.

**The test** is the script, which is expected to fail.
