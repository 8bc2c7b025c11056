# A second run made a finished backup unrestorable

The slower of two runs wrote its unfinished manifest over the finished one, which compare-and-swap now prevents in directories too.

**How it showed.** In `tools/defects/backup_run_twice.py`, one run said `backed up`, and the backup could then be neither restored nor resumed.

**The cause.** The second run took the backup for interrupted, and both replaced the manifest whenever they liked.

**The fix.** The same as for [a late upload](s3-late-manifest.md). In a directory, a run locks the manifest, compares it with the version that it last saw, and renames its draft. The first manifest is made by a hard link, which fails if there is one. The run that loses stops with an error.

**The test.** `of_two_runs_the_slower_does_not_replace_what_the_faster_wrote`.

**Wrong guesses.** A lock on the directory for the whole run would not hold between machines that share it over NFS, and a bucket has no such lock.

**What it cost.** The directory's file system must have locks. The run that survives may be the second. NFS has not been tried.
