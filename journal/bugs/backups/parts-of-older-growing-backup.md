# The parts of a backup that the last release was writing did not fit together

**Who found it.** An independent model's test of the fixes to backups, with `parts_of_older_growing_backup_mix`.

**How it showed.** `export --part` accepted a growing backup of `46479ff47` without `--until`, and the wallets in its parts were off by hundreds.

**The cause.** [The first fix](parts-of-growing-backup.md) marked a backup that was growing. An earlier release writes no mark, and that was taken for a stop.

**The fix.** The mark now says that the latest checkpoint was meant to be the last. It is a hash of the checkpoints, because `46479ff47` would keep it as it continued the backup.

**The cost.** For a day after its last checkpoint, the parts of any backup of format 4 or 5 that an earlier release wrote need `--until`.

**The test.** `a_backup_that_an_earlier_release_has_begun_or_continued_counts_as_growing`.
