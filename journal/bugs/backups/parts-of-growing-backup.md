# The parts of an export of a growing backup did not fit together

**Who found it.** A model's reading of the manual, which only warned of it.

**How it showed.** Each `export --part` took the latest checkpoint at its own start, so a trade between two parts could be counted twice or not at all.

**The cause.** Nothing in a backup said whether it was still growing.

**The fix.** Each checkpoint says whether its run means to make another. If so, a part without `--until` is refused, and the error names the latest cursor. The mark is a writer of no files at the end of the series of bases, so the format is the same, and the last release reads it.
A run that was killed leaves the mark, which counts for a day. If the backup then grows again, the parts that begin after that are refused.

**Wrong guesses.** The age of the checkpoint alone would refuse a backup that has just been stopped. A file of its own would not change together with the manifest.

**The cost.** For a day, the parts of a backup whose command was killed need `--until`.

**The test.** `the_parts_of_a_growing_backup_need_a_moment`.

**What is left.** The mark [now says that a backup has stopped](parts-of-older-growing-backup.md), since an earlier release writes none. It is not noticed if an operator resumes a backup and stops it again between two parts.
