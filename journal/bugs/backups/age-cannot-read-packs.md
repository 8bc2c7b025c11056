# The `age` program called a backup's packs damaged

**Who found it.** An independent model's test of what the code assumes about the outside.

**How it showed.** The manual said that the files are in the format of age, but `age -d` refused every pack that had the changes of several shards.

**The cause.** Each piece of a pack is encrypted by itself, so that a restore can read one shard's alone. The format allows nothing after a file's end.

**The fix** is in the manual, which now says what a pack is, and has a command that opens one with `age`. That command was run with age 1.1.1.
The packs are as they were. A file for each piece would cost an upload for each shard and checkpoint, and one age file for the whole pack would be a new format, which the last release could not read.

**The test.** `a_pack_is_age_files_that_each_begin_with_the_formats_line`, which holds the packs, and a file that is written whole, to what the manual says.
