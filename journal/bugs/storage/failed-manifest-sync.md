# One failed sync of the manifest could destroy the engine's newest files

After a failed sync of its manifest, a change of options made RocksDB delete files that the manifest listed. The guard that is described below has gone, since [the options are never changed](../../decisions/blob-collection.md).

**How it showed.** File operations were made to fail at random. After one `EIO` from a sync of `MANIFEST`, a lone node stopped as it should. At its next start a table was missing, and a shard was damaged for good.
With only such faults, that followed about one in six. A fault that struck all of a shard's nodes could have done the same to each.

**The cause.** After a failed sync, the manifest may or may not list the files of that flush or compaction, so RocksDB keeps them until it has written another manifest.
A change of options goes through the same code without writing anything, and is taken for that success. RocksDB then deletes the files as it closes, if not before.
The [reclaimer](../../../shell/storage/src/engine/reclaim.rs) changes options whenever it adjusts the collection of blobs, which it often does one second after a start.

**The fix.** Deletions are turned off around each change of options. They are turned on again only if an empty write then shows that the engine has not failed. Otherwise the disk stops, and they stay off.
An engine that is only stalled or out of space goes on deleting, since it must get its room back. A record that found no space is not in the manifest, but [one that was written together with it may be](torn-manifest-batch.md).

**The tests** are the script `failed_manifest_sync` and `an_engine_that_has_failed_deletes_no_file_once_its_options_have_been_changed`. The mutant is `options_after_failure`.

**Wrong guesses.** A first script failed syncs in a node that had run for a while, and never showed the bug, since the options were at rest by then.
Asking before the change would not do, because a change queues behind a sync that hangs and then fails.

**The cost.** Each such change lists the engine's directory once.
