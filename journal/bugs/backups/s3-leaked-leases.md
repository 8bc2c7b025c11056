# Failed starts blocked every backup

Each start that could not write its manifest left a lease under a new ID, so the ID is now stored first.

**How it showed.** In `tools/defects/s3_leaked_leases.py`, 64 failed starts left no lease for a backup to a directory.

**The cause.** The leases were taken before anything was written.

**The fix.** The first manifest only reserves the ID. A run that finds such a manifest begins again under the same ID.

**The test.** `backups_that_cannot_write_their_first_manifest_keep_no_other_from_beginning`.

**Wrong guesses.** Giving the leases back does nothing for a run that is killed, and strands a manifest whose upload only seemed to fail.

**What it cost.** One more write of the manifest.
