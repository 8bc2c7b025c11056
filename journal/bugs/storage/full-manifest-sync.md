# A sync of the manifest that found no space could still destroy the engine's newest files

RocksDB hid a failed sync of its manifest behind an earlier want of space, so a change of options let it delete files that the manifest listed. The guard that is described below has gone, since [the options are never changed](../../decisions/blob-collection.md).

**How it showed.** A lone node's volume filled while the engine's options were being changed. A write of a flush found no space, and then the sync of the manifest found none, as it can on a network or thin volume.
At the next start a table was missing, and the disk was damaged for good.

**The cause.** [The earlier fix](failed-manifest-sync.md) asks an empty write whether the engine has failed. RocksDB answers with the first of several errors that are equally severe, which was the write's.
So the engine seemed only to be out of space, and deletions were turned on again. RocksDB also resumes by itself after a sync that found no space, and then reports nothing at all.

**The fix.** RocksDB logs a failed sync before it lets a change of options go on. The first such line is kept, and deletions stay off if there is one.
The reclaimer also looks for it every second and stops the disk, as [any failed sync should](../../decisions/failed-syncs.md).

**The tests** are the script `full_manifest_sync` and `nor_does_one_that_has_resumed_after_a_sync_found_no_space`. The mutant is `options_after_hidden_sync`.

**Wrong guesses.** Three scripts failed the sync alone, hoping that RocksDB would resume before the empty write. It either reported the sync or wrote a new manifest as it resumed, and nothing was lost.

**The cost.** A node whose engine had a sync find no space sometimes went on, and now stops. The fix depends on RocksDB's wording, which only the script checks.
