# An old copy that was put over a salvaged directory got the newer log deleted

A start took an old copy that had been put over a salvaged directory for the whole log and deleted the newer files, and it now calls that damage and changes nothing.

**How it showed.** In an attack on [the fix for leaked log files](../storage/leaked-log-files.md). A directory was copied, salvaged and written to, and the copy was then put over it. The start succeeded without the later writes, and deleted the log file that held them. Without the salvage the same mistake is damage, and every file stays.

**The cause.** A salvage numbers its files from 1 again. So the copy's files had the higher numbers, and the newer log lay before a gap, where purged files do. The copy had brought its own `WITNESS` and `CURRENT`, so every check passed.

**The fix.** The log must reach the sequence numbers in the files before a gap, as it must those in its newest file. A purged file never has a higher one, since a salvage does not take the number back.

**The test** is `so_is_one_that_is_put_over_a_salvaged_log_whose_files_have_lower_numbers`. The mutant is `newer_log_before_gap`.

**Wrong guesses.** Merely keeping the files would not do, since RocksDB deletes the newer tables as it opens.

**The cost.** A start that finds files before a gap reads them twice before it deletes them. The check allows for one torn write, so it misses a newer log that is just one write ahead.
