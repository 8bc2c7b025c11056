# A failure to open one of the engine's files was called damage

If opening `CURRENT` failed at one moment of a start, the node called its healthy disk damaged, and it now stops with an I/O error.

**How it showed.** File operations were made to fail at random, and a node said that its disk was damaged because "Direct I/O is not supported". It could then have been replaced for nothing.

**The cause.** RocksDB opens that file to try its options out, and reports any failure as an invalid argument. We took every invalid argument for a manifest that had lost its list of families.

**The fix.** The two messages of that probe are failures of the machine, unless the file is missing.

**The tests** are the script `failed_probe` and `a_failure_to_open_a_file_is_told_from_a_lost_family`.

**Wrong guesses.** None.

**The cost.** None. The fix goes by RocksDB's words, so run the script after upgrading it.
