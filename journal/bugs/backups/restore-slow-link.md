# A restore never got a batch over a slow link

A restore failed every time if a batch could not reach a majority within a deadline, so it now sends smaller ones once its requests fail.

**How it showed.** In `tools/defects/restore_slow_link.py` peer links carry 0.8 Mbit/s. A restore of 1 MB gave up after a minute, and left a cluster that served nobody.

**The cause.** Every try sent the same 512 KiB again, behind the copies that were still on their way.

**The fix.** A restore keeps to [the same limit as a backup](backup-slow-link.md). Each try takes as many of the batch's entries as fit, and they are dropped from it only when that try is answered. Writing an entry twice was already harmless.

**The test** is that script.

**The cost.** A few requests are smaller after an outage. No format changes.

**Its limit.** One entry is never divided, so a value of 1 MiB still needs links on which a client could have written it in time, and [that bug is open](restore-large-value.md). The batches that were sent before the limit fell must cross first. If that takes over a minute the command stops, and is to be run again with fewer `--jobs`.
