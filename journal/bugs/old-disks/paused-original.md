# A paused original erased the mark that its copy had left

An original that was only paused wrote over the file that said it was rolled back, so its copy now replaces that file with a new one.

**How it showed.** It was found by reading. A copy [marks its original as old](originals-return.md) on the same machine. If the original was paused and went on, its next sync restored its evidence, and its next start passed for a plain restart.

**The cause.** Both wrote the same bytes of one file.

**The fix.** The copy writes a new file and renames it over the original's. The paused process then writes to a file that has no name.

**The test.** `so_is_one_that_was_only_paused_and_writes_again` in [`evidence.rs`](../../../shell/storage/tests/disk/evidence.rs).

**The wrong guess** was to read the mark before each write, which is a race and costs a call for each sync.

**The cost.** None.
