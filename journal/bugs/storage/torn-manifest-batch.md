# A volume that filled between two records of the manifest could destroy the engine's newest files

A volume that filled between two records of the manifest let a change of options delete the files that the first one listed. The guard that is described below has gone, since [the options are never changed](../../decisions/blob-collection.md).

**How it showed.** A lone node with four threads had a slow manifest, so that the records of a compaction and a flush were written together. The compaction's record was appended, and the next found no space. No sync failed.
The engine's options were then changed, and the node was killed. At the next start the compaction's table was missing, and the disk was damaged for good.

**The cause.** RocksDB takes all the records for failed, and keeps their files until it has written another manifest. [A change of options makes it forget that](failed-manifest-sync.md).
The earlier fix let an engine that was only out of space go on deleting, in the belief that none of the records could be in the manifest.

**The fix.** Failed writes to a manifest are learnt from RocksDB's log, as [failed syncs](full-manifest-sync.md) are. While `CURRENT` names such a manifest, options are not changed. RocksDB replaces it as it resumes.
If the write fails during a change, deletions stay off and the disk stops.

**The tests** are the script `torn_manifest_batch` and `nor_does_one_whose_manifest_may_hold_a_part_of_a_failed_append`. The mutant is `options_after_failed_append`.

**Wrong guesses.** Going on with deletions off would spare that stop, but a full disk could then not get its room back.

**The cost.** A node stops, and must be started again, if a write to its manifest finds no space in the moment in which its options are being changed, even if that write was of one record. The fix depends on RocksDB's wording, which only the script checks.
