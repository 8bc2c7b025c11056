# A leftover flag counted after a start that was killed

A start that was killed early made the next one take a leftover `--accept-partial-transactions` for a new one, so the change that caused this was undone.

**Who found it.** An independent model's attempt to break the fixes for old and sick disks.

**How it showed.** Snapshots from different moments were started with the flag left in. Each node was killed early in that start, and started again. The cluster was healthy, and held the wrong number of coins.

**The cause.** Commit `d2b63e3d` took a start that had left a replica waiting, and no `ACCEPTED`, for a start without the flag. But `LAST_RUN` is written several syncs before `ACCEPTED` is.

**The fix.** That commit is undone. The flag again overrules the sync clock only for files that were held back, and the record of that is written after `ACCEPTED`.

**The test** is `tools/defects/killed_start_accepts.py`.

**The cost.** [The bug that the commit had fixed](bystander-ignores-acceptance.md) is open again. It is an outage, and loses nothing.
